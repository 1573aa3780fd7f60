//! The number syntax of `int(text)` and `float(text)`.

use std::borrow::Cow;

use num_bigint::{BigInt, Sign};

use super::big::{DECIMAL_DIGIT_COUNT_MAX, new_digit_count_error, round_to_float};
use crate::fault::{Result, exception};
use crate::library::text::unicode;

/// Replaces the digits and whitespace of all scripts with their ASCII equivalents.
pub(crate) fn convert_to_ascii(text: &str) -> Cow<'_, [u8]> {
    if text.is_ascii() {
        return Cow::Borrowed(text.as_bytes());
    }
    let convert = |character: char| match character {
        _ if character.is_ascii() => character as u8,
        _ if unicode::is_whitespace(character) => b' ',
        _ => unicode::convert_decimal_digit(character).unwrap_or('?') as u8,
    };
    text.chars().map(convert).collect()
}

fn trim_whitespace(text: &[u8]) -> &[u8] {
    let is_content = |byte: &u8| !matches!(byte, b'\t'..=b'\r' | b' ');
    let end = text.iter().rposition(is_content).map_or(0, |index| index + 1);
    &text[text.iter().position(is_content).unwrap_or(0)..end]
}

/// Parses up to 18 plain decimal digits, the common case of `int(text)`.
#[inline]
pub(crate) fn parse_plain_digits(text: &[u8]) -> Option<i64> {
    if !(1..=18).contains(&text.len()) {
        return None;
    }
    text.iter().try_fold(0, |value, byte| byte.is_ascii_digit().then(|| value * 10 + i64::from(byte - b'0')))
}

/// `base` is 0 (as in a literal) or in `2..=36`. Returns `None` for a syntax error.
pub(crate) fn parse_int(text: &[u8], base: u32) -> Result<Option<BigInt>> {
    let (is_negative, unsigned) = match trim_whitespace(text) {
        [b'-', rest @ ..] => (true, rest),
        [b'+', rest @ ..] | rest => (false, rest),
    };
    let (radix, digits) = match (unsigned, base) {
        ([b'0', b'x' | b'X', b'_', rest @ ..] | [b'0', b'x' | b'X', rest @ ..], 0 | 16) => (16, rest),
        ([b'0', b'o' | b'O', b'_', rest @ ..] | [b'0', b'o' | b'O', rest @ ..], 0 | 8) => (8, rest),
        ([b'0', b'b' | b'B', b'_', rest @ ..] | [b'0', b'b' | b'B', rest @ ..], 0 | 2) => (2, rest),
        ([b'0', rest @ ..], 0) if rest.iter().any(|byte| !b"0_".contains(byte)) => return Ok(None),
        (_, 0) => (10, unsigned),
        _ => (base, unsigned),
    };
    let mut values = Vec::with_capacity(digits.len());
    for group in digits.split(|byte| *byte == b'_') {
        if group.is_empty() {
            return Ok(None);
        }
        values.extend(group.iter().map(|byte| char::from(*byte).to_digit(36).unwrap_or(36) as u8));
    }
    if values.iter().any(|value| u32::from(*value) >= radix) {
        return Ok(None);
    }
    if values.len() > DECIMAL_DIGIT_COUNT_MAX && !radix.is_power_of_two() {
        return Err(new_digit_count_error());
    }
    Ok(BigInt::from_radix_be(if is_negative { Sign::Minus } else { Sign::Plus }, &values, radix))
}

pub(crate) fn parse_float(text: &[u8]) -> Option<f64> {
    let text = str::from_utf8(trim_whitespace(text)).ok()?;
    if !text.contains('_') {
        return text.parse().ok();
    }
    let is_between_digits = |(index, _): (usize, &str)| {
        text[..index].ends_with(|character: char| character.is_ascii_digit())
            && text[index + 1..].starts_with(|character: char| character.is_ascii_digit())
    };
    text.match_indices('_').all(is_between_digits).then(|| text.replace('_', "").parse().ok())?
}

/// `float.fromhex(text)`.
pub(super) fn parse_hexadecimal_float(text: &str) -> Result<f64> {
    let new_syntax_error = || exception!(ValueError, "invalid hexadecimal floating-point string");
    let text = String::from_utf8_lossy(trim_whitespace(text.as_bytes())).to_ascii_lowercase();
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(&text);
    if matches!(unsigned, "inf" | "infinity" | "nan") {
        return text.parse().map_err(|_| new_syntax_error());
    }
    let unsigned = unsigned.strip_prefix("0x").unwrap_or(unsigned);
    let (digits, exponent) = unsigned.split_once('p').unwrap_or((unsigned, "0"));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    if (whole.is_empty() && fraction.is_empty()) || !exponent.bytes().all(|byte| b"+-0123456789".contains(&byte)) {
        return Err(new_syntax_error());
    }
    let exponent = exponent.parse::<f64>().map_err(|_| new_syntax_error())?.clamp(-1e12, 1e12);
    // The lowest bit of `mantissa` records whether a dropped digit was not zero.
    let (mut mantissa, mut exponent) = (0_i128, exponent as i64 - 4 * fraction.len() as i64);
    for character in whole.chars().chain(fraction.chars()) {
        let digit = i128::from(character.to_digit(16).ok_or_else(new_syntax_error)?);
        if mantissa < 1 << 64 {
            mantissa = mantissa << 4 | digit;
        } else {
            (mantissa, exponent) = (mantissa | i128::from(digit != 0), exponent + 4);
        }
    }
    let magnitude = round_to_float(mantissa, exponent);
    if magnitude.is_infinite() {
        return Err(exception!(OverflowError, "hexadecimal value too large to represent as a float"));
    }
    Ok(if text.starts_with('-') { -magnitude } else { magnitude })
}
