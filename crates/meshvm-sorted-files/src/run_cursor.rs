//! A position among the entries of one run.

use std::sync::Arc;

use crate::block::{Block, Kind};
use crate::error::Result;
use crate::file::{ReadBuffer, ReadMode};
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
    #[inline]
    fn is_after_end(&self, key: &[u8]) -> bool {
        self.end_key.as_deref().is_some_and(|end_key| key >= end_key)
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
        for (file_index, file) in self.run.files.iter().enumerate().skip(file_index) {
            if scope.is_after_end(key.max(&file.first_key)) {
                break;
            }
            let block_count = file.index.get_block_count();
            let is_filtered = scope.partition_hash.is_some_and(|hash| !file.may_contain(hash));
            if is_filtered && !file.has_range_tombstone(0..block_count) {
                continue;
            }
            let start = file.index.find_block(key);
            let end = scope.end_key.as_ref().map_or(block_count, |end_key| file.index.find_end_block(start, end_key));
            if is_filtered && !file.has_range_tombstone(start..end) {
                continue;
            }
            self.end_block = end;
            if file_index != self.file_index {
                (self.file_index, self.buffer.blocks) = (file_index, 0..0);
            } else if previous_block.is_some() && start == self.block_index {
                self.block = previous_block;
                return Ok(());
            } else if start > self.buffer.blocks.end {
                self.read_ahead_factor = 1;
            }
            return self.enter_block(start, scope);
        }
        Ok(())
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
            let length = self.read_ahead_factor * file.get_store().get_options().read_ahead_bytes;
            let end_offset = file.index.get_offset(index).saturating_add(length.max(scope.read_ahead_bytes));
            let end = if file.index.get_offset(self.end_block) <= end_offset {
                self.end_block
            } else {
                file.index.count_blocks_before(end_offset).max(index + 1)
            };
            file.read_blocks(index..end, scope.mode, &mut self.buffer)?;
            self.read_ahead_factor = (2 * self.read_ahead_factor).min(READ_AHEAD_GROWTH_MAX);
        }
        let block = file.decode_block(index, &self.buffer)?;
        if is_cacheable {
            file.cache_block(index, &block, scope.mode);
        }
        self.block = Some(block);
        Ok(())
    }
}
