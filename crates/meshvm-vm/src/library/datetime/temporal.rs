//! The values of the `datetime` module, their validation and their encoding in the heap.

use chrono::{Datelike, NaiveDate, NaiveTime, Timelike};

use super::region::Region;
use crate::fault::{Result, exception};

pub(super) const SECOND: i128 = 1_000_000;
pub(super) const DAY: i128 = 86_400 * SECOND;
pub(super) const DELTA_DAYS_MAX: i128 = 999_999_999;
/// The ordinal of 9999-12-31.
pub(super) const ORDINAL_MAX: i128 = 3_652_059;
/// The instant of 1970-01-01.
pub(super) const UNIX_EPOCH: i128 = 719_163 * DAY;

/// A time of day with an optional time zone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Time {
    pub(super) clock: NaiveTime,
    /// With a region, `Temporal::resolve_offset` derives this before the value is stored.
    pub(super) offset_seconds: Option<i32>,
    pub(super) region: Option<Region>,
    pub(super) is_folded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Temporal {
    Date(NaiveDate),
    Time(Time),
    DateTime(NaiveDate, Time),
    /// A `timedelta` in microseconds.
    Delta(i128),
    /// A `timezone`, as its offset in seconds.
    Zone(i32),
    Region(Region),
}

impl Time {
    /// `fields` are hour, minute, second and microsecond.
    pub(super) fn new(fields: [i64; 4], offset_seconds: Option<i32>) -> Result<Self> {
        let limits = [("hour", 23), ("minute", 59), ("second", 59), ("microsecond", 999_999)];
        for (field, (name, limit)) in fields.into_iter().zip(limits) {
            if !(0..=limit).contains(&field) {
                return Err(exception!(ValueError, "{name} must be in 0..{limit}"));
            }
        }
        let [hour, minute, second, microsecond] = fields.map(|field| field as u32);
        let clock = NaiveTime::from_hms_micro_opt(hour, minute, second, microsecond).expect("fields are in range");
        Ok(Time { clock, offset_seconds, ..Time::default() })
    }

    /// Ignores whole days in `microseconds`.
    pub(super) fn from_microseconds(microseconds: i128, offset_seconds: Option<i32>) -> Self {
        let clock = NaiveTime::MIN + chrono::TimeDelta::microseconds(microseconds.rem_euclid(DAY) as i64);
        Time { clock, offset_seconds, ..Time::default() }
    }

    /// This time of day in the time zone of `other`.
    pub(super) fn with_zone_of(self, other: Self) -> Self {
        Time { clock: self.clock, is_folded: self.is_folded, ..other }
    }

    pub(super) fn get_fields(self) -> [i64; 4] {
        [self.clock.hour(), self.clock.minute(), self.clock.second(), self.clock.nanosecond() / 1000].map(i64::from)
    }

    fn count_microseconds(self) -> i128 {
        i128::from(self.clock.num_seconds_from_midnight()) * SECOND + i128::from(self.clock.nanosecond() / 1000)
    }
}

/// `fields` are year, month and day.
pub(super) fn create_date([year, month, day]: [i64; 3]) -> Result<NaiveDate> {
    if !(1..=9999).contains(&year) {
        return Err(exception!(ValueError, "year {year} is out of range"));
    } else if !(1..=12).contains(&month) {
        return Err(exception!(ValueError, "month must be in 1..12"));
    }
    NaiveDate::from_ymd_opt(year as i32, month as u32, day.clamp(0, 32) as u32)
        .ok_or_else(|| exception!(ValueError, "day is out of range for month"))
}

/// `fields` are ISO year, week and weekday.
pub(super) fn create_week_date([year, week, weekday]: [i64; 3]) -> Result<NaiveDate> {
    if !(1..=9999).contains(&year) {
        return Err(exception!(ValueError, "Year is out of range: {year}"));
    }
    let monday = NaiveDate::from_isoywd_opt(year as i32, week.clamp(0, 54) as u32, chrono::Weekday::Mon)
        .ok_or_else(|| exception!(ValueError, "Invalid week: {week}"))?;
    if !(1..=7).contains(&weekday) {
        return Err(exception!(ValueError, "Invalid day: {weekday} (range is [1, 7])"));
    }
    create_date(get_date_fields(monday + chrono::Days::new(weekday as u64 - 1)))
}

pub(super) fn get_date_fields(date: NaiveDate) -> [i64; 3] {
    [date.year().into(), date.month().into(), date.day().into()]
}

pub(super) fn convert_ordinal(ordinal: i128) -> Result<NaiveDate> {
    let date = (1..=ORDINAL_MAX).contains(&ordinal).then(|| NaiveDate::from_num_days_from_ce_opt(ordinal as i32));
    date.flatten().ok_or_else(|| exception!(OverflowError, "date value out of range"))
}

impl Temporal {
    pub(super) fn create_delta(microseconds: i128) -> Result<Self> {
        match microseconds.div_euclid(DAY) {
            days if days.abs() <= DELTA_DAYS_MAX => Ok(Temporal::Delta(microseconds)),
            days => Err(exception!(OverflowError, "days={days}; must have magnitude <= {DELTA_DAYS_MAX}")),
        }
    }

    /// The `datetime` whose local time is `microseconds` after the start of ordinal 0, in the time zone of `zone`.
    pub(super) fn create_datetime(microseconds: i128, zone: Time) -> Result<Self> {
        let date = convert_ordinal(microseconds.div_euclid(DAY))?;
        Ok(Temporal::DateTime(date, Time::from_microseconds(microseconds, None).with_zone_of(zone)))
    }

    /// The `datetime` of `instant` in the time zone of `zone`.
    pub(super) fn localize_instant(instant: i128, zone: Time) -> Result<Self> {
        let offset_seconds = zone.region.map(|region| region.find_offset(instant)).or(zone.offset_seconds).unwrap_or(0);
        let local_time = instant + i128::from(offset_seconds) * SECOND;
        let is_folded = zone.region.is_some_and(|region| region.find_local_offset(local_time, false) != offset_seconds);
        let time = Time { is_folded, ..Time::from_microseconds(local_time, None) }.with_zone_of(zone);
        Ok(Temporal::DateTime(convert_ordinal(local_time.div_euclid(DAY))?, time))
    }

    /// The same value with the offset that its region has at its local time.
    pub(super) fn resolve_offset(self) -> Self {
        match self {
            Temporal::Time(time @ Time { region: Some(region), .. }) => {
                Temporal::Time(Time { offset_seconds: region.find_fixed_offset(), ..time })
            }
            Temporal::DateTime(date, time @ Time { region: Some(region), .. }) => {
                let offset_seconds = Some(region.find_local_offset(self.count_local_microseconds(), time.is_folded));
                Temporal::DateTime(date, Time { offset_seconds, ..time })
            }
            _ => self,
        }
    }

    pub(super) fn with_fold(self, is_folded: bool) -> Self {
        let Temporal::DateTime(date, time) = self else { return self };
        Temporal::DateTime(date, Time { is_folded, ..time }).resolve_offset()
    }

    pub(super) fn get_region(self) -> Option<Region> {
        if let Temporal::Region(region) = self { Some(region) } else { self.get_time()?.region }
    }

    /// `self - other` in microseconds. Within one region, Python subtracts the local times.
    pub(super) fn subtract(self, other: Self) -> i128 {
        if self.shares_region(other) {
            self.count_local_microseconds() - other.count_local_microseconds()
        } else {
            self.compute_instant() - other.compute_instant()
        }
    }

    pub(super) fn shares_region(self, other: Self) -> bool {
        self.get_region().is_some() && self.get_region() == other.get_region()
    }

    pub(super) fn get_date(self) -> Option<NaiveDate> {
        match self {
            Temporal::Date(date) | Temporal::DateTime(date, _) => Some(date),
            _ => None,
        }
    }

    pub(super) fn get_time(self) -> Option<Time> {
        match self {
            Temporal::Time(time) | Temporal::DateTime(_, time) => Some(time),
            _ => None,
        }
    }

    pub(super) fn get_offset_seconds(self) -> Option<i32> {
        match self {
            Temporal::Zone(offset_seconds) => Some(offset_seconds),
            _ => self.get_time()?.offset_seconds,
        }
    }

    /// The value in microseconds, ignoring its offset.
    pub(super) fn count_local_microseconds(self) -> i128 {
        let Temporal::Delta(microseconds) = self else {
            return self.get_date().map_or(0, |date| i128::from(date.num_days_from_ce()) * DAY)
                + self.get_time().map_or(0, Time::count_microseconds);
        };
        microseconds
    }

    /// The value in microseconds, converted to UTC if it has an offset. Comparable values are ordered by it.
    pub(super) fn compute_instant(self) -> i128 {
        self.count_local_microseconds() - i128::from(self.get_offset_seconds().unwrap_or(0)) * SECOND
    }
}
