//! The record files of all tables as one commit lists them, and the files of a snapshot on their way to the disk.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use meshvm_sorted_files::{FileList, FileReference, FileSet, SortedFile};

use super::TableId;
use crate::io::StoreView;

/// Everything that one commit of the store holds.
#[derive(Clone)]
pub struct StoreState {
    pub view: Rc<dyn StoreView>,
    pub record_files: RecordFiles,
}

/// Keeps its files from being removed. It may move between threads.
#[derive(Clone, Default)]
pub struct RecordFiles {
    pub(super) tables: BTreeMap<TableId, TableFiles>,
    /// The memory of the files' indexes, filters and dictionaries, and of the cache of blocks.
    pub heap_bytes: usize,
}

impl RecordFiles {
    pub fn iter_files(&self) -> impl Iterator<Item = &Arc<SortedFile>> {
        self.tables.values().flat_map(TableFiles::iter_files)
    }

    pub fn get_byte_count(&self) -> u64 {
        self.iter_files().map(|file| file.get_reference().byte_count).sum()
    }

    /// The most deltas that any table has.
    pub fn get_delta_count_max(&self) -> usize {
        self.tables.values().map(|files| files.set.get_delta_count()).max().unwrap_or(0)
    }

    pub(crate) fn iter_table_files(&self, table: TableId) -> impl Iterator<Item = &Arc<SortedFile>> {
        self.tables.get(&table).into_iter().flat_map(TableFiles::iter_files)
    }
}

#[derive(Clone, Default)]
pub(super) struct TableFiles {
    pub set: FileSet,
    /// The complete files of a snapshot whose other files are still to come.
    pub received: Vec<Arc<SortedFile>>,
}

impl TableFiles {
    pub(super) fn iter_files(&self) -> impl Iterator<Item = &Arc<SortedFile>> {
        self.set.iter_files().chain(&self.received)
    }
}

/// A step in the copy of another replica's files, which waits for the next checkpoint as a write does.
#[derive(Clone)]
pub(crate) enum ReceivedPart {
    /// The next bytes of this file.
    Bytes(FileReference, Bytes),
    /// This node has the file already.
    LocalFile(Arc<SortedFile>),
    /// All files of the list have arrived, and become the table's records, below all its writes.
    List(FileList),
}

impl ReceivedPart {
    pub(super) fn measure_bytes(&self) -> usize {
        size_of::<Self>() + if let Self::Bytes(_, bytes) = self { bytes.len() } else { 0 }
    }
}

/// Splits the concatenation of a list's files into parts, and skips the files that this node has.
pub(crate) struct FileReceiver {
    /// `None` once it has been passed on.
    list: Option<FileList>,
    /// The files that are not complete, each with its local copy.
    remaining_files: VecDeque<(FileReference, Option<Arc<SortedFile>>)>,
    /// In the concatenation: the start of the first remaining file, and the next byte that is needed.
    file_start: u64,
    offset: u64,
}

impl FileReceiver {
    pub(crate) fn new<'a>(list: FileList, local_files: impl Iterator<Item = &'a Arc<SortedFile>>) -> Self {
        let local_files: BTreeMap<_, _> = local_files.map(|file| (file.get_reference(), file)).collect();
        let find_copy = |reference| (reference, local_files.get(&reference).map(|&file| file.clone()));
        Self { remaining_files: list.iter_files().map(find_copy).collect(), list: Some(list), file_start: 0, offset: 0 }
    }

    pub(crate) fn get_offset(&self) -> u64 {
        self.offset
    }

    /// What the disk has yet to take.
    pub(crate) fn measure_missing_bytes(&self) -> u64 {
        let missing_files = self.remaining_files.iter().filter(|(_, local_file)| local_file.is_none());
        let byte_count: u64 = missing_files.map(|(reference, _)| reference.byte_count).sum();
        byte_count.saturating_sub(self.offset - self.file_start)
    }

    /// Takes the `bytes` at [`Self::get_offset`], and returns the parts that follow the earlier ones.
    pub(crate) fn receive_bytes(&mut self, mut bytes: Bytes) -> Vec<ReceivedPart> {
        let mut parts = Vec::new();
        while let Some((reference, local_file)) = self.remaining_files.front_mut() {
            let file_end = self.file_start + reference.byte_count;
            let file_bytes = bytes.split_to(bytes.len().min((file_end - self.offset) as usize));
            if let Some(file) = local_file.take() {
                self.offset = file_end;
                parts.push(ReceivedPart::LocalFile(file));
            } else if !file_bytes.is_empty() {
                self.offset += file_bytes.len() as u64;
                parts.push(ReceivedPart::Bytes(*reference, file_bytes));
            }
            if self.offset < file_end {
                return parts;
            }
            self.file_start = file_end;
            self.remaining_files.pop_front();
        }
        parts.extend(self.list.take().map(ReceivedPart::List));
        parts
    }
}
