//! The functions that create dates, times, durations and time zones.

use chrono::NaiveDate;

use super::operators::get_wide_int;
use super::temporal::{
    DAY, DELTA_DAYS_MAX, ORDINAL_MAX, SECOND, Temporal, Time, UNIX_EPOCH, convert_ordinal, create_date,
    create_week_date, get_date_fields,
};
use super::{define_natives, directives, iso, new_constant, new_temporal, read_temporal};
use crate::fault::{Result, exception, unsupported};
use crate::heap::Heap;
use crate::library::format::format_value_repr;
use crate::library::number::builtins::truncate_float;
use crate::native::{Arguments, Native};
use crate::objects::Number;
use crate::value::{Kind, Value};

/// Adapts a function that returns a `Result<Temporal>`.
macro_rules! allocate {
    (|$heap:pat_param, $arguments:pat_param| $temporal:expr) => {
        |heap, arguments| {
            let temporal: Result<Temporal> = {
                let ($heap, $arguments) = (&mut *heap, arguments);
                $temporal
            };
            new_temporal(heap, temporal?)
        }
    };
}

pub(super) const NATIVES: &[Native] = define_natives! {
    [date] ""("year, month, day") => allocate!(|heap, fields| {
        override_date(heap, NaiveDate::MIN, fields).map(Temporal::Date)
    }),
    [time] ""("hour=, minute=, second=, microsecond=, tzinfo=, *, fold=") => allocate!(|heap, fields| {
        override_time(heap, Time::default(), fields).map(Temporal::Time)
    }),
    [datetime] ""("year, month, day, hour=, minute=, second=, microsecond=, tzinfo=, *, fold=") => allocate!(|heap, fields| {
        override_fields(heap, Temporal::DateTime(NaiveDate::MIN, Time::default()), fields)
    }),
    [timedelta] ""("days=, seconds=, microseconds=, milliseconds=, minutes=, hours=, weeks=") => {
        allocate!(|heap, fields| sum_delta_fields(heap, fields))
    },
    [timezone] ""("offset, name=") => allocate!(|heap, &[offset, name, ..]| match read_temporal(heap, offset)? {
        _ if name != Value::UNBOUND => Err(unsupported!("the name of a timezone is not supported")),
        Some(Temporal::Delta(offset)) => iso::convert_offset(offset).map(Temporal::Zone),
        _ => {
            let name = heap.get_type_name(offset);
            Err(exception!(TypeError, "timezone() argument 1 must be datetime.timedelta, not {name}"))
        }
    }),

    [date] ".replace"("self, /, year=, month=, day=") => replace_fields,
    [time] ".replace"("self, /, hour=, minute=, second=, microsecond=, tzinfo=, *, fold=") => replace_fields,
    [datetime] ".replace"("self, /, year=, month=, day=, hour=, minute=, second=, microsecond=, tzinfo=, *, fold=") => replace_fields,

    [date] ".fromisoformat"("date_string, /") => allocate!(|heap, &[text, ..]| {
        parse_iso(heap, text, |rest| Some(iso::take_date(rest)?.map(Temporal::Date)))
    }),
    [time] ".fromisoformat"("time_string, /") => allocate!(|heap, &[text, ..]| parse_iso(heap, text, |rest| {
        *rest = rest.strip_prefix('T').unwrap_or(rest);
        Some(iso::take_time(rest)?.map(Temporal::Time))
    })),
    [datetime] ".fromisoformat"("date_string, /") => allocate!(|heap, &[text, ..]| {
        parse_iso(heap, text, iso::take_datetime)
    }),
    [datetime] ".strptime"("string, format, /") => allocate!(|heap, &[text, format, ..]| {
        directives::parse_datetime(heap, text, format)
    }),
    [date] ".fromordinal"("ordinal, /") => allocate!(|heap, &[ordinal, ..]| {
        parse_ordinal(heap, ordinal).map(Temporal::Date)
    }),
    [datetime] ".fromordinal"("ordinal, /") => allocate!(|heap, &[ordinal, ..]| {
        parse_ordinal(heap, ordinal).map(attach_midnight)
    }),
    [date] ".fromisocalendar"("year, week, day") => allocate!(|heap, fields| {
        create_week_date(override_ints(heap, [0; 3], fields)?).map(Temporal::Date)
    }),
    [datetime] ".fromisocalendar"("year, week, day") => allocate!(|heap, fields| {
        create_week_date(override_ints(heap, [0; 3], fields)?).map(attach_midnight)
    }),
    [datetime] ".combine"("date, time, tzinfo=") => allocate!(|heap, arguments| combine(heap, arguments)),
    [datetime] ".utcfromtimestamp"("timestamp, /") => allocate!(|heap, &[timestamp, ..]| {
        convert_timestamp(heap, timestamp, Time::default())
    }),
    [datetime] ".fromtimestamp"("timestamp, tz=") => allocate!(|heap, &[timestamp, zone, ..]| {
        convert_timestamp(heap, timestamp, require_zone(get_zone(heap, zone)?)?)
    }),
    [date] ".fromtimestamp"("timestamp, /") => allocate!(|_, _| require_zone(Time::default()).map(Temporal::Time)),

    [timezone] ".utc"("@constant") => allocate!(|_, _| Ok(Temporal::Zone(0))),
    [date] ".min"("@constant") => |heap, _| new_constant(heap, Temporal::Date(convert_ordinal(1)?)),
    [date] ".max"("@constant") => |heap, _| new_constant(heap, Temporal::Date(convert_ordinal(ORDINAL_MAX)?)),
    [time] ".min"("@constant") => |heap, _| new_constant(heap, Temporal::Time(Time::default())),
    [time] ".max"("@constant") => |heap, _| new_constant(heap, Temporal::Time(Time::from_microseconds(DAY - 1, None))),
    [datetime] ".min"("@constant") => |heap, _| new_constant(heap, Temporal::create_datetime(DAY, Time::default())?),
    [datetime] ".max"("@constant") => |heap, _| {
        new_constant(heap, Temporal::create_datetime((ORDINAL_MAX + 1) * DAY - 1, Time::default())?)
    },
    [timedelta] ".min"("@constant") => |heap, _| new_constant(heap, Temporal::Delta(-DELTA_DAYS_MAX * DAY)),
    [timedelta] ".max"("@constant") => |heap, _| new_constant(heap, Temporal::Delta((DELTA_DAYS_MAX + 1) * DAY - 1)),
};

fn attach_midnight(date: NaiveDate) -> Temporal {
    Temporal::DateTime(date, Time::default())
}

/// Midnight in the time zone of a `tzinfo` argument.
pub(super) fn get_zone(heap: &Heap, zone: Value) -> Result<Time> {
    match read_temporal(heap, zone)? {
        Some(Temporal::Zone(offset_seconds)) => Ok(Time::from_microseconds(0, Some(offset_seconds))),
        Some(Temporal::Region(region)) => Ok(Time { region: Some(region), ..Time::default() }),
        _ if zone.is_missing_or_none() => Ok(Time::default()),
        _ => Err(exception!(
            TypeError,
            "tzinfo argument must be None or of a tzinfo subclass, not type '{}'",
            heap.get_type_name(zone)
        )),
    }
}

/// Refuses the operations for which CPython would use the machine's time zone.
pub(super) fn require_zone(time: Time) -> Result<Time> {
    (time.offset_seconds.is_some() || time.region.is_some()).then_some(time).ok_or_else(|| {
        unsupported!("a program has no local time zone: use a datetime with tzinfo, such as timezone.utc")
    })
}

/// `defaults`, with each replaced by the corresponding argument unless that was omitted.
fn override_ints<const N: usize>(heap: &Heap, mut defaults: [i64; N], arguments: &[Value]) -> Result<[i64; N]> {
    for (field, argument) in defaults.iter_mut().zip(arguments) {
        *field = heap.get_int_or(*argument, *field)?;
        if i32::try_from(*field).is_err() {
            let relation = if *field < 0 { "less than minimum" } else { "greater than maximum" };
            return Err(exception!(OverflowError, "signed integer is {relation}"));
        }
    }
    Ok(defaults)
}

fn override_date(heap: &Heap, date: NaiveDate, arguments: &[Value]) -> Result<NaiveDate> {
    create_date(override_ints(heap, get_date_fields(date), arguments)?)
}

fn override_time(heap: &Heap, time: Time, arguments: &[Value]) -> Result<Time> {
    let zone = arguments[4].to_option().map_or(Ok(time), |zone| get_zone(heap, zone))?;
    let clock = Time::new(override_ints(heap, time.get_fields(), arguments)?, None)?.clock;
    match override_ints(heap, [time.is_folded.into()], &arguments[5..])? {
        [fold @ (0 | 1)] => Ok(Time { clock, is_folded: fold == 1, ..zone }),
        _ => Err(exception!(ValueError, "fold must be either 0 or 1")),
    }
}

fn override_fields(heap: &Heap, base: Temporal, arguments: &[Value]) -> Result<Temporal> {
    Ok(match base {
        Temporal::Date(date) => Temporal::Date(override_date(heap, date, arguments)?),
        Temporal::Time(time) => Temporal::Time(override_time(heap, time, arguments)?),
        Temporal::DateTime(date, time) => {
            Temporal::DateTime(override_date(heap, date, arguments)?, override_time(heap, time, &arguments[3..])?)
        }
        Temporal::Delta(_) | Temporal::Zone(_) | Temporal::Region(_) => base,
    })
}

fn replace_fields(heap: &mut Heap, arguments: &Arguments) -> Result<Value> {
    let replaced = override_fields(heap, super::methods::read_receiver(heap, arguments)?, &arguments[1..])?;
    new_temporal(heap, replaced)
}

fn sum_delta_fields(
    heap: &Heap,
    &[days, seconds, microseconds, milliseconds, minutes, hours, weeks, ..]: &Arguments,
) -> Result<Temporal> {
    // The order determines the rounding of the sum of the fractions.
    let fields = [
        ("microseconds", microseconds, 1),
        ("milliseconds", milliseconds, 1000),
        ("seconds", seconds, SECOND),
        ("minutes", minutes, 60 * SECOND),
        ("hours", hours, 3600 * SECOND),
        ("days", days, DAY),
        ("weeks", weeks, 7 * DAY),
    ];
    let (mut total, mut fraction) = (0_i128, 0.0);
    for (name, value, unit) in fields {
        match heap.get_number(value) {
            Some(Number::Int(int)) => total += i128::from(int) * unit,
            None if value.has_tag(Kind::BigInt) => total += get_wide_int(heap, value)? * unit,
            Some(Number::Float(float)) => {
                let rest = float.fract() * unit as f64;
                let is_in_range = float.abs() < ((DELTA_DAYS_MAX + 1) * DAY) as f64;
                let whole = if is_in_range { float as i128 } else { truncate_float(float)?.into() };
                total += whole * unit + rest as i128;
                fraction += rest.fract();
            }
            None if value == Value::UNBOUND => {}
            None => {
                return Err(exception!(
                    TypeError,
                    "unsupported type for timedelta {name} component: {}",
                    heap.get_type_name(value)
                ));
            }
        }
    }
    // A tie rounds the whole sum to even.
    let parity = total & 1;
    let is_tie = f64::abs(fraction.fract()) == 0.5;
    let rounded =
        if is_tie { (fraction + parity as f64).round_ties_even() as i128 - parity } else { fraction.round() as i128 };
    Temporal::create_delta(total + rounded)
}

fn parse_iso(heap: &mut Heap, text: Value, take: fn(&mut &str) -> Option<Result<Temporal>>) -> Result<Temporal> {
    if !text.has_tag(Kind::Str) {
        return Err(exception!(TypeError, "fromisoformat: argument must be str"));
    }
    heap.charge(20 + text.to_span().length)?;
    let mut rest = heap.get_str(text)?;
    match take(&mut rest) {
        Some(temporal) if rest.is_empty() => temporal,
        _ => Err(exception!(ValueError, "Invalid isoformat string: {}", format_value_repr(heap, text)?)),
    }
}

fn parse_ordinal(heap: &Heap, ordinal: Value) -> Result<NaiveDate> {
    let [ordinal] = override_ints(heap, [0], &[ordinal])?;
    let problem = if ordinal < 1 { "ordinal must be >= 1" } else { "year 10000 is out of range" };
    convert_ordinal(ordinal.into()).map_err(|_| exception!(ValueError, "{problem}"))
}

fn combine(heap: &Heap, &[date, time, zone, ..]: &Arguments) -> Result<Temporal> {
    let refuse = |index, expected, actual| {
        exception!(
            TypeError,
            "combine() argument {index} must be datetime.{expected}, not {}",
            heap.get_type_name(actual)
        )
    };
    let date = read_temporal(heap, date)?.and_then(Temporal::get_date).ok_or_else(|| refuse(1, "date", date))?;
    let Some(Temporal::Time(time)) = read_temporal(heap, time)? else { return Err(refuse(2, "time", time)) };
    let zone = zone.to_option().map_or(Ok(time), |zone| get_zone(heap, zone))?;
    Ok(Temporal::DateTime(date, time.with_zone_of(zone)))
}

fn convert_timestamp(heap: &Heap, timestamp: Value, zone: Time) -> Result<Temporal> {
    let microseconds = match heap.get_number(timestamp) {
        Some(Number::Float(float)) => {
            i128::from(truncate_float(float)?) * SECOND + (float.fract() * SECOND as f64).round_ties_even() as i128
        }
        _ => i128::from(heap.get_int(timestamp)?) * SECOND,
    };
    let instant = UNIX_EPOCH + microseconds;
    if convert_ordinal(instant.div_euclid(DAY)).is_err() {
        // A Gregorian cycle has 400 years and 146,097 days.
        let (cycle_count, day) = num_integer::Integer::div_mod_floor(&(instant.div_euclid(DAY) - 1), &146_097);
        let year = 400 * cycle_count + i128::from(get_date_fields(convert_ordinal(day + 1)?)[0]);
        return Err(match i32::try_from(year) {
            Ok(_) => exception!(ValueError, "year {year} is out of range"),
            Err(_) => exception!(OSError, "[Errno 75] Value too large for defined data type"),
        });
    }
    Temporal::localize_instant(instant, zone)
}
