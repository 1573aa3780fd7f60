//! One attempt of a request at one replica: on a connection to that node, or through a gateway.

use std::future::pending;
use std::pin::pin;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::select_all;
use meshvm_protocol::{NodeId, ReplicaRole, Request, RequestError, Response, ShardId, ShardRequest};
use tokio::time::sleep;

use super::Client;
use super::channel::{PROBE_INTERVAL, PendingConnection};
use super::stopwatch::Stopwatch;
use super::topology::Topology;

/// How long a request is outstanding before the other replicas are asked whether they lead.
const PROBE_DELAY: Duration = Duration::from_millis(150);
/// The same for `ReadResults`, after the time for which a healthy leader holds it.
const LONG_POLL_PROBE_DELAY: Duration = Duration::from_millis(100);
/// How often a node with an outstanding request is probed, which exposes a connection lost in a reboot.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// A connection that has moved a part of a large frame within this time works, even if probes time out.
const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// Longer than a follower needs to suspect a leader that has failed.
const CUT_OFF_TIMEOUT: Duration = Duration::from_millis(450);
/// A larger request is not repeated on a mere suspicion.
const CUT_OFF_REQUEST_BYTES_MAX: usize = 64 << 10;

const MAP_REFRESH_DELAY: Duration = Duration::from_millis(5);

/// Why an attempt must be repeated.
pub(super) enum Retry {
    NotLeader(Option<NodeId>),
    Busy {
        reason: String,
        delay: Duration,
        progress: Option<u64>,
    },
    /// The client has no working connection to the node.
    Disconnected(String),
    /// The gateway has not heard from the node.
    Unreachable,
    GatewayFailed(String),
    /// The node has not answered, and this replica has taken over the shard.
    Superseded(NodeId),
    /// The node has not answered, and its channel has a new connection.
    Reconnected,
    /// The node answers nothing, but this follower still hears it.
    CutOff(NodeId),
    /// The attempt's connection is silent, and another request has begun or ended a detour to the node.
    PathChanged,
}

impl Retry {
    pub(super) fn describe_cause(&self) -> &str {
        match self {
            Self::NotLeader(Some(_)) => "not the leader",
            Self::NotLeader(None) => "knows no leader",
            Self::Busy { reason: cause, .. } | Self::Disconnected(cause) | Self::GatewayFailed(cause) => cause,
            Self::Unreachable | Self::Superseded(_) | Self::Reconnected | Self::CutOff(_) | Self::PathChanged => {
                "no response"
            }
        }
    }
}

pub(super) struct Attempt<'a> {
    pub client: &'a Client,
    pub topology: &'a Topology,
    pub shard: ShardId,
    pub node: NodeId,
    pub uses_gateway: bool,
    /// The replica that forwards the request to `node`.
    pub detour: Option<NodeId>,
    /// Whether unanswered probes end the attempt. A repeated one waits, in case the client's own network is slow.
    pub detects_disconnection: bool,
    /// How much longer than a first attempt it waits before it ends with [`Retry::CutOff`] or [`Retry::PathChanged`].
    pub path_change_delay: Duration,
    /// Whether an earlier attempt has lost its connection to a replacement. The request then counts as large, because on
    /// a slow link it would otherwise be aborted on every new connection.
    pub has_reconnected: bool,
    /// The connection that carries the request, which its channel may have replaced since. Unset with `uses_gateway`.
    pub connection: OnceLock<PendingConnection>,
}

impl Attempt<'_> {
    /// Whether `connection` has moved a part of a large frame within the last `duration`.
    pub(super) fn is_transferring(&self, duration: Duration) -> bool {
        let transfer_time =
            self.connection.get().and_then(|pending| pending.peek()?.as_ref().ok()?.get_last_transfer_time());
        transfer_time.is_some_and(|time| time.elapsed() < duration)
    }

    pub(super) async fn send_request(&self, request: &ShardRequest) -> Result<Response, Retry> {
        let stamped = request.clone().add_layout_id(&self.topology.map);
        let response = if self.uses_gateway {
            let forwarded = Request::Forward(self.node, self.shard, stamped);
            let response = self.topology.gateways.send(self.node, &forwarded, request.estimate_batch_bytes());
            response.await.map_err(Retry::GatewayFailed)?
        } else {
            self.send_to_replica(stamped).await?
        };
        match response {
            Response::Error(RequestError::NotLeader { leader, .. }) => Err(Retry::NotLeader(leader)),
            Response::Error(error @ RequestError::LayoutOutdated) => {
                self.client.refresh_map(self.node);
                Err(Retry::Busy { reason: error.to_string(), delay: MAP_REFRESH_DELAY, progress: None })
            }
            Response::Error(RequestError::Unreachable(_)) => Err(Retry::Unreachable),
            Response::Error(RequestError::Busy { reason, retry_after_ms, progress }) => {
                Err(Retry::Busy { reason, delay: Duration::from_millis(retry_after_ms.max(1).into()), progress })
            }
            response => Ok(response),
        }
    }

    /// Waits for the response, however slow, unless the node is cut off or another replica takes over the shard.
    async fn send_to_replica(&self, request: ShardRequest) -> Result<Response, Retry> {
        let &Self { client, topology, shard, node, .. } = self;
        let is_long_poll = request.is_long_poll();
        let delay =
            if is_long_poll { request.get_hold_time(client.map()) + LONG_POLL_PROBE_DELAY } else { PROBE_DELAY };
        let is_small = request.estimate_batch_bytes() <= CUT_OFF_REQUEST_BYTES_MAX;
        let (channel, first_node, request) = match self.detour {
            Some(gateway) => {
                (topology.get_channel(shard, gateway, &request), gateway, Request::Forward(node, shard, request))
            }
            None => (topology.get_channel(shard, node, &request), node, Request::Shard(shard, request)),
        };
        let _pending_request = self.has_reconnected.then(|| channel.add_pending_bytes(CUT_OFF_REQUEST_BYTES_MAX + 1));
        let has_missed_probe = &AtomicBool::new(false);
        let probe_node = async {
            sleep(delay + self.path_change_delay).await;
            if !is_small || self.detour.is_some() {
                return pending().await;
            }
            loop {
                channel.wait_for_silence(PROBE_DELAY).await;
                let mut probe = pin!(topology.nodes[&node].control.probe_status(&client.shared.probe_pacer));
                let mut status = Stopwatch::start().run_with_timeout(CUT_OFF_TIMEOUT, &mut probe).await;
                if status.is_none() {
                    has_missed_probe.store(true, Relaxed);
                    status = Some(probe.await);
                }
                has_missed_probe.store(status.flatten().is_none(), Relaxed);
                sleep(KEEPALIVE_INTERVAL).await;
            }
        };
        let path_change = async {
            sleep(delay + self.path_change_delay).await;
            loop {
                channel.wait_for_silence(CUT_OFF_TIMEOUT).await;
                if topology.get_detour(node) != self.detour && !self.is_transferring(TRANSFER_IDLE_TIMEOUT) {
                    return;
                }
                sleep(PROBE_INTERVAL).await;
            }
        };
        // A node that answers other requests would also answer this one if it no longer led the shard.
        let wait_until_leader = |replica| async move {
            loop {
                channel.wait_for_silence(PROBE_DELAY).await;
                match self.probe_leader(replica).await {
                    Some(leader) if leader == replica => return Retry::Superseded(replica),
                    Some(leader)
                        if leader == node
                            && has_missed_probe.load(Relaxed)
                            && channel.get_silence() >= CUT_OFF_TIMEOUT
                            && !self.is_transferring(TRANSFER_IDLE_TIMEOUT) =>
                    {
                        return Retry::CutOff(replica);
                    }
                    _ => {}
                }
                sleep(PROBE_INTERVAL).await;
            }
        };
        let successor = async {
            sleep(delay).await;
            let others = topology.map.get_replicas(shard).iter().filter(|&&replica| replica != node);
            select_all(others.map(|&replica| Box::pin(wait_until_leader(replica)))).await.0
        };
        let disconnection = async {
            let (control_channel, pacer) = (&topology.nodes[&first_node].control, &client.shared.probe_pacer);
            loop {
                sleep(KEEPALIVE_INTERVAL.max(delay)).await;
                channel.wait_for_silence(KEEPALIVE_INTERVAL).await;
                let (status, control_status) =
                    tokio::join!(channel.probe_status(pacer), control_channel.probe_status(pacer));
                // The first probe may wait behind large requests.
                let is_silent = control_status.is_none() || channel.count_pending_bytes() <= CUT_OFF_REQUEST_BYTES_MAX;
                if status.is_none() && is_silent && !self.is_transferring(TRANSFER_IDLE_TIMEOUT) {
                    if control_status.is_none() && self.detects_disconnection {
                        return;
                    }
                    // After a partition, TCP's retransmission backoff keeps a connection silent for many seconds.
                    channel.replace_connection().await;
                }
            }
        };
        let replacement = async {
            channel.replacements.notified().await;
            while self.is_transferring(TRANSFER_IDLE_TIMEOUT) {
                sleep(KEEPALIVE_INTERVAL).await;
            }
        };
        let connection = self.connection.get_or_init(|| channel.get_connection()).clone();
        tokio::select! {
            biased;
            response = channel.call_on_connection(connection, &request) => {
                response.map_err(|error| Retry::Disconnected(error.to_string()))
            }
            retry = successor => Err(retry),
            retry = probe_node => Err(retry),
            () = path_change, if is_small => Err(Retry::PathChanged),
            () = replacement => Err(match self.detour {
                // A node whose core hangs still accepts connections, so a new one is no reason to keep the detour.
                Some(_) => Retry::Disconnected("no response".to_owned()),
                None => Retry::Reconnected,
            }),
            () = disconnection => Err(Retry::Disconnected("no response".to_owned())),
        }
    }

    /// Returns the leader of `shard` that `node` reports in the latest known epoch. That is `node` only if it serves.
    async fn probe_leader(&self, node: NodeId) -> Option<NodeId> {
        let &Self { client, topology, shard, .. } = self;
        let replicas = topology.nodes[&node].control.probe_status(&client.shared.probe_pacer).await?;
        let replica = replicas.iter().find(|replica| replica.shard == shard)?;
        let known_epoch = client.get_routes()[shard.0 as usize].epoch.fetch_max(replica.epoch.0, Relaxed);
        let leader = if replica.role == ReplicaRole::Leader {
            Some(node)
        } else {
            replica.leader.filter(|&other| other != node)
        };
        leader.filter(|_| replica.epoch.0 >= known_epoch)
    }
}
