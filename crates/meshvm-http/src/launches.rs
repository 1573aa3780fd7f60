//! The requests that compile or launch programs: `/v1/check`, `POST /v1/jobs`, retries and `/v1/call`.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;

use axum::Json;
use axum::extract::{Path, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use meshvm_client::{
    CallOptions, CsvOptions, DefinitionArguments, FileOptions, Inputs, JobRetry, JobRun, MissingResults, RetryOptions,
    RunOptions, StorageUrl, parse_start_timeout,
};
use meshvm_compiler::{Modules, collect_modules};
use meshvm_protocol::{JobSource, Placement, Priority};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::ApiState;
use crate::access::get_token_name;
use crate::error::ApiError;
use crate::jobs::JobId;
use crate::json_body::{UNCHARGED_BYTES_MAX, process_body, run_parser};

/// A call with a longer body is parsed on a blocking thread.
const SMALL_CALL_BYTES_MAX: usize = 64 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CheckRequest {
    source: String,
    #[serde(default)]
    modules: Modules,
}

/// Adds the members that define a job to a request. serde cannot refuse unknown members beside flattened ones.
macro_rules! define_job_request {
    (struct $name:ident<'a> { $($fields:tt)* }) => {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct $name<'a> {
            #[serde(default)]
            modules: Modules,
            #[serde(borrow)]
            parameters: Option<&'a RawValue>,
            gas: Option<u64>,
            max_hops: Option<u32>,
            max_attempts: Option<NonZeroU32>,
            placement: Option<Placement>,
            $($fields)*
        }

        impl $name<'_> {
            fn get_definition(&self) -> DefinitionArguments {
                let Self { gas, max_hops, max_attempts, placement, .. } = *self;
                let parameters = self.parameters.map(|json| json.get().to_owned());
                DefinitionArguments { parameters, parameters_file: None, gas, max_hops, max_attempts, placement }
            }
        }
    };
}

define_job_request! {
    struct LaunchRequest<'a> {
        source: String,
        #[serde(borrow)]
        inputs: Option<Vec<InputRow<'a>>>,
        partitions: Option<String>,
        inputs_url: Option<String>,
        id_column: Option<String>,
        inputs_from: Option<String>,
        #[serde(default)]
        allow_empty: bool,
        #[serde(default)]
        add_programs: bool,
        #[serde(default)]
        combine: bool,
        retry_failed: Option<String>,
        #[serde(default)]
        repeat_writes: bool,
        /// Required, because a caller whose response is lost could not otherwise repeat the request safely.
        job_id: String,
        rate: Option<NonZeroU32>,
        priority: Option<Priority>,
    }
}

define_job_request! {
    struct RetryRequest<'a> {
        source: Option<String>,
        #[serde(default)]
        repeat_writes: bool,
        retry_number: Option<NonZeroUsize>,
        rate: Option<NonZeroU32>,
    }
}

define_job_request! {
    struct CallRequest<'a> {
        job_id: String,
        source: Option<String>,
        id: String,
        #[serde(borrow)]
        input: &'a RawValue,
        start_timeout: Option<f64>,
        priority: Option<Priority>,
    }
}

#[derive(Deserialize)]
struct InputRow<'a> {
    id: String,
    #[serde(borrow)]
    input: &'a RawValue,
}

enum InputSource {
    Request(Inputs),
    Results(String),
    Retained(String),
    Url(StorageUrl, Box<FileOptions>),
}

/// Leaves out the modules that `source` does not import.
fn create_source(source: String, modules: &Modules) -> JobSource {
    JobSource { modules: collect_modules(&source, |path| modules.get(path).cloned()), source, ..Default::default() }
}

pub(crate) async fn check_program(State(api): ApiState, request: Request) -> Result<Json<Value>, ApiError> {
    let parse_check = |body: &[u8]| serde_json::from_slice(body).map_err(ApiError::invalid);
    let (CheckRequest { source, modules }, _permit) = process_body(&api, request, parse_check).await?;
    let source = JobSource { source, modules, ..Default::default() };
    let (definition, _) = DefinitionArguments::default().compile_job(source, None).await?;
    Ok(Json(json!({"module_bytes": definition.module.len()})))
}

pub(crate) async fn launch_job(State(api): ApiState, request: Request) -> Result<Json<Value>, ApiError> {
    let submitter = get_token_name(&request);
    let (body, body_permit) = api.json_bodies.read_body(request.into_body()).await?;
    let (mut id_permit, mut spool_directory) = (None, None);
    if body.len() > UNCHARGED_BYTES_MAX {
        id_permit = api.launch_bytes.clone().acquire_many_owned(body.len() as u32).await.ok();
        spool_directory = Some(api.metric_sources.data_directory.clone());
    }
    let parse_body = move |body: &[u8]| Ok((parse_launch(body, spool_directory)?, id_permit));
    let ((source, (arguments, combines), input_source, options), id_permit) =
        run_parser(&api, body, parse_body).await?;
    // The other sources have no ids in memory, and may wait for a job.
    let id_permit = id_permit.filter(|_| matches!(input_source, InputSource::Request(_)));
    let (definition, source) = arguments.compile_run(source, None, combines).await?;
    let client = &api.get_client().await?;
    let inputs = match input_source {
        InputSource::Request(inputs) => inputs,
        InputSource::Results(job_id) => client.read_result_inputs(&job_id, options.allows_empty).await?,
        InputSource::Url(url, options) => client.check_url_inputs(url, *options).await?,
        InputSource::Retained(job_id) => Inputs::from_retained(&client.get_job(&job_id).await?),
    };
    // With a rate, the launch may take any time.
    let body_permit = options.rate.is_none().then_some(body_permit);
    let run = client.start_run(definition, inputs, RunOptions { source: Some(source), submitter, ..options }).await?;
    drop(id_permit);
    let response = finish_launch(run).await;
    drop(body_permit);
    response
}

/// With whether the job has a combiner.
type RunDefinition = (DefinitionArguments, bool);

/// With `spool_directory`, the inputs are kept in a file there.
fn parse_launch(
    body: &[u8],
    spool_directory: Option<PathBuf>,
) -> Result<(JobSource, RunDefinition, InputSource, RunOptions), ApiError> {
    let request: LaunchRequest<'_> = serde_json::from_slice(body).map_err(ApiError::invalid)?;
    let arguments = (request.get_definition(), request.combine);
    if request.id_column.is_some() && request.inputs_url.is_none() {
        return Err(ApiError::invalid("id_column requires inputs_url"));
    }
    let input_source = match (
        request.inputs,
        request.partitions,
        request.inputs_from.clone(),
        request.retry_failed.clone(),
        request.inputs_url,
    ) {
        (None, None, None, None, Some(url)) => {
            let csv = CsvOptions { id_column: request.id_column, ..Default::default() };
            InputSource::Url(url.parse().map_err(ApiError::invalid)?, FileOptions { csv, ..Default::default() }.into())
        }
        (Some(rows), None, None, None, None) => {
            let rows = rows.into_iter().map(|row| (row.id, row.input.get()));
            InputSource::Request(match spool_directory {
                Some(directory) => Inputs::spool_json(rows, &directory)?,
                None => Inputs::from_json(rows)?,
            })
        }
        (None, Some(prefix), None, None, None) => InputSource::Request(Inputs::from_partitions(prefix)),
        (None, None, Some(job_id), None, None) => InputSource::Results(job_id),
        (None, None, None, Some(job_id), None) => InputSource::Retained(job_id),
        _ => {
            return Err(ApiError::invalid(
                "exactly one of inputs, inputs_url, partitions, inputs_from and retry_failed is required",
            ));
        }
    };
    let options = RunOptions {
        job_id: Some(request.job_id),
        allows_empty: request.allow_empty,
        may_add_programs: request.add_programs,
        input_job: request.inputs_from,
        retry: request.retry_failed.map(|job_id| RetryOptions { job_id, may_repeat_writes: request.repeat_writes }),
        is_detached: true,
        rate: request.rate,
        priority: request.priority,
        ..Default::default()
    };
    Ok((create_source(request.source, &request.modules), arguments, input_source, options))
}

async fn finish_launch(run: JobRun) -> Result<Json<Value>, ApiError> {
    let job_id = run.get_job_id().to_owned();
    let summary = run.finish().await.map_err(|error| ApiError::from(error).with_field("job_id", job_id.clone()))?;
    refuse_interrupted_job(summary.missing_results, &job_id)?;
    Ok(describe_launch(&job_id, summary.program_count, summary.new_count, summary.unknown_count))
}

/// A retry cannot launch the programs that an interrupted request has left out, because their inputs are not stored.
fn refuse_interrupted_job(missing: MissingResults, job_id: &str) -> Result<(), ApiError> {
    let cause = MissingResults { abandoned_count: 0, ..missing }.describe_cause(job_id);
    cause.map_or(Ok(()), |cause| {
        Err(ApiError::new(StatusCode::CONFLICT, "conflict", cause).with_field("job_id", job_id))
    })
}

fn describe_launch(job_id: &str, program_count: u64, new_count: u64, unknown_count: u64) -> Json<Value> {
    let mut body = json!({"job_id": job_id, "program_count": program_count, "new_count": new_count});
    if unknown_count > 0 {
        body["unknown_count"] = unknown_count.into();
    }
    Json(body)
}

pub(crate) async fn retry_job(State(api): ApiState, id: JobId, request: Request) -> Result<Json<Value>, ApiError> {
    let submitter = get_token_name(&request);
    let parse_retry = |body: &[u8]| {
        let request: RetryRequest<'_> =
            serde_json::from_slice(if body.is_empty() { b"{}" } else { body }).map_err(ApiError::invalid)?;
        if request.source.is_none() && !request.modules.is_empty() {
            return Err(ApiError::invalid("modules requires source"));
        }
        Ok(JobRetry {
            definition: request.get_definition(),
            source: request.source.map(|source| create_source(source, &request.modules)),
            may_repeat_writes: request.repeat_writes,
            number: request.retry_number,
            options: RunOptions { is_detached: true, rate: request.rate, ..Default::default() },
            ..Default::default()
        })
    };
    let Path(job_id) = id?;
    let (retry, _permit) = process_body(&api, request, parse_retry).await?;
    let client = &api.get_client().await?;
    let options = RunOptions { submitter, ..retry.options };
    match client.plan_retry(&JobRetry { job_id: job_id.clone(), options, ..retry }).await? {
        Some(plan) => finish_launch(client.start_run(plan.definition, plan.inputs, plan.options).await?).await,
        None => {
            let missing = client.find_missing_results(&job_id).await?;
            refuse_interrupted_job(missing, &job_id).map(|()| describe_launch(&job_id, 0, 0, missing.abandoned_count))
        }
    }
}

pub(crate) async fn call_program(State(api): ApiState, request: Request) -> Result<Response, ApiError> {
    let submitter = get_token_name(&request);
    let parse_call = |body: &[u8]| {
        let request: CallRequest<'_> = serde_json::from_slice(body).map_err(ApiError::invalid)?;
        let definition = request.get_definition();
        let source = request.source.map(|source| JobSource { source, modules: request.modules, ..Default::default() });
        let start_timeout =
            request.start_timeout.map(|seconds| parse_start_timeout(&seconds.to_string())).transpose()?;
        let CallRequest { job_id, priority, .. } = request;
        let options = CallOptions { job_id, source, definition, start_timeout, priority, ..Default::default() };
        Ok((options, request.id, request.input.to_owned()))
    };
    let (body, upload_permit) = api.json_bodies.read_body(request.into_body()).await?;
    let (options, id, input) = if body.len() <= SMALL_CALL_BYTES_MAX {
        parse_call(&{ body })?
    } else {
        run_parser(&api, body, parse_call).await?
    };
    let options = CallOptions { submitter, reports_overload: true, ..options };
    let client = api.get_client().await?;
    let call = client.begin_call(&options, id, input.get().as_bytes()).await?;
    drop((options, input, upload_permit));
    let result = call.await?;
    Ok(([(CONTENT_TYPE, "application/json")], result.json_lines).into_response())
}
