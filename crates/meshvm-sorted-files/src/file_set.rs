//! The files of one shard, and reads of their records.

use std::iter;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::block::{Kind, Record};
use crate::cursor::Cursor;
use crate::error::{FileRange, Result};
use crate::file::{FileReference, ReadBuffer, ReadMode, SortedFile};
use crate::file_store::FileStore;
use crate::filter::hash_key;

use crate::run::Run;
use crate::run_cursor::ScanScope;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeltaHeader {
    /// Changes when the delta gains a file, or the base does. Initially it is the `content_id` of the set.
    pub id: u128,
    /// An estimate of the bytes in older runs that a merge would free.
    pub obsolete_bytes: u64,
    /// Whether a part of the base already has this delta's changes.
    pub is_partly_merged: bool,
}

#[derive(Clone, PartialEq)]
pub(crate) struct Delta {
    pub header: DeltaHeader,
    pub run: Run,
}

/// The serializable form of a [`FileSet`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileList {
    content_id: u128,
    base: Vec<FileReference>,
    deltas: Vec<(DeltaHeader, Vec<FileReference>)>,
}

impl FileList {
    /// A file can occur more than once.
    pub fn iter_files(&self) -> impl Iterator<Item = FileReference> {
        self.base.iter().chain(self.deltas.iter().flat_map(|(_, files)| files)).copied()
    }
}

/// An immutable view of a shard's records. A clone is cheap, and keeps the files from being removed.
#[derive(Clone, Default)]
pub struct FileSet {
    /// A hash of the runs that have been added. Merges keep it, so sets with equal ids have equal records.
    pub(crate) content_id: u128,
    pub(crate) base: Run,
    /// The oldest first.
    pub(crate) deltas: Arc<[Delta]>,
}

impl FileSet {
    /// Reads and verifies the footer of each file.
    pub fn open(store: &FileStore, list: &FileList) -> Result<Self> {
        let deltas =
            list.deltas.iter().map(|(header, files)| Ok(Delta { header: *header, run: Run::open(store, files)? }));
        let deltas = deltas.collect::<Result<_>>()?;
        Ok(Self { content_id: list.content_id, base: Run::open(store, &list.base)?, deltas })
    }

    pub fn to_list(&self) -> FileList {
        let deltas = self.deltas.iter().map(|delta| (delta.header, delta.run.list_references())).collect();
        FileList { content_id: self.content_id, base: self.base.list_references(), deltas }
    }

    /// The oldest first.
    pub fn iter_runs(&self) -> impl DoubleEndedIterator<Item = &Run> {
        iter::once(&self.base).chain(self.deltas.iter().map(|delta| &delta.run))
    }

    /// In the order of [`FileList::iter_files`].
    pub fn iter_files(&self) -> impl Iterator<Item = &Arc<SortedFile>> {
        self.iter_runs().flat_map(Run::get_files)
    }

    pub fn get_byte_count(&self) -> u64 {
        self.iter_runs().map(Run::get_byte_count).sum()
    }

    pub fn get_delta_count(&self) -> usize {
        self.deltas.len()
    }

    /// An upper bound of the number of records, which is exact without deltas.
    pub fn count_puts(&self) -> u64 {
        self.iter_files().map(|file| file.put_count).sum()
    }

    /// Yields the blocks that may have an entry for `key`, the newest first.
    #[inline]
    fn iter_candidate_blocks(&self, key: &[u8]) -> impl Iterator<Item = (&SortedFile, usize)> {
        let hash = hash_key(key);
        self.iter_runs().rev().filter_map(move |run| {
            let file = run.get_covering_file(key)?;
            let is_filtered = !file.may_contain(hash);
            if is_filtered && !file.has_range_tombstone(0..file.index.get_block_count()) {
                return None;
            }
            let block_index = file.index.find_block(key);
            let is_excluded = is_filtered && !file.has_range_tombstone(block_index..block_index + 1)
                || file.get_large_key(block_index).is_some_and(|large_key| large_key != key);
            (!is_excluded).then_some((file, block_index))
        })
    }

    pub fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Record>> {
        for (file, block_index) in self.iter_candidate_blocks(key) {
            let block = file.load_block(block_index, mode)?;
            if let Some(index) = block.find_covering_entry(key) {
                return Ok((block.get_kind(index) == Kind::Put).then_some(Record { block, index }));
            }
        }
        Ok(None)
    }

    /// Fails with [`crate::Error::NotResident`] if a non-blocking [`Self::get`] would. It does not decode the oldest
    /// block that may have `key`, which is most of the cost of that read.
    pub fn check_residency(&self, key: &[u8]) -> Result<()> {
        let mut blocks = self.iter_candidate_blocks(key).peekable();
        while let Some((file, index)) = blocks.next() {
            if blocks.peek().is_none() && file.get_cached_block(index, ReadMode::NonBlocking).is_none() {
                return file.read_blocks(index..index + 1, ReadMode::NonBlocking, &mut ReadBuffer::default());
            }
            if file.load_block(index, ReadMode::NonBlocking)?.find_covering_entry(key).is_some() {
                break;
            }
        }
        Ok(())
    }

    /// Yields the records whose keys start with `prefix` and are not less than `first_key`. If `prefix` includes a
    /// partition's name, the filters apply, and only the partition's blocks are read.
    pub fn scan(&self, prefix: &[u8], first_key: &[u8], mode: ReadMode) -> Cursor {
        Cursor::new(self.iter_runs(), first_key.max(prefix), ScanScope::from_prefix(prefix, mode))
    }

    /// Returns the ranges to load before a [`Self::scan`] of `record_bytes_max` of keys and values. It decodes nothing,
    /// so a scan that passes deleted records may still need other ranges.
    pub fn find_missing_ranges(
        &self,
        prefix: &[u8],
        first_key: &[u8],
        record_bytes_max: usize,
    ) -> Result<Vec<FileRange>> {
        let (scope, mut ranges) = (ScanScope::from_prefix(prefix, ReadMode::NonBlocking), Vec::new());
        self.iter_runs()
            .try_for_each(|run| scope.probe_reads(run, first_key.max(prefix), record_bytes_max, &mut ranges))?;
        Ok(ranges)
    }

    /// Yields the records from `first_key` up to `end_key`, exclusively.
    pub fn scan_range(&self, first_key: &[u8], end_key: Option<&[u8]>, mode: ReadMode) -> Cursor {
        scan_runs(self.iter_runs(), first_key, end_key, mode)
    }
}

/// Yields the records from `first_key` up to `end_key`, exclusively, of runs that have only `files` there, the oldest first.
pub fn scan_files(files: &[Arc<SortedFile>], first_key: &[u8], end_key: &[u8]) -> Cursor {
    let runs = Vec::from_iter(files.iter().map(|file| Run { files: [file.clone()].into() }));
    scan_runs(runs.iter(), first_key, Some(end_key), ReadMode::Background)
}

pub(crate) fn scan_runs<'a>(
    runs: impl Iterator<Item = &'a Run>,
    first_key: &[u8],
    end_key: Option<&[u8]>,
    mode: ReadMode,
) -> Cursor {
    let scope = ScanScope { end_key: end_key.map(<[u8]>::to_vec), partition_hash: None, mode, read_ahead_bytes: 0 };
    Cursor::new(runs, first_key, scope)
}
