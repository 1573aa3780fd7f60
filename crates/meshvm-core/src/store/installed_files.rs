//! Record files that a log entry has carried. They are read from memory until a checkpoint writes them.
//!
//! Such a file is newer than all earlier writes, but lies below the memtables like any other. So each key that both it and a
//! memtable have is written again, with the file's value.

use std::sync::Arc;

use meshvm_sorted_files::{FileSet, ReadMode, SortedFile};

use super::Memtable;
use crate::error::Result;

/// Returns the records of `file` that have one of `written_keys`.
pub(super) fn find_hidden_records<'a>(
    file: &Arc<SortedFile>,
    written_keys: impl Iterator<Item = &'a [u8]>,
) -> Result<Memtable> {
    let mut keys = Vec::from_iter(written_keys.filter(|key| file.get_key_range().contains(key)));
    // The file's cache then has the block of each key but the first of a block.
    keys.sort_unstable();
    keys.dedup();
    let (set, mut records) = (FileSet::default().add_file(file.clone()), Memtable::default());
    for key in keys {
        if let Some(record) = set.get(key, ReadMode::Blocking)? {
            records.write(key, Some(record.get_value()));
        }
    }
    Ok(records)
}

/// Iterates over the keys of `memtables` in the key range of `file`.
pub(super) fn iter_overlapping_keys<'a>(
    memtables: impl Iterator<Item = &'a Memtable>,
    file: &'a SortedFile,
) -> impl Iterator<Item = &'a [u8]> {
    let range = file.get_key_range();
    memtables.flat_map(move |memtable| {
        memtable.iter_from(range.start).map(|(key, _)| key).take_while(move |key| *key < range.end)
    })
}
