//! `/v1/tokens`.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Request, State};
use meshvm_client::{AccessRole, TokenChange, TokenList};
use serde::Deserialize;

use crate::ApiState;
use crate::error::ApiError;
use crate::json_body::process_body;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CreationRequest {
    name: String,
    role: AccessRole,
}

pub(crate) async fn list_tokens(State(api): ApiState) -> Result<Json<TokenList>, ApiError> {
    Ok(Json(api.get_client().await?.list_tokens().await?))
}

pub(crate) async fn create_token(State(api): ApiState, request: Request) -> Result<Json<TokenChange>, ApiError> {
    let parse_body = |body: &[u8]| serde_json::from_slice(body).map_err(ApiError::invalid);
    let (CreationRequest { name, role }, _) = process_body(&api, request, parse_body).await?;
    Ok(Json(api.get_client().await?.create_token(name, role).await?))
}

pub(crate) async fn revoke_token(
    State(api): ApiState,
    name: Result<Path<String>, PathRejection>,
) -> Result<Json<TokenChange>, ApiError> {
    Ok(Json(api.get_client().await?.revoke_token(name?.0).await?))
}
