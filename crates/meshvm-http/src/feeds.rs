//! `/v1/feeds`.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, Request, State};
use axum::response::Response;
use meshvm_client::{DEFAULT_FEED_RETENTION, FeedDeletion, FeedList, FeedListing, FeedReadOptions, parse_duration};
use meshvm_protocol::FeedDefinition;
use serde::Deserialize;

use crate::ApiState;
use crate::bulk::parse_body;
use crate::download::Download;
use crate::error::ApiError;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewFeed {
    name: String,
    partitions: Option<String>,
    retention: Option<String>,
    #[serde(default)]
    snapshot: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ReadParameters {
    after: Option<String>,
    #[serde(default)]
    follow: bool,
    part: Option<String>,
}

pub(crate) async fn create_feed(State(api): ApiState, request: Request) -> Result<Json<FeedListing>, ApiError> {
    let NewFeed { name, partitions, retention, snapshot } = parse_body(&api, request).await?;
    let retention = parse_duration(retention.as_deref().unwrap_or(DEFAULT_FEED_RETENTION))?;
    let definition =
        FeedDefinition { name, partition_prefix: partitions.unwrap_or_default(), retention, has_snapshot: snapshot };
    Ok(Json(api.get_client().await?.create_feed(definition).await?))
}

pub(crate) async fn list_feeds(State(api): ApiState) -> Result<Json<FeedList>, ApiError> {
    Ok(Json(api.get_client().await?.list_feeds().await?))
}

pub(crate) async fn delete_feed(
    State(api): ApiState,
    name: Result<Path<String>, PathRejection>,
) -> Result<Json<FeedDeletion>, ApiError> {
    Ok(Json(api.get_client().await?.delete_feed(name?.0).await?))
}

pub(crate) async fn read_feed(
    download: Download,
    name: Result<Path<String>, PathRejection>,
    query: Result<Query<ReadParameters>, QueryRejection>,
) -> Result<Response, ApiError> {
    stream_changes(download, &name?.0, query?.0).await
}

/// For a cursor that exceeds a proxy's limit on URLs.
pub(crate) async fn read_feed_with_body(
    State(api): ApiState,
    download: Result<Download, ApiError>,
    name: Result<Path<String>, PathRejection>,
    request: Request,
) -> Result<Response, ApiError> {
    let parameters = parse_body(&api, request).await?;
    stream_changes(download?, &name?.0, parameters).await
}

async fn stream_changes(mut download: Download, name: &str, parameters: ReadParameters) -> Result<Response, ApiError> {
    let ReadParameters { after, follow, part } = parameters;
    let part = part.as_deref().map(str::parse).transpose().map_err(ApiError::invalid)?;
    if follow {
        download.disable_read_ahead();
    }
    let blocks = download.client.read_feed(name, FeedReadOptions { after, follow, part }).await?;
    download.stream_json_lines(blocks.into_stream()).await
}
