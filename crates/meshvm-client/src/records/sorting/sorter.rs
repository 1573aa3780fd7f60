//! A stable external sort of rows.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;

use bytes::{Buf, Bytes};

use super::entries::Entry;
use crate::scratch::{BlockFile, BlockReference, Result, ScratchDirectory, unpack_block};

/// This many runs of one level become a run of the next, which bounds the memory of a merge.
const FAN_IN: usize = 64;

#[derive(Clone, Default)]
struct SortedRun {
    /// `None` for a run that is one block in memory.
    file: Option<Arc<BlockFile>>,
    blocks: std::vec::IntoIter<BlockReference>,
    level: u32,
}

struct RunBuilder {
    file: BlockFile,
    blocks: Vec<BlockReference>,
    block: Vec<u8>,
    block_bytes: usize,
}

impl RunBuilder {
    fn push_entry(&mut self, entry: Entry<'_>) -> Result<()> {
        if self.block.len() >= self.block_bytes {
            self.blocks.push(self.file.append_block(&self.block)?);
            self.block.clear();
        }
        self.block.extend_from_slice(entry.bytes);
        Ok(())
    }

    fn finish(mut self, level: u32) -> Result<SortedRun> {
        self.blocks.push(self.file.append_block(&self.block)?);
        self.file.finish()?;
        Ok(SortedRun { file: Some(Arc::new(self.file)), blocks: self.blocks.into_iter(), level })
    }
}

pub struct Sorter {
    directory: ScratchDirectory,
    buffer_bytes: usize,
    buffer: Vec<u8>,
    /// Of the entries in `buffer`.
    offsets: Vec<u32>,
    /// The oldest first.
    runs: Vec<SortedRun>,
    pub entry_count: u64,
    pub byte_count: u64,
}

impl Sorter {
    pub fn new(directory: ScratchDirectory, buffer_bytes: usize) -> Self {
        let (buffer, offsets, runs) = Default::default();
        Self { directory, buffer_bytes, buffer, offsets, runs, entry_count: 0, byte_count: 0 }
    }

    /// `block` has whole entries.
    pub fn push_block(&mut self, block: &[u8]) -> Result<()> {
        self.reserve_bytes(block.len())?;
        self.append_block(block);
        Ok(())
    }

    /// Spills the buffer unless it has room for `byte_count`. After an error, the sorter still has all its entries.
    pub(crate) fn reserve_bytes(&mut self, byte_count: usize) -> Result<()> {
        if !self.buffer.is_empty() && self.buffer.len() + byte_count > self.buffer_bytes {
            self.spill_buffer()?;
        }
        Ok(())
    }

    /// Like `push_block`, but the buffer may exceed `buffer_bytes`.
    pub(crate) fn append_block(&mut self, block: &[u8]) {
        let mut offset = self.buffer.len();
        self.buffer.reserve_exact(self.buffer_bytes.saturating_sub(offset));
        self.buffer.extend_from_slice(block);
        while offset < self.buffer.len() {
            self.offsets.push(offset as u32);
            offset += Entry::decode(&self.buffer[offset..]).bytes.len();
            self.entry_count += 1;
        }
        self.byte_count += block.len() as u64;
    }

    fn create_builder(&self) -> Result<RunBuilder> {
        let (file, block_bytes) = (BlockFile::create(&self.directory, false)?, self.buffer_bytes / 4 / FAN_IN);
        Ok(RunBuilder { file, blocks: Vec::new(), block: Vec::new(), block_bytes: block_bytes.max(1) })
    }

    fn sort_buffer(&mut self) -> impl Iterator<Item = Entry<'_>> {
        let get_entry = |offset: &u32| Entry::decode(&self.buffer[*offset as usize..]);
        self.offsets.sort_by_key(|offset| get_entry(offset).get_sort_key());
        self.offsets.iter().map(get_entry)
    }

    fn spill_buffer(&mut self) -> Result<()> {
        let mut builder = self.create_builder()?;
        self.sort_buffer().try_for_each(|entry| builder.push_entry(entry))?;
        self.runs.push(builder.finish(0)?);
        self.offsets.clear();
        self.buffer.clear();
        while let Some(start) = self.runs.len().checked_sub(FAN_IN)
            && self.runs[start].level == self.runs[self.runs.len() - 1].level
        {
            self.merge_last_runs(start)?;
        }
        Ok(())
    }

    fn merge_last_runs(&mut self, first_index: usize) -> Result<()> {
        let (level, mut builder) = (self.runs[first_index].level + 1, self.create_builder()?);
        let mut entries = SortedEntries::merge_runs(self.runs[first_index..].to_vec(), Bytes::new())?;
        while let Some(entry) = entries.peek_entry() {
            builder.push_entry(entry)?;
            entries.skip_entry()?;
        }
        self.runs.splice(first_index.., [builder.finish(level)?]);
        Ok(())
    }

    /// Like `finish`, but the result keeps only one block in memory.
    pub fn finish_as_single_run(mut self) -> Result<SortedEntries> {
        if !self.buffer.is_empty() {
            self.spill_buffer()?;
        }
        if self.runs.len() > 1 {
            self.merge_last_runs(0)?;
        }
        self.finish()
    }

    pub fn finish(mut self) -> Result<SortedEntries> {
        if !self.buffer.is_empty() {
            self.spill_buffer()?;
        }
        self.finish_without_writes()
    }

    /// Like `finish`, but the entries of the buffer stay in memory.
    pub(crate) fn finish_without_writes(mut self) -> Result<SortedEntries> {
        let mut last_run = Vec::with_capacity(self.buffer.len());
        self.sort_buffer().for_each(|entry| last_run.extend_from_slice(entry.bytes));
        SortedEntries::merge_runs(self.runs, last_run.into())
    }
}

struct RunCursor {
    run: SortedRun,
    /// The rest of the current block.
    entries: Bytes,
    run_index: usize,
}

impl RunCursor {
    /// Returns whether the cursor has an entry.
    fn load_block(&mut self) -> Result<bool> {
        while self.entries.is_empty()
            && let Some((file, block)) = self.run.file.as_ref().zip(self.run.blocks.next())
        {
            self.entries = unpack_block(&file.read_block(block)?)?;
        }
        Ok(!self.entries.is_empty())
    }
}

impl Ord for RunCursor {
    /// The cursor with the next entry is the greatest.
    fn cmp(&self, other: &Self) -> Ordering {
        let [own, other] =
            [self, other].map(|cursor| (Entry::decode(&cursor.entries).get_sort_key(), cursor.run_index));
        other.cmp(&own)
    }
}

impl PartialOrd for RunCursor {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for RunCursor {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for RunCursor {}

pub struct SortedEntries(BinaryHeap<RunCursor>);

impl SortedEntries {
    /// `last_run` has sorted entries that are newer than those of `runs`.
    fn merge_runs(runs: Vec<SortedRun>, last_run: Bytes) -> Result<Self> {
        let (mut cursors, runs) = (BinaryHeap::new(), runs.into_iter().map(|run| (run, Bytes::new())));
        for (run_index, (run, entries)) in runs.chain([(SortedRun::default(), last_run)]).enumerate() {
            let mut cursor = RunCursor { run, entries, run_index };
            if cursor.load_block()? {
                cursors.push(cursor);
            }
        }
        Ok(Self(cursors))
    }

    pub fn peek_entry(&self) -> Option<Entry<'_>> {
        self.0.peek().map(|cursor| Entry::decode(&cursor.entries))
    }

    pub fn skip_entry(&mut self) -> Result<()> {
        let Some(mut cursor) = self.0.peek_mut() else { return Ok(()) };
        let length = Entry::decode(&cursor.entries).bytes.len();
        cursor.entries.advance(length);
        let outcome = cursor.load_block();
        if !matches!(outcome, Ok(true)) {
            PeekMut::pop(cursor);
        }
        outcome.map(drop)
    }
}

#[test]
fn equal_keys_stay_in_file_order_through_several_levels_of_runs() {
    assert!(check_order(Sorter::finish) > 1);
    assert_eq!(check_order(Sorter::finish_as_single_run), 1);
}

/// Returns the number of runs in the result of `finish`.
#[cfg(test)]
fn check_order(finish: fn(Sorter) -> Result<SortedEntries>) -> usize {
    let (mut sorter, mut expected) = (Sorter::new(ScratchDirectory::create_unlimited(), 45), Vec::new());
    for (split_index, row_index) in [2, 0, 1].into_iter().flat_map(|split| (0..5000_u32).map(move |row| (split, row))) {
        let key = (row_index * 7919 % 1000).to_string();
        let entry = super::entries::encode_entry("p", &key, &row_index.to_be_bytes(), split_index);
        sorter.push_block(&entry).unwrap();
        expected.push((key, split_index, row_index, entry));
    }
    assert_eq!((sorter.runs[0].level, sorter.entry_count), (2, 15_000));
    let mut entries = finish(sorter).unwrap();
    let run_count = entries.0.len();
    expected.sort();
    for (.., entry) in expected {
        assert_eq!(entries.peek_entry().unwrap().bytes, entry);
        entries.skip_entry().unwrap();
    }
    assert!(entries.peek_entry().is_none());
    run_count
}

#[test]
fn failed_write_of_a_spill_or_a_merge_loses_no_entry() {
    let mut expected = Vec::from_iter((0..140_u8).map(|index| (index % 7, index)));
    let encode_row = |&(key, index): &(u8, u8)| super::entries::encode_entry("p", &key.to_string(), &[index], 0);
    let blocks = Vec::from_iter(expected.iter().map(encode_row));
    expected.sort();
    for write_count_max in 0..=FAN_IN + 1 {
        let mut sorter = Sorter::new(ScratchDirectory::create_with_write_limit(write_count_max), 45);
        let mut has_failed = false;
        for block in &blocks {
            has_failed |= sorter.reserve_bytes(block.len()).is_err();
            sorter.append_block(block);
        }
        let mut entries = sorter.finish_without_writes().unwrap();
        for row in &expected {
            assert_eq!(entries.peek_entry().unwrap().bytes, encode_row(row), "write_count_max={write_count_max}");
            entries.skip_entry().unwrap();
        }
        assert!(has_failed && entries.peek_entry().is_none());
    }
}
