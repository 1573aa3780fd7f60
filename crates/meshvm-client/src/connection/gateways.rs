//! The few nodes through which a client sends an operation on many shards, because it writes faster to few connections
//! than to many (journal/decisions/gateways.md).
//!
//! The members are divided into groups that are consecutive in the nodes' grid. Each group has one gateway at a time.
//! Any gateway reaches any node, and its own group at the lowest cost. A group is usually in one failure domain, so the
//! other groups serve it while its own gateway is in doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meshvm_protocol::{ClusterId, ClusterMap, NodeId, Request, RequestError, Response};
use meshvm_transport::Credentials;
use rand::Rng;
use tokio::time::Instant;

use super::ClientOptions;
use super::channel::Channel;
use crate::environment::Random;

/// With fewer hosts, direct connections cost the client less than forwarding costs the gateways.
const HOST_COUNT_MIN: usize = 80;
/// A gateway of more nodes is so busy that its own programs end the job (journal/decisions/slow-homes.md).
const GROUP_SIZE: usize = 8;
const DEFAULT_GATEWAY_COUNT_MIN: usize = 20;
const DEFAULT_GATEWAY_COUNT_MAX: usize = 50;
/// How long small requests wait for others, so that they share a packet.
const FLUSH_INTERVAL: Duration = Duration::from_millis(2);
const PING_DELAY: Duration = Duration::from_millis(100);
/// Doubles for a gateway whose predecessor was silent soon after its start, because the client's own network may be slow.
const INITIAL_PING_TIMEOUT: Duration = Duration::from_millis(400);
const PING_TIMEOUT_MAX: Duration = Duration::from_secs(5);
/// Shorter than a gateway's own timeout, so one that is cut off from the other nodes is replaced at its first failure.
const ISOLATION_TIMEOUT: Duration = Duration::from_millis(300);
/// A gateway's launches go to another one once they would take this many times as long as there.
const IMBALANCE_FACTOR_MAX: f64 = 1.5;
/// The weight that earlier responses keep with each new one.
const HISTORY_WEIGHT: f64 = 0.95;

#[derive(Default)]
struct Load {
    outstanding_bytes: usize,
    /// Decaying sums over the answered requests: their latency, and `outstanding_bytes` when they were sent.
    sampled_seconds: f64,
    sampled_bytes: f64,
    /// When it last returned a response of another node.
    forwarded_at: Option<Instant>,
}

struct Gateway {
    /// In the `members` of its group.
    member_index: usize,
    channel: Channel,
    started_at: Instant,
    ping_timeout: Duration,
    load: Mutex<Load>,
    /// Held by the one outstanding request that sends the pings.
    ping_lock: tokio::sync::Mutex<()>,
    is_silent: AtomicBool,
    /// It is a displaced node, or replaces a gateway and has not answered yet.
    is_doubtful: AtomicBool,
}

impl Gateway {
    fn reaches_other_nodes(&self) -> bool {
        self.load.lock().unwrap().forwarded_at.is_some_and(|instant| instant.elapsed() < ISOLATION_TIMEOUT)
    }

    async fn wait_until_silent(&self) {
        let _guard = self.ping_lock.lock().await;
        while !self.is_silent.load(Relaxed) {
            self.channel.wait_for_silence(PING_DELAY).await;
            let has_failed = self.channel.send_within(&Request::Ping, self.ping_timeout).await.is_err();
            self.is_silent.store(has_failed && self.channel.get_silence() >= self.ping_timeout, Relaxed);
        }
    }
}

/// Counts a request's bytes against its gateway until it is dropped.
struct OutstandingRequest {
    gateway: Arc<Gateway>,
    byte_count: usize,
    queued_bytes: usize,
    sent_at: Instant,
}

impl OutstandingRequest {
    fn new(gateway: Arc<Gateway>, byte_count: usize) -> Self {
        let mut load = gateway.load.lock().unwrap();
        load.outstanding_bytes += byte_count;
        let queued_bytes = load.outstanding_bytes;
        drop(load);
        Self { gateway, byte_count, queued_bytes, sent_at: Instant::now() }
    }

    fn record_response(self, is_forwarded: bool) {
        let mut load = self.gateway.load.lock().unwrap();
        load.forwarded_at = is_forwarded.then(Instant::now).or(load.forwarded_at);
        if self.byte_count > 0 {
            load.sampled_seconds = load.sampled_seconds * HISTORY_WEIGHT + self.sent_at.elapsed().as_secs_f64();
            load.sampled_bytes = load.sampled_bytes * HISTORY_WEIGHT + self.queued_bytes as f64;
        }
    }
}

impl Drop for OutstandingRequest {
    fn drop(&mut self) {
        self.gateway.load.lock().unwrap().outstanding_bytes -= self.byte_count;
    }
}

struct Group {
    /// With their addresses, in the order of the grid.
    members: Vec<(NodeId, String)>,
    gateway: Mutex<Arc<Gateway>>,
}

impl Group {
    fn get_gateway(&self) -> Arc<Gateway> {
        self.gateway.lock().unwrap().clone()
    }
}

pub(super) struct Gateways {
    groups: Vec<Group>,
    group_indexes: BTreeMap<NodeId, usize>,
    /// Nodes that are probably down or slow.
    displaced_nodes: BTreeSet<NodeId>,
    cluster_id: ClusterId,
    credentials: Option<Credentials>,
}

impl Gateways {
    /// Opens no connection.
    pub(super) fn new(map: &ClusterMap, mut displaced_nodes: BTreeSet<NodeId>, options: &ClientOptions) -> Self {
        displaced_nodes.extend(map.members.keys().filter(|&&node| !map.may_hold_replicas(node)));
        let (groups, group_indexes, credentials) = (Vec::new(), BTreeMap::new(), options.credentials.clone());
        let mut gateways = Self { groups, group_indexes, displaced_nodes, cluster_id: map.cluster_id, credentials };
        let nodes = map.group_members_by_domain().into_iter().flatten();
        let members = Vec::from_iter(nodes.map(|node| (node, map.members[&node].address.clone())));
        let default_count = match map.count_hosts() >= HOST_COUNT_MIN {
            true => (members.len() / GROUP_SIZE).clamp(DEFAULT_GATEWAY_COUNT_MIN, DEFAULT_GATEWAY_COUNT_MAX),
            false => 0,
        };
        let group_count = options.gateway_count.unwrap_or(default_count).min(members.len());
        // Clients have different gateways, and those of one client are in different columns of the grid.
        let offset = Random.random_range(0..members.len());
        for index in 0..group_count {
            let members = &members[index * members.len() / group_count..(index + 1) * members.len() / group_count];
            let mut candidates = (0..members.len()).map(|step| (offset + index + step) % members.len());
            let member_index = candidates.find(|&candidate| !gateways.displaced_nodes.contains(&members[candidate].0));
            let gateway = gateways.create_gateway(members, member_index.unwrap_or(0), INITIAL_PING_TIMEOUT);
            gateway.is_doubtful.store(member_index.is_none(), Relaxed);
            gateways.groups.push(Group { members: members.to_vec(), gateway: Mutex::new(gateway) });
            gateways.group_indexes.extend(members.iter().map(|&(node, _)| (node, index)));
        }
        gateways
    }

    pub(super) fn count_groups(&self) -> usize {
        self.groups.len()
    }

    pub(super) fn open_connections(&self) {
        self.groups.iter().for_each(|group| group.get_gateway().channel.open_connection());
    }

    /// Sends `request`, a `Forward` to `node` with `byte_count` bytes of launches. The error says why its gateway has
    /// not answered.
    pub(super) async fn send(&self, node: NodeId, request: &Request, byte_count: usize) -> Result<Response, String> {
        let group = &self.groups[self.choose_group(node, byte_count)];
        let gateway = group.get_gateway();
        let outstanding = OutstandingRequest::new(gateway.clone(), byte_count);
        let outcome = tokio::select! {
            biased;
            outcome = gateway.channel.send(request) => outcome,
            () = gateway.wait_until_silent() => Err("no response".to_owned()),
        };
        let gateway_node = group.members[gateway.member_index].0;
        match outcome {
            Ok(Response::Error(RequestError::Unreachable(_))) if gateway.reaches_other_nodes() => {}
            Err(_) | Ok(Response::Error(RequestError::Unreachable(_))) => self.replace_gateway(group, &gateway, node),
            Ok(_) => outstanding.record_response(node != gateway_node),
        }
        outcome.map_err(|cause| format!("its gateway, node {gateway_node}: {cause}"))
    }

    fn choose_group(&self, node: NodeId, byte_count: usize) -> usize {
        let own_index = self.choose_serving_group(node);
        if byte_count == 0 {
            return own_index;
        }
        // A gateway that has not answered a launch yet keeps its own launches, and gets no others.
        let estimate_seconds = |index: usize| {
            let gateway = self.groups[index].get_gateway();
            let load = gateway.load.lock().unwrap();
            let seconds_per_byte = (load.sampled_bytes > 0.0).then(|| load.sampled_seconds / load.sampled_bytes)?;
            Some(((load.outstanding_bytes + byte_count) as f64 * seconds_per_byte, index))
        };
        let fastest = (0..self.groups.len()).filter_map(estimate_seconds).min_by(|a, b| a.0.total_cmp(&b.0));
        match estimate_seconds(own_index).zip(fastest) {
            Some(((own_seconds, _), (seconds, index))) if own_seconds > IMBALANCE_FACTOR_MAX * seconds => index,
            _ => own_index,
        }
    }

    /// Returns the group of `node` or, while its gateway is doubtful, the group whose gateway has answered last.
    fn choose_serving_group(&self, node: NodeId) -> usize {
        let own_index = self.group_indexes.get(&node).copied().unwrap_or(0);
        let gateway = self.groups[own_index].get_gateway();
        if !gateway.is_doubtful.load(Relaxed) {
            return own_index;
        }
        if gateway.started_at.elapsed() > PING_TIMEOUT_MAX {
            self.replace_gateway(&self.groups[own_index], &gateway, node);
        }
        let gateways = self.groups.iter().map(Group::get_gateway).zip(0..);
        let working_gateways = gateways.filter(|(gateway, _)| !gateway.is_doubtful.load(Relaxed));
        working_gateways.min_by_key(|(gateway, _)| gateway.channel.get_silence()).map_or(own_index, |(_, index)| index)
    }

    /// Appoints the next member, if possible one that is neither `suspect` nor displaced. The outstanding requests keep
    /// their connection.
    fn replace_gateway(&self, group: &Group, failed: &Arc<Gateway>, suspect: NodeId) {
        let mut gateway = group.gateway.lock().unwrap();
        if Arc::ptr_eq(&gateway, failed) {
            let candidates = (1..group.members.len()).map(|step| (failed.member_index + step) % group.members.len());
            let rank_candidate = |&index: &usize| {
                let (node, _) = &group.members[index];
                (self.displaced_nodes.contains(node), *node == suspect)
            };
            let member_index = candidates.min_by_key(rank_candidate).unwrap_or(failed.member_index);
            let ping_timeout =
                match (failed.started_at.elapsed() < 2 * PING_TIMEOUT_MAX, failed.is_silent.load(Relaxed)) {
                    (true, true) => (2 * failed.ping_timeout).min(PING_TIMEOUT_MAX),
                    (true, false) => failed.ping_timeout,
                    (false, _) => INITIAL_PING_TIMEOUT,
                };
            tracing::debug!(
                "node {} replaces a gateway that has not reached node {suspect}",
                group.members[member_index].0
            );
            *gateway = self.create_gateway(&group.members, member_index, ping_timeout);
            gateway.is_doubtful.store(true, Relaxed);
            let successor = gateway.clone();
            tokio::spawn(async move {
                let has_failed = successor.channel.send_within(&Request::Ping, PING_TIMEOUT_MAX).await.is_err();
                successor.is_doubtful.store(has_failed, Relaxed);
            });
        }
    }

    fn create_gateway(
        &self,
        members: &[(NodeId, String)],
        member_index: usize,
        ping_timeout: Duration,
    ) -> Arc<Gateway> {
        let channel = Channel::new(&members[member_index].1, Some(self.cluster_id), &self.credentials);
        let (channel, started_at) = (channel.with_flush_interval(FLUSH_INTERVAL), Instant::now());
        let (load, ping_lock, is_silent, is_doubtful) = Default::default();
        Arc::new(Gateway { member_index, channel, started_at, ping_timeout, load, ping_lock, is_silent, is_doubtful })
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::Member;

    use super::*;

    fn create_gateways(host_count: usize, node_count: usize) -> Gateways {
        let create_member =
            |index| Member { address: format!("host{}:{index}", index % host_count), failure_domain: String::new() };
        let map = ClusterMap::new(ClusterId(1), (0..node_count).map(create_member).collect(), Some(1)).unwrap();
        Gateways::new(&map, BTreeSet::new(), &ClientOptions::default())
    }

    #[test]
    fn only_a_cluster_of_many_hosts_has_gateways_and_they_differ_in_row_and_column() {
        let sizes = [(1, 400), (64, 64), (100, 100), (400, 400), (500, 2000)];
        assert_eq!(sizes.map(|(hosts, nodes)| create_gateways(hosts, nodes).count_groups()), [0, 0, 20, 50, 50]);
        let groups = create_gateways(400, 400).groups;
        let indexes = groups.iter().map(|group| group.members[group.get_gateway().member_index].0.0 - 1);
        let (rows, columns): (BTreeSet<_>, Vec<_>) = indexes.map(|index| (index / 8, index % 8)).unzip();
        let column_sizes = (0..8).map(|column| columns.iter().filter(|&&other| other == column).count());
        assert_eq!((rows.len(), BTreeSet::from_iter(column_sizes)), (50, [6, 7].into()));
    }

    #[tokio::test]
    async fn a_failed_gateway_is_replaced_even_by_the_node_that_it_has_not_reached() {
        let mut gateways = create_gateways(80, 80);
        gateways.groups[0].members.truncate(2);
        let group = &gateways.groups[0];
        let failed = gateways.create_gateway(&group.members, 0, INITIAL_PING_TIMEOUT);
        *group.gateway.lock().unwrap() = failed.clone();
        gateways.replace_gateway(group, &failed, group.members[1].0);
        assert_eq!(group.get_gateway().member_index, 1);
    }

    #[test]
    fn groups_follow_the_failure_domains_and_displaced_nodes_are_no_gateways() {
        let create_member =
            |index: u32| Member { address: format!("host{index}:1"), failure_domain: (index % 4).to_string() };
        let map = ClusterMap::new(ClusterId(1), (1..=400).map(create_member).collect(), Some(1)).unwrap();
        let is_displaced = |node: &NodeId| node.0 % 4 == 1 || !node.0.is_multiple_of(3);
        // By default, one group of 8 spans two domains that both have candidates.
        for (gateway_count, expected_count) in [(Some(20), 0), (None, 4)] {
            let displaced_nodes = map.members.keys().copied().filter(is_displaced).collect();
            let gateways = Gateways::new(&map, displaced_nodes, &ClientOptions { gateway_count, ..Default::default() });
            let has_foreign_gateway = |&&node: &&NodeId| {
                let group = &gateways.groups[gateways.choose_group(node, 0)];
                let gateway_node = group.members[group.get_gateway().member_index].0;
                assert!(!is_displaced(&gateway_node), "{gateway_node} serves {node}");
                gateway_node.0 % 4 != node.0 % 4 && node.0 % 4 != 1
            };
            assert_eq!(map.members.keys().filter(has_foreign_gateway).count(), expected_count, "{gateway_count:?}");
        }
    }

    #[test]
    fn launches_leave_their_own_gateway_only_if_it_is_much_slower() {
        let gateways = create_gateways(400, 400);
        for (index, sampled_seconds) in [(0, 0.1), (1, 0.12), (2, 0.2)] {
            let load = Load { outstanding_bytes: 1 << 20, sampled_seconds, sampled_bytes: 1e6, forwarded_at: None };
            *gateways.groups[index].get_gateway().load.lock().unwrap() = load;
        }
        assert_eq!([8, 9, 17, 25].map(|node| gateways.choose_group(NodeId(node), 1000)), [0, 1, 0, 3]);
        assert_eq!(gateways.choose_group(NodeId(17), 0), 2);
    }
}
