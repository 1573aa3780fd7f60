//! Amounts with few digits, which need no conversion to text and no C library. Each operation returns `None` unless it
//! is exact in 64 bits and its result is certainly not a negative zero.

use std::cmp::Ordering;

use super::{DECIMAL_TYPE, Decimal, Rounding, is_decimal};
use crate::bytecode::BinaryOperator;
use crate::fault::Result;
use crate::heap::Heap;
use crate::library::number::parse::parse_plain_digits;
use crate::value::{Kind, Value};

const SCALE_MAX: u32 = 18;
const OPERATION_GAS: usize = 12;

/// `coefficient / 10**scale`. The coefficient is an immediate int.
#[derive(Clone, Copy)]
pub(super) struct SmallDecimal {
    pub coefficient: i64,
    pub scale: u32,
}

impl SmallDecimal {
    fn new(coefficient: i64, scale: u32) -> Option<Self> {
        (scale <= SCALE_MAX && coefficient.unsigned_abs() < 1 << 62).then_some(Self { coefficient, scale })
    }

    /// Reads an immediate int, or a `Decimal` of the form `[type, coefficient, scale]`.
    #[inline]
    pub(super) fn read(heap: &Heap, value: Value) -> Option<Self> {
        if let Some(int) = value.to_small_int() {
            return Self::new(int, 0);
        }
        let [_, coefficient, scale] = heap.try_read_fields(value).filter(|_| is_decimal(heap, value))?;
        Self::new(coefficient.to_small_int()?, scale.to_usize().try_into().ok()?)
    }

    /// Parses digits with an optional minus sign and an optional fraction.
    pub(super) fn parse(text: &[u8]) -> Option<Self> {
        let unsigned = Some(text.strip_prefix(b"-").unwrap_or(text)).filter(|digits| digits.len() <= 19)?;
        let mut parts = unsigned.splitn(2, |byte| *byte == b'.');
        let (whole, fraction) = (parse_plain_digits(parts.next()?)?, parts.next());
        let scale = fraction.map_or(0, <[u8]>::len) as u32;
        let magnitude = whole * 10_i64.pow(scale) + fraction.map_or(Some(0), parse_plain_digits)?;
        Self::from_magnitude(magnitude, unsigned.len() < text.len(), scale)
    }

    fn from_magnitude(magnitude: i64, is_negative: bool, scale: u32) -> Option<Self> {
        Self::new(if is_negative { -magnitude } else { magnitude }, scale).filter(|_| magnitude != 0 || !is_negative)
    }

    pub(super) fn allocate(self, heap: &mut Heap) -> Result<Value> {
        heap.charge(OPERATION_GAS)?;
        let coefficient = Value::from_doubled_int(2 * self.coefficient);
        heap.new_object(Kind::Extension, &[DECIMAL_TYPE, coefficient, Value::from_usize(self.scale as usize)])
    }

    pub(super) fn to_decimal(self) -> Decimal {
        let mut number = Decimal::from(self.coefficient);
        number.set_exponent(-(self.scale as i32));
        number
    }

    /// The coefficient for a `scale` that is not smaller.
    fn extend_to_scale(self, scale: u32) -> Option<i64> {
        self.coefficient.checked_mul(10_i64.checked_pow(scale - self.scale)?)
    }

    pub(super) fn compare(self, other: Self) -> Option<Ordering> {
        let scale = self.scale.max(other.scale);
        Some(self.extend_to_scale(scale)?.cmp(&other.extend_to_scale(scale)?))
    }

    pub(super) fn apply_binary(self, operator: BinaryOperator, other: Self) -> Option<Self> {
        let (scale, is_negative) = (self.scale.max(other.scale), (self.coefficient < 0) != (other.coefficient < 0));
        let (mut left, right) = (self.coefficient.abs(), other.coefficient.abs());
        match operator {
            BinaryOperator::Add => {
                Self::new(self.extend_to_scale(scale)?.checked_add(other.extend_to_scale(scale)?)?, scale)
            }
            BinaryOperator::Subtract => {
                Self::new(self.extend_to_scale(scale)?.checked_sub(other.extend_to_scale(scale)?)?, scale)
            }
            BinaryOperator::Multiply => {
                Self::from_magnitude(left.checked_mul(right)?, is_negative, self.scale + other.scale)
            }
            BinaryOperator::Divide => {
                let mut scale = self.scale;
                while left.checked_rem(right)? != 0 {
                    (left, scale) = (left.checked_mul(10)?, scale + 1);
                }
                Self::from_magnitude(left / right, is_negative, scale.checked_sub(other.scale)?)
            }
            _ => None,
        }
    }

    pub(super) fn round_to_scale(self, scale: u32, rounding: Rounding) -> Option<Self> {
        if scale >= self.scale {
            return Self::new(self.extend_to_scale(scale)?, scale);
        }
        let (unit, is_negative) = (10_i64.pow(self.scale - scale), self.coefficient < 0);
        let (quotient, remainder) = (self.coefficient.abs() / unit, self.coefficient.abs() % unit);
        let rounds_away = match rounding {
            Rounding::HalfEven => 2 * remainder + quotient % 2 > unit,
            Rounding::HalfUp => 2 * remainder >= unit,
            Rounding::HalfDown => 2 * remainder > unit,
            Rounding::Down => false,
            Rounding::Up => true,
            Rounding::Ceiling => !is_negative,
            Rounding::Floor => is_negative,
            Rounding::ZeroFiveUp => quotient % 5 == 0,
        };
        Self::from_magnitude(quotient + i64::from(rounds_away && remainder != 0), is_negative, scale)
    }
}
