//! Calls: one program in a long-lived job, launched and answered by one request to its home shard.

use std::borrow::Cow;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{
    Call, JobDefinition, JobEvent, JobNumber, JobRecord, JobRequest, JobResponse, JobSource, Launch, Priority,
    RequestError, Response, ShardId, ShardRequest, Status,
};
use rand::Rng;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::call_targets::{CONFIRMATION_INTERVAL, Target};
use crate::environment::Random;
use crate::jobs::catalog::{refuse_deleted, refuse_retry, refuse_undone};
use crate::jobs::inputs::encode_launch;
use crate::jobs::lost_retries::is_failure;
use crate::{Client, ClientError, DefinitionArguments, Inputs, Result, ResultBatch, RunOptions};

/// Calls go on without the metadata shard. Their homes launch nothing for an outdated job number.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);

/// How long a caller should wait after `JobOverloaded`.
pub const OVERLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The job of a call and its settings. Only the serialized fields select the job.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct CallOptions {
    pub job_id: String,
    /// Creates the job, or must be equivalent to its program, together with `definition`.
    pub source: Option<JobSource>,
    pub definition: DefinitionArguments,
    pub submitter: Option<String>,
    /// Becomes the priority of the job.
    pub priority: Option<Priority>,
    /// The program expires unless it starts within this time.
    #[serde(skip)]
    pub start_timeout: Option<Duration>,
    /// Returns `JobOverloaded` to the caller, instead of repeating the request.
    #[serde(skip)]
    pub reports_overload: bool,
}

struct OpenCall {
    job_id: String,
    /// The number of `job_id`. `request` may name one of its retries.
    job: JobNumber,
    home: ShardId,
    request: Box<Call>,
    definition: JobDefinition,
    /// With the time from which it counts.
    start_timeout: Option<(Duration, Instant)>,
    reports_overload: bool,
}

impl OpenCall {
    fn get_remaining_start_timeout(&self) -> Option<Duration> {
        self.start_timeout.map(|(timeout, start_time)| timeout.saturating_sub(start_time.elapsed()))
    }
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
        let launch = encode_launch(id, input, &mut Vec::new())?;
        // The options are the key of the cached target, so they must have no path whose content can change.
        let mut options = Cow::Borrowed(options);
        if options.definition.parameters_file.is_some() {
            options.to_mut().definition = Box::pin(options.definition.load_parameters()).await?;
        }
        let options = &*options;
        let (client, cell) = self.find_target(options).await;
        let Target { job, definition, .. } = cell.get_or_try_init(|| Box::pin(client.open_target(options))).await?;
        let home = self.map().locate_program(*job, &launch.program_id);
        let request = Box::new(Call::new(*job, launch));
        let (job_id, definition) = (options.job_id.clone(), definition.clone());
        let (start_timeout, reports_overload) =
            (options.start_timeout.map(|timeout| (timeout, Instant::now())), options.reports_overload);
        let mut call = OpenCall { job_id, job: *job, home, request, definition, start_timeout, reports_overload };
        if call.request.has_large_input() {
            let Response::Jobs(JobResponse::Launched { .. }) = Box::pin(client.send_call(&mut call)).await? else {
                return Err(ClientError::unexpected_response("a launch acknowledgement"));
            };
            // The launch is durable, so the home only compares `input_hash`.
            call.request.launch.packed_input = Bytes::new();
        }
        Ok(client.poll_latest_result(call))
    }

    /// Returns a handle for the current catalog, and a cell that is empty if that catalog is known to lack its job,
    /// or to have another priority for it.
    async fn find_target(&self, options: &CallOptions) -> (Self, Arc<OnceCell<Target>>) {
        loop {
            let client = self.follow_catalog();
            let cell = client.get_call_targets().get_cell(options);
            match cell.get().filter(|target| target.begin_confirmation()) {
                Some(target) if Box::pin(client.is_target_outdated(options, target.job)).await => {
                    client.get_call_targets().remove_cell(&cell)
                }
                _ => return (client, cell),
            }
        }
    }

    async fn is_target_outdated(&self, options: &CallOptions, number: JobNumber) -> bool {
        match timeout(CONFIRMATION_TIMEOUT, self.get_numbered_job(&options.job_id, number)).await {
            Ok(Ok(job)) => options.priority.is_some_and(|priority| priority != job.schedule.priority),
            Ok(Err(ClientError::Refused(RequestError::JobLost(_) | RequestError::CatalogReplaced))) => true,
            _ => false,
        }
    }

    /// Returns the result of `call`, or of the latest retry that has launched its program again.
    async fn poll_latest_result(self, mut call: OpenCall) -> Result<ResultBatch> {
        let batch = self.poll_call(&mut call).await?;
        if batch.programs[0].outcome.status == Status::Completed {
            return Ok(batch);
        }
        Box::pin(async {
            let program_id = &call.request.launch.program_id.clone();
            let job = self.get_numbered_job(&call.job_id, call.job).await?;
            let retries = self.get_retries(&job).await?;
            for retry in retries.iter().rev() {
                let home = self.map().locate_program(retry.number, program_id);
                if !self.find_launches(retry.number, vec![program_id.clone()]).await?.is_empty() {
                    // That home has the launch, so it needs no input. After a restore, it lacks the definition.
                    let definition = self.find_definition(retry.number).await?.ok_or(RequestError::JobDeleted)?;
                    let launch = Launch { packed_input: Bytes::new(), ..call.request.launch };
                    let request = Call::new(retry.number, launch);
                    let batch =
                        self.poll_call(&mut OpenCall { home, request: request.into(), definition, ..call }).await?;
                    return self.replace_outdated_failure(&job, retry.number, batch).await;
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
                refuse_deleted(self.get_numbered_job(&job.name, job.number).await?)?;
            }
            self.replace_outdated_failure(&job, job.number, batch).await
        })
        .await
    }

    /// `batch` has the result of one program of `source`, which is `job` or one of its retries.
    async fn replace_outdated_failure(
        &self,
        job: &JobRecord,
        source: JobNumber,
        batch: ResultBatch,
    ) -> Result<ResultBatch> {
        if !is_failure(&batch.programs[0].outcome.status) {
            return Ok(batch);
        }
        self.find_lost_retries(job).await?.replace_failures(source, batch)
    }

    async fn poll_call(&self, call: &mut OpenCall) -> Result<ResultBatch> {
        loop {
            match self.send_call(call).await? {
                Response::Jobs(JobResponse::Results(results, _)) if results.len() == 1 => {
                    return ResultBatch::unpack_from(&mut results.into_iter().map(|result| (result, None)).collect());
                }
                Response::Jobs(JobResponse::CallPending { searched_indexes, history }) => {
                    (call.request.searched_indexes, call.request.history) = (Some(searched_indexes), history)
                }
                _ => return Err(ClientError::unexpected_response("the result of a call")),
            }
        }
    }

    /// Sends the request of `call`, and again with the definition if its home lacks the job, or later if the job is overloaded.
    async fn send_call(&self, call: &mut OpenCall) -> Result<Response> {
        let mut has_warned = false;
        loop {
            call.request.start_timeout = call.get_remaining_start_timeout();
            let OpenCall { job_id, job, home, request, definition, reports_overload, .. } = call;
            let response = self.send_request(*home, ShardRequest::Jobs(JobRequest::Call(request.clone()))).await;
            if !*reports_overload && matches!(response, Err(ClientError::Refused(RequestError::JobOverloaded))) {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("job {job_id} takes no new call while its calls wait more than 1 s; trying again");
                }
                let delay = OVERLOAD_RETRY_DELAY.mul_f64(Random.random_range(0.5..1.5));
                sleep(call.get_remaining_start_timeout().map_or(delay, |timeout| timeout.min(delay))).await;
                continue;
            }
            match self.explain_closed_job(job_id, response).await? {
                Response::Jobs(JobResponse::UnknownJob { history })
                    if request.definition.is_none() || request.history != history =>
                {
                    if history.is_some() {
                        Box::pin(self.get_numbered_job(job_id, *job)).await?;
                    }
                    (request.definition, request.searched_indexes) = (Some(definition.clone()), None);
                    request.history = history;
                }
                response => return Ok(response),
            }
        }
    }

    async fn open_target(&self, options: &CallOptions) -> Result<Target> {
        let CallOptions { job_id, source, definition, submitter, priority, .. } = options.clone();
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
        if job.combines {
            let message = format!("job {job_id} has run with --combine, so it would not keep the value of a call");
            return Err(ClientError::InvalidArgument(message));
        }
        if !job.is_abandoned() {
            if !job.accepts_calls {
                self.update_job(&job_id, JobEvent::AcceptCalls).await?;
            }
            self.prepare_schedule(&job, priority).await?;
        }
        let Some(definition) = self.find_definition(job.number).await? else {
            self.refuse_new_deletion(&job).await?;
            return Err(RequestError::JobNotFound(job_id).into());
        };
        Ok(Target {
            job: job.number,
            definition,
            next_confirmation: Mutex::new(Instant::now() + CONFIRMATION_INTERVAL),
        })
    }
}
