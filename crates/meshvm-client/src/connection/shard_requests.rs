//! Sends each request to the leader of its shard, and repeats it until a leader answers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{NodeId, Request, Response, ShardId, ShardRequest};
use tokio::time::{Instant, sleep_until};

use super::Client;
use super::attempt::{Attempt, Retry};
use super::channel::Channel;
use super::stopwatch::Stopwatch;
use super::topology::NodeChannels;
use crate::{ClientError, Result};

/// How long the first attempt waits for a leader that has no successor. Doubles with each expiry.
const INITIAL_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay between two attempts grows to this during a failover. Then it is a fixed part of the time waited so far, so
/// that the clients of a stalled shard leave the CPU to its recovery.
const FAILOVER_BACKOFF: Duration = Duration::from_millis(50);
const STALL_BACKOFF_DIVISOR: u32 = 16;
const STALL_BACKOFF_MAX: Duration = Duration::from_secs(1);
/// Each repetition of a refused batch sends all its bytes again.
const BUSY_BACKOFF_MAX: Duration = Duration::from_millis(200);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// A request that has failed this often in gateways goes to the replicas themselves.
const GATEWAY_FAILURE_COUNT_MAX: u32 = 3;
/// Longer than an election, so a node that is still the leader after this time is cut off from the client only.
const DETOUR_DELAY: Duration = Duration::from_secs(1);
const DETOUR_DURATION: Duration = Duration::from_secs(30);
/// A request's delay before a change of path grows to `PATH_CHANGE_DELAY_FACTOR` times itself plus this with each change,
/// so that an attempt on a slow link is eventually not interrupted.
const PATH_CHANGE_DELAY_STEP: Duration = Duration::from_millis(250);
const PATH_CHANGE_DELAY_FACTOR: u32 = 4;
/// The number of concurrent requests of an operation on every shard, without gateways.
const BROADCAST_CONCURRENCY: usize = 256;

/// Returns whether `channel` answers a ping. After a partition, TCP's retransmission backoff keeps the old connection silent.
async fn test_channel(channel: &Channel) -> bool {
    let has_answered = channel.send_within(&Request::Ping, DETOUR_DELAY).await.is_ok();
    if !has_answered && channel.get_silence() >= DETOUR_DELAY {
        channel.replace_connection().await;
    }
    has_answered
}

/// Sends the requests for the node of `channels` through `gateway`, until that node answers a ping.
fn begin_trial_detour(channels: Arc<NodeChannels>, gateway: NodeId) {
    let detour = (gateway, Instant::now() + DETOUR_DURATION);
    if channels.detour.lock().unwrap().replace(detour).is_none_or(|(_, end)| end <= Instant::now()) {
        tokio::spawn(async move {
            while Instant::now() < detour.1 {
                let round_end = Instant::now() + DETOUR_DELAY;
                if let [true, true] = join_all([&channels.control, &channels.data].map(test_channel)).await[..] {
                    *channels.detour.lock().unwrap() = None;
                    return;
                }
                sleep_until(round_end).await;
            }
        });
    }
}

fn compute_backoff(failure_count: u32, elapsed: Duration) -> Duration {
    let backoff_max = (elapsed / STALL_BACKOFF_DIVISOR).clamp(FAILOVER_BACKOFF, STALL_BACKOFF_MAX);
    // A request that has waited long for one answer first tries the other replicas quickly.
    (Duration::from_millis(5) * (failure_count - 1).saturating_mul(failure_count.div_ceil(10))).min(backoff_max)
}

impl Client {
    /// `send_request` without the fence.
    pub(super) async fn send_to_leader(&self, shard: ShardId, request: &ShardRequest) -> Result<Response> {
        let mut stopwatch = Stopwatch::start();
        let mut attempt_timeout = INITIAL_ATTEMPT_TIMEOUT;
        let (mut causes, mut progress_by_node) = (BTreeMap::new(), BTreeMap::new());
        let (mut failure_count, mut gateway_failure_count) = (0, 0);
        let (mut disconnected_nodes, mut path_change_delay) = (BTreeSet::new(), Duration::ZERO);
        let mut has_reconnected = false;
        loop {
            let topology = self.get_topology();
            let replicas = topology.map.get_replicas(shard);
            let route = self.get_routes().get(shard.0 as usize).filter(|_| !replicas.is_empty());
            let route = route.ok_or_else(|| ClientError::InvalidArgument(format!("there is no shard {shard}")))?;
            let presumed_leader = route.leader.load(Relaxed);
            let node =
                Some(NodeId(presumed_leader)).filter(|node| topology.nodes.contains_key(node)).unwrap_or(replicas[0]);
            let time_limit =
                attempt_timeout.min(self.shared.options.request_timeout.saturating_sub(stopwatch.read_elapsed()));
            let uses_gateway =
                self.uses_gateways && shard != ShardId::METADATA && gateway_failure_count < GATEWAY_FAILURE_COUNT_MAX;
            let detour = topology.get_detour(node);
            let attempt = Attempt {
                client: self,
                topology: &topology,
                shard,
                node,
                uses_gateway,
                detour,
                detects_disconnection: !disconnected_nodes.contains(&detour.unwrap_or(node)),
                path_change_delay,
                has_reconnected,
                connection: Default::default(),
            };
            // On a slow network, a request or its response waits behind the client's other ones.
            let is_progressing = || attempt.is_transferring(time_limit / 2);
            let retry =
                match stopwatch.run_until_stalled(time_limit, attempt.send_request(request), is_progressing).await {
                    Some(Ok(Response::Error(error))) => return Err(error.into()),
                    Some(Ok(response)) => return Ok(response),
                    Some(Err(retry)) => retry,
                    None => {
                        attempt_timeout *= 2;
                        topology.get_channel(shard, node, request).disconnect();
                        Retry::Disconnected("no response".to_owned())
                    }
                };
            if matches!(retry, Retry::CutOff(_) | Retry::PathChanged) {
                path_change_delay = path_change_delay * PATH_CHANGE_DELAY_FACTOR + PATH_CHANGE_DELAY_STEP;
            }
            let (suggested_node, busy_delay) = match retry {
                Retry::NotLeader(leader) => {
                    if leader.is_some_and(|leader| disconnected_nodes.contains(&leader))
                        && stopwatch.read_elapsed() >= DETOUR_DELAY
                        && let Some(channels) = leader.and_then(|leader| topology.nodes.get(&leader))
                    {
                        *channels.detour.lock().unwrap() = Some((node, Instant::now() + DETOUR_DURATION));
                    }
                    (leader, None)
                }
                Retry::CutOff(follower) => {
                    begin_trial_detour(topology.nodes[&node].clone(), follower);
                    (Some(node), None)
                }
                Retry::PathChanged => (Some(node), None),
                Retry::Superseded(leader) => (Some(leader), None),
                Retry::Reconnected => {
                    has_reconnected = true;
                    (Some(node), None)
                }
                Retry::Busy { delay, .. } => (Some(node), Some(delay)),
                Retry::GatewayFailed(_) => {
                    gateway_failure_count += 1;
                    (Some(node), None)
                }
                Retry::Disconnected(_) | Retry::Unreachable => {
                    gateway_failure_count += 1;
                    // A detour that another request has installed meanwhile has not failed.
                    topology.nodes[&node]
                        .detour
                        .lock()
                        .unwrap()
                        .take_if(|(gateway, _)| attempt.detour == Some(*gateway));
                    disconnected_nodes.remove(&node);
                    disconnected_nodes.extend((!uses_gateway && attempt.detour.is_none()).then_some(node));
                    // The failure of the forwarding replica says nothing about the leader.
                    let has_lost_detour = !uses_gateway
                        && matches!(retry, Retry::Disconnected(_))
                        && attempt.detour.is_some_and(|gateway| disconnected_nodes.insert(gateway));
                    (has_lost_detour.then_some(node), None)
                }
            };
            if let Retry::Busy { progress: Some(progress), .. } = retry
                && progress_by_node.insert(node, progress).is_some_and(|previous| previous != progress)
            {
                stopwatch = Stopwatch::start();
            }
            causes.insert(node, retry.describe_cause().to_owned());
            let next_index = replicas.iter().position(|&replica| replica == node).map_or(0, |index| index + 1);
            let next_node = suggested_node.filter(|next_node| topology.nodes.contains_key(next_node));
            let next_node = next_node.unwrap_or(replicas[next_index % replicas.len()]);
            // If a concurrent request has already moved the route, its choice stands.
            let _ = route.leader.compare_exchange(presumed_leader, next_node.0, Relaxed, Relaxed);
            let may_have_moved = suggested_node.is_some_and(|leader| !replicas.contains(&leader));
            if busy_delay.is_none() && (may_have_moved || failure_count >= replicas.len() as u32) {
                self.refresh_map(node);
            }

            failure_count += 1;
            let backoff = compute_backoff(failure_count, stopwatch.read_elapsed());
            let delay = busy_delay.map_or(backoff, |hint| (hint * failure_count).min(BUSY_BACKOFF_MAX).max(hint));
            if stopwatch.read_elapsed() + delay >= self.shared.options.request_timeout {
                let causes = topology.describe_causes(&causes);
                return Err(ClientError::ShardUnavailable {
                    shard,
                    timeout: self.shared.options.request_timeout,
                    causes,
                });
            }
            if stopwatch.read_elapsed() >= WARNING_INTERVAL && self.is_warning_due() {
                tracing::warn!("waiting for shard {shard}: {}", topology.describe_causes(&causes));
            }
            stopwatch.sleep(delay).await;
        }
    }

    /// Sends `request` to each of `shards` and returns the responses in any order.
    pub async fn broadcast_request(
        &self,
        shards: Vec<ShardId>,
        request: ShardRequest,
    ) -> Result<Vec<(ShardId, Response)>> {
        let client = &self.prepare_fan_out(shards.len() as u64);
        let concurrency = if client.uses_gateways { shards.len() } else { BROADCAST_CONCURRENCY };
        let requests = stream::iter(shards).map(|shard| {
            let request = request.clone();
            async move { Ok((shard, client.send_request(shard, request).await?)) }
        });
        requests.buffer_unordered(concurrency.max(1)).try_collect().await
    }

    /// Like `broadcast_request`, for all data shards. Those of a reshard that ends meanwhile get the request too.
    pub async fn broadcast_to_data_shards(&self, request: ShardRequest) -> Result<Vec<(ShardId, Response)>> {
        let mut responses = Vec::new();
        loop {
            let shards = Vec::from_iter(self.map().data_shards().skip(responses.len()));
            if shards.is_empty() {
                return Ok(responses);
            }
            responses.extend(self.broadcast_request(shards, request.clone()).await?);
        }
    }

    fn is_warning_due(&self) -> bool {
        let mut last_warning_at = self.shared.last_warning_at.lock().unwrap();
        let is_due = last_warning_at.is_none_or(|instant| instant.elapsed() >= WARNING_INTERVAL);
        if is_due {
            *last_warning_at = Some(Instant::now());
        }
        is_due
    }
}

#[test]
fn attempts_at_a_stalled_shard_become_rare_and_delay_the_request_by_a_fraction() {
    let (mut elapsed, mut failure_count) = (Duration::ZERO, 0);
    while elapsed < Duration::from_secs(60) {
        failure_count += 1;
        let backoff = compute_backoff(failure_count, elapsed);
        assert!(backoff <= FAILOVER_BACKOFF.max(elapsed / 10));
        elapsed += backoff;
    }
    assert!(failure_count < 150, "{failure_count}");
    assert_eq!(compute_backoff(1, elapsed), Duration::ZERO);
}
