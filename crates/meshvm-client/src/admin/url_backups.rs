//! Backups that the nodes write to a URL, and read from it.

use std::num::NonZeroUsize;

use meshvm_protocol::{OperationDefinition, OperationKind, OperationState, StorageUrl};
use serde::{Deserialize, Serialize};

use super::backup::BackupCounts;
use crate::operations::status::OperationStatus;
use crate::{Client, Result};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestorePointSummary {
    /// Its id.
    pub restore_point: String,
    pub created_at_ms: u64,
    /// Of all its files, also those that it shares with other restore points.
    pub byte_count: u64,
    #[serde(flatten)]
    pub counts: BackupCounts,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BackupSummary {
    #[serde(flatten)]
    pub point: RestorePointSummary,
    pub uploaded_file_count: u64,
    pub uploaded_byte_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RestorePointList {
    /// The oldest first.
    pub restore_points: Vec<RestorePointSummary>,
    /// One for each restore point that is omitted because its manifest is unreadable.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PrunePlan {
    pub keep_count: NonZeroUsize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PruneSummary {
    pub kept_restore_points: Vec<String>,
    pub deleted_restore_points: Vec<String>,
    pub deleted_file_count: u64,
    pub deleted_byte_count: u64,
}

/// The summary of a prune's operation. That of cluster version 4 has no warnings.
#[derive(Debug, Serialize, Deserialize)]
pub struct PruneReport {
    #[serde(flatten)]
    pub summary: PruneSummary,
    /// One for each pin of a restore, which keeps the files of its restore point.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestorePlan {
    /// By default, the latest.
    pub restore_point: Option<String>,
    /// Accepts a cluster that has records.
    pub may_overwrite: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RestoreSummary {
    pub restore_point: String,
    #[serde(flatten)]
    pub counts: BackupCounts,
    /// Says why nothing was written.
    pub notice: Option<String>,
}

impl Client {
    pub async fn start_url_backup(&self, url: StorageUrl, id: Option<String>) -> Result<OperationStatus> {
        self.start_operation(OperationKind::Backup, Some(url), &(), id).await
    }

    /// Only the nodes can reach `url`, so this is an operation too.
    pub async fn list_restore_points(&self, url: StorageUrl) -> Result<RestorePointList> {
        let started = self.start_operation(OperationKind::BackupList, Some(url), &(), None).await?;
        let list: RestorePointList = self.follow_operation(started, false).await?.parse_summary()?;
        list.warnings.iter().for_each(|warning| tracing::warn!("a restore point is not listed: {warning}"));
        Ok(list)
    }

    pub async fn start_backup_prune(
        &self,
        url: StorageUrl,
        keep_count: NonZeroUsize,
        id: Option<String>,
    ) -> Result<OperationStatus> {
        self.start_operation(OperationKind::BackupPrune, Some(url), &PrunePlan { keep_count }, id).await
    }

    /// Without `id`, it returns an equal restore that is still running, as when its command was interrupted.
    pub async fn start_url_restore(
        &self,
        url: StorageUrl,
        plan: &RestorePlan,
        id: Option<String>,
    ) -> Result<OperationStatus> {
        let is_restore_of_url = |definition: &OperationDefinition| {
            definition.kind == OperationKind::Restore && definition.url.as_ref() == Some(&url)
        };
        let active_operations = if id.is_none() { self.list_active_operations().await? } else { Vec::new() };
        for listed in active_operations.iter().filter(|operation| is_restore_of_url(&operation.definition)) {
            let operation = self.read_operation(&listed.id).await?;
            let has_same_plan =
                serde_json::from_str(&operation.definition.plan).is_ok_and(|other: RestorePlan| other == *plan);
            if has_same_plan && operation.state == OperationState::Running {
                return Ok(operation.into());
            }
        }
        self.start_operation(OperationKind::Restore, Some(url), plan, id).await
    }
}
