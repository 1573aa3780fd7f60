//! Deleting old jobs, on request or by the cluster's retention setting.

use std::collections::HashMap;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    CatalogRequest, CatalogResponse, ClusterResponse, HistoryState, JobCounts, JobEvent, JobNumber, JobPhase,
    JobRecord, JobRequest, Request, RequestError, Response, RetentionSetting, RunPhase, ShardId, ShardRequest,
};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use crate::environment::get_unix_time_ms;
use crate::jobs::job_ages::JobAgeMeter;
use crate::task_stream::unwrap_task;
use crate::{
    Client, ClientError, ClientOptions, JobFilter, JobListing, JobOutcome, NodeStatusReader, Result, parse_duration,
};

const CONCURRENT_DELETION_COUNT: usize = 8;
/// How often a node checks whether it must enforce the retention.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A retention below `CHECK_INTERVAL` shortens the interval down to this.
const CHECK_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// One sweep starts the age of a job, and another deletes it. Each is late by at most this part of the retention, and
/// `CHECK_INTERVAL`.
const SWEEPS_PER_RETENTION: u32 = 200;

/// How long the cluster keeps a job after its last result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retention {
    /// `None` keeps jobs until a user deletes them.
    #[serde(deserialize_with = "Option::deserialize")]
    pub retention_seconds: Option<std::num::NonZeroU64>,
}

impl FromStr for Retention {
    type Err = ClientError;

    fn from_str(text: &str) -> Result<Self> {
        if text == "off" {
            return Ok(Self { retention_seconds: None });
        }
        let seconds = parse_duration(text)?.as_secs().try_into();
        let describe =
            |_| ClientError::InvalidArgument(format!("the retention {text:?} is below 1s; `off` disables it"));
        Ok(Self { retention_seconds: Some(seconds.map_err(describe)?) })
    }
}

impl From<RetentionSetting> for Retention {
    fn from(setting: RetentionSetting) -> Self {
        Self { retention_seconds: setting.duration.and_then(|duration| duration.as_secs().try_into().ok()) }
    }
}

/// The interrupted jobs of earlier releases whose inputs may come from another job.
#[derive(Default)]
struct UnrecordedDependents {
    /// Format version 2 did not record `--inputs-from`. The job and the input count of each submission.
    consumers: Vec<(JobNumber, u64)>,
    /// Format version 1 did not record `--retry-failed`. Its latest job.
    last_retry: Option<JobNumber>,
}

impl JobListing {
    /// Whether a repeated command or a service may still need the job. Without its record, a run without a job id would
    /// apply every write again.
    fn may_be_continued(&self) -> bool {
        self.outcome == JobOutcome::Interrupted
            || self.record.accepts_calls
            || (self.record.owner.is_some() && self.record.run_phase < RunPhase::Detached)
    }
}

impl Client {
    pub async fn get_retention(&self) -> Result<Retention> {
        Ok(self.request_retention(ShardRequest::Catalog(CatalogRequest::GetRetention)).await?.into())
    }

    /// Fails if another client sets another retention meanwhile. Trying again could revert a later change.
    pub async fn set_retention(&self, retention: Retention) -> Result<Retention> {
        let duration = retention.retention_seconds.map(|seconds| Duration::from_secs(seconds.get()));
        let version = self.request_retention(ShardRequest::Catalog(CatalogRequest::GetRetention)).await?.version + 1;
        let stored = self
            .request_retention(ShardRequest::Catalog(CatalogRequest::SetRetention(RetentionSetting {
                duration,
                version,
            })))
            .await?;
        if stored.duration != duration {
            let current = stored.duration.map_or("off".to_owned(), |duration| format!("{duration:?}"));
            return Err(ClientError::InvalidArgument(format!(
                "another request has set the retention to {current} meanwhile; repeat this one to replace that"
            )));
        }
        Ok(retention)
    }

    async fn request_retention(&self, request: ShardRequest) -> Result<RetentionSetting> {
        match self.send_request(ShardId::METADATA, request).await? {
            Response::Catalog(CatalogResponse::Retention(setting)) => Ok(setting),
            _ => Err(ClientError::unexpected_response("the retention setting")),
        }
    }

    /// Returns the matching jobs that are not running, and that no undo or other job needs, oldest first. Those that may
    /// be continued are included only if `filter` names their outcome.
    pub async fn list_expired_jobs(&self, filter: &JobFilter) -> Result<Vec<JobListing>> {
        let Some(mut age_min) = filter.older_than else {
            return Err(ClientError::InvalidArgument("deleting several jobs requires older_than".to_owned()));
        };
        if !age_min.is_zero() {
            age_min = age_min.saturating_add(self.measure_clock_lead().await?);
        }
        let filter = JobFilter { older_than: Some(age_min), ..filter.clone() };
        self.select_deletable_jobs(self.list_available_jobs(&filter).await?, &filter).await
    }

    /// Returns the whole seconds by which this process's time of day is ahead of the earliest among the metadata shard's nodes.
    async fn measure_clock_lead(&self) -> Result<Duration> {
        let (map, own_seconds) = (self.fetch_map().await?, get_unix_time_ms() / 1000);
        let read_clock =
            async |node| match self.call_member(node, &Request::GetNodeStatus, self.options().connect_timeout).await {
                Ok(Response::Cluster(ClusterResponse::NodeStatus(status))) => {
                    status.gauges.get("unix_time_seconds").copied()
                }
                _ => None,
            };
        let node_seconds = join_all(map.get_replicas(ShardId::METADATA).iter().copied().map(read_clock))
            .await
            .into_iter()
            .flatten()
            .min();
        Ok(Duration::from_secs(own_seconds.saturating_sub(node_seconds.unwrap_or(own_seconds))))
    }

    /// Like `list_expired_jobs`, but by a monotonic clock instead of dates.
    async fn list_jobs_beyond_retention(
        &self,
        retention: Duration,
        age_meter: &mut JobAgeMeter,
    ) -> Result<Vec<JobListing>> {
        let filter = JobFilter::default();
        let jobs = self.list_available_jobs(&filter).await?;
        let ages = age_meter.measure_ages(self, &jobs).await?;
        let old_jobs =
            jobs.into_iter().zip(ages).filter(|(job, age)| *age >= retention || job.outcome == JobOutcome::Deleting);
        self.select_deletable_jobs(old_jobs.map(|(job, _)| job).collect(), &filter).await
    }

    /// Fails if a shard has not reported on one of the matching jobs.
    async fn list_available_jobs(&self, filter: &JobFilter) -> Result<Vec<JobListing>> {
        let jobs: Vec<_> = self.stream_jobs(filter, None).try_collect().await?;
        if let Some(job) = jobs.iter().find(|job| job.outcome == JobOutcome::Unavailable) {
            let causes = format!("a shard has not reported on job {:?}; see `meshvm cluster status`", job.id);
            return Err(ClientError::Unreachable { causes });
        }
        Ok(jobs)
    }

    async fn select_deletable_jobs(&self, jobs: Vec<JobListing>, filter: &JobFilter) -> Result<Vec<JobListing>> {
        let has_earlier_format = jobs.iter().any(|job| job.record.precedes_format_version_3());
        let UnrecordedDependents { consumers, last_retry } =
            if has_earlier_format { self.find_unrecorded_dependents().await? } else { Default::default() };
        let may_have_consumer = |job: &JobListing| {
            let result_count = job.counts.as_ref().map(|counts| counts.finished_count);
            consumers
                .iter()
                .any(|&(number, input_count)| number > job.record.number && Some(input_count) == result_count)
        };
        let mut expired_jobs = Vec::new();
        for job in jobs.into_iter().rev() {
            let is_expired = match job.outcome {
                JobOutcome::Running | JobOutcome::Paused => false,
                JobOutcome::Deleting => true,
                JobOutcome::Completed if may_have_consumer(&job) => false,
                JobOutcome::Failed | JobOutcome::Cancelled if Some(job.record.number) < last_retry => false,
                _ => (!filter.outcome.is_empty() || !job.may_be_continued()) && !self.is_needed(&job).await?,
            };
            expired_jobs.extend(is_expired.then_some(job));
        }
        Ok(expired_jobs)
    }

    async fn find_unrecorded_dependents(&self) -> Result<UnrecordedDependents> {
        let (mut jobs, mut consumers, mut last_retry) = (self.stream_job_records(None), Vec::new(), None);
        while let Some(job) = jobs.try_next().await? {
            if job.program.is_none() && job.phase == JobPhase::Open && job.needs_inputs() {
                last_retry = last_retry.max(Some(job.number));
            }
            let is_version_2 = job.precedes_format_version_3() && job.program.is_some();
            if is_version_2 && job.retried_job.is_none() && job.needs_inputs() {
                let mut submissions = self.list_submissions(&job, false).await?;
                if job.run_phase < RunPhase::Detached {
                    submissions.extend(self.list_submissions(&job, true).await?);
                }
                let id_lists = submissions.into_iter().filter_map(|submission| submission.ids);
                consumers.extend(id_lists.map(|ids| (job.number, ids.program_count)));
            }
        }
        Ok(UnrecordedDependents { consumers, last_retry })
    }

    /// Whether unfinished programs, an undo or another job need `job`.
    async fn is_needed(&self, job: &JobListing) -> Result<bool> {
        for name in job.record.iter_dependent_jobs() {
            if self.get_job(name).await?.needs_inputs() {
                return Ok(true);
            }
        }
        Ok(job.record.history == HistoryState::Undoing
            || job.counts.as_ref().is_some_and(JobCounts::has_unfinished_programs))
    }

    /// Deletes those of `jobs` on which no client has worked since they were listed, and returns their ids. A dry run
    /// returns all ids and deletes nothing.
    pub async fn delete_expired_jobs(&self, jobs: Vec<JobListing>, is_dry_run: bool) -> Result<Vec<String>> {
        if is_dry_run {
            return Ok(jobs.into_iter().map(|job| job.id).collect());
        }
        let deletions = stream::iter(jobs).map(|job| async move {
            let Some(record) = self.expire_job(&job, None).await? else { return Ok(Vec::new()) };
            self.complete_expiry(&record).await.map(|()| vec![job.id])
        });
        deletions.buffered(CONCURRENT_DELETION_COUNT).try_concat().await
    }

    /// Begins the deletion of `job` and returns its record, unless the listing is outdated.
    async fn expire_job(&self, job: &JobListing, retention_version: Option<u64>) -> Result<Option<JobRecord>> {
        // A call or a late launch sends no heartbeat.
        if job.counts.as_ref().is_some_and(|counts| job.record.accepts_calls || !counts.is_launch_complete) {
            match self.get_job_status(&job.id).await {
                Ok(status) if Some(&status.counts) != job.counts.as_ref() => return Ok(None),
                Ok(_) | Err(ClientError::Refused(RequestError::JobDeleted)) => {}
                Err(error) => return Err(error),
            }
        }
        let event = JobEvent::Expire { heartbeat_count: job.record.heartbeat_count, retention_version };
        Ok(Some(self.update_job(&job.id, event).await?).filter(|record| record.phase >= JobPhase::Deleting))
    }

    /// Deletes `job` without cancelling a program that has reached its home since the last check.
    async fn complete_expiry(&self, job: &JobRecord) -> Result<()> {
        if job.phase == JobPhase::Deleting {
            for record in self.get_retries(job).await?.iter().chain([job]) {
                if record.accepts_calls || record.open_submission_count > 0 {
                    self.wait_for_last_result(ShardRequest::Jobs(JobRequest::SealJob { job: record.number })).await?;
                }
            }
        }
        self.complete_deletion(job).await
    }
}

/// Runs for ever beside the node at `node_address`, and deletes expired jobs while that node leads the metadata shard.
/// Deletions are idempotent, so it is harmless if two nodes do that at once.
pub async fn enforce_retention(node_address: String, options: ClientOptions) {
    let mut sweeper = Sweeper {
        status_reader: NodeStatusReader::new(&node_address, &options),
        check_interval: CHECK_INTERVAL,
        last_sweep_at: None,
        age_meter: JobAgeMeter::default(),
        purges: JoinSet::new(),
        purges_by_job: HashMap::new(),
        purge_permits: Arc::new(Semaphore::new(CONCURRENT_DELETION_COUNT)),
    };
    loop {
        sleep(std::mem::replace(&mut sweeper.check_interval, CHECK_INTERVAL)).await;
        if let Err(error) = sweeper.sweep_if_due(&node_address, &options).await {
            tracing::debug!("cannot enforce the job retention: {error}");
        }
    }
}

struct Sweeper {
    status_reader: NodeStatusReader,
    /// Until the next check.
    check_interval: Duration,
    last_sweep_at: Option<Instant>,
    age_meter: JobAgeMeter,
    /// A purge may take any time, so no sweep waits for one.
    purges: JoinSet<Result<()>>,
    purges_by_job: HashMap<String, AbortHandle>,
    purge_permits: Arc<Semaphore>,
}

impl Sweeper {
    async fn sweep_if_due(&mut self, node_address: &str, options: &ClientOptions) -> Result<()> {
        while let Some(outcome) = self.purges.try_join_next() {
            if let Err(error) = unwrap_task(outcome) {
                tracing::debug!("cannot purge an expired job: {error}");
                self.last_sweep_at = None;
            }
        }
        self.purges_by_job.retain(|_, purge| !purge.is_finished());
        if !self.status_reader.is_metadata_leader().await? {
            return Ok(());
        }
        let client = &Client::connect(&[node_address.to_owned()], options.clone()).await?;
        let RetentionSetting { duration, version } =
            client.request_retention(ShardRequest::Catalog(CatalogRequest::GetRetention)).await?;
        let Some(retention) = duration else { return Ok(()) };
        self.check_interval = CHECK_INTERVAL.min(retention.max(CHECK_INTERVAL_MIN));
        JobAgeMeter::advance_clock(client).await?;
        if self.last_sweep_at.is_none_or(|time| time.elapsed() >= retention / SWEEPS_PER_RETENTION) {
            let mut jobs = client.list_jobs_beyond_retention(retention, &mut self.age_meter).await?;
            jobs.retain(|job| !self.purges_by_job.contains_key(&job.id));
            let records = stream::iter(jobs).map(|job| async move { client.expire_job(&job, Some(version)).await });
            let mut records = records.buffered(CONCURRENT_DELETION_COUNT);
            while let Some(record) = records.try_next().await? {
                record.into_iter().for_each(|job| self.spawn_purge(client.clone(), job, retention));
            }
            self.last_sweep_at = Some(Instant::now());
        }
        Ok(())
    }

    fn spawn_purge(&mut self, client: Client, job: JobRecord, retention: Duration) {
        let (job_id, permits) = (job.name.clone(), self.purge_permits.clone());
        let purge = self.purges.spawn(async move {
            let _permit = permits.acquire().await;
            Box::pin(client.complete_expiry(&job)).await?;
            tracing::info!(
                "deleted job {:?}, which was older than the retention of {} s",
                job.name,
                retention.as_secs()
            );
            Ok(())
        });
        self.purges_by_job.insert(job_id, purge);
    }
}
