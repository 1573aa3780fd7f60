//! The jobs in a backup, and the requests that restore them.

use std::num::NonZeroU64;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    CombinedValue, HistoryBlock, HistoryPosition, IdBlock, IdBlockAddress, Incarnation, InstallationPart,
    JobDefinition, JobNumber, JobPhase, JobSchedule, ProgramIdBlock, ProgramPath, RetryOrigin, Status,
};

/// Random for each backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupId(pub u64);

impl BackupId {
    /// A backup without content. Its restore may begin during another one, and so abandons that.
    pub const EMPTY: Self = Self(0);
}

/// An item of the jobs of a cut. None depends on the number of shards.
///
/// Backups store this type, so variants are only appended. `store/policy.rs` of `meshvm-core` states which key
/// spaces they come from. New per-job data on the data shards needs a variant, a `HomeSection` there, and an arm in
/// `admin/restore/mod.rs` of `meshvm-client`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobEntry {
    Catalog(CatalogEntry),
    /// Describes a job to clients, for which its `Catalog` entries are opaque.
    Summary(JobSummary),
    /// Precedes the job's programs that are `Queued` or `Suspended`. Also present if the catalog lacks the job's definition.
    Definition(JobNumber, JobDefinition),
    Program(LaunchedProgram, ProgramState),
    /// Any one data shard may store it.
    ProgramIds(JobNumber, ProgramIdBlock),
    /// Each write belongs to the shard of its partition.
    History(HistoryBlock),
    /// The numbers of jobs whose history may not match the records. Every data shard stores it.
    IncompleteHistory(Range<u64>),
    /// Of any retry, also one that a recovery has removed from the catalog. Every data shard stores it before any record.
    RetryOrigin(RetryOrigin),
    /// A child of `map_parallel` that has started. It belongs to the home of its root.
    Child(JobNumber, ProgramPath, ChildState),
    /// It belongs to the home of its first program.
    CombinedValue(JobNumber, CombinedValue),
    /// The id of a call, and the Unix time in microseconds at which it expires unless it has started.
    StartDeadline(JobNumber, String, NonZeroU64),
    /// It belongs to the shard that `ClusterMap::locate_id_list` names.
    IdBlock(JobNumber, IdBlockAddress, IdBlock),
    /// Follows the `Summary` of a job whose schedule was changed. Every data shard stores it.
    Schedule(JobNumber, JobSchedule),
}

/// A key of the metadata shard, and its value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogEntry {
    pub key: Bytes,
    pub value: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSummary {
    pub name: String,
    pub number: JobNumber,
    pub phase: JobPhase,
    pub created_at_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaunchedProgram {
    pub job: JobNumber,
    pub program_id: String,
    pub input_hash: [u8; 16],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProgramState {
    /// The cut has none of its writes: it has not started, or it is atomic and has not committed.
    Queued { packed_input: Bytes },
    /// A plain program, of which the cut has any number of stops. Only backups before format version 4 store this. Later
    /// ones replace it with what `TransferRequest::RebuildStates` returns.
    Running,
    /// The cut has all of its writes.
    Finished { packed_outcome: Bytes, trace: Bytes, retained_input: Option<Bytes> },
    /// Its job is older than a recovery. It has no result, unless an earlier entry says `Finished`.
    Abandoned,
    /// A plain program between two stops. The cut has the writes of exactly those before `state`.
    Suspended { packed_input: Bytes, state: SuspendedState },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChildState {
    /// It continues once its parent has repeated its call of `map_parallel`, which supplies the item.
    Suspended(SuspendedState),
    Finished {
        packed_outcome: Bytes,
        trace: Bytes,
    },
}

impl ChildState {
    pub fn get_trace(&self) -> &Bytes {
        match self {
            Self::Suspended(SuspendedState { trace, .. }) | Self::Finished { trace, .. } => trace,
        }
    }
}

/// What a program needs besides its input to continue in any cluster. The image has its partition, its gas and its hops.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuspendedState {
    /// The index of the stop that produced the image.
    pub stop_index: u32,
    pub packed_image: Bytes,
    pub trace: Bytes,
}

/// The first item of a page of `JobEntry`s.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobCursor {
    pub section_index: usize,
    pub first_key: Bytes,
    /// The `CutStatus::history_end` of a time at which the cut was readable. By default, that of the first page.
    pub history_end: Option<HistoryPosition>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobPage {
    pub entries: Vec<JobEntry>,
    pub next: Option<JobCursor>,
    /// A recovery drops programs without before-images, so all pages of a backup must agree on this.
    pub incarnation: Incarnation,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreScope {
    #[default]
    RecordsAndJobs,
    /// The cluster has the jobs of the backup already, or the backup has none.
    Records,
}

/// One restore, which the commands that repeat it share. That of format version 2 is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreRun {
    /// Greater than that of every earlier restore of the cluster, so a late request cannot begin one again.
    pub number: u64,
    pub scope: RestoreScope,
}

/// Until `Complete`, the metadata shard refuses all requests for jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RestorePhase {
    /// Data shards refuse launches and other imports.
    Loading,
    /// Shards refuse further loads, which could overwrite later writes. Once all do, the unfinished programs are launched.
    Launching,
    Complete,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RestoreRequest {
    /// Returns `RestoreStatus`.
    GetStatus,
    /// Moves to this phase unless the shard is past it, and returns `Done`. The metadata shard begins a restore of jobs
    /// only if it has never had one. A shard that was recovered during `RestorePhase::Loading` must enter that again.
    Advance(RestoreRun, RestorePhase),
    /// Metadata shard. Returns `Jobs`: those among the entries that the catalog lacks, or has in an earlier state.
    CompareCatalog(Vec<CatalogEntry>),
    /// Metadata shard. Returns `Done`.
    LoadCatalog(Vec<CatalogEntry>),
    /// Metadata shard. Stores the definition unless the catalog has it, and returns `Done`.
    LoadDefinition(JobNumber, JobDefinition),
    /// Stores the programs that the shard does not have yet, and returns `Done`. They never run. In
    /// `RestoreScope::Records`, it stores only those of abandoned jobs.
    LoadPrograms(Vec<(LaunchedProgram, Option<RestoredResult>)>),
    /// Like `LoadPrograms`, for launches of abandoned jobs that the shard has without a result. Stores each result once.
    LoadResults(Vec<(LaunchedProgram, Option<RestoredResult>)>),
    /// Like `RecordRequest::OpenImport`. The end of `RestorePhase::Loading` closes the import.
    OpenImport { nonce: u64 },
    /// Stores the entries `ProgramIds`, `History`, `IncompleteHistory`, `Child`, `CombinedValue` and `IdBlock`, and returns `Done`.
    /// In `RestoreScope::Records`, it accepts only finished children and the last two, and stores those of abandoned jobs.
    LoadHistory(Vec<JobEntry>),
    /// Metadata shard. Returns `Done`. If the catalog has no job yet, a restore that is abandoned before `EndCatalog`
    /// deletes it, because its keys refer to each other.
    BeginCatalog,
    /// Metadata shard. Precedes all loads of the data shards, and returns `Done`.
    EndCatalog,
    /// Data shard, in any phase. Stores these numbers like a `JobEntry::IncompleteHistory`, and returns `Done`.
    MarkIncompleteHistory(Range<u64>),
    /// Data shard, after `EndCatalog`. Raises its `RestoreStatus::last_job` to this number, and returns `Done`.
    RecordLastJob(JobNumber),
    /// Stores the states of the programs that the shard does not have yet, and returns `Done`. Their launches continue them.
    LoadStates(Vec<(LaunchedProgram, SuspendedState)>),
    /// Like `RecordRequest::Install`.
    Install(InstallationPart),
    /// Metadata shard, in any scope, from cluster version 5 on. Adds the finished operations among the entries whose ids it
    /// lacks, raises the epochs of writers, and returns `Done`. It ignores all other entries.
    MergeCatalog(Vec<CatalogEntry>),
}

impl RestoreRequest {
    /// Whether a full disk refuses the request. It refuses records only if the shard does not have them yet.
    pub fn adds_data(&self) -> bool {
        matches!(
            self,
            Self::LoadCatalog(_)
                | Self::MergeCatalog(_)
                | Self::LoadDefinition(..)
                | Self::LoadPrograms(_)
                | Self::LoadResults(_)
                | Self::LoadHistory(_)
                | Self::LoadStates(_)
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredResult {
    pub status: Status,
    /// The attempts of an atomic program before its last.
    pub retry_count: u32,
    pub packed_outcome: Bytes,
    pub trace: Bytes,
    /// The packed input of a program that has not completed.
    pub retained_input: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreStatus {
    /// `None` unless the last restore that the cluster began is of the backup in the request.
    pub phase: Option<RestorePhase>,
    /// The restore that is in `phase`.
    pub run: RestoreRun,
    /// Whether `run` is incomplete, whatever its backup.
    pub is_incomplete: bool,
    /// The `RestoreRun::number` of a new restore.
    pub next_number: u64,
    /// The jobs that have unfinished programs with this home.
    pub running_jobs: Vec<JobNumber>,
    /// `None` if the shard has never had a job.
    pub last_job: Option<JobNumber>,
    /// Whether the metadata shard is between `BeginCatalog` and `EndCatalog`.
    pub has_partial_catalog: bool,
    pub incarnation: Incarnation,
}
