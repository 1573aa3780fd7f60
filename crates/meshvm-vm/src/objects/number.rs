//! Ints, floats and bools.

use std::cmp::Ordering;

use crate::classes::Hook;
use crate::fault::{Result, exception};
use crate::heap::Heap;
use crate::value::{Kind, Value};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Number {
    /// An int or a bool.
    Int(i64),
    Float(f64),
}

impl Number {
    pub(crate) fn to_float(self) -> f64 {
        match self {
            Self::Int(value) => value as f64,
            Self::Float(value) => value,
        }
    }

    /// Compares exactly, without rounding an int to a float.
    pub(crate) fn compare(self, other: Self) -> Option<Ordering> {
        match (self, other) {
            (Self::Int(left), Self::Int(right)) => Some(left.cmp(&right)),
            (Self::Float(left), Self::Float(right)) => left.partial_cmp(&right),
            (Self::Int(left), Self::Float(right)) => {
                Some((left as f64).partial_cmp(&right)?.then_with(|| i128::from(left).cmp(&(right as i128))))
            }
            (Self::Float(_), Self::Int(_)) => other.compare(self).map(Ordering::reverse),
        }
    }
}

impl Heap {
    #[inline]
    pub(crate) fn new_int(&mut self, value: i64) -> Result<Value> {
        Value::from_small_int(value).map_or_else(|| self.new_box(Kind::Int, value as u64), Ok)
    }

    #[inline]
    pub(crate) fn new_float(&mut self, value: f64) -> Result<Value> {
        // The sign and the payload of a computed NaN differ between processors.
        let bits = if value.is_nan() { 0x7ff8 << 48 } else { value.to_bits() };
        Value::from_immediate_float(value).map_or_else(|| self.new_box(Kind::Float, bits), Ok)
    }

    #[inline]
    pub(crate) fn new_number(&mut self, number: Number) -> Result<Value> {
        match number {
            Number::Int(value) => self.new_int(value),
            Number::Float(value) => self.new_float(value),
        }
    }

    fn new_box(&mut self, kind: Kind, bits: u64) -> Result<Value> {
        self.new_object(kind, &[Value::from_usize((bits >> 32) as usize), Value::from_usize(bits as u32 as usize)])
    }

    fn read_box(&self, value: Value) -> Option<u64> {
        let [high, low] = self.try_read_fields(value)?;
        Some((high.to_usize() as u64) << 32 | low.to_usize() as u64)
    }

    /// `None` unless `value` is an int, a bool or a float.
    #[inline]
    pub(crate) fn get_number(&self, value: Value) -> Option<Number> {
        if let Some(int) = value.to_small_int() {
            return Some(Number::Int(int));
        }
        match value.kind() {
            Kind::Int => Some(Number::Int(self.read_box(value)? as i64)),
            Kind::Bool => Some(Number::Int(value.to_payload().into())),
            Kind::Float => {
                value.to_immediate_float().or_else(|| self.read_box(value).map(f64::from_bits)).map(Number::Float)
            }
            _ => None,
        }
    }

    /// Raises `TypeError` unless `value` is an int or a bool.
    #[inline]
    pub(crate) fn get_int(&self, value: Value) -> Result<i64> {
        match self.get_number(value) {
            Some(Number::Int(int)) => Ok(int),
            None if let Some(index) = self.convert_object(value, &["__index__"], Hook::Index)? => self.get_int(index),
            _ if value.has_tag(Kind::BigInt) => Err(crate::fault::new_big_int_error()),
            _ => {
                Err(exception!(TypeError, "'{}' object cannot be interpreted as an integer", self.get_type_name(value)))
            }
        }
    }

    /// Like [`Self::get_int`], with a default for an omitted argument.
    pub(crate) fn get_int_or(&self, value: Value, default: i64) -> Result<i64> {
        value.to_option().map_or(Ok(default), |value| self.get_int(value))
    }

    /// Raises `TypeError` unless `value` is a number.
    pub(crate) fn get_float(&self, value: Value) -> Result<f64> {
        // As in CPython, only `float()` calls the `__float__` of a subclass of `float`.
        let value = Some(self.unwrap_instance(value)).filter(|wrapped| wrapped.kind() == Kind::Float).unwrap_or(value);
        if value.has_tag(Kind::Instance)
            && let Some(number) = self.convert_object(value, &["__float__", "__index__"], Hook::Float)?
        {
            return self.get_float(number);
        }
        if value.has_tag(Kind::BigInt) {
            return super::convert_int_to_float(&self.get_big_int(value)?);
        }
        let number = self.get_number(value).map(Number::to_float);
        number.ok_or_else(|| exception!(TypeError, "must be real number, not {}", self.get_type_name(value)))
    }
}
