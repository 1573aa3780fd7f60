//! Copies of the partitions that stops scan, kept in step with the leader's uncommitted tail.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::error::Result;
use crate::flow::{Pool, Reservation};
use crate::store::{Key, Memtable, PartitionCopy, TableReader, ValueRef, keys};

const COPY_BYTES_MAX: usize = 256 << 10;
/// A partition is copied only if it is at most this many times what the job's stops scan, plus a few records.
const READ_AMPLIFICATION_MAX: usize = 4;
const COPY_ALLOWANCE_BYTES: usize = 2 << 10;
/// Each write may move the rest of its copy, so a command with more writes than this drops the copy instead.
const PATCH_COUNT_MAX: usize = 32;

struct CachedPartition {
    /// The error is a size that the partition has been seen to exceed.
    copy: Result<PartitionCopy, usize>,
    was_used: bool,
    reservation: Reservation,
}

impl CachedPartition {
    fn update_reservation(&mut self) {
        let copy_bytes = self.copy.as_ref().map_or(0, PartitionCopy::memory_bytes);
        self.reservation.resize(2 * size_of::<Key>() + size_of::<Self>() + copy_bytes);
    }
}

#[derive(Default)]
pub(crate) struct PartitionCache {
    /// By the table key prefix of the partition.
    partitions: FxHashMap<Key, CachedPartition>,
    /// The keys of `partitions`, for second-chance eviction.
    eviction_order: VecDeque<Key>,
    scratch: PartitionCopy,
}

impl PartitionCache {
    /// Returns the copy of the partition with `prefix`. If a stop is expected to scan `scanned_bytes` and a copy is
    /// worth it, one is made from `open_reader`.
    pub(crate) fn get<'a>(
        &mut self,
        prefix: &Key,
        scanned_bytes: usize,
        open_reader: impl FnOnce() -> TableReader<'a>,
        pool: &Pool,
    ) -> Result<Option<&PartitionCopy>> {
        let bytes_max = COPY_BYTES_MAX.min(COPY_ALLOWANCE_BYTES + READ_AMPLIFICATION_MAX * scanned_bytes);
        if scanned_bytes > 0 && !self.partitions.contains_key(prefix) {
            self.evict(pool);
            if let Some(reservation) = pool.try_reserve(0) {
                self.eviction_order.push_back(prefix.clone());
                self.partitions.insert(prefix.clone(), CachedPartition { copy: Err(0), was_used: false, reservation });
            }
        }
        let Some(cached) = self.partitions.get_mut(prefix) else { return Ok(None) };
        match cached.copy {
            Err(exceeded_bytes) if scanned_bytes > 0 && bytes_max > 2 * exceeded_bytes => {
                cached.copy =
                    PartitionCopy::read(&open_reader(), prefix, bytes_max, &mut self.scratch)?.ok_or(bytes_max);
                cached.update_reservation();
            }
            _ => cached.was_used = true,
        }
        // The scanned records need not be the first ones.
        Ok(cached.copy.as_ref().ok().inspect(|copy| copy.prefetch_records(2 * scanned_bytes)))
    }

    fn evict(&mut self, pool: &Pool) {
        while !pool.is_below_limit()
            && let Some(prefix) = self.eviction_order.pop_front()
        {
            if self.partitions.get_mut(&prefix).is_some_and(|cached| std::mem::take(&mut cached.was_used)) {
                self.eviction_order.push_back(prefix);
            } else {
                self.partitions.remove(&prefix);
            }
        }
    }

    /// Drops the copies of the partitions whose prefixes are selected.
    pub(crate) fn drop_copies(&mut self, is_selected: impl Fn(&Key) -> bool) {
        for (_, cached) in self.partitions.iter_mut().filter(|(prefix, _)| is_selected(prefix)) {
            cached.copy = Err(0);
            cached.update_reservation();
        }
    }

    /// Must be called with all writes that the leader proposes.
    pub(crate) fn apply_writes(&mut self, writes: &Memtable, pool: &Pool) {
        if self.partitions.is_empty() {
            return;
        }
        for (key, value) in writes.iter_from(&[]) {
            let cached = keys::get_partition_prefix(key).and_then(|prefix| self.partitions.get_mut(prefix));
            let Some(cached) = cached else { continue };
            let value = value.map(ValueRef::expect_inline);
            match &mut cached.copy {
                Ok(copy) if copy.len() + value.map_or(0, <[u8]>::len) > COPY_BYTES_MAX => {
                    cached.copy = Err(COPY_BYTES_MAX)
                }
                Ok(_) if writes.len() > PATCH_COUNT_MAX => cached.copy = Err(0),
                Ok(copy) => copy.write(key, value),
                Err(_) => {}
            }
            cached.update_reservation();
        }
        self.evict(pool);
    }
}
