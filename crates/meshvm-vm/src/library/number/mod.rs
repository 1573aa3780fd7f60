//! Ints and floats: operators, conversions, methods and the `math` module.

mod arithmetic;
pub(super) mod big;
pub(super) mod builtins;
pub(super) mod math;
pub(super) mod methods;
pub(super) mod parse;
mod summation;

pub(crate) use arithmetic::apply_arithmetic;
pub(super) use arithmetic::{divide_rounding_to_even, divide_rounding_to_float};
