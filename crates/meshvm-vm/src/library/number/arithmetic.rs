//! The binary operators on ints and floats.

use crate::bytecode::BinaryOperator;
use crate::fault::{Result, exception, unsupported};
use crate::heap::Heap;
use crate::objects::Number;
use crate::value::Value;

/// `left operator right` for two numbers. The VM handles `&`, `|` and `^` of two bools.
pub(crate) fn apply_arithmetic(heap: &mut Heap, operator: BinaryOperator, left: Value, right: Value) -> Result<Value> {
    if let (Some(Number::Int(left)), Some(Number::Int(right))) = (heap.get_number(left), heap.get_number(right))
        && let Some(result) = apply_to_ints(operator, left, right)?
    {
        return heap.new_number(result);
    } else if left.is_int() && right.is_int() {
        return super::big::apply_binary(heap, operator, left, right);
    }
    let (left_float, right_float) = (heap.get_float(left)?, heap.get_float(right)?);
    let refuse = |symbol: &str| {
        let [left, right] = [left, right].map(|number| if number.is_int() { "int" } else { "float" });
        Err(exception!(TypeError, "unsupported operand type(s) for {symbol}: '{left}' and '{right}'"))
    };
    heap.new_float(match operator {
        BinaryOperator::Add => left_float + right_float,
        BinaryOperator::Subtract => left_float - right_float,
        BinaryOperator::Multiply => left_float * right_float,
        BinaryOperator::Divide => left_float / require_divisor(right_float, "float division by zero")?,
        BinaryOperator::FloorDivide => divide_floats(left_float, right_float, "float floor division by zero")?.0,
        BinaryOperator::Modulo => divide_floats(left_float, right_float, "float modulo")?.1,
        BinaryOperator::Power => raise_float(left_float, right_float)?,
        BinaryOperator::ShiftLeft => return refuse("<<"),
        BinaryOperator::ShiftRight => return refuse(">>"),
        BinaryOperator::And => return refuse("&"),
        BinaryOperator::Or => return refuse("|"),
        BinaryOperator::Xor => return refuse("^"),
    })
}

/// `None` if the result exceeds 64 bits.
fn apply_to_ints(operator: BinaryOperator, left: i64, right: i64) -> Result<Option<Number>> {
    let result = match operator {
        BinaryOperator::Add => left.checked_add(right),
        BinaryOperator::Subtract => left.checked_sub(right),
        BinaryOperator::Multiply => left.checked_mul(right),
        BinaryOperator::Divide => {
            require_divisor(right, "division by zero")?;
            let magnitude = divide_rounding_to_float(left.unsigned_abs().into(), right.unsigned_abs().into());
            return Ok(Some(Number::Float(if (left < 0) == (right < 0) { magnitude } else { -magnitude })));
        }
        BinaryOperator::FloorDivide => left
            .checked_div(require_divisor(right, "integer division or modulo by zero")?)
            .map(|quotient| quotient - i64::from(left % right != 0 && (left < 0) != (right < 0))),
        BinaryOperator::Modulo => {
            let remainder = left.wrapping_rem(require_divisor(right, "integer modulo by zero")?);
            Some(if remainder != 0 && (remainder < 0) != (right < 0) { remainder + right } else { remainder })
        }
        BinaryOperator::Power if right < 0 => {
            return raise_float(left as f64, right as f64).map(Number::Float).map(Some);
        }
        // Past 64, only the parity of the exponent matters.
        BinaryOperator::Power => left.checked_pow(right.min(64 + right % 2) as u32),
        BinaryOperator::ShiftLeft | BinaryOperator::ShiftRight if right < 0 => {
            return Err(exception!(ValueError, "negative shift count"));
        }
        BinaryOperator::ShiftLeft => i64::try_from(i128::from(left) << right.min(64)).ok(),
        BinaryOperator::ShiftRight => Some(left >> right.min(63)),
        BinaryOperator::And => Some(left & right),
        BinaryOperator::Or => Some(left | right),
        BinaryOperator::Xor => Some(left ^ right),
    };
    Ok(result.map(Number::Int))
}

fn require_divisor<T: Default + PartialEq>(divisor: T, message: &str) -> Result<T> {
    if divisor == T::default() { Err(exception!(ZeroDivisionError, "{message}")) } else { Ok(divisor) }
}

/// The correctly rounded quotient, although the operands may not be exact as floats. `divisor` is in `1..2**72`.
pub(crate) fn divide_rounding_to_float(dividend: u128, divisor: u128) -> f64 {
    if dividend == 0 || (dividend | divisor) < 1 << f64::MANTISSA_DIGITS {
        return dividend as f64 / divisor as f64;
    }
    // The quotient has at least 56 bits, so the lowest can record an inexact division.
    let shift = dividend.leading_zeros();
    let quotient = ((dividend << shift) / divisor) | u128::from(!(dividend << shift).is_multiple_of(divisor));
    libm::ldexp(quotient as f64, -(shift as i32))
}

/// The quotient, rounded to the nearest integer with ties to even. `divisor` is positive.
pub(crate) fn divide_rounding_to_even(dividend: i128, divisor: i128) -> i128 {
    let (quotient, remainder) = (dividend.div_euclid(divisor), dividend.rem_euclid(divisor));
    quotient + i128::from(remainder + (quotient & 1) > divisor - remainder)
}

/// `divmod(dividend, divisor)`. `message` describes a zero divisor.
pub(super) fn divide_floats(dividend: f64, divisor: f64, message: &str) -> Result<(f64, f64)> {
    let mut remainder = dividend % require_divisor(divisor, message)?;
    let mut quotient = (dividend - remainder) / divisor;
    if remainder == 0.0 {
        remainder = remainder.copysign(divisor);
    } else if (remainder < 0.0) != (divisor < 0.0) {
        (quotient, remainder) = (quotient - 1.0, remainder + divisor);
    }
    // The division may have left the quotient slightly off an integer.
    let nearest = if quotient - quotient.floor() > 0.5 { quotient.floor() + 1.0 } else { quotient.floor() };
    Ok((if quotient == 0.0 { 0.0_f64.copysign(dividend / divisor) } else { nearest }, remainder))
}

/// The power as C defines it, correctly rounded.
pub(super) fn compute_power(base: f64, exponent: f64) -> f64 {
    let estimate = libm::pow(base, exponent);
    if estimate.is_normal() && base.abs() != 1.0 && exponent != 0.0 { pxfm::f_pow(base, exponent) } else { estimate }
}

pub(super) fn raise_float(base: f64, exponent: f64) -> Result<f64> {
    match compute_power(base, exponent) {
        result if result.is_finite() || !base.is_finite() || !exponent.is_finite() => Ok(result),
        _ if base == 0.0 => Err(exception!(ZeroDivisionError, "0.0 cannot be raised to a negative power")),
        result if result.is_nan() => {
            Err(unsupported!("({base:?}) ** {exponent:?} is a complex number, which is not supported"))
        }
        _ => Err(exception!(OverflowError, "(34, 'Numerical result out of range')")),
    }
}
