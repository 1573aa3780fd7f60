//! The types that meshvm clients and nodes exchange. Messages between nodes are in `meshvm-core`.
//!
//! [`CutOpener`] and [`RecoveryPlan`] are client logic without I/O. They are here so that the simulator runs them too.

mod access;
mod backup;
mod catalog;
mod catalog_fence;
mod children;
mod cluster_map;
mod combining;
mod cut;
mod cut_transfers;
mod disk_acceptance;
mod disk_space;
mod feed;
pub mod format;
mod founding;
mod histogram;
mod history;
mod ids;
mod installation;
mod job;
mod operation;
mod packing;
mod receipt;
mod recovery;
mod recovery_procedure;
mod replica_set;
mod requests;
mod schedule;
mod status;
mod storage_url;
mod tokens;
mod trace;
mod versions;

pub use access::AccessRole;
pub use backup::{
    BackupId, CatalogEntry, ChildState, JobCursor, JobEntry, JobPage, JobSummary, LaunchedProgram, ProgramState,
    RestorePhase, RestoreRequest, RestoreRun, RestoreScope, RestoreStatus, RestoredResult, SuspendedState,
};
pub use catalog::{
    HistoryState, ID_BLOCK_BYTES_MAX, IdBlock, IdBlockAddress, IdList, IdUpload, JobClaim, JobCounts, JobEvent,
    JobPhase, JobProgressMark, JobRecord, JobSource, JobVersion, LAUNCH_PAGE_LENGTH, LaunchOperation, LaunchSelection,
    ProgramIdentity, RETRY_COUNT_MAX, RetentionSetting, RetryClaim, RetryLink, RetryOrigin, RunPhase, ShardIdList,
    Submission, SubmissionKey, SubmissionOpening, SubmissionRequest, UndoCounts,
};
pub use catalog_fence::{CatalogId, FencedRequest};
pub use children::{ChildPosition, ChildRange, ChildSummary, ProgramPath};
pub use cluster_map::{ClusterMap, ClusterMapError, Member, NodeState, REPLICA_COUNT, extract_host};
pub use combining::{
    CombineFailure, CombinedValue, ProgramTotals, encode_operands, extract_combined_document, is_folded,
};
pub use cut::{
    CUT_COPY_BYTES_MAX, CUT_START_TIMEOUT_MAX, CUT_TIMEOUT_MAX, CutId, CutOpener, CutRequest, CutScope, CutSettings,
    CutStatus,
};
pub use cut_transfers::{CutTransfer, TRANSFER_PAGE_LENGTH, TransferName, TransferRequest};
pub use disk_acceptance::{AcceptanceError, AcceptanceOptions, AuditState, DiskAcceptance, PinState, accept_disks};
pub use disk_space::{DiskSpace, FullDisk, SpaceUse};
pub use feed::{
    BlockEnd, BlockPosition, ChangeSource, FEED_COUNT_MAX, FEED_JOB_COUNT_MAX, Feed, FeedChange, FeedDefinition,
    FeedId, FeedOpening, FeedPage, FeedPart, FeedPosition, FeedProgress, FeedTable, FeedUsage,
};
pub use founding::{FoundingConflict, FoundingId, FoundingState, select_founding};
pub use histogram::Histogram;
pub use history::{
    Author, Cancellation, HistoryBlock, HistoryPosition, HistoryRequest, HistoryResponse, ProgramIdBlock,
    ProgramReference, REPLACED_BYTES_MAX, RecordWrite, UndoMode, UndoPage, UndoRequest, WriteEffect,
};
pub use ids::{ClusterId, Epoch, JobNumber, NodeId, ShardId};
pub use installation::{
    IMPORTED_FILE_RECORD_COUNT_MAX, INSTALLED_FILE_BYTES, InstallationPart, InstallationStatus, PartContent,
    RECORD_KEY_SPACE, append_record_key, decode_record_key,
};
pub use job::{
    INPUT_BYTES_MAX, JobDefinition, JobProgress, LOCK_WAIT_COUNT_MAX, Launch, LockWait, NAME_BYTES_MAX, Placement,
    ProgramResult,
};
pub use meshvm_vm::{
    AttemptSummary, Budget, KEY_BYTES_MAX, Outcome, PARTITION_BYTES_MAX, ProgramError, RECORD_BYTES_MAX, Status,
    TracebackFrame, Usage, VM_VERSION,
};
pub use operation::{
    ControlRequest, CoordinatorId, CoordinatorRequest, ErrorKind, GenerationId, OPERATION_PAGE_LENGTH_MAX,
    OPERATION_PLAN_BYTES_MAX, Operation, OperationDefinition, OperationError, OperationKind, OperationOutcome,
    OperationProgress, OperationState, RunPage, RunPageId, STEP_OUTPUT_BYTES_MAX, TaskId, TaskOutput, TaskRequest,
    TaskStatus, UrlAccess, WorkCounts,
};
pub use packing::{UnpackError, decompress_frame, pack, pack_quickly, pack_raw, unpack};
pub use receipt::Receipt;
pub use recovery::{
    Incarnation, NodeRecoveryState, RecoveryHistory, RecoveryProgress, RecoveryStep, ReplicaRecoveryState,
    ShardOverride,
};
pub use recovery_procedure::{RecoveryError, RecoveryPlan, RecoveryTransport, Survivor, fetch_confirmed_map};
pub use replica_set::{Configuration, Joiner, ReplicaSet, ShardWeight};
pub use requests::{
    BATCH_BYTES, Call, CatalogRequest, CatalogResponse, ClusterRequest, ClusterResponse, FORWARDED_PAGE_BYTES,
    HistoryId, ImagePage, JobRequest, JobResponse, MembershipChange, OPEN_IMPORT_COUNT_MAX, OperationRequest,
    OperationResponse, PageOrigin, Record, RecordCursor, RecordQuery, RecordRequest, RecordResponse, Request,
    RequestError, Response, ShardRequest, WRITER_COUNT_MAX, WRITER_NAME_BYTES_MAX, WriterEpoch,
};
pub use requests::{FeedRequest, FeedResponse, FeedTableRequest};
pub use schedule::{JobSchedule, Priority};
pub use status::{
    HOT_PARTITION_COUNT_MAX, HotPartition, Initialization, NodeStatus, ReplicaRole, ReplicaStatus, Slowness,
};
pub use storage_url::{LocationTable, Scheme, StorageUrl};
pub use tokens::{CLUSTER_TOKEN_NAME, NamedToken, TokenHash, TokenRequest, TokenTable};
pub use trace::{
    StopExit, StopWait, TraceEntry, TraceRequest, TraceResponse, TransferLocation, TreeRequest, append_trace_entry,
    has_unknown_shards, mark_unknown_shards, read_trace,
};
pub use versions::{
    CLUSTER_VERSION_5, FIRST_CLUSTER_VERSION, INSTALLED_CLUSTER_VERSION, OLDEST_CLUSTER_VERSION, SUPPORTED_VERSIONS,
    VersionError, check_installed_version, choose_format_version, get_vm_version,
};
