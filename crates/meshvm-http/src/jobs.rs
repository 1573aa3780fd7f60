//! `/v1/check` and `/v1/jobs`.

use std::num::NonZeroU32;

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{FromRequest, Path, Query, Request, State};
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use meshvm_client::{Inputs, JobStatus, OutputFormat, ProgramTrace, RunOptions, TableKind, parse_variant};
use meshvm_compiler::{Modules, compile_with_modules};
use meshvm_protocol::{Budget, JobDefinition, Placement};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::download::stream_rows;
use crate::error::ApiError;
use crate::{Api, ApiState};

type JobId = Result<Path<String>, PathRejection>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CheckRequest {
    source: String,
    #[serde(default)]
    modules: Modules,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LaunchRequest<'a> {
    source: String,
    #[serde(default)]
    modules: Modules,
    #[serde(borrow)]
    inputs: Vec<InputRow<'a>>,
    /// Required, because a caller whose response is lost could not otherwise repeat the request safely.
    job_id: String,
    gas: Option<u64>,
    max_hops: Option<u32>,
    max_attempts: Option<NonZeroU32>,
    #[serde(default)]
    placement: Placement,
    rate: Option<NonZeroU32>,
}

#[derive(Deserialize)]
struct InputRow<'a> {
    id: String,
    #[serde(borrow)]
    input: &'a RawValue,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ResultsQuery {
    #[serde(default)]
    status: String,
    #[serde(default)]
    format: OutputFormat,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TraceQuery {
    program: String,
}

/// Reads a JSON body of any content type and passes it to the CPU-bound `process`, as one of the admitted uploads.
async fn process_body<T: Send + 'static>(
    api: &Api,
    request: Request,
    process: fn(&[u8]) -> Result<T, ApiError>,
) -> Result<(T, tokio::sync::SemaphorePermit<'_>), ApiError> {
    let permit = api.admit_upload().await;
    let body = Bytes::from_request(request, &()).await?;
    Ok((tokio::task::spawn_blocking(move || process(&body)).await.map_err(ApiError::internal)??, permit))
}

pub(crate) async fn check_program(State(api): ApiState, request: Request) -> Result<Json<Value>, ApiError> {
    let compile_body = |body: &[u8]| {
        let request: CheckRequest = serde_json::from_slice(body).map_err(ApiError::invalid)?;
        Ok(compile_with_modules(&request.source, &request.modules)?)
    };
    let (module, _) = process_body(&api, request, compile_body).await?;
    Ok(Json(json!({"module_bytes": module.len()})))
}

pub(crate) async fn launch_job(State(api): ApiState, request: Request) -> Result<Json<Value>, ApiError> {
    let ((definition, inputs, options), _permit) = process_body(&api, request, prepare_run).await?;
    let run = api.get_client().await?.start_run(definition, inputs, options).await?;
    let job_id = run.job.name.clone();
    let summary = run.finish().await.map_err(|error| ApiError::from(error).with_field("job_id", job_id.clone()))?;
    Ok(Json(json!({"job_id": job_id, "program_count": summary.program_count, "new_count": summary.new_count})))
}

fn prepare_run(body: &[u8]) -> Result<(JobDefinition, Inputs, RunOptions), ApiError> {
    let LaunchRequest { source, modules, inputs, job_id, gas, max_hops, max_attempts, placement, rate } =
        serde_json::from_slice(body).map_err(ApiError::invalid)?;
    let defaults = Budget::default();
    let budget = Budget { gas: gas.unwrap_or(defaults.gas), hops: max_hops.unwrap_or(defaults.hops) };
    let definition =
        JobDefinition { module: compile_with_modules(&source, &modules)?.into(), budget, placement, max_attempts };
    let inputs = Inputs::from_json(inputs.into_iter().map(|row| (row.id, row.input.get())))?;
    Ok((definition, inputs, RunOptions { job_id: Some(job_id), is_detached: true, rate, ..Default::default() }))
}

pub(crate) async fn list_jobs(State(api): ApiState) -> Result<Json<Value>, ApiError> {
    Ok(Json(json!({"jobs": api.get_client().await?.list_jobs().await?})))
}

pub(crate) async fn get_job_status(State(api): ApiState, id: JobId) -> Result<Json<JobStatus>, ApiError> {
    Ok(Json(api.get_client().await?.get_job_status(&id?).await?))
}

pub(crate) async fn trace_program(
    State(api): ApiState,
    id: JobId,
    query: Result<Query<TraceQuery>, QueryRejection>,
) -> Result<Json<ProgramTrace>, ApiError> {
    let (id, query) = (id?, query?);
    Ok(Json(api.get_client().await?.trace_program(&id, &query.program).await?))
}

pub(crate) async fn cancel_job(State(api): ApiState, id: JobId) -> Result<Json<JobStatus>, ApiError> {
    Ok(Json(api.get_client().await?.cancel_job(&id?).await?))
}

pub(crate) async fn delete_job(State(api): ApiState, id: JobId) -> Result<Json<Value>, ApiError> {
    let Path(id) = id?;
    api.get_client().await?.delete_job(&id).await?;
    Ok(Json(json!({"deleted": id})))
}

pub(crate) async fn read_results(
    State(api): ApiState,
    id: JobId,
    query: Result<Query<ResultsQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    let Query(ResultsQuery { status, format }) = query?;
    let statuses = status.split_terminator(',').map(parse_variant).collect::<Result<Vec<_>, _>>()?;
    let results = api.get_client().await?.open_results(&id?).await?;
    let headers = [
        ("meshvm-program-count", results.program_count.to_string()),
        ("meshvm-unknown-count", results.unknown_count.to_string()),
        ("meshvm-launch-complete", results.is_launch_complete.to_string()),
    ];
    let blocks = stream::try_unfold((results, statuses), async |(mut results, statuses)| {
        Ok(results.next_batch().await?.map(|batch| (batch.select_lines(&statuses), (results, statuses))))
    });
    Ok((headers, stream_rows(format, TableKind::Results, blocks)).into_response())
}
