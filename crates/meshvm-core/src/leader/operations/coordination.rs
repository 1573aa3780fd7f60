//! Decides the requests of an operation's coordinator.

use std::ops::ControlFlow;

use meshvm_protocol::{
    BATCH_BYTES, CoordinatorId, CoordinatorRequest, Epoch, NAME_BYTES_MAX, Operation, OperationOutcome,
    OperationResponse, OperationState, Response, TaskOutput,
};

use super::records::{create_conflict_failure, get_unix_time_ms, read_operation, write_operation};
use crate::codec::{decode, encode};
use crate::context::Context;
use crate::leader::failure::{Failure, check_length};
use crate::leader::tail::REQUEST_BYTES_MAX;
use crate::store::{Memtable, TableReader, keys};

/// The number of outputs that one request reads or deletes.
const OUTPUT_PAGE_LENGTH: usize = 4096;

pub(crate) fn decide_coordinator_request(
    coordinator: &CoordinatorId,
    request: CoordinatorRequest,
    epoch: Epoch,
    reader: &TableReader<'_>,
    writes: &mut Memtable,
    context: &Context,
) -> Result<Response, Failure> {
    if coordinator.epoch != epoch {
        return Err(create_conflict_failure(format!("the coordinator has epoch {}, not {epoch}", coordinator.epoch)));
    }
    let stored = read_operation(reader, &coordinator.operation_id)?;
    let mut operation = stored.clone();
    match (request, &stored.state) {
        (CoordinatorRequest::ReadOutputs { step, first_index }, _) => {
            let outputs = read_outputs(operation.number, &step, first_index, reader)?;
            return Ok(Response::Operations(OperationResponse::StepOutputs(outputs)));
        }
        (CoordinatorRequest::Purge, OperationState::Ended(_)) if purge_outputs(operation.number, reader, writes)? => {
            return Ok(Response::Done);
        }
        (_, OperationState::Ended(_)) => {}
        (CoordinatorRequest::RecordOutputs { step, outputs, progress }, _) => {
            record_outputs(operation.number, &step, outputs, reader, writes)?;
            operation.progress = progress.unwrap_or(operation.progress);
        }
        (CoordinatorRequest::StopTasks { generation, discards_files }, OperationState::Running)
            if generation == operation.task_generation =>
        {
            end_generation(&mut operation, discards_files)
        }
        (CoordinatorRequest::Commit, OperationState::Running) => operation.is_committed = true,
        (CoordinatorRequest::Fail(error), OperationState::Running) => {
            operation.refusal = error.refusal;
            abort_operation(&mut operation, OperationOutcome::Failed(error.message))
        }
        (CoordinatorRequest::Succeed(summary), OperationState::Running) => {
            end_generation(&mut operation, false);
            operation.state = OperationState::Ended(OperationOutcome::Succeeded(summary));
        }
        (CoordinatorRequest::FinishAbort(cleanup_error), OperationState::Aborting(outcome)) => {
            operation.state = OperationState::Ended(add_cleanup_error(outcome, cleanup_error));
        }
        _ => {}
    }
    if operation != stored {
        operation.ended_at_ms = matches!(operation.state, OperationState::Ended(_)).then(|| get_unix_time_ms(context));
        write_operation(&operation, writes);
    }
    Ok(Response::Operations(operation.into()))
}

pub(super) fn abort_operation(operation: &mut Operation, outcome: OperationOutcome) {
    end_generation(operation, true);
    operation.state = OperationState::Aborting(outcome);
}

fn end_generation(operation: &mut Operation, discards_files: bool) {
    operation.task_generation += 1;
    if discards_files {
        operation.first_kept_generation = operation.task_generation;
    }
}

fn add_cleanup_error(outcome: &OperationOutcome, cleanup_error: Option<String>) -> OperationOutcome {
    let Some(cleanup_error) = cleanup_error else { return outcome.clone() };
    let cause = if let OperationOutcome::Failed(message) = outcome { message } else { "the operation was cancelled" };
    OperationOutcome::Failed(format!("{cause}\nIts files may remain, because their deletion failed: {cleanup_error}"))
}

fn read_outputs(
    number: u64,
    step: &str,
    first_index: u32,
    reader: &TableReader<'_>,
) -> Result<Vec<(u32, TaskOutput)>, Failure> {
    check_length("the name of the step", step.len(), NAME_BYTES_MAX)?;
    let first_key = keys::encode_step_output(number, step, first_index);
    let (prefix, mut outputs, mut byte_count) = (&first_key[..first_key.len() - size_of::<u32>()], Vec::new(), 0);
    reader.scan(prefix, &first_key, |key, value| {
        let index = u32::from_be_bytes(*key.last_chunk().expect("the key has an index"));
        outputs.push((index, decode(value.expect_inline())?));
        byte_count += value.expect_inline().len();
        let is_full = byte_count >= BATCH_BYTES || outputs.len() == OUTPUT_PAGE_LENGTH;
        Ok(if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    Ok(outputs)
}

fn record_outputs(
    number: u64,
    step: &str,
    outputs: Vec<(u32, TaskOutput)>,
    reader: &TableReader<'_>,
    writes: &mut Memtable,
) -> Result<(), Failure> {
    check_length("the name of the step", step.len(), NAME_BYTES_MAX)?;
    for (index, output) in outputs {
        let (key, value) = (keys::encode_step_output(number, step, index), encode(&output));
        match reader.get_inline(&key)? {
            Some(stored) if stored != value => {
                return Err(create_conflict_failure(format!("task {index} of step {step:?} has another output")));
            }
            Some(_) => {}
            None => writes.put(key, value[..].into()),
        }
    }
    check_length("the batch of outputs", writes.memory_bytes(), REQUEST_BYTES_MAX)
}

/// Deletes one page, and returns whether that was the last.
fn purge_outputs(number: u64, reader: &TableReader<'_>, writes: &mut Memtable) -> Result<bool, Failure> {
    let prefix = keys::encode_step_output_prefix(number);
    reader.scan(&prefix, &prefix, |key, _| {
        writes.delete(key.into());
        Ok(if writes.len() == OUTPUT_PAGE_LENGTH { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    let is_last_page = writes.len() < OUTPUT_PAGE_LENGTH;
    if is_last_page {
        writes.delete(keys::encode_active_operation(number));
    }
    Ok(is_last_page)
}
