//! Streams that read a page only when their consumer asks for one, so that a stalled consumer holds no memory.

use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meshvm_protocol::{HistoryResponse, JobResponse, Response};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, mpsc};

use crate::Result;

/// A larger page does not stay in memory while it waits for a permit.
const UNCHARGED_PAGE_BYTES_MAX: usize = 64 << 10;
/// A read that takes longer is waiting for its shard, and gives its permit back.
const ADMITTED_READ_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct PageGate {
    /// Has a permit while the consumer waits and no producer is reading.
    demand: Arc<Semaphore>,
    /// Shared with other streams.
    page_permits: Arc<Semaphore>,
    /// Covers the last item.
    held_permit: Arc<Mutex<Option<OwnedSemaphorePermit>>>,
}

impl PageGate {
    pub(crate) fn new(page_permits: Arc<Semaphore>) -> Self {
        Self { demand: Arc::new(Semaphore::new(0)), page_permits, held_permit: Arc::default() }
    }

    /// Returns the gate of a stream that the producer of this gate's stream consumes.
    pub(crate) fn create_inner_gate(&self) -> Self {
        Self { demand: Arc::new(Semaphore::new(0)), ..self.clone() }
    }

    pub(crate) fn request_item(&self) {
        self.release_page();
        self.demand.add_permits(1);
    }

    /// Call at the end of a stream. Otherwise the next stream of the handle would read ahead.
    pub(crate) fn cancel_request(&self) {
        self.demand.forget_permits(1);
    }

    pub(crate) fn release_page(&self) {
        self.held_permit.lock().unwrap().take();
    }
}

/// Dropping it passes the demand on to the next producer.
pub(crate) struct PageSlot<'a, T> {
    item: mpsc::Permit<'a, T>,
    demand: Option<(&'a PageGate, SemaphorePermit<'a>)>,
    permit: Option<OwnedSemaphorePermit>,
}

impl<'a, T> PageSlot<'a, T> {
    /// Waits until the next page may be read; `None` if the consumer is gone.
    pub(crate) async fn reserve(gate: Option<&'a PageGate>, output: &'a mpsc::Sender<T>) -> Option<Self> {
        let item = output.reserve().await.ok()?;
        let demand = match gate {
            Some(gate) => Some((gate, gate.demand.acquire().await.ok()?)),
            None => None,
        };
        Some(Self { item, demand, permit: None })
    }

    /// May call `send_request` twice. The first has no permit, because it may wait for a job, a lock or a shard.
    pub(crate) async fn read_page<F: Future<Output = Result<Response>>>(
        &mut self,
        send_request: impl Fn() -> F,
    ) -> Result<Response> {
        let response = send_request().await?;
        let Some((gate, _)) = self.demand else { return Ok(response) };
        self.permit = gate.page_permits.clone().try_acquire_owned().ok();
        if self.permit.is_some() {
            return Ok(response);
        }
        let small_response = Some(response).filter(is_small_page);
        self.permit = gate.page_permits.clone().acquire_owned().await.ok();
        if let Some(response) = small_response {
            return Ok(response);
        }
        let mut response = pin!(send_request());
        if let Ok(response) = tokio::time::timeout(ADMITTED_READ_TIMEOUT, &mut response).await {
            return response;
        }
        self.permit = None;
        response.await
    }

    pub(crate) fn send(self, item: T) {
        if let Some((gate, demand)) = self.demand {
            demand.forget();
            // Otherwise the permit of an inner stream covers the item.
            if self.permit.is_some() {
                *gate.held_permit.lock().unwrap() = self.permit;
            }
        }
        self.item.send(item);
    }
}

fn is_small_page(response: &Response) -> bool {
    match response {
        Response::Jobs(JobResponse::History(HistoryResponse::Undo(page))) => page.conflicts.is_empty(),
        _ => response.estimate_page_bytes() <= UNCHARGED_PAGE_BYTES_MAX,
    }
}
