//! Client requests and their responses. Every request is safe to repeat.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BackupId, CUT_COPY_BYTES_MAX, CatalogId, ClusterMap, CutId, CutRequest, CutStatus, DiskAcceptance, FencedRequest,
    FoundingId, HistoryBlock, HistoryRequest, HistoryResponse, IdBlock, Incarnation, Initialization, JobDefinition,
    JobEvent, JobNumber, JobPage, JobProgress, JobRecord, JobSource, Launch, LaunchSelection, Member, NodeId,
    NodeRecoveryState, NodeState, NodeStatus, ProgramResult, Receipt, RecoveryProgress, RecoveryStep, RestoreRequest,
    RestoreStatus, ShardId, ShardOverride, Submission, SubmissionRequest, TokenRequest, TokenTable, TraceRequest,
    TraceResponse,
};

/// The version of the requests in this crate and of the messages between nodes.
pub const WIRE_VERSION: u16 = 4;
/// The size at which a batch of launches, records or results is closed. One item may exceed it.
pub const BATCH_BYTES: usize = 1 << 20;
/// The same for a page of results that passes a gateway, where the pages of many shards meet.
pub const FORWARDED_PAGE_BYTES: usize = 64 << 10;
/// Beyond this, a shard closes its oldest import. So interrupted imports take bounded space.
pub const OPEN_IMPORT_COUNT_MAX: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Any node answers with `ClusterMap`.
    GetClusterMap,
    /// Any node answers with its own `NodeStatus`.
    GetNodeStatus,
    /// Any node moves its memtables to its store, unless they are small, and answers `Done`. This frees memory after
    /// a bulk load; durability does not depend on it.
    Checkpoint,
    /// Only the shard's leader answers; other nodes return `NotLeader`.
    Shard(ShardId, ShardRequest),
    /// Any node answers with its `Initialization`.
    GetInitialization,
    /// Lets the node start those of its shards that have no entry, if its process is still `boot_id`. Returns
    /// `Initialization`. Send it only if every member has answered `GetInitialization`, and none has data.
    Initialize { boot_id: u64, founding: FoundingId },
    /// Any node answers with its `RecoveryState`.
    GetRecoveryState,
    /// Returns `Done`. The shard then elects a leader, unless the node stops before its next checkpoint.
    OverrideShard(ShardOverride),
    /// Returns `Done`. `GetRecoveryState` shows the effect.
    AcceptDisks(DiskAcceptance),
    /// Any node answers `Done`.
    Ping,
    /// Any node, the gateway, passes `Shard` to the named node and returns its response, or `Unreachable`.
    Forward(NodeId, ShardId, ShardRequest),
    /// Any node rewrites its store without the free pages, and then answers `StoreCompacted`.
    CompactStore,
    /// Any node answers with `ReplicaStatuses`. Unlike a `NodeStatus`, they are small enough for frequent probes.
    GetReplicaStatuses,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShardRequest {
    /// Metadata shard. Returns `Job`: the new record, or the existing one of that name if its definition matches.
    CreateJob {
        name: String,
        definition: JobDefinition,
        created_at_ms: u64,
    },
    /// Metadata shard. Returns `Job`.
    GetJob {
        name: String,
    },
    /// Metadata shard. Returns `Job` after the change.
    UpdateJob {
        name: String,
        event: JobEvent,
    },
    /// Metadata shard. Returns `Jobs`: a page of the jobs that are not deleted, newest first; empty at the end.
    ListJobs {
        before: Option<JobNumber>,
    },
    /// Metadata shard. Returns `JobSource`.
    GetJobSource {
        job: JobNumber,
    },
    /// Metadata shard. Returns `Retention`.
    GetRetention,
    /// Metadata shard. Has no effect unless `version` follows that of the stored setting. Returns `Retention`.
    SetRetention(crate::RetentionSetting),
    /// Metadata shard.
    Submission {
        job_name: String,
        request: SubmissionRequest,
    },
    /// The metadata shard or a home. Returns `JobDefinition`.
    GetJobDefinition {
        job: JobNumber,
    },

    /// Stores the programs that the shard does not have yet, and returns `Launched` once they are durable.
    /// If any program conflicts, none is launched.
    Launch {
        job: JobNumber,
        /// May be omitted once the shard has acknowledged a launch of the job.
        definition: Option<JobDefinition>,
        launches: Vec<Launch>,
        /// Names the run whose `new_count` the shard keeps.
        run_id: Option<u64>,
        /// The programs that the run is launching at about the same time on all shards. It affects only placement.
        planned_count: u64,
    },
    /// Returns `Launches`, confirmed by a quorum.
    ReadLaunches {
        job: JobNumber,
        selection: LaunchSelection,
    },
    /// Returns `Results` from `first_index` of this shard's append-only result list. If there is none yet, the
    /// answer waits up to `ClusterMap::get_result_poll_timeout` and may be empty.
    ReadResults {
        job: JobNumber,
        first_index: u64,
    },
    /// Launches one program unless the shard has it, and returns `Results` with its result. It waits like
    /// `ReadResults`, and then returns `CallPending`.
    Call(Box<Call>),
    /// Returns `Inputs` for as many of the first `program_ids` as fill a page. A home keeps the input of each program
    /// that has not completed.
    ReadRetainedInputs {
        job: JobNumber,
        program_ids: Vec<String>,
    },
    /// Returns `JobProgress`, confirmed by a quorum.
    GetJobProgress {
        job: JobNumber,
    },
    /// Makes every later stop of the job on this shard end its program as cancelled. Returns `JobProgress`.
    CancelJob {
        job: JobNumber,
    },
    /// Cancels the job and refuses its launches for ever. Returns `JobProgress`.
    CloseJob {
        job: JobNumber,
    },
    /// Removes what the shard stores of a job that is closed and has no unfinished program on any shard.
    /// Returns `Busy` after each part of a large job, and then `Done`.
    PurgeJob {
        job: JobNumber,
    },

    /// Returns `ImportOpened` with an id that the shard has never closed. `nonce` is random.
    OpenImport {
        nonce: u64,
    },
    /// Applies a batch of an open import once. `batch_index` counts its batches on this shard from 0; a batch that
    /// arrives before its predecessor gets `Busy`. Returns `BatchImported` or `BatchOutdated`.
    Import {
        import_id: u128,
        batch_index: u64,
        /// The `applied_index` of the import's last response from this shard, or 0.
        known_index: u64,
        records: Vec<Record>,
    },
    /// Like `Import`, but each value is a map of the fields to set. Returns `Busy` after each part of a batch whose
    /// merged records are large.
    Merge {
        import_id: u128,
        batch_index: u64,
        known_index: u64,
        records: Vec<Record>,
    },
    /// Makes the shard forget the import, and so refuse its batches for ever. Returns `Done` or `BlockedImportClosed`.
    CloseImport {
        import_id: u128,
    },
    /// Returns `Records`, confirmed by a quorum.
    ReadRecords(RecordQuery),
    Cut(CutId, CutRequest),
    Restore(BackupId, RestoreRequest),

    /// Returns `Trace`.
    Trace(JobNumber, TraceRequest),

    /// Metadata shard. Returns a `ClusterMap` in which the request has taken effect, and `Busy` until then.
    /// The number is the version of the client's map. If another change may have followed that version, the request may
    /// be a late copy: it changes nothing, and a client that still waits repeats it with the version of the response.
    ChangeMembership(MembershipChange, u64),
    /// Metadata shard. Returns `Tokens` in which the request has taken effect, and `Busy` until then.
    Tokens(TokenRequest),

    /// Returns `RecoveryProgress` once the shard has committed this step or a later one, and `Busy` until then.
    Recover {
        incarnation: Incarnation,
        step: RecoveryStep,
    },

    /// Returns `History`.
    History(HistoryRequest),

    /// Returns `ResultEnd` for the first `launched_count` programs of the job on this home, confirmed by a quorum.
    FindResultEnd {
        job: JobNumber,
        launched_count: u64,
        /// From the last `ResultEnd`.
        pending_serials: Option<Range<u64>>,
    },

    /// Metadata shard. Returns `CatalogId`, confirmed by a quorum.
    GetCatalogId,
    Fenced(Box<FencedRequest>),
    /// Returns `FoundingId`.
    GetFoundingId,
    /// A cluster of another founding returns `CatalogReplaced`. Unlike `Fenced`, this needs no metadata shard.
    InFounding(FoundingId, #[serde(deserialize_with = "crate::catalog_fence::deserialize_unnested")] Box<ShardRequest>),
    /// The process `boot_id` lacks results of `job` that the client has read. Stalls the shard, and returns `Done`.
    ReportLostResults {
        job: JobNumber,
        boot_id: u64,
    },
    /// Repeats an `Import` or `Merge` that returned `BatchOutdated`, without its records. May also return `BatchMissing`.
    ConfirmBatch {
        import_id: u128,
        batch_index: u64,
        known_index: u64,
    },
    /// Refuses the job's new programs for ever, and lets the others run. Returns `JobProgress`.
    SealJob {
        job: JobNumber,
    },
    /// Returns `Done`, or stalls the shard and returns `EntryLost` if it has lost the entry of one of the receipts.
    VerifyReceipts(Vec<Receipt>),
    /// Metadata shard. Returns `Jobs`: a page of all jobs, also deleted ones, in the order of their names; empty at the end.
    ScanJobs {
        start_after: String,
    },
    /// Metadata shard. Returns `Incarnation`: the first one of whose jobs the catalog is known to have lost no entry.
    GetIntactIncarnation,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub job: JobNumber,
    pub launch: Launch,
    /// If neither the request nor the shard has it, the response is `JobDefinition(None)`.
    pub definition: Option<JobDefinition>,
    /// From the last `CallPending`.
    pub searched_indexes: Option<Range<u64>>,
    /// From the same response. In another history, other results may have taken `searched_indexes`.
    pub history: HistoryId,
}

impl ShardRequest {
    /// Whether a healthy leader may hold the request for `ClusterMap::get_result_poll_timeout`.
    pub fn is_long_poll(&self) -> bool {
        matches!(self.strip_fence(), Self::ReadResults { .. } | Self::Call(_))
    }

    /// The approximate size of the launches or records in the request.
    pub fn estimate_batch_bytes(&self) -> usize {
        match self.strip_fence() {
            Self::Launch { launches, definition, .. } => {
                let module_bytes = definition.iter().map(|definition| definition.module.len());
                launches.iter().map(Launch::estimate_bytes).chain(module_bytes).sum()
            }
            Self::Call(call) => call.launch.estimate_bytes(),
            Self::Import { records, .. } | Self::Merge { records, .. } => {
                records.iter().map(Record::estimate_bytes).sum()
            }
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipChange {
    /// Adds a node, unless a member has its address.
    Join(Member),
    SetState(NodeId, NodeState),
}

impl MembershipChange {
    pub fn is_applied_to(&self, map: &ClusterMap) -> bool {
        match *self {
            Self::Join(ref member) => map.find_node(&member.address).is_some(),
            Self::SetState(node, state) => !map.members.contains_key(&node) || map.get_node_state(node) == state,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub partition: String,
    pub key: String,
    /// A document (see `meshvm-document`).
    pub value: Bytes,
}

impl Record {
    fn estimate_bytes(&self) -> usize {
        size_of::<Self>() + self.partition.len() + self.key.len() + self.value.len()
    }
}

/// Selects records of one shard. They are returned grouped by partition, and in key order within a partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordQuery {
    /// `None` selects every partition.
    pub partition: Option<String>,
    /// Applies only together with `partition`.
    pub key_prefix: String,
    pub start_after: Option<RecordCursor>,
    pub limit: Option<u64>,
    /// Without `partition`: returns instead one empty record for each partition that starts with this.
    pub partition_prefix: Option<String>,
    /// Without `partition` and `partition_prefix`: selects the records of the partitions that start with this.
    pub partition_filter: String,
}

impl RecordQuery {
    /// Selects the keys of `partition` that start with `key_prefix` and follow the key `start_after`.
    pub fn for_partition(partition: &str, key_prefix: &str, start_after: Option<&str>, limit: Option<u64>) -> Self {
        Self {
            partition: Some(partition.to_owned()),
            key_prefix: key_prefix.to_owned(),
            start_after: start_after.map(|key| RecordCursor { partition: partition.to_owned(), key: key.to_owned() }),
            limit,
            ..Self::default()
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordCursor {
    pub partition: String,
    pub key: String,
}

/// A shard has lost nothing between two responses with equal ids. `None` if no two of its replicas have restarted together.
pub type HistoryId = Option<u64>;

/// The state of the shard from which a page of `ReadResults` was read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PageOrigin {
    pub history: HistoryId,
    pub receipt: Receipt,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    ClusterMap(ClusterMap),
    NodeStatus(NodeStatus),
    Tokens(TokenTable),
    Job(Box<JobRecord>),
    Jobs(Vec<JobRecord>),
    Submission(Box<(JobRecord, Submission)>),
    Submissions(Vec<Submission>),
    IdBlock(IdBlock),
    JobDefinition(Option<JobDefinition>),
    JobSource(Option<JobSource>),
    Retention(crate::RetentionSetting),
    /// Pairs of a program id and the hash of its input.
    Launches(Vec<(String, [u8; 16])>),
    Launched {
        /// The programs that all requests with this `run_id` have added to the shard, so a lost response changes
        /// nothing. Without a `run_id`, those that this request has added.
        new_count: u64,
        /// The duration of the node's last log sync, to which the client adapts its window.
        sync_time: Duration,
        receipt: Receipt,
    },
    Results(Vec<ProgramResult>, Option<PageOrigin>),
    /// These indexes of the shard's result list are not the call's.
    CallPending {
        searched_indexes: Range<u64>,
        history: HistoryId,
    },
    /// `None` for an input that is not retained.
    Inputs(Vec<Option<Launch>>),
    JobProgress(JobProgress),
    /// With `has_more`, continue after the last record.
    Records {
        records: Vec<Record>,
        has_more: bool,
    },
    Trace(TraceResponse),
    Done,
    Error(RequestError),
    RestoreStatus(RestoreStatus),
    JobPage(JobPage),
    CutStatus(CutStatus),
    /// With `next`, continue after it, even if `records` is empty.
    CutPage {
        records: Vec<Record>,
        next: Option<RecordCursor>,
    },
    Initialization(Initialization),
    RecoveryState(NodeRecoveryState),
    RecoveryProgress(RecoveryProgress),
    ImportOpened {
        import_id: u128,
    },
    /// The import is closed, and `reason` names the lock for which one of its batches was waiting.
    BlockedImportClosed {
        reason: String,
    },
    StoreCompacted {
        old_file_bytes: u64,
        new_file_bytes: u64,
    },
    History(HistoryResponse),
    /// Once `pending_serials` is empty, the results of the requested programs all precede `end_index`.
    ResultEnd {
        end_index: u64,
        pending_serials: Range<u64>,
    },
    CatalogId(CatalogId),
    FoundingId(FoundingId),
    BatchImported {
        applied_index: u64,
        /// Covers this batch and all earlier ones of its import.
        receipt: Receipt,
    },
    /// The batch had no effect, because another writer may have written one of its keys after `known_index`, when its
    /// client may have been dead. A live client repeats it.
    BatchOutdated {
        applied_index: u64,
    },
    /// The leader does not have the records for `ConfirmBatch`, so the client sends them again.
    BatchMissing,
    EntryLost,
    Incarnation(Incarnation),
    ReplicaStatuses(Vec<crate::ReplicaStatus>),
}

impl Response {
    /// Returns 0 unless this is a page. Pages answer requests that have no effect, so `Busy` may replace them.
    pub fn estimate_page_bytes(&self) -> usize {
        match self {
            Self::Results(results, _) => results.iter().map(ProgramResult::estimate_bytes).sum(),
            Self::Records { records, .. } | Self::CutPage { records, .. } => {
                records.iter().map(Record::estimate_bytes).sum()
            }
            Self::History(HistoryResponse::Writes { blocks, .. }) => {
                blocks.iter().map(HistoryBlock::estimate_bytes).sum()
            }
            Self::History(HistoryResponse::ProgramIds(blocks)) => {
                blocks.iter().flat_map(|block| &block.ids).map(|id| size_of_val(id) + id.len()).sum()
            }
            Self::Inputs(launches) => launches.iter().flatten().map(Launch::estimate_bytes).sum(),
            Self::Jobs(jobs) => jobs.iter().map(|job| size_of_val(job) + job.name.len()).sum(),
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    /// Retry at `leader`, or at another replica. The request may or may not have taken effect.
    #[error("the node is not the leader of shard {shard}")]
    NotLeader { shard: ShardId, leader: Option<NodeId> },
    /// Retry later. The request had no effect.
    #[error("{reason}; retry after {retry_after_ms} ms")]
    Busy { reason: String, retry_after_ms: u32 },
    /// The client's token is revoked, or lacks the role.
    #[error("{0}")]
    Forbidden(String),
    #[error("there is no token {0:?}")]
    TokenNotFound(String),
    #[error("there is no job {0:?}")]
    JobNotFound(String),
    #[error("the job was deleted, and its id cannot be used again")]
    JobDeleted,
    #[error("job {0:?} already exists with another program, parameters, budget or placement")]
    JobConflict(String),
    #[error("program {0:?} was already launched in this job with another input")]
    LaunchConflict(String),
    #[error("no stored partition starts with {0:?}\nNo program was launched. Pass --allow-empty if that is a success.")]
    NoPartition(String),
    #[error("{0}")]
    Invalid(String),
    #[error(
        "shard {0} has closed the cut of this export, because the client was silent for too long, its output \
         stalled at the limit of concurrent exports, or an atomic program \
         added to more than {CUT_COPY_BYTES_MAX} bytes of the records of concurrent exports; the output is incomplete, \
         so repeat the command"
    )]
    CutClosed(ShardId),
    #[error(
        "`meshvm cluster recover` has abandoned the job: its programs without a result may have run in part, in full \
         or not at all, and are never run again; `meshvm job results` lists the others"
    )]
    JobAbandoned,
    #[error(
        "shard {0} has closed this import, because {OPEN_IMPORT_COUNT_MAX} later ones were running or interrupted, or for a \
         restore; some records are not imported, so repeat the command"
    )]
    ImportClosed(ShardId),
    /// Retry through another gateway, or at another replica. The request may or may not have taken effect.
    #[error("node {0} has not answered the gateway")]
    Unreachable(NodeId),
    #[error("`meshvm job undo` has closed the job, so it launches no more programs; use another job id")]
    JobUndone,
    /// See `FencedRequest`. The request had no effect.
    #[error("the shard does not know the client's job catalog")]
    UnknownCatalog { nonce: u64 },
    #[error(
        "the cluster or its job catalog was replaced since this client connected, as for a restore, so its jobs may \
         lack what the client has launched or read; repeat the command or the call"
    )]
    CatalogReplaced,
    #[error(
        "the cluster has an incomplete restore; if `meshvm restore` has ended, repeat it with the same backup, or \
         use `meshvm restore --abandon` if that is lost"
    )]
    RestoreIncomplete,
}
