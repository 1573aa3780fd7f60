//! The age of a batch that long stops have blocked. Its client repeats it every few seconds, but runs on several partitions can
//! overlap for much longer. So the batch goes before the stops that were outdated later. It may wait for an endless run, so
//! this lasts for a period, after which those stops run and a longer period begins.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::io::Timestamp;
use crate::token::QueueKey;

const FIRST_PERIOD: Duration = Duration::from_secs(16);
const LATER_PERIOD: Duration = Duration::from_secs(64);
/// Covers the client's repeat of the batch and its wait in the leader.
const IDLE_TIMEOUT: Duration = Duration::from_secs(7);

struct BatchPriority {
    partitions: BTreeSet<QueueKey>,
    start_time: Timestamp,
    end_time: Timestamp,
    expiry: Timestamp,
    reason: String,
}

/// By import id.
#[derive(Default)]
pub(super) struct BatchPriorities(BTreeMap<u128, BatchPriority>);

impl BatchPriorities {
    /// Returns the `reason` of the batch's first timeout, because the client takes another reason for progress.
    pub(super) fn record_timeout(
        &mut self,
        import_id: u128,
        partitions: impl Iterator<Item = QueueKey>,
        reason: String,
        now: Timestamp,
    ) -> String {
        let priority = self.0.entry(import_id).or_insert_with(|| BatchPriority {
            partitions: partitions.collect(),
            start_time: now,
            end_time: now + FIRST_PERIOD,
            expiry: now,
            reason,
        });
        if now >= priority.end_time {
            (priority.start_time, priority.end_time) = (now, now + LATER_PERIOD);
        }
        priority.expiry = now + IDLE_TIMEOUT;
        priority.reason.clone()
    }

    pub(super) fn remove_import(&mut self, import_id: u128) {
        self.0.remove(&import_id);
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        self.0.retain(|_, priority| now < priority.expiry);
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        self.0.values().map(|priority| priority.expiry).min()
    }

    pub(super) fn has_earlier_batch(&self, partition: QueueKey, time: Timestamp) -> bool {
        self.0.values().any(|priority| priority.start_time < time && priority.partitions.contains(&partition))
    }
}
