//! Submissions: which job a run belongs to, the ids that it records before it launches them, and when they are all
//! launched. See `docs/architecture/jobs.md`.

mod closing;
mod converted_ids;
mod differing_inputs;
mod id_lists;
mod launch_queries;
mod overlap;

use std::collections::{BTreeMap, BTreeSet};

use meshvm_protocol::{
    CatalogRequest, CatalogResponse, JobClaim, JobDefinition, JobPhase, JobRecord, ProgramIdentity, RequestError,
    Response, RunPhase, ShardId, ShardRequest, Submission, SubmissionKey, SubmissionOpening, SubmissionRequest,
};

use self::id_lists::IdUploader;
pub use self::id_lists::ShardListWriter;
use self::overlap::Comparison;
use crate::environment::get_unix_time_ms;
use crate::jobs::catalog::generate_job_id;
use crate::jobs::code_hash::compute_code_hash;
use crate::jobs::input_file::IdSet;
use crate::jobs::partitions::PartitionLister;
use crate::{Client, ClientError, Inputs, OverlapReason, Result, RunOptions};

/// A submission whose ids are recorded, unless the nodes list them.
pub(crate) struct RecordedSubmission {
    pub(crate) job: JobRecord,
    /// The job's definition, which is equivalent to the submitted one.
    pub(crate) definition: JobDefinition,
    pub(crate) submission: Submission,
    /// Whether a run without a job id has taken over an interrupted job.
    pub(crate) is_resumed: bool,
    /// Whether the run names the job of an unfinished run without a job id, and lacks some of its ids. It must then leave
    /// the job unreleased, or the repeat of that run would execute those programs again.
    pub(crate) is_partial: bool,
}

impl Client {
    /// Creates, continues or resumes the job of the run `run_id`, and records the ids of `inputs`. If the job has launched
    /// their files with the CSV conversion of cluster version 4, it replaces `inputs` with that.
    pub(crate) async fn record_submission(
        &self,
        run_id: u64,
        definition: JobDefinition,
        inputs: &mut Inputs,
        options: &RunOptions,
    ) -> Result<RecordedSubmission> {
        let has_other_input = |error: &ClientError| {
            matches!(
                error,
                ClientError::Refused(RequestError::LaunchConflict(_) | RequestError::OperationConflict(_))
                    | ClientError::JobOverlap { reason: OverlapReason::OtherInput(_), .. }
            )
        };
        let error = match Box::pin(self.record_inputs(run_id, definition.clone(), inputs, options)).await {
            Err(error) if has_other_input(&error) => error,
            outcome => return outcome,
        };
        if let Some(converted) = Box::pin(inputs.read_with_separate_types(self)).await? {
            let outcome = Box::pin(self.record_inputs(run_id, definition, &converted, options)).await;
            if !outcome.as_ref().is_err_and(has_other_input) {
                *inputs = converted;
                return outcome;
            }
        }
        Err(error.explain_launch_conflict(&inputs.get_type_causes()))
    }

    async fn record_inputs(
        &self,
        run_id: u64,
        definition: JobDefinition,
        inputs: &Inputs,
        options: &RunOptions,
    ) -> Result<RecordedSubmission> {
        let key = inputs.compute_submission_key();
        let code_hash = compute_code_hash(&definition.module);
        let opening = SubmissionOpening {
            definition,
            program: ProgramIdentity {
                file_name: options.get_file_name().map(str::to_owned),
                code_hash,
                hash_version: ProgramIdentity::HASH_VERSION,
            },
            created_at_ms: get_unix_time_ms(),
            key,
            partition_prefix: inputs.partition_prefix().map(str::to_owned),
            single_input_hash: inputs.single_input_hash(),
            is_job_empty: false,
            lacks_partitions: false,
            are_ids_launched: false,
            first_upload: None,
            claim: None,
            is_colocated: inputs.is_listed_by_nodes(),
            source: options.source.clone(),
            submitter: options.submitter.clone(),
            retry_claim: options.retry_claim.clone(),
            input_job: options.input_job.clone(),
        };
        let may_add_programs = options.may_add_programs;
        if let Some(job_id) = options.job_id.as_ref().filter(|_| inputs.count_programs() != Some(0))
            && let Some(job) = self.find_job(job_id).await?
        {
            let comparison = Comparison { client: self, opening: &opening, inputs, may_add_programs };
            if inputs.is_table() {
                comparison.check_converted_ids(&job).await?;
            }
            // The catalog refuses a closed job and another definition, and a retry has the stored inputs.
            let may_differ = job.phase < JobPhase::Deleting
                && !job.is_closed_by_undo()
                && job.retried_job.is_none()
                && Box::pin(comparison.find_equivalent_definition(&job)).await?.is_some();
            if may_differ && let Some(id) = Box::pin(comparison.find_differing_input(&job)).await? {
                return Err(RequestError::LaunchConflict(id).into());
            }
        }
        let mut opener = Opener {
            client: self,
            run_id,
            inputs,
            opening,
            allows_empty: options.allows_empty,
            uploader: None,
            interrupted_job: None,
        };
        opener.prepare_ids(options.job_id.as_deref()).await?;
        let (mut job, mut submission) = expect_submission(match &options.job_id {
            Some(job_id) => opener.open_named_job(job_id).await?,
            None => opener.claim_job(options.is_new_job, may_add_programs).await?,
        })?;
        while let (None, Some(uploader)) = (submission.ids, &mut opener.uploader) {
            let request = SubmissionRequest::RecordIds(key, uploader.create_upload());
            (job, submission) = expect_submission(self.request_submission(&job.name, request).await?)?;
        }
        let has_other_owner = options.job_id.is_some() && job.owner.is_some() && job.run_phase < RunPhase::Detached;
        let comparison = Comparison { client: self, opening: &opener.opening, inputs, may_add_programs };
        let is_partial = has_other_owner
            && tokio::select! {
                biased;
                is_covered = comparison.covers_owner_submission(&job) => !is_covered?,
                error = self.send_launch_heartbeats(&job.name) => return Err(error),
            };
        let (definition, is_resumed) = (opener.opening.definition, opener.interrupted_job.is_some());
        Ok(RecordedSubmission { job, definition, submission, is_resumed, is_partial })
    }

    pub async fn find_submission(&self, job_id: &str, key: SubmissionKey) -> Result<Option<Submission>> {
        Ok(self.request_submissions(job_id, SubmissionRequest::Get(key)).await?.pop())
    }

    /// The launches of a job of format version 1 are the only record of its partitions.
    async fn list_version_1_partitions(&self, job: &JobRecord, prefix: &str) -> Result<BTreeSet<String>> {
        let launches = self.list_launches(job.number).await?;
        let is_launch_complete = job.program_count >= Some(launches.len() as u64);
        let mut names: BTreeSet<_> = launches.into_keys().filter(|id| id.starts_with(prefix)).collect();
        if names.is_empty() || !is_launch_complete {
            let mut lister = PartitionLister::new(self, prefix);
            while let page = lister.read_names().await?
                && !page.is_empty()
            {
                names.extend(page);
            }
        }
        Ok(names)
    }

    async fn request_submission(&self, job_id: &str, request: SubmissionRequest) -> Result<Response> {
        self.send_request(
            ShardId::METADATA,
            ShardRequest::Catalog(CatalogRequest::Submission { job_name: job_id.to_owned(), request }),
        )
        .await
    }

    async fn request_submissions(&self, job_id: &str, request: SubmissionRequest) -> Result<Vec<Submission>> {
        match self.request_submission(job_id, request).await? {
            Response::Catalog(CatalogResponse::Submissions(submissions)) => Ok(submissions),
            _ => Err(ClientError::unexpected_response("a list of submissions")),
        }
    }

    pub(crate) async fn list_submissions(&self, job: &JobRecord, is_closed: bool) -> Result<Vec<Submission>> {
        let mut submissions: Vec<Submission> = Vec::new();
        loop {
            let request = SubmissionRequest::List { is_closed, start_after: submissions.last().map(|last| last.key) };
            match self.request_submissions(&job.name, request).await? {
                page if page.is_empty() => return Ok(submissions),
                page => submissions.extend(page),
            }
        }
    }
}

/// Finds the job of a run and opens its submission.
struct Opener<'a> {
    client: &'a Client,
    run_id: u64,
    inputs: &'a Inputs,
    opening: SubmissionOpening,
    allows_empty: bool,
    /// Has the ids after `opening.first_upload`.
    uploader: Option<IdUploader>,
    /// The job that a run without a job id resumes.
    interrupted_job: Option<JobRecord>,
}

impl Opener<'_> {
    /// `job_id` is `None` for a new job.
    async fn prepare_ids(&mut self, job_id: Option<&str>) -> Result<()> {
        self.uploader = match self.inputs.partition_prefix() {
            Some(prefix) => self.prepare_partitions(job_id, prefix).await?,
            None if self.inputs.is_listed_by_nodes() => None,
            None => Some(IdUploader::new(self.run_id, self.inputs.share_ids())),
        };
        self.opening.first_upload = self.uploader.as_mut().map(IdUploader::create_upload);
        Ok(())
    }

    /// Returns `None` unless the job is of format version 1, because the nodes list the partitions of all others.
    async fn prepare_partitions(&mut self, job_id: Option<&str>, prefix: &str) -> Result<Option<IdUploader>> {
        // This comes first: if a concurrent run has emptied the partitions, its submission is found below.
        self.opening.lacks_partitions =
            !self.allows_empty && !PartitionLister::new(self.client, prefix).has_names().await?;
        let Some(job_id) = job_id else { return Ok(None) };
        let Some(job) = self.client.find_job(job_id).await?.filter(|job| job.program.is_none()) else {
            return Ok(None);
        };
        if self
            .client
            .find_submission(job_id, self.opening.key)
            .await?
            .is_some_and(|submission| submission.ids.is_some())
        {
            return Ok(None);
        }
        let names = self.client.list_version_1_partitions(&job, prefix).await?;
        self.opening.lacks_partitions &= names.is_empty();
        Ok(Some(IdUploader::new(self.run_id, IdSet::from_iter(names).into())))
    }

    /// Adopts the job's definition if it is equivalent to the submitted one.
    async fn open_named_job(&mut self, job_id: &str) -> Result<Response> {
        let response = self.send_opening(job_id).await;
        if !matches!(response, Err(ClientError::Refused(RequestError::JobConflict(_)))) {
            return response;
        }
        let job = self.client.get_job(job_id).await?.number;
        match self.client.find_definition(job).await? {
            Some(stored) if self.client.are_equivalent(job, &stored, &self.opening.definition).await? => {
                self.opening.definition = stored
            }
            Some(_) => return response,
            None => self.opening.is_job_empty = true,
        }
        self.send_opening(job_id).await
    }

    /// Creates a job or resumes an interrupted one. The catalog accepts the claim only if the run has compared itself
    /// with every unreleased job of its program, so of two simultaneous runs one sees the other.
    async fn claim_job(&mut self, is_new_job: bool, may_add_programs: bool) -> Result<Response> {
        let (new_job_id, opening) = (generate_job_id(), &self.opening.clone());
        let comparison = Comparison { client: self.client, opening, inputs: self.inputs, may_add_programs };
        let mut checked_jobs = BTreeMap::new();
        loop {
            self.opening.claim = Some(JobClaim {
                owner: self.run_id,
                checked_jobs: checked_jobs.clone().into_iter().collect(),
                previous_owner: self.interrupted_job.as_ref().and_then(|job| job.owner),
            });
            let job_id = self.interrupted_job.as_ref().map_or(&new_job_id, |job| &job.name);
            let jobs = match self.send_opening(job_id).await? {
                Response::Catalog(CatalogResponse::Jobs(jobs)) => jobs,
                Response::Catalog(CatalogResponse::Job(job)) => return Err(OverlapReason::Running.into_error(&job)),
                response => return Ok(response),
            };
            checked_jobs.extend(jobs.iter().map(JobRecord::get_version));
            if !is_new_job
                && let Some((job, stored)) =
                    comparison.select_resumable_job(jobs, self.interrupted_job.is_some()).await?
            {
                self.opening.definition = stored;
                self.prepare_ids(Some(&job.name)).await?;
                self.interrupted_job = Some(job);
            }
        }
    }

    async fn send_opening(&self, job_id: &str) -> Result<Response> {
        let open_submission = |are_ids_launched| {
            let opening = SubmissionOpening { are_ids_launched, ..self.opening.clone() };
            self.client.request_submission(job_id, SubmissionRequest::Open(Box::new(opening)))
        };
        match open_submission(false).await {
            Err(ClientError::Refused(RequestError::JobAbandoned)) if self.are_ids_launched(job_id).await? => {
                open_submission(true).await
            }
            response => response,
        }
    }

    async fn are_ids_launched(&self, job_id: &str) -> Result<bool> {
        let job = self.client.get_job(job_id).await?.number;
        let are_launched =
            async |ids: Vec<String>| Result::<_>::Ok(ids.len() == self.client.find_launches(job, ids).await?.len());
        let Some(prefix) = self.inputs.partition_prefix() else {
            return Ok(
                !self.inputs.is_listed_by_nodes() && are_launched(self.inputs.iter_ids().cloned().collect()).await?
            );
        };
        let mut lister = PartitionLister::new(self.client, prefix);
        loop {
            let names = lister.read_names().await?;
            if names.is_empty() {
                return Ok(true);
            } else if !are_launched(names).await? {
                return Ok(false);
            }
        }
    }
}

fn expect_submission(response: Response) -> Result<(JobRecord, Submission)> {
    match response {
        Response::Catalog(CatalogResponse::Submission(pair)) => Ok(*pair),
        _ => Err(ClientError::unexpected_response("a submission")),
    }
}
