//! A limit on bytes per second.

use std::num::NonZeroU64;
use std::time::Duration;

use crate::io::Timestamp;

/// Unused time up to this is made up for, so that round trips and the tick interval do not lower the rate.
const BURST_DURATION: Duration = Duration::from_millis(50);

pub(crate) struct Throttle {
    bytes_per_second: NonZeroU64,
    resume_time: Timestamp,
}

impl Throttle {
    pub(crate) fn new(bytes_per_second: NonZeroU64) -> Self {
        Self { bytes_per_second, resume_time: Timestamp::default() }
    }

    /// Returns the time from which more bytes may be requested.
    pub(crate) fn get_resume_time(&self) -> Timestamp {
        self.resume_time
    }

    /// Counts `byte_count` bytes that have just arrived, and returns the new resume time.
    pub(crate) fn record_bytes(&mut self, byte_count: usize, now: Timestamp) -> Timestamp {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second.get() as f64);
        self.resume_time = self.resume_time.max(Timestamp(now.0.saturating_sub(BURST_DURATION))) + duration;
        self.resume_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_is_reached_despite_round_trips_and_idle_time_is_no_credit() {
        let mut throttle = Throttle::new(NonZeroU64::new(8000).unwrap());
        let (start, round_trip) = (Timestamp(Duration::from_secs(100)), Duration::from_millis(20));
        let mut now = start;
        for _ in 0..80 {
            now = throttle.record_bytes(1000, now + round_trip);
        }
        assert_eq!(now - start, Duration::from_secs(10) + round_trip - BURST_DURATION);
    }
}
