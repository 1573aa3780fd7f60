//! Conversions between `Decimal` and str, int and float.

use num_bigint::{BigInt, Sign};

use super::{
    Context, Decimal, Rounding, SmallDecimal, compute, is_decimal, new_decimal, new_invalid_operation, read_decimal,
};
use crate::fault::{Result, exception, unsupported};
use crate::heap::Heap;
use crate::library::format::float::{estimate_gas, write_positional};
use crate::library::format::specification::Specification;
use crate::library::number::big;
use crate::library::number::parse::convert_to_ascii;
use crate::library::text::unicode;
use crate::objects::Number;
use crate::value::{Kind, Value};

/// `Decimal(source)`.
pub(crate) fn convert_to_decimal(heap: &mut Heap, source: Value) -> Result<Value> {
    let number = match (source.kind(), heap.get_number(source)) {
        _ if is_decimal(heap, source) => return Ok(source),
        _ if let Some(small) = SmallDecimal::read(heap, source) => return small.allocate(heap),
        (Kind::Str, _) if let Some(small) = SmallDecimal::parse(heap.get_bytes(source)?) => {
            return small.allocate(heap);
        }
        (Kind::Unbound, _) => Decimal::zero(),
        (_, Some(Number::Int(int))) => int.into(),
        (_, Some(Number::Float(float))) => convert_float(heap, float)?,
        (Kind::BigInt, _) => convert_big_int(heap, source)?,
        (Kind::Str, _) => {
            heap.charge(60 + 4 * source.to_span().length)?;
            let mut text = convert_to_ascii(heap.get_str(source)?.trim_matches(unicode::is_whitespace)).into_owned();
            text.retain(|byte| *byte != b'_');
            parse_exactly(text)?
        }
        (Kind::Tuple | Kind::List, _) => return Err(unsupported!("Decimal() does not take a tuple: pass a str")),
        _ => {
            return Err(exception!(
                TypeError,
                "conversion from {} to Decimal is not supported",
                heap.get_type_name(source)
            ));
        }
    };
    new_decimal(heap, &number)
}

fn parse_exactly<const N: usize>(text: Vec<u8>) -> Result<dec::Decimal<N>> {
    let mut context = dec::Context::<dec::Decimal<N>>::default();
    let number = context.parse(text).map_err(|_| new_invalid_operation("ConversionSyntax"))?;
    if context.status().any() || number.exponent().unsigned_abs() > 2 * super::EXPONENT_MAX as u32 {
        return Err(unsupported!(
            "a Decimal is limited to {} digits and an exponent of {}",
            3 * N,
            2 * super::EXPONENT_MAX
        ));
    } else if number.is_signaling_nan() || number.is_nan() && number.coefficient_units() != [0] {
        return Err(unsupported!("a signaling NaN or a NaN with a payload is not supported"));
    }
    Ok(number)
}

pub(super) fn convert_big_int(heap: &Heap, value: Value) -> Result<Decimal> {
    heap.charge(200 + value.to_span().length.pow(2))?;
    parse_exactly(heap.get_big_int(value)?.to_string().into_bytes())
}

/// The exact value of `float`.
pub(super) fn convert_float<const N: usize>(heap: &Heap, float: f64) -> Result<dec::Decimal<N>> {
    // A float with k binary digits after the point has k decimal digits after it.
    let (mantissa, exponent) = libm::frexp(if float.is_finite() { float } else { 0.0 });
    let trailing_zero_count = (libm::ldexp(mantissa, 53) as i64).trailing_zeros() as i32;
    let precision = (53 - trailing_zero_count - exponent).max(0) as usize;
    heap.charge(estimate_gas(float, precision))?;
    parse_exactly(format!("{float:.precision$}").into_bytes())
}

pub(crate) fn convert_to_float(heap: &Heap, value: Value) -> Result<f64> {
    heap.charge(60)?;
    Ok(read_decimal(heap, value)?.to_string().parse().unwrap_or(f64::NAN))
}

/// Rounds `number` to `exponent` without the limit of the precision.
pub(super) fn rescale(mut number: Decimal, exponent: i32, rounding: Rounding) -> Decimal {
    if number.is_finite() && number.exponent() < exponent {
        let mut context = Context::default();
        context.set_rounding(rounding);
        context.rescale(&mut number, &Decimal::from(exponent));
    }
    number
}

pub(crate) fn round_to_int(heap: &Heap, value: Value, rounding: Rounding) -> Result<BigInt> {
    if let Some(rounded) = SmallDecimal::read(heap, value).and_then(|small| small.round_to_scale(0, rounding)) {
        return heap.charge(20).map(|()| rounded.coefficient.into());
    }
    heap.charge(100)?;
    match rescale(read_decimal(heap, value)?, 0, rounding) {
        number if number.is_nan() => Err(exception!(ValueError, "cannot convert NaN to integer")),
        number if number.is_infinite() => Err(exception!(OverflowError, "cannot convert Infinity to integer")),
        number if number.is_zero() => Ok(BigInt::ZERO),
        number => {
            let sign = if number.is_negative() { Sign::Minus } else { Sign::Plus };
            let coefficient = BigInt::from_radix_be(sign, &number.coefficient_digits(), 10).unwrap_or_default();
            big::scale_by_power_of_ten(heap, &coefficient, number.exponent().unsigned_abs().into())
        }
    }
}

/// `round(value, digit_count)`.
pub(crate) fn round_to_digits(heap: &mut Heap, value: Value, digit_count: i64) -> Result<Value> {
    let operands = SmallDecimal::read(heap, value).zip(u32::try_from(digit_count).ok());
    if let Some(rounded) = operands.and_then(|(small, scale)| small.round_to_scale(scale, Rounding::HalfEven)) {
        return rounded.allocate(heap);
    }
    let mut quantum = Decimal::from(1);
    quantum.set_exponent(-digit_count.clamp(-99_999_999, 99_999_999) as i32);
    new_decimal(heap, &compute(heap, read_decimal(heap, value)?, |context, number| context.quantize(number, &quantum))?)
}

pub(crate) fn get_hash_key(heap: &Heap, value: Value) -> Result<Number> {
    // The nearest float identifies a fraction. An int beyond 53 bits needs all its digits.
    let float = convert_to_float(heap, value)?;
    let number = read_decimal(heap, value)?;
    let int = (rescale(number, 0, Rounding::Down) == number).then(|| round_to_int(heap, value, Rounding::Down).ok());
    Ok(int.flatten().map_or(Number::Float(float), |int| crate::objects::get_int_hash_key(&int)))
}

/// The magnitude of a finite `number`, with at least `precision` digits after the point.
fn format_fixed(number: &Decimal, precision: usize) -> String {
    let mut digits: String = number.coefficient_digits().into_iter().map(|digit| char::from(b'0' + digit)).collect();
    let exponent = i64::from(if number.is_zero() { number.exponent().min(0) } else { number.exponent() });
    let first_exponent = exponent + digits.len() as i64 - 1;
    digits.push_str(&"0".repeat(precision.saturating_add_signed(exponent as isize)));
    write_positional(digits, first_exponent, "")
}

pub(crate) fn apply_specification(heap: &Heap, value: Value, text: &str) -> Result<String> {
    let mut number = read_decimal(heap, value)?;
    let specification = Specification::parse(text, "decimal.Decimal")
        .ok()
        .filter(|parsed| !parsed.is_alternate && parsed.grouping != Some('_'))
        .filter(|parsed| parsed.presentation.is_none_or(|code| "eEfFgGn%".contains(code)))
        .ok_or_else(|| exception!(ValueError, "invalid format string"))?;
    // CPython's parser for Decimal differs from that for float when a zero precedes the width.
    let options = &text[specification.fill.map_or(0, char::len_utf8)..];
    let width_text = options.trim_start_matches(['<', '>', '^', '=', '+', '-', ' ', 'z']);

    if width_text.starts_with('0') && specification.alignment.is_some() || width_text.starts_with("00") {
        return Err(exception!(ValueError, "invalid format string"));
    }
    let byte_count =
        specification.estimate_number_bytes().saturating_add(2 * number.exponent().unsigned_abs() as usize);
    heap.check_size(byte_count)?;
    heap.charge(200 + 2 * byte_count)?;
    // With an explicit fill, CPython does not group the zeros of a Decimal as it does for a float.
    let is_plain_layout = specification.fill != Some('0') || specification.grouping.is_none();
    let magnitude = match (specification.presentation, specification.precision) {
        (None, None) if is_plain_layout && !(number.is_special() && specification.is_zero_padded) => {
            number.to_string().trim_start_matches('-').to_owned()
        }
        (Some(code @ ('f' | 'F' | '%')), precision) if is_plain_layout && number.is_finite() => {
            number.set_exponent(number.exponent() + if code == '%' { 2 } else { 0 });
            let rounded =
                precision.map_or(number, |precision| rescale(number, -(precision as i32), Rounding::HalfEven));
            format_fixed(&rounded, precision.unwrap_or(0))
        }
        _ => {
            return Err(unsupported!(
                "the format '{text:.40}' is not supported for the Decimal {number}: use the type f or %"
            ));
        }
    };
    Ok(specification.format_magnitude_text(number.is_negative(), magnitude))
}
