//! Serves a client's connection. A client that sends too fast is slowed down by TCP; one that reads too slowly gets
//! `Busy` in place of large responses, and is disconnected if it stops reading.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use meshvm_protocol::{Request, RequestError, Response};
use meshvm_transport::{CallId, FrameReader, FrameWriter, Session, TransportError};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::authorization::{authorize_request, redact_response};
use crate::connection_slots::Slot;
use crate::inbox::{Event, Inbox};
use crate::metrics::Metrics;
use crate::quota::{InboundQuota, OutboundLimits, OutboundQuota};

/// The requests of one connection whose responses are not written yet.
const CALL_COUNT_MAX: usize = 4096;
/// Requests up to this length are limited only by count, so that queries pass while launches and imports wait.
const SMALL_REQUEST_BYTES_MAX: usize = 2048;
/// A client that takes no part of a response for this long is disconnected.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long an evicted connection waits for the responses to the requests that it has passed on.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
const BUSY_RETRY_DELAY_MS: u32 = 50;

pub(crate) struct ClientServer {
    request_quota: InboundQuota,
    response_limits: Arc<OutboundLimits>,
    inbox: Inbox,
    metrics: Arc<Metrics>,
}

/// The way back to the client for one request.
pub(crate) struct Responder {
    call_id: CallId,
    /// `None` for a request whose duration is not measured.
    received_at: Option<Instant>,
    responses: mpsc::UnboundedSender<QueuedResponse>,
    response_quota: Arc<OutboundQuota>,
    call_permit: OwnedSemaphorePermit,
    _request_permit: Option<OwnedSemaphorePermit>,
}

struct QueuedResponse {
    frame: (CallId, Response),
    reserved_bytes: usize,
    received_at: Option<Instant>,
    _call_permit: OwnedSemaphorePermit,
}

impl Responder {
    pub(crate) fn respond(self, mut response: Response) {
        let mut reserved_bytes = response.estimate_page_bytes();
        if reserved_bytes > 0 && !self.response_quota.try_reserve(reserved_bytes) {
            let reason = "the node's queue of unread responses is full".to_owned();
            response =
                Response::Error(RequestError::Busy { reason, retry_after_ms: BUSY_RETRY_DELAY_MS, progress: None });
            reserved_bytes = 0;
        }
        let frame = (self.call_id, response);
        // The client may have disconnected.
        let _ = self.responses.send(QueuedResponse {
            frame,
            reserved_bytes,
            received_at: self.received_at,
            _call_permit: self.call_permit,
        });
    }
}

impl ClientServer {
    pub(crate) fn new(memory_budget_bytes: usize, inbox: Inbox, metrics: Arc<Metrics>) -> Self {
        let request_quota = InboundQuota::new(memory_budget_bytes / 16);
        let response_limits =
            OutboundLimits::new(memory_budget_bytes / 16, memory_budget_bytes / 8, memory_budget_bytes / 8);
        Self { request_quota, response_limits, inbox, metrics }
    }

    pub(crate) async fn serve(
        &self,
        mut reader: FrameReader,
        writer: FrameWriter,
        session: Option<&Session>,
        slot: &Slot,
    ) -> Result<(), TransportError> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let response_quota = OutboundQuota::new(self.response_limits.clone());
        let mut sending = pin!(self.send_responses(writer, receiver, &response_quota, session));
        tokio::select! {
            result = &mut sending => return result,
            result = self.receive_requests(&mut reader, sender, &response_quota, session) => return result,
            () = slot.wait_for_eviction() => {}
        }
        // The client repeats them on its next connection. Unread input would make the close a reset.
        let discard_requests = async {
            loop {
                reader.read::<(CallId, Request)>().await?;
            }
        };
        tokio::select! {
            result = tokio::time::timeout(DRAIN_TIMEOUT, sending) => result.map_err(io::Error::from)?,
            result = discard_requests => result,
        }
    }

    async fn receive_requests(
        &self,
        reader: &mut FrameReader,
        responses: mpsc::UnboundedSender<QueuedResponse>,
        response_quota: &Arc<OutboundQuota>,
        session: Option<&Session>,
    ) -> Result<(), TransportError> {
        let call_quota = InboundQuota::new(CALL_COUNT_MAX);
        loop {
            while let Some(((call_id, mut request), length)) = reader.decode_buffered()? {
                let is_timed = matches!(&request, Request::Shard(_, request) | Request::Forward(.., request) if !request.is_long_poll());
                let received_at = is_timed.then(Instant::now);
                let call_permit = call_quota.acquire(1).await;
                let is_large = length > SMALL_REQUEST_BYTES_MAX;
                let _request_permit = if is_large { Some(self.request_quota.acquire(length).await) } else { None };
                let (responses, response_quota) = (responses.clone(), response_quota.clone());
                let responder =
                    Responder { call_id, received_at, responses, response_quota, call_permit, _request_permit };
                match authorize_request(&mut request, session) {
                    Ok(()) => self.inbox.push(Event::Request(request, responder)),
                    Err(error) => responder.respond(Response::Error(error)),
                }
            }
            reader.fill_buffer().await?;
        }
    }

    async fn send_responses(
        &self,
        mut writer: FrameWriter,
        mut responses: mpsc::UnboundedReceiver<QueuedResponse>,
        response_quota: &OutboundQuota,
        session: Option<&Session>,
    ) -> Result<(), TransportError> {
        while let Some(QueuedResponse { mut frame, reserved_bytes, received_at, .. }) = responses.recv().await {
            if let Some(received_at) = received_at {
                self.metrics.request_duration.lock().unwrap().record_duration(received_at.elapsed());
            }
            redact_response(&mut frame.1, session);
            let length = writer
                .push(&frame)
                .or_else(|error| writer.push(&(frame.0, Response::Error(RequestError::Invalid(error.to_string())))))?;
            drop(frame);
            self.metrics.network_bytes_sent.add(length);
            if writer.is_full() || responses.is_empty() {
                writer.flush_until_stalled(WRITE_TIMEOUT).await?;
            }
            response_quota.release(reserved_bytes);
        }
        Ok(())
    }
}
