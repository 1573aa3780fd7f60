//! `int`, `float` and the built-in functions on numbers.

use num_traits::Signed;

use super::arithmetic::{apply_arithmetic, divide_floats};
use super::big::{self, new_int_from_float};
use super::parse::{convert_to_ascii, parse_float, parse_int, parse_plain_digits};
use crate::bytecode::BinaryOperator;
use crate::fault::{Result, exception, new_overflow_error, unsupported};
use crate::heap::Heap;
use crate::library::decimal::{self, Rounding};
use crate::library::extension::{self, SignChange};
use crate::library::format::specification::Specification;
use crate::library::format::{float, format_value_repr};
use crate::native::{Arguments, Native};
use crate::objects::Number;
use crate::value::{Kind, Value};

pub(crate) const NATIVES: &[Native] = &[
    Native::new("int", "x=, /, base=", construct_int),
    Native::new("float", "x=, /", construct_float),
    Native::new("abs", "x, /", compute_absolute_value),
    Native::new("round", "number, ndigits=", round),
    Native::new("divmod", "x, y, /", divide_with_remainder),
    Native::new("pow", "base, exp, mod=", raise_to_power),
    Native::new("bin", "number, /", |heap, arguments| format_in_radix(heap, arguments, 'b')),
    Native::new("oct", "number, /", |heap, arguments| format_in_radix(heap, arguments, 'o')),
    Native::new("hex", "number, /", |heap, arguments| format_in_radix(heap, arguments, 'x')),
];

/// `int(value)` for a float, if that fits in 64 bits.
pub(crate) fn truncate_float(value: f64) -> Result<i64> {
    if value.is_nan() {
        Err(exception!(ValueError, "cannot convert float NaN to integer"))
    } else if value.is_infinite() {
        Err(exception!(OverflowError, "cannot convert float infinity to integer"))
    } else if (i64::MIN as f64..-(i64::MIN as f64)).contains(&value) {
        Ok(value as i64)
    } else {
        Err(new_overflow_error())
    }
}

/// `int(value)` for a real number; `None` for any other type.
pub(crate) fn truncate_real(heap: &mut Heap, value: Value) -> Result<Option<Value>> {
    match heap.get_number(value) {
        Some(Number::Int(int)) => heap.new_int(int).map(Some),
        Some(Number::Float(float)) => new_int_from_float(heap, float).map(Some),
        None if decimal::is_decimal(heap, value) => {
            heap.new_big_int(&decimal::round_to_int(heap, value, Rounding::Down)?).map(Some)
        }
        None => Ok(value.is_int().then_some(value)),
    }
}

/// `float(value)` for a real number.
pub(crate) fn convert_real(heap: &Heap, value: Value) -> Result<f64> {
    if decimal::is_decimal(heap, value) { decimal::convert_to_float(heap, value) } else { heap.get_float(value) }
}

/// The content of a str or bytes that holds a number, with the digits of other scripts converted.
fn read_number_text(heap: &Heap, text: Value) -> Result<std::borrow::Cow<'_, [u8]>> {
    heap.charge(16 + 4 * text.to_span().length)?;
    Ok(if text.has_tag(Kind::Str) { convert_to_ascii(heap.get_str(text)?) } else { heap.get_bytes(text)?.into() })
}

fn construct_int(heap: &mut Heap, &[source, base, ..]: &Arguments) -> Result<Value> {
    if source.has_tag(Kind::Str)
        && base == Value::UNBOUND
        && let Some(int) = parse_plain_digits(heap.get_bytes(source)?)
    {
        heap.charge(source.to_span().length)?;
        return heap.new_int(int);
    }
    let radix = heap.get_saturated_int(base).map_or_else(|| heap.get_int_or(base, 10), Ok)?;
    match source.kind() {
        _ if !matches!(radix, 0 | 2..=36) => Err(exception!(ValueError, "int() base must be >= 2 and <= 36, or 0")),
        Kind::Str | Kind::Bytes => match parse_int(&read_number_text(heap, source)?, radix as u32)? {
            Some(int) => heap.new_big_int(&int),
            None => {
                let literal = format_value_repr(heap, source)?;
                Err(exception!(ValueError, "invalid literal for int() with base {radix}: {literal:.200}"))
            }
        },
        _ if base != Value::UNBOUND => Err(exception!(TypeError, "int() can't convert non-string with explicit base")),
        Kind::Unbound => Ok(Value::ZERO),
        _ => truncate_real(heap, source)?.ok_or_else(|| {
            let name = heap.get_type_name(source);
            exception!(TypeError, "int() argument must be a string, a bytes-like object or a real number, not '{name}'")
        }),
    }
}

fn construct_float(heap: &mut Heap, &[source, ..]: &Arguments) -> Result<Value> {
    let float = match source.kind() {
        Kind::Unbound => 0.0,
        Kind::Str | Kind::Bytes => match parse_float(&read_number_text(heap, source)?) {
            Some(float) => float,
            None => {
                let literal = format_value_repr(heap, source)?;
                return Err(exception!(ValueError, "could not convert string to float: {literal}"));
            }
        },
        _ if source.is_number() || decimal::is_decimal(heap, source) => convert_real(heap, source)?,
        _ => {
            let name = heap.get_type_name(source);
            return Err(exception!(TypeError, "float() argument must be a string or a real number, not '{name}'"));
        }
    };
    heap.new_float(float)
}

fn compute_absolute_value(heap: &mut Heap, &[value, ..]: &Arguments) -> Result<Value> {
    match heap.get_number(value) {
        Some(Number::Int(int)) if int != i64::MIN => heap.new_int(int.abs()),
        _ if value.is_int() => heap.new_big_int(&heap.get_big_int(value)?.abs()),
        Some(Number::Float(float)) => heap.new_float(float.abs()),
        _ => extension::change_sign(heap, SignChange::Remove, value)?
            .ok_or_else(|| exception!(TypeError, "bad operand type for abs(): '{}'", heap.get_type_name(value))),
    }
}

fn round(heap: &mut Heap, &[value, digit_count, ..]: &Arguments) -> Result<Value> {
    let digit_count = (!digit_count.is_missing_or_none()).then(|| heap.get_int(digit_count)).transpose()?;
    match (heap.get_number(value), digit_count) {
        (Some(Number::Int(int)), None | Some(0..)) => heap.new_int(int),
        _ if value.is_int() => {
            let digit_count = digit_count.unwrap_or(0).min(0).unsigned_abs();
            heap.new_big_int(&big::round_int(heap, &heap.get_big_int(value)?, digit_count)?)
        }
        (Some(Number::Float(float)), None) => new_int_from_float(heap, float.round_ties_even()),
        (Some(Number::Float(float)), Some(digit_count)) => {
            let digit_count = digit_count.clamp(-400, 400);
            heap.charge(float::estimate_gas(float, digit_count.unsigned_abs() as usize))?;
            heap.new_float(round_float(float, digit_count)?)
        }
        (None, None) if decimal::is_decimal(heap, value) => {
            heap.new_big_int(&decimal::round_to_int(heap, value, Rounding::HalfEven)?)
        }
        (None, Some(digit_count)) if decimal::is_decimal(heap, value) => {
            decimal::round_to_digits(heap, value, digit_count)
        }
        _ => Err(exception!(TypeError, "type {} doesn't define __round__ method", heap.get_type_name(value))),
    }
}

/// Rounds the exact decimal value of `value` to `digit_count` digits after the point.
fn round_float(value: f64, digit_count: i64) -> Result<f64> {
    if !value.is_finite() {
        return Ok(value);
    }
    let magnitude = value.abs();
    if let Ok(precision @ ..16) = usize::try_from(digit_count)
        && let Some(scaled @ ..=0x20_0000_0000_0000) = float::scale_exactly(magnitude, precision)
    {
        // Both operands are exact, so the quotient is correctly rounded.
        return Ok((scaled as f64 / 10_u64.pow(precision as u32) as f64).copysign(value));
    }
    let text = if let Ok(precision) = usize::try_from(digit_count) {
        format!("{magnitude:.precision$}")
    } else {
        let whole = format!("{:.0}", magnitude.trunc());
        match whole.len() as i64 + digit_count {
            kept_count @ 1.. => format!("{magnitude:.*e}", kept_count as usize - 1),
            0 if whole.trim_end_matches('0') > "5" || whole.starts_with('5') && magnitude.fract() > 0.0 => {
                format!("1e{}", whole.len())
            }
            _ => "0".to_owned(),
        }
    };
    let rounded = text.parse::<f64>().ok().filter(|rounded| rounded.is_finite());
    Ok(rounded.ok_or_else(|| exception!(OverflowError, "rounded value too large to represent"))?.copysign(value))
}

fn check_operands(heap: &Heap, left: Value, right: Value, operation: &str) -> Result<()> {
    (left.is_number() && right.is_number()).then_some(()).ok_or_else(|| {
        let (left, right) = (heap.get_type_name(left), heap.get_type_name(right));
        exception!(TypeError, "unsupported operand type(s) for {operation}: '{left}' and '{right}'")
    })
}

fn divide_with_remainder(heap: &mut Heap, &[dividend, divisor, ..]: &Arguments) -> Result<Value> {
    heap.charge(10)?;
    if let Some(remainder) = extension::apply_binary(heap, BinaryOperator::Modulo, dividend, divisor)?
        && let Some(quotient) = extension::apply_binary(heap, BinaryOperator::FloorDivide, dividend, divisor)?
    {
        return heap.new_tuple(&[quotient, remainder]);
    }
    check_operands(heap, dividend, divisor, "divmod()")?;
    let items = if dividend.is_int() && divisor.is_int() {
        let quotient = apply_arithmetic(heap, BinaryOperator::FloorDivide, dividend, divisor)?;
        [quotient, apply_arithmetic(heap, BinaryOperator::Modulo, dividend, divisor)?]
    } else {
        let (quotient, remainder) =
            divide_floats(heap.get_float(dividend)?, heap.get_float(divisor)?, "float divmod()")?;
        [heap.new_float(quotient)?, heap.new_float(remainder)?]
    };
    heap.new_tuple(&items)
}

fn raise_to_power(heap: &mut Heap, &[base, exponent, modulus, ..]: &Arguments) -> Result<Value> {
    if [base, exponent, modulus].into_iter().any(|operand| decimal::is_decimal(heap, operand)) {
        if !modulus.is_missing_or_none() {
            return Err(unsupported!("pow() of a Decimal does not take a modulus"));
        }
        return crate::operators::apply_binary(heap, BinaryOperator::Power, false, base, exponent);
    }
    check_operands(heap, base, exponent, "** or pow()")?;
    if modulus.is_missing_or_none() {
        heap.charge(40)?;
        return apply_arithmetic(heap, BinaryOperator::Power, base, exponent);
    } else if ![base, exponent, modulus].into_iter().all(Value::is_int) {
        return Err(exception!(TypeError, "pow() 3rd argument not allowed unless all arguments are integers"));
    }
    let (exponent, modulus) = (heap.get_big_int(exponent)?, heap.get_big_int(modulus)?);
    heap.new_big_int(&big::raise_modulo(heap, heap.get_big_int(base)?, &exponent, &modulus)?)
}

fn format_in_radix(heap: &mut Heap, &[value, ..]: &Arguments, code: char) -> Result<Value> {
    heap.charge(60)?;
    let (int, specification) =
        (heap.get_big_int(value)?, Specification { is_alternate: true, ..Specification::default() });
    big::reserve_digits(heap, &int, code)?;
    heap.new_str(&specification.format_digits(&int, code, 0))
}
