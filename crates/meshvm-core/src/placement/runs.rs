//! Runs a delegate's stops on its copy of a partition.
//!
//! The stops of a turn are the partition's serial section, so a trial run finds beforehand which records and which parts
//! of its input a stop needs. A run that lacks anything has no effect.

use std::mem;

use meshvm_protocol::ShardId;

use super::copy_run::{CopyRun, RunOutcome, run_on_copy};
use super::holdings::{Holding, HoldingKey, Holdings, Phase, is_fenced};
use super::partition::{Partition, Turn};
use super::planner::{choose_input_range, estimate_stop_cost};
use super::read_set::ReadSet;
use super::record_cache::{Coverage, RecordCache, UnconfirmedWrites};
use crate::context::Context;
use crate::error::Result;

use crate::stop::{DELEGATED_GAS_MAX, Ending, Runtime, STOP_OVERHEAD_GAS, StopMode, Tracer};
use crate::store::{Memtable, encode_writes};
use crate::token::{ProgramKey, TransferId};
use crate::wire::{Batch, BatchBase, DelegatedStop, PayloadId, PreparedStop};

/// A turn sends a batch of this size ahead, so that the leader works while the delegate does.
const BATCH_BYTES: usize = 32 << 10;
/// About 50 ms, for which the leader's own stops may wait.
const TURN_GAS_MAX: u64 = 16_000_000;
const MISS_COUNT_MAX: u32 = 8;
pub(super) const FAILURE_COUNT_MAX: u32 = 6;
/// After this many failures a stop requests its whole input, because each run may need another part.
const PART_FAILURE_COUNT_MAX: u32 = 2;

pub(super) struct PartitionRunner<'a> {
    pub partition: &'a mut Partition,
    pub holdings: &'a mut Holdings,
    pub runtime: &'a mut Runtime,
    /// It takes the hops to cached partitions, so that their states stay on the node.
    pub led_shard: Option<ShardId>,
    /// The work of this step so far.
    pub gas: &'a mut u64,
}

/// Also returns the gas of the run.
fn run_stop(
    holding: &mut Holding,
    cache: &RecordCache,
    earlier_writes: Option<&UnconfirmedWrites>,
    runtime: &mut Runtime,
    context: &Context,
) -> Result<(RunOutcome, u64)> {
    let Some(job) = runtime.modules.get(holding.token.transfer.program.job) else {
        return Ok((RunOutcome::Unsuitable, 0));
    };
    let CopyRun { outcome, gas, reads, shared_parts } =
        run_on_copy(&job, (&holding.state, &holding.token.transfer), cache, earlier_writes, runtime, context)?;
    holding.reservation.grow(shared_parts.iter().map(|part| part.bytes.len()).sum());
    holding.state.input_parts.extend(shared_parts);
    holding.reads = ReadSet::default();
    let Some(reads) = ReadSet::try_reserve(reads, context) else { return Ok((RunOutcome::Unsuitable, gas)) };
    holding.reads = reads;
    Ok((if gas > DELEGATED_GAS_MAX { RunOutcome::Unsuitable } else { outcome }, gas))
}

impl PartitionRunner<'_> {
    /// Continues the turn, if there is one, until the step has used `gas_max`.
    pub(super) fn run_turn(&mut self, gas_max: u64, context: &mut Context) -> Result<()> {
        let Some(mut turn) = self.partition.turn.take() else { return Ok(()) };
        // The leader holds the batches in memory until they are committed.
        let turn_bytes_max = context.memory.partition_limit;
        let is_exhausted = |turn: &Turn| turn.total_bytes >= turn_bytes_max || turn.total_gas >= TURN_GAS_MAX;
        while *self.gas < gas_max
            && !is_exhausted(&turn)
            && let Some(id) = turn.stops.pop_front()
        {
            if turn.batch_bytes >= BATCH_BYTES.min(turn_bytes_max / 8).max(1) {
                let next_batch =
                    self.partition.create_batch(BatchBase::Batch(turn.batch.id), turn.batch.grant, context);
                let batch = Batch { has_successor: true, ..mem::replace(&mut turn.batch, next_batch) };
                self.partition.send_batch(batch, context);
                turn.batch_bytes = 0;
            }
            let earlier_gas = *self.gas;
            self.run_granted_stop(id, &mut turn, context)?;
            turn.total_gas += *self.gas - earlier_gas;
        }
        if turn.stops.is_empty() || is_exhausted(&turn) {
            self.partition.awaiting_grant.splice(..0, turn.stops);
            self.partition.send_batch(turn.batch, context);
            for (cause, update) in turn.deferred_updates {
                self.partition.handle_update(cause, &update, self.holdings, context);
            }
        } else {
            self.partition.turn = Some(turn);
        }
        Ok(())
    }

    fn run_granted_stop(&mut self, id: TransferId, turn: &mut Turn, context: &mut Context) -> Result<()> {
        let key = (self.partition.shard, id);
        let holding = self.holdings.stops.get_mut(&key).filter(|holding| matches!(holding.phase, Phase::AwaitingGrant));
        let Some(holding) = holding else { return Ok(()) };
        // The leader would reject the rest of the batch too.
        if is_fenced(&holding.token, context) {
            self.holdings.stops.remove(&key);
            return Ok(());
        }
        // The grant has left the leader before the request of this stop arrived.
        if self.partition.cache.get_coverage(&holding.reads.ranges) != Coverage::Current {
            holding.failure_count += 1;
            self.enqueue_stop(key, Phase::AwaitingGrant, context);
            return Ok(());
        }
        let (outcome, gas) = run_stop(holding, &self.partition.cache, Some(&turn.writes), self.runtime, context)?;
        *self.gas += STOP_OVERHEAD_GAS + gas;
        if let RunOutcome::Finished { ending, writes, is_current: true } = outcome {
            let bytes = self.add_to_batch(key, ending, &writes, gas, &mut turn.batch, context);
            turn.writes.add_writes(writes);
            (turn.batch_bytes, turn.total_bytes) = (turn.batch_bytes + bytes, turn.total_bytes + bytes);
        } else {
            context.counters.granted_stops_missed += 1;
            holding.failure_count += 1;
            self.prepare_next_run(key, outcome, gas, context);
        }
        Ok(())
    }

    /// Makes trial runs until the step has used `gas_max`.
    pub(super) fn run_trials(&mut self, gas_max: u64, context: &mut Context) -> Result<()> {
        // Without other delegates, a grant arrives as soon as a copy would.
        let needs_copy = context.assignments.get(self.partition.shard, self.partition.queue).is_some();
        while *self.gas < gas_max
            && let Some(id) = self.partition.runnable.pop_front()
        {
            let (key, cache) = ((self.partition.shard, id), &self.partition.cache);
            let holding = self.holdings.stops.get_mut(&key).filter(|holding| matches!(holding.phase, Phase::Runnable));
            let Some(holding) = holding else { continue };
            if needs_copy && cache.get_coverage(&[]) == Coverage::Missing {
                self.enqueue_stop(key, Phase::AwaitingRecords, context);
            } else if needs_trial(holding, cache, self.runtime, context) {
                let (outcome, gas) = run_stop(holding, cache, None, self.runtime, context)?;
                *self.gas += STOP_OVERHEAD_GAS + gas;
                context.counters.trial_runs += 1;
                self.prepare_next_run(key, outcome, gas, context);
            } else {
                self.enqueue_stop(key, Phase::AwaitingGrant, context);
            }
        }
        Ok(())
    }

    /// Requests what a run that has used `gas` was lacking.
    fn prepare_next_run(&mut self, key: HoldingKey, outcome: RunOutcome, gas: u64, context: &mut Context) {
        match outcome {
            RunOutcome::Finished { .. } => self.enqueue_stop(key, Phase::AwaitingGrant, context),
            RunOutcome::MissingRecords => self.enqueue_stop(key, Phase::AwaitingRecords, context),
            RunOutcome::Unsuitable => self.holdings.move_to_leader(key, self.runtime, context),
            RunOutcome::MissingInput(missing) => {
                let holding = self.holdings.stops.get_mut(&key).expect("the stop has just run");
                let range = choose_input_range(missing, holding.input_request_count, gas, context)
                    .filter(|_| holding.failure_count < PART_FAILURE_COUNT_MAX);
                context.counters.inputs_requested += u64::from(range.is_none());
                context.counters.input_parts_requested += u64::from(range.is_some());
                let transfer = &holding.token.transfer;
                let ProgramKey { home, serial, .. } = transfer.program;
                let payload = PayloadId::InputPart { home, serial, range, input_hash: transfer.get_input().get_hash() };
                context.request_payload(home, payload, None);
                holding.phase = Phase::AwaitingInput { payload, deadline: context.now + context.routes.get_timeout() };
                self.holdings.input_requests.insert(payload, key);
            }
        }
    }

    /// Lets a stop wait for records or for a grant, unless it has used up its runs.
    fn enqueue_stop(&mut self, key: HoldingKey, phase: Phase, context: &mut Context) {
        let holding = self.holdings.stops.get_mut(&key).expect("the caller has found the stop");
        let needs_records = matches!(phase, Phase::AwaitingRecords);
        (holding.phase, holding.miss_count) = (phase, holding.miss_count + u32::from(needs_records));
        if holding.miss_count > MISS_COUNT_MAX || holding.failure_count > FAILURE_COUNT_MAX {
            self.holdings.move_to_leader(key, self.runtime, context);
        } else if needs_records {
            self.partition.awaiting_records.push(key.1);
        } else {
            self.partition.awaiting_grant.push(key.1);
        }
    }

    /// Returns the bytes that the stop adds to `batch`.
    fn add_to_batch(
        &mut self,
        key: HoldingKey,
        ending: Ending,
        writes: &Memtable,
        gas: u64,
        batch: &mut Batch,
        context: &Context,
    ) -> usize {
        let holding = self.holdings.stops.get_mut(&key).expect("the stop has just run");
        let (token, epoch) = (holding.token, self.partition.cache.get_version().epoch);
        let tracer = Tracer { inbound: Some((&token, &holding.state.image)), epoch, context, mode: StopMode::INLINE };
        let (mut stop, next_state) =
            PreparedStop::new(token.transfer.program, &tracer, token.transfer.get_input(), ending, None);
        if self.holdings.planners.plan_cached_stop(&stop, self.runtime, context) {
            stop.destination = self.led_shard.unwrap_or(token.transfer.program.home);
        }
        if has_remote_input(holding)
            && let Some(job) = self.runtime.modules.get(token.transfer.program.job)
        {
            job.input_request_count.set(holding.input_request_count);
            job.lacks_input_parts.set(holding.state.input_parts.is_empty());
        }
        let mut encoded_writes = Vec::with_capacity(writes.memory_bytes());
        encode_writes(writes, &mut encoded_writes);
        let request_count = holding.input_request_count + holding.miss_count as usize;
        let cost_microseconds = estimate_stop_cost(&token.transfer, gas, request_count, context);
        let stop = DelegatedStop { token, stop, writes: encoded_writes.into(), cost_microseconds };
        let bytes = stop.estimate_bytes();
        *self.gas += next_state.image.len() as u64 / 8;
        holding.reservation.grow(next_state.image.len() + bytes);
        holding.phase = Phase::Proposed { batch_id: batch.id, next_state };
        batch.stops.push(stop);
        bytes
    }
}

fn has_remote_input(holding: &Holding) -> bool {
    holding.state.input.is_empty() && holding.token.transfer.get_input().get_hash().is_some()
}

/// On a whole copy, a stop can only lack parts of its input, and probably as many as the job's last stop did.
/// A program's first stop has not yet kept the parts that all its stops read.
fn needs_trial(holding: &Holding, cache: &RecordCache, runtime: &mut Runtime, context: &Context) -> bool {
    let mut get_expected_count = || {
        let job = runtime.modules.get(holding.token.transfer.program.job);
        // A stop that does miss a part of a shared input reads it without failing.
        let is_trial_useless =
            context.shared_files.is_some() && job.as_ref().is_some_and(|job| job.lacks_input_parts.get());
        if is_trial_useless { 0 } else { job.map_or(0, |job| job.input_request_count.get()).max(1) }
    };
    cache.is_partial()
        || has_remote_input(holding)
            && cache.get_coverage(&[]) != Coverage::Missing
            && (holding.failure_count > 0
                || holding.token.transfer.stop_index == 0
                || holding.input_request_count < get_expected_count())
}
