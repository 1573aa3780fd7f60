//! The queues of other leaders that have reported that they are full. They get tokens instead of states.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::io::Timestamp;
use crate::token::QueueKey;

/// How long a congested queue gets tokens instead of states after its last complaint.
const CONGESTION_DURATION: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Congestion {
    expiry_times: FxHashMap<QueueKey, Timestamp>,
}

impl Congestion {
    pub(crate) fn is_empty(&self) -> bool {
        self.expiry_times.is_empty()
    }

    pub(crate) fn contains(&self, queue: QueueKey) -> bool {
        self.expiry_times.contains_key(&queue)
    }

    pub(crate) fn add_queues(&mut self, queues: Vec<QueueKey>, now: Timestamp) {
        self.expiry_times.extend(queues.into_iter().map(|queue| (queue, now + CONGESTION_DURATION)));
    }

    pub(crate) fn expire_queues(&mut self, now: Timestamp) {
        self.expiry_times.retain(|_, expiry| *expiry > now);
    }
}
