//! The records of the job catalog, and their state transitions.
//!
//! A job consists of submissions. A submission is a set of program ids that is recorded before the first of them is
//! launched. Runs with the same set share one submission, so repeating a command adds nothing to the catalog.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::format::deserialize_since;
use crate::{
    BATCH_BYTES, Incarnation, JobDefinition, JobNumber, JobSchedule, RequestError, ShardId, Status, pack, unpack,
};

/// The maximum length of an [`IdBlock`], packed or unpacked. Clients close a block at `BATCH_BYTES`.
pub const ID_BLOCK_BYTES_MAX: usize = 2 * BATCH_BYTES;

/// In characters.
const COMBINE_ERROR_LENGTH_MAX: usize = 1000;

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
    /// The name of the token that created the job.
    pub submitter: Option<String>,
    /// Oldest first. Each has a record of its own, which is not listed.
    pub retries: Vec<RetryLink>,
    /// The job in whose `retries` this record is.
    pub retried_job: Option<String>,
    /// The independent job that has taken over the unsuccessful programs.
    pub separate_retry: Option<String>,
    /// Calls launch programs without the catalog, so such a job is never known to be finished.
    pub accepts_calls: bool,
    /// What the homes had when no program was running. Every heartbeat clears it. If the launch was incomplete, it shows
    /// only that no client is launching, because a launch may arrive at its home at any later time.
    pub cached_counts: Option<JobCounts>,
    pub history: HistoryState,
    /// Advances while a client is launching programs of the job.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub launch_heartbeat_count: u64,
    /// Includes every job that [needs](Self::needs_inputs) this job's results as its inputs.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub result_consumers: Vec<String>,
    /// The jobs that this one retries, if some of the retried programs had written.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub writing_predecessors: Vec<String>,
    /// That of the catalog when `cached_counts` and `heartbeat_count` were stored.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub incarnation: Incarnation,
    /// The `Submission::index` of the ids of `owner`.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub owner_submission_index: u64,
    /// Advances with each cancellation, also of a job that is already cancelled. Concurrent ones may count once.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub cancellation_count: u64,
    /// The format version of the release that created the job. An earlier job without a `program` counts as version 1.
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub created_format_version: u32,
    /// Those of the latest complete undo. Earlier format versions did not record them.
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub undo_counts: Option<UndoCounts>,
    /// The jobs whose programs this one retries. Each data shard gets a [`RetryOrigin`] for them before any launch.
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub retried_numbers: Vec<JobNumber>,
    /// Whether the job or its retries may have written. The deletion of a separate retry sets it before any purge.
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub had_writes: Option<bool>,
    /// Whether its definition has a combiner.
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub combines: bool,
    /// A retry has that of its job.
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub schedule: JobSchedule,
    /// Every data shard has at least this `JobSchedule::version`.
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub applied_schedule_version: u64,
    /// The latest one of each submission that the nodes launch.
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub launch_operations: Vec<LaunchOperation>,
    /// Describes the failure of `combine` that a client has found, in the job or in a retry.
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub combine_error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaunchOperation {
    pub key: SubmissionKey,
    pub operation_id: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionSetting {
    /// How long a finished job is kept; `None` is for ever.
    pub duration: Option<Duration>,
    /// Counts the changes, so that a late request cannot act on a later setting.
    pub version: u64,
}

/// Changes with each launch, each result and each retry of a job. It is only compared for equality.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobProgressMark {
    pub launched_count: u64,
    pub finished_count: u64,
    pub last_result_at_ms: Option<u64>,
    /// The length of `JobRecord::retries`. A retry replaces results, so it ends with the counts that it began with.
    pub retry_link_count: u64,
}

impl JobProgressMark {
    /// The most jobs of one `CatalogRequest::MeasureJobAges`.
    pub const BATCH_LENGTH_MAX: usize = 1000;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryState {
    /// The job began in format version 1, which recorded no changes.
    #[default]
    Missing,
    Recorded,
    /// An undo has begun, so the job accepts no submission, retry or call.
    Undoing,
    Undone,
}

/// Counts the records that a job has changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoCounts {
    pub reverted_count: u64,
    pub conflict_count: u64,
}

/// The maximum length of `JobRecord::retries`.
pub const RETRY_COUNT_MAX: usize = 1000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetryLink {
    pub name: String,
    /// The earlier results that the retry replaces.
    pub replaced_counts: BTreeMap<Status, u64>,
}

/// What every data shard commits before a retry launches a program. So a shard that has a write of the retry can name its
/// job, also after the catalog has lost the retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RetryOrigin {
    pub retry: JobNumber,
    pub retry_of: JobNumber,
    /// Whether the retry is an independent job, whose results replace none.
    pub is_separate: bool,
}

/// The programs of a job, summed over its homes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobCounts {
    /// Whether every program of every submission is launched.
    pub is_launch_complete: bool,
    /// The distinct ids of all submissions; `None` while a run is recording its ids.
    pub planned_count: Option<u64>,
    pub launched_count: u64,
    pub queued_count: u64,
    pub running_count: u64,
    pub finished_count: u64,
    /// The programs that a recovery has abandoned without a result, as far as their launches are known, and those
    /// that were running at the cut of a restored backup. They do not count as finished.
    pub unknown_count: u64,
    pub status_counts: BTreeMap<Status, u64>,
    /// The attempts of atomic programs that were rolled back and started again.
    pub retry_count: u64,
    /// When the latest result was stored, in milliseconds since the Unix epoch by the clock of its home.
    pub last_result_at_ms: Option<u64>,
}

impl JobCounts {
    pub fn has_unfinished_programs(&self) -> bool {
        self.queued_count + self.running_count > 0
    }

    /// Replaces the results that `link` names with the programs of that retry.
    pub fn apply_retry(&mut self, link: &RetryLink, retry: &Self) {
        for (status, replaced_count) in &link.replaced_counts {
            self.status_counts.entry(*status).and_modify(|count| *count = count.saturating_sub(*replaced_count));
            self.launched_count = self.launched_count.saturating_sub(*replaced_count);
        }
        for (status, count) in &retry.status_counts {
            *self.status_counts.entry(*status).or_default() += count;
        }
        self.status_counts.retain(|_, count| *count > 0);
        self.finished_count = self.status_counts.values().sum();
        self.is_launch_complete &= retry.is_launch_complete;
        self.launched_count += retry.launched_count;
        self.queued_count += retry.queued_count;
        self.running_count += retry.running_count;
        self.unknown_count += retry.unknown_count;
        self.retry_count += retry.retry_count;
        self.last_result_at_ms = self.last_result_at_ms.max(retry.last_result_at_ms);
    }
}

/// What a module was compiled from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSource {
    /// The name of the main file, without its directory.
    pub file_name: Option<String>,
    /// The text of the main file.
    pub source: String,
    /// The text of the imported files, by their path from the main file's directory.
    pub modules: BTreeMap<String, String>,
    /// The value of `get_parameters()` as JSON text.
    pub parameters: Option<String>,
}

/// Two jobs have the same program if their file names or their code hashes are equal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramIdentity {
    pub file_name: Option<String>,
    /// A hash of the bytecode that ignores line numbers.
    pub code_hash: u128,
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub hash_version: u8,
}

impl ProgramIdentity {
    /// Rises with each release in which the same source may have another `code_hash`.
    pub const HASH_VERSION: u8 = 2;

    pub fn has_current_hash(&self) -> bool {
        self.hash_version == Self::HASH_VERSION
    }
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobEvent {
    Heartbeat,
    /// The heartbeat of a client that has programs left to launch.
    LaunchHeartbeat,
    /// Raises `run_phase`, unless `owner` is given and is no longer the job's owner. One run does not know whether the
    /// programs of others have ended, so a job that has such programs gets no further than `Detached`.
    AdvanceRun {
        owner: Option<u64>,
        phase: RunPhase,
    },
    /// Returns from `Delivered` to `Working`, because the run `owner` will report no success.
    RevokeDelivery {
        owner: u64,
    },
    /// Every program of this version of the job has a result. Releases a detached job that has no others.
    Finished(JobVersion),
    /// Moves to this phase unless the job is already past it.
    Advance(JobPhase),
    AcceptCalls,
    /// Sets `cached_counts`, unless a client has worked on the job since it had `heartbeat_count`.
    CacheCounts {
        heartbeat_count: u64,
        counts: Box<JobCounts>,
    },
    /// Moves to `JobPhase::Deleting`, under the same condition, and unless an undo or another job needs the job.
    Expire {
        heartbeat_count: u64,
        /// That of the `RetentionSetting` by which the job has expired, which must still be in effect.
        retention_version: Option<u64>,
    },
    /// Raises `history` to `Undone`, and sets `undo_counts`. If those are no longer `earlier_counts`, a
    /// concurrent undo has ended, and the one that has seen more reverted records counts.
    FinishUndo {
        earlier_counts: Option<UndoCounts>,
        counts: UndoCounts,
    },
    /// Raises `history` to `Undoing`, unless a recovery has followed this `JobRecord::incarnation`.
    BeginUndo(Incarnation),
    /// Sets `had_writes` once, because a repeated deletion may find the history purged.
    RecordWrites(bool),
    /// Advances to `JobPhase::Cancelled`, and raises `cancellation_count` above the `earlier_count` that the sender has read.
    /// So a late copy does not count as another cancellation.
    Cancel {
        earlier_count: u64,
    },
    /// Records `operation`, unless its submission has another one than `previous_id`. It also counts as a `LaunchHeartbeat`.
    BeginLaunch {
        operation: LaunchOperation,
        previous_id: Option<String>,
    },
    /// Sets `combine_error` once.
    RecordCombineError(String),
    /// Has no effect unless its version is higher than the stored one.
    Schedule(JobSchedule),
    /// Raises `applied_schedule_version`.
    ConfirmSchedule(u64),
}

/// A job's number, and a count that rises with each submission and retry, and with the first call.
pub type JobVersion = (JobNumber, u64);

impl JobRecord {
    /// The format version in which this release creates and stores records.
    pub const FORMAT_VERSION: u32 = 4;

    pub fn apply_event(&mut self, event: JobEvent) {
        match event {
            JobEvent::Heartbeat | JobEvent::LaunchHeartbeat | JobEvent::AcceptCalls => {
                self.launch_heartbeat_count += u64::from(event == JobEvent::LaunchHeartbeat);
                self.accepts_calls |= event == JobEvent::AcceptCalls;
                self.heartbeat_count += 1;
                self.cached_counts = None;
            }
            JobEvent::CacheCounts { heartbeat_count, .. } | JobEvent::Expire { heartbeat_count, .. }
                if heartbeat_count != self.heartbeat_count => {}
            JobEvent::CacheCounts { counts, .. } => self.cached_counts = Some(*counts),
            JobEvent::Expire { .. } if self.history == HistoryState::Undoing => {}
            JobEvent::Expire { .. } => self.phase = self.phase.max(JobPhase::Deleting),
            JobEvent::AdvanceRun { owner, phase } if self.accepts_owner(owner) => {
                let is_shared = self.has_other_launches() || !self.retries.is_empty();
                self.run_phase = self.run_phase.max(if is_shared { phase.min(RunPhase::Detached) } else { phase })
            }
            JobEvent::RevokeDelivery { owner }
                if (self.run_phase, self.owner) == (RunPhase::Delivered, Some(owner)) =>
            {
                self.run_phase = RunPhase::Working
            }
            JobEvent::Finished(version) if (self.run_phase, self.get_version()) == (RunPhase::Detached, version) => {
                self.run_phase = RunPhase::Released
            }
            JobEvent::AdvanceRun { .. } | JobEvent::RevokeDelivery { .. } | JobEvent::Finished(_) => {}
            JobEvent::BeginUndo(incarnation)
                if incarnation < self.incarnation || self.history == HistoryState::Missing => {}
            JobEvent::BeginUndo(_) => self.history = self.history.max(HistoryState::Undoing),
            JobEvent::FinishUndo { .. } if self.history == HistoryState::Missing => {}
            JobEvent::FinishUndo { earlier_counts, counts } => {
                self.history = HistoryState::Undone;
                let is_outdated = |stored: &UndoCounts| {
                    Some(*stored) == earlier_counts || stored.reverted_count < counts.reverted_count
                };
                if self.undo_counts.as_ref().is_none_or(is_outdated) {
                    self.undo_counts = Some(counts);
                }
            }
            JobEvent::BeginLaunch { operation, previous_id } => {
                if self.find_launch_operation(operation.key) == previous_id.as_ref() {
                    self.launch_operations.retain(|earlier| earlier.key != operation.key);
                    self.launch_operations.push(operation);
                }
                self.apply_event(JobEvent::LaunchHeartbeat)
            }
            JobEvent::RecordCombineError(message) => {
                self.combine_error.get_or_insert_with(|| message.chars().take(COMBINE_ERROR_LENGTH_MAX).collect());
            }
            JobEvent::RecordWrites(had_writes) => _ = self.had_writes.get_or_insert(had_writes),
            JobEvent::Advance(phase) => self.phase = self.phase.max(phase),
            JobEvent::Schedule(schedule) => self.schedule.advance_to(schedule),
            JobEvent::ConfirmSchedule(version) => {
                self.applied_schedule_version = self.applied_schedule_version.max(version)
            }
            JobEvent::Cancel { earlier_count } => {
                // So that a later retry runs. On the shards, the cancellation itself ends the pause.
                if self.schedule.is_paused && earlier_count >= self.cancellation_count {
                    self.applied_schedule_version += u64::from(self.is_schedule_applied());
                    self.schedule =
                        JobSchedule { version: self.schedule.version + 1, is_paused: false, ..self.schedule };
                }
                self.cancellation_count = self.cancellation_count.max(earlier_count.saturating_add(1));
                self.phase = self.phase.max(JobPhase::Cancelled)
            }
        }
    }

    pub fn find_launch_operation(&self, key: SubmissionKey) -> Option<&String> {
        self.launch_operations.iter().find(|operation| operation.key == key).map(|operation| &operation.operation_id)
    }

    /// `owner` is `None` for a run that names its job, which any number of runs may share.
    pub fn accepts_owner(&self, owner: Option<u64>) -> bool {
        owner.is_none() || owner == self.owner
    }

    /// Whether the job precedes a recovery, so that its homes launch nothing more.
    pub fn is_abandoned(&self) -> bool {
        self.number.0 < self.incarnation.get_first_number()
    }

    pub fn is_schedule_applied(&self) -> bool {
        self.applied_schedule_version >= self.schedule.version
    }

    pub fn list_retry_origins(&self) -> Vec<RetryOrigin> {
        let (retry, is_separate) = (self.number, self.retried_job.is_none());
        self.retried_numbers.iter().map(|&retry_of| RetryOrigin { retry, retry_of, is_separate }).collect()
    }

    pub fn is_closed_by_undo(&self) -> bool {
        self.history >= HistoryState::Undoing
    }

    /// Whether the job may be running or interrupted.
    pub fn is_unreleased(&self) -> bool {
        self.phase < JobPhase::Deleting
            && !self.is_closed_by_undo()
            && (self.run_phase < RunPhase::Released || self.open_submission_count > 0 || self.accepts_calls)
    }

    /// Whether the job may have a program of a run with this `single_input_hash`.
    pub fn may_have_input(&self, single_input_hash: Option<[u8; 16]>) -> bool {
        self.accepts_calls
            || self.single_input_hash.zip(single_input_hash).is_none_or(|(stored, submitted)| stored == submitted)
    }

    /// Whether a run of the job is working or interrupted, so that its repeat would read its inputs again.
    pub fn needs_inputs(&self) -> bool {
        self.is_unreleased() && (self.run_phase < RunPhase::Detached || self.open_submission_count > 0)
    }

    /// Whether the job may be missing from `result_consumers`, and may lack its `writing_predecessors`.
    pub fn precedes_format_version_3(&self) -> bool {
        self.program.as_ref().is_none_or(|program| program.hash_version == 0)
    }

    /// Yields the names of the jobs whose inputs may come from this one.
    pub fn iter_dependent_jobs(&self) -> impl Iterator<Item = &String> {
        self.separate_retry.iter().chain(&self.result_consumers)
    }

    /// Whether the homes may have programs that are not in the first submission.
    pub fn has_other_launches(&self) -> bool {
        self.submission_count > 1 || self.program.is_none() || self.accepts_calls
    }

    pub fn get_version(&self) -> JobVersion {
        (self.number, self.submission_count + self.retries.len() as u64 + u64::from(self.accepts_calls))
    }

    /// Returns the submission that `opening` adds to the job.
    pub fn add_submission(&mut self, opening: &SubmissionOpening) -> Submission {
        let index = self.submission_count;
        self.submission_count += 1;
        self.open_submission_count += 1;
        // The final fold may succeed with further values. A client finds the failure of a home again.
        self.combine_error = None;
        self.single_input_hash = opening.single_input_hash.filter(|_| index == 0);
        if self.run_phase >= RunPhase::Detached {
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
            shard_lists: Vec::new(),
        }
    }

    /// See [`SubmissionRequest::Close`].
    pub fn close_submission(&mut self, submission: &mut Submission, launched_count: Option<u64>) {
        let own_count = submission.ids.filter(|_| !self.has_other_launches()).map(|ids| ids.program_count);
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
    /// The ids that the nodes have listed. `ids` then has their number, and no block. It must stay the last field, because
    /// earlier format versions lack it.
    pub shard_lists: Vec<ShardIdList>,
}

impl Submission {
    /// Yields the lists of ids, each with its origin unless the catalog stores it.
    pub fn iter_lists(&self) -> impl DoubleEndedIterator<Item = (Option<ShardId>, IdList)> {
        let shard_lists = self.shard_lists.iter().map(|list| (Some(list.origin), list.ids));
        self.ids.filter(|ids| ids.block_count > 0).map(|ids| (None, ids)).into_iter().chain(shard_lists)
    }

    pub fn list_blocks(&self) -> Vec<IdBlockAddress> {
        self.iter_lists().flat_map(|(origin, list)| list.iter_blocks(origin)).collect()
    }
}

/// The part of a submission's ids that one data shard has listed, and stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardIdList {
    pub origin: ShardId,
    pub ids: IdList,
}

/// Names an [`IdBlock`] within its job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdBlockAddress {
    /// See `ClusterMap::locate_id_list`. `None` for a block of the catalog.
    pub origin: Option<ShardId>,
    pub run_id: u64,
    pub block_index: u64,
}

/// Locates the [`IdBlock`]s of a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdList {
    /// Concurrent runs record separate lists, and the first complete one counts.
    pub run_id: u64,
    pub block_count: u64,
    pub program_count: u64,
}

impl IdList {
    pub fn iter_blocks(self, origin: Option<ShardId>) -> impl Iterator<Item = IdBlockAddress> {
        (0..self.block_count).map(move |block_index| IdBlockAddress { origin, run_id: self.run_id, block_index })
    }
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
    /// States that the homes have all ids of the submission. Otherwise an abandoned job refuses a new one, which could
    /// never be closed.
    pub are_ids_launched: bool,
    pub program: ProgramIdentity,
    pub created_at_ms: u64,
    pub key: SubmissionKey,
    pub partition_prefix: Option<String>,
    /// States that no partition has `partition_prefix`, and that this is an error unless the submission has its ids.
    pub lacks_partitions: bool,
    /// Gives a new job a number that `is_colocated`.
    pub is_colocated: bool,
    pub single_input_hash: Option<[u8; 16]>,
    /// `None` if the submission is known to have its ids, or if the nodes list them.
    pub first_upload: Option<IdUpload>,
    /// `None` if a user has named the job.
    pub claim: Option<JobClaim>,
    /// Stored if the job is new, like `submitter`.
    pub source: Option<JobSource>,
    pub submitter: Option<String>,
    pub retry_claim: Option<RetryClaim>,
    /// The job whose results are the inputs.
    pub input_job: Option<String>,
}

/// Claims the unsuccessful programs of another job. Of two simultaneous retries of that job, one is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetryClaim {
    pub job_name: String,
    /// The length of that job's `retries` when the programs were selected.
    pub earlier_retry_count: usize,
    /// See [`RetryLink`]. `None` makes the retry an independent job.
    pub replaced_counts: Option<BTreeMap<Status, u64>>,
    /// For an independent job, whether some of the programs had written.
    pub has_partial_writes: bool,
    /// The `JobRecord::incarnation` of that job before the programs were selected.
    pub incarnation: Incarnation,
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
    /// jobs of the same program, or the latest claimed one, it changes nothing and returns them as `Jobs`. If another
    /// run has resumed or ended the claimed job, it changes nothing and returns `Job`.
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
    /// Like `RecordIds`, for lists whose blocks the data shards have committed.
    RecordShardLists(SubmissionKey, Vec<ShardIdList>),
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
