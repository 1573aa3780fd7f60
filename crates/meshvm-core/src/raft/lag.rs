//! Whether a replica keeps up with its shard. No safety rule depends on that.
//!
//! Under load a follower always lacks the newest entries, so the measure is time: how long the replica takes to reach
//! the index that was committed at a heartbeat.

use std::time::Duration;

use super::Group;
use crate::io::Timestamp;

const LAG_MAX: Duration = Duration::from_secs(2);
/// For this long after a silence, heartbeats may be old ones from the queues of their connection.
const STALE_HEARTBEAT_DURATION: Duration = Duration::from_secs(1);
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
const LASTING_LAG_DURATION: Duration = Duration::from_secs(10);
/// Above the size of any batch of small entries.
const LARGE_MESSAGE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Default)]
pub(super) struct LagDetector {
    /// A committed index, and when it was reported. The first heartbeat after it is reached replaces it.
    target: Option<(u64, Timestamp)>,
    /// The replica is behind until it has reached, in time, a target that was reported from this time on.
    first_valid_time: Option<Timestamp>,
    has_reached_target: bool,
}

impl LagDetector {
    pub(super) fn record_heartbeat(&mut self, committed_index: u64, reached_index: u64, now: Timestamp) {
        match self.target {
            Some((index, _)) if reached_index < index => return,
            Some((_, time)) if now - time > LAG_MAX => self.first_valid_time = Some(now + STALE_HEARTBEAT_DURATION),
            Some((_, time)) => _ = self.first_valid_time.take_if(|first_time| time >= *first_time),
            None => {}
        }
        self.has_reached_target = self.target.replace((committed_index, now)).is_some();
    }

    pub(super) fn keeps_pace(&self, now: Timestamp) -> bool {
        self.has_reached_target && !self.is_behind(now)
    }

    pub(super) fn is_behind(&self, now: Timestamp) -> bool {
        self.first_valid_time.is_some() || self.target.is_some_and(|(_, time)| now - time > LAG_MAX)
    }
}

/// A node that is behind in most shards which it follows, or that loses large packets, has a fault that heartbeats do not
/// show. If that lasts, the node hands its own shards over until it has caught up in all.
#[derive(Default)]
pub(crate) struct NodeLag {
    next_update: Timestamp,
    start_time: Option<Timestamp>,
    pub is_lasting: bool,
    /// Behind in most shards throughout the last `LASTING_LAG_DURATION`, in which no large message has arrived.
    pub is_continuous: bool,
}

impl NodeLag {
    /// `byte_count` bytes of one message have arrived. A large entry delays every follower, so it shows no fault of this one.
    pub(crate) fn record_progress(&mut self, byte_count: usize) {
        if byte_count >= LARGE_MESSAGE_BYTES {
            self.start_time = None;
        }
    }

    pub(crate) fn update_state<'a>(
        &mut self,
        groups: impl Iterator<Item = &'a Group> + Clone,
        loses_large_packets: bool,
        now: Timestamp,
    ) {
        if now < self.next_update {
            return;
        }
        self.next_update = now + UPDATE_INTERVAL;
        let followers = groups.filter(|group| !group.is_leader());
        let behind_count = followers.clone().filter(|group| group.lag.is_behind(now)).count();
        self.start_time = (2 * behind_count > followers.count()).then(|| self.start_time.unwrap_or(now));
        self.is_continuous = self.start_time.is_some_and(|time| now - time > LASTING_LAG_DURATION);
        self.is_lasting = loses_large_packets || (self.is_lasting && behind_count > 0) || self.is_continuous;
    }
}
