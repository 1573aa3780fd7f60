//! What a restart of the metadata shard does to its operations.

use std::ops::ControlFlow;

use meshvm_protocol::{Operation, OperationOutcome, OperationState, UrlAccess};

use super::records::get_unix_time_ms;
use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::{FatalError, Result};
use crate::state::Shard;
use crate::store::keys;

const RECOVERY_MESSAGE: &str = "`meshvm cluster recover` has restarted the metadata shard from a replica on which this \
    operation was unfinished. It may have had its effect in part, in full or not at all, and none of its files was deleted";

/// The lost entries may have completed or cancelled each unfinished operation, and later commands may depend on that. So
/// none may continue, and none may delete its files.
pub(crate) fn end_recovered_operations(shard: &mut Shard, context: &Context) -> Result<()> {
    let (reader, mut operations) = (shard.table.read(), Vec::<Operation>::new());
    reader.scan(&keys::get_active_operation_prefix(), &[], |_, id| {
        let id = String::from_utf8_lossy(id.expect_inline());
        let stored = reader.get_inline(&keys::encode_operation(&id))?;
        operations
            .push(decode(stored.ok_or_else(|| FatalError::ViolatedInvariant(format!("{id:?} is no operation")))?)?);
        Ok(ControlFlow::Continue(()))
    })?;
    drop(reader);
    for mut operation in operations.into_iter().filter(|operation| !matches!(operation.state, OperationState::Ended(_)))
    {
        let outcome = OperationOutcome::Failed(RECOVERY_MESSAGE.to_owned());
        // `first_kept_generation` stays, so no late task deletes its file.
        (operation.task_generation, operation.is_committed) = (Operation::RECOVERED_GENERATION, true);
        if operation.definition.kind.get_url_access() == UrlAccess::Write {
            (operation.state, operation.ended_at_ms) =
                (OperationState::Ended(outcome), Some(get_unix_time_ms(context)));
        } else {
            // Its cleanup changes no file, and fences the writes that it has in transit.
            operation.state = OperationState::Aborting(outcome);
        }
        shard.table.active.put(keys::encode_operation(&operation.id), encode(&operation)[..].into());
    }
    Ok(())
}
