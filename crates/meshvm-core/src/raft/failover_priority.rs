//! The period in which a node that helps to replace a lost leader puts that before its other work.
//!
//! It then does not batch and, if it is busy, runs only the stops of its new shards (journal/decisions/failover.md).

use std::time::Duration;

use crate::io::Timestamp;

/// Enough for an election and the first commits on a busy machine.
const DURATION: Duration = Duration::from_millis(250);
/// Bounds the share of time that a flapping link can take from the node's other shards.
const INTERVAL_MIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct FailoverPriority {
    start: Timestamp,
    end: Timestamp,
    next_start: Timestamp,
}

impl FailoverPriority {
    pub(crate) fn begin(&mut self, now: Timestamp) {
        if now >= self.next_start {
            *self = Self { start: now, end: now + DURATION, next_start: now + INTERVAL_MIN };
        }
    }

    /// Call when the leader was only late.
    pub(crate) fn cancel(&mut self) {
        self.end = self.start;
    }

    /// Returns `None` outside the period.
    pub(crate) fn get_start(&self, now: Timestamp) -> Option<Timestamp> {
        (now < self.end).then_some(self.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn constant_failovers_get_a_quarter_of_the_time_and_cancelled_ones_none() {
        for (is_cancelled, expected_ms) in [(false, 1000), (true, 0)] {
            let mut priority = FailoverPriority::default();
            let has_priority = |&milliseconds: &u64| {
                let now = Timestamp(Duration::from_millis(milliseconds));
                priority.begin(now);
                if is_cancelled {
                    priority.cancel();
                }
                priority.get_start(now).is_some()
            };
            assert_eq!((0..4000).filter(has_priority).count(), expected_ms);
        }
    }
}
