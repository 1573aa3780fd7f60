//! The arguments of a run.

use std::num::NonZeroU32;
use std::path::PathBuf;

use meshvm_protocol::{JobDefinition, JobSource, Priority, RetryClaim};

use crate::DefinitionArguments;
use crate::Inputs;

/// For a retry as an independent job.
#[derive(Clone, Debug)]
pub struct RetryOptions {
    /// The earlier job.
    pub job_id: String,
    /// Allows the retry although some of its programs had written. They start from the beginning, and so write again.
    pub may_repeat_writes: bool,
}

#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// Without an id, a run that shares a program id with a running or interrupted job of the same program resumes that
    /// job or fails with `JobOverlap`. Any other creates a job.
    pub job_id: Option<String>,
    /// Creates a job although another one shares program ids with the run.
    pub is_new_job: bool,
    /// Says that the new ids of a table are new rows, although the job may have the same rows under other ids.
    pub may_add_programs: bool,
    /// Stored with a new job. By its file name, a job is recognized after the program was edited.
    pub source: Option<JobSource>,
    /// Stored with a new job.
    pub submitter: Option<String>,
    /// Makes a run over no partition a success.
    pub allows_empty: bool,
    /// The job whose results are the inputs. It does not expire while this run may be repeated.
    pub input_job: Option<String>,
    /// Set by `Client::plan_retry`.
    pub retry_claim: Option<RetryClaim>,
    /// Set by `Client::plan_retry`: its request, with the number of the planned retry. It is planned again if another client
    /// begins that retry first.
    pub numbered_retry: Option<Box<JobRetry>>,
    /// Launches only the inputs that failed in an earlier job. `job_id` then defaults to that job's id and `-retry`.
    pub retry: Option<RetryOptions>,
    /// Ends the run when every launch is acknowledged, without reading results.
    pub is_detached: bool,
    /// The maximum number of launches per second.
    pub rate: Option<NonZeroU32>,
    /// Becomes the priority of the job.
    pub priority: Option<Priority>,
}

/// The arguments of `Client::start_run`.
pub struct RunPlan {
    pub definition: JobDefinition,
    pub inputs: Inputs,
    pub options: RunOptions,
}

impl RunOptions {
    pub(crate) fn get_file_name(&self) -> Option<&str> {
        self.source.as_ref()?.file_name.as_deref()
    }
}

/// A retry whose results replace those of its job. What it does not set is that of the job's latest retry, or of the job.
#[derive(Clone, Debug, Default)]
pub struct JobRetry {
    pub job_id: String,
    pub source: Option<JobSource>,
    /// Names `source` in compile errors.
    pub source_path: Option<PathBuf>,
    pub definition: DefinitionArguments,
    pub may_repeat_writes: bool,
    /// Counts the job's retries from 1. If that retry exists, it is resumed and no other begins.
    pub number: Option<std::num::NonZeroUsize>,
    /// Its `is_detached`, `rate` and `submitter` apply.
    pub options: RunOptions,
}
