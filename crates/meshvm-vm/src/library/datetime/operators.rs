//! Arithmetic and comparison of dates, times and durations.

use std::cmp::Ordering;
use std::mem::discriminant;

use num_integer::Integer;

use super::temporal::{DAY, Temporal, convert_ordinal};
use super::{new_temporal, read_temporal};
use crate::bytecode::BinaryOperator;
use crate::fault::{Result, exception, unsupported};
use crate::heap::Heap;
use crate::library::extension::SignChange;
use crate::library::number::methods::require_finite_ratio;
use crate::library::number::{divide_rounding_to_even, divide_rounding_to_float};
use crate::objects::Number;
use crate::value::{Kind, Value};

pub(crate) fn apply_binary(
    heap: &mut Heap,
    operator: BinaryOperator,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    use BinaryOperator::{Add, Divide, FloorDivide, Modulo, Multiply, Subtract};
    use Temporal::{Date, DateTime, Delta};
    heap.charge(10)?;
    let number = [left, right].into_iter().find(|operand| operand.is_number());
    let result = match (operator, read_temporal(heap, left)?, read_temporal(heap, right)?, number) {
        (Add, Some(base @ (Date(_) | DateTime(..) | Delta(_))), Some(Delta(delta)), _)
        | (Add, Some(Delta(delta)), Some(base @ (Date(_) | DateTime(..))), _) => shift(base, delta)?,
        (Subtract, Some(base @ Date(_)), Some(Delta(delta)), _) => shift(base, -delta.div_euclid(DAY) * DAY)?,
        (Subtract, Some(base @ (DateTime(..) | Delta(_))), Some(Delta(delta)), _) => shift(base, -delta)?,
        (Subtract, Some(left @ Date(_)), Some(right @ Date(_)), _)
        | (Subtract, Some(left @ DateTime(..)), Some(right @ DateTime(..)), _) => {
            if left.get_offset_seconds().is_some() != right.get_offset_seconds().is_some() {
                return Err(exception!(TypeError, "can't subtract offset-naive and offset-aware datetimes"));
            }
            Delta(left.subtract(right))
        }
        (Multiply, Some(Delta(delta)), _, Some(factor)) | (Multiply, _, Some(Delta(delta)), Some(factor)) => {
            let (mantissa, exponent) = decompose(heap, factor)?;
            scale(delta.checked_mul(mantissa), 1, exponent)?
        }
        (Divide, Some(Delta(delta)), _, Some(divisor)) => {
            let (mantissa, exponent) = decompose(heap, divisor)?;
            scale(Some(delta * mantissa.signum()), require_divisor(mantissa)?.abs(), -exponent)?
        }
        (FloorDivide, Some(Delta(delta)), _, Some(divisor)) if divisor.kind() != Kind::Float => {
            Temporal::create_delta(Integer::div_floor(&delta, &require_divisor(decompose(heap, divisor)?.0)?))?
        }
        (Divide, Some(Delta(_)), Some(Delta(0)), _) => return Err(exception!(ZeroDivisionError, "division by zero")),
        (Divide, Some(Delta(left)), Some(Delta(right)), _) => {
            return heap.new_float(divide_exactly(left, right)).map(Some);
        }
        (FloorDivide, Some(Delta(left)), Some(Delta(right)), _) => {
            let quotient = Integer::div_floor(&left, &require_divisor(right)?);
            return heap.new_big_int(&quotient.into()).map(Some);
        }
        (Modulo, Some(Delta(_)), Some(Delta(0)), _) => {
            return Err(exception!(ZeroDivisionError, "integer modulo by zero"));
        }
        (Modulo, Some(Delta(left)), Some(Delta(right)), _) => Temporal::create_delta(left.mod_floor(&right))?,
        _ => return Ok(None),
    };
    new_temporal(heap, result).map(Some)
}

pub(super) fn divide_exactly(dividend: i128, divisor: i128) -> f64 {
    let magnitude = divide_rounding_to_float(dividend.unsigned_abs(), divisor.unsigned_abs());
    if (dividend < 0) == (divisor < 0) { magnitude } else { -magnitude }
}

fn require_divisor(divisor: i128) -> Result<i128> {
    if divisor == 0 { Err(exception!(ZeroDivisionError, "integer division or modulo by zero")) } else { Ok(divisor) }
}

fn shift(base: Temporal, microseconds: i128) -> Result<Temporal> {
    let shifted = base.count_local_microseconds() + microseconds;
    match base {
        Temporal::Date(_) => convert_ordinal(shifted.div_euclid(DAY)).map(Temporal::Date),
        Temporal::Delta(_) => Temporal::create_delta(shifted),
        _ => Temporal::create_datetime(shifted, base.get_time().unwrap_or_default()),
    }
}

/// The value of a `BigInt`, if sums of that many weeks fit in 128 bits as microseconds.
pub(super) fn get_wide_int(heap: &Heap, value: Value) -> Result<i128> {
    const BITS_MAX: u32 = 80;
    let int = i128::try_from(heap.get_big_int(value)?).ok().filter(|int| int.unsigned_abs() >> BITS_MAX == 0);
    int.ok_or_else(|| unsupported!("an operand or a component of a timedelta must fit in {BITS_MAX} bits"))
}

/// Returns the `mantissa` and `exponent` for which `number == mantissa * 2**exponent`.
fn decompose(heap: &Heap, number: Value) -> Result<(i128, i32)> {
    match heap.get_number(number) {
        None => Ok((get_wide_int(heap, number)?, 0)),
        Some(Number::Int(int)) => Ok((int.into(), 0)),
        Some(Number::Float(float)) => {
            let (fraction, exponent) = libm::frexp(require_finite_ratio(float)?);
            Ok((libm::ldexp(fraction, 53) as i128, exponent - 53))
        }
    }
}

/// The duration `numerator / denominator * 2**exponent`, rounded to even. A `numerator` of `None` has overflowed.
fn scale(numerator: Option<i128>, denominator: i128, exponent: i32) -> Result<Temporal> {
    let shift_left = |value: i128, count: i32| value.checked_mul(1 << count.clamp(0, 126));
    let numerator = numerator.and_then(|numerator| shift_left(numerator, exponent));
    let numerator = numerator.ok_or_else(|| exception!(OverflowError, "Python int too large to convert to C int"))?;
    Temporal::create_delta(
        shift_left(denominator, -exponent).map_or(0, |divisor| divide_rounding_to_even(numerator, divisor)),
    )
}

pub(crate) fn change_sign(heap: &mut Heap, change: SignChange, value: Value) -> Result<Option<Value>> {
    let Some(Temporal::Delta(delta)) = read_temporal(heap, value)? else { return Ok(None) };
    let changed = match change {
        SignChange::Keep => delta,
        SignChange::Negate => -delta,
        SignChange::Remove => delta.abs(),
    };
    new_temporal(heap, Temporal::create_delta(changed)?).map(Some)
}

/// `None` for unequal values without an order. With `is_ordering`, some such pairs have their own error.
pub(crate) fn compare(heap: &Heap, left: Value, right: Value, is_ordering: bool) -> Result<Option<Ordering>> {
    let (Some(left), Some(right)) = (read_temporal(heap, left)?, read_temporal(heap, right)?) else { return Ok(None) };
    let problem = match left {
        Temporal::Zone(_) if is_ordering => return Ok(None),
        _ if discriminant(&left) != discriminant(&right) => match left.get_date().and(right.get_date()) {
            Some(_) => "datetime.datetime to datetime.date",
            None => return Ok(None),
        },
        _ if left.get_offset_seconds().is_some() == right.get_offset_seconds().is_some() => {
            // A repeated or skipped local time equals no time of another zone.
            let depends_on_fold = |value: Temporal| {
                value.with_fold(false).get_offset_seconds() != value.with_fold(true).get_offset_seconds()
            };
            let is_comparable =
                is_ordering || left.shares_region(right) || !(depends_on_fold(left) || depends_on_fold(right));
            return Ok(is_comparable.then(|| left.subtract(right).cmp(&0)));
        }
        Temporal::Time(_) => "offset-naive and offset-aware times",
        _ => "offset-naive and offset-aware datetimes",
    };
    if is_ordering { Err(exception!(TypeError, "can't compare {problem}")) } else { Ok(None) }
}
