//! Decides the requests of users: to start, list and cancel operations, and to change the locations.

use meshvm_protocol::{
    ControlRequest, Epoch, OPERATION_PAGE_LENGTH_MAX, OPERATION_PLAN_BYTES_MAX, Operation, OperationDefinition,
    OperationKind, OperationOutcome, OperationResponse, OperationState, SHARDS_PER_NODE_MAX, UrlAccess,
};

use super::locations::{change_location, read_locations, require_location};
use super::records::{
    create_conflict_failure, find_operation, get_unix_time_ms, list_active_operations, list_operations,
    list_unfinished_operations, read_operation, write_operation,
};
use crate::context::Context;
use crate::leader::failure::{Failure, check_length, create_invalid_failure};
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
        ControlRequest::Cancel(id, kind) => {
            let mut operation = read_operation(reader, &id)?;
            operation.is_committed |=
                kind == OperationKind::Reshard && context.map.get_layout().operation_nonce == operation.nonce;
            cancel_operation(operation, kind, writes)?.into()
        }
    })
}

pub(super) fn start_operation(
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
    if definition.kind == OperationKind::Reshard {
        check_reshard(&definition.plan, reader, context)?;
    }
    let order_key = keys::encode_operation_order(u64::MAX);
    let latest = list_operations(reader, &order_key[..1], &order_key, 1)?.pop();
    let operation = Operation {
        id,
        number: latest.map_or(1, |latest| latest.number + 1),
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
    let others = list_unfinished_operations(reader)?;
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

fn check_reshard(plan: &str, reader: &TableReader<'_>, context: &Context) -> Result<(), Failure> {
    let count_max = SHARDS_PER_NODE_MAX * context.map.members.len() as u32;
    if !plan.parse().is_ok_and(|shard_count| (1..=count_max).contains(&shard_count)) {
        return Err(create_invalid_failure(format!(
            "the shard count is {plan}, but must be between 1 and {count_max}, which is {SHARDS_PER_NODE_MAX} per node"
        )));
    }
    match list_unfinished_operations(reader)?.iter().find(|other| other.definition.kind == OperationKind::Reshard) {
        Some(Operation { id, .. }) => Err(create_conflict_failure(format!(
            "the reshard {id:?} is running; wait for that operation, or cancel it"
        ))),
        None => Ok(()),
    }
}
