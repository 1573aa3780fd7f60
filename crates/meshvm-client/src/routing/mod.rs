//! Sends each request to the leader of its shard, and repeats it until a leader answers.

mod discovery;
mod link;
mod topology;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::select_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    ClusterMap, NodeId, NodeStatus, ReplicaRole, Request, RequestError, Response, ShardId, ShardRequest,
};
use meshvm_transport::Credentials;
use tokio::time::{Instant, sleep, timeout};

use self::discovery::discover_cluster;
use self::link::{Link, PROBE_INTERVAL, ProbePacer};
use self::topology::Topology;
use crate::{ClientError, Result};

/// How long a request is outstanding before the other replicas are asked whether they lead.
const PROBE_DELAY: Duration = Duration::from_millis(150);
/// The same for `ReadResults`, after the time for which a healthy leader holds it.
const LONG_POLL_PROBE_DELAY: Duration = Duration::from_millis(100);
/// How often a node with an outstanding request is probed, which exposes a connection lost in a reboot.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// How long the first attempt waits for a leader that has no successor. Doubles with each expiry.
const INITIAL_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const BACKOFF_MAX: Duration = Duration::from_millis(50);
/// Each repetition of a refused batch sends all its bytes again.
const BUSY_BACKOFF_MAX: Duration = Duration::from_millis(200);
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// The number of concurrent requests of an operation on every shard.
const BROADCAST_CONCURRENCY: usize = 256;

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// `None` for a loopback cluster.
    pub credentials: Option<Credentials>,
    /// How long `connect` waits for any address to answer.
    pub connect_timeout: Duration,
    /// How long one request is repeated before the operation fails.
    pub request_timeout: Duration,
    /// The launches or records that one run or import holds in memory until they are acknowledged.
    pub unacknowledged_bytes_max: u32,
    /// The threads that parse the rows of one import.
    pub import_thread_count_max: usize,
    /// How long the cluster keeps the cut of an export whose client is silent.
    pub cut_timeout: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            credentials: None,
            connect_timeout: Duration::from_secs(5),
            request_timeout: Duration::from_secs(120),
            // Covers 1 GB/s at a commit latency of 200 ms.
            unacknowledged_bytes_max: 192 << 20,
            import_thread_count_max: crate::files::THREAD_COUNT_MAX,
            cut_timeout: Duration::from_secs(30),
        }
    }
}

/// A handle to a cluster. Clones share connections and the leader cache.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    map: ClusterMap,
    seed_addresses: Vec<String>,
    topology: Mutex<Arc<Topology>>,
    last_refresh_at: Mutex<Option<Instant>>,
    /// Indexed by shard id.
    routes: Vec<Route>,
    options: ClientOptions,
    probe_pacer: ProbePacer,
    last_warning_at: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Route {
    /// The id of the presumed leader, or 0.
    leader: AtomicU32,
    /// The highest epoch that a probe has reported.
    epoch: AtomicU64,
}

/// Why an attempt must be repeated.
struct Retry {
    cause: String,
    next_node: Option<NodeId>,
    /// The delay that a busy leader asked for.
    delay: Option<Duration>,
}

/// Asks the node at `address` for its status, without retries and within `options.connect_timeout`.
pub async fn query_node_status(address: &str, options: &ClientOptions) -> Result<NodeStatus> {
    let link = Link::new(address, None, &options.credentials);
    match link.send_within(&Request::GetNodeStatus, options.connect_timeout).await {
        Ok(Response::NodeStatus(status)) => Ok(status),
        Ok(Response::Error(error)) => Err(error.into()),
        Ok(_) => Err(ClientError::unexpected_response("a node status")),
        Err(cause) => Err(ClientError::Unreachable { causes: format!("{address}: {cause}") }),
    }
}

impl Client {
    /// Gets the cluster map from whichever of `addresses` answers first. Other connections are opened on demand.
    pub async fn connect(addresses: &[String], options: ClientOptions) -> Result<Self> {
        let map = discover_cluster(addresses, &options).await?;
        Ok(Self(Arc::new(Shared {
            topology: Mutex::new(Topology::new(map.clone(), &BTreeMap::new(), &options.credentials)),
            last_refresh_at: Mutex::default(),
            seed_addresses: addresses.to_vec(),
            routes: map.all_shards().map(|_| Route::default()).collect(),
            map,
            options,
            probe_pacer: ProbePacer::default(),
            last_warning_at: Mutex::default(),
        })))
    }

    /// Asks every node to free its memtables, and waits briefly for that. Failures are ignored, as nothing depends on it.
    pub(crate) async fn request_checkpoints(&self) {
        let topology = self.get_topology();
        let requests =
            topology.nodes.values().map(|links| links.data.send_within(&Request::Checkpoint, CHECKPOINT_TIMEOUT));
        futures_util::future::join_all(requests).await;
    }

    /// Asks the member `node` for its status, once. The error says why it did not answer within `time_limit`.
    pub async fn query_member_status(&self, node: NodeId, time_limit: Duration) -> Result<NodeStatus, String> {
        match self.call_member(node, &Request::GetNodeStatus, time_limit).await? {
            Response::NodeStatus(status) => Ok(status),
            _ => Err(ClientError::unexpected_response("a node status").to_string()),
        }
    }

    pub(crate) async fn call_member(
        &self,
        node: NodeId,
        request: &Request,
        time_limit: Duration,
    ) -> Result<Response, String> {
        let topology = self.get_topology();
        let links = topology.nodes.get(&node).ok_or_else(|| format!("there is no node {node}"))?;
        links.control.send_within(request, time_limit).await
    }

    /// The map at the time of `connect`. Its members may be outdated, but its shards are not.
    pub fn map(&self) -> &ClusterMap {
        &self.0.map
    }

    pub fn options(&self) -> &ClientOptions {
        &self.0.options
    }

    /// Sends `request` to the leader of `shard`. Never returns `Response::Error`, `NotLeader` or `Busy`.
    pub async fn send_request(&self, shard: ShardId, request: ShardRequest) -> Result<Response> {
        let route = self.0.routes.get(shard.0 as usize);
        let route = route.ok_or_else(|| ClientError::InvalidArgument(format!("there is no shard {shard}")))?;
        let request = Request::Shard(shard, request);
        let mut started_at = Instant::now();
        let mut attempt_timeout = INITIAL_ATTEMPT_TIMEOUT;
        let mut causes = BTreeMap::new();
        let mut failure_count = 0;
        loop {
            let topology = self.get_topology();
            let replicas = topology.map.get_replicas(shard);
            let presumed_leader = route.leader.load(Relaxed);
            let node =
                Some(NodeId(presumed_leader)).filter(|node| topology.nodes.contains_key(node)).unwrap_or(replicas[0]);
            let time_limit = attempt_timeout.min(self.0.options.request_timeout.saturating_sub(started_at.elapsed()));
            let retry = match timeout(time_limit, self.attempt_request(&topology, shard, node, &request)).await {
                Ok(Ok(Response::Error(error))) => return Err(error.into()),
                Ok(Ok(response)) => return Ok(response),
                Ok(Err(retry)) => retry,
                Err(_) => {
                    attempt_timeout *= 2;
                    topology.get_link(shard, node).disconnect();
                    Retry { cause: "no response".to_owned(), next_node: None, delay: None }
                }
            };
            // A busy leader whose reason changes, such as the length of its backlog, is making progress.
            if retry.delay.is_some() && causes.get(&node).is_some_and(|cause| *cause != retry.cause) {
                started_at = Instant::now();
            }
            causes.insert(node, retry.cause);
            let next_index = replicas.iter().position(|&replica| replica == node).map_or(0, |index| index + 1);
            let next_node = retry.next_node.filter(|next_node| topology.nodes.contains_key(next_node));
            let next_node = next_node.unwrap_or(replicas[next_index % replicas.len()]);
            // If a concurrent request has already moved the route, its choice stands.
            let _ = route.leader.compare_exchange(presumed_leader, next_node.0, Relaxed, Relaxed);
            let may_have_moved = retry.next_node.is_some_and(|leader| !replicas.contains(&leader));
            if retry.delay.is_none() && (may_have_moved || failure_count >= replicas.len() as u32) {
                self.refresh_map(node);
            }

            failure_count += 1;
            let backoff = (Duration::from_millis(5) * (failure_count - 1)).min(BACKOFF_MAX);
            let delay = retry.delay.map_or(backoff, |hint| (hint * failure_count).min(BUSY_BACKOFF_MAX).max(hint));
            if started_at.elapsed() + delay >= self.0.options.request_timeout {
                let causes = topology.describe_causes(&causes);
                return Err(ClientError::ShardUnavailable { shard, timeout: self.0.options.request_timeout, causes });
            }
            if started_at.elapsed() >= WARNING_INTERVAL && self.is_warning_due() {
                tracing::warn!("waiting for shard {shard}: {}", topology.describe_causes(&causes));
            }
            if !delay.is_zero() {
                sleep(delay).await;
            }
        }
    }

    /// Sends `request` to each of `shards` and returns the responses in any order.
    pub(crate) async fn broadcast_request(
        &self,
        shards: Vec<ShardId>,
        request: ShardRequest,
    ) -> Result<Vec<(ShardId, Response)>> {
        let requests = stream::iter(shards).map(|shard| {
            let request = request.clone();
            async move { Ok((shard, self.send_request(shard, request).await?)) }
        });
        requests.buffer_unordered(BROADCAST_CONCURRENCY).try_collect().await
    }

    /// Waits for the response of `node`, however slow, unless another replica takes over the shard.
    async fn attempt_request(
        &self,
        topology: &Topology,
        shard: ShardId,
        node: NodeId,
        request: &Request,
    ) -> Result<Response, Retry> {
        let is_long_poll = matches!(request, Request::Shard(_, ShardRequest::ReadResults { .. }));
        let delay =
            if is_long_poll { self.map().get_result_poll_timeout() + LONG_POLL_PROBE_DELAY } else { PROBE_DELAY };
        let link = topology.get_link(shard, node);
        // A node that answers other requests would also answer this one if it no longer led the shard.
        let wait_until_leader = |replica| async move {
            loop {
                link.wait_for_silence(PROBE_DELAY).await;
                if self.probe_leadership(topology, shard, replica).await {
                    return replica;
                }
                sleep(PROBE_INTERVAL).await;
            }
        };
        let successor = async {
            sleep(delay).await;
            let others = topology.map.get_replicas(shard).iter().filter(|&&replica| replica != node);
            select_all(others.map(|&replica| Box::pin(wait_until_leader(replica)))).await.0
        };
        let keepalive = async {
            loop {
                sleep(KEEPALIVE_INTERVAL.max(delay)).await;
                link.wait_for_silence(KEEPALIVE_INTERVAL).await;
                link.probe_status(&self.0.probe_pacer).await;
            }
        };
        let response = tokio::select! {
            biased;
            response = link.send(request) => response.map_err(|cause| Retry { cause, next_node: None, delay: None })?,
            leader = successor => {
                return Err(Retry { cause: "no response".to_owned(), next_node: Some(leader), delay: None });
            }
            () = keepalive => unreachable!("the keepalive loop does not end"),
        };
        match response {
            Response::Error(RequestError::NotLeader { leader, .. }) => {
                let cause = if leader.is_some() { "not the leader" } else { "knows no leader" }.to_owned();
                Err(Retry { cause, next_node: leader, delay: None })
            }
            Response::Error(RequestError::Busy { reason, retry_after_ms }) => {
                let delay = Duration::from_millis(retry_after_ms.max(1).into());
                Err(Retry { cause: reason, next_node: Some(node), delay: Some(delay) })
            }
            response => Ok(response),
        }
    }

    /// Returns whether `node` reports that it leads `shard` in the latest known epoch.
    async fn probe_leadership(&self, topology: &Topology, shard: ShardId, node: NodeId) -> bool {
        let status = topology.nodes[&node].control.probe_status(&self.0.probe_pacer).await;
        status.iter().flat_map(|status| &status.replicas).find(|replica| replica.shard == shard).is_some_and(
            |replica| {
                let known_epoch = self.0.routes[shard.0 as usize].epoch.fetch_max(replica.epoch.0, Relaxed);
                replica.role == ReplicaRole::Leader && replica.epoch.0 >= known_epoch
            },
        )
    }

    fn is_warning_due(&self) -> bool {
        let mut last_warning_at = self.0.last_warning_at.lock().unwrap();
        let is_due = last_warning_at.is_none_or(|instant| instant.elapsed() >= WARNING_INTERVAL);
        if is_due {
            *last_warning_at = Some(Instant::now());
        }
        is_due
    }
}
