//! The launch rate of `--rate`.

use std::num::NonZeroU32;
use std::time::Duration;

use tokio::time::Instant;

/// Spaces launches evenly. Time lost in a stall is not made up by a burst.
pub(crate) struct Throttle {
    interval: Duration,
    next_launch_at: Instant,
    /// Whether an earlier attempt may have sent the next launches. Their homes ignore those, so they take none of the rate.
    pub(crate) expects_repeats: bool,
}

impl Throttle {
    const BURST_DURATION_MAX: Duration = Duration::from_millis(20);
    /// The caller looks for a cancellation after each wait.
    const WAIT_DURATION_MAX: Duration = Duration::from_secs(1);

    pub(crate) fn new(rate: NonZeroU32) -> Self {
        Self::for_share(rate, 1.0, 0.0)
    }

    /// Admits `share` of `rate`. The first launch waits for `phase` of an interval, so that the shares do not begin together.
    pub(crate) fn for_share(rate: NonZeroU32, share: f64, phase: f64) -> Self {
        let interval = (Duration::from_secs(1).div_f64(share) / rate.get()).max(Duration::from_nanos(1));
        Self { interval, next_launch_at: Instant::now() + interval.mul_f64(phase), expects_repeats: false }
    }

    /// Waits until a launch is due, and returns how many are, up to `count_max`. It returns 0 if none is due soon.
    pub(crate) async fn admit_launches(&mut self, count_max: usize) -> usize {
        if self.next_launch_at > Instant::now() + Self::WAIT_DURATION_MAX {
            tokio::time::sleep(Self::WAIT_DURATION_MAX).await;
            return 0;
        }
        tokio::time::sleep_until(self.next_launch_at).await;
        let lateness = self.next_launch_at.elapsed();
        let credit = lateness.min(Self::BURST_DURATION_MAX);
        let count = count_max.min(1 + credit.div_duration_f64(self.interval) as usize);
        self.next_launch_at += lateness - credit + self.interval * count as u32;
        count
    }
}
