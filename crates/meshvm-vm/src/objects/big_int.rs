//! Ints beyond 64 bits. A result that fits in 64 bits is never one, so each int has one representation.

use std::cmp::Ordering;

use num_bigint::BigInt;
use num_traits::{FromPrimitive, ToPrimitive};
use twox_hash::XxHash3_64;

use super::Number;
use crate::fault::{Result, exception, new_corruption_error, new_fatal};
use crate::heap::Heap;
use crate::limits::INT_BITS_MAX;
use crate::value::{Kind, Value};

/// The cost of allocating a `BigInt`, besides its bytes.
const CONVERSION_GAS: usize = 30;

/// Fails if an int with `bit_count` bits would exceed the limit.
pub(crate) fn check_bit_count(bit_count: u64) -> Result<()> {
    if bit_count > INT_BITS_MAX {
        return Err(new_fatal("MemoryError", format_args!("an int exceeds the limit of {INT_BITS_MAX} bits")));
    }
    Ok(())
}

pub(crate) fn convert_int_to_float(int: &BigInt) -> Result<f64> {
    let float = int.to_f64().filter(|float| float.is_finite());
    float.ok_or_else(|| exception!(OverflowError, "int too large to convert to float"))
}

/// A number whose hash serves as that of `int`. It equals `int` if any does.
pub(crate) fn get_int_hash_key(int: &BigInt) -> Number {
    let get_exact_float = || int.to_f64().filter(|float| BigInt::from_f64(*float).as_ref() == Some(int));
    (int.to_i64().map(Number::Int))
        .or_else(|| get_exact_float().map(Number::Float))
        .unwrap_or_else(|| Number::Int(XxHash3_64::oneshot(&int.to_signed_bytes_le()) as i64))
}

impl Value {
    /// Whether this is a bool or an int of any size.
    pub(crate) fn is_int(self) -> bool {
        matches!(self.kind(), Kind::Bool | Kind::Int | Kind::BigInt)
    }

    pub(crate) fn is_number(self) -> bool {
        self.is_int() || self.kind() == Kind::Float
    }
}

impl Heap {
    pub(crate) fn new_big_int(&mut self, int: &BigInt) -> Result<Value> {
        if let Some(int) = int.to_i64() {
            return self.new_int(int);
        }
        check_bit_count(int.bits())?;
        self.charge(CONVERSION_GAS + int.bits() as usize / 8)?;
        Ok(Value::from_span(Kind::BigInt, self.new_span(&int.to_signed_bytes_le())?))
    }

    /// Raises `TypeError` unless `value` is a bool or an int of any size.
    pub(crate) fn get_big_int(&self, value: Value) -> Result<BigInt> {
        if !value.has_tag(Kind::BigInt) {
            return self.get_int(value).map(BigInt::from);
        }
        self.charge(CONVERSION_GAS + value.to_span().length)?;
        let int = BigInt::from_signed_bytes_le(self.get_bytes(value)?);
        if (64..=INT_BITS_MAX).contains(&int.bits()) { Ok(int) } else { Err(new_corruption_error()) }
    }

    /// The value of an int or bool, saturated to 64 bits, which suits an index.
    #[inline]
    pub(crate) fn get_saturated_int(&self, value: Value) -> Option<i64> {
        match self.get_number(value) {
            Some(Number::Int(int)) => Some(int),
            _ if value.has_tag(Kind::BigInt) => {
                Some(if *self.get_bytes(value).ok()?.last()? >= 0x80 { -i64::MAX } else { i64::MAX })
            }
            _ => None,
        }
    }

    /// Compares two numbers exactly. `None` if one is NaN.
    #[cold]
    pub(super) fn compare_big_numbers(&self, left: Value, right: Value) -> Result<Option<Ordering>> {
        match (self.get_number(left), self.get_number(right)) {
            // The int exceeds 64 bits, so the fraction of a float cannot decide.
            (_, Some(Number::Float(float))) => Ok(match BigInt::from_f64(float) {
                Some(right) => Some(self.get_big_int(left)?.cmp(&right)),
                None => 0.0.partial_cmp(&float),
            }),
            (Some(Number::Float(_)), _) => Ok(self.compare_big_numbers(right, left)?.map(Ordering::reverse)),
            _ => Ok(Some(self.get_big_int(left)?.cmp(&self.get_big_int(right)?))),
        }
    }
}
