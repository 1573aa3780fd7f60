//! `/v1/record` and `/v1/records`.

use std::pin::pin;
use std::sync::Arc;

use axum::Json;
use axum::body::HttpBody;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use meshvm_client::{FileFormat, ImportArguments, ImportProgress, ImportSummary, OutputFormat, Source, TableKind};
use serde::Deserialize;
use tokio::sync::mpsc;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::ApiState;
use crate::download::Download;
use crate::error::ApiError;
use crate::query::parse_arguments;
use crate::read_ahead::BodyForwarder;
use crate::upload::{BodyState, LASTING_IMPORT_COUNT_MAX};

const CURL_HINT: &str = "send the file itself as the body, as `curl --data-binary @FILE` does";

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
    download: Download,
    query: Result<Query<ScanQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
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
    let first_block = blocks.next().await?.unwrap_or_default();
    download.stream_rows(format, TableKind::Records, first_block, blocks.into_stream()).await
}

pub(crate) async fn import_records(
    State(api): ApiState,
    query: Result<Query<Vec<(String, String)>>, QueryRejection>,
    request: Request,
) -> Result<Json<ImportSummary>, ApiError> {
    let mut options = parse_arguments::<ImportArguments>(query?.0).map_err(ApiError::invalid)?.into_options();
    let content_type =
        request.headers().get(CONTENT_TYPE).map_or(Vec::new(), |value| value.as_bytes().to_ascii_lowercase());
    if content_type.starts_with(b"multipart/") {
        return Err(ApiError::invalid(format!("a multipart body cannot be imported; {CURL_HINT}")));
    } else if content_type.starts_with(b"text/csv") {
        options.format = Some(FileFormat::Csv);
    }
    for parameter in String::from_utf8_lossy(&content_type).split(';') {
        if let Some(charset) = parameter.trim().strip_prefix("charset=") {
            options.apply_charset(charset.trim_matches('"'));
        }
    }
    let wait_clock = request.extensions().get().cloned().unwrap_or_default();
    let has_known_length = request.body().size_hint().exact().is_some();
    let forwarder = BodyForwarder::new(request.into_body(), wait_clock, &api.spool_quota);
    let (client, mut slot) = (api.get_client().await?, api.import_slots.acquire_slot().await);
    let ((frame_sender, frames), (check_sender, checks)) = (mpsc::channel(1), mpsc::unbounded_channel());
    let (progress, body_state) = (
        ImportProgress::with_source_checks(check_sender).with_quota(api.import_quota.clone()),
        Arc::<BodyState>::default(),
    );
    let body = SyncIoBridge::new(StreamReader::new(body_state.clone().observe_body(frames)));
    let source = Source::from_reader("the request body", body).with_known_length(has_known_length);
    let mut import = pin!(async {
        let mut import = pin!(client.import_records(source, &options, &progress));
        tokio::select! {
            summary = &mut import => Ok(summary?),
            () = api.import_slots.wait_for_refusal(&mut slot, &body_state) => {
                progress.request_stop();
                let message = format!("this node has {LASTING_IMPORT_COUNT_MAX} other slow imports; use another node");
                import.await.map_err(|error| ApiError::from(error).with_field("message", message))
            }
        }
    });
    let summary = tokio::select! {
        summary = &mut import => summary?,
        Err(error) = forwarder.forward_frames(frame_sender, checks) => {
            progress.request_stop();
            let _ = import.await;
            return Err(error.with_field("record_count", progress.record_count()));
        }
    };
    if summary.record_count == 0 && body_state.is_unterminated_line() {
        let message = format!("the body has a header but no line break, which `curl -d` removes; {CURL_HINT}");
        return Err(ApiError::invalid(message));
    }
    Ok(Json(summary))
}
