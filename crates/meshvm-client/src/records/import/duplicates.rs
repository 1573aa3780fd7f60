//! Counts the rows of an import that repeat the partition and key of an earlier row.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use twox_hash::XxHash3_64;

/// The memory of one entry of the set, with its share of the free slots.
const ENTRY_BYTES: usize = 16;
/// The entries that a set takes from a quota at a time. The first so many are free.
const RESERVED_HASH_COUNT: usize = 16 << 10;

pub(super) fn hash_name(partition: &str, key: &str) -> u64 {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(partition.as_bytes()), key.as_bytes())
}

pub(super) struct DuplicateCounter {
    hashes: FxHashSet<u64>,
    hash_count_max: usize,
    quota: Option<Arc<Semaphore>>,
    permits: Vec<OwnedSemaphorePermit>,
    pub(super) duplicate_count: u64,
    /// The line of the first duplicate.
    pub(super) first_position: Option<String>,
    /// False once the set has been full and was emptied. Rows on either side of that point are not compared.
    pub(super) is_exact: bool,
}

impl DuplicateCounter {
    pub(super) fn new(memory_bytes: usize, quota: Option<Arc<Semaphore>>) -> Self {
        let (hashes, hash_count_max) = (FxHashSet::default(), memory_bytes / ENTRY_BYTES);
        Self {
            hashes,
            hash_count_max,
            quota,
            permits: Vec::new(),
            duplicate_count: 0,
            first_position: None,
            is_exact: true,
        }
    }

    /// Returns whether the set may take another entry.
    fn reserve_entry(&mut self) -> bool {
        if let Some(quota) = &self.quota
            && self.hashes.len() >= (self.permits.len() + 1) * RESERVED_HASH_COUNT
        {
            let Ok(permit) = quota.clone().try_acquire_many_owned(RESERVED_HASH_COUNT as u32) else { return false };
            self.permits.push(permit);
        }
        self.hashes.len() <= self.hash_count_max
    }

    /// `file_name` is present if the import has several files.
    pub(super) fn add_row(&mut self, name_hash: u64, line_number: u64, file_name: Option<&str>) {
        if !self.reserve_entry() {
            (self.hashes, self.permits) = Default::default();
            self.is_exact = false;
        }
        if !self.hashes.insert(name_hash) {
            self.duplicate_count += 1;
            self.first_position.get_or_insert_with(|| match file_name {
                Some(name) => format!("line {line_number} of {name}; files are read in name order"),
                None => format!("line {line_number}"),
            });
        }
    }
}
