//! Consumes the results that arrive at their home, and folds their values if the job has a combiner.
//!
//! A fold is one call of `combine`. It runs like a stop without a partition: for one slice here, and then on a worker.
//! The folds of a job run one at a time, so the value that one has read is current when it is proposed.

use bytes::Bytes;
use meshvm_protocol::{
    CombineFailure, CombinedValue, Outcome, ProgramError, ProgramResult, Status, encode_operands,
    extract_combined_document,
};

use super::runner::{StopRunner, create_error, strip_trailers};
use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::{FatalError, Result};
use crate::leader::atomic::AttemptResult;
use crate::leader::children::propose_child_result;
use crate::leader::custody::{Arrival, ArrivalCause, propose_result};
use crate::leader::tail::Inbound;
use crate::state::{Shard, split_trace};
use crate::stop::{Ending, LoadedJob, RunEnd, RunningStop, StopMode, Tracer, VmPanic};
use crate::store::{Memtable, keys};
use crate::token::TransferKind;

/// What a fold reads.
struct Operands {
    /// `None` before the first completed program of the home.
    combined: Option<CombinedValue>,
    program_id: String,
    outcome: Outcome,
}

impl Operands {
    fn get_value(&self) -> &Bytes {
        self.outcome.value.as_ref().expect("a completed program has a value")
    }
}

impl StopRunner<'_> {
    /// Returns the gas of the fold, if any.
    pub(super) fn handle_result(&mut self, arrival: Arrival, shard: &Shard, context: &mut Context) -> Result<u64> {
        if !self.needs_fold(&arrival, shard)? {
            return self.consume_result(&arrival, None, shard, context).map(|()| 0);
        }
        let number = arrival.get_program().job;
        let is_deferred = !self.services.runtime.modules.request_turn(number);
        if is_deferred || self.executor.long_stops.has_running_fold(number) {
            return self.postpone_fold(arrival, is_deferred, shard, context).map(|()| 0);
        }
        let Some(job) = self.services.runtime.modules.find_job(number, shard)? else {
            self.executor.module_waits.add_arrival(arrival, self.payloads, context);
            return Ok(0);
        };
        let Some((mut stop, operands)) = self.begin_fold(&arrival, &job, shard, context)? else { return Ok(0) };
        let ending = stop.run_slice(self.tail.read(shard), None, context)?;
        let (end, gas) = (RunEnd::new(ending, &stop), stop.slice_gas_used);
        stop.into_writes(&mut self.services.runtime);
        self.finish_fold(arrival, &job, operands, (end, gas), shard, context).map(|()| gas)
    }

    /// Like `begin_stop`, for a worker. Returns `None` if it has consumed the result without a call of `combine`.
    pub(super) fn begin_long_fold(
        &mut self,
        arrival: &Arrival,
        job: &LoadedJob,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<Option<RunningStop>> {
        Ok(self.begin_fold(arrival, job, shard, context)?.map(|(stop, _)| stop))
    }

    /// Acts on the end and the gas of the stop of `begin_long_fold`.
    pub(super) fn finish_long_fold(
        &mut self,
        arrival: Arrival,
        job: &LoadedJob,
        run: (RunEnd, u64),
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        match self.read_operands(&arrival, shard)? {
            Some(operands) => self.finish_fold(arrival, job, operands, run, shard, context),
            None => self.consume_result(&arrival, None, shard, context),
        }
    }

    /// Whether `arrival` is the result of a completed program that a client has launched, in a job with a combiner.
    fn needs_fold(&mut self, arrival: &Arrival, shard: &Shard) -> Result<bool> {
        let program = arrival.get_program();
        let combines = match self.services.runtime.modules.has_combiner(program.job) {
            Some(combines) => combines,
            None => shard.table.read().get(&keys::encode_combines(program.job))?.is_some(),
        };
        Ok(combines && get_status(arrival) == Status::Completed && shard.ledger.find_parent(program).is_none())
    }

    /// Returns `None` if the result keeps its value, or if the home lacks the launch.
    fn read_operands(&self, arrival: &Arrival, shard: &Shard) -> Result<Option<Operands>> {
        let (program, reader) = (arrival.get_program(), self.tail.read(shard));
        let combined: Option<CombinedValue> =
            reader.get_inline(&keys::encode_combined_value(program.job))?.map(decode).transpose()?;
        let stored_id = reader.get_inline(&keys::encode_program_id(program.serial))?;
        let Some(stored_id) = stored_id.filter(|_| combined.as_ref().is_none_or(|value| value.failure.is_none()))
        else {
            return Ok(None);
        };
        let program_id = keys::decode_program_id_value(stored_id)?.1.to_owned();
        let result = ProgramResult { program_id, packed_outcome: strip_trailers(arrival)? };
        let outcome = result.unpack_outcome().map_err(|error| FatalError::ViolatedInvariant(error.to_string()))?;
        Ok(Some(Operands { combined, program_id: result.program_id, outcome }))
    }

    /// Returns `None` if it has consumed the result without a call of `combine`.
    fn begin_fold(
        &mut self,
        arrival: &Arrival,
        job: &LoadedJob,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<Option<(RunningStop, Operands)>> {
        let Some((operands, combiner)) = self.read_operands(arrival, shard)?.zip(job.combiner.as_deref()) else {
            return self.consume_result(arrival, None, shard, context).map(|()| None);
        };
        let document = match &operands.combined {
            Some(combined) => {
                let input = encode_operands(&combined.document, operands.get_value());
                match RunningStop::start_unpacked(combiner, &[], input, &mut self.services.runtime, context) {
                    Ok(stop) => return Ok(Some((stop, operands))),
                    Err(message) => Err(create_error("InvalidState", message).into()),
                }
            }
            None => Ok(operands.get_value().clone()),
        };
        self.propose_fold(arrival, operands, document, shard, context).map(|()| None)
    }

    fn finish_fold(
        &mut self,
        arrival: Arrival,
        job: &LoadedJob,
        operands: Operands,
        (end, gas): (RunEnd, u64),
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        if let Some(combiner) = &job.combiner {
            let used_gas = (!matches!(end, RunEnd::Interrupted)).then_some(gas);
            combiner.inline_slice.record_run(used_gas, context.config.slice_gas);
        }
        let document = match end {
            RunEnd::Ended(Ending::Finished(outcome)) => extract_combined_document(outcome),
            RunEnd::Panicked(VmPanic { message, .. }) => {
                context.counters.vm_panics += 1;
                Err(create_error("InternalError", message).into())
            }
            RunEnd::Interrupted => return self.postpone_fold(arrival, false, shard, context),
            RunEnd::Ended(Ending::Hopped(_)) | RunEnd::MissingInput(_) => {
                unreachable!("a combiner has its whole input, and a budget without hops")
            }
        };
        self.propose_fold(&arrival, operands, document, shard, context)
    }

    /// A cancelled job gets no worker, so its result keeps the value, and the client folds that.
    fn postpone_fold(
        &mut self,
        arrival: Arrival,
        is_deferred: bool,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        if self.tail.get_job_flags().is_cancelled(arrival.get_program().job) {
            return self.consume_result(&arrival, None, shard, context);
        }
        self.queue_for_worker(arrival, is_deferred, context);
        Ok(())
    }

    /// `document` is what `combine` has returned or raised. After an error, the result keeps its value.
    fn propose_fold(
        &mut self,
        arrival: &Arrival,
        Operands { combined, program_id, mut outcome }: Operands,
        document: Result<Bytes, Box<ProgramError>>,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let mut combined = combined.unwrap_or_else(|| CombinedValue {
            home: shard.id,
            first_program_id: program_id.clone(),
            document: Bytes::new(),
            totals: Default::default(),
            failure: None,
        });
        match document {
            Ok(document) => {
                combined.document = document;
                combined.totals.add_outcome(&outcome);
                (outcome.value, outcome.output) = Default::default();
            }
            Err(error) => combined.failure = Some(CombineFailure { program_id, error: *error }),
        }
        let mut writes = Memtable::default();
        writes.put(keys::encode_combined_value(arrival.get_program().job), encode(&combined)[..].into());
        self.consume_result(arrival, Some((writes, ProgramResult::pack_outcome(&outcome))), shard, context)
    }

    /// `fold` has the writes of a fold, and the packed outcome that replaces that of `arrival`.
    fn consume_result(
        &mut self,
        arrival: &Arrival,
        fold: Option<(Memtable, Bytes)>,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let ArrivalCause::Transfer { ref token, holder } = arrival.cause else {
            unreachable!("a result is a transfer")
        };
        let (program, status, image) = (arrival.get_program(), get_status(arrival), &arrival.state.image);
        if token.transfer.get_attempt_id().is_atomic() {
            let result = AttemptResult { token, holder, status, image, fold };
            return self.coordinator.propose_decision(result, self.services, self.tail, shard, context);
        }
        self.executor.remote_inputs.release(program.serial);
        let (writes, folded_outcome) = fold.unzip();
        let tracer = Tracer { inbound: Some((token, image)), epoch: self.tail.epoch, context, mode: StopMode::INLINE };
        let result = tracer.finish_trace(folded_outcome.as_deref().unwrap_or(split_trace(image).0));
        let inbound = Inbound::new(token, holder);
        if !propose_child_result(inbound, (program, status), &result, self.tail, shard, context)? {
            propose_result(inbound, (program, status), &result, writes.unwrap_or_default(), self.tail, shard, context)?;
        }
        Ok(())
    }
}

fn get_status(arrival: &Arrival) -> Status {
    match arrival.cause {
        ArrivalCause::Transfer { token, .. } if let TransferKind::Result(status) = token.transfer.kind => status,
        _ => unreachable!("the arrival is a result"),
    }
}
