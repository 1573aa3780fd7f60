//! ISO 8601 text, `str` and `repr` of dates and times.

use chrono::NaiveDate;

use super::temporal::{DAY, SECOND, Temporal, Time, create_date, create_week_date, get_date_fields};
use crate::fault::{Result, exception, unsupported};
use crate::library::format::specification::{take_if, take_one_of};

/// Parses `YYYY-MM-DD`, `YYYYMMDD` or a week date from the start of `text`. Returns `None` for a syntax error.
pub(super) fn take_date(text: &mut &str) -> Option<Result<NaiveDate>> {
    let year = take_digits(text, 4)?;
    let separator = if take_one_of(text, "-").is_some() { "-" } else { "" };
    if take_one_of(text, "W").is_some() {
        let week = take_digits(text, 2)?;
        let weekday = take_field(text, separator, 1).unwrap_or(1);
        return create_week_date([year, week, weekday]).ok().map(Ok);
    }
    Some(create_date([year, take_digits(text, 2)?, take_field(text, separator, 2)?]))
}

/// Parses `HH[:MM[:SS[.ffffff]]]` and an optional offset from the start of `text`.
pub(super) fn take_time(text: &mut &str) -> Option<Result<Time>> {
    let (clock, offset) = text.split_at(text.find(['+', '-', 'Z']).unwrap_or(text.len()));
    let fields = parse_clock(clock, !offset.is_empty())?;
    *text = offset;
    Some(match take_one_of(text, "+-Z") {
        None => Time::new(fields, None),
        Some('Z') => Time::new(fields, Some(0)),
        Some(sign) => {
            let [hours, minutes, seconds, microseconds] = parse_clock(std::mem::take(text), false)?;
            let magnitude = i128::from((hours * 60 + minutes) * 60 + seconds) * SECOND + i128::from(microseconds);
            convert_offset(if sign == '-' { -magnitude } else { magnitude })
                .and_then(|offset_seconds| Time::new(fields, Some(offset_seconds)))
        }
    })
}

pub(super) fn take_datetime(text: &mut &str) -> Option<Result<Temporal>> {
    let (mut date_text, rest) = text.split_at_checked(find_date_length(text.as_bytes()))?;
    let date = take_date(&mut date_text).filter(|_| date_text.is_empty())?;
    *text = rest;
    let time = if take_if(text, |_| true).is_some() { take_time(text)? } else { Ok(Time::default()) };
    Some(date.and_then(|date| Ok(Temporal::DateTime(date, time?))))
}

/// The length of the date in the text of a datetime. The separator that follows may be any character, even a digit.
fn find_date_length(text: &[u8]) -> usize {
    match text.get(4..).unwrap_or_default() {
        [b'-', b'W', _, _, b'-', _, rest @ ..] if !rest.first().is_some_and(u8::is_ascii_digit) => 10,
        [b'-', b'W', ..] => 8,
        [b'-', ..] => 10,
        [b'W', _, _, rest @ ..] => match rest.iter().take_while(|byte| byte.is_ascii_digit()).count() {
            digit_count @ (0 | 1) => 7 + digit_count,
            digit_count => 8 - digit_count % 2,
        },
        _ => 8,
    }
}

/// Checks an offset from UTC and converts it to seconds.
pub(super) fn convert_offset(microseconds: i128) -> Result<i32> {
    if microseconds.abs() >= DAY {
        return Err(exception!(
            ValueError,
            "offset must be a timedelta strictly between -timedelta(hours=24) and timedelta(hours=24), not {}.",
            format_repr(Temporal::Delta(microseconds))
        ));
    } else if microseconds % SECOND != 0 {
        return Err(unsupported!("a UTC offset with a fraction of a second is not supported"));
    }
    Ok((microseconds / SECOND) as i32)
}

/// Parses all of `text` as hour, minute, second and microsecond. Before an offset, CPython ignores one byte after a
/// field, such as a space, and anything after a fraction of six digits.
fn parse_clock(mut text: &str, precedes_offset: bool) -> Option<[i64; 4]> {
    let (mut fields, has_separators) = ([0; 4], text.as_bytes().get(2) == Some(&b':'));
    for index in 0..3 {
        fields[index] = take_digits(&mut text, 2)?;
        if text.len() <= 1 {
            return (text.is_empty() || precedes_offset).then_some(fields);
        } else if take_one_of(&mut text, ".,").is_some() {
            break;
        } else if has_separators {
            take_one_of(&mut text, ":")?;
        }
    }
    let digit_count = text.len().min(6);
    fields[3] = take_digits(&mut text, digit_count)? * 10_i64.pow(6 - digit_count as u32);
    (precedes_offset || text.bytes().all(|byte| byte.is_ascii_digit())).then_some(fields)
}

fn take_digits(text: &mut &str, digit_count: usize) -> Option<i64> {
    take_field(text, "", digit_count)
}

/// Takes `separator` and `digit_count` digits, or nothing.
fn take_field(text: &mut &str, separator: &str, digit_count: usize) -> Option<i64> {
    let (digits, rest) = text.strip_prefix(separator)?.split_at_checked(digit_count)?;
    crate::library::number::parse::parse_plain_digits(digits.as_bytes()).inspect(|_| *text = rest)
}

pub(super) fn format_time(time: Time, timespec: &str) -> Result<String> {
    let [hour, minute, second, microsecond] = time.get_fields();
    let mut text = format!("{hour:02}:{minute:02}:{second:02}.{microsecond:06}");
    text.truncate(match timespec {
        "hours" => 2,
        "minutes" => 5,
        "seconds" => 8,
        "auto" if microsecond == 0 => 8,
        "milliseconds" => 12,
        "auto" | "microseconds" => 15,
        _ => return Err(exception!(ValueError, "Unknown timespec value")),
    });
    text.extend(time.offset_seconds.map(|offset_seconds| format_offset(offset_seconds, ":")));
    Ok(text)
}

pub(super) fn format_offset(offset_seconds: i32, separator: &str) -> String {
    let (sign, seconds) = (if offset_seconds < 0 { '-' } else { '+' }, offset_seconds.abs());
    let text = format!("{sign}{:02}{separator}{:02}", seconds / 3600, seconds / 60 % 60);
    if seconds % 60 == 0 { text } else { format!("{text}{separator}{:02}", seconds % 60) }
}

/// `value.tzname()`.
pub(super) fn find_zone_name(value: Temporal) -> Option<String> {
    let offset_seconds = value.get_offset_seconds()?;
    Some(match value.get_time() {
        Some(Time { region: Some(region), is_folded, .. }) => {
            region.find_abbreviation(value.count_local_microseconds(), is_folded)
        }
        _ => format_zone_name(offset_seconds),
    })
}

fn format_zone_name(offset_seconds: i32) -> String {
    if offset_seconds == 0 { "UTC".to_owned() } else { format!("UTC{}", format_offset(offset_seconds, ":")) }
}

/// Returns the `days`, `seconds` and `microseconds` of a `timedelta`.
pub(super) fn split_delta(microseconds: i128) -> [i64; 3] {
    let remainder = microseconds.rem_euclid(DAY);
    [microseconds.div_euclid(DAY), remainder / SECOND, remainder % SECOND].map(|field| field as i64)
}

pub(super) fn format_str(value: Temporal) -> Result<String> {
    Ok(match value {
        Temporal::Date(date) => date.to_string(),
        Temporal::Time(time) => format_time(time, "auto")?,
        Temporal::DateTime(date, time) => format!("{date} {}", format_time(time, "auto")?),
        Temporal::Zone(offset_seconds) => format_zone_name(offset_seconds),
        Temporal::Region(region) => region.get_name().to_owned(),
        Temporal::Delta(microseconds) => {
            let clock = format_time(Time::from_microseconds(microseconds, None), "auto")?;
            let clock = clock.strip_prefix('0').unwrap_or(&clock);
            match microseconds.div_euclid(DAY) {
                0 => clock.to_owned(),
                days @ (1 | -1) => format!("{days} day, {clock}"),
                days => format!("{days} days, {clock}"),
            }
        }
    })
}

pub(super) fn format_repr(value: Temporal) -> String {
    let mut arguments = Vec::new();
    arguments.extend(value.get_date().into_iter().flat_map(get_date_fields).map(|field| field.to_string()));
    if let Some(time) = value.get_time() {
        let fields = time.get_fields();
        let field_count = fields.iter().rposition(|field| *field != 0).map_or(2, |index| index.max(1) + 1);
        arguments.extend(fields[..field_count].iter().map(i64::to_string));
        let zone = time.region.map(Temporal::Region).or(time.offset_seconds.map(Temporal::Zone));
        let mut keywords =
            [zone.map(|zone| format!("tzinfo={}", format_repr(zone))), time.is_folded.then(|| "fold=1".to_owned())];
        if value.get_date().is_some() {
            keywords.reverse();
        }
        arguments.extend(keywords.into_iter().flatten());
    }
    let name = match value {
        Temporal::Date(_) => "date",
        Temporal::Time(_) => "time",
        Temporal::DateTime(..) => "datetime",
        Temporal::Region(region) => return format!("zoneinfo.ZoneInfo(key='{}')", region.get_name()),
        Temporal::Zone(0) => "timezone.utc",
        Temporal::Zone(offset_seconds) => {
            arguments.push(format_repr(Temporal::Delta(i128::from(offset_seconds) * SECOND)));
            "timezone"
        }
        Temporal::Delta(0) => "timedelta(0)",
        Temporal::Delta(microseconds) => {
            let fields = ["days", "seconds", "microseconds"].into_iter().zip(split_delta(microseconds));
            arguments.extend(fields.filter(|(_, field)| *field != 0).map(|(name, field)| format!("{name}={field}")));
            "timedelta"
        }
    };
    if arguments.is_empty() { format!("datetime.{name}") } else { format!("datetime.{name}({})", arguments.join(", ")) }
}
