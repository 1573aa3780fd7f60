//! Batches of commands, and the writes in them that later commands must see.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use meshvm_protocol::{Epoch, HistoryPosition};
use meshvm_sorted_files::SortedFile;
use rustc_hash::FxHashSet;

use super::completion::Completion;
use super::history::{HistoryItem, OpenBlock};
use super::partition_cache::PartitionCache;
use crate::context::Context;
use crate::error::Result;
use crate::flow::Reservation;
use crate::io::Timestamp;
use crate::state::{Command, EntryBuilder, Shard, UnpackedBlocks};
use crate::store::{Key, LinkId, Memtable, Slice, TableReader, Value, encode_writes};

/// The size at which a batch is proposed whatever else is in flight.
const BATCH_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Batch {
    pub entry: EntryBuilder,
    overlay: Memtable,
    /// The file that a command installs. It lies below all overlays, and at most one batch has one.
    file: Option<Arc<SortedFile>>,
    /// The history of the last commands, which is not in `entry` yet.
    history: OpenBlock,
    /// The keys of `overlay` that no command writes yet, with the sizes of their values. The last command of the entry does.
    deferred_writes: Vec<(Key, usize)>,
    /// The links that the commands delete. Links are in no overlay.
    pub collected_links: FxHashSet<LinkId>,
    pub completions: Vec<Completion>,
    pub reservations: Vec<Reservation>,
    /// The index of its entry, once proposed.
    index: u64,
    pub proposed_at: Timestamp,
}

impl Batch {
    pub(super) fn add(&mut self, command: &Command<'_>, completion: Completion) {
        self.entry.add_command(command);
        self.completions.push(completion);
        if self.entry.is_block_full() {
            self.entry.pack_block();
        }
    }

    /// Must be followed by `add` with the command of `item`.
    pub(super) fn add_history(&mut self, item: HistoryItem) {
        if !self.history.has_room(&item) {
            self.seal_history();
        }
        self.history.add_item(item);
    }

    fn seal_history(&mut self) {
        let Some((key, block)) = self.history.take_block() else { return };
        self.entry.add_command(&Command::History { key: Slice(&key), block: Slice(&block) });
        self.completions.push(Completion::Nothing);
        self.overlay.put(key, Value::Inline(block.into()));
    }

    fn add_deferred_writes(&mut self) {
        let mut writes = Memtable::default();
        for (key, _) in mem::take(&mut self.deferred_writes) {
            let value = self.overlay.get(&key).flatten().expect("a deferred write has a value").expect_inline().into();
            writes.put(key, value);
        }
        if !writes.is_empty() {
            self.entry.add_command(&Command::Write(encode_writes(&writes, &mut Vec::new())));
            self.completions.push(Completion::Nothing);
        }
    }

    fn len(&self) -> usize {
        self.entry.len() + self.history.len() + self.deferred_writes.iter().map(|(_, bytes)| bytes).sum::<usize>()
    }
}

fn read_tail<'a>(batches: &'a VecDeque<Batch>, shard: &'a Shard) -> TableReader<'a> {
    shard.table.read().overlay(batches.iter().map(|batch| &batch.overlay)).overlay_file(find_file(batches))
}

fn find_file(batches: &VecDeque<Batch>) -> Option<&Arc<SortedFile>> {
    batches.iter().find_map(|batch| batch.file.as_ref())
}

#[derive(Default)]
pub(super) struct Proposals {
    /// In log order; the first `proposed_count` are in the log.
    batches: VecDeque<Batch>,
    proposed_count: usize,
    /// The batches up to this index wait only for the sync of their commit record, which the next entry can share.
    pub committed_index: u64,
    cache: PartitionCache,
}

impl Proposals {
    pub(super) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Reads the shard as it will be once every batch is applied.
    pub(super) fn read<'a>(&'a self, shard: &'a Shard) -> TableReader<'a> {
        read_tail(&self.batches, shard)
    }

    /// Like `read`, for a stop that accesses only the partition with `prefix` and may scan `scanned_bytes` of it.
    pub(super) fn read_partition<'a>(
        &'a mut self,
        prefix: &Key,
        scanned_bytes: usize,
        shard: &'a Shard,
        context: &Context,
    ) -> Result<TableReader<'a>> {
        let open_reader = || read_tail(&self.batches, shard);
        let copy = self.cache.get(prefix, scanned_bytes, open_reader, &context.memory.partition_copies)?;
        Ok(copy.map_or_else(open_reader, TableReader::from_copy))
    }

    /// Makes the writes of the command that was just added visible to later commands.
    pub(super) fn expose_writes(&mut self, writes: Memtable, context: &Context) {
        self.cache.apply_writes(&writes, &context.memory.partition_copies);
        self.batches.back_mut().expect("a command was added").overlay.absorb(writes);
    }

    /// Makes the entry of the last command write the latest exposed value of `key`.
    pub(super) fn defer_write(&mut self, key: Key, value_bytes: usize) {
        let writes = &mut self.batches.back_mut().expect("a command was added").deferred_writes;
        writes.retain(|(other, _)| *other != key);
        writes.push((key, value_bytes));
    }

    /// Like `expose_writes`, for a file. `may_change` selects the prefixes of the partitions that it may have.
    pub(super) fn expose_file(
        &mut self,
        file: Arc<SortedFile>,
        hidden_records: Memtable,
        may_change: impl Fn(&Key) -> bool,
    ) {
        self.cache.drop_copies(may_change);
        let batch = self.batches.back_mut().expect("a command was added");
        batch.overlay.absorb(hidden_records);
        batch.file = Some(file);
    }

    pub(super) fn get_file(&self) -> Option<&Arc<SortedFile>> {
        find_file(&self.batches)
    }

    pub(super) fn is_collected(&self, link: LinkId) -> bool {
        self.batches.iter().any(|batch| batch.collected_links.contains(&link))
    }

    pub(super) fn seal_history(&mut self) {
        self.batches.iter_mut().for_each(Batch::seal_history);
    }

    /// The position of the block that the next command may join.
    pub(super) fn get_open_history_position(&self) -> Option<HistoryPosition> {
        self.batches.back().and_then(|batch| batch.history.position)
    }

    pub(super) fn has_open_history(&self) -> bool {
        self.batches.iter().any(|batch| batch.history.position.is_some())
    }

    pub(super) fn has_open_batch(&self) -> bool {
        self.batches.len() > self.proposed_count
    }

    pub(super) fn open_batch(&mut self) -> &mut Batch {
        if !self.has_open_batch() || self.batches.back().is_some_and(|batch| batch.len() >= BATCH_BYTES) {
            self.batches.push_back(Batch::default());
        }
        self.batches.back_mut().expect("a batch is open")
    }

    /// A small batch waits while an entry is uncommitted, so batches grow with the commit latency.
    pub(super) fn is_next_batch_due(&self) -> bool {
        let is_committed = self.batches.range(..self.proposed_count).all(|batch| batch.index <= self.committed_index);
        self.batches.get(self.proposed_count).is_some_and(|batch| is_committed || batch.len() >= BATCH_BYTES)
    }

    /// The size of the next batch before its compression.
    pub(super) fn measure_next_batch(&self) -> usize {
        self.batches[self.proposed_count].len()
    }

    /// Passes the next batch to `append`, which returns the index of its entry.
    pub(super) fn propose_next(
        &mut self,
        epoch: Epoch,
        now: Timestamp,
        append: impl FnOnce((Vec<u8>, UnpackedBlocks)) -> u64,
    ) {
        let batch = &mut self.batches[self.proposed_count];
        batch.seal_history();
        batch.add_deferred_writes();
        batch.index = append(mem::take(&mut batch.entry).build(epoch));
        batch.proposed_at = now;
        self.proposed_count += 1;
    }

    pub(super) fn take_applied(&mut self, index: u64) -> Batch {
        let batch = self.batches.pop_front().filter(|batch| batch.index == index);
        self.proposed_count -= 1;
        batch.unwrap_or_else(|| panic!("the leader did not propose entry {index} of its own epoch"))
    }

    pub(super) fn into_completions(self) -> impl Iterator<Item = Completion> {
        self.batches.into_iter().flat_map(|batch| batch.completions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_counts_as_collected_until_its_entry_is_applied() {
        let (mut proposals, link) = (Proposals::default(), LinkId::default());
        proposals.open_batch().collected_links.insert(link);
        proposals.propose_next(Epoch(1), Timestamp::default(), |_| 7);
        proposals.open_batch();
        assert!(proposals.is_collected(link) && !proposals.is_collected(LinkId { serial: 1, ..link }));
        proposals.take_applied(7);
        assert!(!proposals.is_collected(link));
    }
}
