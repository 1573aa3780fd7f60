//! Reads and writes the records of operations.

use std::ops::ControlFlow;

use meshvm_protocol::{NAME_BYTES_MAX, Operation, RequestError};

use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::Result;
use crate::leader::failure::{Failure, check_length};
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

pub(super) fn list_unfinished_operations(reader: &TableReader<'_>) -> Result<Vec<Operation>, Failure> {
    let mut operations = list_active_operations(reader)?;
    operations.retain(|operation| !matches!(operation.state, meshvm_protocol::OperationState::Ended(_)));
    Ok(operations)
}
