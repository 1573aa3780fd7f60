//! Counts the rows of an import that repeat the partition and key of an earlier row.

use rustc_hash::FxHashSet;
use twox_hash::XxHash3_64;

/// The memory of one entry of the set, with its share of the free slots.
const ENTRY_BYTES: usize = 16;

pub(super) fn hash_name(partition: &str, key: &str) -> u64 {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(partition.as_bytes()), key.as_bytes())
}

pub(super) struct DuplicateCounter {
    hashes: FxHashSet<u64>,
    hash_count_max: usize,
    pub(super) duplicate_count: u64,
    pub(super) first_line_number: Option<u64>,
    /// False once the set has been full and was emptied. Rows on either side of that point are not compared.
    pub(super) is_exact: bool,
}

impl DuplicateCounter {
    pub(super) fn new(memory_bytes: usize) -> Self {
        let (hashes, hash_count_max) = (FxHashSet::default(), memory_bytes / ENTRY_BYTES);
        Self { hashes, hash_count_max, duplicate_count: 0, first_line_number: None, is_exact: true }
    }

    pub(super) fn add_row(&mut self, name_hash: u64, line_number: u64) {
        if self.hashes.len() > self.hash_count_max {
            self.hashes.clear();
            self.is_exact = false;
        }
        if !self.hashes.insert(name_hash) {
            self.duplicate_count += 1;
            self.first_line_number.get_or_insert(line_number);
        }
    }
}
