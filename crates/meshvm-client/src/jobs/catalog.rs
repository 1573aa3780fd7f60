//! The job catalog on the metadata shard, and the recognition of interrupted jobs.

use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use meshvm_protocol::{
    CatalogRequest, CatalogResponse, JobDefinition, JobEvent, JobNumber, JobPhase, JobRecord, JobSource, Operation,
    OperationState, RequestError, Response, ShardId, ShardRequest, SubmissionKey,
};
use rand::Rng;
use tokio::time::sleep;

use crate::environment::Random;
use crate::environment::get_unix_time_ms;
use crate::{Client, ClientError, Result};

pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(300);
pub(crate) const JOB_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A client is presumed dead after this many polls without a sign of life. Counting polls rather than time excludes
/// outages of the metadata shard, during which no heartbeat can arrive.
pub(crate) const SILENT_POLL_COUNT: u32 = 15;

impl Client {
    /// Creates the job `job_id`, or returns it if it exists with the same definition.
    pub async fn create_job(&self, job_id: &str, definition: JobDefinition) -> Result<JobRecord> {
        let (name, created_at_ms) = (job_id.to_owned(), get_unix_time_ms());
        self.request_job(ShardRequest::Catalog(CatalogRequest::CreateJob { name, definition, created_at_ms })).await
    }

    pub(crate) async fn find_job(&self, job_id: &str) -> Result<Option<JobRecord>> {
        match self.get_job(job_id).await {
            Err(ClientError::Refused(RequestError::JobNotFound(_))) => Ok(None),
            job => job.map(Some),
        }
    }

    pub async fn get_job(&self, job_id: &str) -> Result<JobRecord> {
        self.request_job(ShardRequest::Catalog(CatalogRequest::GetJob { name: job_id.to_owned() })).await
    }

    /// Fails unless `job_id` still names the job `number`. After the loss of that job, another one can take its id.
    pub async fn get_numbered_job(&self, job_id: &str, number: JobNumber) -> Result<JobRecord> {
        let job = self.find_job(job_id).await?.filter(|job| job.number == number);
        job.ok_or_else(|| RequestError::JobLost(job_id.to_owned()).into())
    }

    pub async fn update_job(&self, job_id: &str, event: JobEvent) -> Result<JobRecord> {
        self.request_job(ShardRequest::Catalog(CatalogRequest::UpdateJob { name: job_id.to_owned(), event })).await
    }

    /// Returns the files and parameters with which the job was created.
    pub async fn get_job_source(&self, job_id: &str) -> Result<JobSource> {
        let job = refuse_deleted(self.get_job(job_id).await?)?;
        let source = self.find_source(job.number).await?;
        if source.is_none() {
            self.refuse_new_deletion(&job).await?;
        }
        source.ok_or_else(|| ClientError::SourceNotFound(job_id.to_owned()))
    }

    pub(crate) async fn find_source(&self, job: JobNumber) -> Result<Option<JobSource>> {
        match self.send_request(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::GetJobSource { job })).await? {
            Response::Catalog(CatalogResponse::JobSource(source)) => Ok(source),
            _ => Err(ClientError::unexpected_response("the source of a job")),
        }
    }

    /// A home does not know why a job is closed.
    pub(crate) async fn explain_closed_job<T>(&self, job_id: &str, outcome: Result<T>) -> Result<T> {
        if let Err(ClientError::Refused(RequestError::JobDeleted)) = outcome {
            refuse_undone(&refuse_deleted(Box::pin(self.get_job(job_id)).await?)?)?;
        }
        outcome
    }

    /// Returns `job`, or the job whose results it replaces if it is a retry.
    pub(crate) async fn get_retried_job(&self, job: JobRecord) -> Result<JobRecord> {
        match &job.retried_job {
            Some(job_id) => self.get_job(job_id).await,
            None => Ok(job),
        }
    }

    /// Returns the records of the retries of `job`, oldest first.
    pub(crate) async fn get_retries(&self, job: &JobRecord) -> Result<Vec<JobRecord>> {
        let retries = try_join_all(job.retries.iter().map(|link| self.get_job(&link.name))).await?;
        // A deleted retry shows that `job` is outdated.
        if job.phase < JobPhase::Deleting { retries.into_iter().map(refuse_deleted).collect() } else { Ok(retries) }
    }

    /// Fails if the deletion of `job` has begun since that record was read. A purged job or retry reads like an empty
    /// one, so a reader calls this after its last request.
    pub(crate) async fn refuse_new_deletion(&self, job: &JobRecord) -> Result<()> {
        if job.phase < JobPhase::Deleting {
            refuse_deleted(self.get_numbered_job(&job.name, job.number).await?)?;
        }
        Ok(())
    }

    /// Returns the jobs and retries that are not deleted, oldest first.
    pub async fn list_job_records(&self) -> Result<Vec<JobRecord>> {
        let mut jobs: Vec<_> = self.stream_job_records(None).try_collect().await?;
        jobs.reverse();
        Ok(jobs)
    }

    /// Yields the jobs and retries that are not deleted, newest first.
    pub(crate) fn stream_job_records(&self, before: Option<JobNumber>) -> BoxStream<'_, Result<JobRecord>> {
        let pages = stream::try_unfold(before, move |before| async move {
            match self
                .send_request(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::ListJobs { before }))
                .await?
            {
                Response::Catalog(CatalogResponse::Jobs(page)) => {
                    Ok(page.last().map(|job| job.number).map(|last| (page, Some(last))))
                }
                _ => Err(ClientError::unexpected_response("a list of jobs")),
            }
        });
        pages.map_ok(|page| stream::iter(page).map(Ok)).try_flatten().boxed()
    }

    /// Yields all jobs and retries, also deleted ones.
    pub(crate) fn stream_all_job_records(&self) -> BoxStream<'_, Result<JobRecord>> {
        let pages = stream::try_unfold(String::new(), move |start_after| async move {
            match self
                .send_request(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::ScanJobs { start_after }))
                .await?
            {
                Response::Catalog(CatalogResponse::Jobs(page)) => {
                    Ok(page.last().map(|job| job.name.clone()).map(|last| (page, last)))
                }
                _ => Err(ClientError::unexpected_response("a list of jobs")),
            }
        });
        pages.map_ok(|page| stream::iter(page).map(Ok)).try_flatten().boxed()
    }

    /// Waits until heartbeats show that a client is working on `job`, or their absence that none is.
    pub(crate) async fn has_live_client(&self, job: &JobRecord) -> Result<bool> {
        // One heartbeat proves nothing: it may have been in flight when its client died.
        let is_alive = |current: &JobRecord| {
            current.heartbeat_count > job.heartbeat_count + 1 || current.run_phase != job.run_phase
        };
        Ok(self.watch_job(&job.name, is_alive).await?.is_some())
    }

    /// Whether the nodes are listing or launching the submission `key`.
    pub(crate) async fn is_launch_running(&self, job: &JobRecord, key: SubmissionKey) -> Result<bool> {
        Ok(self.find_running_launch(job, key).await?.is_some())
    }

    pub(crate) async fn find_running_launch(&self, job: &JobRecord, key: SubmissionKey) -> Result<Option<Operation>> {
        let Some(operation_id) = job.find_launch_operation(key) else { return Ok(None) };
        match self.read_operation(operation_id).await {
            // A run may end before it has started its operation, and a backup has none.
            Err(ClientError::Refused(RequestError::OperationNotFound(_))) => Ok(None),
            operation => Ok(Some(operation?).filter(|operation| operation.state == OperationState::Running)),
        }
    }

    pub(crate) async fn has_running_launch(&self, job: &JobRecord) -> Result<bool> {
        for operation in job.launch_operations.iter().rev() {
            if self.is_launch_running(job, operation.key).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Like `has_live_client`, but ignores the clients that only wait for results, and includes the nodes.
    pub(crate) async fn has_live_launcher(&self, job: &JobRecord) -> Result<bool> {
        if self.has_running_launch(job).await? {
            return Ok(true);
        }
        let is_alive = |current: &JobRecord| {
            current.launch_heartbeat_count > job.launch_heartbeat_count + 1
                || current.open_submission_count != job.open_submission_count
        };
        Ok(self.watch_job(&job.name, is_alive).await?.is_some())
    }

    /// Returns the record of `job_id` if it satisfies `condition` within `SILENT_POLL_COUNT` polls.
    pub(crate) async fn watch_job(
        &self,
        job_id: &str,
        condition: impl Fn(&JobRecord) -> bool,
    ) -> Result<Option<JobRecord>> {
        for _ in 0..SILENT_POLL_COUNT {
            sleep(JOB_POLL_INTERVAL).await;
            let job = self.get_job(job_id).await?;
            if condition(&job) {
                return Ok(Some(job));
            }
        }
        Ok(None)
    }

    async fn request_job(&self, request: ShardRequest) -> Result<JobRecord> {
        match self.send_request(ShardId::METADATA, request).await? {
            Response::Catalog(CatalogResponse::Job(job)) => Ok(*job),
            _ => Err(ClientError::unexpected_response("a job")),
        }
    }

    /// Shows that a client is preparing launches of `job_id`, until a request fails.
    pub(crate) async fn send_launch_heartbeats(&self, job_id: &str) -> ClientError {
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            if let Err(error) = self.update_job(job_id, JobEvent::LaunchHeartbeat).await {
                return error;
            }
        }
    }
}

pub(crate) fn refuse_deleted(job: JobRecord) -> Result<JobRecord> {
    if job.phase >= JobPhase::Deleting { Err(RequestError::JobDeleted.into()) } else { Ok(job) }
}

pub(crate) fn refuse_undone(job: &JobRecord) -> Result<()> {
    if job.is_closed_by_undo() { Err(RequestError::JobUndone.into()) } else { Ok(()) }
}

/// For the operations that would make the retried job launch a program again although this retry has run it.
pub(crate) fn refuse_retry(job: &JobRecord) -> Result<()> {
    job.retried_job.as_ref().map_or(Ok(()), |name| {
        Err(ClientError::InvalidArgument(format!("{:?} is a retry of job {name:?}; name that job instead", job.name)))
    })
}

pub(crate) fn check_owner(job: JobRecord, owner: Option<u64>) -> Result<()> {
    if job.accepts_owner(owner) { Ok(()) } else { Err(ClientError::JobTakenOver(job.name)) }
}

pub(crate) fn generate_job_id() -> String {
    format!("job-{:016x}", Random.random::<u64>())
}
