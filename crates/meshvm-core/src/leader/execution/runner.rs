//! Runs stops, in slices, until they hop or finish.
//!
//! A stop has no effect until its record is proposed, and it keeps its arrival state, so it can be abandoned at
//! any point and run again.

use meshvm_protocol::{Outcome, Placement, ProgramError, Status};
use meshvm_vm::{State, read_output, read_summary};

use super::{Execution, Executor};
use crate::context::Context;
use crate::error::Result;
use crate::leader::atomic::{AttemptResult, Coordinator, Participant};
use crate::leader::custody::{Arrival, FinishedStop, Inbox, Origin, propose_result, propose_stop};
use crate::leader::delegation::HotPartitions;
use crate::leader::payloads::PayloadRequests;
use crate::leader::services::LeaderServices;
use crate::leader::tail::{Inbound, Successor, Tail};
use crate::locks::{Footprint, Owner};
use crate::placement::estimate_stop_cost;
use crate::state::{Shard, split_trace, strip_trace};
use crate::stop::{AccessTracker, Attempt, Ending, RunningStop, STOP_OVERHEAD_GAS, Tracer};
use crate::store::Memtable;
use crate::token::{FencingToken, TransferKind};
use crate::wire::PreparedStop;

fn create_ending(status: Status, error: Option<ProgramError>, state: &State) -> Ending {
    let usage = read_summary(&state.image).map(|summary| summary.usage).unwrap_or_default();
    let output = read_output(&state.image).unwrap_or_default();
    Ending::Finished(Outcome { error, output, ..Outcome::new(status, usage) })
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
        let Some(arrival) = self.inbox.take_next() else {
            return Ok(0);
        };

        let (queue, program) = (arrival.get_queue_key(), arrival.get_program());
        if let Origin::Transfer { token, holder } = arrival.origin
            && let TransferKind::Result(status) = token.transfer.kind
        {
            let (inbound, image) = (Inbound::new(&token, holder), &arrival.state.image);
            if token.transfer.get_attempt_id().is_atomic() {
                self.coordinator.propose_decision(
                    AttemptResult { token: &token, holder, status, image },
                    self.services,
                    self.tail,
                    shard,
                    context,
                )?;
            } else {
                self.executor.remote_inputs.release(program.serial);
                let tracer = Tracer { inbound: Some((&token, image)), epoch: self.tail.epoch, context };
                let result = tracer.finish_trace(split_trace(image).0);
                propose_result(inbound, program, status, &result, self.tail, shard, context)?;
            }
            self.inbox.release(queue);
            return Ok(STOP_OVERHEAD_GAS);
        }
        let (ref state, attempt) = self.open_state(&arrival, shard, context)?;
        let is_cancelled = self.tail.get_job_flags().is_cancelled(program.job);
        if is_cancelled || self.participant.must_abort(arrival.get_attempt_id()) {
            let ending = create_ending(if is_cancelled { Status::Cancelled } else { Status::Conflict }, None, state);
            self.propose_ending(arrival, attempt, Footprint::default(), ending, shard, context)?;
        } else if let Some(job) = self.services.runtime.modules.find_job(program.job, shard)? {
            let stop = match arrival.origin {
                Origin::Launch(_) => RunningStop::start(&job, &state.input, &mut self.services.runtime),
                Origin::Transfer { .. } => RunningStop::resume(&job, state, &mut self.services.runtime),
            };
            match stop {
                Ok(stop) => {
                    let tracker = self.create_tracker(&arrival, attempt.as_ref())?;
                    let execution = Execution { arrival, stop, attempt, tracker, job, reservation: None };
                    return self.run_slice(execution, shard, context);
                }
                Err(message) => {
                    let type_name = "InvalidState".to_owned();
                    let error =
                        ProgramError { type_name, message, traceback: Vec::new(), limit: None, partition: None };
                    let ending = create_ending(Status::Failed, Some(error), state);
                    self.propose_ending(arrival, attempt, Footprint::default(), ending, shard, context)?;
                }
            }
        } else {
            self.executor.module_waits.add_arrival(arrival, self.payloads, context);
        }
        self.inbox.release(queue);
        Ok(STOP_OVERHEAD_GAS)
    }

    /// Returns the state without its trailers and, for an atomic program, the attempt.
    fn open_state(&mut self, arrival: &Arrival, shard: &Shard, context: &Context) -> Result<(State, Option<Attempt>)> {
        let image = strip_trace(&arrival.state.image);
        let (image, attempt) = match arrival.origin {
            Origin::Launch(program) if shard.ledger.jobs[&program.job].is_atomic => {
                (image, self.coordinator.begin_attempt(program, self.services, self.tail, shard, context)?)
            }
            Origin::Transfer { .. } if arrival.get_attempt_id().is_atomic() => Attempt::split(&image)?,
            _ => return Ok((State { image, ..arrival.state.clone() }, None)),
        };
        self.services.contention.observe_priority(attempt.priority);
        Ok((State { image, ..arrival.state.clone() }, Some(attempt)))
    }

    fn create_tracker(&mut self, arrival: &Arrival, attempt: Option<&Attempt>) -> Result<Option<AccessTracker>> {
        let (id, is_contended) =
            (arrival.get_attempt_id(), self.participant.locks.index_partition(arrival.get_queue_key())?);
        if matches!(arrival.origin, Origin::Launch(_)) || !(is_contended || id.is_atomic()) {
            return Ok(None);
        }
        // A plain stop gets its priority when it first waits.
        let priority = attempt.map_or(0, |attempt| attempt.priority);
        Ok(Some(AccessTracker::new(Owner { priority, id }, is_contended)))
    }

    /// Gives one slice to the long stop whose turn it is, and returns whether there was one.
    pub(crate) fn run_suspended_stop(&mut self, shard: &Shard, context: &mut Context) -> Result<bool> {
        let index = self.executor.find_resumable_stop(&self.services.runtime.pacer, context.now);
        let Some(execution) = index.and_then(|index| self.executor.suspended.remove(index)) else { return Ok(false) };
        self.tail.copies.unwatch_partition(execution.arrival.get_queue_key());
        if self.tail.get_job_flags().is_cancelled(execution.arrival.get_program().job) {
            self.requeue(execution.arrival);
        } else {
            self.run_slice(execution, shard, context)?;
        }
        Ok(true)
    }

    fn run_slice(&mut self, mut execution: Execution, shard: &Shard, context: &mut Context) -> Result<u64> {
        let locking = execution.tracker.as_mut().map(|tracker| (&self.participant.locks, tracker));
        let is_at_partition = matches!(execution.arrival.origin, Origin::Transfer { .. });
        let scanned_bytes = if is_at_partition { execution.job.scanned_bytes.get() } else { 0 };
        let reader = self.tail.read_partition(&execution.stop.partition_prefix, scanned_bytes, shard, context)?;
        let ending = execution.stop.run_slice(reader, locking, &mut self.services.runtime, context)?;
        if is_at_partition {
            execution.job.scanned_bytes.set(execution.stop.scanned_bytes);
        }
        let gas = execution.stop.slice_gas_used;
        if execution.stop.has_overrun {
            self.services.runtime.pacer.overrunning_job = Some(execution.arrival.get_program().job);
        }
        // Before any wait for a lock, because atomic programs would wait for the input too.
        if let Some(missing) = execution.stop.get_missing_input() {
            let Execution { arrival, stop, tracker, .. } = execution;
            let is_contended = tracker.is_some();
            let stop_gas = stop.gas_used.saturating_sub(stop.initial_gas);
            stop.discard(&mut self.services.runtime);
            self.inbox.release(arrival.get_queue_key());
            self.executor.request_input(arrival, missing, stop_gas, is_contended, self.payloads, context);
            return Ok(STOP_OVERHEAD_GAS + gas);
        }
        if let Some(tracker) = execution.tracker.take_if(|tracker| !tracker.conflicts.is_empty()) {
            let Execution { arrival, stop, attempt, .. } = execution;
            stop.discard(&mut self.services.runtime);
            self.inbox.release(arrival.get_queue_key());
            let has_locks = attempt.is_some_and(|attempt| !attempt.participants.is_empty());
            self.services.contention.record_lock_wait(context.now);
            self.participant.block_stop(arrival, tracker, has_locks, self.inbox, self.tail, context);
            return Ok(STOP_OVERHEAD_GAS + gas);
        }
        let Some(mut ending) = ending else {
            self.suspend(execution, context);
            return Ok(STOP_OVERHEAD_GAS + gas);
        };
        let Execution { mut arrival, stop, attempt, tracker, job, .. } = execution;
        if tracker.is_none() && job.placement != Placement::Move {
            self.record_delegable_stop(&arrival, &stop, context);
        }
        let mut footprint = tracker.map(|tracker| tracker.footprint).unwrap_or_default();
        footprint.writes = stop.into_writes(&mut self.services.runtime);
        if attempt.is_none() && !footprint.adds.is_empty() {
            footprint = Footprint { writes: footprint.into_writes(&self.tail.read(shard))?, ..Footprint::default() };
        }
        if attempt.is_none() && !self.tail.preserve_written_records(&footprint.writes, shard, context)? {
            self.requeue(arrival);
            return Ok(STOP_OVERHEAD_GAS + gas);
        }
        self.inbox.release(arrival.get_queue_key());
        if let (Origin::Launch(program), None, Ending::Hopped(state)) = (arrival.origin, &attempt, &mut ending) {
            arrival.input =
                self.executor.remote_inputs.leave_at_home(program, &mut state.input, self.services, shard, context);
        }
        let image_bytes = self.propose_ending(arrival, attempt, footprint, ending, shard, context)?;
        Ok(STOP_OVERHEAD_GAS + gas + image_bytes as u64 / 8)
    }

    /// Counts a finished plain stop toward the load of its partition, unless it needed more than one slice.
    fn record_delegable_stop(&mut self, arrival: &Arrival, stop: &RunningStop, context: &mut Context) {
        let gas = stop.gas_used.saturating_sub(stop.initial_gas);
        if let Origin::Transfer { token: FencingToken { ref transfer, .. }, holder } = arrival.origin
            && gas <= context.config.slice_gas
        {
            let cost = estimate_stop_cost(transfer, gas, arrival.input_request_count, context);
            self.hot_partitions.record_stop(transfer.queue, &stop.partition_prefix, cost, stop.has_writes());
            self.hot_partitions.inform_node(self.tail.shard, transfer.queue, holder, context);
        }
    }

    /// Proposes a stop that ran here, and returns the size of its new image. A plain stop's `footprint` has only
    /// writes.
    fn propose_ending(
        &mut self,
        arrival: Arrival,
        mut attempt: Option<Attempt>,
        mut footprint: Footprint,
        mut ending: Ending,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<usize> {
        let (writes, footprint) = match &mut attempt {
            Some(attempt) => (
                Memtable::default(),
                self.participant.grant_locks(&arrival, attempt, footprint, &mut ending, self.tail, context),
            ),
            None => (std::mem::take(&mut footprint.writes), None),
        };
        let has_waited = self.participant.remove_waiter(arrival.get_attempt_id(), self.inbox, self.tail, context);
        if let Some(attempt) = &mut attempt {
            attempt.has_waited |= has_waited;
        }
        let (predecessor, inbound) = match &arrival.origin {
            Origin::Launch(_) => (None, None),
            Origin::Transfer { token, holder } => {
                (Some((token, &arrival.state.image[..])), Some(Inbound::new(token, *holder)))
            }
        };
        let tracer = Tracer { inbound: predecessor, epoch: self.tail.epoch, context };
        let (stop, state) = PreparedStop::new(arrival.get_program(), &tracer, arrival.input, ending, attempt);
        let image_bytes = state.image.len();
        propose_stop(
            FinishedStop { inbound, stop, writes, footprint, successor: Successor::Local(state) },
            self.tail,
            shard,
            context,
        )?;
        Ok(image_bytes)
    }

    fn suspend(&mut self, mut execution: Execution, context: &Context) {
        execution.reservation = None;
        let tracked_bytes = execution.tracker.as_ref().map_or(0, |tracker| tracker.footprint.memory_bytes());
        execution.reservation =
            context.memory.suspended_stops.try_reserve(execution.stop.memory_bytes() + tracked_bytes);
        if execution.reservation.is_some() {
            self.tail.copies.watch_partition(execution.arrival.get_queue_key());
            self.executor.suspended.push_back(execution);
        } else {
            self.inbox.release(execution.arrival.get_queue_key());
            self.executor.postponed.push_back(execution.arrival);
        }
    }

    /// Releases the partition that `arrival` holds and queues it again.
    fn requeue(&mut self, arrival: Arrival) {
        self.inbox.release(arrival.get_queue_key());
        self.inbox.enqueue(arrival);
    }
}
