//! Integers beyond the 64-bit range, such as tracking numbers. A value cannot be one, but a name is text.

use jiter::{Jiter, JiterError};

/// Returns the JSON text `literal` if it is such an integer.
pub(super) fn find_long_integer(literal: &[u8]) -> Option<&str> {
    let digits = literal.strip_prefix(b"-").unwrap_or(literal);
    let is_integer = matches!(digits, [b'1'..=b'9', ..]) && digits.iter().all(u8::is_ascii_digit);
    str::from_utf8(literal).ok().filter(|text| is_integer && text.parse::<i64>().is_err())
}

/// Returns the object `line` with strings for such integers in the fields for which `is_text` holds.
pub(super) fn quote_long_integers(line: &[u8], is_text: impl Fn(&str) -> bool) -> Result<Vec<u8>, JiterError> {
    let (mut parser, mut output, mut copied_length) = (Jiter::new(line).with_allow_inf_nan(), Vec::new(), 0);
    let mut key = parser.next_object()?;
    while let Some(is_text) = key.map(&is_text) {
        let start = parser.current_index();
        parser.next_skip()?;
        if let Some(digits) = find_long_integer(parser.slice_to_current(start).trim_ascii()).filter(|_| is_text) {
            output.extend([&line[copied_length..start], b"\"", digits.as_bytes(), b"\""].concat());
            copied_length = parser.current_index();
        }
        key = parser.next_key()?;
    }
    output.extend_from_slice(&line[copied_length..]);
    Ok(output)
}
