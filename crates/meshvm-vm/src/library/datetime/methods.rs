//! The attributes and methods of dates, times and durations.

use chrono::{Datelike, NaiveDate};

use super::constructors::{get_zone, require_zone};
use super::operators::divide_exactly;
use super::region::{LOOKUP_GAS, Region};
use super::temporal::{SECOND, Temporal, Time, UNIX_EPOCH, convert_ordinal, get_date_fields};
use super::{DAY, define_natives, directives, iso, new_temporal, read_temporal};
use crate::fault::{Fault, Result, exception, new_corruption_error, unsupported};
use crate::heap::Heap;
use crate::library::text::get_single_item;
use crate::native::{Arguments, Native, NativeFunction};
use crate::value::{Kind, Value};

pub(super) const NATIVES: &[Native] = define_natives! {
    [date, datetime] ".year"("@property") => |heap, arguments| {
        query_date(heap, arguments, |date| get_date_fields(date)[0])
    },
    [date, datetime] ".month"("@property") => |heap, arguments| query_date(heap, arguments, |date| date.month().into()),
    [date, datetime] ".day"("@property") => |heap, arguments| query_date(heap, arguments, |date| date.day().into()),
    [date, datetime] ".toordinal"("self, /") => |heap, arguments| {
        query_date(heap, arguments, |date| date.num_days_from_ce().into())
    },
    [date, datetime] ".weekday"("self, /") => |heap, arguments| {
        query_date(heap, arguments, |date| date.weekday().num_days_from_monday().into())
    },
    [date, datetime] ".isoweekday"("self, /") => |heap, arguments| {
        query_date(heap, arguments, |date| date.weekday().number_from_monday().into())
    },
    [date, datetime] ".isocalendar"("self, /") => |heap, arguments| {
        // The result is a named tuple, except in bytecode from before there were classes.
        if heap.has_classes() {
            return Err(Fault::NeedsFallback.into());
        }
        let date = read_date(heap, arguments)?;
        let fields = [date.iso_week().year() as u32, date.iso_week().week(), date.weekday().number_from_monday()];
        heap.new_tuple(&fields.map(|field| Value::from_usize(field as usize)))
    },
    [time, datetime] ".hour"("@property") => |heap, arguments| get_time_field(heap, arguments, 0),
    [time, datetime] ".minute"("@property") => |heap, arguments| get_time_field(heap, arguments, 1),
    [time, datetime] ".second"("@property") => |heap, arguments| get_time_field(heap, arguments, 2),
    [time, datetime] ".microsecond"("@property") => |heap, arguments| get_time_field(heap, arguments, 3),
    [time, datetime] ".tzinfo"("@property") => |heap, arguments| {
        match read_time(heap, arguments)?.region {
            Some(region) => new_temporal(heap, Temporal::Region(region)),
            None => query_offset(heap, arguments, |heap, seconds| new_temporal(heap, Temporal::Zone(seconds))),
        }
    },
    [time, datetime] ".fold"("@property") => |heap, arguments| {
        Ok(Value::from_usize(read_time(heap, arguments)?.is_folded.into()))
    },
    [time, datetime] ".dst"("self, /") => get_daylight_saving,
    [time, datetime] ".utcoffset"("self, /") => get_utc_offset,
    [timezone] ".utcoffset"("self, dt, /") => get_utc_offset,
    [time, datetime] ".tzname"("self, /") => get_zone_name,
    [timezone] ".tzname"("self, dt, /") => get_zone_name,

    [datetime] ".date"("self, /") => |heap, arguments| new_temporal(heap, Temporal::Date(read_date(heap, arguments)?)),
    [datetime] ".timetz"("self, /") => |heap, arguments| {
        new_temporal(heap, Temporal::Time(read_time(heap, arguments)?))
    },
    [datetime] ".time"("self, /") => |heap, arguments| {
        new_temporal(heap, Temporal::Time(read_time(heap, arguments)?.with_zone_of(Time::default())))
    },
    [datetime] ".timestamp"("self, /") => |heap, arguments| {
        heap.new_float(divide_exactly(read_instant(heap, arguments)? - UNIX_EPOCH, SECOND))
    },
    [datetime] ".astimezone"("self, /, tz=") => convert_to_zone,

    [date] ".isoformat"("self, /") => |heap, arguments| format_iso(heap, arguments, Value::UNBOUND, Value::UNBOUND),
    [time] ".isoformat"("self, /, timespec=") => |heap, arguments| {
        format_iso(heap, arguments, Value::UNBOUND, arguments[1])
    },
    [datetime] ".isoformat"("self, /, sep=, timespec=") => |heap, arguments| {
        format_iso(heap, arguments, arguments[1], arguments[2])
    },
    [date, time, datetime] ".strftime"("self, /, format") => |heap, arguments| {
        heap.new_str(&directives::format_temporal(heap, read_receiver(heap, arguments)?, heap.get_str(arguments[1])?)?)
    },

    [timedelta] ".days"("@property") => |heap, arguments| get_delta_field(heap, arguments, 0),
    [timedelta] ".seconds"("@property") => |heap, arguments| get_delta_field(heap, arguments, 1),
    [timedelta] ".microseconds"("@property") => |heap, arguments| get_delta_field(heap, arguments, 2),
    [timedelta] ".total_seconds"("self, /") => |heap, arguments| {
        heap.new_float(divide_exactly(read_receiver(heap, arguments)?.count_local_microseconds(), SECOND))
    },
};

pub(super) const REGION_NATIVES: &[Native] = &[
    Native::new("zoneinfo.ZoneInfo", "key", |heap, &[key, ..]| {
        heap.charge(40 + heap.get_str(key)?.len())?;
        new_temporal(heap, Temporal::Region(Region::find(heap.get_str(key)?)?))
    }),
    Native::new("zoneinfo.ZoneInfo.key", "@property", |heap, arguments| {
        heap.new_str(&iso::format_str(read_receiver(heap, arguments)?)?)
    }),
    Native::new("zoneinfo.ZoneInfo.utcoffset", "self, dt, /", |heap, arguments| {
        query_region(heap, arguments, get_utc_offset)
    }),
    Native::new("zoneinfo.ZoneInfo.tzname", "self, dt, /", |heap, arguments| {
        query_region(heap, arguments, get_zone_name)
    }),
    Native::new("zoneinfo.ZoneInfo.dst", "self, dt, /", |heap, arguments| {
        query_region(heap, arguments, get_daylight_saving)
    }),
];

/// Applies the method `query` to the argument `dt` with the receiver as its `tzinfo`.
fn query_region(heap: &mut Heap, arguments: &Arguments, query: NativeFunction) -> Result<Value> {
    let zone = get_zone(heap, arguments[0])?;
    let moment = match read_temporal(heap, arguments[1])? {
        Some(Temporal::DateTime(date, time)) => Temporal::DateTime(date, time.with_zone_of(zone)),
        _ if arguments[1] == Value::NONE => Temporal::Time(zone),
        _ => return Err(unsupported!("dt must be a datetime or None, not {}", heap.get_type_name(arguments[1]))),
    };
    let receiver = new_temporal(heap, moment)?;
    query(heap, &arguments.map(|_| receiver))
}

fn get_daylight_saving(heap: &mut Heap, arguments: &Arguments) -> Result<Value> {
    let receiver = read_receiver(heap, arguments)?;
    let Some(Time { region: Some(region), offset_seconds: Some(_), is_folded, .. }) = receiver.get_time() else {
        return Ok(Value::NONE);
    };
    heap.charge(4 * LOOKUP_GAS)?;
    new_temporal(
        heap,
        Temporal::Delta(
            i128::from(region.find_daylight_saving(receiver.count_local_microseconds(), is_folded)?) * SECOND,
        ),
    )
}

pub(super) fn read_receiver(heap: &Heap, arguments: &Arguments) -> Result<Temporal> {
    read_temporal(heap, arguments[0])?.ok_or_else(new_corruption_error)
}

fn read_date(heap: &Heap, arguments: &Arguments) -> Result<NaiveDate> {
    read_receiver(heap, arguments)?.get_date().ok_or_else(new_corruption_error)
}

fn read_time(heap: &Heap, arguments: &Arguments) -> Result<Time> {
    read_receiver(heap, arguments)?.get_time().ok_or_else(new_corruption_error)
}

/// The instant of a receiver that must have an offset.
fn read_instant(heap: &Heap, arguments: &Arguments) -> Result<i128> {
    let receiver = read_receiver(heap, arguments)?;
    require_zone(receiver.get_time().unwrap_or_default()).map(|_| receiver.compute_instant())
}

fn query_date(heap: &mut Heap, arguments: &Arguments, query: fn(NaiveDate) -> i64) -> Result<Value> {
    heap.new_int(query(read_date(heap, arguments)?))
}

fn get_time_field(heap: &mut Heap, arguments: &Arguments, index: usize) -> Result<Value> {
    heap.new_int(read_time(heap, arguments)?.get_fields()[index])
}

fn get_delta_field(heap: &mut Heap, arguments: &Arguments, index: usize) -> Result<Value> {
    heap.new_int(iso::split_delta(read_receiver(heap, arguments)?.count_local_microseconds())[index])
}

/// `None` for a receiver without an offset.
fn query_offset(heap: &mut Heap, arguments: &Arguments, query: fn(&mut Heap, i32) -> Result<Value>) -> Result<Value> {
    read_receiver(heap, arguments)?.get_offset_seconds().map_or(Ok(Value::NONE), |seconds| query(heap, seconds))
}

fn get_utc_offset(heap: &mut Heap, arguments: &Arguments) -> Result<Value> {
    query_offset(heap, arguments, |heap, seconds| new_temporal(heap, Temporal::Delta(i128::from(seconds) * SECOND)))
}

fn get_zone_name(heap: &mut Heap, arguments: &Arguments) -> Result<Value> {
    iso::find_zone_name(read_receiver(heap, arguments)?).map_or(Ok(Value::NONE), |name| heap.new_str(&name))
}

fn convert_to_zone(heap: &mut Heap, arguments: &Arguments) -> Result<Value> {
    let (zone, instant) = (require_zone(get_zone(heap, arguments[1])?)?, read_instant(heap, arguments)?);
    if zone.region.is_some() && zone.region == read_time(heap, arguments)?.region {
        return Ok(arguments[0]);
    }
    // CPython converts through UTC, which must be within the range of years, unless both zones are the same object.
    if let Err(error) = convert_ordinal(instant.div_euclid(DAY)) {
        let has_same_offset = read_time(heap, arguments)?.offset_seconds == zone.offset_seconds;
        return Err(if has_same_offset {
            unsupported!("astimezone needs a time that is in the years 1 to 9999 in UTC")
        } else {
            error
        });
    }
    new_temporal(heap, Temporal::localize_instant(instant, zone)?)
}

fn format_iso(heap: &mut Heap, arguments: &Arguments, separator: Value, timespec: Value) -> Result<Value> {
    heap.charge(120)?;
    let separator = match separator.kind() {
        Kind::Unbound => Some('T'),
        Kind::Str => get_single_item(heap, separator)?,
        _ => None,
    };
    let separator =
        separator.ok_or_else(|| exception!(TypeError, "isoformat() argument 1 must be a unicode character"))?;
    let timespec = timespec.to_option().map_or(Ok("auto"), |timespec| heap.get_str(timespec))?;
    heap.new_str(&match read_receiver(heap, arguments)? {
        Temporal::DateTime(date, time) => format!("{date}{separator}{}", iso::format_time(time, timespec)?),
        Temporal::Time(time) => iso::format_time(time, timespec)?,
        other => iso::format_str(other)?,
    })
}
