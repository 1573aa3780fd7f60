//! Arithmetic on ints of any size. Each step is charged before it runs, by the word counts of its operands.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{FromPrimitive, One, Signed, ToPrimitive, Zero};

use super::arithmetic::{divide_rounding_to_even, raise_float};
use crate::bytecode::BinaryOperator;
use crate::fault::{Result, exception};
use crate::heap::Heap;
use crate::objects::{check_bit_count, convert_int_to_float};
use crate::value::Value;

const OPERATION_GAS: usize = 40;
/// CPython's limit on conversions between an int and digits in a radix that is not a power of two.
pub(super) const DECIMAL_DIGIT_COUNT_MAX: usize = 4300;

fn count_words(int: &BigInt) -> usize {
    int.bits() as usize / 64 + 1
}

#[cold]
pub(super) fn apply_binary(heap: &mut Heap, operator: BinaryOperator, left: Value, right: Value) -> Result<Value> {
    heap.charge(OPERATION_GAS)?;
    let (left, right) = (heap.get_big_int(left)?, heap.get_big_int(right)?);
    let shift = right.to_u64().unwrap_or(u64::MAX);
    let result = match operator {
        BinaryOperator::Add => left + right,
        BinaryOperator::Subtract => left - right,
        BinaryOperator::Multiply => multiply(heap, &left, &right)?,
        BinaryOperator::Divide => return heap.new_float(divide_to_float(heap, &left, &right)?),
        BinaryOperator::FloorDivide => divide(heap, &left, &right)?.0,
        BinaryOperator::Modulo => divide(heap, &left, &right)?.1,
        BinaryOperator::Power if right.is_negative() => {
            return heap.new_float(raise_float(convert_int_to_float(&left)?, convert_int_to_float(&right)?)?);
        }
        BinaryOperator::Power => raise_int(heap, &left, &right, None)?,
        BinaryOperator::ShiftLeft | BinaryOperator::ShiftRight if right.is_negative() => {
            return Err(exception!(ValueError, "negative shift count"));
        }
        BinaryOperator::ShiftLeft if left.is_zero() => left,
        BinaryOperator::ShiftLeft => check_bit_count(shift).map(|()| left << shift)?,
        BinaryOperator::ShiftRight => &left >> shift.min(left.bits()),
        BinaryOperator::And => left & right,
        BinaryOperator::Or => left | right,
        BinaryOperator::Xor => left ^ right,
    };
    heap.new_big_int(&result)
}

pub(super) fn multiply(heap: &Heap, left: &BigInt, right: &BigInt) -> Result<BigInt> {
    check_bit_count((left.bits() + right.bits()).saturating_sub(1))?;
    heap.charge(OPERATION_GAS + count_words(left) * count_words(right))?;
    Ok(left * right)
}

/// `divmod(dividend, divisor)`.
pub(super) fn divide(heap: &Heap, dividend: &BigInt, divisor: &BigInt) -> Result<(BigInt, BigInt)> {
    if divisor.is_zero() {
        return Err(exception!(ZeroDivisionError, "integer division or modulo by zero"));
    }
    let quotient_word_count = count_words(dividend).saturating_sub(count_words(divisor)) + 2;
    heap.charge(2 * OPERATION_GAS + quotient_word_count * (count_words(divisor) + 8))?;
    Ok(dividend.div_mod_floor(divisor))
}

/// `base ** abs(exponent)`, reduced by a positive `modulus` if there is one.
pub(super) fn raise_int(heap: &Heap, base: &BigInt, exponent: &BigInt, modulus: Option<&BigInt>) -> Result<BigInt> {
    let reduce = |int: BigInt| match modulus {
        Some(modulus) => divide(heap, &int, modulus).map(|(_, remainder)| remainder),
        None => Ok(int),
    };
    let base = reduce(base.clone())?;
    (0..exponent.bits()).rev().try_fold(reduce(BigInt::one())?, |power, bit_index| {
        let square = reduce(multiply(heap, &power, &power)?)?;
        if exponent.magnitude().bit(bit_index) { reduce(multiply(heap, &square, &base)?) } else { Ok(square) }
    })
}

/// `int * 10**exponent`.
pub(crate) fn scale_by_power_of_ten(heap: &Heap, int: &BigInt, exponent: u64) -> Result<BigInt> {
    multiply(heap, int, &raise_int(heap, &10.into(), &exponent.into(), None)?)
}

/// `round(int, -digit_count)`.
pub(super) fn round_int(heap: &Heap, int: &BigInt, digit_count: u64) -> Result<BigInt> {
    let unit = scale_by_power_of_ten(heap, &BigInt::one(), digit_count.min(int.bits() / 3 + 2))?;
    let (quotient, remainder) = divide(heap, int, &unit)?;
    let rounds_up = &remainder * 2 + u8::from(quotient.is_odd()) > unit;
    Ok(int - remainder + if rounds_up { unit } else { BigInt::ZERO })
}

pub(super) fn compute_gcd(heap: &Heap, mut left: BigInt, mut right: BigInt) -> Result<BigInt> {
    while !right.is_zero() {
        if let (Some(left), Some(right)) = (left.magnitude().to_u64(), right.magnitude().to_u64()) {
            return heap.charge(2 * OPERATION_GAS).map(|()| left.gcd(&right).into());
        }
        let (_, remainder) = divide(heap, &left, &right)?;
        (left, right) = (right, remainder);
    }
    Ok(left.abs())
}

/// `pow(base, exponent, modulus)`.
pub(super) fn raise_modulo(heap: &Heap, mut base: BigInt, exponent: &BigInt, modulus: &BigInt) -> Result<BigInt> {
    if modulus.is_zero() {
        return Err(exception!(ValueError, "pow() 3rd argument cannot be 0"));
    }
    if exponent.is_negative() {
        // Each pair is a remainder of Euclid's algorithm and the factor of `base` that is congruent to it.
        let (mut previous, mut current) = ((base, BigInt::one()), (modulus.abs(), BigInt::ZERO));
        while !current.0.is_zero() {
            let (quotient, remainder) = divide(heap, &previous.0, &current.0)?;
            let factor = previous.1 - multiply(heap, &quotient, &current.1)?;
            (previous, current) = (current, (remainder, factor));
        }
        if !previous.0.is_one() {
            return Err(exception!(ValueError, "base is not invertible for the given modulus"));
        }
        base = previous.1;
    }
    Ok(divide(heap, &raise_int(heap, &base, exponent, Some(&modulus.abs()))?, modulus)?.1)
}

fn divide_to_float(heap: &Heap, dividend: &BigInt, divisor: &BigInt) -> Result<f64> {
    // The quotient has 64 or 65 bits, so the lowest can record an inexact division.
    let exponent = dividend.bits() as i64 - divisor.bits() as i64 - 64;
    let (quotient, remainder) =
        divide(heap, &(dividend.abs() << (-exponent).max(0)), &(divisor.abs() << exponent.max(0)))?;
    let magnitude = round_to_float(quotient.to_i128().unwrap_or_default() | i128::from(!remainder.is_zero()), exponent);
    if magnitude.is_infinite() {
        return Err(exception!(OverflowError, "integer division result too large for a float"));
    }
    Ok(if dividend.is_negative() == divisor.is_negative() { magnitude } else { -magnitude })
}

/// `mantissa * 2**exponent`, rounded once even if it is subnormal. `mantissa` is in `0..2**96`.
pub(super) fn round_to_float(mantissa: i128, exponent: i64) -> f64 {
    let excess_bit_count = i64::from(i128::BITS - mantissa.leading_zeros()) - i64::from(f64::MANTISSA_DIGITS);
    let dropped_bit_count = excess_bit_count.max(-1074 - exponent).clamp(0, 100);
    let rounded = divide_rounding_to_even(mantissa, 1 << dropped_bit_count);
    libm::ldexp(rounded as f64, (exponent + dropped_bit_count).clamp(-5000, 5000) as i32)
}

/// `int(float)`.
pub(super) fn new_int_from_float(heap: &mut Heap, float: f64) -> Result<Value> {
    match super::builtins::truncate_float(float) {
        Ok(int) => heap.new_int(int),
        Err(fault) => heap.new_big_int(&BigInt::from_f64(float).ok_or(fault)?),
    }
}

/// Pays for the digits of `int` in the radix of the presentation type `code`, and applies CPython's limit on them.
pub(crate) fn reserve_digits(heap: &Heap, int: &BigInt, code: char) -> Result<()> {
    let word_count = count_words(int) - 1;
    if "boxX".contains(code) {
        return heap.charge(128 * word_count);
    }
    let digit_count_max = DECIMAL_DIGIT_COUNT_MAX as u64;
    if int.bits() > 3 * digit_count_max && int.abs() >= scale_by_power_of_ten(heap, &BigInt::one(), digit_count_max)? {
        return Err(new_digit_count_error());
    }
    heap.charge(word_count * (60 + 4 * word_count))
}

#[cold]
pub(super) fn new_digit_count_error() -> Box<crate::fault::Fault> {
    exception!(ValueError, "Exceeds the limit ({DECIMAL_DIGIT_COUNT_MAX} digits) for integer string conversion")
}
