//! `decimal.Decimal` in CPython's default context: 28 digits, ties to even, and traps on invalid operations, division
//! by zero and overflow. The arithmetic is that of decNumber, which implements the same specification as CPython.
//!
//! An object is a [`SmallDecimal`] or `[type, str(value)]`. Parsing that on each use keeps a corrupt state away from
//! the C library.

mod conversion;
mod methods;
mod small;

use std::cmp::Ordering;

pub(super) use conversion::{
    apply_specification, convert_to_decimal, convert_to_float, get_hash_key, round_to_digits, round_to_int,
};
pub(super) use dec::Rounding;
pub(super) use methods::{NATIVES, get_rounding_name};

use small::SmallDecimal;

use super::extension::{SignChange, has_type};
use crate::bytecode::BinaryOperator;
use crate::fault::{Fault, Result, exception, new_corruption_error, unsupported};
use crate::heap::Heap;
use crate::native::get_builtin_value;
use crate::objects::Number;
use crate::value::{Kind, Value};

pub(super) const DECIMAL_TYPE: Value = get_builtin_value("decimal.Decimal");
/// A unit holds 3 digits. A constructor keeps every digit, so a value can be longer than the precision.
const UNIT_COUNT: usize = 64;
/// Holds the exact value of any float.
const FLOAT_UNIT_COUNT: usize = 260;
const PRECISION: usize = 28;
const EXPONENT_MAX: isize = 999_999;
const OPERATION_GAS: usize = 100;

pub(super) type Decimal = dec::Decimal<UNIT_COUNT>;
type Context = dec::Context<Decimal>;

pub(super) fn is_decimal(heap: &Heap, value: Value) -> bool {
    has_type(heap, value, DECIMAL_TYPE)
}

pub(super) fn read_decimal(heap: &Heap, value: Value) -> Result<Decimal> {
    if let Some(small) = SmallDecimal::read(heap, value) {
        return heap.charge(30).map(|()| small.to_decimal());
    }
    let [_, text] = heap.read_fields(value)?;
    heap.charge(40 + 2 * text.to_span().length)?;
    Context::default().parse(heap.get_bytes(text)?).map_err(|_| new_corruption_error())
}

fn new_decimal(heap: &mut Heap, number: &Decimal) -> Result<Value> {
    heap.charge(40 + number.digits() as usize)?;
    let text = number.to_string();
    if let Some(small) = SmallDecimal::parse(text.as_bytes()) {
        return small.allocate(heap);
    }
    let text = heap.new_str(&text)?;
    heap.new_object(Kind::Extension, &[DECIMAL_TYPE, text])
}

/// A `Decimal` or an int; `None` for any other type.
fn read_operand(heap: &Heap, value: Value) -> Result<Option<Decimal>> {
    match heap.get_number(value) {
        Some(Number::Int(int)) => Ok(Some(int.into())),
        _ if value.has_tag(Kind::BigInt) => conversion::convert_big_int(heap, value).map(Some),
        _ => is_decimal(heap, value).then(|| read_decimal(heap, value)).transpose(),
    }
}

/// The gas of a logarithm, exponential or fractional power, which work with all the digits of `operand`.
fn estimate_series_gas(operand: &Decimal) -> usize {
    100 * (operand.digits() as usize).max(PRECISION).pow(2)
}

fn new_invalid_operation(condition: &str) -> Box<Fault> {
    exception!(InvalidOperation, "[<class 'decimal.{condition}'>]")
}

/// Runs `operation` on `number` in the default context, and raises the trapped conditions.
fn compute(heap: &Heap, mut number: Decimal, operation: impl FnOnce(&mut Context, &mut Decimal)) -> Result<Decimal> {
    heap.charge(OPERATION_GAS + 4 * number.digits() as usize)?;
    let mut context = Context::default();
    context.set_precision(PRECISION).expect("the precision is below the capacity");
    context.set_max_exponent(EXPONENT_MAX).and(context.set_min_exponent(-EXPONENT_MAX)).expect("valid exponents");
    context.set_rounding(Rounding::HalfEven);
    operation(&mut context, &mut number);
    match context.status() {
        status if status.division_undefined() => Err(new_invalid_operation("DivisionUndefined")),
        status if status.division_impossible() => Err(new_invalid_operation("DivisionImpossible")),
        status if status.invalid_operation() => Err(new_invalid_operation("InvalidOperation")),
        status if status.division_by_zero() => Err(exception!(DivisionByZero, "[<class 'decimal.DivisionByZero'>]")),
        status if status.overflow() => Err(exception!(Overflow, "[<class 'decimal.Overflow'>]")),
        status if status.invalid_context() || status.insufficient_storage() => {
            Err(unsupported!("the exponent of a Decimal is too large for this operation"))
        }
        _ => Ok(number),
    }
}

/// For a negative integer `exponent`, CPython inverts `base` first and decNumber last, which can change the last digit.
fn raise_to_power(context: &mut Context, base: &mut Decimal, exponent: &Decimal) {
    let is_regular = base.is_finite() && !base.is_zero() && exponent.is_finite();
    let integer =
        is_regular.then(|| conversion::rescale(*exponent, 0, Rounding::Down)).filter(|integer| integer == exponent);
    let Some(Ok(power @ ..0)) = integer.map(|integer| integer.to_string().parse::<i32>()) else {
        return context.pow(base, exponent);
    };
    let count = power.unsigned_abs();
    context.set_precision(PRECISION + count.ilog10() as usize + 4).expect("the precision is below the capacity");
    let mut inverse = Decimal::from(1);
    context.div(&mut inverse, base);
    *base = inverse;
    for bit in (0..count.ilog2()).rev() {
        let factor = *base;
        context.mul(base, &factor);
        if count >> bit & 1 == 1 {
            context.mul(base, &inverse);
        }
    }
    context.set_precision(PRECISION).expect("the precision is below the capacity");
    // Unlike `plus`, this rounds without changing the sign of a zero.
    context.mul(base, &Decimal::from(1));
}

pub(super) fn apply_binary(
    heap: &mut Heap,
    operator: BinaryOperator,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    let operands = SmallDecimal::read(heap, left).zip(SmallDecimal::read(heap, right));
    if let Some(result) = operands.and_then(|(left, right)| left.apply_binary(operator, right)) {
        return result.allocate(heap).map(Some);
    }
    let (Some(left), Some(right)) = (read_operand(heap, left)?, read_operand(heap, right)?) else { return Ok(None) };
    let (operation, gas): (fn(&mut Context, &mut Decimal, &Decimal), _) = match operator {
        BinaryOperator::Add => (Context::add, 0),
        BinaryOperator::Subtract => (Context::sub, 0),
        BinaryOperator::Multiply => (Context::mul, 0),
        BinaryOperator::Divide => (Context::div, 2 * OPERATION_GAS),
        BinaryOperator::FloorDivide => (Context::div_integer, OPERATION_GAS),
        BinaryOperator::Modulo => (Context::rem, OPERATION_GAS),
        // decNumber returns an infinity here.
        BinaryOperator::Power
            if left.is_infinite()
                && left.is_negative()
                && !right.is_nan()
                && (right.is_infinite() || conversion::rescale(right, 0, Rounding::Down) != right) =>
        {
            return Err(new_invalid_operation("InvalidOperation"));
        }
        BinaryOperator::Power if right.exponent() == 0 && right.digits() < 5 => (raise_to_power, 40 * OPERATION_GAS),
        BinaryOperator::Power => (raise_to_power, estimate_series_gas(&left) + estimate_series_gas(&right)),
        _ => return Ok(None),
    };
    heap.charge(gas + 4 * right.digits() as usize)?;
    new_decimal(heap, &compute(heap, left, |context, left| operation(context, left, &right))?).map(Some)
}

pub(super) fn change_sign(heap: &mut Heap, change: SignChange, value: Value) -> Result<Value> {
    let operation = match change {
        SignChange::Keep => Context::plus,
        SignChange::Negate => Context::minus,
        SignChange::Remove => Context::abs,
    };
    new_decimal(heap, &compute(heap, read_decimal(heap, value)?, operation)?)
}

/// Compares exactly. Returns `None` for an operand that is not a number, and for a NaN unless `is_ordering` is set.
pub(super) fn compare(heap: &Heap, left: Value, right: Value, is_ordering: bool) -> Result<Option<Ordering>> {
    if !is_decimal(heap, left) {
        return Ok(compare(heap, right, left, is_ordering)?.map(Ordering::reverse));
    }
    let operands = SmallDecimal::read(heap, left).zip(SmallDecimal::read(heap, right));
    if let Some(ordering) = operands.and_then(|(left, right)| left.compare(right)) {
        return heap.charge(8).map(|()| Some(ordering));
    }
    let left = read_decimal(heap, left)?;
    let ordering = match (read_operand(heap, right)?, heap.get_number(right)) {
        (Some(right), _) => Context::default().partial_cmp(&left, &right),
        (None, Some(right)) => Context::default()
            .partial_cmp(&left, &conversion::convert_float::<FLOAT_UNIT_COUNT>(heap, right.to_float())?),
        (None, None) => return Ok(None),
    };
    if ordering.is_none() && is_ordering { Err(new_invalid_operation("InvalidOperation")) } else { Ok(ordering) }
}
