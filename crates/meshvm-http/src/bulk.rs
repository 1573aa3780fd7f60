//! `/v1/locations`, `/v1/operations`, and the requests that start an operation.

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, Request, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use meshvm_client::{
    Client, ExportPlan, ImportArguments, Location, LocationList, OperationArguments, OperationList, OperationStatus,
    PartFormat, Session, StorageUrl,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::error::ApiError;
use crate::json_body::process_body;
use crate::query::parse_arguments;
use crate::{Api, ApiState};

const DEFAULT_LIST_LIMIT: usize = 100;

type Name = Result<Path<String>, PathRejection>;
pub(crate) type StartResponse = Result<(StatusCode, Json<OperationStatus>), ApiError>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LocationRequest {
    name: String,
    url: StorageUrl,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ExportRequest {
    url: StorageUrl,
    format: Option<PartFormat>,
    #[serde(default)]
    partitions: String,
    schema: Option<Value>,
    operation_id: Option<String>,
    #[serde(default)]
    detach: bool,
}

#[derive(clap::Args)]
struct ImportQuery {
    #[arg(long)]
    url: StorageUrl,
    #[command(flatten)]
    operation: OperationArguments,
    #[command(flatten)]
    import: ImportArguments,
}

#[derive(Deserialize)]
pub(crate) struct ListQuery {
    limit: Option<usize>,
}

pub(crate) async fn parse_body<T: DeserializeOwned + Send + 'static>(
    api: &Api,
    request: Request,
) -> Result<T, ApiError> {
    Ok(process_body(api, request, |body| serde_json::from_slice(body).map_err(ApiError::invalid)).await?.0)
}

/// Waits for the operation that a request has started, unless it is detached.
pub(crate) async fn follow_operation(client: &Client, started: OperationStatus, is_detached: bool) -> StartResponse {
    let status = client.follow_operation(started, is_detached).await?;
    Ok((if status.has_ended() { StatusCode::OK } else { StatusCode::ACCEPTED }, Json(status)))
}

pub(crate) async fn list_locations(State(api): ApiState) -> Result<Json<LocationList>, ApiError> {
    Ok(Json(api.get_client().await?.list_locations().await?))
}

pub(crate) async fn add_location(State(api): ApiState, request: Request) -> Result<Json<Location>, ApiError> {
    let LocationRequest { name, url } = parse_body(&api, request).await?;
    Ok(Json(api.get_client().await?.add_location(name, url).await?))
}

pub(crate) async fn remove_location(State(api): ApiState, name: Name) -> Result<Json<Location>, ApiError> {
    Ok(Json(api.get_client().await?.remove_location(name?.0).await?))
}

pub(crate) async fn start_export(State(api): ApiState, request: Request) -> StartResponse {
    let ExportRequest { url, format, partitions, schema, operation_id, detach } = parse_body(&api, request).await?;
    let format = PartFormat::choose(format, &url.get_path()).map_err(ApiError::invalid)?;
    let (client, plan) = (api.get_client().await?, ExportPlan { format, partition_prefix: partitions, schema });
    follow_operation(&client, client.start_url_export(url, &plan, operation_id).await?, detach).await
}

pub(crate) async fn start_import(
    State(api): ApiState,
    query: Result<Query<Vec<(String, String)>>, QueryRejection>,
) -> StartResponse {
    let ImportQuery { url, operation, import } = parse_arguments(query?.0).map_err(ApiError::invalid)?;
    let client = api.get_client().await?;
    let started = client.start_url_import(url, import.into_options(), operation.operation_id).await?;
    follow_operation(&client, started, operation.detach).await
}

pub(crate) async fn list_operations(
    State(api): ApiState,
    query: Result<Query<ListQuery>, QueryRejection>,
) -> Result<Json<OperationList>, ApiError> {
    let limit = query?.limit.unwrap_or(DEFAULT_LIST_LIMIT);
    Ok(Json(api.get_client().await?.list_operations(limit).await?))
}

pub(crate) async fn get_operation_status(State(api): ApiState, id: Name) -> Result<Json<OperationStatus>, ApiError> {
    Ok(Json(api.get_client().await?.get_operation_status(&id?.0).await?))
}

/// The required role depends on the kind of the operation.
pub(crate) async fn cancel_operation(
    State(api): ApiState,
    session: Option<Extension<Session>>,
    id: Name,
) -> Result<Json<OperationStatus>, ApiError> {
    let (client, id) = (api.get_client().await?, id?.0);
    let role = client.get_operation_status(&id).await?.kind.get_required_role();
    let permission = session.map_or(Ok(()), |session| session.check_role(role));
    permission.map_err(|message| ApiError::new(StatusCode::FORBIDDEN, "forbidden", message))?;
    Ok(Json(client.cancel_operation_and_wait(&id).await?))
}
