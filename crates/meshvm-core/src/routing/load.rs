//! The rate at which a node sends messages on the transfer lane.

use std::time::Duration;

use crate::io::Timestamp;

const DECAY_TIME: Duration = Duration::from_millis(100);

/// A count of messages that decays with time.
#[derive(Default)]
pub(super) struct MessageRate {
    count: f64,
    last_message: Timestamp,
}

impl MessageRate {
    pub(super) fn record_message(&mut self, now: Timestamp) {
        (self.count, self.last_message) = (self.get_count(now) + 1.0, now);
    }

    pub(super) fn get_messages_per_second(&self, now: Timestamp) -> f64 {
        self.get_count(now) / DECAY_TIME.as_secs_f64()
    }

    fn get_count(&self, now: Timestamp) -> f64 {
        self.count * (1.0 - (now - self.last_message).div_duration_f64(DECAY_TIME)).max(0.0)
    }
}
