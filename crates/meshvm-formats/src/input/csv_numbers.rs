//! Numbers as spreadsheets and banks write them.

use std::borrow::Cow;

use super::csv_columns::DecimalSeparator;

const MINUS_SIGNS: [char; 2] = ['-', '\u{2212}'];
/// A number with a plus sign and more decimals, such as `+49.301234567`, is a telephone number.
const SIGNED_DECIMAL_COUNT_MAX: usize = 6;

/// Which spellings count as numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Notation {
    /// Excludes text that a number would not preserve or that is typical of a code: `007`, `+4912`, `12E3`, `(1)`.
    Plain,
    /// Also `+4912`, in a column that has negative numbers.
    Signed,
    /// All of those, and amounts with a currency.
    Declared,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Number {
    Int(i64),
    Float(f64),
}

impl Number {
    /// Returns `None` if the float would be another number, unless the type is declared.
    pub(super) fn to_float(self, notation: Notation) -> Option<f64> {
        match self {
            Self::Float(value) => Some(value),
            Self::Int(value) => {
                Some(value as f64).filter(|&float| notation == Notation::Declared || float as i128 == value.into())
            }
        }
    }
}

/// Whether `cell` has the form `9.40011E+21`, in which spreadsheets save a long number without its last digits.
pub(super) fn is_rounded_number(cell: &str) -> bool {
    let Some((mantissa, exponent)) = cell.split_once('+') else { return false };
    is_digits(exponent) && mantissa.strip_suffix('E').is_some_and(|digits| digits.splitn(2, ['.', ',']).all(is_digits))
}

pub(super) fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

pub(super) fn is_negative(cell: &str) -> bool {
    cell.starts_with(MINUS_SIGNS)
}

pub(super) fn parse_number(cell: &str, separator: DecimalSeparator, notation: Notation) -> Option<Number> {
    let literal = normalize_number(cell, separator, notation)?;
    if !literal.bytes().any(|byte| matches!(byte, b'.' | b'e')) {
        return literal.parse().ok().map(Number::Int);
    }
    let value = literal.parse().ok().filter(|value: &f64| value.is_finite())?;
    (notation == Notation::Declared || preserves_digits(&literal, value)).then_some(Number::Float(value))
}

/// Whether printing `value` can give the digits of `literal` back.
fn preserves_digits(literal: &str, value: f64) -> bool {
    if literal.len() <= f64::DIGITS as usize && value.is_normal() {
        return true;
    }
    let extract_digits = |text: &str| {
        let digits: String =
            text.chars().take_while(|&character| character != 'e').filter(char::is_ascii_digit).collect();
        digits.trim_matches('0').to_owned()
    };
    let digits = extract_digits(literal);
    let precision = digits.len().clamp(1, 1000) - 1;
    digits == extract_digits(&format!("{value:e}")) || digits == extract_digits(&format!("{value:.precision$e}"))
}

/// Returns whether `cell` is negative, its currency, which may be empty, and its unsigned number.
pub(super) fn split_amount(cell: &str) -> Option<(bool, &str, &str)> {
    let start = cell.find(|character: char| character.is_ascii_digit() || matches!(character, '.' | ','))?;
    let end = cell.rfind(|character: char| character.is_ascii_digit())? + 1;
    let (prefix, suffix) = (&cell[..start], &cell[end..]);
    let is_sign = |character: &char| matches!(character, '+' | '(' | ')') || MINUS_SIGNS.contains(character);
    let mut signs = prefix.chars().chain(suffix.chars()).filter(is_sign);
    let is_negative = match [signs.next(), signs.next(), signs.next()] {
        [None | Some('+'), None, _] => false,
        [Some(sign), None, _] if MINUS_SIGNS.contains(&sign) => true,
        [Some('('), Some(')'), None] if prefix.contains('(') && suffix.contains(')') => true,
        _ => return None,
    };
    let affixes = [prefix, suffix]
        .map(|text| text.trim_matches(|character: char| is_sign(&character) || character.is_whitespace()));
    let (["", currency] | [currency, ""]) = affixes else { return None };
    // `$`, `US$` or `USD`, but neither `CR` nor `DR`, whose sign depends on the kind of account.
    let is_symbol = |character| matches!(character, '$' | '£' | '¥' | '\u{20a0}'..='\u{20c0}');
    let (letters, lengths) = currency.strip_suffix(is_symbol).map_or((currency, 3..=3), |letters| (letters, 0..=2));
    let is_currency = lengths.contains(&letters.len()) && letters.bytes().all(|byte| byte.is_ascii_uppercase());
    (currency.is_empty() || is_currency).then_some((is_negative, currency, &cell[start..end]))
}

/// Rewrites a decimal number with optional groups of thousands in Python's notation.
pub(super) fn normalize_number(cell: &str, separator: DecimalSeparator, notation: Notation) -> Option<Cow<'_, str>> {
    let (decimal_mark, group_mark) = if separator == DecimalSeparator::Point { ('.', ',') } else { (',', '.') };
    let is_declared = notation == Notation::Declared;
    let accounting_negative = cell.strip_suffix('-').or_else(|| cell.strip_prefix('(')?.strip_suffix(')'));
    let (is_negative, unsigned) = match accounting_negative {
        _ if is_declared => split_amount(cell).map(|(is_negative, _, unsigned)| (is_negative, unsigned))?,
        Some(unsigned) => (true, unsigned),
        None => (is_negative(cell), cell.strip_prefix(MINUS_SIGNS).or(cell.strip_prefix('+')).unwrap_or(cell)),
    };
    let (mantissa, exponent) =
        unsigned.split_once(['e', 'E']).map_or((unsigned, None), |(left, right)| (left, Some(right)));
    let (integer, fraction) =
        mantissa.split_once([decimal_mark]).map_or((mantissa, None), |(left, right)| (left, Some(right)));

    let space = if is_declared { ' ' } else { group_mark };
    let mut groups = integer.split([group_mark, space, '\'', '\u{2019}', '\u{a0}', '\u{202f}']);
    let first_group = groups.next()?;
    let is_grouped = first_group.len() < integer.len();
    let has_leading_zero = integer.len() > 1 && integer.starts_with('0');
    let is_valid = (is_digits(first_group) || integer.is_empty() && fraction.is_some())
        && (!is_grouped || first_group.len() <= 3 && !has_leading_zero)
        && groups.all(|group| group.len() == 3 && is_digits(group))
        && fraction.is_none_or(is_digits)
        && exponent.is_none_or(|exponent| is_digits(exponent.strip_prefix(['+', '-']).unwrap_or(exponent)));
    let is_telephone_number = notation == Notation::Plain
        && cell.starts_with('+')
        && fraction.is_none_or(|fraction| fraction.len() > SIGNED_DECIMAL_COUNT_MAX);
    let is_code = has_leading_zero
        || is_telephone_number
        || (exponent.is_some_and(is_digits) || accounting_negative.is_some()) && fraction.is_none();
    if !is_valid || is_code && !is_declared {
        return None;
    }
    let sign = if is_negative { "-" } else { "" };
    if cell.strip_prefix(sign) == Some(mantissa) && !is_grouped && (fraction.is_none() || decimal_mark == '.') {
        return Some(cell.into());
    }
    let mut literal = sign.to_owned();
    literal.extend(integer.chars().filter(char::is_ascii_digit));
    literal.extend(fraction.into_iter().flat_map(|fraction| [".", fraction]));
    literal.extend(exponent.into_iter().flat_map(|exponent| ["e", exponent]));
    Some(literal.into())
}
