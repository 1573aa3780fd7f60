//! The merge of several runs, in which the newest entry of a key wins.

use std::cmp::Ordering;
use std::mem;

use crate::block::{Kind, RecordRef};
use crate::error::{Error, Result};
use crate::run::Run;
use crate::run_cursor::{RunCursor, ScanScope};
use crate::run_writer::create_reuse_error;

/// Yields records in ascending key order. It owns its files. After an error, every call fails.
pub struct Cursor {
    scope: ScanScope,
    /// Present until the first read.
    first_key: Option<Vec<u8>>,
    /// Ordered by their keys, and among equal keys the newest first.
    runs: Vec<RunCursor>,
    /// Whether the entry of `runs[0]` has been returned. It is left only when the next is requested.
    is_consumed: bool,
    has_failed: bool,
    finished_block_count: usize,
}

#[inline]
fn compare_runs(left: &RunCursor, right: &RunCursor) -> Ordering {
    (left.get_key(), right.rank).cmp(&(right.get_key(), left.rank))
}

impl Cursor {
    /// `runs` has the oldest first.
    pub(crate) fn new<'a>(runs: impl Iterator<Item = &'a Run>, first_key: &[u8], scope: ScanScope) -> Self {
        let runs = runs.enumerate().map(|(rank, run)| RunCursor::new(run.clone(), rank)).collect();
        let first_key = Some(first_key.to_vec());
        Self { scope, first_key, runs, is_consumed: false, has_failed: false, finished_block_count: 0 }
    }

    /// Reads up to `byte_count` stored bytes of each file at once, also in the first read. With `usize::MAX`, a
    /// partition of any size takes one read per file that has it.
    pub fn with_read_ahead(mut self, byte_count: usize) -> Self {
        self.scope.read_ahead_bytes = byte_count;
        self
    }

    /// The number of blocks that the cursor has visited, which is a measure of its work.
    pub fn get_block_count(&self) -> usize {
        self.finished_block_count + self.runs.iter().map(|run| run.decoded_block_count).sum::<usize>()
    }

    #[inline]
    pub fn read_next(&mut self) -> Result<Option<RecordRef<'_>>> {
        loop {
            match self.move_to_next_entry()? {
                Some(Kind::Put) => return Ok(Some(self.get_entry())),
                Some(_) => {}
                None => return Ok(None),
            }
        }
    }

    #[inline]
    pub(crate) fn get_entry(&self) -> RecordRef<'_> {
        RecordRef { block: self.runs[0].get_block(), index: self.runs[0].entry_index }
    }

    /// Also stops at tombstones. The keys of the entries do not descend, but a range can include later entries of
    /// newer runs, and can start at the key of the previous entry.
    #[inline]
    pub(crate) fn move_to_next_entry(&mut self) -> Result<Option<Kind>> {
        self.begin_operation()?;
        let mut kind = self.runs.first().map(RunCursor::get_kind);
        if kind == Some(Kind::UnreadPut) {
            self.runs[0].read_block(&self.scope)?;
            kind = Some(self.runs[0].get_kind());
        }
        (self.is_consumed, self.has_failed) = (kind.is_some(), false);
        Ok(kind)
    }

    /// Moves forward to the first record whose key is not less than `key`, and returns that key. Reads no large value.
    pub(crate) fn seek_record(&mut self, key: &[u8]) -> Result<Option<&[u8]>> {
        if let Some(first_key) = self.first_key.as_mut().filter(|first_key| &first_key[..] < key) {
            key.clone_into(first_key);
        }
        self.begin_operation()?;
        self.seek_runs(key, usize::MAX)?;
        while self.runs.first().is_some_and(|run| matches!(run.get_kind(), Kind::Delete | Kind::DeleteRange)) {
            self.leave_entry()?;
        }
        self.has_failed = false;
        Ok(self.runs.first().map(RunCursor::get_key))
    }

    /// Makes `runs[0]` the next entry. The caller clears `has_failed` when it has succeeded.
    #[inline]
    fn begin_operation(&mut self) -> Result<()> {
        if mem::replace(&mut self.has_failed, true) {
            return Err(create_reuse_error());
        }
        if mem::take(&mut self.is_consumed) {
            return self.leave_entry();
        }
        self.first_key.take().map_or(Ok(()), |first_key| self.seek_runs(&first_key, usize::MAX))
    }

    /// Moves the runs below `end_rank` to `key`. Collects all ranges that are not resident, so they load in parallel.
    fn seek_runs(&mut self, key: &[u8], end_rank: usize) -> Result<()> {
        let mut missing_ranges = Vec::new();
        for run in self.runs.iter_mut().filter(|run| run.rank < end_rank) {
            match run.seek(key, &self.scope) {
                Err(Error::NotResident(ranges)) => missing_ranges.extend(ranges),
                result => result?,
            }
        }
        if !missing_ranges.is_empty() {
            return Err(Error::NotResident(missing_ranges));
        }
        self.sort_runs();
        Ok(())
    }

    fn sort_runs(&mut self) {
        self.runs.retain(|run| {
            self.finished_block_count += if run.has_entry() { 0 } else { run.decoded_block_count };
            run.has_entry()
        });
        self.runs.sort_by(compare_runs);
    }

    /// Moves past the entry of `runs[0]`, and past the older entries that it hides.
    #[inline]
    fn leave_entry(&mut self) -> Result<()> {
        let (first, others) = self.runs.split_first_mut().expect("the cursor is at an entry");
        if first.get_kind() == Kind::DeleteRange {
            let (end_key, rank) = (first.get_value().to_vec(), first.rank);
            first.advance(&self.scope)?;
            return self.seek_runs(&end_key, rank);
        }
        let mut has_duplicate = false;
        for run in others.iter_mut().take_while(|run| run.get_key() == first.get_key()) {
            has_duplicate = true;
            if run.get_kind() != Kind::DeleteRange {
                run.advance(&self.scope)?;
            }
        }
        first.advance(&self.scope)?;
        if has_duplicate || !first.has_entry() {
            self.sort_runs();
        } else if others.first().is_some_and(|run| compare_runs(run, first).is_lt()) {
            let position = others.partition_point(|run| compare_runs(run, first).is_lt());
            self.runs[..=position].rotate_left(1);
        }
        Ok(())
    }
}
