//! The launch rate of `--rate`.

use std::num::NonZeroU32;
use std::time::Duration;

use tokio::time::Instant;

/// Spaces launches evenly. Time lost in a stall is not made up by a burst.
pub(crate) struct Throttle {
    interval: Duration,
    next_launch_at: Instant,
}

impl Throttle {
    const BURST_DURATION_MAX: Duration = Duration::from_millis(20);

    pub(crate) fn new(rate: NonZeroU32) -> Self {
        let interval = (Duration::from_secs(1) / rate.get()).max(Duration::from_nanos(1));
        Self { interval, next_launch_at: Instant::now() }
    }

    /// Waits until a launch is due, and returns how many are, up to `count_max`.
    pub(crate) async fn admit_launches(&mut self, count_max: usize) -> usize {
        tokio::time::sleep_until(self.next_launch_at).await;
        let lateness = self.next_launch_at.elapsed();
        let credit = lateness.min(Self::BURST_DURATION_MAX);
        let count = count_max.min(1 + credit.div_duration_f64(self.interval) as usize);
        self.next_launch_at += lateness - credit + self.interval * count as u32;
        count
    }
}
