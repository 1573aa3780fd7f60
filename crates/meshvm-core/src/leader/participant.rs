//! A shard's part in atomic programs: it turns their stops into locks, and applies or drops them when told to.

use std::collections::{BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{Epoch, Outcome, ProgramError, RecordQuery, Status};

use smallvec::SmallVec;

use super::inbox::{Arrival, Origin};
use super::proposals::{Completion, Inbound};
use super::{Leader, create_busy_error};
use crate::context::Context;
use crate::error::Result;
use crate::io::{RequestId, Timestamp};
use crate::locks::{Access, Footprint, FootprintRecord, LockTable, Owner, ReleasedLocks};
use crate::memory::Reservation;
use crate::message::{CommitQuery, CustodyMessage};
use crate::state::{Command, Shard};
use crate::stop::{Attempt, Ending};
use crate::store::{Memtable, UnpackedCommands, encode_writes, keys};
use crate::token::{AttemptId, QueueKey};

/// The limit on the footprints of one attempt. It bounds the leaders' memory and the log entry that commits them.
const FOOTPRINT_BYTES_MAX: usize = 16 << 20;
/// After this, a blocked read is refused with the reason, and its client tries again.
const READ_TIMEOUT: Duration = Duration::from_secs(4);

/// Most locks end sooner. After this, the homes are asked whether their holders have committed, and again as often.
const COMMIT_QUERY_INTERVAL: Duration = Duration::from_millis(50);
/// The limit on the queries of one interval.
const COMMIT_QUERY_COUNT_MAX: usize = 256;

/// The end of an attempt, as a participant learns it.
pub(super) struct Release {
    pub attempt: AttemptId,
    /// If the attempt commits, the cut clock at which its home decided that.
    pub commit_clock: Option<u32>,
    /// The transfer that carried the decision. Without one, the home has answered that the attempt is doomed.
    pub inbound: Option<Inbound>,
}

/// A client's read that must not miss the commit of an attempt that held locks when it arrived.
struct BlockedRead {
    request: RequestId,
    query: RecordQuery,
    attempts: Vec<AttemptId>,
    serial: u64,
    arrival_time: Timestamp,
    _reservation: Reservation,
}

#[derive(Default)]
pub(super) struct Participant {
    pub releases: VecDeque<Release>,
    blocked_reads: Vec<BlockedRead>,
    last_read_serial: u64,
    next_queries: Timestamp,
}

impl Participant {
    pub(super) fn needs_tick(&self) -> bool {
        !self.blocked_reads.is_empty()
    }

    /// Nobody can have seen the attempt's writes before the reads that preceded `query` began, so they may omit them.
    pub(super) fn unblock_reads(&mut self, query: CommitQuery, epoch: Epoch) {
        for read in
            self.blocked_reads.iter_mut().filter(|read| query.epoch == epoch && read.serial <= query.read_serial)
        {
            read.attempts.retain(|&attempt| attempt != query.attempt);
        }
    }

    pub(super) fn into_requests(self) -> impl Iterator<Item = RequestId> {
        self.blocked_reads.into_iter().map(|read| read.request)
    }
}

/// Rebuilds the lock table from the committed footprints.
pub(super) fn load_locks(shard: &Shard, context: &mut Context) -> Result<LockTable> {
    let (mut locks, mut cache) = (LockTable::default(), UnpackedCommands::default());
    if shard.ledger.footprint_count > 0 {
        shard.table.read().scan(&keys::all_footprints(), &[], |_, value| {
            let encoded = value.read_cached(&context.log, &mut cache)?;
            let record = FootprintRecord::decode(&encoded)?;
            context.observe_priority(record.owner.priority);
            let footprint_bytes = record.footprint.memory_bytes();
            locks.index_partition(record.partition)?;
            locks.grant(record, &encoded, footprint_bytes, &context.memory.locks);
            Ok(ControlFlow::Continue(()))
        })?;
    }
    Ok(locks)
}

fn create_size_failure(ending: &Ending, footprint_bytes: usize, partition: Option<String>) -> Ending {
    let error = ProgramError {
        type_name: "TransactionTooLarge".to_owned(),
        message: format!(
            "the locks and writes of the atomic program take {footprint_bytes} bytes, and the limit is \
             {FOOTPRINT_BYTES_MAX}; split it into several programs, or remove @atomic"
        ),
        traceback: Vec::new(),
        limit: Some(FOOTPRINT_BYTES_MAX as u64),
        partition,
    };
    Ending::Finished(Outcome { error: Some(error), ..Outcome::new(Status::Failed, ending.get_usage()) })
}

impl Leader {
    pub(super) fn tick_blocked_reads(&mut self, context: &mut Context) {
        let (now, participant) = (context.now, &mut self.participant);
        for read in participant.blocked_reads.extract_if(.., |read| now - read.arrival_time >= READ_TIMEOUT) {
            let reason = "an atomic program has locked records of this read, and its home shard has not answered";
            context.refuse(read.request, create_busy_error(reason));
        }
        if now < participant.next_queries {
            return;
        }
        let reads = participant.blocked_reads.iter().filter(|read| now - read.arrival_time >= COMMIT_QUERY_INTERVAL);
        let attempts = reads.flat_map(|read| &read.attempts).filter(|&&id| self.locks.get_holder(id).is_some());
        for &attempt in attempts.take(COMMIT_QUERY_COUNT_MAX).collect::<BTreeSet<_>>() {
            let query = CommitQuery { attempt, read_serial: participant.last_read_serial, epoch: self.epoch };
            context.send_to_leader(attempt.home, CustodyMessage::CommitQuery { query, reply_to: self.shard });
            participant.next_queries = now + COMMIT_QUERY_INTERVAL;
        }
    }

    /// Grants the locks of an atomic stop, and returns the footprint to log, if any. `ending` becomes a failure if the
    /// attempt has outgrown its limit.
    pub(super) fn grant_locks(
        &mut self,
        arrival: &Arrival,
        attempt: &mut Attempt,
        footprint: Footprint,
        ending: &mut Ending,
        context: &Context,
    ) -> Option<Bytes> {
        let Origin::Transfer { token, .. } = arrival.origin else { return None };
        if footprint.is_empty() || matches!(ending, Ending::Finished(outcome) if outcome.status != Status::Completed) {
            return None;
        }
        let footprint_bytes = footprint.memory_bytes();
        attempt.footprint_bytes += footprint_bytes;
        if attempt.footprint_bytes > FOOTPRINT_BYTES_MAX {
            let partition = footprint.iter_accesses().next().and_then(|access| describe_access(&access));
            *ending = create_size_failure(ending, attempt.footprint_bytes, partition.map(|(partition, _)| partition));
            return None;
        }
        if !attempt.participants.contains(&self.shard) {
            attempt.participants.push(self.shard);
        }
        let record = FootprintRecord {
            owner: Owner { priority: attempt.priority, id: token.transfer.get_attempt_id() },
            job: token.transfer.program.job,
            stop_index: token.transfer.get_next_stop_index(),
            partition: token.transfer.queue,
            footprint,
        };
        let encoded = record.encode(&mut self.write_buffer);
        self.fetches.invalidate(record.partition);
        self.locks.grant(record, &encoded, footprint_bytes, &context.memory.locks);
        Some(encoded)
    }

    /// Carries out the decisions that have arrived, and answers the imports and reads that waited for them.
    pub(super) fn release_locks(&mut self, shard: &Shard, context: &mut Context) -> Result<()> {
        while context.memory.can_run_stop()
            && let Some(release) = self.participant.releases.pop_front()
        {
            self.propose_release(release, shard, context)?;
        }
        self.resume_imports(shard, context)?;
        let is_unblocked = |read: &mut BlockedRead| {
            while read.attempts.pop_if(|id| self.locks.get_holder(*id).is_none()).is_some() {}
            read.attempts.is_empty()
        };
        let reads: Vec<_> = self.participant.blocked_reads.extract_if(.., is_unblocked).collect();
        reads.into_iter().try_for_each(|read| self.answer_read(read.request, &read.query, shard, context))
    }

    /// A long stop on the partition may go on: what it has accessed so far does not conflict with the released locks.
    fn propose_release(&mut self, release: Release, shard: &Shard, context: &mut Context) -> Result<()> {
        let Release { attempt, commit_clock, inbound } = release;
        let (mut writes, mut stop_indexes) = (Memtable::default(), SmallVec::new());
        if let Some(ReleasedLocks { stop_indexes: indexes, modifications }) = self.locks.release(attempt)? {
            stop_indexes = indexes;
            if let Some(clock) = commit_clock {
                writes = self.commit_footprint(modifications, clock, shard, context)?;
            }
        } else if inbound.is_none() {
            return Ok(());
        }
        let batch = self.proposals.open_batch();
        let held_bytes = size_of::<Completion>() + 2 * writes.memory_bytes();
        batch.reservations.push(context.memory.uncommitted_stops.reserve(held_bytes));
        let command = Command::Release {
            inbound: inbound.map(|inbound| inbound.id),
            attempt,
            stop_indexes,
            writes: encode_writes(&writes, &mut self.write_buffer),
        };
        batch.add(&command, inbound.map_or(Completion::Nothing, Completion::Release));
        self.proposals.expose_writes(writes, context);
        self.notify_dependents(attempt, context);
        Ok(())
    }

    /// Defers `query` if an attempt may have committed a change to its records, and otherwise returns it.
    pub(super) fn defer_read(
        &mut self,
        request: RequestId,
        query: RecordQuery,
        context: &Context,
    ) -> Result<Option<RecordQuery>> {
        let partition = query.partition.as_ref().map(|partition| QueueKey::hash(partition.as_bytes()));
        match partition {
            Some(partition) if !self.locks.index_partition(partition)? => return Ok(Some(query)),
            Some(_) => {}
            None => self.locks.index_all_partitions()?,
        }
        let prefix =
            query.partition.as_ref().map_or_else(keys::all_records, |name| keys::record(name, &query.key_prefix));
        let modifiers = self
            .locks
            .iter_holders()
            .filter(|holder| holder.get_modifications().is_some_and(|footprint| footprint.modifies_prefix(&prefix)));
        let attempts: Vec<_> = modifiers.map(|holder| holder.owner.id).collect();
        if attempts.is_empty() {
            return Ok(Some(query));
        }
        let bytes = size_of::<BlockedRead>() + prefix.len() + size_of_val(&attempts[..]);
        let reservation = context.memory.uncommitted_requests.reserve(bytes);
        self.participant.last_read_serial += 1;
        self.participant.blocked_reads.push(BlockedRead {
            request,
            query,
            attempts,
            serial: self.participant.last_read_serial,
            arrival_time: context.now,
            _reservation: reservation,
        });
        Ok(None)
    }
}

/// Returns the partition, and the key or prefix.
pub(super) fn describe_access(access: &Access) -> Option<(String, String)> {
    keys::split_record(access.get_key()).ok().map(|(partition, key)| (partition.to_owned(), key.to_owned()))
}
