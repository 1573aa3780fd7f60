//! The list of jobs, with the outcome of each.
//!
//! The homes have the counts. Once they cannot change without the catalog, the first list caches them there.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::{ready, try_join_all};
use futures_util::stream::{BoxStream, StreamExt, TryStreamExt};
use meshvm_protocol::{
    Incarnation, JobCounts, JobEvent, JobNumber, JobPhase, JobRecord, Priority, RequestError, Status,
};
use serde::{Deserialize, Serialize};

use crate::connection::Stopwatch;
use crate::environment::get_unix_time_ms;
use crate::jobs::lost_retries::{LostRetries, RetryEvidence};
use crate::{Client, ClientError, HistoryStatus, Result, parse_duration, parse_variant};

/// Each may ask every shard.
const CONCURRENT_JOB_COUNT: usize = 16;
/// The list is needed while a shard is down, so it does not wait for one as long as other requests do.
const SHARD_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobOutcome {
    Running,
    /// It has unfinished programs, which wait for `resume_job`.
    Paused,
    /// The latest program of every id has completed.
    Completed,
    Failed,
    Cancelled,
    /// Some programs are not launched, and no client is launching them.
    Interrupted,
    /// These three are those of `HistoryStatus`.
    Undoing,
    Undone,
    UndoConflict,
    Deleting,
    /// A shard has not answered, so the counts are missing.
    Unavailable,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct JobListing {
    pub id: String,
    pub outcome: JobOutcome,
    pub phase: JobPhase,
    pub priority: Priority,
    /// The name of the program's main file.
    pub program: Option<String>,
    pub submitter: Option<String>,
    pub created_at_ms: u64,
    /// Present if no program is running or can be resumed.
    pub finished_at_ms: Option<u64>,
    /// `None` until the launches of every submission are acknowledged.
    pub program_count: Option<u64>,
    #[serde(flatten)]
    pub counts: Option<JobCounts>,
    /// Why `combine` has failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub combine_error: Option<String>,
    #[serde(skip)]
    pub(crate) record: JobRecord,
}

#[derive(Clone, Debug, Serialize)]
pub struct JobList {
    /// Oldest first.
    pub jobs: Vec<JobListing>,
    /// The `before` of the next page, if older jobs match.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_before: Option<String>,
}

#[derive(Clone, Debug, Default, clap::Args)]
pub struct JobFilter {
    /// Only jobs with these outcomes: running, paused, completed, failed, cancelled, interrupted, undoing,
    /// undone, undo_conflict, deleting, unavailable
    #[arg(long, value_delimiter = ',', value_parser = parse_variant::<JobOutcome>)]
    pub outcome: Vec<JobOutcome>,
    /// Only jobs whose id starts with this text
    #[arg(long)]
    pub prefix: Option<String>,
    /// Only jobs whose main file had this name
    #[arg(long, value_name = "FILE_NAME")]
    pub program: Option<String>,
    /// Only jobs that this token created
    #[arg(long, value_name = "NAME")]
    pub submitter: Option<String>,
    /// Only jobs that were created, or have had a result, within this time, such as 12h
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub newer_than: Option<Duration>,
    /// Only jobs whose creation and last result are at least this old, such as 30d
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub older_than: Option<Duration>,
}

impl JobFilter {
    /// Decides what needs no counts.
    fn may_match(&self, job: &JobRecord) -> bool {
        job.retried_job.is_none()
            && self.prefix.as_ref().is_none_or(|prefix| job.name.starts_with(prefix))
            && (self.program.is_none() || self.program == get_file_name(job))
            && (self.submitter.is_none() || self.submitter == job.submitter)
            && self.older_than.is_none_or(|age_min| compute_age(job.created_at_ms) >= age_min)
    }

    /// An unavailable job may have any outcome and age.
    fn matches(&self, job: &JobListing) -> bool {
        let last_result_at_ms = job.counts.as_ref().and_then(|counts| counts.last_result_at_ms);
        let age = compute_age(job.created_at_ms.max(last_result_at_ms.unwrap_or(0)));
        job.outcome == JobOutcome::Unavailable
            || ((self.outcome.is_empty() || self.outcome.contains(&job.outcome))
                && self.older_than.is_none_or(|age_min| age >= age_min)
                && self.newer_than.is_none_or(|age_max| age < age_max))
    }
}

#[derive(Clone, Debug, Default, clap::Args)]
pub struct JobQuery {
    #[command(flatten)]
    pub filter: JobFilter,
    /// Only the newest N of the matching jobs
    #[arg(long, value_name = "N")]
    pub limit: Option<NonZeroUsize>,
    /// Only jobs that were created before this one; with --limit, the next page
    #[arg(long, value_name = "JOB")]
    pub before: Option<String>,
}

fn compute_age(unix_time_ms: u64) -> Duration {
    Duration::from_millis(get_unix_time_ms().saturating_sub(unix_time_ms))
}

fn get_file_name(job: &JobRecord) -> Option<String> {
    job.program.as_ref()?.file_name.clone()
}

impl Client {
    pub async fn list_jobs(&self, query: &JobQuery) -> Result<JobList> {
        let before = match &query.before {
            Some(job_id) => Some(self.get_job(job_id).await?.number),
            None => None,
        };
        let limit = query.limit.map_or(usize::MAX, NonZeroUsize::get);
        let mut jobs: Vec<_> =
            self.stream_jobs(&query.filter, before).take(limit.saturating_add(1)).try_collect().await?;
        let next_before = (jobs.len() > limit).then(|| jobs[limit - 1].id.clone());
        jobs.truncate(limit);
        jobs.reverse();
        Ok(JobList { jobs, next_before })
    }

    /// Yields the matching jobs, newest first.
    pub(crate) fn stream_jobs<'a>(
        &'a self,
        filter: &'a JobFilter,
        before: Option<JobNumber>,
    ) -> BoxStream<'a, Result<JobListing>> {
        let lister = Lister { client: self, has_timed_out: Arc::default(), retry_evidence: Arc::default() };
        let records = self.stream_job_records(before).try_filter(move |job| ready(filter.may_match(job)));
        let jobs = records.map_ok(move |job| lister.clone().describe_job(job)).try_buffered(CONCURRENT_JOB_COUNT);
        jobs.try_filter(move |job| ready(filter.matches(job))).boxed()
    }
}

/// The state of a job without its retries, or of one retry.
struct RecordState {
    counts: JobCounts,
    /// Whether a client or the nodes are launching its programs.
    is_launching: bool,
    combine_error: Option<String>,
}

#[derive(Clone)]
struct Lister<'a> {
    client: &'a Client,
    /// Makes a list wait for an unavailable shard only once.
    has_timed_out: Arc<AtomicBool>,
    /// A recovery during the list can lose more retries.
    retry_evidence: Arc<Mutex<BTreeMap<Incarnation, Arc<RetryEvidence>>>>,
}

impl Lister<'_> {
    async fn describe_job(self, job: JobRecord) -> Result<JobListing> {
        let (outcome, counts, combine_error) = match self.find_outcome(&job).await {
            Ok((outcome, counts, combine_error)) => (outcome, Some(counts), combine_error),
            Err(ClientError::Refused(RequestError::JobDeleted)) => (JobOutcome::Deleting, None, None),
            Err(ClientError::ShardUnavailable { .. } | ClientError::Unreachable { .. }) => {
                self.has_timed_out.store(true, Relaxed);
                (JobOutcome::Unavailable, None, None)
            }
            Err(error) => return Err(error),
        };
        let is_finished = !matches!(
            outcome,
            JobOutcome::Running | JobOutcome::Paused | JobOutcome::Interrupted | JobOutcome::Undoing
        ) && counts.is_some();
        let last_result_at_ms = counts.as_ref().and_then(|counts| counts.last_result_at_ms);
        Ok(JobListing {
            id: job.name.clone(),
            outcome,
            phase: job.phase,
            priority: job.schedule.priority,
            program: get_file_name(&job),
            submitter: job.submitter.clone(),
            created_at_ms: job.created_at_ms,
            finished_at_ms: last_result_at_ms.max(Some(job.created_at_ms)).filter(|_| is_finished),
            program_count: match &counts {
                Some(counts) if job.accepts_calls => Some(counts.launched_count),
                _ => job.program_count.filter(|_| job.open_submission_count == 0),
            },
            counts,
            combine_error,
            record: job,
        })
    }

    async fn find_outcome(&self, job: &JobRecord) -> Result<(JobOutcome, JobCounts, Option<String>)> {
        if job.phase >= JobPhase::Deleting {
            return Err(RequestError::JobDeleted.into());
        }
        let retries = self.client.get_retries(job).await?;
        let RecordState { counts, mut is_launching, mut combine_error } = self.read_state(job).await?;
        let mut retry_counts = Vec::new();
        for retry in try_join_all(retries.iter().map(|retry| self.read_state(retry))).await? {
            is_launching |= retry.is_launching;
            combine_error = combine_error.or(retry.combine_error);
            retry_counts.push(retry.counts);
        }
        let counts =
            self.client.combine_counts(job, counts, &retries, &retry_counts, self.find_lost_retries(job)).await?;
        let is_cancelled = retries.last().unwrap_or(job).phase == JobPhase::Cancelled;
        let has_failures = combine_error.is_some()
            || counts.unknown_count > 0
            || counts.status_counts.keys().any(|&status| status != Status::Completed);
        let undo_outcome = match HistoryStatus::from_record(job) {
            HistoryStatus::Missing | HistoryStatus::Recorded => None,
            HistoryStatus::Undoing => Some(JobOutcome::Undoing),
            HistoryStatus::Undone => Some(JobOutcome::Undone),
            HistoryStatus::UndoConflict => Some(JobOutcome::UndoConflict),
        };
        let outcome = if let Some(outcome) = undo_outcome {
            outcome
        } else if !(counts.is_launch_complete || is_launching || is_cancelled) {
            JobOutcome::Interrupted
        } else if is_launching || counts.has_unfinished_programs() {
            if job.schedule.is_paused { JobOutcome::Paused } else { JobOutcome::Running }
        } else if counts.is_launch_complete && !has_failures {
            JobOutcome::Completed
        } else if is_cancelled {
            JobOutcome::Cancelled
        } else {
            JobOutcome::Failed
        };
        Ok((outcome, counts, combine_error))
    }

    async fn read_state(&self, job: &JobRecord) -> Result<RecordState> {
        if let Some(counts) = job.cached_counts.clone().filter(|counts| counts.is_launch_complete) {
            return Ok(RecordState { counts, is_launching: false, combine_error: job.combine_error.clone() });
        }
        let mut state = self.query_homes(job).await?;
        // An operation sends no heartbeats that would clear the cache.
        let may_be_launching = job.cached_counts.is_none() || self.client.has_running_launch(job).await?;
        if !state.counts.is_launch_complete && may_be_launching && job.open_submission_count > 0 {
            if self.client.has_live_launcher(job).await? {
                return Ok(RecordState { is_launching: true, ..state });
            }
            // The last launches of a client may arrive after its death.
            state = self.query_homes(job).await?;
        }
        let counts = &state.counts;
        if !counts.has_unfinished_programs() && !job.accepts_calls && job.cached_counts.as_ref() != Some(counts) {
            // Without the cache, the next list only takes longer.
            let _ = self.cache_state(job, &state).await;
        }
        Ok(state)
    }

    /// The error comes first, because a list that finds the counts does not ask the homes.
    async fn cache_state(&self, job: &JobRecord, state: &RecordState) -> Result<()> {
        if let Some(message) = state.combine_error.clone().filter(|_| job.combine_error.is_none()) {
            self.client.update_job(&job.name, JobEvent::RecordCombineError(message)).await?;
        }
        let event = JobEvent::CacheCounts { heartbeat_count: job.heartbeat_count, counts: state.counts.clone().into() };
        self.client.update_job(&job.name, event).await.map(drop)
    }

    async fn query_homes(&self, job: &JobRecord) -> Result<RecordState> {
        let query = async {
            let snapshot = self.client.read_job_snapshot(job).await?;
            let combine_error = self.client.find_combine_error(job, &snapshot).await?;
            Ok(RecordState {
                counts: self.client.count_programs(job, &snapshot).await?,
                is_launching: false,
                combine_error,
            })
        };
        self.query_shards(query).await
    }

    async fn find_lost_retries(&self, job: &JobRecord) -> Result<LostRetries> {
        if !self.client.may_lack_catalog_entries(job).await? {
            return Ok(LostRetries::default());
        }
        let evidence = self.retry_evidence.lock().unwrap().entry(job.incarnation).or_default().clone();
        self.query_shards(self.client.derive_lost_retries(job, &evidence)).await
    }

    async fn query_shards<T>(&self, query: impl Future<Output = Result<T>>) -> Result<T> {
        if !self.has_timed_out.load(Relaxed)
            && let Some(outcome) = Stopwatch::start().run_with_timeout(SHARD_TIMEOUT, Box::pin(query)).await
        {
            return outcome;
        }
        Err(ClientError::Unreachable { causes: format!("a shard has not answered within {SHARD_TIMEOUT:?}") })
    }
}
