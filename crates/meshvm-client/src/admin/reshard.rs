//! Changing the shard count.

use meshvm_protocol::{OperationKind, OperationState};

use crate::{Client, OperationStatus, Result};

impl Client {
    /// Starts a reshard, unless one to `shard_count` is running.
    pub async fn start_reshard(&self, shard_count: u32) -> Result<OperationStatus> {
        for listed in self.list_active_operations().await? {
            if listed.definition.kind == OperationKind::Reshard && listed.state == OperationState::Running {
                let operation = self.read_operation(&listed.id).await?;
                if operation.definition.plan == shard_count.to_string() {
                    return Ok(operation.into());
                }
            }
        }
        self.start_operation(OperationKind::Reshard, None, &shard_count, None).await
    }
}
