//! `strftime` and `strptime`, in the C locale.

use chrono::{Datelike, NaiveDate};

use super::iso::{convert_offset, find_zone_name, format_offset};
use super::temporal::{SECOND, Temporal, Time, create_date, get_date_fields};
use crate::fault::{Result, exception, unsupported};
use crate::heap::Heap;
use crate::library::format::format_value_repr;
use crate::library::format::specification::{take_if, take_one_of};
use crate::library::number::parse::{convert_to_ascii, parse_plain_digits};
use crate::library::regex::{IGNORECASE, match_groups};
use crate::library::text::unicode;
use crate::value::Value;

const DEFAULT_DATE: NaiveDate = NaiveDate::from_ymd_opt(1900, 1, 1).expect("a valid date");
const MONTHS: &str = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec";

pub(super) fn format_temporal(heap: &Heap, temporal: Temporal, mut format: &str) -> Result<String> {
    let time = temporal.get_time().unwrap_or_default();
    let moment = temporal.get_date().unwrap_or(DEFAULT_DATE).and_time(time.clock);
    heap.charge(format.len())?;
    if format.contains('\0') {
        return Err(unsupported!("a strftime format cannot contain a null character"));
    }
    let mut output = String::new();
    while let Some((literal, rest)) = format.split_once('%') {
        heap.append_to_buffer(&mut output, literal)?;
        heap.charge(80)?;
        format = rest;
        let is_unpadded = take_one_of(&mut format, "-").is_some();
        let code = take_if(&mut format, |_| true);
        let directive = &rest[..rest.len() - format.len()];
        // chrono agrees with glibc on the directives that it gets here.
        let delegate = |directives: &str| moment.format(directives).to_string();
        output.push_str(&match (code, is_unpadded) {
            (Some('Y'), _) => moment.year().to_string(),
            (Some('G'), _) => moment.iso_week().year().to_string(),
            (
                Some('d' | 'e' | 'H' | 'I' | 'j' | 'k' | 'l' | 'm' | 'M' | 'S' | 'u' | 'U' | 'V' | 'w' | 'W' | 'y'),
                _,
            )
            | (Some('a' | 'A' | 'b' | 'B' | 'D' | 'h' | 'n' | 'p' | 'R' | 't' | 'T' | 'x' | 'X' | '%'), false) => {
                delegate(&format!("%{directive}"))
            }
            (Some('F'), false) => format!("{}{}", moment.year(), delegate("-%m-%d")),
            (Some('c'), false) => format!("{} {}", delegate("%a %b %e %T"), moment.year()),
            (Some('f'), false) => delegate("%6f"),
            (Some('z'), false) => time.offset_seconds.map(|seconds| format_offset(seconds, "")).unwrap_or_default(),
            (Some('Z'), false) => find_zone_name(temporal).unwrap_or_default(),
            _ => return Err(unsupported!("the strftime directive '%{directive}' is not supported")),
        });
    }
    heap.append_to_buffer(&mut output, format)?;
    Ok(output)
}

/// What a directive of `strptime` accepts. Longer alternatives come first.
fn get_directive_pattern(code: char) -> Option<&'static str> {
    Some(match code {
        'Y' => r"\d{4}",
        'y' => r"\d{2}",
        'm' | 'I' => "1[0-2]|0?[1-9]",
        'd' => r"3[01]|[12]\d|[0 ]?[1-9]",
        'j' => r"36[0-6]|3[0-5]\d|[12]\d\d|0[1-9]\d|00[1-9]|[1-9]\d|0?[1-9]",
        'H' => r"2[0-3]|[01]?\d",
        'M' => r"[0-5]?\d",
        'S' => r"6[01]|[0-5]?\d",
        'f' => "[0-9]{1,6}",
        'p' => "am|pm",
        'b' => MONTHS,
        'B' => "january|february|march|april|may|june|july|august|september|october|november|december",
        'a' => "mon|tue|wed|thu|fri|sat|sun",
        'A' => "(?:mon|tues|wednes|thurs|fri|satur|sun)day",
        'z' => r"[+-]\d\d:?[0-5]\d(?::?[0-5]\d(?:\.\d{1,6})?)?|(?-i:Z)",
        'Z' => "utc|gmt",
        _ => return None,
    })
}

/// Returns a regular expression with one group per directive, and the code of each.
fn translate_format(format: &str) -> Result<(String, Vec<char>)> {
    let (mut pattern, mut codes, mut characters) = (String::new(), Vec::new(), format.chars().peekable());
    while let Some(character) = characters.next() {
        if unicode::is_whitespace(character) {
            while characters.next_if(|next| unicode::is_whitespace(*next)).is_some() {}
            pattern.push_str(r"\s+");
        } else if character != '%' || characters.next_if_eq(&'%').is_some() {
            pattern.extend(character.is_ascii_punctuation().then_some('\\').into_iter().chain([character]));
        } else {
            let code = characters.next().ok_or_else(|| exception!(ValueError, "stray % in format '{format}'"))?;
            match get_directive_pattern(code) {
                Some(group) if !codes.contains(&code) => pattern.extend(["(", group, ")"]),
                None if !"cxXGUVWuw".contains(code) => {
                    return Err(exception!(ValueError, "'{code}' is a bad directive in format '{format}'"));
                }
                _ => return Err(unsupported!("the strptime directive '%{code}' is repeated or not supported")),
            }
            codes.push(code);
        }
    }
    Ok((pattern, codes))
}

pub(super) fn parse_datetime(heap: &mut Heap, text_value: Value, format_value: Value) -> Result<Temporal> {
    let (text, format) = (heap.get_str(text_value)?, heap.get_str(format_value)?);
    heap.charge(100 + 8 * format.len())?;
    let (pattern, codes) = translate_format(format)?;
    let Some(groups) = match_groups(heap, &pattern, IGNORECASE, text)? else {
        let (text, format) = (format_value_repr(heap, text_value)?, format_value_repr(heap, format_value)?);
        return Err(exception!(ValueError, "time data {text} does not match format {format}"));
    };
    if groups[0].end < text.len() {
        return Err(exception!(ValueError, "unconverted data remains: {}", &text[groups[0].end..]));
    }
    build_datetime(&codes.into_iter().zip(groups.into_iter().skip(1).map(|range| &text[range])).collect::<Vec<_>>())
}

fn parse_digits(digits: &str) -> i64 {
    parse_plain_digits(convert_to_ascii(digits).trim_ascii()).unwrap_or(0)
}

/// `fields` holds the code and the text of each directive.
fn build_datetime(fields: &[(char, &str)]) -> Result<Temporal> {
    let (mut date, mut clock) = (get_date_fields(DEFAULT_DATE), [0; 4]);
    let (mut day_of_year, mut offset_seconds) = (None, None);
    let is_afternoon = fields.iter().any(|(code, text)| *code == 'p' && text.eq_ignore_ascii_case("pm"));
    for &(code, text) in fields {
        let number = parse_digits(text);
        match code {
            'Y' => date[0] = number,
            'y' => date[0] = number + if number < 69 { 2000 } else { 1900 },
            'm' => date[1] = number,
            'b' | 'B' => {
                let position = MONTHS.split('|').position(|month| text.to_lowercase().starts_with(month));
                date[1] = position.map_or(0, |index| index as i64 + 1);
            }
            'd' => date[2] = number,
            'j' => day_of_year = Some(number),
            'H' => clock[0] = number,
            'I' => clock[0] = number % 12 + if is_afternoon { 12 } else { 0 },
            'M' => clock[1] = number,
            'S' => clock[2] = number,
            'f' => clock[3] = number * 10_i64.pow(6 - text.len() as u32),
            'z' => offset_seconds = Some(parse_offset(text)?),
            'Z' if fields.iter().any(|field| field.0 == 'z') => {
                return Err(unsupported!("strptime cannot combine %z and %Z"));
            }
            _ => {}
        }
    }
    if let Some(day_of_year) = day_of_year {
        date = get_date_fields(create_date([date[0], 1, 1])? + chrono::Days::new((day_of_year - 1).max(0) as u64));
    }
    Ok(Temporal::DateTime(create_date(date)?, Time::new(clock, offset_seconds)?))
}

fn parse_offset(text: &str) -> Result<i32> {
    let digits = text.replace(':', "");
    if !text.is_ascii() || text.contains('.') {
        return Err(unsupported!("the UTC offset '{text}' is not supported"));
    } else if digits.len() == 7 && text.len() == 8 {
        return Err(exception!(ValueError, "Inconsistent use of : in {text}"));
    }
    let [hours, minutes, seconds] = [1..3, 3..5, 5..7].map(|range| digits.get(range).map_or(0, parse_digits));
    let magnitude = i128::from((hours * 60 + minutes) * 60 + seconds) * SECOND;
    convert_offset(if text.starts_with('-') { -magnitude } else { magnitude })
}
