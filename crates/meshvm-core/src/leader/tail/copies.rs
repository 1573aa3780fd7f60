//! The copies of partitions that exist outside the tail, and that no write has outdated yet.

use std::time::Duration;

use itertools::Itertools;
use meshvm_protocol::Epoch;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::io::Timestamp;
use crate::store::{Memtable, keys};
use crate::token::QueueKey;
use crate::wire::CopyVersion;

/// For this long, a fetch keeps other fetches away from its partition. It never delays a stop that has moved here.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Copies {
    /// The copies at delegates, at most one per partition.
    fetched: FxHashMap<QueueKey, (CopyVersion, Timestamp)>,
    fetch_count: u64,
    /// The partitions that a suspended stop has read.
    watched: FxHashSet<QueueKey>,
}

impl Copies {
    pub(crate) fn get_version(&self, partition: QueueKey) -> Option<CopyVersion> {
        self.fetched.get(&partition).map(|&(version, _)| version)
    }

    pub(crate) fn create_version(&mut self, partition: QueueKey, epoch: Epoch, now: Timestamp) -> CopyVersion {
        self.fetch_count += 1;
        let version = CopyVersion { epoch, number: self.fetch_count };
        self.fetched.insert(partition, (version, now + FETCH_TIMEOUT));
        version
    }

    pub(crate) fn invalidate_version(&mut self, partition: QueueKey) {
        self.fetched.remove(&partition);
    }

    pub(crate) fn watch_partition(&mut self, partition: QueueKey) {
        self.watched.insert(partition);
    }

    pub(crate) fn unwatch_partition(&mut self, partition: QueueKey) {
        self.watched.remove(&partition);
    }

    pub(crate) fn is_watched(&self, partition: QueueKey) -> bool {
        self.watched.contains(&partition)
    }

    pub(super) fn record_writes(&mut self, writes: &Memtable, is_release: bool) {
        if self.fetched.is_empty() && self.watched.is_empty() {
            return;
        }
        for name in writes.iter_from(&[]).filter_map(|(key, _)| keys::get_partition_name(key)).dedup() {
            self.fetched.remove(&QueueKey::hash(name));
            // What a stop has accessed does not conflict with the locks that it has run beside.
            if !is_release {
                self.watched.remove(&QueueKey::hash(name));
            }
        }
    }

    pub(super) fn has_versions(&self) -> bool {
        !self.fetched.is_empty()
    }

    pub(super) fn expire_versions(&mut self, now: Timestamp) {
        self.fetched.retain(|_, (_, deadline)| *deadline > now);
    }
}
