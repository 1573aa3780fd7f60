//! Finds the retries that a recovery has removed from the catalog, by their `RetryOrigin`s on the data shards.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use futures_util::TryStreamExt;
use meshvm_protocol::{
    CLUSTER_VERSION_5, CatalogRequest, CatalogResponse, Incarnation, JobNumber, JobRecord, JobRequest, JobResponse,
    Outcome, ProgramError, Response, RetryOrigin, ShardId, ShardRequest, Status, Usage,
};
use tokio::sync::OnceCell;

use crate::{Client, ClientError, FinishedProgram, Result, ResultBatch};

/// The retries of one job that the catalog does not link to it, whether or not a shard has their writes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LostRetries {
    /// The latest one whose results had replaced those of the job, or an upper bound of its number.
    last_replacing: Option<JobNumber>,
    /// Whether an origin, or for a job of an earlier release any lost job, indicates such a retry.
    has_evidence: bool,
    /// Whether a failed program of the job may have left writes in another job, by a lost link in either direction.
    pub(crate) may_hide_writes: bool,
}

/// What the data shards report about lost retries. It serves many jobs with the same requests to each shard.
#[derive(Default)]
pub(crate) struct RetryEvidence {
    /// The only job that it serves, if there is one.
    job: Option<JobNumber>,
    origins: OnceCell<BTreeSet<RetryOrigin>>,
    all_origins: OnceCell<AllOrigins>,
    /// Read after the origins, because a shard records a purge before it deletes them.
    incomplete_jobs: OnceCell<HashSet<Range<u64>>>,
    last_forgotten_job: OnceCell<Option<JobNumber>>,
}

/// Includes the origins of retries whose writes no shard has.
#[derive(Default)]
struct AllOrigins {
    origins: BTreeSet<RetryOrigin>,
    /// Of each data shard. See `JobResponse::AllRetryOrigins`.
    intact_incarnations: BTreeSet<Incarnation>,
}

pub(crate) fn is_failure(status: &Status) -> bool {
    !matches!(status, Status::Completed | Status::Unknown)
}

pub(crate) fn create_unknown_outcome(message: String) -> Outcome {
    let type_name = "UnknownOutcome".to_owned();
    let error = ProgramError { type_name, message, traceback: Vec::new(), limit: None, partition: None };
    Outcome { error: Some(error), ..Outcome::new(Status::Unknown, Usage::default()) }
}

impl LostRetries {
    pub(crate) fn has_replaced_results(self) -> bool {
        self.last_replacing.is_some()
    }

    pub(crate) fn has_any_retry(self) -> bool {
        self.has_evidence
    }

    /// `job` is the job itself or one of its retries.
    pub(crate) fn follows_job(self, job: JobNumber) -> bool {
        self.last_replacing > Some(job)
    }

    /// Returns the outcome to report instead of a stored one of `job`, if a lost retry may have replaced that.
    pub(crate) fn find_replacement(
        self,
        job: JobNumber,
        status: Status,
        error: Option<&ProgramError>,
    ) -> Option<Outcome> {
        (self.follows_job(job) && is_failure(&status)).then(|| {
            let cause = error.map(|error| format!(" ({}: {})", error.type_name, error.message)).unwrap_or_default();
            create_unknown_outcome(format!(
                "the program did not complete{cause}, but `meshvm cluster recover` has lost a later job that may have been \
                 its retry, so it may have run again; only a retry with --repeat-writes launches it"
            ))
        })
    }

    /// `batch` has results of `job`.
    pub(crate) fn replace_failures(self, job: JobNumber, batch: ResultBatch) -> Result<ResultBatch> {
        if !self.follows_job(job) {
            return Ok(batch);
        }
        let mut replaced = ResultBatch::default();
        for FinishedProgram { program_id, outcome, latency } in batch.programs {
            let replacement = self.find_replacement(job, outcome.status, outcome.error.as_ref());
            replaced.push_outcome(program_id, replacement.unwrap_or(outcome), latency, &[])?;
        }
        Ok(replaced)
    }
}

impl Client {
    /// Must precede the first launch of each of these retries.
    pub(crate) async fn record_retry_origins(&self, origins: Vec<RetryOrigin>) -> Result<()> {
        const BATCH_LENGTH: usize = 1000;
        for origins in origins.chunks(BATCH_LENGTH) {
            let request = ShardRequest::Jobs(JobRequest::RecordRetryOrigins(origins.to_vec()));
            self.broadcast_request(self.map().data_shards().collect(), request).await?;
        }
        Ok(())
    }

    /// Sends no request unless `job` is older than a recovery.
    pub(crate) async fn find_lost_retries(&self, job: &JobRecord) -> Result<LostRetries> {
        if job.retried_job.is_some() || !self.may_lack_catalog_entries(job).await? {
            return Ok(LostRetries::default());
        }
        self.derive_lost_retries(job, &RetryEvidence { job: Some(job.number), ..Default::default() }).await
    }

    /// For a `job` that `may_lack_catalog_entries`. All jobs of one `evidence` must have the same `incarnation`.
    pub(crate) async fn derive_lost_retries(&self, job: &JobRecord, evidence: &RetryEvidence) -> Result<LostRetries> {
        let mut lost = LostRetries::default();
        // An earlier release recorded no origins, so any later job that the catalog lacks may be a retry.
        if job.created_format_version < 4 {
            let find_job = || self.find_last_forgotten_job(evidence.job.unwrap_or_default());
            let last_job = *evidence.last_forgotten_job.get_or_try_init(find_job).await?;
            let last_replacing = last_job.filter(|&last_job| last_job > job.number);
            return Ok(LostRetries { last_replacing, has_evidence: last_replacing.is_some(), may_hide_writes: true });
        }
        let writing_origins = evidence.origins.get_or_try_init(|| self.list_retry_origins(evidence.job)).await?;
        let all = evidence.all_origins.get_or_try_init(|| self.list_all_retry_origins(evidence.job)).await?;
        let is_intact = |incarnation: &Incarnation| incarnation.get_first_number() <= job.number.0;
        // Every data shard commits each origin, so one intact shard has all of them.
        lost.may_hide_writes = !all.intact_incarnations.iter().any(is_intact);
        // A restarted shard may have lost all writes of a retry, and an import can bring those back without their history.
        let origins = writing_origins.union(&all.origins);
        let origins = Vec::from_iter(origins.filter(|origin| [origin.retry, origin.retry_of].contains(&job.number)));
        let list_jobs = async || self.list_other_jobs(job.number).await.map(|(_, incomplete_jobs)| incomplete_jobs);
        let incomplete_jobs = evidence.incomplete_jobs.get_or_try_init(list_jobs).await?;
        // A deletion that the catalog has lost may have purged the origin of any retry before the recovery.
        if incomplete_jobs.iter().any(|numbers| numbers.contains(&job.number.0)) {
            lost.last_replacing = self.get_first_intact_job().await?.0.checked_sub(1).map(JobNumber);
            lost.may_hide_writes = true;
        }
        if origins.is_empty() {
            return Ok(lost);
        }
        // After the origins, so that a retry which has begun since `job` was read does not count as lost.
        let job = self.get_numbered_job(&job.name, job.number).await?;
        let mut known_origins = job.list_retry_origins();
        for name in job.retries.iter().map(|link| &link.name).chain(&job.separate_retry) {
            known_origins.extend(self.get_job(name).await?.list_retry_origins());
        }
        for origin in origins.into_iter().filter(|origin| !known_origins.contains(origin)) {
            lost.may_hide_writes = true;
            if origin.is_separate {
                lost.has_evidence |= origin.retry_of == job.number;
            } else {
                lost.has_evidence |= writing_origins.contains(origin);
                lost.last_replacing = lost.last_replacing.max(Some(origin.retry));
            }
        }
        Ok(lost)
    }

    /// Whether a recovery may have lost entries of the catalog since `job` began.
    pub(crate) async fn may_lack_catalog_entries(&self, job: &JobRecord) -> Result<bool> {
        Ok(job.is_abandoned() && job.number < self.get_first_intact_job().await?)
    }

    /// The catalog has lost no entry of this job or a later one.
    async fn get_first_intact_job(&self) -> Result<JobNumber> {
        match self.send_request(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::GetIntactIncarnation)).await? {
            Response::Catalog(CatalogResponse::Incarnation(incarnation)) => {
                Ok(JobNumber(incarnation.get_first_number()))
            }
            _ => Err(ClientError::unexpected_response("an incarnation")),
        }
    }

    async fn list_retry_origins(&self, job: Option<JobNumber>) -> Result<BTreeSet<RetryOrigin>> {
        let (request, mut origins) = (ShardRequest::Jobs(JobRequest::ListRetryOrigins { job }), BTreeSet::new());
        for (_, response) in self.broadcast_request(self.map().data_shards().collect(), request).await? {
            let Response::Jobs(JobResponse::RetryOrigins(shard_origins)) = response else {
                return Err(ClientError::unexpected_response("the origins of retries"));
            };
            origins.extend(shard_origins);
        }
        Ok(origins)
    }

    /// Before cluster version 5, no shard counts as intact.
    async fn list_all_retry_origins(&self, job: Option<JobNumber>) -> Result<AllOrigins> {
        let (request, mut all) = (ShardRequest::Jobs(JobRequest::ListAllRetryOrigins { job }), AllOrigins::default());
        if !self.is_version_active(CLUSTER_VERSION_5).await? {
            return Ok(all);
        }
        for (_, response) in self.broadcast_request(self.map().data_shards().collect(), request).await? {
            let Response::Jobs(JobResponse::AllRetryOrigins { origins, intact_incarnation }) = response else {
                return Err(ClientError::unexpected_response("the origins of retries"));
            };
            all.origins.extend(origins);
            all.intact_incarnations.insert(intact_incarnation);
        }
        Ok(all)
    }

    /// Returns the last job after `job` that may have writes on the data shards, and has no record in the catalog.
    async fn find_last_forgotten_job(&self, job: JobNumber) -> Result<Option<JobNumber>> {
        // A restore brings writes back without their history.
        let (writing_jobs, mut numbers) = self.list_other_jobs(job).await?;
        numbers.extend(writing_jobs.iter().map(|job| job.0..job.0 + 1));
        numbers.retain(|numbers| numbers.end > job.0 + 1);
        if numbers.is_empty() {
            return Ok(None);
        }
        // A recovery can make a shard forget the purge of a deleted job.
        let known_jobs = self.list_job_numbers().await?;
        let forgotten_jobs =
            numbers.into_iter().filter_map(|mut numbers| numbers.rfind(|number| !known_jobs.contains(number)));
        Ok(forgotten_jobs.map(JobNumber).max().filter(|&last_job| last_job > job))
    }

    /// Includes retries and deleted jobs.
    pub(crate) async fn list_job_numbers(&self) -> Result<BTreeSet<u64>> {
        self.stream_all_job_records().map_ok(|job| job.number.0).try_collect().await
    }
}
