//! `/v1/record` and `/v1/records`.

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use meshvm_client::{FileFormat, ImportArguments, ImportProgress, ImportSummary, OutputFormat, Source, TableKind};
use serde::Deserialize;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::ApiState;
use crate::download::stream_rows;
use crate::error::ApiError;
use crate::query::parse_arguments;
use crate::upload::{PermitSlot, admit_body};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct GetQuery {
    partition: String,
    key: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ScanQuery {
    partition: Option<String>,
    partitions: Option<String>,
    prefix: Option<String>,
    start_after: Option<String>,
    limit: Option<u64>,
    #[serde(default)]
    format: OutputFormat,
}

pub(crate) async fn get_record(
    State(api): ApiState,
    query: Result<Query<GetQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    let Query(GetQuery { partition, key }) = query?;
    let value = api.get_client().await?.get_record(&partition, &key).await?.ok_or_else(|| {
        ApiError::new(StatusCode::NOT_FOUND, "not_found", format!("partition {partition:?} has no key {key:?}"))
    })?;
    Ok(([(CONTENT_TYPE, "application/json")], value).into_response())
}

pub(crate) async fn read_records(
    State(api): ApiState,
    query: Result<Query<ScanQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    let download = api.begin_download().await?;
    let client = &download.client;
    let Query(query @ ScanQuery { format, .. }) = query?;
    let mut blocks = match query {
        ScanQuery { partition: Some(_), partitions: Some(_), .. } => {
            return Err(ApiError::invalid("the parameters partition and partitions exclude each other"));
        }
        ScanQuery { partition: Some(partition), partitions: None, prefix, start_after, limit, .. } => {
            client.scan_records(&partition, &prefix.unwrap_or_default(), start_after.as_deref(), limit)
        }
        ScanQuery { partitions, prefix: None, start_after: None, limit: None, .. } => {
            client.export_records(&partitions.unwrap_or_default())
        }
        _ => return Err(ApiError::invalid("prefix, start_after and limit require the parameter partition")),
    };
    // Waiting for the first block lets an early failure set the status code.
    let first_block = stream::iter(blocks.next().await?.map(Ok));
    Ok(stream_rows(download, format, TableKind::Records, first_block.chain(blocks.into_stream())))
}

pub(crate) async fn import_records(
    State(api): ApiState,
    query: Result<Query<Vec<(String, String)>>, QueryRejection>,
    request: Request,
) -> Result<Json<ImportSummary>, ApiError> {
    let mut options = parse_arguments::<ImportArguments>(query?.0).map_err(ApiError::invalid)?.into_options();
    if request.headers().get(CONTENT_TYPE).is_some_and(|value| value.as_bytes().starts_with(b"text/csv")) {
        options.format = Some(FileFormat::Csv);
    }
    let _import_permit = api.imports.acquire().await;
    let (progress, upload_permit) = (ImportProgress::default(), PermitSlot::default());
    let body = admit_body(request.into_body(), api.uploads.clone(), progress.clone(), upload_permit.clone());
    let source = Source::from_reader("the request body", SyncIoBridge::new(StreamReader::new(body)));
    Ok(Json(api.get_client().await?.import_records(source, &options, &progress).await?))
}
