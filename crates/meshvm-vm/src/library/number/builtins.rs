//! `int`, `float` and the built-in functions on numbers.

use super::arithmetic::{apply_arithmetic, divide_floats, divide_rounding_to_even};
use super::parse::{ParseIntError, convert_to_ascii, parse_float, parse_int, parse_plain_digits};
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

/// `int(value)` for a float.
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
pub(crate) fn truncate_real(heap: &Heap, value: Value) -> Result<Option<i64>> {
    match heap.get_number(value) {
        Some(Number::Int(int)) => Ok(Some(int)),
        Some(Number::Float(float)) => truncate_float(float).map(Some),
        None => {
            decimal::is_decimal(heap, value).then(|| decimal::round_to_int(heap, value, Rounding::Down)).transpose()
        }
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
    let radix = heap.get_int_or(base, 10)?;
    let int = match source.kind() {
        _ if !matches!(radix, 0 | 2..=36) => {
            return Err(exception!(ValueError, "int() base must be >= 2 and <= 36, or 0"));
        }
        Kind::Str | Kind::Bytes => match parse_int(&read_number_text(heap, source)?, radix as u32) {
            Ok(int) => int,
            Err(ParseIntError::Overflow) => return Err(new_overflow_error()),
            Err(ParseIntError::Syntax) => {
                let literal = format_value_repr(heap, source)?;
                return Err(exception!(ValueError, "invalid literal for int() with base {radix}: {literal:.200}"));
            }
        },
        _ if base != Value::UNBOUND => {
            return Err(exception!(TypeError, "int() can't convert non-string with explicit base"));
        }
        Kind::Unbound => 0,
        _ => truncate_real(heap, source)?.ok_or_else(|| {
            let name = heap.get_type_name(source);
            exception!(TypeError, "int() argument must be a string, a bytes-like object or a real number, not '{name}'")
        })?,
    };
    heap.new_int(int)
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
        _ if heap.get_number(source).is_some() || decimal::is_decimal(heap, source) => convert_real(heap, source)?,
        _ => {
            let name = heap.get_type_name(source);
            return Err(exception!(TypeError, "float() argument must be a string or a real number, not '{name}'"));
        }
    };
    heap.new_float(float)
}

fn compute_absolute_value(heap: &mut Heap, &[value, ..]: &Arguments) -> Result<Value> {
    match heap.get_number(value) {
        Some(Number::Int(int)) => heap.new_int(int.checked_abs().ok_or_else(new_overflow_error)?),
        Some(Number::Float(float)) => heap.new_float(float.abs()),
        None => extension::change_sign(heap, SignChange::Remove, value)?
            .ok_or_else(|| exception!(TypeError, "bad operand type for abs(): '{}'", heap.get_type_name(value))),
    }
}

fn round(heap: &mut Heap, &[value, digit_count, ..]: &Arguments) -> Result<Value> {
    let digit_count = (!digit_count.is_missing_or_none()).then(|| heap.get_int(digit_count)).transpose()?;
    match (heap.get_number(value), digit_count) {
        (Some(Number::Int(int)), None | Some(0..)) => heap.new_int(int),
        (Some(Number::Int(int)), Some(digit_count)) => {
            let unit = 10_i128.pow(digit_count.unsigned_abs().min(20) as u32);
            let rounded = divide_rounding_to_even(int.into(), unit) * unit;
            heap.new_int(rounded.try_into().map_err(|_| new_overflow_error())?)
        }
        (Some(Number::Float(float)), None) => heap.new_int(truncate_float(float.round_ties_even())?),
        (Some(Number::Float(float)), Some(digit_count)) => {
            let digit_count = digit_count.clamp(-400, 400);
            heap.charge(float::estimate_gas(float, digit_count.unsigned_abs() as usize))?;
            heap.new_float(round_float(float, digit_count)?)
        }
        (None, None) if decimal::is_decimal(heap, value) => {
            heap.new_int(decimal::round_to_int(heap, value, Rounding::HalfEven)?)
        }
        (None, Some(digit_count)) if decimal::is_decimal(heap, value) => {
            decimal::round_to_digits(heap, value, digit_count)
        }
        (None, _) => Err(exception!(TypeError, "type {} doesn't define __round__ method", heap.get_type_name(value))),
    }
}

/// Rounds the exact decimal value of `value` to `digit_count` digits after the point.
fn round_float(value: f64, digit_count: i64) -> Result<f64> {
    if !value.is_finite() {
        return Ok(value);
    }
    let magnitude = value.abs();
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

fn get_operands(heap: &Heap, left: Value, right: Value, operation: &str) -> Result<(Number, Number)> {
    heap.get_number(left).zip(heap.get_number(right)).ok_or_else(|| {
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
    let (quotient, remainder) = match get_operands(heap, dividend, divisor, "divmod()")? {
        (dividend @ Number::Int(_), divisor @ Number::Int(_)) => (
            apply_arithmetic(BinaryOperator::FloorDivide, dividend, divisor)?,
            apply_arithmetic(BinaryOperator::Modulo, dividend, divisor)?,
        ),
        (dividend, divisor) => {
            let (quotient, remainder) = divide_floats(dividend.to_float(), divisor.to_float(), "float divmod()")?;
            (Number::Float(quotient), Number::Float(remainder))
        }
    };
    let items = [heap.new_number(quotient)?, heap.new_number(remainder)?];
    heap.new_tuple(&items)
}

fn raise_to_power(heap: &mut Heap, &[base, exponent, modulus, ..]: &Arguments) -> Result<Value> {
    if [base, exponent, modulus].into_iter().any(|operand| decimal::is_decimal(heap, operand)) {
        if !modulus.is_missing_or_none() {
            return Err(unsupported!("pow() of a Decimal does not take a modulus"));
        }
        return crate::operators::apply_binary(heap, BinaryOperator::Power, false, base, exponent);
    }
    let (base, exponent) = get_operands(heap, base, exponent, "** or pow()")?;
    if modulus.is_missing_or_none() {
        heap.charge(40)?;
        return heap.new_number(apply_arithmetic(BinaryOperator::Power, base, exponent)?);
    }
    let (Number::Int(base), Number::Int(exponent), Some(Number::Int(modulus))) =
        (base, exponent, heap.get_number(modulus))
    else {
        return Err(exception!(TypeError, "pow() 3rd argument not allowed unless all arguments are integers"));
    };
    if modulus == 0 {
        return Err(exception!(ValueError, "pow() 3rd argument cannot be 0"));
    }
    let exponent_bit_count = u64::BITS - exponent.unsigned_abs().leading_zeros();
    heap.charge(16 * exponent_bit_count as usize + if exponent < 0 { 1000 } else { 0 })?;
    let magnitude = i128::from(modulus).abs();
    let mut base = i128::from(base).rem_euclid(magnitude);
    if exponent < 0 {
        base = invert_modulo(base, magnitude)
            .ok_or_else(|| exception!(ValueError, "base is not invertible for the given modulus"))?;
    }
    let power = (0..exponent_bit_count).rev().fold(1 % magnitude, |power, bit_index| {
        let square = power * power % magnitude;
        if exponent.unsigned_abs() >> bit_index & 1 == 1 { square * base % magnitude } else { square }
    });
    heap.new_int(if modulus < 0 && power != 0 { power - magnitude } else { power } as i64)
}

fn invert_modulo(value: i128, modulus: i128) -> Option<i128> {
    let solution = num_integer::Integer::extended_gcd(&value, &modulus);
    (solution.gcd == 1).then(|| solution.x.rem_euclid(modulus))
}

fn format_in_radix(heap: &mut Heap, &[value, ..]: &Arguments, code: char) -> Result<Value> {
    heap.charge(60)?;
    let specification = Specification { is_alternate: true, ..Specification::default() };
    heap.new_str(&specification.format_digits(heap.get_int(value)?, code, 0))
}
