//! The partitions that a long stop has read, and that no write has changed since.

use itertools::Itertools;
use rustc_hash::FxHashSet;

use crate::store::{Memtable, keys};
use crate::token::QueueKey;

#[derive(Default)]
pub(crate) struct Copies {
    /// The partitions that a suspended stop has read.
    watched: FxHashSet<QueueKey>,
}

impl Copies {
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
        if self.watched.is_empty() {
            return;
        }
        for name in writes.iter_from(&[]).filter_map(|(key, _)| keys::get_partition_name(key)).dedup() {
            // What a stop has accessed does not conflict with the locks that it has run beside.
            if !is_release {
                self.watched.remove(&QueueKey::hash(name));
            }
        }
    }
}
