//! The metadata shard's part in persisted operations: it stores their records and the outputs of their steps, and knows
//! nothing about their kinds. `meshvm-operations` has their logic.

mod control;
mod coordination;
mod locations;
mod records;
mod recovery;

pub(crate) use self::control::{decide_control_request, refuse_unfinished_import};
pub(crate) use self::coordination::decide_coordinator_request;
pub(crate) use self::records::merge_operation;
pub(crate) use self::recovery::end_recovered_operations;
use crate::error::Result;
use crate::state::Shard;
use crate::store::keys;

/// Returns 1 if a new leader of `shard` inherits operations, and else 0.
pub(crate) fn count_initial_starts(shard: &Shard) -> Result<u64> {
    let prefix = keys::get_active_operation_prefix();
    Ok((shard.id == meshvm_protocol::ShardId::METADATA && shard.table.read().has_key(&prefix, &prefix)?).into())
}
