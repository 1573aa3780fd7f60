//! Bounds the disk space that the writes of a checkpoint take (docs/architecture/disk-space.md#checkpoints).
//!
//! The store copies each page that a transaction changes, and reuses the old one only in later transactions.

use std::iter::Sum;

use super::{Value, keys};

/// A write copies its leaf, and may split it, copy a branch, or rewrite the value that follows.
const PAGE_COUNT_PER_WRITE: u64 = 3;
/// What the store or a record file adds to a key and its value.
const ENTRY_OVERHEAD_BYTES: u64 = 24;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CheckpointSize {
    /// What the keys and values add to the files.
    pub added_bytes: u64,
    /// The pages that only a complete checkpoint can copy.
    pub copied_bytes: u64,
    /// The pages that partial checkpoints can copy instead.
    pub early_bytes: u64,
}

impl Sum for CheckpointSize {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), |total, size| Self {
            added_bytes: total.added_bytes + size.added_bytes,
            copied_bytes: total.copied_bytes + size.copied_bytes,
            early_bytes: total.early_bytes + size.early_bytes,
        })
    }
}

/// One slot of a memtable.
#[derive(Clone, Copy)]
pub(super) struct PendingWrite<'a> {
    pub key: &'a [u8],
    pub value: Option<&'a Value>,
    pub is_new: bool,
}

impl PendingWrite<'_> {
    /// Whether a partial checkpoint may store it. The replay of a new key and of its deletion leaves no tombstone, so the store
    /// must not have that key.
    pub(super) fn may_be_early(self) -> bool {
        !self.is_new && keys::may_be_stored_early(self.key)
    }

    /// A block of the history is rewritten only to remove its values.
    pub(super) fn frees_space(self) -> bool {
        self.value.is_none() || (!self.is_new && keys::is_history(self.key))
    }

    /// Its share of the pages that hold it.
    fn measure_entry(self, page_bytes: u64) -> u64 {
        let byte_count = ENTRY_OVERHEAD_BYTES + (self.key.len() + self.value.map_or(0, Value::len)) as u64;
        match page_bytes / byte_count {
            _ if keys::is_record(self.key) => byte_count,
            0 => byte_count.next_multiple_of(page_bytes),
            entry_count => page_bytes.div_ceil(entry_count),
        }
    }

    /// What it takes in a partial checkpoint.
    pub(super) fn measure_early(self, page_bytes: u64) -> u64 {
        self.measure_entry(page_bytes) + PAGE_COUNT_PER_WRITE * page_bytes
    }
}

/// `writes` are in key order. Unless `is_stored`, the table is new or a snapshot, and all its keys are appended.
pub(super) fn measure_writes<'a>(
    writes: impl Iterator<Item = PendingWrite<'a>>,
    is_stored: bool,
    page_bytes: u64,
) -> CheckpointSize {
    let (mut size, mut last_neighbourhood) = (CheckpointSize::default(), &[][..]);
    for write in writes {
        let is_early = is_stored && write.may_be_early();
        if is_early && write.frees_space() {
            size.early_bytes += write.measure_early(page_bytes);
            continue;
        }
        size.added_bytes += write.measure_entry(page_bytes);
        if is_early {
            size.early_bytes += PAGE_COUNT_PER_WRITE * page_bytes;
        } else if is_stored && !keys::is_record(write.key) {
            let neighbourhood = keys::get_neighbourhood(write.key, write.is_new);
            if std::mem::replace(&mut last_neighbourhood, neighbourhood) != neighbourhood {
                size.copied_bytes += PAGE_COUNT_PER_WRITE * page_bytes;
            }
        }
    }
    size
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::JobNumber;

    use super::*;

    const PAGE_BYTES: u64 = 4096;
    const KEY_COUNT: u64 = 100;

    /// The deletion of a key between stored ones copies at least its leaf.
    #[test]
    fn bound_of_scattered_deletions_has_a_page_per_key() {
        let measure_deletions = |encode_key: fn(JobNumber) -> crate::store::Key| {
            let keys = Vec::from_iter((0..KEY_COUNT).map(JobNumber).map(encode_key));
            measure_writes(keys.iter().map(|key| PendingWrite { key, value: None, is_new: false }), true, PAGE_BYTES)
        };
        let early_size = measure_deletions(|job| keys::encode_input_hash(job, "program"));
        assert!(early_size.early_bytes >= KEY_COUNT * PAGE_BYTES, "{early_size:?}");
        let complete_size = measure_deletions(keys::encode_retains_inputs);
        assert!(complete_size.copied_bytes >= KEY_COUNT * PAGE_BYTES, "{complete_size:?}");
    }
}
