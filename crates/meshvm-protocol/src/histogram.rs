//! A distribution of durations.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const FIRST_BOUND_MICROSECONDS: u64 = 125;
const BOUND_COUNT: usize = 24;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// One for each of [`Self::iter_bounds`], and one for longer durations. They are not cumulative.
    pub bucket_counts: [u64; BOUND_COUNT + 1],
    pub sum_microseconds: u64,
}

impl Histogram {
    /// The inclusive upper bounds of the buckets. Each is twice the previous one.
    pub fn iter_bounds() -> impl Iterator<Item = Duration> {
        (0..BOUND_COUNT).map(|index| Duration::from_micros(FIRST_BOUND_MICROSECONDS << index))
    }

    pub fn record_duration(&mut self, duration: Duration) {
        let microseconds = duration.as_micros() as u64;
        let index = microseconds.div_ceil(FIRST_BOUND_MICROSECONDS).next_power_of_two().ilog2() as usize;
        self.bucket_counts[index.min(BOUND_COUNT)] += 1;
        self.sum_microseconds = self.sum_microseconds.saturating_add(microseconds);
    }
}

#[test]
fn bounds_are_inclusive() {
    for (index, bound) in Histogram::iter_bounds().enumerate() {
        let mut histogram = Histogram::default();
        histogram.record_duration(bound);
        histogram.record_duration(bound + Duration::from_micros(1));
        assert_eq!(histogram.bucket_counts[index..=index + 1], [1, 1]);
    }
}
