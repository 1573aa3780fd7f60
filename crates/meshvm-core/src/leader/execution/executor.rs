//! Runs stops, in slices, until they hop or finish.
//!
//! A stop has no effect until its record is proposed, and it keeps its arrival state, so it can be abandoned at
//! any point and run again.

use std::collections::VecDeque;

use meshvm_protocol::{Outcome, ProgramError, Status, StopWait};
use meshvm_vm::{State, read_output, read_summary};

use crate::context::Context;
use crate::error::Result;
use crate::flow::Reservation;
use crate::leader::Leader;
use crate::leader::custody::{Arrival, Origin};
use crate::leader::tail::Inbound;
use crate::locks::{Footprint, Owner};
use crate::state::{Shard, split_trace, strip_trace};
use crate::stop::{AccessTracker, Attempt, Ending, LoadedJob, RunningStop, Tracer};
use crate::token::{QueueKey, TransferId, TransferKind};

/// The work of a stop outside the interpreter, in gas.
pub(crate) const STOP_OVERHEAD_GAS: u64 = 4000;

struct Execution {
    arrival: Arrival,
    stop: RunningStop,
    job: LoadedJob,
    attempt: Option<Attempt>,
    /// Absent for a plain stop on a partition without locks.
    tracker: Option<AccessTracker>,
    /// Held while the execution is suspended.
    reservation: Option<Reservation>,
}

#[derive(Default)]
pub(crate) struct Executor {
    /// Long stops. Each holds its partition.
    suspended: VecDeque<Execution>,
    /// Long stops that were abandoned because too many others were suspended. They hold no partition.
    postponed: VecDeque<Arrival>,
}

impl Executor {
    /// Returns the index of the next suspended stop that may continue.
    pub(crate) fn find_resumable_stop(&self, context: &Context) -> Option<usize> {
        let may_continue = |execution: &Execution| !execution.stop.has_overrun || !context.pacer.is_paused(context.now);
        self.suspended.iter().position(may_continue)
    }

    pub(crate) fn describe_wait(&self, id: TransferId) -> Option<StopWait> {
        if let Some(execution) = self.suspended.iter().find(|execution| execution.arrival.is_transfer(id)) {
            return Some(StopWait::Execution(execution.stop.gas_used));
        }
        self.postponed.iter().any(|arrival| arrival.is_transfer(id)).then_some(StopWait::Memory)
    }

    pub(crate) fn needs_tick(&self) -> bool {
        !self.suspended.is_empty() || !self.postponed.is_empty()
    }
}

fn create_ending(status: Status, error: Option<ProgramError>, state: &State) -> Ending {
    let usage = read_summary(&state.image).map(|summary| summary.usage).unwrap_or_default();
    let output = read_output(&state.image).unwrap_or_default();
    Ending::Finished(Outcome { error, output, ..Outcome::new(status, usage) })
}

impl Leader {
    /// Runs the next queued stop for up to one slice, and returns the work done, in gas; 0 if nothing was queued.
    pub(crate) fn run_next_stop(&mut self, shard: &Shard, context: &mut Context) -> Result<u64> {
        let Some(arrival) = self.inbox.take_next() else { return self.prefetch_next_input(context) };
        self.preserve_program(&arrival, shard, context)?;
        let (queue, program) = (arrival.get_queue_key(), arrival.get_program());
        if let Origin::Transfer { token, holder } = arrival.origin
            && let TransferKind::Result(status) = token.transfer.kind
        {
            let (inbound, image) = (Inbound { id: token.id, holder }, &arrival.state.image);
            if token.transfer.get_attempt_id().is_atomic() {
                self.propose_decision(inbound, &token, status, image, shard, context)?;
            } else {
                self.remote_inputs.release(program.serial);
                let tracer = Tracer { inbound: Some((&token, image)), epoch: self.epoch, context };
                self.propose_result(inbound, program, status, &tracer.finish_trace(split_trace(image).0), context);
            }
            self.inbox.release(queue);
            return Ok(STOP_OVERHEAD_GAS);
        }
        let (ref state, attempt) = self.open_state(&arrival, shard, context)?;
        let is_cancelled = self.job_flags.is_cancelled(program.job);
        if is_cancelled || self.waiters.must_abort(arrival.get_attempt_id()) {
            let ending = create_ending(if is_cancelled { Status::Cancelled } else { Status::Conflict }, None, state);
            self.propose_ending(arrival, attempt, Footprint::default(), ending, context);
        } else if let Some(job) = self.find_job(program.job, shard, context)? {
            let stop = match arrival.origin {
                Origin::Launch(_) => RunningStop::start(&job, &state.input, context),
                Origin::Transfer { .. } => RunningStop::resume(&job, state, context),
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
                    self.propose_ending(arrival, attempt, Footprint::default(), ending, context);
                }
            }
        } else {
            self.await_module(arrival, context);
        }
        self.inbox.release(queue);
        Ok(STOP_OVERHEAD_GAS)
    }

    /// Returns the state without its trailers and, for an atomic program, the attempt.
    fn open_state(&self, arrival: &Arrival, shard: &Shard, context: &mut Context) -> Result<(State, Option<Attempt>)> {
        let image = strip_trace(&arrival.state.image);
        let (image, attempt) = match arrival.origin {
            Origin::Launch(program) if shard.ledger.jobs[&program.job].is_atomic => {
                (image, self.begin_attempt(program, shard, context)?)
            }
            Origin::Transfer { .. } if arrival.get_attempt_id().is_atomic() => Attempt::split(&image)?,
            _ => return Ok((State { image, ..arrival.state.clone() }, None)),
        };
        context.observe_priority(attempt.priority);
        Ok((State { image, ..arrival.state.clone() }, Some(attempt)))
    }

    fn create_tracker(&mut self, arrival: &Arrival, attempt: Option<&Attempt>) -> Result<Option<AccessTracker>> {
        let (id, is_contended) = (arrival.get_attempt_id(), self.locks.index_partition(arrival.get_queue_key())?);
        if matches!(arrival.origin, Origin::Launch(_)) || !(is_contended || id.is_atomic()) {
            return Ok(None);
        }
        // A plain stop gets its priority when it first waits.
        let priority = attempt.map_or(0, |attempt| attempt.priority);
        Ok(Some(AccessTracker::new(Owner { priority, id }, is_contended)))
    }

    /// Gives one slice to the long stop whose turn it is, and returns whether there was one.
    pub(crate) fn run_suspended_stop(&mut self, shard: &Shard, context: &mut Context) -> Result<bool> {
        let index = self.executor.find_resumable_stop(context);
        let Some(execution) = index.and_then(|index| self.executor.suspended.remove(index)) else { return Ok(false) };
        if self.job_flags.is_cancelled(execution.arrival.get_program().job) {
            self.requeue(execution.arrival);
        } else {
            self.run_slice(execution, shard, context)?;
        }
        Ok(true)
    }

    fn run_slice(&mut self, mut execution: Execution, shard: &Shard, context: &mut Context) -> Result<u64> {
        let locking = execution.tracker.as_mut().map(|tracker| (&self.locks, tracker));
        let is_at_partition = matches!(execution.arrival.origin, Origin::Transfer { .. });
        let scanned_bytes = if is_at_partition { execution.job.scanned_bytes.get() } else { 0 };
        let reader = self.proposals.read_partition(&execution.stop.partition_prefix, scanned_bytes, shard, context)?;
        let ending = execution.stop.run_slice(reader, locking, context)?;
        if is_at_partition {
            execution.job.scanned_bytes.set(execution.stop.scanned_bytes);
        }
        let gas = execution.stop.slice_gas_used;
        if execution.stop.has_overrun {
            context.pacer.overrunning_job = Some(execution.arrival.get_program().job);
        }
        // Before any wait for a lock, because atomic programs would wait for the input too.
        if let Some(missing) = execution.stop.get_missing_input() {
            let Execution { arrival, stop, tracker, .. } = execution;
            let is_contended = tracker.is_some();
            let stop_gas = stop.gas_used.saturating_sub(stop.initial_gas);
            stop.discard(context);
            self.inbox.release(arrival.get_queue_key());
            self.request_input(arrival, missing, stop_gas, is_contended, context);
            return Ok(STOP_OVERHEAD_GAS + gas);
        }
        if let Some(tracker) = execution.tracker.take_if(|tracker| !tracker.conflicts.is_empty()) {
            let Execution { arrival, stop, attempt, .. } = execution;
            stop.discard(context);
            self.inbox.release(arrival.get_queue_key());
            let has_locks = attempt.is_some_and(|attempt| !attempt.participants.is_empty());
            self.block_stop(arrival, tracker.owner, has_locks, tracker.conflicts, context);
            return Ok(STOP_OVERHEAD_GAS + gas);
        }
        let Some(mut ending) = ending else {
            self.suspend(execution, context);
            return Ok(STOP_OVERHEAD_GAS + gas);
        };
        let Execution { mut arrival, stop, attempt, tracker, job, .. } = execution;
        if is_at_partition && arrival.state.input.is_empty() {
            job.has_requested_input.set(arrival.input_request_count > 0);
        }
        let mut footprint = tracker.map(|tracker| tracker.footprint).unwrap_or_default();
        footprint.writes = stop.into_writes(context);
        if attempt.is_none() && !footprint.adds.is_empty() {
            footprint =
                Footprint { writes: footprint.into_writes(&self.proposals.read(shard))?, ..Footprint::default() };
        }
        if attempt.is_none() && !self.preserve_records(&footprint.writes, shard, context)? {
            self.requeue(arrival);
            return Ok(STOP_OVERHEAD_GAS + gas);
        }
        self.inbox.release(arrival.get_queue_key());
        if let (Origin::Launch(program), None, Ending::Hopped(state)) = (arrival.origin, &attempt, &mut ending) {
            arrival.input = self.remote_inputs.leave_at_home(program, &mut state.input, shard, context);
        }
        let image_bytes = self.propose_ending(arrival, attempt, footprint, ending, context);
        Ok(STOP_OVERHEAD_GAS + gas + image_bytes as u64 / 8)
    }

    fn suspend(&mut self, mut execution: Execution, context: &Context) {
        execution.reservation = None;
        let tracked_bytes = execution.tracker.as_ref().map_or(0, |tracker| tracker.footprint.memory_bytes());
        execution.reservation =
            context.memory.suspended_stops.try_reserve(execution.stop.memory_bytes() + tracked_bytes);
        if execution.reservation.is_some() {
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

    /// Voids the long stop or the fetch, if any, that has read `partition`, because its records are about to change.
    pub(crate) fn interrupt_partition(&mut self, partition: &str) {
        let queue = QueueKey::hash(partition.as_bytes());
        self.fetches.invalidate(queue);
        let suspended = &mut self.executor.suspended;
        let holds_partition = |execution: &Execution| execution.arrival.get_queue_key() == queue;
        if let Some(execution) = suspended.iter().position(holds_partition).and_then(|index| suspended.remove(index)) {
            self.requeue(execution.arrival);
        }
    }

    /// Queues a postponed stop again once there is room to suspend it.
    pub(crate) fn resume_postponed_stop(&mut self, context: &Context) {
        let pool = &context.memory.suspended_stops;
        if pool.used() <= pool.limit / 2
            && let Some(arrival) = self.executor.postponed.pop_front()
        {
            self.inbox.enqueue(arrival);
        }
    }
}
