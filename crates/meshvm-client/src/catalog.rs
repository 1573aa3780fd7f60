//! The job catalog on the metadata shard, and the recognition of interrupted jobs.

use std::time::{Duration, SystemTime};

use meshvm_protocol::{JobDefinition, JobEvent, JobPhase, JobRecord, RequestError, Response, ShardId, ShardRequest};
use rand::Rng;
use serde::Serialize;
use tokio::time::sleep;

use crate::{Client, ClientError, Result};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(300);
pub(crate) const JOB_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A client is presumed dead after this many polls without a sign of life. Counting polls rather than time excludes
/// outages of the metadata shard, during which no heartbeat can arrive.
pub(crate) const SILENT_POLL_COUNT: u32 = 15;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct JobListing {
    pub id: String,
    pub phase: JobPhase,
    pub created_at_ms: u64,
    /// `None` until the launches of every submission are acknowledged.
    pub program_count: Option<u64>,
}

impl Client {
    /// Creates the job `job_id`, or returns it if it exists with the same definition.
    pub async fn create_job(&self, job_id: &str, definition: JobDefinition) -> Result<JobRecord> {
        let (name, created_at_ms) = (job_id.to_owned(), get_unix_time_ms());
        self.request_job(ShardRequest::CreateJob { name, definition, created_at_ms }).await
    }

    pub(crate) async fn find_job(&self, job_id: &str) -> Result<Option<JobRecord>> {
        match self.get_job(job_id).await {
            Err(ClientError::Refused(RequestError::JobNotFound(_))) => Ok(None),
            job => job.map(Some),
        }
    }

    pub async fn get_job(&self, job_id: &str) -> Result<JobRecord> {
        self.request_job(ShardRequest::GetJob { name: job_id.to_owned() }).await
    }

    pub async fn update_job(&self, job_id: &str, event: JobEvent) -> Result<JobRecord> {
        self.request_job(ShardRequest::UpdateJob { name: job_id.to_owned(), event }).await
    }

    /// Returns the jobs that are not deleted, oldest first.
    pub async fn list_jobs(&self) -> Result<Vec<JobListing>> {
        let describe_job =
            |JobRecord { name, phase, created_at_ms, program_count, open_submission_count, .. }| JobListing {
                id: name,
                phase,
                created_at_ms,
                program_count: program_count.filter(|_| open_submission_count == 0),
            };
        Ok(self.list_job_records().await?.into_iter().map(describe_job).collect())
    }

    pub(crate) async fn list_job_records(&self) -> Result<Vec<JobRecord>> {
        let mut jobs: Vec<JobRecord> = Vec::new();
        loop {
            let request = ShardRequest::ListJobs { start_after: jobs.last().map(|job| job.name.clone()) };
            match self.send_request(ShardId::METADATA, request).await? {
                Response::Jobs(page) if page.is_empty() => break,
                Response::Jobs(page) => jobs.extend(page),
                _ => return Err(ClientError::unexpected_response("a list of jobs")),
            }
        }
        jobs.sort_by_key(|job| job.number);
        Ok(jobs)
    }

    async fn request_job(&self, request: ShardRequest) -> Result<JobRecord> {
        match self.send_request(ShardId::METADATA, request).await? {
            Response::Job(job) => Ok(job),
            _ => Err(ClientError::unexpected_response("a job")),
        }
    }

    /// Shows that a client is working on `job_id`, until the job is deleted, unreachable or taken from `owner`.
    pub(crate) async fn send_heartbeats(&self, job_id: &str, owner: Option<u64>) -> ClientError {
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let job = self.update_job(job_id, JobEvent::Heartbeat).await.and_then(refuse_deleted);
            if let Err(error) = job.and_then(|job| check_owner(job, owner)) {
                return error;
            }
        }
    }
}

pub(crate) fn refuse_deleted(job: JobRecord) -> Result<JobRecord> {
    if job.phase >= JobPhase::Deleting { Err(RequestError::JobDeleted.into()) } else { Ok(job) }
}

pub(crate) fn check_owner(job: JobRecord, owner: Option<u64>) -> Result<()> {
    if job.accepts_owner(owner) { Ok(()) } else { Err(ClientError::JobTakenOver(job.name)) }
}

pub(crate) fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

pub(crate) fn generate_job_id() -> String {
    format!("job-{:016x}", rand::rng().random::<u64>())
}
