//! A shard's part in atomic programs: it turns their stops into locks, and applies or drops them when told to.

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{Outcome, ProgramError, Status};
use smallvec::SmallVec;

use crate::context::Context;
use crate::error::Result;
use crate::leader::Leader;
use crate::leader::custody::{Arrival, Origin};
use crate::leader::tail::{Completion, Inbound};
use crate::locks::{Access, Footprint, FootprintRecord, LockTable, Owner, ReleasedLocks};
use crate::state::{Command, Shard};
use crate::stop::{Attempt, Ending};
use crate::store::{Memtable, UnpackedCommands, encode_writes, keys};
use crate::token::AttemptId;

/// The limit on the footprints of one attempt. It bounds the leaders' memory and the log entry that commits them.
const FOOTPRINT_BYTES_MAX: usize = 16 << 20;

/// The end of an attempt, as a participant learns it.
pub(crate) struct Release {
    pub attempt: AttemptId,
    /// If the attempt commits, the cut clock at which its home decided that.
    pub commit_clock: Option<u32>,
    /// The transfer that carried the decision. Without one, the home has answered that the attempt is doomed.
    pub inbound: Option<Inbound>,
}

/// Rebuilds the lock table from the committed footprints.
pub(crate) fn load_locks(shard: &Shard, context: &mut Context) -> Result<LockTable> {
    let (mut locks, mut cache) = (LockTable::default(), UnpackedCommands::default());
    if shard.ledger.footprint_count > 0 {
        shard.table.read().scan(&keys::get_footprint_prefix(), &[], |_, value| {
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
    /// Grants the locks of an atomic stop, and returns the footprint to log, if any. `ending` becomes a failure if the
    /// attempt has outgrown its limit.
    pub(crate) fn grant_locks(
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
    pub(crate) fn release_locks(&mut self, shard: &Shard, context: &mut Context) -> Result<()> {
        while context.memory.can_run_stop()
            && let Some(release) = self.releases.pop_front()
        {
            self.propose_release(release, shard, context)?;
        }
        self.resume_imports(shard, context)?;
        self.resume_reads(shard, context)
    }

    /// A long stop on the partition may go on: what it has accessed so far does not conflict with the released locks.
    fn propose_release(&mut self, release: Release, shard: &Shard, context: &mut Context) -> Result<()> {
        let Release { attempt, commit_clock, inbound } = release;
        if let Some(clock) = commit_clock
            && !self.preserve_locked_records(attempt, clock, shard, context)?
        {
            self.releases.push_front(release);
            return Ok(());
        }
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
}

/// Returns the partition, and the key or prefix.
pub(crate) fn describe_access(access: &Access) -> Option<(String, String)> {
    keys::decode_record(access.get_key()).ok().map(|(partition, key)| (partition.to_owned(), key.to_owned()))
}
