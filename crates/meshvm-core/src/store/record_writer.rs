//! The one writer of a node's record files: it writes the deltas of checkpoints, merges, and removes files.
//!
//! The driver calls it beside the core's thread. A file is durable before a transaction of the store lists it, and is
//! removed only after a later one has stopped listing it and no view has it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use meshvm_sorted_files::{
    DeltaWriter, Directory, FileList, FileReference, FileSet, FileStore, IncomingFile, MergeStep, Merger, Options,
};
use serde::{Deserialize, Serialize};

use super::record_files::{ReceivedPart, RecordFiles, TableFiles};
use super::{FrozenTable, Key, TableId, ValueRef, keys};
use crate::codec::{decode, encode};
use crate::error::{FatalError, Result};
use crate::io::{StoreSink, StoreView, StoreWrite};

/// Followed by a table id. The value is its `StoredList`. A table without files has none.
const LIST_PREFIX: &[u8] = b"files";
/// The results of merges are committed together, unless they keep this many replaced files from being removed.
const REPLACED_FILE_COUNT_MAX: usize = 64;
/// The same for their size, in units of `Options::file_bytes`.
const REPLACED_SIZE_MAX: u64 = 2;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct StoredList {
    set: FileList,
    received: Vec<FileReference>,
}

impl StoredList {
    fn new(files: Option<&TableFiles>) -> Self {
        files.map_or_else(Self::default, |files| Self {
            set: files.set.to_list(),
            received: files.received.iter().map(|file| file.get_reference()).collect(),
        })
    }
}

fn encode_list_key(table: TableId) -> Key {
    keys::extend(LIST_PREFIX, &table.0.to_be_bytes())
}

pub struct RecordWriter {
    directory: Arc<dyn Directory>,
    pub(super) store: FileStore,
    /// What a start would open.
    committed: RecordFiles,
    /// What the next commit lists.
    pub(super) tables: BTreeMap<TableId, TableFiles>,
    incoming_files: BTreeMap<TableId, IncomingFile>,
    mergers: BTreeMap<TableId, Merger>,
    /// The tables whose requested merge of all deltas has not ended.
    full_merges: BTreeSet<TableId>,
    has_uncommitted_merge: bool,
}

impl RecordWriter {
    /// Opens the files that `view` lists, and verifies their footers. It changes nothing in `directory`.
    pub fn open(directory: Arc<dyn Directory>, options: Options, view: &dyn StoreView) -> Result<Self> {
        let (store, mut tables) = (FileStore::new(directory.clone(), options), BTreeMap::new());
        for entry in view.scan(LIST_PREFIX)? {
            let (key, value) = entry?;
            let Some(id) = key.strip_prefix(LIST_PREFIX).and_then(<[u8]>::first_chunk) else { break };
            let StoredList { set, received } = decode(value)?;
            let received = received.into_iter().map(|file| store.open_file(file)).collect::<Result<_, _>>()?;
            tables.insert(TableId(u32::from_be_bytes(*id)), TableFiles { set: FileSet::open(&store, &set)?, received });
        }
        Ok(Self {
            committed: RecordFiles { tables: tables.clone(), heap_bytes: 0 },
            directory,
            store,
            tables,
            incoming_files: BTreeMap::new(),
            mergers: BTreeMap::new(),
            full_merges: BTreeSet::new(),
            has_uncommitted_merge: false,
        })
    }

    pub fn get_committed_files(&self) -> RecordFiles {
        RecordFiles { heap_bytes: self.store.get_heap_bytes(), ..self.committed.clone() }
    }

    /// Includes the results of merges that are not committed yet.
    pub fn get_current_files(&self) -> RecordFiles {
        RecordFiles { tables: self.tables.clone(), heap_bytes: 0 }
    }

    /// Makes the received files of `table` durable, and its writes of records, as one delta above them.
    pub(crate) fn write_table(&mut self, table: &FrozenTable) -> Result<()> {
        if table.drops_records {
            self.drop_table(table.id);
        }
        table.received_parts.iter().try_for_each(|part| self.write_received_part(table.id, part))?;
        for file in &table.installed_files {
            let files = self.tables.entry(table.id).or_default();
            files.set = files.set.add_file(self.store.copy_file(file)?);
        }
        let mut writes = table.iter_record_writes()?.peekable();
        if writes.peek().is_some() {
            let files = self.tables.entry(table.id).or_default();
            let mut delta = DeltaWriter::new(&self.store, &files.set);
            writes.try_for_each(|(key, value)| delta.push(key, value.map(ValueRef::expect_inline)))?;
            files.set = files.set.apply_edit(&delta.finish()?)?;
        }
        Ok(())
    }

    fn write_received_part(&mut self, table: TableId, part: &ReceivedPart) -> Result<()> {
        let files = self.tables.entry(table).or_default();
        match part {
            ReceivedPart::Bytes(reference, bytes) => {
                let file = self.incoming_files.remove(&table);
                let mut file = file.map_or_else(|| self.store.receive_file(*reference), Ok)?;
                file.append(bytes)?;
                if file.get_offset() < reference.byte_count {
                    self.incoming_files.insert(table, file);
                } else {
                    files.received.push(file.finish()?);
                }
            }
            ReceivedPart::LocalFile(file) => files.received.push(file.clone()),
            ReceivedPart::List(list) => {
                *files = TableFiles { set: FileSet::open(&self.store, list)?, received: Vec::new() };
            }
        }
        Ok(())
    }

    pub(crate) fn drop_table(&mut self, table: TableId) {
        self.tables.remove(&table);
        self.incoming_files.remove(&table);
        self.mergers.remove(&table);
        self.full_merges.remove(&table);
    }

    /// Passes the changed lists to `sink`, then what `write_other_keys` adds, and commits it all.
    pub(crate) fn commit_with(
        &mut self,
        sink: &mut StoreSink<'_>,
        write_other_keys: impl FnOnce(&mut StoreSink<'_>) -> Result<()>,
    ) -> Result<()> {
        for &table in BTreeSet::from_iter(self.tables.keys().chain(self.committed.tables.keys())) {
            let (key, list) = (&encode_list_key(table), StoredList::new(self.tables.get(&table)));
            if list == StoredList::new(self.committed.tables.get(&table)) {
                continue;
            }
            if list == StoredList::default() {
                sink(StoreWrite::Delete { key })?;
            } else {
                sink(StoreWrite::Put { key, value: &encode(&list) })?;
            }
        }
        write_other_keys(sink)?;
        sink(StoreWrite::Commit)?;
        (self.committed.tables, self.has_uncommitted_merge) = (self.tables.clone(), false);
        Ok(())
    }

    /// Commits the results of merges. The records stay the same, so the driver then reports
    /// [`crate::Input::StoreReplaced`].
    pub fn commit_lists(&mut self, sink: &mut StoreSink<'_>) -> Result<()> {
        self.commit_with(sink, |_| Ok(()))
    }

    /// Returns the table with the most deltas among those that need a merge.
    fn select_merge(&self) -> Option<TableId> {
        let new_merger = Merger::new(&self.store);
        let tables = self.tables.iter();
        let tables = tables.filter(|(id, files)| self.mergers.get(id).unwrap_or(&new_merger).has_work(&files.set));
        // An unfinished merge holds memory and disk space, so it yields only to a table with too many deltas.
        let delta_count_max = self.store.get_options().delta_count_max;
        tables
            .max_by_key(|(id, files)| (files.set.get_delta_count().max(delta_count_max), self.mergers.contains_key(id)))
            .map(|(&id, _)| id)
    }

    pub fn has_merge_work(&self) -> bool {
        self.select_merge().is_some()
    }

    /// The most deltas of a table, as a multiple of those that merges leave, rounded up.
    pub fn measure_merge_backlog(&self) -> usize {
        let delta_count = self.tables.values().map(|files| files.set.get_delta_count()).max().unwrap_or(0);
        delta_count.div_ceil(self.store.get_options().delta_count_max)
    }

    /// Merges about `work_bytes` of keys and values, and returns whether that has finished a part of a merge. After an
    /// error, the files and their lists are as before.
    pub fn run_merge_step(&mut self, work_bytes: usize) -> Result<bool> {
        let Some(table) = self.select_merge() else { return Ok(false) };
        let files = self.tables.get_mut(&table).expect("the selected table has files");
        let merger = self.mergers.entry(table).or_insert_with(|| Merger::new(&self.store));
        let MergeStep::Edit(edit) = merger.run_step(&files.set, work_bytes)? else { return Ok(false) };
        files.set = files.set.apply_edit(&edit)?;
        self.has_uncommitted_merge = true;
        if !merger.has_work(&files.set) {
            self.mergers.remove(&table);
            self.full_merges.remove(&table);
        }
        Ok(true)
    }

    /// Whether the driver should call [`Self::commit_lists`] before the next step. Unless `is_urgent`, the results of
    /// several small merges share one commit.
    pub fn needs_commit(&self, is_urgent: bool) -> bool {
        if !self.has_uncommitted_merge {
            return false;
        }
        let current_files = self.list_current_files();
        let replaced_files = self.committed.iter_files().map(|file| file.get_reference());
        let replaced_files = Vec::from_iter(replaced_files.filter(|file| !current_files.contains(file)));
        is_urgent
            || !self.has_merge_work()
            || replaced_files.len() >= REPLACED_FILE_COUNT_MAX
            || replaced_files.iter().map(|file| file.byte_count).sum::<u64>()
                >= REPLACED_SIZE_MAX * self.store.get_options().file_bytes as u64
    }

    fn list_current_files(&self) -> BTreeSet<FileReference> {
        self.tables.values().flat_map(TableFiles::iter_files).map(|file| file.get_reference()).collect()
    }

    /// Makes the following steps merge all deltas, which frees the space of every replaced and deleted record.
    pub fn request_full_merges(&mut self) {
        for (&table, _) in self.tables.iter().filter(|(_, files)| files.set.get_delta_count() > 0) {
            self.mergers.entry(table).or_insert_with(|| Merger::new(&self.store)).request_full_merge();
            self.full_merges.insert(table);
        }
    }

    pub fn has_unfinished_full_merge(&self) -> bool {
        !self.full_merges.is_empty()
    }

    /// Drops the unfinished work, so that its files can be removed.
    pub fn abandon_merges(&mut self) {
        self.mergers.clear();
        self.full_merges.clear();
    }

    /// Removes the files that nothing uses, and returns whether a later call may find more without another commit.
    pub fn remove_unused_files(&self) -> Result<bool> {
        self.store.remove_unreferenced_files()?;
        Ok(self.directory.list_files()?.len() > self.list_current_files().len() + self.incoming_files.len())
    }
}

impl From<meshvm_sorted_files::Error> for FatalError {
    fn from(error: meshvm_sorted_files::Error) -> Self {
        match error {
            meshvm_sorted_files::Error::Damaged { .. } => Self::Damaged(error.to_string()),
            meshvm_sorted_files::Error::InvalidInput(_) => Self::ViolatedInvariant(error.to_string()),
            _ => Self::Io(io::Error::from(error)),
        }
    }
}
