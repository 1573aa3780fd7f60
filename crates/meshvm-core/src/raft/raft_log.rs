//! The index of one group's entries in the shared log, and its adapter to raft-rs.

use std::cell::RefCell;
use std::collections::VecDeque;

use bytes::Bytes;
use meshvm_protocol::Epoch;
use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::error::{FatalError, Result};
use crate::io::LogPosition;
use crate::state::{Applied, EntryId, Shard, UnpackedBlocks};
use crate::store::{LogSlice, SharedLog};

/// Bounds the memory of the index when entries are small.
const RETAINED_ENTRY_COUNT_MAX: usize = 8192;

struct IndexedEntry {
    epoch: Epoch,
    slice: LogSlice,
}

pub(crate) struct RaftLog {
    /// The entry before the first one in `entries`.
    compacted: EntryId,
    entries: VecDeque<IndexedEntry>,
    /// The data of the last entries, those that are not applied yet.
    unapplied_data: VecDeque<Bytes>,
    /// For the unapplied entries that this replica has proposed, in order. Another leader may have replaced them.
    proposed_blocks: VecDeque<(EntryId, UnpackedBlocks)>,
    /// See `salvage`.
    pub salvageable_index: u64,
}

impl RaftLog {
    pub(crate) fn new(applied: EntryId) -> Self {
        Self {
            compacted: applied,
            entries: VecDeque::new(),
            unapplied_data: VecDeque::new(),
            proposed_blocks: VecDeque::new(),
            salvageable_index: applied.index,
        }
    }

    pub(crate) fn compacted(&self) -> EntryId {
        self.compacted
    }

    pub(crate) fn last_index(&self) -> u64 {
        self.compacted.index + self.entries.len() as u64
    }

    pub(crate) fn applied_index(&self) -> u64 {
        self.last_index() - self.unapplied_data.len() as u64
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn first_position(&self) -> Option<LogPosition> {
        self.entries.front().map(|entry| entry.slice.position)
    }

    fn get(&self, index: u64) -> Option<&IndexedEntry> {
        self.entries.get(index.checked_sub(self.compacted.index + 1)? as usize)
    }

    pub(crate) fn get_id(&self, index: u64) -> Option<EntryId> {
        let id = self.get(index).map(|entry| EntryId { epoch: entry.epoch, index });
        id.or((index == self.compacted.index).then_some(self.compacted))
    }

    pub(super) fn get_checksum(&self, index: u64) -> Option<u32> {
        self.get(index).map(|entry| entry.slice.checksum)
    }

    /// Adds the entry whose `data` the log holds at `position`, replacing those from its index on.
    pub(crate) fn append(&mut self, id: EntryId, data: Bytes, position: LogPosition) {
        let applied_index = self.applied_index();
        assert!((applied_index + 1..=self.last_index() + 1).contains(&id.index), "{id:?} after {applied_index}");
        self.salvageable_index = self.salvageable_index.min(id.index - 1);
        self.entries.truncate((id.index - self.compacted.index - 1) as usize);
        self.unapplied_data.truncate((id.index - applied_index - 1) as usize);
        self.entries.push_back(IndexedEntry { epoch: id.epoch, slice: LogSlice::new(position, &data) });
        self.unapplied_data.push_back(data);
    }

    pub(crate) fn iter_unapplied(&self) -> impl Iterator<Item = (EntryId, &Bytes)> {
        (self.applied_index() + 1..).map_while(|index| self.get_id(index)).zip(&self.unapplied_data)
    }

    /// Whether an unapplied entry is more than the empty one of a new leader.
    pub(crate) fn has_unapplied_data(&self) -> bool {
        self.unapplied_data.iter().any(|data| !data.is_empty())
    }

    /// Spares this replica the unpacking of the entry `id`, which it has just proposed.
    pub(crate) fn keep_proposed_blocks(&mut self, id: EntryId, blocks: UnpackedBlocks) {
        self.proposed_blocks.push_back((id, blocks));
    }

    /// `id` must be the first unapplied entry. The result is empty unless this replica has proposed it.
    pub(super) fn get_proposed_blocks(&self, id: EntryId) -> &[Bytes] {
        self.proposed_blocks.front().filter(|(proposed_id, _)| *proposed_id == id).map_or(&[], |(_, blocks)| blocks)
    }

    /// Applies the first unapplied entry, which must exist and be committed.
    pub(crate) fn apply_next(&mut self, shard: &mut Shard) -> Result<Vec<Applied>> {
        let data = self.unapplied_data.pop_front().expect("an entry is unapplied");
        let index = self.applied_index();
        let entry = self.get(index).expect("unapplied entries are indexed");
        let id = EntryId { epoch: entry.epoch, index };
        let outcomes = shard.apply_entry(id, &data, entry.slice.position, self.get_proposed_blocks(id));
        self.proposed_blocks.retain(|(proposed_id, _)| *proposed_id > id);
        outcomes
    }

    /// Refers to the copy of the entry at `index` that the log holds at `position`, unless a later entry has replaced it.
    pub(super) fn relocate_entry(&mut self, index: u64, position: LogPosition) {
        let offset = index.checked_sub(self.compacted.index + 1);
        if let Some(entry) = offset.and_then(|offset| self.entries.get_mut(offset as usize)) {
            entry.slice.position = entry.slice.position.max(position);
        }
    }

    /// The size of all entries, if the log has them from the shard's first one on.
    pub(crate) fn measure_complete_log(&self) -> Option<usize> {
        (self.compacted.index == 0).then(|| self.entries.iter().map(|entry| entry.slice.len()).sum())
    }

    /// Forgets applied entries up to `last_index` that are before `position` or exceed the retained count.
    pub(super) fn compact(&mut self, last_index: u64, position: LogPosition) {
        while self.compacted.index < last_index.min(self.applied_index())
            && let Some(entry) = self.entries.front()
            && (entry.slice.position < position || self.entries.len() > RETAINED_ENTRY_COUNT_MAX)
        {
            self.compacted = EntryId { epoch: entry.epoch, index: self.compacted.index + 1 };
            self.entries.pop_front();
        }
    }
}

pub(super) struct RaftStorage {
    pub entries: RaftLog,
    pub log: SharedLog,
    pub initial_state: RaftState,
    /// raft-rs panics on a storage error, so a failed read is reported to it as a delay and recorded here.
    pub failure: RefCell<Option<FatalError>>,
}

impl Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let max_size = max_size.into().unwrap_or(u64::MAX);
        let (mut entries, mut size) = (Vec::new(), 0);
        for index in low..high {
            let entry = self.entries.get(index).ok_or(StorageError::Compacted)?;
            size += entry.slice.len() as u64;
            if size > max_size && !entries.is_empty() {
                break;
            }
            let data = match index.checked_sub(self.entries.applied_index() + 1) {
                Some(offset) => self.entries.unapplied_data[offset as usize].clone(),
                None => entry.slice.read(&self.log).map_err(|error| {
                    self.failure.replace(Some(error));
                    StorageError::LogTemporarilyUnavailable
                })?,
            };
            entries.push(Entry { term: entry.epoch.0, index, data, ..Entry::default() });
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let error =
            if index < self.entries.compacted.index { StorageError::Compacted } else { StorageError::Unavailable };
        Ok(self.entries.get_id(index).ok_or(error)?.epoch.0)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.entries.compacted.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.entries.last_index())
    }

    /// Snapshots are streamed outside raft-rs (see `snapshot`).
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::{JobNumber, ShardId};

    use super::*;
    use crate::state::{Command, EntryBuilder};

    #[test]
    fn replaced_entry_is_applied_from_its_own_blocks() {
        let (mut log, mut shard) = (RaftLog::new(EntryId::default()), Shard::create_without_store(ShardId(1)));
        for (epoch, job, is_own) in [(Epoch(1), JobNumber(9), true), (Epoch(2), JobNumber(5), false)] {
            let (id, mut builder) = (EntryId { epoch, index: 1 }, EntryBuilder::default());
            builder.add_command(&Command::RecordLastJob(job));
            let (entry, blocks) = builder.build(epoch);
            log.append(id, entry.into(), 0);
            if is_own {
                log.keep_proposed_blocks(id, blocks);
            }
        }
        log.apply_next(&mut shard).unwrap();
        assert_eq!(shard.ledger.last_job, JobNumber(5));
        assert!(log.proposed_blocks.is_empty());
    }
}
