//! Calls: one program in a long-lived job, launched and answered by one request to its home shard.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{
    Call, JobDefinition, JobEvent, JobNumber, JobRecord, JobRequest, JobResponse, JobSource, RequestError, Response,
    ShardId, ShardRequest, Status,
};
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};

use crate::connection::call_targets::{CONFIRMATION_INTERVAL, Target};
use crate::jobs::catalog::{refuse_deleted, refuse_retry, refuse_undone};
use crate::jobs::inputs::encode_launch;
use crate::{Client, ClientError, DefinitionArguments, Inputs, Result, ResultBatch, RunOptions};

/// Calls go on without the metadata shard. Their homes launch nothing for an outdated job number.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);

/// A larger input is sent once, and not with each poll for the result.
const REPEATED_INPUT_BYTES_MAX: usize = 64 << 10;

/// The job of a call.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct CallOptions {
    pub job_id: String,
    /// Creates the job, or must be equivalent to its program, together with `definition`.
    pub source: Option<JobSource>,
    pub definition: DefinitionArguments,
    pub submitter: Option<String>,
}

impl Client {
    /// Launches the program `id` with the JSON text `input` unless the job has it, and returns its one result.
    pub async fn call_program(&self, options: &CallOptions, id: String, input: &[u8]) -> Result<ResultBatch> {
        self.begin_call(options, id, input).await?.await
    }

    /// The first part of [`Client::call_program`]. The returned future is the rest, and holds no large input.
    pub async fn begin_call(
        &self,
        options: &CallOptions,
        id: String,
        input: &[u8],
    ) -> Result<impl Future<Output = Result<ResultBatch>> + use<>> {
        let mut launch = encode_launch(id, input, &mut Vec::new())?;
        let (client, cell) = self.find_target(options).await;
        let Target { job, definition, .. } = cell.get_or_try_init(|| Box::pin(client.open_target(options))).await?;
        let home = self.map().locate_program(*job, &launch.program_id);
        if launch.packed_input.len() > REPEATED_INPUT_BYTES_MAX {
            let outcome =
                Box::pin(client.launch_batch(home, *job, definition.clone(), vec![launch.clone()], None)).await;
            client.explain_closed_job(&options.job_id, outcome).await?;
            // The launch is durable, so the home only compares `input_hash`.
            launch.packed_input = Bytes::new();
        }
        let call = Box::new(Call { job: *job, launch, definition: None, searched_indexes: None, history: None });
        Ok(client.poll_latest_result(options.job_id.clone(), home, call, definition.clone()))
    }

    /// Returns a handle for the current catalog, and a cell that is empty if that catalog is known to lack its job.
    async fn find_target(&self, options: &CallOptions) -> (Self, Arc<OnceCell<Target>>) {
        loop {
            let client = self.follow_catalog();
            let cell = client.get_call_targets().get_cell(options);
            match cell.get().filter(|target| target.begin_confirmation()) {
                Some(target) if Box::pin(client.has_lost_job(&options.job_id, target.job)).await => {
                    client.get_call_targets().remove_cell(&cell)
                }
                _ => return (client, cell),
            }
        }
    }

    async fn has_lost_job(&self, job_id: &str, number: JobNumber) -> bool {
        match timeout(CONFIRMATION_TIMEOUT, self.get_job(job_id)).await {
            Ok(Ok(job)) => job.number != number,
            Ok(Err(ClientError::Refused(RequestError::JobNotFound(_) | RequestError::CatalogReplaced))) => true,
            _ => false,
        }
    }

    /// Returns the result of `call`, or of the latest retry that has launched its program again.
    async fn poll_latest_result(
        self,
        job_id: String,
        home: ShardId,
        call: Box<Call>,
        definition: JobDefinition,
    ) -> Result<ResultBatch> {
        let batch = self.poll_call(job_id.clone(), home, call.clone(), definition).await?;
        if batch.programs[0].outcome.status == Status::Completed {
            return Ok(batch);
        }
        Box::pin(async {
            let program_id = &call.launch.program_id;
            let job = self.get_job(&job_id).await?;
            let retries = self.get_retries(&job).await?;
            for retry in retries.iter().rev() {
                let home = self.map().locate_program(retry.number, program_id);
                if !self.find_launches(retry.number, vec![program_id.clone()]).await?.is_empty() {
                    // That home has the launch, so it needs no input. After a restore, it lacks the definition.
                    let definition = self.find_definition(retry.number).await?.ok_or(RequestError::JobDeleted)?;
                    let call = Box::new(Call { job: retry.number, ..*call.clone() });
                    let batch = self.poll_call(job_id, home, call, definition).await?;
                    return self.refuse_outdated_failure(retry, batch).await;
                }
                // After a recovery, the home may have lost the launch of a program that has run.
                let progress = self
                    .collect_progress(vec![home], ShardRequest::Jobs(JobRequest::GetJobProgress { job: retry.number }));
                if progress.await?.iter().any(|(_, progress)| progress.is_abandoned) {
                    // The catalog may have lost the ids.
                    let ids = self.read_recorded_ids(retry).await?;
                    if ids.contains(program_id) || ids.is_empty() && self.may_have_lost_ids(retry).await? {
                        return Err(RequestError::JobAbandoned.into());
                    }
                }
            }
            if !retries.is_empty() {
                // A purged retry has no launches, which must not pass for a complete answer.
                refuse_deleted(self.get_job(&job_id).await?)?;
            }
            self.refuse_outdated_failure(&job, batch).await
        })
        .await
    }

    /// `batch` has the result of one program of `job`.
    async fn refuse_outdated_failure(&self, job: &JobRecord, batch: ResultBatch) -> Result<ResultBatch> {
        let is_failure = !matches!(batch.programs[0].outcome.status, Status::Completed | Status::Unknown);
        if is_failure && self.may_have_outdated_failures(job).await? {
            return Err(RequestError::JobAbandoned.into());
        }
        Ok(batch)
    }

    async fn poll_call(
        &self,
        job_id: String,
        home: ShardId,
        mut call: Box<Call>,
        definition: JobDefinition,
    ) -> Result<ResultBatch> {
        loop {
            let response = self.send_request(home, ShardRequest::Jobs(JobRequest::Call(call.clone()))).await;
            match self.explain_closed_job(&job_id, response).await? {
                Response::Jobs(JobResponse::Results(results, _)) if results.len() == 1 => {
                    return ResultBatch::unpack_from(&mut results.into_iter().map(|result| (result, None)).collect());
                }
                Response::Jobs(JobResponse::CallPending { searched_indexes, history }) => {
                    (call.searched_indexes, call.history) = (Some(searched_indexes), history)
                }
                Response::Jobs(JobResponse::JobDefinition(None)) if call.definition.is_none() => {
                    call.definition = Some(definition.clone())
                }
                _ => return Err(ClientError::unexpected_response("the result of a call")),
            }
        }
    }

    async fn open_target(&self, options: &CallOptions) -> Result<Target> {
        let CallOptions { job_id, source, definition, submitter } = options.clone();
        if let Some(source) = source {
            let (definition, source) = definition.compile_job(source, None).await?;
            let options =
                RunOptions { job_id: Some(job_id.clone()), source: Some(source), submitter, ..Default::default() };
            let inputs = Inputs::from_json(Vec::<(String, String)>::new())?;
            self.start_run(definition, inputs, options).await?.finish().await?;
        } else if definition != DefinitionArguments::default() {
            let message = "parameters, budgets and placement belong to the job, so they require its source";
            return Err(ClientError::InvalidArgument(message.to_owned()));
        }
        let job = refuse_deleted(self.get_job(&job_id).await?)?;
        refuse_retry(&job)?;
        refuse_undone(&job)?;
        if !job.accepts_calls && !job.is_abandoned() {
            self.update_job(&job_id, JobEvent::AcceptCalls).await?;
        }
        let definition = self.find_definition(job.number).await?.ok_or(RequestError::JobNotFound(job_id))?;
        Ok(Target {
            job: job.number,
            definition,
            next_confirmation: Mutex::new(Instant::now() + CONFIRMATION_INTERVAL),
        })
    }
}
