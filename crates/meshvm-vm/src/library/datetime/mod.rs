//! The `datetime` and `zoneinfo` modules. There is no clock and no local time zone.
//!
//! An object is `[type, days, microseconds, offset]`: an ordinal or the days of a `timedelta`, the rest of the last
//! day, and the offset in seconds or `None`. A region or `None`, and the fold, follow if there is either, and in
//! the constants `min` and `max`, which this distinguishes from equal values.

mod constructors;
mod directives;
mod iso;
mod methods;
mod operators;
mod region;
mod temporal;

pub(super) use operators::{apply_binary, change_sign, compare};
use region::{LOOKUP_GAS, Region};
use temporal::{DAY, Temporal, Time, convert_ordinal};

use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::native::{Native, get_builtin_value};
use crate::value::{Kind, Value};

pub(super) const CONSTRUCTOR_NATIVES: &[Native] = constructors::NATIVES;
pub(super) const METHOD_NATIVES: &[Native] = methods::NATIVES;
pub(super) const REGION_NATIVES: &[Native] = methods::REGION_NATIVES;

const DATE_TYPE: Value = get_builtin_value("datetime.date");
const TIME_TYPE: Value = get_builtin_value("datetime.time");
const DATETIME_TYPE: Value = get_builtin_value("datetime.datetime");
const DELTA_TYPE: Value = get_builtin_value("datetime.timedelta");
const ZONE_TYPE: Value = get_builtin_value("datetime.timezone");
const REGION_TYPE: Value = get_builtin_value("zoneinfo.ZoneInfo");
/// The gas of decoding or encoding an object.
const CONVERSION_GAS: usize = 15;

/// Declares each entry for all the types in its list.
macro_rules! define_natives {
    ($([$($class:ident),*] $name:literal($parameters:literal) => $function:expr,)*) => {
        &[$($(Native::new(concat!("datetime.", stringify!($class), $name), $parameters, $function),)*)*]
    };
}
use define_natives;

/// Whether the library type `class` inherits from `base`.
pub(crate) fn is_derived_type(class: Value, base: Value) -> bool {
    (class, base) == (DATETIME_TYPE, DATE_TYPE)
}

/// `None` if `value` is not an object of this module.
fn read_temporal(heap: &Heap, value: Value) -> Result<Option<Temporal>> {
    let fields = value.has_tag(Kind::Extension).then(|| heap.read(value.to_block())).transpose()?;
    let Some(
        &[
            class @ (DATE_TYPE | TIME_TYPE | DATETIME_TYPE | DELTA_TYPE | ZONE_TYPE | REGION_TYPE),
            days,
            rest,
            offset,
            ref extra @ ..,
        ],
    ) = fields
    else {
        return Ok(None);
    };
    heap.charge(CONVERSION_GAS)?;
    let (days, rest) = (i128::from(heap.get_int(days)?), i128::from(heap.get_int(rest)?));
    let offset = offset.to_small_int().map(|seconds| (seconds % 86_400) as i32);
    let region = extra
        .first()
        .filter(|region| **region != Value::NONE)
        .map(|region| heap.charge(LOOKUP_GAS).and_then(|()| Region::from_value(*region)))
        .transpose()?;
    let read_time =
        || Time { region, is_folded: extra.last() == Some(&Value::TRUE), ..Time::from_microseconds(rest, offset) };
    Ok(Some(match class {
        DATE_TYPE => Temporal::Date(convert_ordinal(days)?),
        TIME_TYPE => Temporal::Time(read_time()),
        DATETIME_TYPE => Temporal::DateTime(convert_ordinal(days)?, read_time()),
        DELTA_TYPE => Temporal::create_delta(days * DAY + rest)?,
        REGION_TYPE => Temporal::Region(region.ok_or_else(new_corruption_error)?),
        _ => Temporal::Zone(offset.ok_or_else(new_corruption_error)?),
    }))
}

fn new_temporal(heap: &mut Heap, temporal: Temporal) -> Result<Value> {
    heap.charge(CONVERSION_GAS)?;
    let temporal = temporal.resolve_offset();
    let class = match temporal {
        Temporal::Date(_) => DATE_TYPE,
        Temporal::Time(_) => TIME_TYPE,
        Temporal::DateTime(..) => DATETIME_TYPE,
        Temporal::Delta(_) => DELTA_TYPE,
        Temporal::Zone(_) => ZONE_TYPE,
        Temporal::Region(_) => REGION_TYPE,
    };
    let microseconds = temporal.count_local_microseconds();
    let (days, rest) =
        (heap.new_int(microseconds.div_euclid(DAY) as i64)?, heap.new_int(microseconds.rem_euclid(DAY) as i64)?);
    let offset = temporal.get_offset_seconds().map_or(Ok(Value::NONE), |seconds| heap.new_int(seconds.into()))?;
    match (temporal.get_region(), temporal.get_time().is_some_and(|time| time.is_folded)) {
        (None, false) => heap.new_object(Kind::Extension, &[class, days, rest, offset]),
        (region, is_folded) => heap.new_object(
            Kind::Extension,
            &[class, days, rest, offset, region.map_or(Value::NONE, Region::to_value), Value::from_bool(is_folded)],
        ),
    }
}

pub(super) fn new_utc(heap: &mut Heap) -> Result<Value> {
    new_temporal(heap, Temporal::Zone(0))
}

/// The fields after the offset in `min` and `max`.
const CONSTANT_SUFFIX: [Value; 2] = [Value::NONE, Value::FALSE];

fn new_constant(heap: &mut Heap, temporal: Temporal) -> Result<Value> {
    let value = new_temporal(heap, temporal)?;
    heap.new_object(Kind::Extension, &[&heap.read_fields::<4>(value)?[..], &CONSTANT_SUFFIX].concat())
}

/// Whether both are UTC, the same `ZoneInfo` or the same constant, of which CPython has one object each.
pub(super) fn is_same_singleton(heap: &Heap, left: Value, right: Value) -> Result<bool> {
    let is_constant = |value: Value| heap.read(value.to_block()).map(|fields| fields.ends_with(&CONSTANT_SUFFIX));
    match read_temporal(heap, left)? {
        temporal if temporal.is_none() || temporal != read_temporal(heap, right)? => Ok(false),
        Some(Temporal::Zone(0) | Temporal::Region(_)) => Ok(true),
        _ => Ok(is_constant(left)? && is_constant(right)?),
    }
}

/// Whether both are timezones with the same fixed offset, other than UTC.
pub(super) fn is_same_fixed_offset(heap: &Heap, left: Value, right: Value) -> Result<bool> {
    let temporal = read_temporal(heap, left)?;
    Ok(matches!(temporal, Some(Temporal::Zone(offset)) if offset != 0) && temporal == read_temporal(heap, right)?)
}

pub(super) fn is_zero_delta(heap: &Heap, value: Value) -> Result<bool> {
    Ok(read_temporal(heap, value)? == Some(Temporal::Delta(0)))
}

pub(super) fn compute_hash_key(heap: &Heap, value: Value) -> Result<i64> {
    Ok(read_temporal(heap, value)?.map_or(0, |temporal| temporal.with_fold(false).compute_instant() as i64))
}

pub(super) fn format_object(heap: &Heap, value: Value, is_repr: bool) -> Result<Option<String>> {
    let format = |temporal| if is_repr { Ok(iso::format_repr(temporal)) } else { iso::format_str(temporal) };
    read_temporal(heap, value)?.map(format).transpose()
}

pub(super) fn apply_specification(heap: &Heap, value: Value, specification: &str) -> Result<Option<String>> {
    match read_temporal(heap, value)? {
        None | Some(Temporal::Delta(_) | Temporal::Zone(_) | Temporal::Region(_)) => Ok(None),
        Some(temporal) => directives::format_temporal(heap, temporal, specification).map(Some),
    }
}
