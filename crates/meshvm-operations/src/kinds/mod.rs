//! The kinds of operations. Each has a module with `coordinate`, `clean_up` and its task types.

mod datasets;
mod export;
mod import;

use meshvm_protocol::OperationKind;
use serde::Serialize;

use crate::coordinator::Coordinator;
use crate::error::{Error, Result};
use crate::task::TaskType;

pub(crate) const TASK_TYPES: &[TaskType] = &[
    TaskType::of::<export::InferSchema>(),
    TaskType::of::<export::WriteParts>(),
    TaskType::of::<import::ParseSplit>(),
    TaskType::of::<import::InstallShard>(),
    TaskType::of::<datasets::DigestShard>(),
];

/// Runs the operation from its start, and returns its summary as a JSON object.
pub(crate) async fn coordinate(coordinator: &Coordinator) -> Result<String> {
    match coordinator.operation.definition.kind {
        OperationKind::Export => encode_summary(&export::coordinate(coordinator).await?),
        OperationKind::Import => encode_summary(&import::coordinate(coordinator).await?),
        OperationKind::Digest => encode_summary(&datasets::coordinate(coordinator).await?),
        kind => Err(Error::permanent(format!("the nodes cannot run an operation of the kind {kind}"))),
    }
}

/// Removes what a cancelled or failed operation has staged. No task is running. It may be called more than once.
pub(crate) async fn clean_up(coordinator: &Coordinator) -> Result<()> {
    match coordinator.operation.definition.kind {
        OperationKind::Export => export::clean_up(coordinator).await,
        OperationKind::Import => import::clean_up(coordinator).await,
        _ => Ok(()),
    }
}

fn encode_summary(summary: &impl Serialize) -> Result<String> {
    serde_json::to_string(summary).map_err(Error::permanent)
}
