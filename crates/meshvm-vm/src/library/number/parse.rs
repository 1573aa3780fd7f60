//! The number syntax of `int(text)` and `float(text)`.

use std::borrow::Cow;

use crate::library::text::unicode;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ParseIntError {
    Syntax,
    Overflow,
}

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

/// `base` is 0 (as in a literal) or in `2..=36`.
pub(crate) fn parse_int(text: &[u8], base: u32) -> Result<i64, ParseIntError> {
    let (is_negative, unsigned) = match trim_whitespace(text) {
        [b'-', rest @ ..] => (true, rest),
        [b'+', rest @ ..] | rest => (false, rest),
    };
    let (radix, digits) = match (unsigned, base) {
        ([b'0', b'x' | b'X', b'_', rest @ ..] | [b'0', b'x' | b'X', rest @ ..], 0 | 16) => (16, rest),
        ([b'0', b'o' | b'O', b'_', rest @ ..] | [b'0', b'o' | b'O', rest @ ..], 0 | 8) => (8, rest),
        ([b'0', b'b' | b'B', b'_', rest @ ..] | [b'0', b'b' | b'B', rest @ ..], 0 | 2) => (2, rest),
        ([b'0', rest @ ..], 0) if rest.iter().any(|byte| !b"0_".contains(byte)) => return Err(ParseIntError::Syntax),
        (_, 0) => (10, unsigned),
        _ => (base, unsigned),
    };
    let mut magnitude = 0_u64;
    for group in digits.split(|byte| *byte == b'_') {
        if group.is_empty() {
            return Err(ParseIntError::Syntax);
        }
        for byte in group {
            let digit = char::from(*byte).to_digit(radix).ok_or(ParseIntError::Syntax)?;
            magnitude = magnitude.saturating_mul(radix.into()).saturating_add(digit.into());
        }
    }
    let value = if is_negative { -i128::from(magnitude) } else { magnitude.into() };
    i64::try_from(value).map_err(|_| ParseIntError::Overflow)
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
