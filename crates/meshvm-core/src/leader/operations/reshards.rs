//! The operations of reshards. `membership::resharding` carries them out, and their coordinators only wait for that.

use meshvm_protocol::{Epoch, Operation, OperationDefinition, OperationKind, OperationOutcome, OperationState};

use super::control::start_operation;
use super::coordination::abort_operation;
use super::records::{list_unfinished_operations, read_operation, write_operation};
use crate::context::Context;
use crate::leader::failure::Failure;
use crate::store::{Memtable, TableReader};

/// A reshard that is running.
pub(crate) struct ReshardOperation {
    pub id: String,
    pub nonce: u64,
    pub shard_count: u32,
}

/// Also returns whether any other operation is unfinished.
pub(crate) fn find_reshard(reader: &TableReader<'_>) -> Result<(Option<ReshardOperation>, bool), Failure> {
    let mut others = list_unfinished_operations(reader)?;
    let is_running = |operation: &mut Operation| {
        operation.definition.kind == OperationKind::Reshard && operation.state == OperationState::Running
    };
    let Some(Operation { id, nonce, .. }) = others.extract_if(.., is_running).next() else {
        return Ok((None, !others.is_empty()));
    };
    let shard_count =
        read_operation(reader, &id)?.definition.plan.parse().expect("`check_reshard` has parsed the plan");
    Ok((Some(ReshardOperation { id, nonce, shard_count }), !others.is_empty()))
}

pub(crate) fn start_automatic_reshard(
    shard_count: u32,
    nonce: u64,
    epoch: Epoch,
    reader: &TableReader<'_>,
    context: &Context,
) -> Result<Memtable, Failure> {
    let definition = OperationDefinition { kind: OperationKind::Reshard, url: None, plan: shard_count.to_string() };
    let (id, mut writes) = (format!("reshard-automatic-{nonce:016x}"), Memtable::default());
    start_operation(id, nonce, definition, epoch, reader, &mut writes, context).map(|_| writes)
}

pub(crate) fn fail_reshard(id: &str, message: String, reader: &TableReader<'_>) -> Result<Memtable, Failure> {
    let (mut operation, mut writes) = (read_operation(reader, id)?, Memtable::default());
    abort_operation(&mut operation, OperationOutcome::Failed(message));
    write_operation(&operation, &mut writes);
    Ok(writes)
}
