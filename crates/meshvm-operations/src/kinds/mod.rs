//! The kinds of operations. Each has a module with `coordinate`, `clean_up` and its task types.

mod backup;
mod datasets;
mod export;
mod import;
mod late_uploads;
mod launch;

use meshvm_protocol::OperationKind;
use serde::Serialize;

pub(crate) use self::late_uploads::remove_late_uploads;
use crate::coordinator::Coordinator;
use crate::error::{Error, Result};
use crate::task::TaskType;

pub(crate) const TASK_TYPES: &[TaskType] = &[
    TaskType::of::<backup::uploads::UploadJobs>(),
    TaskType::of::<backup::uploads::UploadRecords>(),
    TaskType::of::<backup::restore::VerifyFiles>(),
    TaskType::of::<backup::restore::LoadJobs>(),
    TaskType::of::<backup::restore::InstallRecords>(),
    TaskType::of::<backup::restore::LaunchPrograms>(),
    TaskType::of::<export::InferSchema>(),
    TaskType::of::<export::WriteParts>(),
    TaskType::of::<import::ParseSplit>(),
    TaskType::of::<import::InstallShard>(),
    TaskType::of::<launch::partitions::ListPartitions>(),
    TaskType::of::<launch::partitions::LaunchPartitions>(),
    TaskType::of::<launch::files::CheckRows>(),
    TaskType::of::<launch::files::HashRows>(),
    TaskType::of::<launch::files::LaunchRows>(),
    TaskType::of::<datasets::DigestShard>(),
];

/// Runs the operation from its start, and returns its summary as a JSON object.
pub(crate) async fn coordinate(coordinator: &Coordinator) -> Result<String> {
    match coordinator.operation.definition.kind {
        OperationKind::Backup => encode_summary(&backup::create::coordinate(coordinator).await?),
        OperationKind::BackupList => encode_summary(&backup::prune::list_restore_points(coordinator).await?),
        OperationKind::BackupPrune => encode_summary(&backup::prune::coordinate(coordinator).await?),
        OperationKind::Restore => encode_summary(&backup::restore::coordinate(coordinator).await?),
        OperationKind::Export => encode_summary(&export::coordinate(coordinator).await?),
        OperationKind::Import => encode_summary(&import::coordinate(coordinator).await?),
        OperationKind::Launch => encode_summary(&launch::coordinate(coordinator).await?),
        OperationKind::InputCheck => encode_summary(&launch::files::check_inputs(coordinator).await?),
        OperationKind::Digest => encode_summary(&datasets::coordinate(coordinator).await?),
    }
}

/// Removes what a cancelled or failed operation has staged. No task is running. It may be called more than once.
pub(crate) async fn clean_up(coordinator: &Coordinator) -> Result<()> {
    match coordinator.operation.definition.kind {
        OperationKind::Backup => backup::create::clean_up(coordinator).await,
        OperationKind::Restore => backup::restore::clean_up(coordinator).await,
        OperationKind::Export => export::clean_up(coordinator).await,
        OperationKind::Import => import::clean_up(coordinator).await,
        _ => Ok(()),
    }
}

fn encode_summary(summary: &impl Serialize) -> Result<String> {
    serde_json::to_string(summary).map_err(Error::permanent)
}
