//! Runs each stop on the core's thread for at most one slice, and proposes it if it has hopped or finished by then.
//!
//! A stop has no effect until its record is proposed, and it keeps its arrival state, so it can be abandoned at
//! any point and run again.

use bytes::Bytes;
use meshvm_protocol::{Outcome, Placement, ProgramError, Status};
use meshvm_vm::{State, read_output, read_summary};

use super::Executor;
use super::cached_stops::find_foreign_partition;
use super::previews::send_preview;
use super::visit_counts::EQUIVALENT_SCAN_BYTES;
use crate::context::Context;
use crate::error::Result;
use crate::leader::atomic::{Coordinator, Participant, create_size_error};
use crate::leader::children::propose_fork;
use crate::leader::custody::{Arrival, ArrivalCause, FinishedStop, Inbox, propose_stop};
use crate::leader::delegation::HotPartitions;
use crate::leader::payloads::PayloadRequests;
use crate::leader::services::LeaderServices;
use crate::leader::tail::{Inbound, Successor, Tail};
use crate::locks::{Footprint, Owner};
use crate::placement::{estimate_stop_cost, get_copy_bytes_max};
use crate::state::{Shard, strip_trace};
use crate::stop::{
    AccessTracker, Attempt, DELEGATED_GAS_MAX, Ending, LoadedJob, RunEnd, RunningStop, STOP_OVERHEAD_GAS, StopMode,
    StopRun, Stopwatch, Tracer, VmPanic,
};
use crate::store::{LOAD_COUNT_MAX, Memtable, PartitionCopy};
use crate::token::{FencingToken, InputReference, TransferKind};
use crate::wire::{PredictedStop, PreparedStop};

pub(super) fn create_error(type_name: &str, message: String) -> ProgramError {
    ProgramError { type_name: type_name.to_owned(), message, traceback: Vec::new(), limit: None, partition: None }
}

fn read_partition_name(arrival: &Arrival) -> Option<String> {
    Some(read_summary(&strip_trailers(arrival).ok()?).ok()?.partition.to_owned())
}

pub(super) fn strip_trailers(arrival: &Arrival) -> Result<Bytes> {
    let image = strip_trace(&arrival.state.image);
    Ok(if arrival.get_attempt_id().is_atomic() { Attempt::split(&image)?.0 } else { image })
}

pub(super) fn create_tracker(arrival: &Arrival, attempt: Option<&Attempt>, is_contended: bool) -> AccessTracker {
    // A plain stop gets its priority when it first waits.
    let (priority, earlier_bytes) = attempt.map_or((0, 0), |attempt| (attempt.priority, attempt.footprint_bytes));
    AccessTracker::new(Owner { priority, id: arrival.get_attempt_id() }, is_contended, earlier_bytes)
}

/// The subsystems that a stop passes on its way from the inbox to the tail.
pub(crate) struct StopRunner<'a> {
    pub executor: &'a mut Executor,
    pub inbox: &'a mut Inbox,
    pub hot_partitions: &'a mut HotPartitions,
    pub participant: &'a mut Participant,
    pub coordinator: &'a mut Coordinator,
    pub payloads: &'a mut PayloadRequests,
    pub tail: &'a mut Tail,
    pub services: &'a mut LeaderServices,
}

impl StopRunner<'_> {
    /// Runs the next queued stop for up to one slice, and returns the work done, in gas; 0 if nothing was queued.
    pub(crate) fn run_next_stop(&mut self, shard: &Shard, context: &mut Context) -> Result<u64> {
        let stopwatch = Stopwatch::start(&context.config);
        let gas = self.run_next_arrival(shard, context)?;
        Ok(if gas == 0 { 0 } else { stopwatch.measure_work(gas, &context.config) })
    }

    fn run_next_arrival(&mut self, shard: &Shard, context: &mut Context) -> Result<u64> {
        let Some(arrival) = self.inbox.take_next(shard, context) else { return self.run_next_preview(shard, context) };
        let Some(arrival) = self.apply_preview(arrival, context) else { return Ok(STOP_OVERHEAD_GAS) };
        let job = arrival.get_program().job;
        let gas = STOP_OVERHEAD_GAS + self.run_stop(arrival, shard, context)?;
        self.inbox.charge_gas(job, gas);
        let ledger = &shard.ledger;
        context.priorities.record_stop(ledger.job_flags.get_priority(job), gas, ledger.count_unfinished_programs(job));
        context.memory.checkpoint_lag.record_writes(job, 1);
        Ok(gas)
    }

    /// Returns the work beyond `STOP_OVERHEAD_GAS`.
    fn run_stop(&mut self, mut arrival: Arrival, shard: &Shard, context: &mut Context) -> Result<u64> {
        let program = arrival.get_program();
        if arrival.is_result() {
            return self.handle_result(arrival, shard, context);
        }
        if arrival.is_suspended(self.tail.get_job_flags(), context) {
            self.participant.remove_waiter(arrival.get_attempt_id(), self.inbox, self.tail, context);
            // The stop must see the writes that are made during the pause.
            self.executor.cached_stops.remove_program(program);
            self.inbox.suspend_arrival(arrival);
            return Ok(0);
        }
        if self.forward_restored_state(&arrival, shard, context)? {
            return Ok(0);
        }
        let (ref state, attempt) = self.open_state(&arrival, shard, context)?;
        if let ArrivalCause::Transfer { token, holder } = arrival.cause
            && let TransferKind::Fork { .. } = token.transfer.kind
        {
            // A parked parent holds no quota.
            self.executor.remote_inputs.release(program.serial);
            let inbound = Inbound::new(&token, holder);
            if let Some(gas) = propose_fork((token, inbound), &arrival.state.image, self.tail, shard, context)? {
                return Ok(gas);
            }
        }
        let is_cancelled = self.tail.get_job_flags().is_cancelled(program.job);
        if is_cancelled || self.participant.must_abort(arrival.get_attempt_id()) {
            let status = if is_cancelled { Status::Cancelled } else { Status::Conflict };
            return self.end_program(arrival, attempt, status, None, shard, context).map(|()| 0);
        }
        if arrival.has_missed_start_deadline(context) {
            // The deadline stays stored, for a backup in whose cut the call is still queued.
            arrival.start_deadline = None;
            return self.end_program(arrival, attempt, Status::Expired, None, shard, context).map(|()| 0);
        }
        if !self.services.runtime.modules.request_turn(program.job) {
            self.queue_for_worker(arrival, true, context);
            return Ok(0);
        }
        let Some(job) = self.services.runtime.modules.find_job(program.job, shard)? else {
            self.executor.module_waits.add_arrival(arrival, self.payloads, context);
            return Ok(0);
        };
        if let Some(partition) = find_foreign_partition(&arrival, &state.image, shard, context) {
            return self.run_cached_stop(arrival, partition, &job, shard, context);
        }
        let mut stop = match self.begin_stop(&arrival, &job, state, context) {
            Ok(stop) => stop,
            Err(error) => {
                return self.end_program(arrival, attempt, Status::Failed, Some(error), shard, context).map(|()| 0);
            }
        };

        let is_at_partition = arrival.is_hop();
        let is_contended = self.participant.locks.index_partition(arrival.get_queue_key())?;
        let needs_tracker = is_at_partition && (is_contended || attempt.is_some());
        let mut tracker = needs_tracker.then(|| create_tracker(&arrival, attempt.as_ref(), is_contended));
        let scanned_bytes = if is_at_partition { job.scanned_bytes.get() } else { 0 };
        if is_at_partition && scanned_bytes == 0 && self.executor.visit_counts.record_visit(arrival.get_queue_key()) {
            // The stop does not need the copy, so it does not wait for the disk.
            let copy_partition =
                || self.tail.read_partition(&stop.partition_prefix, EQUIVALENT_SCAN_BYTES, shard, context).map(drop);
            shard.table.call_if_resident(copy_partition).transpose()?;
        }
        let mut run_slice = || {
            let reader = self.tail.read_partition(&stop.partition_prefix, scanned_bytes, shard, context)?;
            stop.run_slice(reader, tracker.as_mut().map(|tracker| (&self.participant.locks, tracker)), context)
        };
        let may_wait = arrival.load_count < LOAD_COUNT_MAX;
        let ending = match if may_wait { shard.table.call_without_blocking(run_slice) } else { Ok(run_slice()) } {
            Ok(ending) => ending?,
            Err(load) => {
                context.counters.disk_waits += 1;
                context.disk.record_load_wait(load);
                arrival.load_count += 1;
                self.executor.disk_waits.push(load, arrival);
                let gas = stop.slice_gas_used;
                stop.into_writes(&mut self.services.runtime);
                return Ok(gas);
            }
        };
        if is_at_partition {
            job.scanned_bytes.set(stop.scanned_bytes);
        }
        if ending.is_some() && is_at_partition && tracker.is_none() && job.placement != Placement::Move {
            self.record_delegable_stop(&arrival, &stop, shard, context)?;
        }
        let (end, gas) = (RunEnd::new(ending, &stop), stop.slice_gas_used);
        let run = StopRun { end, tracker, gas, running_us: None, writes: stop.into_writes(&mut self.services.runtime) };
        Ok(gas + self.finish_run(arrival, job, attempt, run, shard, context)? as u64 / 8)
    }

    pub(super) fn begin_stop(
        &mut self,
        arrival: &Arrival,
        job: &LoadedJob,
        state: &State,
        context: &Context,
    ) -> Result<RunningStop, ProgramError> {
        let stop = match arrival.cause {
            ArrivalCause::Launch(_) => RunningStop::start(job, state, &mut self.services.runtime, context),
            ArrivalCause::Transfer { .. } => RunningStop::resume(job, state, &mut self.services.runtime),
        };
        let mut stop = stop.map_err(|message| create_error("InvalidState", message))?;
        stop.open_shared_input(arrival.get_program(), arrival.input, context);
        Ok(stop)
    }

    /// Acts on a `run` whose reads are current. Returns the size of the new image, or 0 if the stop must run again.
    #[inline]
    pub(super) fn finish_run(
        &mut self,
        mut arrival: Arrival,
        job: LoadedJob,
        attempt: Option<Attempt>,
        StopRun { end, mut tracker, writes, gas, running_us }: StopRun,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<usize> {
        // Before any wait for a lock, because atomic programs would wait for the input too.
        if let RunEnd::MissingInput(missing) = end {
            if std::mem::take(&mut arrival.is_predicted) {
                job.prediction_score.record_misprediction();
            }
            self.executor.request_input(arrival, missing, gas, tracker.is_some(), self.payloads, context);
            return Ok(0);
        }
        if let Some(tracker) = tracker.take_if(|tracker| !tracker.conflicts.is_empty()) {
            self.block_stop(arrival, tracker, attempt, context);
            return Ok(0);
        }
        if let Some(tracker) = tracker.as_ref().filter(|_| attempt.is_some())
            && let Some(footprint_bytes) = tracker.get_excessive_bytes()
        {
            let error = create_size_error(&tracker.footprint, footprint_bytes);
            return self.end_program(arrival, attempt, Status::Failed, Some(error), shard, context).map(|()| 0);
        }
        job.inline_slice.record_run((!matches!(end, RunEnd::Interrupted)).then_some(gas), context.config.slice_gas);
        let mut ending = match end {
            RunEnd::Ended(ending) => ending,
            // Like an exception, it keeps the writes before it. The host has only complete ones.
            RunEnd::Panicked(VmPanic { message, usage, stop_output }) => {
                context.counters.vm_panics += 1;
                let error = Some(create_error("InternalError", message));
                let output = read_output(&strip_trailers(&arrival)?).unwrap_or_default() + &stop_output;
                Ending::Finished(Outcome { error, output, ..Outcome::new(Status::Failed, usage) })
            }
            RunEnd::Interrupted | RunEnd::MissingInput(_) => {
                self.queue_for_worker(arrival, false, context);
                return Ok(0);
            }
        };

        let mut footprint = Footprint { writes, ..tracker.map(|tracker| tracker.footprint).unwrap_or_default() };
        let watches = &self.tail.watches;
        if watches.blocks_writes(&footprint.writes) || footprint.adds.keys().any(|key| watches.is_protected(key)) {
            context.counters.writers_deferred += 1;
            self.inbox.park_writer(arrival, context);
            return Ok(0);
        }
        if attempt.is_none() && !footprint.adds.is_empty() {
            footprint = Footprint { writes: footprint.into_writes(&self.tail.read(shard))?, ..Footprint::default() };
        }
        if attempt.is_none() && !self.tail.preserve_written_records(&footprint.writes, shard, context)? {
            self.inbox.enqueue(arrival);
            return Ok(0);
        }
        if let (ArrivalCause::Launch(program), None, Ending::Hopped(state)) = (arrival.cause, &attempt, &mut ending) {
            let input = state.input.clone();
            arrival.input =
                self.executor.remote_inputs.leave_at_home(program, &mut state.input, self.services, shard, context);
            if let InputReference::AtHome(input_hash) = arrival.input {
                let first_stop = PredictedStop { program, input_hash, stop_index: 1 };
                arrival.is_predicted =
                    self.services.run_ahead.start_run(first_stop, &job, &state.image, &input, context);
            }
        } else if matches!(arrival.input, InputReference::AtHome(_)) {
            job.prediction_score.record_stop(arrival.has_received_part());
        }
        self.propose_ending(arrival, attempt, footprint, (ending, StopMode::Direct { running_us }), shard, context)
    }

    pub(super) fn queue_for_worker(&mut self, arrival: Arrival, is_deferred: bool, context: &Context) {
        let has_claims = self.participant.has_claims(arrival.get_attempt_id());
        self.executor.long_stops.add_arrival(arrival, has_claims, is_deferred, &mut self.services.quotas, context);
    }

    pub(super) fn block_stop(
        &mut self,
        arrival: Arrival,
        tracker: AccessTracker,
        attempt: Option<Attempt>,
        context: &mut Context,
    ) {
        let has_locks = attempt.is_some_and(|attempt| !attempt.participants.is_empty());
        self.services.contention.record_lock_wait(context.now);
        self.participant.block_stop(arrival, tracker, has_locks, self.inbox, self.tail, context);
    }

    /// Ends the program as it arrived, without the writes, the gas and the output of this stop.
    #[cold]
    pub(super) fn end_program(
        &mut self,
        arrival: Arrival,
        attempt: Option<Attempt>,
        status: Status,
        error: Option<ProgramError>,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let image = strip_trailers(&arrival)?;
        let mode = find_foreign_partition(&arrival, &image, shard, context)
            .map_or(StopMode::INLINE, |_| StopMode::Cached(shard.id));
        let usage = read_summary(&image).map(|summary| summary.usage).unwrap_or_default();
        let outcome = Outcome { error, output: read_output(&image).unwrap_or_default(), ..Outcome::new(status, usage) };
        self.propose_ending(arrival, attempt, Footprint::default(), (Ending::Finished(outcome), mode), shard, context)
            .map(drop)
    }

    /// Returns the state without its trailers and, for an atomic program, the attempt.
    pub(super) fn open_state(
        &mut self,
        arrival: &Arrival,
        shard: &Shard,
        context: &Context,
    ) -> Result<(State, Option<Attempt>)> {
        let image = strip_trace(&arrival.state.image);
        let (image, attempt) = match arrival.cause {
            ArrivalCause::Launch(program) if shard.ledger.jobs[&program.job].is_atomic => {
                (image, self.coordinator.begin_attempt(program, self.services, self.tail, shard, context)?)
            }
            ArrivalCause::Transfer { .. } if arrival.get_attempt_id().is_atomic() => Attempt::split(&image)?,
            _ => return Ok((State { image, ..arrival.state.clone() }, None)),
        };
        self.services.contention.observe_priority(attempt.priority);
        Ok((State { image, ..arrival.state.clone() }, Some(attempt)))
    }

    /// Counts a finished plain stop toward the load of its partition.
    fn record_delegable_stop(
        &mut self,
        arrival: &Arrival,
        stop: &RunningStop,
        shard: &Shard,
        context: &Context,
    ) -> Result<()> {
        let gas = stop.slice_gas_used;
        if let ArrivalCause::Transfer { token: FencingToken { ref transfer, .. }, .. } = arrival.cause
            && (gas <= DELEGATED_GAS_MAX || !stop.has_writes())
        {
            let cost = estimate_stop_cost(transfer, gas, arrival.input_request_count, context);
            self.hot_partitions.record_stop(transfer, cost, stop.has_writes());
            if let Some(is_small) = self.hot_partitions.find_unknown_size(transfer.queue, &context.config) {
                let (reader, bytes_max) = (self.tail.read(shard), get_copy_bytes_max(context));
                let read_copy =
                    || PartitionCopy::read(&reader, &stop.partition_prefix, bytes_max, &mut PartitionCopy::default());
                *is_small = shard.table.call_without_blocking(read_copy).ok().transpose()?.map(|copy| copy.is_some());
            }
        }
        Ok(())
    }

    /// Proposes a stop that ran here, and returns the size of its new image. A plain stop's `footprint` has only
    /// writes.
    pub(super) fn propose_ending(
        &mut self,
        arrival: Arrival,
        mut attempt: Option<Attempt>,
        mut footprint: Footprint,
        (mut ending, mode): (Ending, StopMode),
        shard: &Shard,
        context: &mut Context,
    ) -> Result<usize> {
        let (mut writes, footprint) = match &mut attempt {
            Some(attempt) => (
                Memtable::default(),
                self.participant.grant_locks(&arrival, attempt, footprint, &mut ending, self.tail, context),
            ),
            None => (std::mem::take(&mut footprint.writes), None),
        };
        if arrival.start_deadline.is_some()
            && let Some(key) = shard.find_start_deadline_key(arrival.get_program())?
        {
            writes.delete(key);
        }
        let has_waited = self.participant.remove_waiter(arrival.get_attempt_id(), self.inbox, self.tail, context);
        if let Some(attempt) = &mut attempt {
            attempt.has_waited |= has_waited;
        }
        let is_forwarded = mode == StopMode::Forwarded;
        let (predecessor, inbound) = match &arrival.cause {
            ArrivalCause::Launch(_) => (None, None),
            ArrivalCause::Transfer { token, holder } => {
                if !is_forwarded && arrival.is_hop() {
                    context
                        .distributions
                        .partitions
                        .record_stop(token.transfer.queue.get_hash(), context.now, || read_partition_name(&arrival));
                }
                (Some((token, &arrival.state.image[..])), Some(Inbound::new(token, *holder)))
            }
        };
        let tracer = Tracer { inbound: predecessor, epoch: self.tail.epoch, context, mode };
        let (mut stop, state) = PreparedStop::new(arrival.get_program(), &tracer, arrival.input, ending, attempt);
        self.executor.cached_stops.remove_program(arrival.get_program());
        let preview_node = if !is_forwarded && self.divert_to_cache(&mut stop, context) {
            None
        } else {
            send_preview(&arrival, stop.destination, &stop.outbound, &state, context)
        };
        let image_bytes = state.image.len();
        propose_stop(
            FinishedStop {
                inbound,
                stop,
                writes,
                footprint,
                successor: Successor::Local(state, preview_node),
                is_forwarded,
            },
            self.tail,
            shard,
            context,
        )?;
        Ok(image_bytes)
    }
}
