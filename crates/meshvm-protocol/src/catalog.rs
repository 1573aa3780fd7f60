//! The records of the job catalog, and their state transitions.
//!
//! A job consists of submissions. A submission is a set of program ids that is recorded before the first of them is
//! launched. Runs with the same set share one submission, so repeating a command adds nothing to the catalog.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BATCH_BYTES, JobDefinition, JobNumber, RequestError, pack, unpack};

/// The maximum length of an [`IdBlock`], packed or unpacked. Clients close a block at `BATCH_BYTES`.
pub const ID_BLOCK_BYTES_MAX: usize = 2 * BATCH_BYTES;

/// A job's entry in the catalog of the metadata shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRecord {
    /// The job id that users see.
    pub name: String,
    pub number: JobNumber,
    pub phase: JobPhase,
    /// A hash of the `JobDefinition`.
    pub definition_hash: u128,
    /// `None` if the job was not created by a submission, as in format version 1. Such a job may have launches that no
    /// submission has recorded.
    pub program: Option<ProgramIdentity>,
    /// Milliseconds since the Unix epoch, by the clock of the creating client.
    pub created_at_ms: u64,
    /// The launches that the homes had when a submission was last closed.
    pub program_count: Option<u64>,
    pub submission_count: u64,
    pub open_submission_count: u64,
    /// The hash of the input, if the job's only submission is a single input without a meaningful id.
    pub single_input_hash: Option<[u8; 16]>,
    pub run_phase: RunPhase,
    /// Advances while a client is working on the job.
    pub heartbeat_count: u64,
    /// The run without a job id for which the job counts. `None` if a user has named the job.
    pub owner: Option<u64>,
}

/// Two jobs have the same program if either field is equal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramIdentity {
    pub file_name: Option<String>,
    /// A hash of the bytecode that ignores line numbers.
    pub code_hash: u128,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobPhase {
    #[default]
    Open,
    Cancelled,
    Deleting,
    /// The record remains so that a late retry is refused.
    Deleted,
}

/// What the catalog knows about the outcome that a job's run reports to its caller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RunPhase {
    /// The run has not reported success, so the same command is a repeat.
    #[default]
    Working,
    /// The run reports success if it learns that this phase is committed, so the same command is ambiguous.
    Delivered,
    /// Like `Released`, but programs may still be running.
    Detached,
    /// The run reports success, so the same command is a new job.
    Released,
}

/// A change to a [`JobRecord`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobEvent {
    Heartbeat,
    /// Raises `run_phase`, unless `owner` is given and is no longer the job's owner.
    AdvanceRun {
        owner: Option<u64>,
        phase: RunPhase,
    },
    /// Every program of the first `submission_count` submissions has a result. Releases a detached job without others.
    Finished {
        submission_count: u64,
    },
    /// Moves to this phase unless the job is already past it.
    Advance(JobPhase),
}

/// A job's number and its `submission_count`, which together determine its program ids.
pub type JobVersion = (JobNumber, u64);

impl JobRecord {
    pub fn apply_event(&mut self, event: JobEvent) {
        match event {
            JobEvent::Heartbeat => self.heartbeat_count += 1,
            JobEvent::AdvanceRun { owner, phase } if self.accepts_owner(owner) => {
                self.run_phase = self.run_phase.max(phase)
            }
            JobEvent::Finished { submission_count }
                if (self.run_phase, self.submission_count) == (RunPhase::Detached, submission_count) =>
            {
                self.run_phase = RunPhase::Released
            }
            JobEvent::AdvanceRun { .. } | JobEvent::Finished { .. } => {}
            JobEvent::Advance(phase) => self.phase = self.phase.max(phase),
        }
    }

    /// `owner` is `None` for a run that names its job, which any number of runs may share.
    pub fn accepts_owner(&self, owner: Option<u64>) -> bool {
        owner.is_none() || owner == self.owner
    }

    /// Whether the job may be running or interrupted.
    pub fn is_unreleased(&self) -> bool {
        self.phase < JobPhase::Deleting && (self.run_phase < RunPhase::Released || self.open_submission_count > 0)
    }

    pub fn get_version(&self) -> JobVersion {
        (self.number, self.submission_count)
    }

    /// Returns the submission that `opening` adds to the job.
    pub fn add_submission(&mut self, opening: &SubmissionOpening) -> Submission {
        let index = self.submission_count;
        self.submission_count += 1;
        self.open_submission_count += 1;
        self.single_input_hash = opening.single_input_hash.filter(|_| index == 0);
        if self.run_phase > RunPhase::Working {
            // The job has already counted for its owner, so no run without a job id may resume it.
            (self.run_phase, self.owner) = (RunPhase::Working, None);
        }
        Submission {
            key: opening.key,
            index,
            partition_prefix: opening.partition_prefix.clone(),
            created_at_ms: opening.created_at_ms,
            ids: None,
            is_closed: false,
        }
    }

    /// See [`SubmissionRequest::Close`].
    pub fn close_submission(&mut self, submission: &mut Submission, launched_count: Option<u64>) {
        let has_other_launches = self.submission_count > 1 || self.program.is_none();
        let own_count = submission.ids.filter(|_| !has_other_launches).map(|ids| ids.program_count);
        if let Some(count) = launched_count.or(own_count)
            && submission.ids.is_some()
        {
            self.program_count = self.program_count.max(Some(count));
            self.open_submission_count -= u64::from(!std::mem::replace(&mut submission.is_closed, true));
        }
    }
}

/// Names a submission within its job: a hash of its set of ids, or of its partition prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SubmissionKey(pub u128);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    pub key: SubmissionKey,
    /// Counts the submissions of the job from 0.
    pub index: u64,
    /// Present if the ids are the partitions that had this prefix before the first launch.
    pub partition_prefix: Option<String>,
    pub created_at_ms: u64,
    /// Set once, before the first launch.
    pub ids: Option<IdList>,
    /// Whether every id is launched.
    pub is_closed: bool,
}

/// Locates the [`IdBlock`]s of a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdList {
    /// Concurrent runs record separate lists, and the first complete one counts.
    pub run_id: u64,
    pub block_count: u64,
    pub program_count: u64,
}

/// A part of a submission's program ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdBlock(pub Bytes);

impl IdBlock {
    pub fn pack(ids: &[impl AsRef<str> + Serialize]) -> Self {
        Self(pack(&postcard::to_stdvec(ids).expect("strings are serializable")))
    }

    pub fn unpack(&self) -> Result<Vec<String>, RequestError> {
        let describe = |cause: String| RequestError::Invalid(format!("a block of program ids: {cause}"));
        let encoded = unpack(&self.0, ID_BLOCK_BYTES_MAX).map_err(|error| describe(error.to_string()))?;
        postcard::from_bytes(&encoded).map_err(|error| describe(error.to_string()))
    }
}

/// Appends `block` to a run's list of ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdUpload {
    /// The list including `block`.
    pub list: IdList,
    pub block: IdBlock,
    pub is_last: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionOpening {
    pub definition: JobDefinition,
    /// States that no home has a launch of the job. If the catalog has no definition either, as in format version 1, the
    /// job takes `definition`.
    pub is_job_empty: bool,
    pub program: ProgramIdentity,
    pub created_at_ms: u64,
    pub key: SubmissionKey,
    pub partition_prefix: Option<String>,
    pub single_input_hash: Option<[u8; 16]>,
    /// `None` if the submission is known to have its ids.
    pub first_upload: Option<IdUpload>,
    /// `None` if a user has named the job.
    pub claim: Option<JobClaim>,
}

/// The conditions under which a run without a job id creates or resumes a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobClaim {
    pub owner: u64,
    /// The jobs of the same program with which the run has compared its ids, in ascending order.
    pub checked_jobs: Vec<JobVersion>,
    /// The job's owner when the run found it interrupted.
    pub previous_owner: Option<u64>,
}

/// A request to the metadata shard about the submissions of one job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubmissionRequest {
    /// Creates the job and the submission unless they exist, and returns `Submission`. If the claim lacks unreleased
    /// jobs of the same program, it changes nothing and returns them as `Jobs`. If another run has resumed or ended the
    /// claimed job, it changes nothing and returns `Job`.
    Open(Box<SubmissionOpening>),
    /// Has no effect if the submission has its ids. Returns `Submission`.
    RecordIds(SubmissionKey, IdUpload),
    /// States that all ids are launched, and returns `Submission`. `launched_count` is the sum over the job's homes,
    /// read after those launches. Without it, the request has no effect if the job may have other launches.
    Close { key: SubmissionKey, launched_count: Option<u64> },
    /// Returns `Submissions` with at most one item.
    Get(SubmissionKey),
    /// Returns `Submissions`: a page of the open or of the closed ones, in key order; empty at the end.
    List { is_closed: bool, start_after: Option<SubmissionKey> },
    /// Returns `IdBlock`.
    ReadIds { run_id: u64, block_index: u64 },
}

/// The maximum number of launches in a [`LaunchSelection`].
pub const LAUNCH_PAGE_LENGTH: usize = 2000;

/// Selects launches of a job on one home shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LaunchSelection {
    /// Those of these program ids that are launched.
    Ids(Vec<String>),
    /// A page in id order; empty at the end.
    Page { start_after: Option<String> },
}
