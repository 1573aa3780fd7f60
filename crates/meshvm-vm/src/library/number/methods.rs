//! The methods of `int` and `float`.

use num_bigint::{BigInt, Sign};
use num_traits::Signed;

use super::big::new_int_from_float;
use crate::bytecode::UnaryOperator;
use crate::fault::{Result, exception};
use crate::heap::Heap;
use crate::library::format::float::format_hexadecimal;
use crate::library::text::encoding::convert_to_bytes;
use crate::native::{Arguments, Native};
use crate::operators::apply_unary;
use crate::value::Value;

pub(crate) const NATIVES: &[Native] = &[
    Native::new("int.bit_length", "self, /", |heap, &[int, ..]| {
        Ok(Value::from_usize(heap.get_big_int(int)?.bits() as usize))
    }),
    Native::new("int.bit_count", "self, /", |heap, &[int, ..]| {
        Ok(Value::from_usize(heap.get_big_int(int)?.magnitude().count_ones() as usize))
    }),
    Native::new("int.as_integer_ratio", "self, /", |heap, &[int, ..]| {
        let numerator = apply_unary(heap, UnaryOperator::Plus, int)?;
        heap.new_tuple(&[numerator, Value::from_usize(1)])
    }),
    Native::new("int.to_bytes", "self, /, length=, byteorder=, *, signed=", convert_int_to_bytes),
    Native::new("int.from_bytes", "bytes, byteorder=, *, signed=", convert_bytes_to_int),
    Native::new("float.is_integer", "self, /", |heap, &[float, ..]| {
        Ok(Value::from_bool(heap.get_float(float)?.fract() == 0.0))
    }),
    Native::new("float.as_integer_ratio", "self, /", convert_float_to_ratio),
    Native::new("int.real", "@property", |heap, &[int, ..]| apply_unary(heap, UnaryOperator::Plus, int)),
    Native::new("int.numerator", "@property", |heap, &[int, ..]| apply_unary(heap, UnaryOperator::Plus, int)),
    Native::new("int.conjugate", "self, /", |heap, &[int, ..]| apply_unary(heap, UnaryOperator::Plus, int)),
    Native::new("int.imag", "@property", |_, _| Ok(Value::ZERO)),
    Native::new("int.denominator", "@property", |_, _| Ok(Value::from_usize(1))),
    Native::new("float.real", "@property", |_, &[float, ..]| Ok(float)),
    Native::new("float.conjugate", "self, /", |_, &[float, ..]| Ok(float)),
    Native::new("float.imag", "@property", |_, _| Ok(Value::FLOAT_ZERO)),
    Native::new("float.fromhex", "string, /", |heap, &[text, ..]| {
        let text = heap.get_str(text)?;
        heap.charge(60 + 2 * text.len())?;
        heap.new_float(super::parse::parse_hexadecimal_float(text)?)
    }),
    Native::new("float.hex", "self, /", |heap, &[float, ..]| {
        heap.charge(60)?;
        heap.new_str(&format_hexadecimal(heap.get_float(float)?))
    }),
];

fn is_little_endian(heap: &Heap, byte_order: Value) -> Result<bool> {
    match byte_order.to_option().map_or(Ok("big"), |byte_order| heap.get_str(heap.unwrap_instance(byte_order)))? {
        "big" => Ok(false),
        "little" => Ok(true),
        _ => Err(exception!(ValueError, "byteorder must be either 'little' or 'big'")),
    }
}

fn convert_int_to_bytes(heap: &mut Heap, &[int, length, byte_order, signed, ..]: &Arguments) -> Result<Value> {
    let (int, length, is_signed) = (heap.get_big_int(int)?, heap.get_int_or(length, 1)?, heap.is_truthy(signed)?);
    let is_little_endian = is_little_endian(heap, byte_order)?;
    let length = usize::try_from(length).map_err(|_| exception!(ValueError, "length argument must be non-negative"))?;
    let bit_count = if int.is_negative() { (!&int).bits() } else { int.bits() } as usize;
    if int.is_negative() && !is_signed {
        return Err(exception!(OverflowError, "can't convert negative int to unsigned"));
    } else if bit_count > length.saturating_mul(8).saturating_sub(is_signed.into()) {
        return Err(exception!(OverflowError, "int too big to convert"));
    }
    heap.reserve_buffer(0, length)?;
    let mut bytes = int.to_signed_bytes_le();
    bytes.resize(length, if int.is_negative() { 0xff } else { 0 });
    if !is_little_endian {
        bytes.reverse();
    }
    heap.new_bytes(&bytes)
}

fn convert_bytes_to_int(heap: &mut Heap, &[source, byte_order, signed, ..]: &Arguments) -> Result<Value> {
    let is_little_endian = is_little_endian(heap, byte_order)?;
    let source = convert_to_bytes(heap, source)?;
    heap.charge(10 + source.to_span().length)?;
    let mut bytes = heap.get_bytes(source)?.to_vec();
    if is_little_endian {
        bytes.reverse();
    }
    let is_signed = heap.is_truthy(signed)?;
    heap.new_big_int(&if is_signed {
        BigInt::from_signed_bytes_be(&bytes)
    } else {
        BigInt::from_bytes_be(Sign::Plus, &bytes)
    })
}

/// Fails unless `value` is a ratio of two integers.
pub(crate) fn require_finite_ratio(value: f64) -> Result<f64> {
    if value.is_nan() {
        Err(exception!(ValueError, "cannot convert NaN to integer ratio"))
    } else if value.is_infinite() {
        Err(exception!(OverflowError, "cannot convert Infinity to integer ratio"))
    } else {
        Ok(value)
    }
}

fn convert_float_to_ratio(heap: &mut Heap, &[float, ..]: &Arguments) -> Result<Value> {
    let (mut numerator, mut exponent) = (require_finite_ratio(heap.get_float(float)?)?, 0_usize);
    while numerator.fract() != 0.0 {
        heap.charge(3)?;
        (numerator, exponent) = (2.0 * numerator, exponent + 1);
    }
    heap.charge(60)?;
    let items = [new_int_from_float(heap, numerator)?, heap.new_big_int(&(BigInt::from(1) << exponent))?];
    heap.new_tuple(&items)
}
