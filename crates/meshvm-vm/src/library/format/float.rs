//! Floats as text. Digits are exact and ties round to even, as in CPython.

/// A finite float has at most 1,074 digits after the point, and at most 767 significant digits.
const EXACT_DIGIT_COUNT_MAX: usize = 1100;

/// How to write the magnitude of a float.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Notation {
    /// `repr`: the shortest digits that parse back to the same float.
    Shortest,
    /// `f`, with the number of digits after the point.
    Fixed(usize),
    /// `e`, with the number of digits after the point.
    Scientific(usize),
    /// `g`, with the number of significant digits.
    General(usize),
    /// A precision without a type: as `g`, but fixed notation keeps one digit after the point.
    GeneralWithPoint(usize),
}

/// Returns `repr(value)`.
pub(crate) fn format_repr(value: f64) -> String {
    let mut text = format_magnitude(value, Notation::Shortest, false);
    if value.is_sign_negative() && !value.is_nan() {
        text.insert(0, '-');
    }
    text
}

/// Formats `value` without its sign. `is_alternate` keeps the point and trailing zeros.
pub(crate) fn format_magnitude(value: f64, notation: Notation, is_alternate: bool) -> String {
    let magnitude = value.abs();
    if !magnitude.is_finite() {
        return if magnitude.is_nan() { "nan" } else { "inf" }.to_owned();
    }
    match notation {
        Notation::Shortest => {
            let (digits, exponent) = compute_shortest_digits(magnitude);
            if (-4..16).contains(&exponent) {
                write_positional(digits, exponent, ".0")
            } else {
                write_scientific(digits, exponent, is_alternate)
            }
        }
        Notation::Fixed(precision) if let Some(scaled) = scale_exactly(magnitude, precision) => {
            let mut buffer = itoa::Buffer::new();
            let (digits, mut text) = (buffer.format(scaled), String::with_capacity(32));
            text.extend(std::iter::repeat_n('0', (precision + 1).saturating_sub(digits.len())));
            text.push_str(digits);
            if precision > 0 || is_alternate {
                text.insert(text.len() - precision, '.');
            }
            text
        }
        Notation::Fixed(precision) => {
            let exact_count = precision.min(EXACT_DIGIT_COUNT_MAX);
            let point = if is_alternate && precision == 0 { "." } else { "" };
            format!("{magnitude:.exact_count$}{point}") + &"0".repeat(precision - exact_count)
        }
        Notation::Scientific(precision) => {
            let (digits, exponent) = compute_digits(magnitude, precision + 1);
            write_scientific(digits, exponent, is_alternate)
        }
        Notation::General(precision) | Notation::GeneralWithPoint(precision) => {
            let keeps_point = matches!(notation, Notation::GeneralWithPoint(_));
            let (mut digits, exponent) = compute_digits(magnitude, precision.max(1));
            let exponent_limit = digits.len() as i64 - i64::from(keeps_point);
            if !is_alternate {
                digits.truncate(digits.trim_end_matches('0').len().max(1));
            }
            match (-4..exponent_limit).contains(&exponent) {
                true if keeps_point => write_positional(digits, exponent, ".0"),
                true => write_positional(digits, exponent, if is_alternate { "." } else { "" }),
                false => write_scientific(digits, exponent, is_alternate),
            }
        }
    }
}

/// `magnitude * 10**precision`, rounded once with ties to even, if 128 bits suffice to compute it and 64 to hold it.
pub(crate) fn scale_exactly(magnitude: f64, precision: usize) -> Option<u64> {
    let shift = 1075_u64.checked_sub(magnitude.to_bits() >> 52)?.min(120);
    let mantissa = magnitude.to_bits() & ((1 << 52) - 1) | 1 << 52;
    let product = u128::from(mantissa) * u128::from(10_u64.checked_pow(precision.try_into().ok()?)?);
    let bias = if shift == 0 { 0 } else { (1 << (shift - 1)) - 1 + (product >> shift & 1) };
    ((product + bias) >> shift).try_into().ok()
}

/// Returns the shortest digits that identify `magnitude`, and the decimal exponent of the first.
fn compute_shortest_digits(magnitude: f64) -> (String, i64) {
    // The standard library breaks a tie between two shortest candidates upward; CPython and zmij break it to even.
    let mut buffer = zmij::Buffer::new();
    let (digits, exponent) = split_digits(buffer.format_finite(magnitude));
    match digits.trim_matches('0') {
        "" => ("0".to_owned(), 0),
        significant => {
            (significant.to_owned(), exponent - (digits.len() - digits.trim_start_matches('0').len()) as i64)
        }
    }
}

/// Returns `digit_count` significant digits, and the decimal exponent of the first.
pub(crate) fn compute_digits(magnitude: f64, digit_count: usize) -> (String, i64) {
    let exact_count = digit_count.min(EXACT_DIGIT_COUNT_MAX);
    let (digits, exponent) = split_digits(&format!("{magnitude:.*e}", exact_count - 1));
    (digits + &"0".repeat(digit_count - exact_count), exponent)
}

fn split_digits(text: &str) -> (String, i64) {
    let (mantissa, exponent) = text.split_once('e').unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    ([whole, fraction].concat(), exponent.parse::<i64>().expect("a formatted exponent") + whole.len() as i64 - 1)
}

/// Writes `digits` without an exponent; `exponent` is that of the first digit. A whole number gets `whole_suffix`.
pub(crate) fn write_positional(mut digits: String, exponent: i64, whole_suffix: &str) -> String {
    match usize::try_from(exponent + 1) {
        Ok(whole_count) if whole_count >= digits.len() => {
            digits.extend(std::iter::repeat_n('0', whole_count - digits.len()));
            digits + whole_suffix
        }
        Ok(whole_count @ 1..) => {
            digits.insert(whole_count, '.');
            digits
        }
        _ => ["0.", &"0".repeat((-exponent - 1) as usize), &digits].concat(),
    }
}

fn write_scientific(mut digits: String, exponent: i64, keeps_point: bool) -> String {
    if digits.len() > 1 || keeps_point {
        digits.insert(1, '.');
    }
    format!("{digits}e{exponent:+03}")
}

/// Returns `value.hex()`.
pub(crate) fn format_hexadecimal(value: f64) -> String {
    let sign = if value.is_sign_negative() { "-" } else { "" };
    let fraction = value.to_bits() & ((1 << 52) - 1);
    match (value.to_bits() >> 52 & 0x7ff) as i32 {
        0x7ff => format_repr(value),
        0 if fraction == 0 => format!("{sign}0x0.0p+0"),
        0 => format!("{sign}0x0.{fraction:013x}p-1022"),
        biased_exponent => format!("{sign}0x1.{fraction:013x}p{:+}", biased_exponent - 1023),
    }
}

/// The gas for the exact digits of `value`, whose big-number arithmetic grows with the exponent and the precision.
pub(crate) fn estimate_gas(value: f64, precision: usize) -> usize {
    let exponent_digit_count = libm::frexp(value).1.unsigned_abs() as usize * 3 / 10;
    80 + (exponent_digit_count + precision.min(EXACT_DIGIT_COUNT_MAX)) * (10 + exponent_digit_count / 4)
}
