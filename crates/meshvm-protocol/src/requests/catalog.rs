//! Requests to the job catalog, which the metadata shard holds.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    AccessRole, IdBlock, Incarnation, JobDefinition, JobEvent, JobNumber, JobPhase, JobProgressMark, JobRecord,
    JobSource, RetentionSetting, Submission, SubmissionRequest,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CatalogRequest {
    /// Returns `Job`: the new record, or the existing one of that name if its definition matches.
    CreateJob {
        name: String,
        definition: JobDefinition,
        created_at_ms: u64,
    },
    /// Returns `Job`.
    GetJob {
        name: String,
    },
    /// Returns `Job` after the change.
    UpdateJob {
        name: String,
        event: JobEvent,
    },
    /// Returns `Jobs`: a page of the jobs that are not deleted, newest first; empty at the end.
    ListJobs {
        before: Option<JobNumber>,
    },
    /// Returns `Jobs`: a page of all jobs, also deleted ones, in the order of their names; empty at the end.
    ScanJobs {
        start_after: String,
    },
    /// Returns `JobSource`.
    GetJobSource {
        job: JobNumber,
    },
    /// Returns `Retention`.
    GetRetention,
    /// Has no effect unless `version` follows that of the stored setting. Returns `Retention`.
    SetRetention(RetentionSetting),
    Submission {
        job_name: String,
        request: SubmissionRequest,
    },
    /// Returns `Incarnation`: the first one of whose jobs the catalog is known to have lost no entry.
    GetIntactIncarnation,
    /// Advances the retention's clock. Returns `JobAges`: for how long that clock has run since each job was first measured
    /// with this progress. Needs cluster version 5.
    MeasureJobAges(Vec<(JobNumber, JobProgressMark)>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CatalogResponse {
    Job(Box<JobRecord>),
    Jobs(Vec<JobRecord>),
    Submission(Box<(JobRecord, Submission)>),
    Submissions(Vec<Submission>),
    IdBlock(IdBlock),
    JobSource(Option<JobSource>),
    Retention(RetentionSetting),
    Incarnation(Incarnation),
    JobAges(Vec<Duration>),
}

impl CatalogRequest {
    pub(super) fn get_required_role(&self) -> AccessRole {
        match self {
            Self::UpdateJob { event, .. } => event.get_required_role(),
            Self::Submission { request, .. } => request.get_required_role(),
            Self::GetJob { .. }
            | Self::ListJobs { .. }
            | Self::ScanJobs { .. }
            | Self::GetIntactIncarnation
            | Self::GetJobSource { .. }
            | Self::GetRetention => AccessRole::Reader,
            Self::CreateJob { .. } => AccessRole::Writer,
            Self::SetRetention(_) | Self::MeasureJobAges(_) => AccessRole::Admin,
        }
    }

    pub(super) fn needs_catalog_fence(&self) -> bool {
        !matches!(self, Self::GetRetention)
    }
}

impl JobEvent {
    fn get_required_role(&self) -> AccessRole {
        match self {
            Self::Heartbeat
            | Self::AdvanceRun { .. }
            | Self::LaunchHeartbeat
            | Self::RevokeDelivery { .. }
            | Self::Finished(_)
            | Self::AcceptCalls
            | Self::FinishUndo { .. }
            | Self::BeginUndo(_)
            | Self::CacheCounts { .. }
            | Self::Cancel { .. }
            | Self::BeginLaunch { .. }
            | Self::RecordCombineError(_)
            | Self::Schedule(_)
            | Self::ConfirmSchedule(_)
            | Self::Advance(JobPhase::Open | JobPhase::Cancelled) => AccessRole::Writer,
            Self::Advance(JobPhase::Deleting | JobPhase::Deleted) | Self::Expire { .. } | Self::RecordWrites(_) => {
                AccessRole::Admin
            }
        }
    }
}

impl SubmissionRequest {
    fn get_required_role(&self) -> AccessRole {
        match self {
            Self::Get(_) | Self::List { .. } | Self::ReadIds { .. } => AccessRole::Reader,
            Self::Open(_) | Self::RecordIds(..) | Self::Close { .. } => AccessRole::Writer,
            Self::RecordShardLists(..) => AccessRole::Admin,
        }
    }
}

impl CatalogResponse {
    pub(super) fn estimate_page_bytes(&self) -> usize {
        match self {
            Self::Jobs(jobs) => jobs.iter().map(|job| size_of_val(job) + job.name.len()).sum(),
            _ => 0,
        }
    }
}
