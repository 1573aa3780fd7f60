//! The schedule of a request to another shard that is repeated until it is answered or given up.

use std::time::Duration;

use crate::io::Timestamp;

/// The default is due at once.
#[derive(Default)]
pub(super) struct RetryTimer {
    next_request: Timestamp,
    request_count: u32,
}

impl RetryTimer {
    /// Returns the timer of a request that has just been sent for the first time.
    pub(super) fn start(now: Timestamp, timeout: Duration) -> Self {
        Self { next_request: now + timeout, request_count: 1 }
    }

    /// If a request is due, counts it as sent with `timeout`, and returns the number of earlier ones.
    pub(super) fn take_due_request(&mut self, now: Timestamp, timeout: Duration) -> Option<usize> {
        (now >= self.next_request).then(|| {
            (self.next_request, self.request_count) = (now + timeout, self.request_count + 1);
            self.request_count as usize - 1
        })
    }

    /// Whether the request has been repeated `retry_count_max` times.
    pub(super) fn is_exhausted(&self, retry_count_max: u32) -> bool {
        self.request_count > retry_count_max
    }
}
