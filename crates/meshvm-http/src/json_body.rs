//! Bounds the memory of JSON request bodies. A body is charged for the bytes that have arrived, so a slow sender
//! occupies no more than its size.

use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use futures_util::StreamExt;
use meshvm_document::panics::catch_conversion_panic;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::error::ApiError;
use crate::{Api, BODY_IDLE_TIMEOUT, JSON_BODY_BYTES_MAX};

/// A body up to this size never waits.
pub(crate) const UNCHARGED_BYTES_MAX: usize = 256 << 10;
const SHARED_BYTES: usize = 2 * JSON_BODY_BYTES_MAX;
/// When the shared bytes are used up, so many bodies continue regardless. Otherwise all could wait for each other.
const OVERFLOW_COUNT_MAX: usize = 2;

pub(crate) struct BodyQuota {
    shared_bytes: Semaphore,
    overflows: Semaphore,
}

/// Keep it for as long as the body, or what was parsed from it, is in memory.
#[derive(Default)]
pub(crate) struct BodyPermit<'a> {
    shared_bytes: Option<SemaphorePermit<'a>>,
    overflow: Option<SemaphorePermit<'a>>,
}

impl BodyQuota {
    pub(crate) fn new() -> Self {
        Self { shared_bytes: Semaphore::new(SHARED_BYTES), overflows: Semaphore::new(OVERFLOW_COUNT_MAX) }
    }

    pub(crate) async fn read_body(&self, body: Body) -> Result<(Vec<u8>, BodyPermit<'_>), ApiError> {
        let (mut frames, mut bytes, mut permit) = (body.into_data_stream(), Vec::new(), BodyPermit::default());
        let describe_timeout = |_| ApiError::invalid(format!("no part of the body arrived for {BODY_IDLE_TIMEOUT:?}"));
        while let Some(frame) = timeout(BODY_IDLE_TIMEOUT, frames.next()).await.map_err(describe_timeout)? {
            let frame = frame.map_err(ApiError::invalid)?;
            let length = bytes.len() + frame.len();
            if length > JSON_BODY_BYTES_MAX {
                let message = format!("the request body exceeds the limit of {JSON_BODY_BYTES_MAX} bytes");
                return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "invalid_request", message));
            }
            if length > UNCHARGED_BYTES_MAX && permit.overflow.is_none() {
                tokio::select! {
                    biased;
                    Ok(mut new) = self.shared_bytes.acquire_many(frame.len() as u32) => {
                        permit.shared_bytes.take().into_iter().for_each(|old| new.merge(old));
                        permit.shared_bytes = Some(new);
                    }
                    Ok(overflow) = self.overflows.acquire() => {
                        permit = BodyPermit { shared_bytes: None, overflow: Some(overflow) };
                    }
                }
            }
            bytes.extend_from_slice(&frame);
        }
        Ok((bytes, permit))
    }
}

/// Reads a JSON body of any content type and passes it to the CPU-bound `process`.
pub(crate) async fn process_body<T: Send + 'static>(
    api: &Api,
    request: Request,
    process: fn(&[u8]) -> Result<T, ApiError>,
) -> Result<(T, BodyPermit<'_>), ApiError> {
    let (body, permit) = api.json_bodies.read_body(request.into_body()).await?;
    Ok((run_parser(api, body, process).await?, permit))
}

pub(crate) async fn run_parser<T: Send + 'static>(
    api: &Api,
    body: Vec<u8>,
    parse: impl FnOnce(&[u8]) -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    let permit = api.parsers.clone().acquire_owned().await;
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        catch_conversion_panic(|| parse(&body))
    });
    task.await.map_err(ApiError::internal)?.map_err(ApiError::internal)?
}
