//! Measures how fast this node's machine is, in ways that its load affects little.

use std::collections::VecDeque;
use std::time::Duration;

use crate::io::Timestamp;

/// Shorter interruptions of the core's thread are normal on a busy machine.
pub(super) const TOLERATED_INTERRUPTION: Duration = Duration::from_millis(20);
/// This many interruptions within `JITTER_WINDOW` show a machine that is short of CPU time, not one pause.
const JITTER_COUNT: usize = 3;
const JITTER_WINDOW: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct SpeedMeter {
    window_start: Timestamp,
    sync_duration_sum: Duration,
    sync_count: u32,
    /// In square seconds. A random instant meets an interruption in proportion to its length, and waits for half of it.
    interruption_square_sum: f64,
    long_interruptions: VecDeque<(Timestamp, Duration)>,
    /// The last measurement, and its time.
    pub steal_percent: (u32, Timestamp),
}

impl SpeedMeter {
    pub(super) fn record_sync(&mut self, duration: Duration) {
        (self.sync_duration_sum, self.sync_count) = (self.sync_duration_sum + duration, self.sync_count + 1);
    }

    pub(super) fn record_interruption(&mut self, duration: Duration, now: Timestamp) {
        self.interruption_square_sum += duration.as_secs_f64().powi(2);
        if duration > TOLERATED_INTERRUPTION {
            self.long_interruptions.push_back((now, duration));
        }
    }

    pub(super) fn measure_jitter(&mut self, now: Timestamp) -> Duration {
        self.long_interruptions.retain(|&(time, _)| now - time < JITTER_WINDOW);
        let mut durations = Vec::from_iter(self.long_interruptions.iter().map(|&(_, duration)| duration));
        durations.sort_unstable();
        durations.into_iter().nth_back(JITTER_COUNT - 1).unwrap_or_default()
    }

    /// Returns the mean duration of the syncs since the last call, if any has finished, and the mean loop delay.
    pub(super) fn close_window(&mut self, now: Timestamp) -> (Option<Duration>, Duration) {
        let window = (now - self.window_start).max(Duration::from_millis(1));
        let loop_delay = Duration::from_secs_f64(self.interruption_square_sum / 2.0 / window.as_secs_f64());
        let sync_duration = self.sync_duration_sum.checked_div(self.sync_count);
        let long_interruptions = std::mem::take(&mut self.long_interruptions);
        *self = Self { window_start: now, long_interruptions, steal_percent: self.steal_percent, ..Self::default() };
        (sync_duration, loop_delay)
    }
}
