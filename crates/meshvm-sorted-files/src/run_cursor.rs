//! A position among the entries of one run.

use std::ops::Range;
use std::sync::Arc;

use crate::block::{Block, Kind};
use crate::error::{Error, FileRange, Result};
use crate::file::{ReadBuffer, ReadMode, SortedFile};
use crate::filter::hash_key;
use crate::keys::{compute_prefix_end, get_partition_prefix};
use crate::run::Run;

const READ_AHEAD_GROWTH_MAX: usize = 16;
/// A scan caches only its first blocks of each run, so that a long one does not empty the cache.
const CACHED_BLOCK_COUNT_MAX: usize = 4;

/// What the run cursors of one scan share.
pub(crate) struct ScanScope {
    /// Exclusive.
    pub end_key: Option<Vec<u8>>,
    /// Present if all keys of the scan are in one partition.
    pub partition_hash: Option<u64>,
    pub mode: ReadMode,
    /// The least size of a read.
    pub read_ahead_bytes: usize,
}

impl ScanScope {
    pub(crate) fn from_prefix(prefix: &[u8], mode: ReadMode) -> Self {
        let (end_key, partition_hash) = (compute_prefix_end(prefix), get_partition_prefix(prefix).map(hash_key));
        Self { end_key, partition_hash, mode, read_ahead_bytes: 0 }
    }

    #[inline]
    fn is_after_end(&self, key: &[u8]) -> bool {
        self.end_key.as_deref().is_some_and(|end_key| key >= end_key)
    }

    /// Returns the first file from `file_index` on that can have `key` or a greater key of the scope, and its blocks that can.
    fn find_blocks(&self, run: &Run, file_index: usize, key: &[u8]) -> Option<(usize, Range<usize>)> {
        let files = run.files.iter().enumerate().skip(file_index);
        files.take_while(|(_, file)| !self.is_after_end(key.max(&file.first_key))).find_map(|(file_index, file)| {
            let block_count = file.index.get_block_count();
            let is_filtered = self.partition_hash.is_some_and(|hash| !file.may_contain(hash));
            if is_filtered && !file.has_range_tombstone(0..block_count) {
                return None;
            }
            let start = file.index.find_block(key);
            let end = self.end_key.as_ref().map_or(block_count, |end_key| file.index.find_end_block(start, end_key));
            (!is_filtered || file.has_range_tombstone(start..end)).then_some((file_index, start..end))
        })
    }

    /// Returns the first of `blocks`, with those that one read takes along, and grows `read_ahead_factor`.
    fn plan_read(&self, file: &SortedFile, blocks: Range<usize>, read_ahead_factor: &mut usize) -> Range<usize> {
        let length = *read_ahead_factor * file.get_store().get_options().read_ahead_bytes;
        *read_ahead_factor = (2 * *read_ahead_factor).min(READ_AHEAD_GROWTH_MAX);
        let end_offset = file.index.get_offset(blocks.start).saturating_add(length.max(self.read_ahead_bytes));
        if file.index.get_offset(blocks.end) <= end_offset {
            return blocks;
        }
        blocks.start..file.index.count_blocks_before(end_offset).max(blocks.start + 1)
    }

    /// Tries the reads that a cursor would make for `record_bytes_max` of `run` from `key` on, and appends the ranges that are not resident to `output`.
    pub(crate) fn probe_reads(
        &self,
        run: &Run,
        key: &[u8],
        record_bytes_max: usize,
        output: &mut Vec<FileRange>,
    ) -> Result<()> {
        let (mut next_file, mut read_ahead_factor, mut record_bytes) = (run.find_file(key), 1, 0);
        let mut buffer = ReadBuffer::default();
        while let Some((file_index, mut blocks)) = self.find_blocks(run, next_file, key) {
            let file = &run.files[file_index];
            while !blocks.is_empty() {
                let read = self.plan_read(file, blocks.clone(), &mut read_ahead_factor);
                match file.read_blocks(read.clone(), ReadMode::NonBlocking, &mut buffer) {
                    Err(Error::NotResident(ranges)) => output.extend(ranges),
                    result => result?,
                }
                let least_bytes = read.len() * file.get_store().get_options().block_bytes * 2 / 3;
                record_bytes += least_bytes.max(file.index.get_byte_range(read.clone()).len());
                if record_bytes > record_bytes_max {
                    return Ok(());
                }
                blocks.start = read.end;
            }
            next_file = file_index + 1;
        }
        Ok(())
    }
}

pub(crate) struct RunCursor {
    run: Run,
    /// A newer run has a higher rank.
    pub rank: usize,
    file_index: usize,
    block_index: usize,
    /// The index after the file's last block in the scope.
    end_block: usize,
    /// `None` before the first seek and after the last entry.
    block: Option<Arc<Block>>,
    pub entry_index: usize,
    buffer: ReadBuffer,
    read_ahead_factor: usize,
    pub decoded_block_count: usize,
}

impl RunCursor {
    pub(crate) fn new(run: Run, rank: usize) -> Self {
        Self {
            run,
            rank,
            file_index: 0,
            block_index: 0,
            end_block: 0,
            block: None,
            entry_index: 0,
            buffer: ReadBuffer::default(),
            read_ahead_factor: 1,
            decoded_block_count: 0,
        }
    }

    #[inline]
    pub(crate) fn has_entry(&self) -> bool {
        self.block.is_some()
    }

    #[inline]
    pub(crate) fn get_block(&self) -> &Arc<Block> {
        self.block.as_ref().expect("the cursor is at an entry")
    }

    #[inline]
    pub(crate) fn get_key(&self) -> &[u8] {
        self.get_block().get_key(self.entry_index)
    }

    #[inline]
    pub(crate) fn get_value(&self) -> &[u8] {
        self.get_block().get_value(self.entry_index)
    }

    #[inline]
    pub(crate) fn get_kind(&self) -> Kind {
        self.get_block().get_kind(self.entry_index)
    }

    /// Moves forward to the first entry that is not before `key`. Must not be called after the last entry.
    pub(crate) fn seek(&mut self, key: &[u8], scope: &ScanScope) -> Result<()> {
        match &self.block {
            Some(block) if !block.is_before(self.entry_index, key) => return Ok(()),
            Some(block) if !block.is_before(block.get_entry_count() - 1, key) => {}
            _ => self.enter_file(self.run.find_file(key), key, scope)?,
        }
        let Some(block) = &self.block else { return Ok(()) };
        self.entry_index = block.find_entry(self.entry_index, key);
        self.settle(scope)
    }

    #[inline]
    pub(crate) fn advance(&mut self, scope: &ScanScope) -> Result<()> {
        self.entry_index += 1;
        self.settle(scope)
    }

    /// Leaves a block after its last entry, and ends the scan at the end of the scope.
    #[inline]
    fn settle(&mut self, scope: &ScanScope) -> Result<()> {
        if self.entry_index == self.get_block().get_entry_count() {
            if self.block_index + 1 < self.end_block {
                self.enter_block(self.block_index + 1, scope)?;
            } else {
                self.enter_file(self.file_index + 1, &[], scope)?;
            }
        }
        if self.block_index + 1 == self.end_block && self.has_entry() && scope.is_after_end(self.get_key()) {
            self.block = None;
        }
        Ok(())
    }

    /// Moves to the first block that can have `key` or a greater key of the scope, in the files from `file_index` on.
    fn enter_file(&mut self, file_index: usize, key: &[u8], scope: &ScanScope) -> Result<()> {
        let previous_block = self.block.take();
        let Some((file_index, blocks)) = scope.find_blocks(&self.run, file_index, key) else { return Ok(()) };
        self.end_block = blocks.end;
        if file_index != self.file_index {
            (self.file_index, self.buffer.blocks) = (file_index, 0..0);
        } else if previous_block.is_some() && blocks.start == self.block_index {
            self.block = previous_block;
            return Ok(());
        } else if blocks.start > self.buffer.blocks.end {
            self.read_ahead_factor = 1;
        }
        self.enter_block(blocks.start, scope)
    }

    fn enter_block(&mut self, block_index: usize, scope: &ScanScope) -> Result<()> {
        (self.block_index, self.entry_index, self.block) = (block_index, 0, None);
        match self.run.files[self.file_index].get_large_key(block_index) {
            Some(key) => self.block = Some(Arc::new(Block::create_unread(key))),
            None => self.read_block(scope)?,
        }
        Ok(())
    }

    /// Turns an [`Kind::UnreadPut`] into a [`Kind::Put`].
    pub(crate) fn read_block(&mut self, scope: &ScanScope) -> Result<()> {
        let (file, index) = (&self.run.files[self.file_index], self.block_index);
        let is_cacheable = self.decoded_block_count < CACHED_BLOCK_COUNT_MAX;
        self.decoded_block_count += 1;
        if is_cacheable && let Some(block) = file.get_cached_block(index, scope.mode) {
            self.block = Some(block);
            return Ok(());
        }
        if !self.buffer.blocks.contains(&index) {
            let blocks = scope.plan_read(file, index..self.end_block, &mut self.read_ahead_factor);
            file.read_blocks(blocks, scope.mode, &mut self.buffer)?;
        }
        let block = file.decode_block(index, &self.buffer)?;
        if is_cacheable {
            file.cache_block(index, &block, scope.mode);
        }
        self.block = Some(block);
        Ok(())
    }
}
