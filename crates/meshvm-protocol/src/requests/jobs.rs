//! Requests about the programs of a job, to their home shards and to the shards on which they stop.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    AccessRole, CombinedValue, HistoryBlock, HistoryRequest, HistoryResponse, IdBlock, IdBlockAddress, Incarnation,
    JobDefinition, JobNumber, JobProgress, JobSchedule, Launch, LaunchSelection, ProgramResult, Receipt, RetryOrigin,
    TraceRequest, TraceResponse, UndoMode,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobRequest {
    /// The metadata shard or a home. Returns `JobDefinition`.
    GetJobDefinition { job: JobNumber },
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
        /// If present, a home that lacks the job checks it like `Call::history`, and may return `UnknownJob`.
        confirmed_history: Option<HistoryId>,
    },
    /// Returns `Launches`, confirmed by a quorum.
    ReadLaunches { job: JobNumber, selection: LaunchSelection },
    /// Returns `Results` from `first_index` of this shard's append-only result list. If there is none yet, the
    /// answer waits up to `ClusterMap::get_result_poll_timeout` and may be empty.
    ReadResults { job: JobNumber, first_index: u64 },
    /// Returns `ResultEnd` for the first `launched_count` programs of the job on this home, confirmed by a quorum.
    FindResultEnd {
        job: JobNumber,
        launched_count: u64,
        /// From the last `ResultEnd`.
        pending_serials: Option<Range<u64>>,
    },
    /// Launches one program unless the shard has it, and returns `Results` with its result. It waits like
    /// `ReadResults`, and then returns `CallPending`. It returns `Launched` instead if `Call::has_large_input`.
    Call(Box<Call>),
    /// Returns `Inputs` for as many of the first `program_ids` as fill a page. A home keeps the input of each program
    /// that has not completed.
    ReadRetainedInputs { job: JobNumber, program_ids: Vec<String> },
    /// Returns `JobProgress`, confirmed by a quorum.
    GetJobProgress { job: JobNumber },
    /// Makes every later stop of the job on this shard end its program as cancelled. Returns `JobProgress`.
    CancelJob { job: JobNumber },
    /// Cancels the job and refuses its launches for ever. Returns `JobProgress`.
    CloseJob { job: JobNumber },
    /// Refuses the job's new programs for ever, and lets the others run. Returns `JobProgress`.
    SealJob { job: JobNumber },
    /// Removes what the shard stores of a job that is closed and has no unfinished program on any shard.
    /// Returns `Busy` after each part of a large job, and then `Done`.
    PurgeJob { job: JobNumber },
    /// Returns `Trace`.
    Trace(JobNumber, TraceRequest),
    /// Returns `History`.
    History(HistoryRequest),
    /// Returns `Done` once they are durable. They are purged with their job.
    RecordRetryOrigins(Vec<RetryOrigin>),
    /// Returns `RetryOrigins`, confirmed by a quorum: those that name `job`, or all without it. It omits that of a retry which
    /// is not separate and has not written on this shard.
    ListRetryOrigins { job: Option<JobNumber> },
    /// Returns `CombinedValues`, confirmed by a quorum. The home's own value comes first, and then those of a restore, in
    /// the order of their first programs. `start_after` is the `next_page` of the last response.
    ReadCombinedValues { job: JobNumber, start_after: Option<String> },
    /// Returns `UnfoldedResults`, confirmed by a quorum: the results at the first of `indexes` that are unsuccessful or
    /// have a value.
    ReadUnfoldedResults { job: JobNumber, indexes: Range<u64> },
    /// Returns `Done` once the block is durable. It is purged with its job.
    StoreIdBlock(JobNumber, IdBlockAddress, IdBlock),
    /// Returns `IdBlock`, confirmed by a quorum.
    ReadIdBlock(JobNumber, IdBlockAddress),
    /// Has no effect unless the version is higher than the shard's. Returns `JobProgress`.
    ScheduleJob { job: JobNumber, schedule: JobSchedule },
    /// Since cluster version 5. Like `ListRetryOrigins`, but omits none and returns `AllRetryOrigins`.
    ListAllRetryOrigins { job: Option<JobNumber> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobResponse {
    JobDefinition(Option<JobDefinition>),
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
    /// The home needs `Call::definition`. With a `history`, it may have lost the job together with the catalog, so the client
    /// first confirms that the catalog has the job.
    UnknownJob {
        history: HistoryId,
    },
    /// `None` for an input that is not retained.
    Inputs(Vec<Option<Launch>>),
    JobProgress(JobProgress),
    RetryOrigins(Vec<RetryOrigin>),
    Trace(TraceResponse),
    History(HistoryResponse),
    /// Once `pending_serials` is empty, the results of the requested programs all precede `end_index`.
    ResultEnd {
        end_index: u64,
        pending_serials: Range<u64>,
    },
    CombinedValues {
        /// Of the same state as `values`.
        progress: JobProgress,
        /// The first page has none while the home has unfinished programs.
        values: Vec<CombinedValue>,
        next_page: Option<String>,
    },
    UnfoldedResults {
        results: Vec<ProgramResult>,
        next_index: u64,
    },
    /// `None` if the job is purged, or the shard has lost the block.
    IdBlock(Option<IdBlock>),
    AllRetryOrigins {
        origins: Vec<RetryOrigin>,
        /// The shard has lost no origin and no write of a job of this incarnation or a later one.
        intact_incarnation: Incarnation,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub job: JobNumber,
    pub launch: Launch,
    /// If neither the request nor the shard has it, the response is `UnknownJob`.
    pub definition: Option<JobDefinition>,
    /// From the last `CallPending`.
    pub searched_indexes: Option<Range<u64>>,
    /// From the last `CallPending` or `UnknownJob`. In another history, other results may have taken `searched_indexes`,
    /// and the job may be lost.
    pub history: HistoryId,
    /// Counts from the arrival of the request that launches the program. Zero stores the call as expired, and so is not
    /// refused with `JobOverloaded`.
    pub start_timeout: Option<Duration>,
}

impl Call {
    pub fn new(job: JobNumber, launch: Launch) -> Self {
        Self { job, launch, definition: None, searched_indexes: None, history: None, start_timeout: None }
    }

    /// Such an input is sent once, and not with each poll for the result.
    pub fn has_large_input(&self) -> bool {
        const REPEATED_INPUT_BYTES_MAX: usize = 64 << 10;
        self.launch.packed_input.len() > REPEATED_INPUT_BYTES_MAX
    }
}

/// A shard has lost nothing between two responses with equal ids. `None` if no two of its replicas have restarted together.
pub type HistoryId = Option<u64>;

/// The state of the shard from which a page of `ReadResults` was read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PageOrigin {
    pub history: HistoryId,
    pub receipt: Receipt,
}

impl JobRequest {
    pub(super) fn get_required_role(&self) -> AccessRole {
        match self {
            Self::History(request) => request.get_required_role(),
            Self::GetJobDefinition { .. }
            | Self::ReadLaunches { .. }
            | Self::ReadResults { .. }
            | Self::ReadCombinedValues { .. }
            | Self::ReadUnfoldedResults { .. }
            | Self::ReadRetainedInputs { .. }
            | Self::ReadIdBlock(..)
            | Self::GetJobProgress { .. }
            | Self::FindResultEnd { .. }
            | Self::ListRetryOrigins { .. }
            | Self::ListAllRetryOrigins { .. }
            | Self::Trace(..) => AccessRole::Reader,
            Self::Launch { .. }
            | Self::Call(_)
            | Self::RecordRetryOrigins(_)
            | Self::CancelJob { .. }
            | Self::ScheduleJob { .. }
            | Self::CloseJob { .. } => AccessRole::Writer,
            Self::SealJob { .. } | Self::PurgeJob { .. } | Self::StoreIdBlock(..) => AccessRole::Admin,
        }
    }

    pub(super) fn is_long_poll(&self) -> bool {
        matches!(self, Self::ReadResults { .. } | Self::Call(_))
    }

    pub(super) fn estimate_batch_bytes(&self) -> usize {
        match self {
            Self::Launch { launches, definition, .. } => {
                let module_bytes = definition.iter().map(JobDefinition::count_module_bytes);
                launches.iter().map(Launch::estimate_bytes).chain(module_bytes).sum()
            }
            Self::Call(call) => call.launch.estimate_bytes(),
            Self::StoreIdBlock(_, _, block) => block.0.len(),
            _ => 0,
        }
    }
}

impl HistoryRequest {
    fn get_required_role(&self) -> AccessRole {
        match self {
            Self::ListOtherJobs { .. } | Self::ReadProgramIds { .. } | Self::ReadWrites { .. } => AccessRole::Reader,
            Self::Undo(request) => match request.mode {
                UndoMode::Prepare | UndoMode::DryRun => AccessRole::Reader,
                UndoMode::Revert => AccessRole::Writer,
            },
        }
    }
}

impl JobResponse {
    pub(super) fn estimate_page_bytes(&self) -> usize {
        match self {
            Self::Results(results, _) | Self::UnfoldedResults { results, .. } => {
                results.iter().map(ProgramResult::estimate_bytes).sum()
            }
            Self::CombinedValues { values, .. } => values.iter().map(CombinedValue::estimate_bytes).sum(),
            Self::History(HistoryResponse::Writes { blocks, .. }) => {
                blocks.iter().map(HistoryBlock::estimate_bytes).sum()
            }
            Self::History(HistoryResponse::ProgramIds(blocks)) => {
                blocks.iter().flat_map(|block| &block.ids).map(|id| size_of_val(id) + id.len()).sum()
            }
            Self::IdBlock(Some(block)) => block.0.len(),
            Self::Inputs(launches) => launches.iter().flatten().map(Launch::estimate_bytes).sum(),
            _ => 0,
        }
    }
}
