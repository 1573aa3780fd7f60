//! `/v1/record` and `/v1/records`.

use std::io;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_client::{CsvOptions, FileFormat, FileOptions, ImportProgress, ImportSummary, Source, parse_column_type};
use serde::Deserialize;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::error::ApiError;
use crate::{ApiState, stream_json_lines};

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
    let client = api.get_client().await?;
    let mut blocks = match query?.0 {
        ScanQuery { partition: Some(_), partitions: Some(_), .. } => {
            return Err(ApiError::invalid("the parameters partition and partitions exclude each other"));
        }
        ScanQuery { partition: Some(partition), partitions: None, prefix, start_after, limit } => {
            client.scan_records(&partition, &prefix.unwrap_or_default(), start_after.as_deref(), limit)
        }
        ScanQuery { partitions, prefix: None, start_after: None, limit: None, .. } => {
            client.export_records(&partitions.unwrap_or_default())
        }
        _ => return Err(ApiError::invalid("prefix, start_after and limit require the parameter partition")),
    };
    // Waiting for the first block lets an early failure set the status code.
    let first_block = stream::iter(blocks.next().await?.map(Ok));
    let rest = stream::try_unfold(blocks, async |mut blocks| Ok(blocks.next().await?.map(|block| (block, blocks))));
    Ok(stream_json_lines(first_block.chain(rest)))
}

pub(crate) async fn import_records(
    State(api): ApiState,
    query: Result<Query<Vec<(String, String)>>, QueryRejection>,
    request: Request,
) -> Result<Json<ImportSummary>, ApiError> {
    let mut options = parse_file_options(query?.0).map_err(ApiError::invalid)?;
    if request.headers().get(CONTENT_TYPE).is_some_and(|value| value.as_bytes().starts_with(b"text/csv")) {
        options.format = Some(FileFormat::Csv);
    }
    let _permit = api.admit_upload().await;
    let body = StreamReader::new(request.into_body().into_data_stream().map_err(io::Error::other));
    let source = Source::from_reader("the request body", SyncIoBridge::new(body));
    Ok(Json(api.get_client().await?.import_records(source, &options, &ImportProgress::default()).await?))
}

/// Takes pairs because `column_type` may repeat.
fn parse_file_options(parameters: Vec<(String, String)>) -> Result<FileOptions, String> {
    let (mut encoding, mut csv) = (None, CsvOptions::default());
    for (name, value) in parameters {
        match name.as_str() {
            "encoding" => encoding = Some(value),
            "partition_column" => csv.partition_column = Some(value),
            "key_column" => csv.key_column = Some(value),
            "column_type" => csv.column_types.push(parse_column_type(&value)?),
            "decimal_separator" => csv.decimal_separator = Some(value.parse()?),
            _ => return Err(format!("unknown query parameter {name:?}")),
        }
    }
    Ok(FileOptions { format: None, encoding, csv })
}
