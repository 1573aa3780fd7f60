//! Existing jobs: `/v1/jobs` and `/v1/retention`.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, Request, State};
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use meshvm_client::{
    JobFilter, JobList, JobProfile, JobStatus, OutputFormat, ProgramTrace, ResultGroups, Retention, TableKind,
    parse_variant,
};
use meshvm_protocol::{JobSource, Priority};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::ApiState;
use crate::download::Download;
use crate::error::ApiError;
use crate::json_body::process_body;
use crate::query::parse_arguments;

pub(crate) type JobId = Result<Path<String>, PathRejection>;
type Parameters = Result<Query<Vec<(String, String)>>, QueryRejection>;

#[derive(clap::Args)]
struct DeletionQuery {
    #[command(flatten)]
    filter: JobFilter,
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
struct UndoQuery {
    #[arg(long)]
    dry_run: bool,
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

pub(crate) async fn list_jobs(State(api): ApiState, query: Parameters) -> Result<Json<JobList>, ApiError> {
    let query = parse_arguments(query?.0).map_err(ApiError::invalid)?;
    Ok(Json(api.get_client().await?.list_jobs(&query).await?))
}

pub(crate) async fn delete_old_jobs(State(api): ApiState, query: Parameters) -> Result<Json<Value>, ApiError> {
    let DeletionQuery { filter, dry_run } = parse_arguments(query?.0).map_err(ApiError::invalid)?;
    let client = api.get_client().await?;
    let jobs = client.list_expired_jobs(&filter).await?;
    let ids = client.delete_expired_jobs(jobs, dry_run).await?;
    Ok(Json(json!({"deleted": ids, "is_dry_run": dry_run})))
}

pub(crate) async fn get_retention(State(api): ApiState) -> Result<Json<Retention>, ApiError> {
    Ok(Json(api.get_client().await?.get_retention().await?))
}

pub(crate) async fn set_retention(State(api): ApiState, request: Request) -> Result<Json<Retention>, ApiError> {
    let (retention, _) =
        process_body(&api, request, |body| serde_json::from_slice(body).map_err(ApiError::invalid)).await?;
    Ok(Json(api.get_client().await?.set_retention(retention).await?))
}

pub(crate) async fn get_job_source(State(api): ApiState, id: JobId) -> Result<Json<JobSource>, ApiError> {
    Ok(Json(api.get_client().await?.get_job_source(&id?).await?))
}

pub(crate) async fn profile_job(State(api): ApiState, id: JobId) -> Result<Json<JobProfile>, ApiError> {
    Ok(Json(api.get_client().await?.profile_job(&id?).await?))
}

pub(crate) async fn list_running_programs(State(api): ApiState, id: JobId) -> Result<Json<Value>, ApiError> {
    Ok(Json(json!({"programs": api.get_client().await?.list_running_programs(&id?).await?})))
}

pub(crate) async fn group_results(State(api): ApiState, id: JobId) -> Result<Json<ResultGroups>, ApiError> {
    let (client, _permit) = api.create_stream_client().await?;
    Ok(Json(client.group_results(&id?).await?))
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

pub(crate) async fn pause_job(State(api): ApiState, id: JobId) -> Result<Json<JobStatus>, ApiError> {
    Ok(Json(api.get_client().await?.pause_job(&id?).await?))
}

pub(crate) async fn resume_job(State(api): ApiState, id: JobId) -> Result<Json<JobStatus>, ApiError> {
    Ok(Json(api.get_client().await?.resume_job(&id?).await?))
}

pub(crate) async fn set_priority(
    State(api): ApiState,
    id: JobId,
    request: Request,
) -> Result<Json<JobStatus>, ApiError> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct PriorityRequest {
        priority: Priority,
    }
    let (PriorityRequest { priority }, _) =
        process_body(&api, request, |body| serde_json::from_slice(body).map_err(ApiError::invalid)).await?;
    Ok(Json(api.get_client().await?.set_job_priority(&id?, priority).await?))
}

pub(crate) async fn delete_job(State(api): ApiState, id: JobId) -> Result<Json<Value>, ApiError> {
    let Path(id) = id?;
    api.get_client().await?.delete_job(&id).await?;
    Ok(Json(json!({"deleted": id})))
}

pub(crate) async fn read_changes(download: Download, id: JobId) -> Result<Response, ApiError> {
    let blocks = download.client.read_changes(&id?).await?.into_stream();
    download.stream_json_lines(blocks).await
}

pub(crate) fn is_undo_dry_run(uri: &axum::http::Uri) -> bool {
    let parse_query = |query: Parameters| parse_arguments(query.ok()?.0).ok();
    uri.path().ends_with("/undo") && matches!(parse_query(Query::try_from_uri(uri)), Some(UndoQuery { dry_run: true }))
}

/// Streams the conflicts, and then the summary.
pub(crate) async fn undo_job(
    State(api): ApiState,
    download: Download,
    id: JobId,
    query: Parameters,
) -> Result<Response, ApiError> {
    let UndoQuery { dry_run } = parse_arguments(query?.0).map_err(ApiError::invalid)?;
    // A limited read-ahead would also limit the shards that revert at a time.
    let client = if dry_run { download.client.clone() } else { api.get_client().await? };
    let undo = client.start_undo(&id?, dry_run).await?;
    let blocks = stream::try_unfold(Some(undo), async |undo| {
        let Some(mut undo) = undo else { return Ok(None) };
        Ok(Some(match undo.next_conflicts().await? {
            Some(lines) => (lines, Some(undo)),
            None => (format!("{}\n", json!(undo.get_summary())).into_bytes(), None),
        }))
    });
    download.stream_json_lines(blocks).await
}

pub(crate) async fn read_results(
    download: Result<Download, ApiError>,
    id: JobId,
    query: Result<Query<ResultsQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    let Query(ResultsQuery { status, format }) = query?;
    let statuses = status.split_terminator(',').map(parse_variant).collect::<Result<Vec<_>, _>>()?;
    let download = download?;
    let results = download.client.open_results(&id?).await?;
    let headers = [
        ("meshvm-program-count", results.program_count.to_string()),
        ("meshvm-unknown-count", results.unknown_count.to_string()),
        ("meshvm-launch-complete", results.interruption.is_none().to_string()),
    ];
    let blocks = stream::try_unfold((results, statuses), async |(mut results, statuses)| {
        Ok(results.next_batch().await?.map(|batch| (batch.select_lines(&statuses), (results, statuses))))
    });
    Ok((headers, download.stream_rows(format, TableKind::Results, Vec::new(), blocks).await?).into_response())
}
