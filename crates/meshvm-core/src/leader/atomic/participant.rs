//! A shard's part in atomic programs: it turns their stops into locks, and applies or drops them when told to.

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{NodeId, Outcome, ProgramError, Status};
use smallvec::SmallVec;

use super::Participant;
use crate::context::Context;
use crate::error::Result;
use crate::io::{NEXT_TICK, Timestamp, find_earliest};
use crate::leader::custody::{Arrival, ArrivalCause, Inbox};
use crate::leader::services::LeaderServices;
use crate::leader::tail::{Completion, Inbound, Proposal, Tail, WritePrefetch, Writer};
use crate::locks::{Access, FOOTPRINT_BYTES_MAX, Footprint, FootprintRecord, LockTable, Owner, ReleasedLocks};
use crate::state::{Command, Shard};
use crate::stop::{Attempt, Ending};
use crate::store::{Memtable, UnpackedCommands, keys};
use crate::token::{AttemptId, FencingToken, ProgramKey};

/// The commit of a smaller footprint reads too few records to delay a heartbeat.
const PREFETCHED_FOOTPRINT_BYTES_MIN: usize = 16 << 10;

/// The end of an attempt, as a participant learns it.
pub(crate) struct Release {
    pub attempt: AttemptId,
    /// If the attempt commits, the cut clock at which its home decided that.
    pub commit_clock: Option<u32>,
    /// The transfer that carried the decision. Without one, the home has answered that the attempt is doomed.
    pub inbound: Option<Inbound>,
    pub prefetch: WritePrefetch,
}

/// Rebuilds the lock table from the committed footprints.
pub(crate) fn load_locks(services: &mut LeaderServices, shard: &Shard, context: &Context) -> Result<LockTable> {
    let (mut locks, mut cache) = (LockTable::default(), UnpackedCommands::default());
    if shard.ledger.footprint_count > 0 {
        shard.table.read().scan(&keys::get_footprint_prefix(), &[], |_, value| {
            let encoded = value.read_cached(&context.disk.log, &mut cache)?;
            let record = FootprintRecord::decode(&encoded)?;
            services.contention.observe_priority(record.owner.priority);
            let footprint_bytes = record.footprint.memory_bytes();
            locks.index_partition(record.partition)?;
            locks.grant(record, &encoded, footprint_bytes, &context.memory.locks);
            Ok(ControlFlow::Continue(()))
        })?;
    }
    Ok(locks)
}

impl Participant {
    pub(crate) fn load(services: &mut LeaderServices, shard: &Shard, context: &Context) -> Result<Self> {
        Ok(Self { locks: load_locks(services, shard, context)?, ..Self::default() })
    }

    pub(crate) fn count_waiters(&self) -> usize {
        self.waiters.len()
    }

    /// Whether the stop of `attempt` has met a lock and has not run to an end since.
    pub(crate) fn has_claims(&self, attempt: AttemptId) -> bool {
        self.waiters.get_owner(attempt).is_some()
    }

    pub(crate) fn must_abort(&self, attempt: AttemptId) -> bool {
        self.waiters.must_abort(attempt)
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        find_earliest([self.waiters.get_deadline(), (!self.releases.is_empty()).then_some(NEXT_TICK)])
    }

    /// Takes the decision that `token` carries.
    pub(crate) fn handle_decision(&mut self, token: FencingToken, commits: bool, holder: NodeId, inbox: &mut Inbox) {
        if !inbox.is_admitted(token.id) {
            inbox.admit_without_state(token, holder);
            let (attempt, inbound) = (token.transfer.get_attempt_id(), Some(Inbound::new(&token, holder)));
            self.releases.push_back(Release {
                attempt,
                commit_clock: commits.then_some(token.transfer.clock),
                inbound,
                prefetch: WritePrefetch::default(),
            });
        }
    }

    /// Grants the locks of an atomic stop, and returns the footprint to log, if any. `ending` becomes a failure if the
    /// attempt has outgrown its limit.
    pub(crate) fn grant_locks(
        &mut self,
        arrival: &Arrival,
        attempt: &mut Attempt,
        footprint: Footprint,
        ending: &mut Ending,
        tail: &Tail,
        context: &Context,
    ) -> Option<Bytes> {
        let ArrivalCause::Transfer { token, .. } = arrival.cause else { return None };
        if footprint.is_empty() || matches!(ending, Ending::Finished(outcome) if outcome.status != Status::Completed) {
            return None;
        }
        let footprint_bytes = footprint.memory_bytes();
        attempt.footprint_bytes += footprint_bytes;
        if attempt.footprint_bytes > FOOTPRINT_BYTES_MAX {
            let error = Some(create_size_error(&footprint, attempt.footprint_bytes));
            let output = ending.read_output();
            *ending = Ending::Finished(Outcome { error, output, ..Outcome::new(Status::Failed, ending.get_usage()) });
            return None;
        }
        if !attempt.participants.contains(&tail.shard) {
            attempt.participants.push(tail.shard);
        }
        let record = FootprintRecord {
            owner: Owner { priority: attempt.priority, id: token.transfer.get_attempt_id() },
            job: token.transfer.program.job,
            stop_index: token.transfer.get_next_stop_index(),
            partition: token.transfer.queue,
            footprint,
        };
        let encoded = record.encode(&mut self.write_buffer);
        self.locks.grant(record, &encoded, footprint_bytes, &context.memory.locks);
        Some(encoded)
    }

    /// Carries out the decisions that have arrived.
    pub(crate) fn release_locks(
        &mut self,
        tail: &mut Tail,
        inbox: &mut Inbox,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let mut loading_releases = Vec::new();
        while context.memory.can_run_stop()
            && let Some(mut release) = self.releases.pop_front()
        {
            let footprint_bytes = self.locks.get_holder(release.attempt).map_or(0, |holder| holder.footprint_bytes);
            if release.commit_clock.is_some()
                && footprint_bytes >= PREFETCHED_FOOTPRINT_BYTES_MIN
                && let Some(footprint) = self.locks.index_modifications(release.attempt)?
                && !release.prefetch.poll(footprint.iter_modified_keys(), shard, context)
            {
                loading_releases.push(release);
            } else {
                self.propose_release(release, tail, inbox, shard, context)?;
            }
        }
        self.releases.extend(loading_releases);
        Ok(())
    }

    /// A long stop on the partition may go on: what it has accessed so far does not conflict with the released locks.
    fn propose_release(
        &mut self,
        release: Release,
        tail: &mut Tail,
        inbox: &mut Inbox,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let Release { attempt, commit_clock, inbound, .. } = release;
        if commit_clock.is_some()
            && tail.get_cuts().has_open_cuts()
            && let Some(footprint) = self.locks.index_modifications(attempt)?
            && !tail.preserve_records(footprint.iter_modified_keys(), commit_clock, shard, context)?
        {
            self.releases.push_front(release);
            return Ok(());
        }
        let writer = self.locks.get_holder(attempt).map_or(Writer::Other, |holder| {
            Writer::Program(ProgramKey { job: holder.job, home: attempt.home, serial: attempt.serial })
        });
        let (mut writes, mut stop_indexes) = (Memtable::default(), SmallVec::new());
        if let Some(ReleasedLocks { stop_indexes: indexes, modifications }) = self.locks.release(attempt)? {
            stop_indexes = indexes;
            if let Some(clock) = commit_clock {
                writes = tail.commit_footprint(modifications, clock, shard, context)?;
            }
        } else if inbound.is_none() {
            return Ok(());
        }
        let reservation =
            Some(context.memory.uncommitted_stops.reserve(size_of::<Completion>() + 2 * writes.memory_bytes()));
        let completion = inbound.map_or(Completion::Nothing, Completion::Release);
        let proposal = Proposal { writes, decision_clock: commit_clock, completion, reservation };
        tail.propose_as(writer, proposal, shard, context, |_, writes| Command::Release {
            inbound: inbound.map(|inbound| inbound.id),
            attempt,
            stop_indexes,
            writes,
        })?;
        self.notify_dependents(attempt, inbox, tail, context);
        Ok(())
    }
}

/// Returns the partition, and the key or prefix.
pub(crate) fn describe_access(access: &Access) -> Option<(String, String)> {
    keys::decode_record(access.get_key()).ok().map(|(partition, key)| (partition.to_owned(), key.to_owned()))
}

/// `footprint` is that of the stop with which the attempt has reached `footprint_bytes`.
pub(crate) fn create_size_error(footprint: &Footprint, footprint_bytes: usize) -> ProgramError {
    let partition = footprint.iter_accesses().next().and_then(|access| Some(describe_access(&access)?.0));
    ProgramError {
        type_name: "TransactionTooLarge".to_owned(),
        message: format!(
            "the locks and writes of the atomic program take {footprint_bytes} bytes, and the limit is \
             {FOOTPRINT_BYTES_MAX}; split it into several programs, or remove @atomic"
        ),
        traceback: Vec::new(),
        limit: Some(FOOTPRINT_BYTES_MAX as u64),
        partition,
    }
}
