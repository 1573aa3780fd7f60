//! How long a leader waits for a follower's disk, so that it resigns only in favor of faster ones.

use std::time::Duration;

use crate::io::Timestamp;

#[derive(Clone, Copy, Default)]
pub(super) struct AcknowledgementDelay {
    match_index: u64,
    /// How long the follower took to advance to `match_index`.
    previous_delay: Duration,
    /// The first heartbeat at which later entries were waiting.
    wait_start: Option<Timestamp>,
}

impl AcknowledgementDelay {
    pub(super) fn record_heartbeat(&mut self, match_index: u64, is_waiting: bool, now: Timestamp) {
        if match_index != self.match_index {
            self.match_index = match_index;
            self.previous_delay = self.wait_start.take().map_or(Duration::ZERO, |time| now - time);
        }
        self.wait_start = is_waiting.then(|| self.wait_start.unwrap_or(now));
    }

    /// The longer of the current wait and the previous one.
    pub(super) fn get_duration(&self, now: Timestamp) -> Duration {
        self.previous_delay.max(now - self.wait_start.unwrap_or(now))
    }
}
