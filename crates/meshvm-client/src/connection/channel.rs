//! A connection to one node that is opened on demand and replaced when it fails.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use meshvm_protocol::{ClusterId, ClusterResponse, ReplicaStatus, Request, RequestError, Response};
use meshvm_transport::{Connection, Credentials, REVOKED_TOKEN_REFUSAL, TransportError};
use tokio::time::{Instant, sleep, sleep_until};

use super::stopwatch::Stopwatch;
use crate::environment;

/// The minimum time between two probes of a node, however many requests wait for one.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Concurrent requests share one connection attempt and its outcome.
pub(super) type PendingConnection = Shared<BoxFuture<'static, Result<Connection, TransportError>>>;

type ProbeOutcome = Option<Arc<[ReplicaStatus]>>;

/// Spaces the probes of all channels of a client. When the client itself is slow, every node seems silent, and probing
/// thousands of them at once would keep it slow.
#[derive(Default)]
pub(super) struct ProbePacer(tokio::sync::Mutex<()>);

impl ProbePacer {
    async fn wait_for_turn(&self) {
        let _turn = self.0.lock().await;
        sleep(Duration::from_millis(1)).await;
    }
}

pub(super) struct Channel {
    address: String,
    /// Once it is known, a node of another cluster that has taken `address` refuses the connection.
    cluster_id: Option<ClusterId>,
    credentials: Option<Credentials>,
    flush_interval: Duration,
    connection: Mutex<Option<PendingConnection>>,
    replacement_lock: tokio::sync::Mutex<()>,
    pub(super) replacements: tokio::sync::Notify,
    last_response_at: Mutex<Instant>,
    /// The launches and records in the requests that have no response yet.
    pending_bytes: AtomicUsize,
    last_probe: tokio::sync::Mutex<Option<(Instant, ProbeOutcome)>>,
}

pub(super) struct PendingRequest<'a> {
    channel: &'a Channel,
    byte_count: usize,
}

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        self.channel.pending_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

impl Channel {
    pub(super) fn new(address: &str, cluster_id: Option<ClusterId>, credentials: &Option<Credentials>) -> Self {
        let (connection, last_probe, replacement_lock, replacements) = Default::default();
        Self {
            address: address.trim().to_owned(),
            cluster_id,
            credentials: credentials.clone(),
            flush_interval: Duration::ZERO,
            connection,
            replacement_lock,
            replacements,
            last_response_at: Mutex::new(Instant::now()),
            pending_bytes: AtomicUsize::new(0),
            last_probe,
        }
    }

    /// See `Connection::connect_to_cluster`.
    pub(super) fn with_flush_interval(self, flush_interval: Duration) -> Self {
        Self { flush_interval, ..self }
    }

    /// Starts to connect in the background.
    pub(super) fn open_connection(&self) {
        drop(self.get_connection());
    }

    pub(super) fn count_pending_bytes(&self) -> usize {
        self.pending_bytes.load(Relaxed)
    }

    /// The bytes count until the result is dropped.
    pub(super) fn add_pending_bytes(&self, byte_count: usize) -> PendingRequest<'_> {
        self.pending_bytes.fetch_add(byte_count, Relaxed);
        PendingRequest { channel: self, byte_count }
    }

    /// The time since the last response.
    pub(super) fn get_silence(&self) -> Duration {
        self.last_response_at.lock().unwrap().elapsed()
    }

    /// Waits for the response without a timeout. The error describes why the connection failed.
    pub(super) async fn send(&self, request: &Request) -> Result<Response, String> {
        self.call(request).await.map_err(|error| error.to_string())
    }

    pub(super) async fn call(&self, request: &Request) -> Result<Response, TransportError> {
        self.call_on_connection(self.get_connection(), request).await
    }

    /// `connection` is a result of `get_connection`.
    pub(super) async fn call_on_connection(
        &self,
        connection: PendingConnection,
        request: &Request,
    ) -> Result<Response, TransportError> {
        let byte_count = match request {
            Request::Shard(_, request) | Request::Forward(.., request) => request.estimate_batch_bytes(),
            _ => 0,
        };
        let _pending_request = self.add_pending_bytes(byte_count);
        let response = match connection.await {
            Err(TransportError::Refused(reason)) if reason == REVOKED_TOKEN_REFUSAL => {
                Response::Error(RequestError::Forbidden(reason))
            }
            connection => connection?.call(request.clone()).await?,
        };
        *self.last_response_at.lock().unwrap() = Instant::now();
        Ok(response)
    }

    /// Returns once the node has answered no request for `duration`.
    pub(super) async fn wait_for_silence(&self, duration: Duration) {
        let get_deadline = || *self.last_response_at.lock().unwrap() + duration;
        while get_deadline() > Instant::now() {
            sleep_until(get_deadline()).await;
        }
    }

    pub(super) async fn send_within(&self, request: &Request, time_limit: Duration) -> Result<Response, String> {
        let response = Stopwatch::start().run_with_timeout(time_limit, self.send(request)).await;
        response.unwrap_or_else(|| Err(format!("no response within {time_limit:.1?}")))
    }

    /// Returns a recent status of the node's replicas, or `None` if it does not answer.
    pub(super) async fn probe_status(&self, pacer: &ProbePacer) -> ProbeOutcome {
        let mut last_probe = self.last_probe.lock().await;
        if let Some((answered_at, status)) = &*last_probe
            && answered_at.elapsed() < PROBE_INTERVAL
        {
            return status.clone();
        }
        pacer.wait_for_turn().await;
        let status = match self.send_within(&Request::GetReplicaStatuses, PROBE_TIMEOUT).await {
            Ok(Response::Cluster(ClusterResponse::ReplicaStatuses(statuses))) => Some(statuses.into()),
            _ => None,
        };
        *last_probe = Some((Instant::now(), status.clone()));
        status
    }

    /// Whether an earlier request has opened a connection, or has tried to.
    pub(super) fn has_connection(&self) -> bool {
        self.connection.lock().unwrap().is_some()
    }

    /// Makes the next request open a new connection. Requests in flight keep the old one.
    pub(super) fn disconnect(&self) {
        *self.connection.lock().unwrap() = None;
    }

    pub(super) fn get_connection(&self) -> PendingConnection {
        let mut slot = self.connection.lock().unwrap();
        let is_usable = |connection: &Connection| {
            !connection.is_closed() && connection.has_current_token(self.credentials.as_ref())
        };
        let has_failed = |outcome: &Result<Connection, _>| !outcome.as_ref().is_ok_and(is_usable);
        slot.take_if(|pending| pending.peek().is_some_and(has_failed));
        slot.get_or_insert_with(|| self.start_connection()).clone()
    }

    /// The old connection stays until the new one is open, which a congested network may not allow.
    pub(super) async fn replace_connection(&self) {
        let Ok(_guard) = self.replacement_lock.try_lock() else { return };
        let connection = self.start_connection();
        if connection.clone().await.is_ok() {
            *self.connection.lock().unwrap() = Some(connection);
            self.replacements.notify_waiters();
        }
    }

    fn start_connection(&self) -> PendingConnection {
        let (address, cluster_id, credentials) = (self.address.clone(), self.cluster_id, self.credentials.clone());
        let flush_interval = self.flush_interval;
        // A task, so that the attempt ends and frees its handshake permit even if no request waits for it any more.
        let task = tokio::spawn(async move {
            environment::connect(&address, cluster_id, flush_interval, credentials.as_ref()).await
        });
        task.map(|outcome| outcome.unwrap_or(Err(TransportError::Closed))).boxed().shared()
    }
}
