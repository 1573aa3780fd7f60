//! Decides the requests of users: to start, list and cancel operations, and to change the locations.

use meshvm_protocol::{
    ControlRequest, Epoch, OPERATION_PAGE_LENGTH_MAX, OPERATION_PLAN_BYTES_MAX, Operation, OperationDefinition,
    OperationKind, OperationOutcome, OperationResponse, OperationState, UrlAccess,
};

use super::locations::{change_location, read_locations, require_location};
use super::records::{
    create_conflict_failure, find_next_number, find_operation, get_unix_time_ms, list_active_operations,
    list_operations, read_operation, write_operation,
};
use crate::context::Context;
use crate::error::create_busy_error;
use crate::leader::failure::{Failure, check_length, create_invalid_failure};
use crate::leader::tail::{StoredRestore, refuse_during_restore};
use crate::store::{Memtable, TableReader, keys};

/// All their coordinators run on one node.
const ACTIVE_OPERATION_COUNT_MAX: usize = 64;

pub(crate) fn decide_control_request(
    request: ControlRequest,
    epoch: Epoch,
    reader: &TableReader<'_>,
    writes: &mut Memtable,
    context: &Context,
) -> Result<OperationResponse, Failure> {
    Ok(match request {
        ControlRequest::ListLocations => OperationResponse::Locations(read_locations(reader)?),
        ControlRequest::ChangeLocation { version, name, url } => {
            OperationResponse::Locations(change_location(version, name, url, reader, writes)?)
        }
        ControlRequest::Start { id, nonce, definition } => match find_operation(reader, &id)? {
            Some(operation) if operation.definition == definition => operation.into(),
            Some(_) => {
                return Err(create_conflict_failure(format!(
                    "operation {id:?} exists with another command, URL or options; use another operation id"
                )));
            }
            None => start_operation(id, nonce, definition, epoch, reader, writes, context)?.into(),
        },
        ControlRequest::Get(id) => read_operation(reader, &id)?.into(),
        ControlRequest::List { before_number, limit } => {
            let first_key =
                keys::encode_operation_order(before_number.map_or(u64::MAX, |number| number.saturating_sub(1)));
            let count_max = limit.min(OPERATION_PAGE_LENGTH_MAX) as usize;
            OperationResponse::Operations(list_operations(reader, &first_key[..1], &first_key, count_max)?)
        }
        ControlRequest::ListActive => OperationResponse::Operations(list_active_operations(reader)?),
        ControlRequest::Cancel(id, kind) => cancel_operation(read_operation(reader, &id)?, kind, writes)?.into(),
    })
}

fn start_operation(
    id: String,
    nonce: u64,
    definition: OperationDefinition,
    epoch: Epoch,
    reader: &TableReader<'_>,
    writes: &mut Memtable,
    context: &Context,
) -> Result<Operation, Failure> {
    if id.is_empty() || id.contains(char::is_control) {
        return Err(create_invalid_failure(format!("the operation id {id:?} is empty or has a control character")));
    }
    check_length("the plan of the operation", definition.plan.len(), OPERATION_PLAN_BYTES_MAX)?;
    let location = definition.url.as_ref().map(|url| require_location(reader, url)).transpose()?;
    check_exclusion(&definition, reader)?;
    if definition.kind == OperationKind::Import {
        refuse_during_restore(reader, StoredRestore::is_incomplete)?;
    }
    let operation = Operation {
        id,
        number: find_next_number(reader)?,
        nonce,
        definition,
        location,
        state: OperationState::Running,
        is_committed: false,
        start_epoch: epoch,
        task_generation: 0,
        first_kept_generation: 0,
        progress: Default::default(),
        started_at_ms: get_unix_time_ms(context),
        ended_at_ms: None,
        refusal: None,
    };
    write_operation(&operation, writes);
    for key in [keys::encode_operation_order(operation.number), keys::encode_active_operation(operation.number)] {
        writes.put(key, operation.id.as_bytes().into());
    }
    Ok(operation)
}

fn check_exclusion(definition: &OperationDefinition, reader: &TableReader<'_>) -> Result<(), Failure> {
    let mut others = list_active_operations(reader)?;
    others.retain(|other| !matches!(other.state, OperationState::Ended(_)));
    if others.len() >= ACTIVE_OPERATION_COUNT_MAX {
        return Err(create_conflict_failure(format!("{ACTIVE_OPERATION_COUNT_MAX} operations are running, the limit")));
    }
    for Operation { id, definition: other, .. } in others {
        let Some((url, other_url)) = definition.url.as_ref().zip(other.url.as_ref()) else { continue };
        let accesses = [definition.kind, other.kind].map(OperationKind::get_url_access);
        if (url.contains(other_url) || other_url.contains(url))
            && accesses.contains(&UrlAccess::Write)
            && !accesses.contains(&UrlAccess::None)
        {
            return Err(create_conflict_failure(format!(
                "the {} {id:?} is using {other_url}; wait for that operation, or cancel it",
                other.kind
            )));
        }
    }
    Ok(())
}

/// Precedes the beginning of a restore. An import installs its shards at different times, so a restore between them would
/// leave a mix of both.
pub(crate) fn refuse_unfinished_import(reader: &TableReader<'_>) -> Result<(), Failure> {
    for Operation { id, definition, state, .. } in list_active_operations(reader)? {
        match state {
            _ if definition.kind != OperationKind::Import => {}
            OperationState::Running => {
                return Err(create_conflict_failure(format!(
                    "the import {id:?} is running, so the restore has not begun; wait for that operation, or cancel it"
                )));
            }
            OperationState::Aborting(_) => {
                return Err(Failure::Immediate(create_busy_error(format!("the import {id:?} is aborting"))));
            }
            OperationState::Ended(_) => {}
        }
    }
    Ok(())
}

fn cancel_operation(
    mut operation: Operation,
    kind: OperationKind,
    writes: &mut Memtable,
) -> Result<Operation, Failure> {
    let id = &operation.id;
    match operation.state {
        _ if operation.definition.kind != kind => Err(create_invalid_failure(format!("operation {id:?} is no {kind}"))),
        OperationState::Ended(OperationOutcome::Succeeded(_)) => {
            Err(create_conflict_failure(format!("operation {id:?} has succeeded, so it cannot be cancelled")))
        }
        OperationState::Running if operation.is_committed => {
            Err(create_conflict_failure(format!("operation {id:?} is storing its result, so it cannot be cancelled")))
        }
        OperationState::Running => {
            super::coordination::abort_operation(&mut operation, OperationOutcome::Cancelled);
            write_operation(&operation, writes);
            Ok(operation)
        }
        OperationState::Aborting(_) | OperationState::Ended(_) => Ok(operation),
    }
}
