//! A home shard's part in atomic programs: its log decides each attempt once.
//!
//! Only one attempt of a program travels at a time. A wound only marks it as doomed; it still comes home as a result,
//! which names its participants. The home then commits or aborts it, and sends each participant the decision.

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{AttemptSummary, NodeId, Outcome, ProgramError, ProgramResult, ShardId, Status};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::{FatalError, Result};
use crate::leader::custody::Custody;
use crate::leader::services::LeaderServices;
use crate::leader::tail::{Completion, DecisionCompletion, Inbound, Proposal, Tail};
use crate::metrics::ProgramEnd;
use crate::state::{Command, Decision, Shard, split_trace, strip_trace};
use crate::stop::{Attempt, StopMode, Tracer};
use crate::store::{Memtable, TableReader, keys};
use crate::token::{AttemptId, FencingToken, ProgramKey};
use crate::wire::{CommitQuery, CustodyMessage};

/// Stored for an unfinished program from its first wound on.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct AttemptRecord {
    /// The attempts up to this number will not commit.
    last_aborted_number: u32,
    /// These two are set when the doomed attempt comes home.
    priority: u64,
    total_gas: u64,
}

fn read_record(reader: &TableReader<'_>, serial: u64) -> Result<Option<AttemptRecord>> {
    reader.get_inline(&keys::encode_attempt(serial))?.map(decode).transpose()
}

fn must_abort(record: Option<AttemptRecord>, attempt: AttemptId) -> bool {
    record.is_some_and(|record| record.last_aborted_number >= attempt.number)
}

/// The transfer with which an attempt comes home.
pub(crate) struct AttemptResult<'a> {
    pub token: &'a FencingToken,
    pub holder: NodeId,
    pub status: Status,
    pub image: &'a Bytes,
    /// The writes of a fold, and the packed outcome that goes with them. They count only if the attempt commits.
    pub fold: Option<(Memtable, Bytes)>,
}

#[derive(Default)]
pub(crate) struct Coordinator {
    /// The shards that are told if a travelling attempt is doomed.
    watchers: FxHashMap<AttemptId, SmallVec<[ShardId; 4]>>,
    /// The serials that have an `AttemptRecord`, committed or not. It saves the other programs two reads.
    wounded_serials: FxHashSet<u64>,
    /// The serials whose result is proposed and not committed. No wound may be logged after it.
    finishing_serials: FxHashSet<u64>,
}

impl Coordinator {
    pub(crate) fn load(shard: &Shard) -> Result<Self> {
        let mut coordinator = Self::default();
        shard.table.read().scan(&keys::get_attempt_prefix(), &[], |key, _| {
            let serial = keys::decode_attempt(key)
                .ok_or_else(|| FatalError::ViolatedInvariant(format!("attempt key {key:?}")))?;
            coordinator.wounded_serials.insert(serial);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(coordinator)
    }

    /// Includes the uncommitted tail.
    fn read_attempt_record(&self, serial: u64, tail: &Tail, shard: &Shard) -> Result<Option<AttemptRecord>> {
        if !self.wounded_serials.contains(&serial) {
            return Ok(None);
        }
        read_record(&tail.read(shard), serial)
    }

    /// Returns the next attempt of a queued atomic program.
    pub(crate) fn begin_attempt(
        &self,
        program: ProgramKey,
        services: &mut LeaderServices,
        tail: &Tail,
        shard: &Shard,
        context: &Context,
    ) -> Result<Attempt> {
        Ok(match self.read_attempt_record(program.serial, tail, shard)? {
            Some(AttemptRecord { last_aborted_number, priority, total_gas }) => {
                Attempt { number: last_aborted_number.saturating_add(1), priority, total_gas, ..Attempt::default() }
            }
            None => {
                Attempt { number: 1, priority: services.contention.draw_priority(context.node), ..Attempt::default() }
            }
        })
    }

    /// Includes the uncommitted tail.
    fn is_finished(&self, serial: u64, shard: &Shard) -> Result<bool> {
        Ok(self.finishing_serials.contains(&serial)
            || shard.table.read().get(&keys::encode_program_id(serial))?.is_none())
    }

    /// Does not answer for a finished program, whose decision is on its way.
    pub(crate) fn handle_commit_query(
        &self,
        query: CommitQuery,
        reply_to: ShardId,
        tail: &mut Tail,
        shard: &Shard,
        context: &Context,
    ) -> Result<()> {
        if !self.is_finished(query.attempt.serial, shard)? {
            tail.confirm_leadership(Completion::NotCommitted(query, reply_to), context);
        }
        Ok(())
    }

    /// Answers only if the attempt is doomed, or when it becomes so. Any other end reaches `reply_to` as a decision.
    pub(crate) fn handle_attempt_query(
        &mut self,
        attempt: AttemptId,
        wounds: bool,
        reply_to: ShardId,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        if must_abort(read_record(&shard.table.read(), attempt.serial)?, attempt) {
            context.send_to_leader(reply_to, CustodyMessage::AttemptAborted(attempt));
            return Ok(());
        }
        if self.is_finished(attempt.serial, shard)? {
            return Ok(());
        }
        let is_wounded = must_abort(self.read_attempt_record(attempt.serial, tail, shard)?, attempt);
        let watchers = self.watchers.entry(attempt).or_default();
        if !watchers.contains(&reply_to) {
            watchers.push(reply_to);
        }
        if wounds && !is_wounded {
            context.counters.attempts_wounded += 1;
            self.wounded_serials.insert(attempt.serial);
            let mut writes = Memtable::default();
            let record = AttemptRecord { last_aborted_number: attempt.number, priority: 0, total_gas: 0 };
            writes.put(keys::encode_attempt(attempt.serial), encode(&record)[..].into());
            let completion = Completion::Wound(attempt);
            tail.propose_writes(Proposal { writes, completion, ..Proposal::default() }, shard, context)?;
        }
        Ok(())
    }

    pub(crate) fn complete_wound(&mut self, attempt: AttemptId, context: &mut Context) {
        for watcher in self.watchers.remove(&attempt).unwrap_or_default() {
            context.send_to_leader(watcher, CustodyMessage::AttemptAborted(attempt));
        }
    }

    /// Decides the attempt whose result has arrived.
    pub(crate) fn propose_decision(
        &mut self,
        AttemptResult { token, holder, mut status, image, fold }: AttemptResult<'_>,
        services: &mut LeaderServices,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let (program, inbound) = (token.transfer.program, Inbound::new(token, holder));
        let (mut packed_outcome, attempt) = Attempt::split(&strip_trace(image))?;
        services.contention.observe_priority(attempt.priority);
        let (id, mut writes) = (program.get_attempt_id(attempt.number), Memtable::default());
        let must_abort = must_abort(self.read_attempt_record(program.serial, tail, shard)?, id);
        let mut is_final = true;
        if must_abort {
            let is_cancelled = status == Status::Cancelled || tail.get_job_flags().is_cancelled(program.job);
            let max_attempts = services.runtime.modules.find_job(program.job, shard)?.and_then(|job| job.max_attempts);
            is_final = is_cancelled || max_attempts.is_some_and(|limit| attempt.number >= limit.get());
            status = if is_cancelled { Status::Cancelled } else { Status::Conflict };
            if is_final {
                packed_outcome = create_final_outcome(status, &attempt, packed_outcome)?;
            }
        }
        if !is_final {
            let Attempt { number, priority, total_gas, .. } = attempt;
            let record = AttemptRecord { last_aborted_number: number, priority, total_gas };
            writes.put(keys::encode_attempt(program.serial), encode(&record)[..].into());
        } else if must_abort || attempt.number > 1 {
            writes.delete(keys::encode_attempt(program.serial));
        }
        let commits = status == Status::Completed;
        if let Some((fold_writes, folded_outcome)) = fold.filter(|_| commits) {
            writes.absorb(fold_writes);
            packed_outcome = folded_outcome;
        }
        let (participants, clock) = (attempt.participants, tail.get_cuts().clock);
        let decision = Decision { program, attempt: attempt.number, commits, participants, clock };

        let result = Tracer { inbound: Some((token, image)), epoch: tail.epoch, context, mode: StopMode::INLINE }
            .finish_trace(&packed_outcome);
        if is_final {
            self.finishing_serials.insert(program.serial);
        }
        let held_bytes = size_of::<Completion>() + image.len() + 2 * writes.memory_bytes();
        let reservation = Some(context.memory.uncommitted_stops.reserve(held_bytes));
        let completion = Completion::Decision(DecisionCompletion {
            inbound,
            decision: decision.clone(),
            is_final,
            end: ProgramEnd::new(status, split_trace(image).1, context.get_unix_time()),
            has_waited: attempt.has_waited,
        });
        tail.propose(
            Proposal { writes, completion, reservation, decision_clock: None },
            shard,
            context,
            |entry, writes| {
                let result = is_final.then(|| (status, entry.add_payload(&result)));
                Command::Decide { inbound: inbound.id, decision, result, writes }
            },
        )
    }

    /// `sequences` are those of the transfers to the participants.
    pub(crate) fn complete_decision(
        &mut self,
        completion: &DecisionCompletion,
        sequences: SmallVec<[u64; 4]>,
        custody: &mut Custody,
        context: &mut Context,
    ) {
        let DecisionCompletion { inbound, ref decision, is_final, .. } = *completion;
        let program = decision.program;
        custody.acknowledge_inbound(inbound, context);
        self.watchers.remove(&program.get_attempt_id(decision.attempt));
        for key in decision.participants.iter().copied().zip(sequences) {
            custody.outbox.offer_token(key, decision.to_transfer(), context);
        }
        context.counters.attempts_repeated += u64::from(!is_final);
        if is_final {
            completion.end.record_commit(&mut context.counters, &mut context.distributions);
            self.finishing_serials.remove(&program.serial);
            self.wounded_serials.remove(&program.serial);
        }
    }
}

/// Returns the outcome of a doomed attempt that is not repeated. Its value and error may rest on inconsistent reads.
fn create_final_outcome(status: Status, attempt: &Attempt, packed_outcome: Bytes) -> Result<Bytes> {
    let outcome = ProgramResult { program_id: String::new(), packed_outcome }.unpack_outcome();
    let Outcome { usage, output, .. } = outcome.map_err(|error| FatalError::ViolatedInvariant(error.to_string()))?;
    let error = (status == Status::Conflict).then(|| ProgramError {
        type_name: "Conflict".to_owned(),
        message: format!("the program lost a lock conflict in each of its {} allowed attempts", attempt.number),
        traceback: Vec::new(),
        limit: Some(attempt.number.into()),
        partition: None,
    });
    let attempts = Some(AttemptSummary { attempt_count: attempt.number, total_gas_used: attempt.total_gas });
    Ok(ProgramResult::pack_outcome(&Outcome { error, output, attempts, ..Outcome::new(status, usage) }))
}
