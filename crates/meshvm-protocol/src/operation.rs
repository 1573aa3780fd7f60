//! Persisted operations: their records on the metadata shard, and the requests of their clients, coordinators and
//! workers. See `docs/architecture/operations.md`.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{AccessRole, Epoch, ShardId, StorageUrl};

pub const OPERATION_PLAN_BYTES_MAX: usize = 256 << 10;
/// The limit for the output of one step or task.
pub const STEP_OUTPUT_BYTES_MAX: usize = 16 << 20;
pub const OPERATION_PAGE_LENGTH_MAX: u32 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    Export,
    Import,
    Backup,
    Restore,
    BackupList,
    BackupPrune,
    /// Computes the digests that check the dataset of a benchmark.
    Digest,
    /// Lists and launches the programs of one submission.
    Launch,
    /// Validates the inputs of a job that does not exist yet.
    InputCheck,
}

/// Two operations whose URLs overlap exclude each other if one writes, and the other reads or writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UrlAccess {
    /// The operation tolerates concurrent changes.
    None,
    Read,
    Write,
}

impl OperationKind {
    /// The role that may start and cancel the operation.
    pub fn get_required_role(self) -> AccessRole {
        match self {
            Self::BackupList => AccessRole::Reader,
            Self::Export | Self::Import | Self::Backup | Self::Digest | Self::Launch | Self::InputCheck => {
                AccessRole::Writer
            }
            Self::Restore | Self::BackupPrune => AccessRole::Admin,
        }
    }

    pub fn get_url_access(self) -> UrlAccess {
        match self {
            Self::BackupList | Self::Digest => UrlAccess::None,
            Self::Import | Self::Restore | Self::Launch | Self::InputCheck => UrlAccess::Read,
            Self::Export | Self::Backup | Self::BackupPrune => UrlAccess::Write,
        }
    }
}

impl fmt::Display for OperationKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperationDefinition {
    pub kind: OperationKind,
    pub url: Option<StorageUrl>,
    /// The options of the kind, as JSON.
    pub plan: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperationOutcome {
    /// With the summary of the kind, as JSON.
    Succeeded(String),
    Failed(String),
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperationState {
    Running,
    /// The coordinator removes what the operation has staged.
    Aborting(OperationOutcome),
    Ended(OperationOutcome),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkCounts {
    pub record_count: u64,
    pub byte_count: u64,
}

impl std::ops::AddAssign for WorkCounts {
    fn add_assign(&mut self, other: Self) {
        self.record_count += other.record_count;
        self.byte_count += other.byte_count;
    }
}

/// Describes the latest step that has tasks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperationProgress {
    pub step: String,
    pub task_count: u64,
    pub finished_task_count: u64,
    pub counts: WorkCounts,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    pub id: String,
    /// Orders the operations by their start.
    pub number: u64,
    /// Random. It tells the operation from those of other clusters, and from one that a recovery has lost.
    pub nonce: u64,
    pub definition: OperationDefinition,
    /// The location that contains the URL.
    pub location: Option<StorageUrl>,
    pub state: OperationState,
    /// A committed operation cannot be cancelled.
    pub is_committed: bool,
    /// The epoch of the metadata shard at the start. In a later one, the operation may have had another coordinator.
    pub start_epoch: Epoch,
    /// Only the tasks of this generation may run.
    pub task_generation: u32,
    /// The files that tasks of earlier generations have staged are obsolete.
    pub first_kept_generation: u32,
    pub progress: OperationProgress,
    pub started_at_ms: u64,
    pub ended_at_ms: Option<u64>,
    /// The `OperationError::refusal` of a failed operation.
    pub refusal: Option<String>,
}

impl Operation {
    /// The `task_generation` after a restart of the metadata shard. It follows all that the lost entries can have had.
    pub const RECOVERED_GENERATION: u32 = u32::MAX;

    pub fn generate_id(kind: OperationKind, nonce: u64) -> String {
        format!("{kind}-{nonce:016x}")
    }

    /// Whether a backup has the operation, so that a repeat with its id does not run again after a restore.
    pub fn belongs_in_backup(&self) -> bool {
        let may_be_repeated = match self.definition.kind {
            OperationKind::Import | OperationKind::Restore => true,
            // These change no record. With generated ids, each backup would have to upload the catalog again.
            kind @ (OperationKind::Export | OperationKind::Backup | OperationKind::BackupPrune) => {
                self.id != Self::generate_id(kind, self.nonce)
            }
            // No command takes an id for these.
            OperationKind::BackupList | OperationKind::Digest | OperationKind::Launch | OperationKind::InputCheck => {
                false
            }
        };
        may_be_repeated && matches!(self.state, OperationState::Ended(_))
    }

    /// Whether a recovery has found the operation unfinished, and has ended it with an unknown outcome.
    pub fn is_ended_by_recovery(&self) -> bool {
        self.task_generation == Self::RECOVERED_GENERATION
    }
}

/// For the metadata shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRequest {
    /// Returns `Locations`.
    ListLocations,
    /// Adds or removes a location, and returns `Locations`. It changes nothing unless the table still has `version`, so
    /// that a late copy undoes no later change.
    ChangeLocation { version: u64, name: String, url: Option<StorageUrl> },
    /// Returns the new `Operation`, or the one with this id and definition.
    Start { id: String, nonce: u64, definition: OperationDefinition },
    /// Returns `Operation`.
    Get(String),
    /// Returns `Operations` without their plans, the latest first.
    List { before_number: Option<u64>, limit: u32 },
    /// Returns the same for the operations that need a coordinator.
    ListActive,
    /// Returns `Operation`. The kind determines the required role.
    Cancel(String, OperationKind),
}

impl ControlRequest {
    pub(crate) fn get_required_role(&self) -> AccessRole {
        match self {
            Self::ListLocations | Self::Get(_) | Self::List { .. } | Self::ListActive => AccessRole::Reader,
            Self::Start { definition: OperationDefinition { kind, .. }, .. } | Self::Cancel(_, kind) => {
                kind.get_required_role()
            }
            Self::ChangeLocation { .. } => AccessRole::Admin,
        }
    }
}

/// The fencing token of a coordinator. The metadata shard accepts it only in its epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorId {
    pub operation_id: String,
    pub epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskOutput {
    pub counts: WorkCounts,
    pub value: Bytes,
}

/// For the metadata shard. Each returns `Operation`, unless it says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CoordinatorRequest {
    /// Changes nothing.
    Renew,
    /// Returns `StepOutputs`, which are empty after the last.
    ReadOutputs { step: String, first_index: u32 },
    /// Fails if one of the tasks has another output already.
    RecordOutputs { step: String, outputs: Vec<(u32, TaskOutput)>, progress: Option<OperationProgress> },
    /// Ends `generation`, unless it has ended.
    StopTasks { generation: u32, discards_files: bool },
    /// Has no effect unless the operation is running.
    Commit,
    /// Makes a running operation abort with this error.
    Fail(OperationError),
    /// Ends a running operation with this summary.
    Succeed(String),
    /// Ends an aborting operation. With a message, its cleanup has failed.
    FinishAbort(Option<String>),
    /// Deletes outputs of an ended operation. Returns `Done` once none is left, and it needs no coordinator.
    Purge,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GenerationId {
    pub operation_id: String,
    pub nonce: u64,
    pub generation: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskId {
    pub generation: GenerationId,
    pub step: String,
    pub index: u32,
}

/// From a coordinator to the worker of any node. Each returns `TaskStatus`, when the task ends or after a second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskRequest {
    /// Starts the task, unless the worker has it.
    Start {
        id: TaskId,
        name: String,
        input: Bytes,
    },
    Poll(TaskId),
    /// Returns `Unknown` once the worker has no task of the operation below this generation, and no write in flight.
    Drain(GenerationId),
    /// From a task of an import. Returns `Run`, or `Unknown` if the worker has lost the split.
    ReadRun(GenerationId, RunPageId),
}

/// Names blocks of the rows that a task of an import has staged for one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunPageId {
    pub staged_id: u64,
    pub shard: ShardId,
    pub first_block: u32,
    /// The last block may exceed it.
    pub bytes_max: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunPage {
    pub blocks: Vec<Bytes>,
    pub has_more: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskStatus {
    Running(WorkCounts),
    Ended(Result<TaskOutput, OperationError>),
    Unknown,
    Run(RunPage),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// Fails the operation.
    Permanent,
    /// The object store or a disk has failed. The work is repeated a few times.
    Storage,
    /// A part of the cluster does not answer. The work is repeated without a limit.
    Unavailable,
    /// The work is repeated with a new cut.
    CutClosed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct OperationError {
    pub kind: ErrorKind,
    pub message: String,
    /// The `RequestError` that has caused it. It is JSON, so that a stored one does not depend on the order of the variants.
    pub refusal: Option<String>,
}
