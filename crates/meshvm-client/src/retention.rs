//! Deleting old jobs, on request or by the cluster's retention setting.

use std::str::FromStr;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::{Span, SpanRelativeTo};
use meshvm_protocol::{JobEvent, ReplicaRole, Response, RunPhase, ShardId, ShardRequest};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{Client, ClientError, ClientOptions, JobFilter, JobListing, JobOutcome, Result, query_node_status};

const CONCURRENT_DELETION_COUNT: usize = 8;
/// How often a node checks whether it must enforce the retention.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A job outlives the retention by at most this part of it, and `CHECK_INTERVAL`.
const SWEEPS_PER_RETENTION: u32 = 100;

/// Parses a duration such as `90s`, `1h 30m` or `30d`.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let duration = text.parse::<Span>().and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()));
    duration.and_then(Duration::try_from).map_err(|_| {
        ClientError::InvalidArgument(format!("{text:?} is not a duration; the units are s, m, h, d and w, as in 30d"))
    })
}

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
        self.request_retention(ShardRequest::GetRetention).await
    }

    pub async fn set_retention(&self, retention: Retention) -> Result<Retention> {
        let duration = retention.retention_seconds.map(|seconds| Duration::from_secs(seconds.get()));
        self.request_retention(ShardRequest::SetRetention(duration)).await
    }

    async fn request_retention(&self, request: ShardRequest) -> Result<Retention> {
        match self.send_request(ShardId::METADATA, request).await? {
            Response::Retention(duration) => {
                Ok(Retention { retention_seconds: duration.and_then(|duration| duration.as_secs().try_into().ok()) })
            }
            _ => Err(ClientError::unexpected_response("the retention setting")),
        }
    }

    /// Returns the matching jobs that are not running, oldest first. Those that may be continued are included only if
    /// `filter` names their outcome.
    pub async fn list_expired_jobs(&self, filter: &JobFilter) -> Result<Vec<JobListing>> {
        if filter.older_than.is_none() {
            return Err(ClientError::InvalidArgument("deleting several jobs requires older_than".to_owned()));
        }
        let mut jobs: Vec<_> = self.stream_jobs(filter, None).try_collect().await?;
        if let Some(job) = jobs.iter().find(|job| job.outcome == JobOutcome::Unavailable) {
            let causes = format!("a shard has not reported on job {:?}; see `meshvm cluster status`", job.id);
            return Err(ClientError::Unreachable { causes });
        }
        jobs.retain(|job| match job.outcome {
            JobOutcome::Running => false,
            JobOutcome::Deleting => true,
            _ => !filter.outcome.is_empty() || !job.may_be_continued(),
        });
        jobs.reverse();
        Ok(jobs)
    }

    /// Deletes those of `jobs` on which no client has worked since they were listed, and returns their ids. A dry run
    /// returns all ids and deletes nothing.
    pub async fn delete_expired_jobs(&self, jobs: Vec<JobListing>, is_dry_run: bool) -> Result<Vec<String>> {
        if is_dry_run {
            return Ok(jobs.into_iter().map(|job| job.id).collect());
        }
        let deletions = stream::iter(jobs).map(|job| async move {
            let event = JobEvent::Expire { heartbeat_count: job.record.heartbeat_count };
            Result::<_>::Ok(Vec::from_iter(self.delete_job_after(&job.id, event).await?.then_some(job.id)))
        });
        deletions.buffered(CONCURRENT_DELETION_COUNT).try_concat().await
    }
}

/// Runs for ever beside the node at `node_address`, and deletes expired jobs while that node leads the metadata shard.
/// Deletions are idempotent, so it is harmless if two nodes do that at once.
pub async fn enforce_retention(node_address: String, options: ClientOptions) {
    let mut last_sweep_at = None;
    loop {
        sleep(CHECK_INTERVAL).await;
        if let Err(error) = sweep_if_due(&node_address, &options, &mut last_sweep_at).await {
            tracing::debug!("cannot enforce the job retention: {error}");
        }
    }
}

async fn sweep_if_due(node_address: &str, options: &ClientOptions, last_sweep_at: &mut Option<Instant>) -> Result<()> {
    let replicas = query_node_status(node_address, options).await?.replicas;
    if !replicas.iter().any(|replica| (replica.shard, replica.role) == (ShardId::METADATA, ReplicaRole::Leader)) {
        return Ok(());
    }
    let client = Client::connect(&[node_address.to_owned()], options.clone()).await?;
    let Some(seconds) = client.get_retention().await?.retention_seconds else { return Ok(()) };
    let retention = Duration::from_secs(seconds.get());
    if last_sweep_at.is_none_or(|time| time.elapsed() >= retention / SWEEPS_PER_RETENTION) {
        let jobs = client.list_expired_jobs(&JobFilter { older_than: Some(retention), ..Default::default() }).await?;
        for job_id in client.delete_expired_jobs(jobs, false).await? {
            tracing::info!("deleted job {job_id:?}, which was older than the retention of {seconds} s");
        }
        *last_sweep_at = Some(Instant::now());
    }
    Ok(())
}
