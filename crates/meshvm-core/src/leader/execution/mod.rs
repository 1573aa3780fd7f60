//! Runs a leader's stops (`runner`), and requests what they lack: `module_waits`, `remote_input`.

mod module_waits;
mod remote_input;
mod runner;

use std::collections::VecDeque;

use meshvm_protocol::StopWait;

use self::module_waits::ModuleWaits;
pub(crate) use self::remote_input::{RemoteInputs, read_input_part};
pub(crate) use self::runner::StopRunner;
use super::custody::{Arrival, Inbox};
use super::tail::Tail;
use crate::context::Context;
use crate::flow::{Pacer, Reservation};
use crate::io::{NEXT_TICK, Timestamp, find_earliest};
use crate::state::Shard;
use crate::stop::{AccessTracker, Attempt, LoadedJob, RunningStop};
use crate::token::TransferId;

pub(super) struct Execution {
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
    pub module_waits: ModuleWaits,
    remote_inputs: RemoteInputs,
}

impl Executor {
    /// Returns the index of the next suspended stop that may continue.
    pub(crate) fn find_resumable_stop(&self, pacer: &Pacer, now: Timestamp) -> Option<usize> {
        self.suspended.iter().position(|execution| !execution.stop.has_overrun || !pacer.is_paused(now))
    }

    pub(crate) fn describe_wait(&self, id: TransferId) -> Option<StopWait> {
        if let Some(execution) = self.suspended.iter().find(|execution| execution.arrival.is_transfer(id)) {
            return Some(StopWait::Execution(execution.stop.gas_used));
        }
        let wait = self.postponed.iter().any(|arrival| arrival.is_transfer(id)).then_some(StopWait::Memory);
        let wait = wait.or_else(|| self.module_waits.is_waiting(id).then_some(StopWait::Module));
        wait.or_else(|| self.remote_inputs.is_waiting(id).then_some(StopWait::Input))
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        let has_long_stops = !self.suspended.is_empty() || !self.postponed.is_empty();
        find_earliest([has_long_stops.then_some(NEXT_TICK), self.remote_inputs.get_deadline()])
    }

    pub(crate) fn handle_timeouts(&mut self, inbox: &mut Inbox, shard: &Shard, context: &Context) {
        self.resume_postponed_stop(inbox, context);
        self.remote_inputs.sweep_cache(shard, context.now);
    }

    /// Queues the long stops again whose partition an import has changed.
    pub(crate) fn restart_outdated_stops(&mut self, inbox: &mut Inbox, tail: &Tail) {
        let is_outdated = |execution: &Execution| !tail.copies.is_watched(execution.arrival.get_queue_key());
        while let Some(execution) =
            self.suspended.iter().position(is_outdated).and_then(|index| self.suspended.remove(index))
        {
            inbox.release(execution.arrival.get_queue_key());
            inbox.enqueue(execution.arrival);
        }
    }

    /// Queues a postponed stop again once there is room to suspend it.
    pub(crate) fn resume_postponed_stop(&mut self, inbox: &mut Inbox, context: &Context) {
        let pool = &context.memory.suspended_stops;
        if pool.used() <= pool.limit / 2
            && let Some(arrival) = self.postponed.pop_front()
        {
            inbox.enqueue(arrival);
        }
    }
}
