//! Reads and writes the records of operations.

use std::ops::ControlFlow;

use meshvm_protocol::{NAME_BYTES_MAX, Operation, RequestError};

use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::Result;
use crate::leader::failure::{Failure, check_length, create_invalid_failure};
use crate::store::{Memtable, TableReader, keys};

pub(super) fn find_operation(reader: &TableReader<'_>, id: &str) -> Result<Option<Operation>, Failure> {
    check_length("the operation id", id.len(), NAME_BYTES_MAX)?;
    Ok(reader.get_inline(&keys::encode_operation(id))?.map(decode).transpose()?)
}

pub(super) fn read_operation(reader: &TableReader<'_>, id: &str) -> Result<Operation, Failure> {
    find_operation(reader, id)?.ok_or_else(|| Failure::Confirmed(RequestError::OperationNotFound(id.to_owned())))
}

pub(super) fn write_operation(operation: &Operation, writes: &mut Memtable) {
    writes.put(keys::encode_operation(&operation.id), encode(operation)[..].into());
}

/// Returns the operations, without their plans, whose ids are the values of the index with `prefix`.
pub(super) fn list_operations(
    reader: &TableReader<'_>,
    prefix: &[u8],
    first_key: &[u8],
    count_max: usize,
) -> Result<Vec<Operation>, Failure> {
    let mut ids = Vec::new();
    reader.scan(prefix, first_key, |_, id| {
        if ids.len() == count_max {
            return Ok(ControlFlow::Break(()));
        }
        ids.push(String::from_utf8_lossy(id.expect_inline()).into_owned());
        Ok(ControlFlow::Continue(()))
    })?;
    let remove_plan = |mut operation: Operation| {
        operation.definition.plan = String::new();
        operation
    };
    ids.iter().map(|id| read_operation(reader, id).map(remove_plan)).collect()
}

pub(super) fn find_next_number(reader: &TableReader<'_>) -> Result<u64, Failure> {
    let order_key = keys::encode_operation_order(u64::MAX);
    Ok(list_operations(reader, &order_key[..1], &order_key, 1)?.pop().map_or(1, |latest| latest.number + 1))
}

/// Adds the writes that store a finished operation of a backup, unless the cluster has one with its id.
pub(crate) fn merge_operation(
    mut operation: Operation,
    writes: &mut Memtable,
    reader: &TableReader<'_>,
) -> Result<(), Failure> {
    if !operation.belongs_in_backup() {
        return Err(create_invalid_failure(format!("no backup has the operation {:?}", operation.id)));
    }
    let reader = reader.overlay([&*writes]);
    if find_operation(&reader, &operation.id)?.is_some() {
        return Ok(());
    }
    if reader.get(&keys::encode_operation_order(operation.number))?.is_some() {
        operation.number = find_next_number(&reader)?;
    }
    drop(reader);
    // These belong to the history of the other cluster.
    (operation.start_epoch, operation.task_generation, operation.first_kept_generation) = Default::default();
    writes.put(keys::encode_operation_order(operation.number), operation.id.as_bytes().into());
    write_operation(&operation, writes);
    Ok(())
}

pub(super) fn list_active_operations(reader: &TableReader<'_>) -> Result<Vec<Operation>, Failure> {
    let prefix = keys::get_active_operation_prefix();
    list_operations(reader, &prefix, &prefix, usize::MAX)
}

pub(super) fn create_conflict_failure(message: String) -> Failure {
    Failure::Confirmed(RequestError::OperationConflict(message))
}

pub(super) fn get_unix_time_ms(context: &Context) -> u64 {
    (context.config.clock_origin + context.now.0).as_millis() as u64
}
