//! Sends each request to the leader of its shard, and repeats it until a leader answers.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::select_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{NodeId, ReplicaRole, Request, RequestError, Response, ShardId, ShardRequest};
use tokio::time::{Instant, sleep};

use super::Client;
use super::link::PROBE_INTERVAL;
use super::stopwatch::Stopwatch;
use super::topology::Topology;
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
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// The number of concurrent requests of an operation on every shard.
const BROADCAST_CONCURRENCY: usize = 256;

#[derive(Default)]
pub(super) struct Route {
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

impl Client {
    /// Sends `request` to the leader of `shard`. Never returns `Response::Error`, `NotLeader` or `Busy`.
    pub async fn send_request(&self, shard: ShardId, request: ShardRequest) -> Result<Response> {
        let route = self.0.routes.get(shard.0 as usize);
        let route = route.ok_or_else(|| ClientError::InvalidArgument(format!("there is no shard {shard}")))?;
        let request = Request::Shard(shard, request);
        let mut stopwatch = Stopwatch::start();
        let mut attempt_timeout = INITIAL_ATTEMPT_TIMEOUT;
        let mut causes = BTreeMap::new();
        let mut failure_count = 0;
        loop {
            let topology = self.get_topology();
            let replicas = topology.map.get_replicas(shard);
            let presumed_leader = route.leader.load(Relaxed);
            let node =
                Some(NodeId(presumed_leader)).filter(|node| topology.nodes.contains_key(node)).unwrap_or(replicas[0]);
            let time_limit =
                attempt_timeout.min(self.0.options.request_timeout.saturating_sub(stopwatch.read_elapsed()));
            let attempt = self.attempt_request(&topology, shard, node, &request);
            let retry = match stopwatch.run_with_timeout(time_limit, attempt).await {
                Some(Ok(Response::Error(error))) => return Err(error.into()),
                Some(Ok(response)) => return Ok(response),
                Some(Err(retry)) => retry,
                None => {
                    attempt_timeout *= 2;
                    topology.get_link(shard, node).disconnect();
                    Retry { cause: "no response".to_owned(), next_node: None, delay: None }
                }
            };
            // A busy leader whose reason changes, such as the length of its backlog, is making progress.
            if retry.delay.is_some() && causes.get(&node).is_some_and(|cause| *cause != retry.cause) {
                stopwatch = Stopwatch::start();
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
            if stopwatch.read_elapsed() + delay >= self.0.options.request_timeout {
                let causes = topology.describe_causes(&causes);
                return Err(ClientError::ShardUnavailable { shard, timeout: self.0.options.request_timeout, causes });
            }
            if stopwatch.read_elapsed() >= WARNING_INTERVAL && self.is_warning_due() {
                tracing::warn!("waiting for shard {shard}: {}", topology.describe_causes(&causes));
            }
            stopwatch.sleep(delay).await;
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
