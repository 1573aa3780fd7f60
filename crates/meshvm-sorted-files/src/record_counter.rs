//! Counts the records of a set without reading the blocks of the base that no delta has changed.

use crate::block::Kind;
use crate::cursor::Cursor;
use crate::error::Result;
use crate::file::ReadMode;
use crate::file_set::{FileSet, scan_runs};

/// Starts from the count in the base's footers, and corrects it for each entry of the deltas.
pub struct RecordCounter {
    base: Cursor,
    deltas: Cursor,
    /// The keys of the current entry of `deltas` whose records in the base are not subtracted yet.
    hidden_keys: std::ops::Range<Vec<u8>>,
    record_count: u64,
}

impl RecordCounter {
    pub fn new(set: &FileSet) -> Self {
        Self {
            base: scan_runs(set.iter_runs().take(1), &[], None, ReadMode::Background),
            deltas: scan_runs(set.iter_runs().skip(1), &[], None, ReadMode::Background),
            hidden_keys: Default::default(),
            record_count: set.base.get_files().iter().map(|file| file.put_count).sum(),
        }
    }

    /// Visits at most `entry_count` entries. Returns the number of records once it is known.
    pub fn run_step(&mut self, entry_count: usize) -> Result<Option<u64>> {
        for _ in 0..entry_count {
            let keys = &mut self.hidden_keys;
            if keys.start < keys.end && self.base.seek_record(&keys.start)?.is_some_and(|key| key < &keys.end[..]) {
                self.base.move_to_next_entry()?;
                self.record_count -= 1;
                continue;
            }
            let Some(kind) = self.deltas.move_to_next_entry()? else { return Ok(Some(self.record_count)) };
            let entry = self.deltas.get_entry();
            entry.get_key().clone_into(&mut keys.start);
            if kind == Kind::DeleteRange {
                entry.get_value().clone_into(&mut keys.end);
            } else {
                keys.end.clone_from(&keys.start);
                keys.end.push(0);
            }
            self.record_count += u64::from(kind == Kind::Put);
        }
        Ok(None)
    }
}
