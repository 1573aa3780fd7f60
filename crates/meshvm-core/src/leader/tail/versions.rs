//! The versions of the partitions of which delegates have copies, and the keys that each version has changed.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::Epoch;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::flow::{Pool, Reservation};
use crate::io::Timestamp;
use crate::store::{Key, KeyRange, Memtable, keys};
use crate::wire::{BatchBase, CopyVersion};

/// A partition is tracked for this long after a delegate has last asked about it.
const TRACKING_DURATION: Duration = Duration::from_secs(2);
/// Above this, the older half of a partition's changes is dropped.
const CHANGE_COUNT_MAX: usize = 1 << 15;
/// The same, while the pool is full.
const CHANGE_COUNT_MIN: usize = 32;
const CHANGE_BYTES: usize = 80;

pub(crate) struct TrackedPartition {
    pub version: CopyVersion,
    /// The batch that has left the current contents, if another one is to follow it.
    pub last_batch_id: Option<u64>,
    /// By record key, the sequence of its last write. It has every write after `first_sequence`.
    changes: BTreeMap<Key, u64>,
    first_sequence: u64,
    expiry: Timestamp,
    reservation: Reservation,
}

impl TrackedPartition {
    pub(crate) fn is_current(&self, base: BatchBase) -> bool {
        match base {
            BatchBase::Version(version) => version == self.version,
            BatchBase::Batch(id) => self.last_batch_id == Some(id),
        }
    }

    pub(crate) fn has_changes_since(&self, base: CopyVersion) -> bool {
        base.epoch == self.version.epoch && base.sequence >= self.first_sequence
    }

    pub(crate) fn iter_changed_keys(&self, range: KeyRange, base_sequence: u64) -> impl Iterator<Item = &Key> {
        self.changes.range(range).filter(move |&(_, &sequence)| sequence > base_sequence).map(|(key, _)| key)
    }

    fn record_change(&mut self, key: &[u8], sequence: u64, pool: &Pool) {
        (self.version.sequence, self.last_batch_id) = (sequence, None);
        if self.changes.insert(Key::from_slice(key), sequence).is_none() {
            self.reservation.grow(CHANGE_BYTES + key.len());
        }
        if self.changes.len() > if pool.is_below_limit() { CHANGE_COUNT_MAX } else { CHANGE_COUNT_MIN } {
            self.first_sequence = self.first_sequence.midpoint(sequence + 1);
            self.changes.retain(|_, sequence| *sequence > self.first_sequence);
            let change_bytes: usize = self.changes.keys().map(|key| CHANGE_BYTES + key.len()).sum();
            self.reservation.resize(size_of::<Self>() + change_bytes);
        }
    }
}

pub(crate) struct Versions {
    /// By the table key prefix of the partition.
    partitions: FxHashMap<Key, TrackedPartition>,
    epoch: Epoch,
}

impl Versions {
    pub(super) fn new(epoch: Epoch) -> Self {
        Self { partitions: FxHashMap::default(), epoch }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.partitions.is_empty()
    }

    /// A partition that was not tracked gets a new version, which no copy has.
    pub(crate) fn track_partition(&mut self, prefix: &Key, context: &mut Context) -> &mut TrackedPartition {
        let partition = self.partitions.entry(prefix.clone()).or_insert_with(|| {
            let sequence = context.allocate_sequence();
            TrackedPartition {
                version: CopyVersion { epoch: self.epoch, sequence },
                last_batch_id: None,
                changes: BTreeMap::new(),
                first_sequence: sequence,
                expiry: context.now,
                reservation: context.memory.copy_versions.reserve(size_of::<TrackedPartition>()),
            }
        });
        partition.expiry = context.now + TRACKING_DURATION;
        partition
    }

    pub(crate) fn untrack_partition(&mut self, prefix: &Key) {
        self.partitions.remove(prefix);
    }

    pub(super) fn untrack_partitions(&mut self, is_selected: impl Fn(&Key) -> bool) {
        self.partitions.retain(|prefix, _| !is_selected(prefix));
    }

    pub(super) fn record_writes(&mut self, writes: &Memtable, context: &mut Context) {
        if self.partitions.is_empty() {
            return;
        }
        for (key, _) in writes.iter_from(&[]) {
            if let Some(prefix) = keys::get_partition_prefix(key)
                && let Some(partition) = self.partitions.get_mut(prefix)
            {
                partition.record_change(
                    &key[prefix.len()..],
                    context.allocate_sequence(),
                    &context.memory.copy_versions,
                );
            }
        }
    }

    pub(crate) fn expire_partitions(&mut self, now: Timestamp) {
        self.partitions.retain(|_, partition| partition.expiry > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two processes count their sequences independently.
    #[test]
    fn equal_sequence_of_another_epoch_is_another_version() {
        let [earlier, version] = [1, 2].map(|epoch| CopyVersion { epoch: Epoch(epoch), sequence: 7 });
        let (last_batch_id, changes, first_sequence, expiry) = Default::default();
        let reservation = Pool::default().reserve(0);
        let partition = TrackedPartition { version, last_batch_id, changes, first_sequence, expiry, reservation };
        assert!(partition.is_current(BatchBase::Version(version)) && partition.has_changes_since(version));
        assert!(!partition.is_current(BatchBase::Version(earlier)) && !partition.has_changes_since(earlier));
    }
}
