//! Commits a program of a colocated job with one command, if it hops once, to its home, and completes without a write
//! (docs/architecture/sweeps.md).
//!
//! Its only effect is its result, so it needs no transfer and no link. Any other program discards the trial, and continues after
//! its stop 0 as usual.

use meshvm_protocol::{Outcome, ProgramResult, Status, StopExit};
use meshvm_vm::{State, Summary, read_summary};

use super::StopRunner;
use crate::context::Context;
use crate::error::Result;
use crate::leader::custody::{Arrival, ArrivalCause, propose_result};
use crate::state::Shard;
use crate::stop::{Ending, LoadedJob, RunningStop, STOP_OVERHEAD_GAS, StopMode, Tracer};
use crate::store::Memtable;
use crate::token::{FencingToken, InputReference, ProgramKey, QueueKey};

impl StopRunner<'_> {
    /// `state` is what the stop of the plain `arrival` has hopped with. Returns whether the program's result is proposed, and
    /// adds the work done to `gas`.
    pub(super) fn try_complete_locally(
        &mut self,
        (arrival, state): (&Arrival, &State),
        job: &LoadedJob,
        gas: &mut u64,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<bool> {
        let ArrivalCause::Launch(program) = arrival.cause else { return Ok(false) };
        if !program.job.is_colocated()
            || arrival.start_deadline.is_some()
            || shard.ledger.find_parent(program).is_some()
        {
            return Ok(false);
        }
        let Ok(Summary { partition, usage, has_partition: true, child_count: None, .. }) = read_summary(&state.image)
        else {
            return Ok(false);
        };
        let queue = QueueKey::hash(partition.as_bytes());
        if context.map.locate_partition(partition) != shard.id
            || self.inbox.has_parked_stops(queue)
            || self.participant.locks.index_partition(queue)?
            || !job.local_trials.admit_trial()
        {
            return Ok(false);
        }

        let mut outcome = self.run_last_stop(state, job, gas, shard, context)?;
        let mut writes = Some(Memtable::default());
        if let Some((outcome, combiner)) = outcome.as_mut().zip(job.combiner.as_deref()) {
            writes = self.try_fold_inline((program, outcome), combiner, gas, shard, context)?;
        }
        job.local_trials.record_trial(outcome.is_some() && writes.is_some());
        let Some((outcome, writes)) = outcome.zip(writes) else { return Ok(false) };

        let tracer = Tracer { inbound: None, epoch: self.tail.epoch, context, mode: StopMode::INLINE };
        let [first_token, second_token] =
            [0, 1].map(|stop_index| self.create_local_token(program, stop_index, context));
        let trace = tracer.append_to(&[], usage, StopExit::Hop(partition));
        let trace =
            Tracer { inbound: Some((&first_token, &trace)), ..tracer }.append_to(&[], outcome.usage, StopExit::Finish);
        let result = Tracer { inbound: Some((&second_token, &trace)), ..tracer }
            .finish_trace(&ProgramResult::pack_outcome(&outcome));
        context.distributions.partitions.record_stop(queue.get_hash(), context.now, || Some(partition.to_owned()));
        propose_result(None, (program, Status::Completed), &result, writes, self.tail, shard, context).map(|()| true)
    }

    /// Returns `None` unless the stop completes the program within one slice, without a write or a wait for the disk.
    fn run_last_stop(
        &mut self,
        state: &State,
        job: &LoadedJob,
        gas: &mut u64,
        shard: &Shard,
        context: &Context,
    ) -> Result<Option<Outcome>> {
        let Ok(mut stop) = RunningStop::resume(job, state, &mut self.services.runtime) else { return Ok(None) };
        let ending = shard.table.call_without_blocking(|| stop.run_slice(self.tail.read(shard), None, context));
        *gas += STOP_OVERHEAD_GAS + stop.slice_gas_used;
        let writes = stop.into_writes(&mut self.services.runtime);
        Ok(match ending.ok().transpose()?.flatten() {
            Some(Ending::Finished(outcome)) if outcome.status == Status::Completed && writes.is_empty() => {
                Some(outcome)
            }
            _ => None,
        })
    }

    /// Stands for the transfer of the stop `stop_index` in the trace.
    fn create_local_token(&self, program: ProgramKey, stop_index: u32, context: &Context) -> FencingToken {
        let token = super::restored_states::create_token(program, stop_index, InputReference::Absent, context);
        FencingToken { source_epoch: self.tail.epoch, ..token }
    }
}
