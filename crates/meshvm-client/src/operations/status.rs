//! What users see of an operation.

use meshvm_protocol::{Operation, OperationKind, OperationOutcome, OperationState, StorageUrl};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::{ClientError, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationPhase {
    Running,
    /// The operation was cancelled or has failed, and removes what it has staged.
    Aborting,
    Succeeded,
    Failed,
    Cancelled,
}

impl std::fmt::Display for OperationPhase {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// Describes the latest step that has tasks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StepProgress {
    pub step: String,
    pub task_count: u64,
    pub finished_task_count: u64,
    pub record_count: u64,
    pub byte_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct OperationStatus {
    pub operation_id: String,
    pub kind: OperationKind,
    pub url: Option<StorageUrl>,
    pub state: OperationPhase,
    pub started_at_ms: u64,
    pub ended_at_ms: Option<u64>,
    pub progress: StepProgress,
    pub error: Option<String>,
    /// The members that the kind reports after a success.
    #[serde(flatten)]
    pub summary: serde_json::Map<String, Value>,
}

#[derive(Debug, Serialize)]
pub struct OperationList {
    pub operations: Vec<OperationStatus>,
}

impl OperationStatus {
    pub fn has_ended(&self) -> bool {
        self.ended_at_ms.is_some()
    }

    pub fn parse_summary<T: DeserializeOwned>(&self) -> Result<T> {
        T::deserialize(&self.summary).map_err(|error| ClientError::InvalidResponse(error.to_string()))
    }
}

impl From<Operation> for OperationStatus {
    fn from(Operation { id, definition, state, progress, started_at_ms, ended_at_ms, .. }: Operation) -> Self {
        let (phase, outcome) = match state {
            OperationState::Running => (OperationPhase::Running, None),
            OperationState::Aborting(outcome) => (OperationPhase::Aborting, Some(outcome)),
            OperationState::Ended(OperationOutcome::Cancelled) => (OperationPhase::Cancelled, None),
            OperationState::Ended(outcome @ OperationOutcome::Failed(_)) => (OperationPhase::Failed, Some(outcome)),
            OperationState::Ended(outcome) => (OperationPhase::Succeeded, Some(outcome)),
        };
        let (error, summary) = match outcome {
            Some(OperationOutcome::Failed(message)) => (Some(message), Default::default()),
            Some(OperationOutcome::Succeeded(summary)) => (None, serde_json::from_str(&summary).unwrap_or_default()),
            Some(OperationOutcome::Cancelled) | None => Default::default(),
        };
        let progress = StepProgress {
            step: progress.step,
            task_count: progress.task_count,
            finished_task_count: progress.finished_task_count,
            record_count: progress.counts.record_count,
            byte_count: progress.counts.byte_count,
        };
        let (kind, url) = (definition.kind, definition.url);
        Self { operation_id: id, kind, url, state: phase, started_at_ms, ended_at_ms, progress, error, summary }
    }
}
