//! The leader's uncommitted tail: batches of commands, the writes that later commands must see, and what to do
//! when each command is committed.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;
use meshvm_protocol::{Epoch, JobNumber, NodeId, Response, ShardId};
use meshvm_vm::State;

use super::partition_cache::PartitionCache;
use crate::context::Context;
use crate::error::Result;
use crate::flow::Reservation;
use crate::io::RequestId;
use crate::leader::atomic::DecisionCompletion;
use crate::state::{Command, EntryBuilder, Shard};
use crate::store::{Key, Memtable, PartitionCopy, TableReader, encode_writes, keys};
use crate::token::{AttemptId, LinkLocation, Transfer, TransferId};
use crate::wire::CommitQuery;

/// The size at which a batch is proposed whatever else is in flight.
const BATCH_BYTES: usize = 256 << 10;

/// A transfer that a command consumes, and the node that offered it.
#[derive(Clone, Copy)]
pub(crate) struct Inbound {
    pub id: TransferId,
    pub holder: NodeId,
}

/// Who has the state that a stop produced.
pub(crate) enum Successor {
    Local(State),
    /// The holder of the stop's inbound transfer.
    Delegate(Inbound),
}

pub(crate) struct StopCompletion {
    pub inbound: Option<Inbound>,
    pub destination: ShardId,
    pub outbound: Transfer,
    pub successor: Successor,
    pub superseded_link: Option<LinkLocation>,
}

pub(crate) enum Completion {
    Nothing,
    Respond(RequestId, Response),
    RespondWithProgress(RequestId, JobNumber),
    Launch { request: RequestId, job: JobNumber, packed_inputs: Vec<Bytes>, new_count: u64 },
    Stop(StopCompletion),
    Result(Inbound),
    Wound(AttemptId),
    NotCommitted(CommitQuery, ShardId),
    Decision(DecisionCompletion),
    Release(Inbound),
}

#[derive(Default)]
pub(crate) struct Batch {
    pub entry: EntryBuilder,
    overlay: Memtable,
    pub completions: Vec<Completion>,
    pub reservations: Vec<Reservation>,
    /// The index of its entry, once proposed.
    index: u64,
}

impl Batch {
    pub(crate) fn add(&mut self, command: &Command<'_>, completion: Completion) {
        self.entry.add_command(command);
        self.completions.push(completion);
    }
}

fn read_tail<'a>(batches: &'a VecDeque<Batch>, shard: &'a Shard) -> TableReader<'a> {
    shard.table.read().overlay(batches.iter().map(|batch| &batch.overlay))
}

#[derive(Default)]
pub(crate) struct Proposals {
    /// In log order; the first `proposed_count` are in the log.
    batches: VecDeque<Batch>,
    proposed_count: usize,
    cache: PartitionCache,
}

impl Proposals {
    pub(crate) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Reads the shard as it will be once every batch is applied.
    pub(crate) fn read<'a>(&'a self, shard: &'a Shard) -> TableReader<'a> {
        read_tail(&self.batches, shard)
    }

    /// Like `read`, for a stop that accesses only the partition with `prefix` and may scan `scanned_bytes` of it.
    pub(crate) fn read_partition<'a>(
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

    /// Copies the records of `partition` as `read` shows them, unless they take more than `bytes_max`.
    pub(crate) fn copy_partition(
        &mut self,
        partition: &str,
        bytes_max: usize,
        shard: &Shard,
        context: &Context,
    ) -> Result<Option<PartitionCopy>> {
        let prefix = keys::encode_record(partition, "");
        let reader = self.read_partition(&prefix, 0, shard, context)?;
        PartitionCopy::read(&reader, &prefix, bytes_max, &mut PartitionCopy::default())
    }

    /// Makes the writes of the command that was just added visible to later commands.
    pub(crate) fn expose_writes(&mut self, writes: Memtable, context: &Context) {
        self.cache.apply_writes(&writes, &context.memory.partition_copies);
        self.batches.back_mut().expect("a command was added").overlay.absorb(writes);
    }

    pub(crate) fn has_open_batch(&self) -> bool {
        self.batches.len() > self.proposed_count
    }

    pub(crate) fn open_batch(&mut self) -> &mut Batch {
        if !self.has_open_batch() || self.batches.back().is_some_and(|batch| batch.entry.len() >= BATCH_BYTES) {
            self.batches.push_back(Batch::default());
        }
        self.batches.back_mut().expect("a batch is open")
    }

    /// Adds a `Write` command, which may be empty.
    pub(crate) fn add_writes(&mut self, writes: Memtable, completion: Completion, context: &Context) -> &mut Batch {
        self.open_batch().add(&Command::Write(encode_writes(&writes, &mut Vec::new())), completion);
        self.expose_writes(writes, context);
        self.batches.back_mut().expect("a command was added")
    }

    /// A small batch waits while an entry is uncommitted, so batches grow with the commit latency.
    pub(crate) fn is_next_batch_due(&self) -> bool {
        let next = self.batches.get(self.proposed_count);
        next.is_some_and(|batch| self.proposed_count == 0 || batch.entry.len() >= BATCH_BYTES)
    }

    /// Passes the next batch to `append`, which returns the index of its entry.
    pub(crate) fn propose_next(&mut self, epoch: Epoch, append: impl FnOnce(Vec<u8>) -> u64) {
        let batch = &mut self.batches[self.proposed_count];
        batch.index = append(mem::take(&mut batch.entry).build(epoch));
        self.proposed_count += 1;
    }

    pub(crate) fn take_applied(&mut self, index: u64) -> Batch {
        let batch = self.batches.pop_front().filter(|batch| batch.index == index);
        self.proposed_count -= 1;
        batch.unwrap_or_else(|| panic!("the leader did not propose entry {index} of its own epoch"))
    }

    pub(crate) fn into_completions(self) -> impl Iterator<Item = Completion> {
        self.batches.into_iter().flat_map(|batch| batch.completions)
    }
}
