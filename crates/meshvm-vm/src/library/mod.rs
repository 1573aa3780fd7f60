//! The text and number functions of the standard library.
#![allow(unused_variables)]

use crate::bytecode::Conversion;
use crate::fault::{Result, unsupported};
use crate::heap::Heap;
use crate::native::Native;
use crate::value::Value;

pub(crate) const NATIVES: &[&[Native]] = &[];

/// A builtin that is not a function, such as `math.pi`.
pub(crate) fn get_constant(name: &str) -> Option<crate::bytecode::Constant> {
    None
}

/// Appends `str(value)` (also for `Conversion::None`), `repr(value)` or `ascii(value)` to `output`.
pub(crate) fn write_value(heap: &mut Heap, value: Value, conversion: Conversion, output: &mut String) -> Result<()> {
    Err(unsupported!("str() is not implemented"))
}

/// One f-string field.
pub(crate) fn format_field(heap: &mut Heap, value: Value, conversion: Conversion, specification: Value) -> Result<Value> {
    Err(unsupported!("format() is not implemented"))
}

/// `template % arguments` for a str or bytes.
pub(crate) fn format_percent(heap: &mut Heap, template: Value, arguments: Value) -> Result<Value> {
    Err(unsupported!("% is not implemented"))
}

/// `left operator right` for two numbers. The VM handles `&`, `|` and `^` of two bools.
pub(crate) fn apply_arithmetic(
    operator: crate::bytecode::BinaryOperator,
    left: crate::objects::Number,
    right: crate::objects::Number,
) -> Result<crate::objects::Number> {
    Err(unsupported!("arithmetic is not implemented"))
}
