//! One shard's layers of memtables over the store.

use std::mem;
use std::ops::ControlFlow;
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use meshvm_sorted_files::{FileSet, SortedFile};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::checkpoint_size::{CheckpointSize, PendingWrite, measure_writes};
use super::installed_files::{find_hidden_records, iter_overlapping_keys};
use super::memtable::SLOT_OVERHEAD_BYTES;
use super::recent_links::RecentLinks;
use super::stored_table::StoredTable;
use super::writes::{DeferredWrites, encode_write, encode_writes, visit_writes};
use super::{
    GapCache, Key, LinkId, LoggedValue, Memtable, ReceivedPart, Slice, StoreState, TableReader, Value, ValueRef, keys,
};
use crate::error::Result;
use crate::io::{LoadSequence, LogPosition, LogReader};
use crate::token::AttemptId;

/// Prefixes a table's keys in the node's store. A snapshot is installed under a new id, next to the old table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TableId(pub u32);

impl TableId {
    pub(super) const PREFIX_BYTES: usize = 1 + size_of::<u32>();

    pub(crate) fn build_store_key(self, key: &[u8]) -> SmallVec<[u8; 128]> {
        let mut store_key = SmallVec::from_slice(b"t");
        store_key.extend_from_slice(&self.0.to_be_bytes());
        store_key.extend_from_slice(key);
        store_key
    }

    /// Inverts [`Self::build_store_key`].
    pub(super) fn split_store_key(store_key: &[u8]) -> Option<(Self, &[u8])> {
        let (id, key) = store_key.strip_prefix(b"t")?.split_first_chunk()?;
        Some((Self(u32::from_be_bytes(*id)), key))
    }
}

/// What one checkpoint writes of one table.
pub(crate) struct FrozenTable {
    pub id: TableId,
    /// Older than `memtable`.
    pub(super) received_parts: Vec<ReceivedPart>,
    /// Newer than `received_parts`, and below `memtable`.
    pub(super) installed_files: Vec<Arc<SortedFile>>,
    memtable: Memtable,
    /// Newer than `memtable`.
    deferred_writes: DeferredWrites,
}

impl FrozenTable {
    /// Returns the last write of each record, in key order.
    pub(crate) fn iter_record_writes(&self) -> Result<impl Iterator<Item = Write<'_>>> {
        Ok(merge_record_writes(self.memtable.iter_from(&[]), self.deferred_writes.sort_writes()?))
    }

    pub(crate) fn iter_other_writes(&self) -> impl Iterator<Item = Write<'_>> {
        self.memtable.iter_from(&keys::get_record_end())
    }
}

/// A key with its value, or with `None` if it is deleted.
type Write<'a> = (&'a [u8], Option<ValueRef<'a>>);

fn merge_record_writes<'a>(
    older: impl Iterator<Item = Write<'a>>,
    newer: impl Iterator<Item = Write<'a>>,
) -> impl Iterator<Item = Write<'a>> {
    let writes = older.merge_join_by(newer, |older, newer| older.0.cmp(newer.0)).map(EitherOrBoth::into_right);
    writes.take_while(|(key, _)| keys::is_record(key))
}

/// A clone is a consistent snapshot, provided that the log from `first_log_position` is kept.
#[derive(Clone)]
pub(crate) struct Table {
    pub id: TableId,
    pub active: Memtable,
    /// Only a leader reads records. Other replicas just append their writes here, which is several times cheaper,
    /// and sort them in the checkpoint's thread, or in `index_records`.
    deferred_writes: Option<DeferredWrites>,
    deferred_write_count: usize,
    /// The puts of `apply_writes` that await a checkpoint, without records. Each may lie between two stored keys.
    pub scattered_put_count: u64,
    /// They follow all other links, and `read` does not see them until `index_links`.
    recent_links: RecentLinks,
    /// By attempt and stop index. Most footprints are deleted before anything reads them, so they enter `active` only
    /// in `index_footprints`.
    deferred_footprints: FxHashMap<(AttemptId, u32), Value>,
    /// What the checkpoint in progress is writing.
    frozen: Option<Arc<FrozenTable>>,
    /// The deferred writes of `frozen` are in `active` too.
    is_frozen_indexed: bool,
    stored: StoredTable,
    /// The files of a snapshot that the next checkpoint writes.
    received_parts: Vec<ReceivedPart>,
    /// The same for the files of log entries. `stored` has them too, and those of `frozen`.
    installed_files: Vec<Arc<SortedFile>>,
    /// The size of both.
    received_bytes: usize,
    /// Records are written only by `apply_writes` and `install_file`, which keep this valid. It is empty while they are deferred.
    gaps: GapCache,
}

impl Table {
    /// The records cannot be read until `index_records`.
    pub(crate) fn new(id: TableId, store: &StoreState) -> Self {
        Self {
            id,
            active: Memtable::default(),
            deferred_writes: Some(DeferredWrites::default()),
            deferred_write_count: 0,
            scattered_put_count: 0,
            recent_links: RecentLinks::default(),
            deferred_footprints: FxHashMap::default(),
            frozen: None,
            is_frozen_indexed: false,
            stored: StoredTable::new(id, store),
            received_parts: Vec::new(),
            installed_files: Vec::new(),
            received_bytes: 0,
            gaps: GapCache::default(),
        }
    }

    pub(crate) fn apply_writes(&mut self, Slice(writes): Slice<'_>) -> Result<()> {
        visit_writes(writes, |key, value| {
            if value.is_some() {
                self.gaps.record_put(key);
                self.scattered_put_count += u64::from(!keys::is_record(key));
            }
            match &mut self.deferred_writes {
                Some(deferred_writes) if keys::is_record(key) => {
                    deferred_writes.append_writes(|buffer| encode_write(key, value, buffer));
                    self.deferred_write_count += 1;
                }
                _ => self.active.write(key, value),
            }
        })
    }

    /// Like `apply_writes`, for `writes` that has only records.
    pub(crate) fn apply_record_writes(&mut self, writes: Slice<'_>) -> Result<()> {
        let Some(deferred_writes) = &mut self.deferred_writes else { return self.apply_writes(writes) };
        deferred_writes.append_writes(|buffer| buffer.extend_from_slice(writes.0));
        visit_writes(writes.0, |_, _| self.deferred_write_count += 1)
    }

    /// Writes all records of `file`, which is in memory.
    pub(crate) fn install_file(&mut self, file: Arc<SortedFile>) -> Result<()> {
        let mut written_keys = Vec::from_iter(iter_overlapping_keys(self.iter_memtables(), &file));
        for writes in self.frozen.iter().map(|frozen| &frozen.deferred_writes).chain(&self.deferred_writes) {
            writes.visit_writes(|key, _| written_keys.push(key))?;
        }
        let hidden_records = find_hidden_records(&file, written_keys.into_iter())?;
        self.apply_writes(encode_writes(&hidden_records, &mut Vec::new()))?;
        self.stored.records = self.stored.records.add_file(file.clone());
        self.received_bytes += file.get_reference().byte_count as usize;
        self.installed_files.push(file);
        self.gaps = GapCache::default();
        Ok(())
    }

    /// The link is visible after `finish_entry`.
    pub(crate) fn insert_link(&mut self, link: LinkId, value: Value) {
        self.recent_links.push_link(link, value);
    }

    /// Must follow the commands of each entry.
    pub(crate) fn finish_entry(&mut self) {
        self.recent_links.finish_entry();
    }

    pub(crate) fn delete_link(&mut self, link: LinkId) {
        if !self.recent_links.delete_link(link) {
            self.active.delete(keys::encode_link(link));
        }
    }

    pub(crate) fn get_link(&self, link: LinkId) -> Result<Option<ValueRef<'_>>> {
        match self.recent_links.get_link(link) {
            Some(value) => Ok(Some(value.to_ref())),
            None => self.read().get(&keys::encode_link(link)),
        }
    }

    /// Like `prefetch_value`, for a link.
    pub(crate) fn prefetch_link(&self, link: LinkId, log: &dyn LogReader) -> Option<LoadSequence> {
        match self.recent_links.get_link(link) {
            Some(value) => value.to_ref().prefetch(log),
            None => self.prefetch_value(&keys::encode_link(link), log),
        }
    }

    /// Visits, in order, the links that are not less than `first_link`.
    pub(crate) fn scan_links(
        &self,
        first_link: LinkId,
        mut visit: impl FnMut(LinkId) -> ControlFlow<()>,
    ) -> Result<()> {
        let mut flow = ControlFlow::Continue(());
        self.read().scan_keys(&keys::get_link_prefix(), &keys::encode_link(first_link), |key, _| {
            flow = keys::decode_link(key).map_or(flow, &mut visit);
            Ok(flow)
        })?;
        if flow.is_continue() {
            _ = self.recent_links.iter_from(first_link).try_for_each(|(link, _)| visit(link));
        }
        Ok(())
    }

    /// Gives the links so far their keys. Must precede the reads of a snapshot.
    pub(crate) fn index_links(&mut self) {
        self.index_old_links(0, 0);
    }

    /// Like `index_links`, except for at most `count_max` of the last links, which the log holds from `first_position` on.
    /// Lists those. Must precede a checkpoint.
    pub(crate) fn index_old_links(&mut self, first_position: LogPosition, count_max: usize) -> Vec<(Key, LoggedValue)> {
        let get_late_value = |value: &Value| match value {
            Value::Logged(value) => Some(*value).filter(|value| value.slice.position >= first_position),
            Value::Inline(_) => None,
        };
        for (link, value) in self.recent_links.take_first_links(count_max, |value| get_late_value(value).is_some()) {
            self.active.insert_new(keys::encode_link(link), value);
        }
        let links = self.recent_links.iter_from(LinkId::default());
        links.filter_map(|(link, value)| Some((keys::encode_link(link), get_late_value(value)?))).collect()
    }

    pub(crate) fn insert_footprint(&mut self, attempt: AttemptId, stop_index: u32, value: Value) {
        self.deferred_footprints.insert((attempt, stop_index), value);
    }

    pub(crate) fn delete_footprint(&mut self, attempt: AttemptId, stop_index: u32) {
        if self.deferred_footprints.remove(&(attempt, stop_index)).is_none() {
            self.active.delete(keys::encode_footprint(attempt, stop_index));
        }
    }

    /// Makes the footprints so far readable. Must precede a checkpoint.
    pub(crate) fn index_footprints(&mut self) {
        for ((attempt, stop_index), value) in mem::take(&mut self.deferred_footprints) {
            self.active.insert_new(keys::encode_footprint(attempt, stop_index), value);
        }
    }

    /// Makes the footprints so far readable, and the records until `defer_records`.
    pub(crate) fn index_records(&mut self) -> Result<()> {
        self.index_footprints();
        let was_indexed = mem::replace(&mut self.is_frozen_indexed, true);
        if let Some(frozen) = self.frozen.as_ref().filter(|_| !was_indexed) {
            frozen.deferred_writes.visit_writes(|key, value| self.active.write(key, value))?;
        }
        self.deferred_write_count = 0;
        self.deferred_writes.take().unwrap_or_default().visit_writes(|key, value| self.active.write(key, value))
    }

    pub(crate) fn defer_records(&mut self) {
        self.deferred_writes.get_or_insert_default();
        self.gaps = GapCache::default();
    }

    /// The memory that the next checkpoint would free. Deferred writes count as much as after `index_records`.
    pub(crate) fn active_bytes(&self) -> usize {
        let footprint_bytes = self.deferred_footprints.len() * 2 * size_of::<((AttemptId, u32), Value)>();
        let link_bytes = self.recent_links.memory_bytes();
        let write_bytes = self.deferred_writes.as_ref().map_or(0, |writes| writes.byte_count)
            + self.deferred_write_count * SLOT_OVERHEAD_BYTES;
        self.active.memory_bytes() + footprint_bytes + link_bytes + write_bytes + self.received_bytes
    }

    /// About the number of deletions that the next checkpoint would write. It takes linear time.
    pub(crate) fn count_tombstones(&self) -> usize {
        let mut count = self.active.iter_from(&[]).filter(|(_, value)| value.is_none()).count();
        // A checkpoint reports malformed writes.
        if let Some(writes) = &self.deferred_writes {
            let _ = writes.visit_writes(|_, value| count += usize::from(value.is_none()));
        }
        count
    }

    /// Bounds what a checkpoint of all writes takes. `is_stored` says whether the store's manifest has this table. It takes
    /// linear time.
    pub(crate) fn measure_checkpoint(&self, is_stored: bool, page_bytes: u64) -> CheckpointSize {
        let link_key = keys::encode_link(LinkId::default());
        let links = self.recent_links.iter_from(LinkId::default()).map(|(_, value)| value);
        let unindexed_writes = links.chain(self.deferred_footprints.values());
        let unindexed_writes =
            unindexed_writes.map(|value| PendingWrite { key: &link_key, value: Some(value), is_new: true });
        let mut size = measure_writes(self.active.iter_pending_writes().chain(unindexed_writes), is_stored, page_bytes);
        let deferred_bytes = self.deferred_writes.as_ref().map_or(0, |writes| writes.byte_count);
        size.added_bytes +=
            (deferred_bytes + self.deferred_write_count * size_of::<u64>() + self.received_bytes) as u64;
        size
    }

    /// Freezes those writes that the store may have ahead of its manifest and that fit in `remaining_bytes`, which it reduces.
    /// Unless `may_add_data`, it takes only writes that free space.
    pub(crate) fn begin_partial_checkpoint(
        &mut self,
        remaining_bytes: &mut u64,
        may_add_data: bool,
        page_bytes: u64,
    ) -> Option<Arc<FrozenTable>> {
        assert!(self.frozen.is_none(), "a checkpoint of {:?} is already in progress", self.id);
        let memtable = self.active.extract_writes(|write| {
            let is_selected = write.measure_early(page_bytes) <= *remaining_bytes
                && write.may_be_early()
                && (may_add_data || write.frees_space());
            if is_selected {
                *remaining_bytes -= write.measure_early(page_bytes);
                self.scattered_put_count = self.scattered_put_count.saturating_sub(write.value.is_some().into());
            }
            is_selected
        });
        let (received_parts, installed_files, deferred_writes) = Default::default();
        let frozen = FrozenTable { id: self.id, received_parts, installed_files, memtable, deferred_writes };
        (!frozen.memtable.is_empty()).then(|| self.frozen.insert(Arc::new(frozen)).clone())
    }

    /// Freezes the writes so far, except for `kept`, which was split from `active` and stays in the log.
    pub(crate) fn begin_checkpoint(&mut self, kept: Memtable) -> Arc<FrozenTable> {
        assert!(self.frozen.is_none(), "a checkpoint of {:?} is already in progress", self.id);
        let deferred_writes = self.deferred_writes.as_mut().map(mem::take).unwrap_or_default();
        let (received_parts, memtable) = (mem::take(&mut self.received_parts), mem::replace(&mut self.active, kept));
        let installed_files = mem::take(&mut self.installed_files);
        let frozen = FrozenTable { id: self.id, received_parts, installed_files, memtable, deferred_writes };
        (self.is_frozen_indexed, self.deferred_write_count, self.received_bytes) = (false, 0, 0);
        self.scattered_put_count = 0;
        self.frozen.insert(Arc::new(frozen)).clone()
    }

    pub(crate) fn finish_checkpoint(&mut self, store: &StoreState) {
        self.frozen = None;
        self.replace_store(store);
        self.gaps = GapCache::default();
    }

    pub(crate) fn replace_store(&mut self, store: &StoreState) {
        self.stored = StoredTable::new(self.id, store);
        for file in self.frozen.iter().flat_map(|frozen| &frozen.installed_files).chain(&self.installed_files) {
            self.stored.records = self.stored.records.add_file(file.clone());
        }
    }

    /// All parts of a snapshot must precede its writes of records.
    pub(crate) fn append_received_parts(&mut self, parts: Vec<ReceivedPart>) {
        self.received_bytes += parts.iter().map(ReceivedPart::measure_bytes).sum::<usize>();
        self.received_parts.extend(parts);
    }

    /// Whether the records cannot be read or copied, because a checkpoint must first write the files of a snapshot.
    pub(crate) fn awaits_received_files(&self) -> bool {
        !self.received_parts.is_empty() || self.frozen.as_ref().is_some_and(|frozen| !frozen.received_parts.is_empty())
    }

    /// The records as of the last checkpoint, and the installed files. [`Self::iter_record_writes`] has the changes since.
    pub(crate) fn get_record_files(&self) -> &FileSet {
        &self.stored.records
    }

    /// Reads `bytes_max`, or up to their end, from `offset` in the concatenation of [`Self::get_record_files`].
    pub(crate) fn read_file_bytes(&self, offset: u64, bytes_max: usize) -> Result<Vec<u8>> {
        self.stored.read_file_bytes(offset, bytes_max)
    }

    /// Returns the last write of each record from `first_key` on that is not in the files, in key order.
    pub(crate) fn iter_record_writes<'a>(&'a self, first_key: &'a [u8]) -> impl Iterator<Item = Write<'a>> {
        assert!(self.deferred_writes.is_none(), "{:?} has not indexed its records", self.id);
        let older = self.frozen.iter().flat_map(|frozen| frozen.memtable.iter_from(first_key));
        merge_record_writes(older, self.active.iter_from(first_key))
    }

    /// Calls `read`. If it reads records that are not resident, those reads fail, and its result is replaced by the load
    /// after which to call it again.
    pub(crate) fn call_without_blocking<T>(&self, read: impl FnOnce() -> T) -> Result<T, LoadSequence> {
        self.stored.call_without_blocking(read)
    }

    /// Calls `read`, and returns `None` if it reads records that are not resident. It does not load them.
    pub(crate) fn call_if_resident<T>(&self, read: impl FnOnce() -> T) -> Option<T> {
        self.stored.call_if_resident(read)
    }

    /// See [`crate::StoreView::prefetch`].
    pub(crate) fn prefetch_range(&self, prefix: &[u8], first_key: &[u8], bytes_max: usize) -> Option<LoadSequence> {
        self.stored.prefetch_range(prefix, first_key, bytes_max)
    }

    /// Like `prefetch_range`, for one value, which may be in `log`.
    pub(crate) fn prefetch_value(&self, key: &[u8], log: &dyn LogReader) -> Option<LoadSequence> {
        match self.iter_memtables().filter_map(|memtable| memtable.get(key)).last() {
            Some(value) => value?.prefetch(log),
            None => self.prefetch_range(key, key, 0),
        }
    }

    pub(crate) fn first_log_position(&self) -> Option<LogPosition> {
        let links = self.recent_links.iter_from(LinkId::default()).map(|(_, value)| value);
        let deferred_positions = self.deferred_footprints.values().chain(links).filter_map(|value| match value {
            Value::Logged(value) => Some(value.slice.position),
            Value::Inline(_) => None,
        });
        self.iter_memtables().filter_map(Memtable::first_log_position).chain(deferred_positions).min()
    }

    pub(crate) fn read(&self) -> TableReader<'_> {
        let has_records = self.deferred_writes.is_none() && !self.awaits_received_files();
        let reader = TableReader::from_store(&self.stored, has_records);
        reader.overlay(self.iter_memtables()).with_gap_cache(&self.gaps)
    }

    /// The oldest first.
    fn iter_memtables(&self) -> impl Iterator<Item = &Memtable> {
        self.frozen.iter().map(|frozen| &frozen.memtable).chain([&self.active])
    }
}
