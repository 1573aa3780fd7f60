//! The format specification mini-language: `[[fill]align][sign][z][#][0][width][grouping][.precision][type]`.

use num_bigint::BigInt;
use num_traits::{Signed, ToPrimitive};

use super::float::{Notation, format_magnitude};
use crate::fault::{Fault, Result, exception};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Alignment {
    Left,
    Right,
    Center,
    /// Padding goes between the sign and the digits.
    AfterSign,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Specification {
    pub(crate) fill: Option<char>,
    pub(crate) alignment: Option<Alignment>,
    pub(crate) sign: Option<char>,
    pub(crate) coerces_negative_zero: bool,
    pub(crate) is_alternate: bool,
    pub(crate) is_zero_padded: bool,
    pub(crate) width: usize,
    pub(crate) grouping: Option<char>,
    pub(crate) precision: Option<usize>,
    pub(crate) presentation: Option<char>,
}

impl Specification {
    /// `type_name` is the type of the formatted value, for error messages.
    pub(crate) fn parse(text: &str, type_name: &str) -> Result<Self> {
        let mut rest = text;
        let has_fill = text.chars().nth(1).is_some_and(|second| matches!(second, '<' | '>' | '^' | '='));
        let fill = take_if(&mut rest, |_| has_fill);
        let alignment = take_one_of(&mut rest, "<>^=").map(|symbol| match symbol {
            '<' => Alignment::Left,
            '>' => Alignment::Right,
            '^' => Alignment::Center,
            _ => Alignment::AfterSign,
        });
        let sign = take_one_of(&mut rest, "+- ");
        let coerces_negative_zero = take_one_of(&mut rest, "z").is_some();
        let is_alternate = take_one_of(&mut rest, "#").is_some();
        let is_zero_padded = !has_fill && take_one_of(&mut rest, "0").is_some();
        let width = take_count(&mut rest)?.unwrap_or(0);
        let grouping = take_one_of(&mut rest, ",_");
        if grouping.is_some_and(|separator| rest.starts_with([',', '_']) && !rest.starts_with(separator)) {
            return Err(exception!(ValueError, "Cannot specify both ',' and '_'."));
        }
        let precision = match take_one_of(&mut rest, ".") {
            Some(_) => Some(
                take_count(&mut rest)?.ok_or_else(|| exception!(ValueError, "Format specifier missing precision"))?,
            ),
            None => None,
        };
        let presentation = take_if(&mut rest, |_| true);
        if !rest.is_empty() {
            return Err(exception!(ValueError, "Invalid format specifier '{text}' for object of type '{type_name}'"));
        }
        if let (Some(separator), Some(code)) = (grouping, presentation.or((type_name == "str").then_some('s')))
            && !("deEfFgG%".contains(code) || separator == '_' && "boxX".contains(code))
        {
            return Err(exception!(ValueError, "Cannot specify '{separator}' with '{code}'."));
        }
        Ok(Specification {
            fill,
            alignment,
            sign,
            coerces_negative_zero,
            is_alternate,
            is_zero_padded,
            width,
            grouping,
            precision,
            presentation,
        })
    }

    /// A bound on the bytes that the width and the precision add to a number.
    pub(crate) fn estimate_number_bytes(&self) -> usize {
        self.estimate_padding_bytes().saturating_add(self.precision.unwrap_or(0).saturating_mul(2))
    }

    pub(crate) fn estimate_padding_bytes(&self) -> usize {
        self.width.saturating_mul(self.fill.map_or(1, char::len_utf8))
    }

    pub(crate) fn format_str(&self, text: &str) -> Result<String> {
        let refusal = match self {
            Specification { presentation: Some(code), .. } if *code != 's' => return Err(self.refuse_code("str")),
            Specification { sign: Some(' '), .. } => "Space",
            Specification { sign: Some(_), .. } => "Sign",
            Specification { coerces_negative_zero: true, .. } => "Negative zero coercion (z)",
            Specification { is_alternate: true, .. } => "Alternate form (#)",
            Specification { alignment: Some(Alignment::AfterSign), .. } => "'=' alignment",
            _ => {
                let end = self.precision.and_then(|precision| text.char_indices().nth(precision));
                let text = end.map_or(text, |(offset, _)| &text[..offset]);
                return Ok(self.pad("", text, self.alignment.unwrap_or(Alignment::Left)));
            }
        };
        Err(exception!(ValueError, "{refusal} not allowed in string format specifier"))
    }

    pub(crate) fn format_int(&self, value: &BigInt, type_name: &str) -> Result<String> {
        let code = self.presentation.unwrap_or('d');
        if is_float_code(code) {
            return self.format_float(crate::objects::convert_int_to_float(value)?);
        } else if !matches!(code, 'b' | 'c' | 'd' | 'n' | 'o' | 'x' | 'X') {
            return Err(self.refuse_code(type_name));
        } else if self.precision.is_some() {
            return Err(exception!(ValueError, "Precision not allowed in integer format specifier"));
        } else if self.coerces_negative_zero {
            return Err(exception!(ValueError, "Negative zero coercion (z) not allowed in integer format specifier"));
        } else if code != 'c' {
            return Ok(self.format_digits(value, code, 0));
        } else if self.sign.is_some() || self.is_alternate {
            let option = if self.sign.is_some() { "Sign" } else { "Alternate form (#)" };
            return Err(exception!(ValueError, "{option} not allowed with integer format specifier 'c'"));
        }
        let character = convert_character_argument(value.to_i64().unwrap_or(i64::MAX))?;
        Ok(self.pad("", character.encode_utf8(&mut [0; 4]), self.get_number_alignment()))
    }

    /// Formats `value` in the radix of `code`, with at least `digit_count_min` digits.
    pub(crate) fn format_digits(&self, value: &BigInt, code: char, digit_count_min: usize) -> String {
        let magnitude = value.magnitude();
        let (prefix, mut digits) = match code {
            'b' => ("0b", format!("{magnitude:b}")),
            'o' => ("0o", format!("{magnitude:o}")),
            'x' => ("0x", format!("{magnitude:x}")),
            'X' => ("0X", format!("{magnitude:X}")),
            _ if let Some(magnitude) = magnitude.to_u64() => ("", itoa::Buffer::new().format(magnitude).to_owned()),
            _ => ("", magnitude.to_string()),
        };
        digits.insert_str(0, &"0".repeat(digit_count_min.saturating_sub(digits.len())));
        let group_length = if prefix.is_empty() { 3 } else { 4 };
        self.assemble_number(
            value.is_negative(),
            if self.is_alternate { prefix } else { "" },
            &digits,
            digits.len(),
            group_length,
        )
    }

    pub(crate) fn format_float(&self, value: f64) -> Result<String> {
        let precision = self.precision.unwrap_or(6);
        let notation = match self.presentation {
            None => self.precision.map_or(Notation::Shortest, Notation::GeneralWithPoint),
            Some('f' | 'F' | '%') => Notation::Fixed(precision),
            Some('e' | 'E') => Notation::Scientific(precision),
            Some('g' | 'G' | 'n') => Notation::General(precision),
            Some(_) => return Err(self.refuse_code("float")),
        };
        let scale = if self.presentation == Some('%') { 100.0 } else { 1.0 };
        let mut text = format_magnitude(value * scale, notation, self.is_alternate);
        if matches!(self.presentation, Some('E' | 'F' | 'G')) {
            text.make_ascii_uppercase();
        }
        Ok(self.format_magnitude_text(value.is_sign_negative() && !value.is_nan(), text))
    }

    /// Adds sign, grouping, percent sign and padding to an unsigned decimal number.
    pub(crate) fn format_magnitude_text(&self, is_negative: bool, mut text: String) -> String {
        let is_zero = || text.chars().take_while(|digit| !"eE".contains(*digit)).all(|digit| "0.".contains(digit));
        let is_negative = is_negative && !(self.coerces_negative_zero && is_zero());
        if self.presentation == Some('%') {
            text.push('%');
        }
        self.assemble_number(is_negative, "", &text, text.bytes().take_while(u8::is_ascii_digit).count(), 3)
    }

    fn assemble_number(
        &self,
        is_negative: bool,
        prefix: &str,
        number: &str,
        digit_count: usize,
        group_length: usize,
    ) -> String {
        let (digits, suffix) = number.split_at(digit_count);
        let mut head: String =
            if is_negative { Some('-') } else { self.sign.filter(|sign| *sign != '-') }.into_iter().collect();
        head.push_str(prefix);
        let alignment = self.get_number_alignment();
        let Some(separator) = self.grouping.filter(|_| !digits.is_empty()) else {
            return self.pad(&head, number, alignment);
        };
        // Zero padding is grouped like the digits, and never starts with a separator.
        let mut digit_count = digits.len();
        if self.get_fill() == '0' && alignment == Alignment::AfterSign {
            let length = self.width.saturating_sub(head.len() + suffix.len());
            digit_count = digit_count.max(length - length.saturating_sub(1) / (group_length + 1));
        }
        let mut body = String::new();
        for (index, digit) in std::iter::repeat_n('0', digit_count - digits.len()).chain(digits.chars()).enumerate() {
            if index > 0 && (digit_count - index).is_multiple_of(group_length) {
                body.push(separator);
            }
            body.push(digit);
        }
        self.pad(&head, &(body + suffix), alignment)
    }

    fn pad(&self, head: &str, body: &str, alignment: Alignment) -> String {
        let fill_count = self.width.saturating_sub(head.len() + body.chars().count());
        let (before_count, inner_count) = match alignment {
            Alignment::Left => (0, 0),
            Alignment::Right => (fill_count, 0),
            Alignment::Center => (fill_count / 2, 0),
            Alignment::AfterSign => (0, fill_count),
        };
        let fill = self.get_fill();
        let mut text = String::with_capacity(head.len() + body.len() + fill_count * fill.len_utf8());
        for (count, part) in [(before_count, head), (inner_count, body), (fill_count - before_count - inner_count, "")]
        {
            text.extend(std::iter::repeat_n(fill, count));
            text.push_str(part);
        }
        text
    }

    fn get_fill(&self) -> char {
        self.fill.unwrap_or(if self.is_zero_padded { '0' } else { ' ' })
    }

    fn get_number_alignment(&self) -> Alignment {
        self.alignment.unwrap_or(if self.is_zero_padded { Alignment::AfterSign } else { Alignment::Right })
    }

    fn refuse_code(&self, type_name: &str) -> Box<Fault> {
        let code = self.presentation.unwrap_or_default();
        exception!(ValueError, "Unknown format code '{code}' for object of type '{type_name}'")
    }
}

pub(super) fn is_float_code(code: char) -> bool {
    matches!(code, 'e' | 'E' | 'f' | 'F' | 'g' | 'G' | '%')
}

/// Converts the argument of the presentation type `c`.
pub(crate) fn convert_character_argument(code: i64) -> Result<char> {
    crate::library::text::convert_code_point(code)?
        .ok_or_else(|| exception!(OverflowError, "%c arg not in range(0x110000)"))
}

pub(crate) fn take_if(text: &mut &str, predicate: impl FnOnce(char) -> bool) -> Option<char> {
    let character = text.chars().next().filter(|character| predicate(*character))?;
    *text = &text[character.len_utf8()..];
    Some(character)
}

/// `characters` are ASCII.
#[inline(always)]
pub(crate) fn take_one_of(text: &mut &str, characters: &str) -> Option<char> {
    let first = text.bytes().next().filter(|first| characters.bytes().any(|byte| byte == *first))?;
    *text = &text[1..];
    Some(first.into())
}

/// Takes a decimal number, such as a width, from the start of `text`.
pub(crate) fn take_count(text: &mut &str) -> Result<Option<usize>> {
    let digits;
    (digits, *text) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
    if digits.is_empty() {
        return Ok(None);
    }
    let count =
        digits.parse::<isize>().map_err(|_| exception!(ValueError, "Too many decimal digits in format string"))?;
    Ok(Some(count as usize))
}
