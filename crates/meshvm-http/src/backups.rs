//! `/v1/backups` and `/v1/restores`.

use std::num::NonZeroUsize;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use meshvm_client::{RestorePlan, RestorePointList, StorageUrl};
use serde::Deserialize;

use crate::ApiState;
use crate::bulk::{StartResponse, follow_operation, parse_body};
use crate::error::ApiError;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BackupRequest {
    url: StorageUrl,
    operation_id: Option<String>,
    #[serde(default)]
    detach: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RestoreRequest {
    url: StorageUrl,
    at: Option<String>,
    #[serde(default)]
    overwrite: bool,
    operation_id: Option<String>,
    #[serde(default)]
    detach: bool,
}

#[derive(Deserialize)]
pub(crate) struct ListQuery {
    url: StorageUrl,
}

#[derive(Deserialize)]
pub(crate) struct PruneQuery {
    url: StorageUrl,
    keep: NonZeroUsize,
    operation_id: Option<String>,
    #[serde(default)]
    detach: bool,
}

pub(crate) async fn start_backup(State(api): ApiState, request: Request) -> StartResponse {
    let BackupRequest { url, operation_id, detach } = parse_body(&api, request).await?;
    let client = api.get_client().await?;
    follow_operation(&client, client.start_url_backup(url, operation_id).await?, detach).await
}

pub(crate) async fn list_restore_points(
    State(api): ApiState,
    query: Result<Query<ListQuery>, QueryRejection>,
) -> Result<Json<RestorePointList>, ApiError> {
    let url = query?.0.url;
    Ok(Json(api.get_client().await?.list_restore_points(url).await?))
}

pub(crate) async fn start_prune(
    State(api): ApiState,
    query: Result<Query<PruneQuery>, QueryRejection>,
) -> StartResponse {
    let PruneQuery { url, keep, operation_id, detach } = query?.0;
    let client = api.get_client().await?;
    follow_operation(&client, client.start_backup_prune(url, keep, operation_id).await?, detach).await
}

pub(crate) async fn start_restore(State(api): ApiState, request: Request) -> StartResponse {
    let RestoreRequest { url, at, overwrite, operation_id, detach } = parse_body(&api, request).await?;
    let (client, plan) = (api.get_client().await?, RestorePlan { restore_point: at, may_overwrite: overwrite });
    follow_operation(&client, client.start_url_restore(url, &plan, operation_id).await?, detach).await
}
