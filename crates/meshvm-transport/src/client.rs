//! A client's connection to one node, with many calls in flight.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use meshvm_protocol::{ClusterId, Request, RequestError, Response};
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::handshake::{connect_to_cluster, get_token_map_version};
use crate::transfer::TransferClock;
use crate::{Credentials, FrameReader, FrameWriter, Role, TransportError};

/// Thousands of simultaneous handshakes would all time out (journal/decisions/scale.md).
static HANDSHAKE_PERMITS: Semaphore = Semaphore::const_new(128);

/// Matches a response to its request on one connection.
pub type CallId = u64;

/// Clones share the socket. It is closed when the last clone and the last unfinished call are dropped.
#[derive(Clone)]
pub struct Connection {
    requests: mpsc::UnboundedSender<(CallId, Request)>,
    calls: Arc<Mutex<Calls>>,
    transfer_clock: TransferClock,
    token: Option<Arc<str>>,
    token_map_version: Option<u64>,
}

#[derive(Default)]
struct Calls {
    next_id: CallId,
    waiting: FxHashMap<CallId, oneshot::Sender<Response>>,
    failure: Option<TransportError>,
}

fn lock_calls(calls: &Mutex<Calls>) -> MutexGuard<'_, Calls> {
    calls.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Forgets its call when it is dropped.
struct CallGuard {
    connection: Connection,
    id: CallId,
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        lock_calls(&self.connection.calls).waiting.remove(&self.id);
    }
}

impl Connection {
    /// Connects to the node at `address` (`HOST:PORT`), or times out. The connection's tasks run on the current
    /// runtime.
    pub async fn connect(address: &str, credentials: Option<&Credentials>) -> Result<Self, TransportError> {
        Self::connect_to_cluster(address, None, Duration::ZERO, credentials).await
    }

    /// Like [`Self::connect`], but refused if `address` now belongs to a cluster other than `cluster_id`.
    /// Requests that do not fill a buffer are written at most once per `flush_interval`, so that they share packets.
    pub async fn connect_to_cluster(
        address: &str,
        cluster_id: Option<ClusterId>,
        flush_interval: Duration,
        credentials: Option<&Credentials>,
    ) -> Result<Self, TransportError> {
        let permit = HANDSHAKE_PERMITS.acquire().await;
        let token = credentials.map(|credentials| credentials.get_token().into());
        let token_map_version = get_token_map_version(credentials);
        let (reader, writer) = connect_to_cluster(address, Role::Client, cluster_id, credentials).await?;
        drop(permit);
        let (requests, request_receiver) = mpsc::unbounded_channel();
        let calls = Arc::<Mutex<Calls>>::default();
        let transfer_clock = writer.transfer_clock.clone();
        tokio::spawn(run_connection(reader, writer, request_receiver, calls.clone(), flush_interval));
        Ok(Self { requests, calls, transfer_clock, token, token_map_version })
    }

    /// Returns a connection without a socket, and the end that serves its calls.
    pub fn open_in_memory() -> (Self, InMemoryServer) {
        let ((requests, receiver), calls) = (mpsc::unbounded_channel(), Arc::<Mutex<Calls>>::default());
        let server = InMemoryServer { requests: receiver, calls: calls.clone() };
        (
            Self { requests, calls, transfer_clock: TransferClock::default(), token: None, token_map_version: None },
            server,
        )
    }

    /// Queues `request` immediately, so requests are sent in call order, whenever their futures are polled.
    ///
    /// The caller bounds the calls in flight and applies its own timeout. Dropping the future drops the request if it
    /// is not sent yet. A request above the frame limit gets [`RequestError::Invalid`].
    pub fn call(&self, request: Request) -> impl Future<Output = Result<Response, TransportError>> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        let mut calls = lock_calls(&self.calls);
        let id = calls.next_id;
        calls.next_id += 1;
        if calls.failure.is_none() && self.requests.send((id, request)).is_ok() {
            calls.waiting.insert(id, sender);
        }
        drop(calls);
        let guard = CallGuard { connection: self.clone(), id };
        async move {
            let guard = guard;
            let response = receiver.await;
            response.map_err(|_| lock_calls(&guard.connection.calls).failure.clone().unwrap_or(TransportError::Closed))
        }
    }

    /// False once a reload of `credentials` has replaced the token, or their node has new named tokens. Nodes may then
    /// refuse the requests of this connection.
    pub fn has_current_token(&self, credentials: Option<&Credentials>) -> bool {
        self.token.as_deref() == credentials.map(Credentials::get_token).as_deref()
            && self.token_map_version == get_token_map_version(credentials)
    }

    /// When a part of a frame was last sent or received, whose rest had to wait. Later frames queue behind it.
    pub fn get_last_transfer_time(&self) -> Option<Instant> {
        self.transfer_clock.get_last_time()
    }

    /// Whether the connection has failed, so that every call fails.
    pub fn is_closed(&self) -> bool {
        lock_calls(&self.calls).failure.is_some()
    }
}

/// The other end of [`Connection::open_in_memory`]. Dropping it fails the connection.
pub struct InMemoryServer {
    requests: mpsc::UnboundedReceiver<(CallId, Request)>,
    calls: Arc<Mutex<Calls>>,
}

impl InMemoryServer {
    /// Returns the next request that has been sent, without waiting.
    pub fn take_request(&mut self) -> Option<(CallId, Request)> {
        self.requests.try_recv().ok()
    }

    pub fn send_response(&self, id: CallId, response: Response) {
        complete_call(&self.calls, id, response);
    }

    /// Whether the client has dropped the connection and all its calls.
    pub fn is_closed(&self) -> bool {
        self.requests.is_closed()
    }
}

impl Drop for InMemoryServer {
    fn drop(&mut self) {
        fail_calls(&self.calls, TransportError::Closed);
    }
}

async fn run_connection(
    reader: FrameReader,
    writer: FrameWriter,
    requests: mpsc::UnboundedReceiver<(CallId, Request)>,
    calls: Arc<Mutex<Calls>>,
    flush_interval: Duration,
) {
    let clock = writer.transfer_clock.clone();
    let result = tokio::select! {
        result = send_requests(writer, requests, &calls, &clock, flush_interval) => result,
        result = receive_responses(reader, &calls, &clock) => result,
    };
    fail_calls(&calls, result.err().unwrap_or(TransportError::Closed));
}

fn fail_calls(calls: &Mutex<Calls>, failure: TransportError) {
    let mut calls = lock_calls(calls);
    calls.failure = Some(failure);
    calls.waiting.clear();
}

async fn send_requests(
    mut writer: FrameWriter,
    mut requests: mpsc::UnboundedReceiver<(CallId, Request)>,
    calls: &Mutex<Calls>,
    clock: &TransferClock,
    flush_interval: Duration,
) -> Result<(), TransportError> {
    let mut flushed_at = Instant::now();
    while let Some(call) = requests.recv().await {
        let is_awaited = lock_calls(calls).waiting.contains_key(&call.0);
        if is_awaited && let Err(error) = writer.push(&call) {
            complete_call(calls, call.0, Response::Error(RequestError::Invalid(error.to_string())));
        }
        drop(call);
        if !writer.is_full() && requests.is_empty() && flushed_at.elapsed() < flush_interval {
            sleep_until(flushed_at + flush_interval).await;
        }
        if writer.is_full() || requests.is_empty() {
            writer.flush_with_progress(|| clock.record_transfer()).await?;
            flushed_at = Instant::now();
        }
    }
    Ok(())
}

async fn receive_responses(
    mut reader: FrameReader,
    calls: &Mutex<Calls>,
    clock: &TransferClock,
) -> Result<(), TransportError> {
    loop {
        while let Some(((id, response), _)) = reader.decode_buffered()? {
            complete_call(calls, id, response);
        }
        if reader.count_buffered_bytes() > 0 {
            clock.record_transfer();
        }
        reader.fill_buffer().await?;
    }
}

fn complete_call(calls: &Mutex<Calls>, id: CallId, response: Response) {
    let sender = lock_calls(calls).waiting.remove(&id);
    if let Some(sender) = sender {
        let _ = sender.send(response);
    }
}
