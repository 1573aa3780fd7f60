//! Writes deltas, and replaces consecutive tombstones by ranges, which a scan skips with one seek.

use std::mem;

use crate::block::Kind;
use crate::cursor::Cursor;
use crate::edit::{Change, Edit};
use crate::error::Result;
use crate::file::ReadMode;
use crate::file_set::FileSet;
use crate::file_store::FileStore;
use crate::keys::assign_successor;
use crate::run::Run;
use crate::run_writer::{RunWriter, check_lengths, create_order_error, create_reuse_error};

/// Fewer tombstones are cheaper than a range, which the filter cannot describe.
const RANGE_LENGTH_MIN: usize = 4;
/// After this many groups in a row that are too short for a range, the rest of a batch is written without reads.
const SHORT_GROUP_COUNT_MAX: usize = 2;

struct Tombstone {
    start: Vec<u8>,
    /// Exclusive.
    end: Vec<u8>,
    is_range: bool,
}

/// Takes the entries of [`Cursor::move_to_next_entry`], and writes a run that has the same effect above older records.
pub(crate) struct CoalescingWriter {
    output: RunWriter,
    older_records: Cursor,
    batch_length: usize,
    /// Disjoint, and after the last put.
    tombstones: Vec<Tombstone>,
    /// The least key after the last put.
    put_end: Vec<u8>,
}

impl CoalescingWriter {
    pub(crate) fn new(store: &FileStore, older_records: Cursor, is_delta: bool) -> Self {
        Self {
            output: RunWriter::new(store, is_delta),
            older_records,
            batch_length: store.get_options().tombstone_batch_length,
            tombstones: Vec::new(),
            put_end: Vec::new(),
        }
    }

    pub(crate) fn push_entry(&mut self, key: &[u8], kind: Kind, value: &[u8]) -> Result<()> {
        match kind {
            Kind::Delete => self.push_tombstone(key, [key, &[0]].concat(), false),
            Kind::DeleteRange => self.push_tombstone(key, value.to_vec(), true),
            Kind::Put | Kind::UnreadPut => self.push_put(key, value),
        }
    }

    fn push_put(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        // A put within a range splits it.
        let last = self.tombstones.last_mut().filter(|last| &last.end[..] > key);
        let range_end = last.map(|last| mem::replace(&mut last.end, key.to_vec()));
        self.tombstones.pop_if(|last| last.start >= last.end);
        self.write_tombstones(false)?;
        self.output.push_entry(key, Kind::Put, value)?;
        assign_successor(&mut self.put_end, key);
        range_end.map_or(Ok(()), |end| self.push_tombstone(key, end, true))
    }

    fn push_tombstone(&mut self, start: &[u8], end: Vec<u8>, is_range: bool) -> Result<()> {
        let start = start.max(&self.put_end).to_vec();
        match self.tombstones.last_mut() {
            Some(last) if start < last.end => {
                if end > last.end {
                    (last.end, last.is_range) = (end, true);
                }
            }
            _ if start >= end => {}
            _ => {
                if self.tombstones.len() >= self.batch_length {
                    self.write_tombstones(true)?;
                }
                self.tombstones.push(Tombstone { start, end, is_range });
            }
        }
        Ok(())
    }

    /// With `keeps_last_range`, a range at the end stays in `tombstones`, so that the next batch can extend it.
    fn write_tombstones(&mut self, keeps_last_range: bool) -> Result<()> {
        let Some(batch_end) = self.tombstones.last().map(|last| last.end.clone()) else { return Ok(()) };
        let mut tombstones = mem::take(&mut self.tombstones);
        if tombstones.len() >= self.batch_length || tombstones.len() > 1 && tombstones.iter().any(|item| item.is_range)
        {
            tombstones = self.coalesce_tombstones(tombstones)?;
        }
        // After an earlier range, `older_records` may have passed records that separate it from the next batch.
        self.tombstones.extend(tombstones.pop_if(|last| keeps_last_range && last.is_range && last.end == batch_end));
        tombstones.iter().try_for_each(|Tombstone { start, end, is_range }| {
            let (kind, value) = if *is_range { (Kind::DeleteRange, &end[..]) } else { (Kind::Delete, &[][..]) };
            self.output.push_entry(start, kind, value)
        })
    }

    /// Joins tombstones between which there is no older record, and drops groups that hide no older record.
    fn coalesce_tombstones(&mut self, tombstones: Vec<Tombstone>) -> Result<Vec<Tombstone>> {
        let (mut input, mut output, mut short_group_count) = (tombstones.into_iter().peekable(), Vec::new(), 0);
        while short_group_count < SHORT_GROUP_COUNT_MAX
            && let Some(first) = input.next()
        {
            // The cursor is past the start of a range that the previous batch has kept, so no range is dropped.
            let is_range = first.is_range;
            let first_record = self.older_records.seek_record(&first.start)?.map(<[u8]>::to_vec);
            let (group_start, mut end) = (output.len(), first.end.clone());
            output.push(first);
            while input.peek().is_some() {
                let next_record = self.older_records.seek_record(&end)?;
                let Some(next) = input.next_if(|next| next_record.is_none_or(|key| key >= &next.start[..])) else {
                    break;
                };
                end.clone_from(&next.end);
                output.push(next);
            }
            let group = &mut output[group_start..];
            let is_short = group.len() < RANGE_LENGTH_MIN && !group.iter().any(|item| item.is_range);
            short_group_count = if is_short { short_group_count + 1 } else { 0 };
            if !is_range && first_record.is_none_or(|key| key >= end) {
                output.truncate(group_start);
            } else if !is_short {
                (group[0].end, group[0].is_range) = (end, true);
                output.truncate(group_start + 1);
            }
        }
        output.extend(input);
        Ok(output)
    }

    pub(crate) fn finish(mut self) -> Result<Run> {
        self.write_tombstones(false)?;
        self.output.finish()
    }
}

/// Writes a memtable as the next delta of a set. It reads the set only where many tombstones are consecutive.
pub struct DeltaWriter {
    set: FileSet,
    output: CoalescingWriter,
    obsolete_bytes: u64,
    has_large_values: bool,
    /// The least key after the last one.
    end_key: Vec<u8>,
    has_failed: bool,
}

impl DeltaWriter {
    pub fn new(store: &FileStore, set: &FileSet) -> Self {
        Self {
            output: CoalescingWriter::new(store, set.scan_range(&[], None, ReadMode::Background), !set.is_empty()),
            set: set.clone(),
            obsolete_bytes: 0,
            has_large_values: set.iter_files().any(|file| file.has_large_values()),
            end_key: Vec::new(),
            has_failed: false,
        }
    }

    /// Keys must ascend. A `value` of `None` deletes the key. After an error, every call fails.
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        if mem::replace(&mut self.has_failed, true) {
            return Err(create_reuse_error());
        }
        check_lengths(key, value.unwrap_or_default())?;
        if key < &self.end_key[..] {
            return Err(create_order_error(key));
        }
        assign_successor(&mut self.end_key, key);
        if value.is_none() || self.has_large_values {
            let files = self.set.iter_runs().filter_map(|run| run.get_covering_file(key));
            self.obsolete_bytes +=
                files.map(|file| file.estimate_obsolete_bytes(key, value.is_none())).max().unwrap_or(0);
        }
        match value {
            Some(value) => self.output.push_entry(key, Kind::Put, value)?,
            None if self.set.is_empty() => {}
            None => self.output.push_entry(key, Kind::Delete, &[])?,
        }
        self.has_failed = false;
        Ok(())
    }

    /// Makes the files durable.
    pub fn finish(self) -> Result<Edit> {
        if self.has_failed {
            return Err(create_reuse_error());
        }
        let (content_id, obsolete_bytes) = (self.set.content_id, self.obsolete_bytes);
        Ok(Edit(Change::AddDelta { content_id, run: self.output.finish()?, obsolete_bytes }))
    }
}
