//! The latest cluster map that the client knows, and its channels to the members.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meshvm_protocol::{
    ClusterId, ClusterMap, ClusterResponse, CutRequest, NodeId, OperationRequest, Request, Response, ShardId,
    ShardRequest,
};
use rand::seq::IteratorRandom;
use tokio::time::Instant;

use super::channel::Channel;
use super::discovery::discover_cluster;
use super::gateways::Gateways;
use super::routes::{Route, list_displaced_nodes};
use super::{Client, ClientOptions};
use crate::Result;
use crate::environment::Random;

/// The minimum time between two refreshes, however many requests fail.
const REFRESH_INTERVAL: Duration = Duration::from_millis(300);

/// Catalog requests, renewals and probes have their own connection, so that they never wait behind launches or records.
pub(super) struct NodeChannels {
    pub control: Channel,
    pub data: Channel,
    /// A node that reaches this one while the client does not, and the time until which it forwards all requests.
    pub detour: Mutex<Option<(NodeId, Instant)>>,
}

impl NodeChannels {
    fn new(address: &str, cluster_id: ClusterId, options: &ClientOptions) -> Arc<Self> {
        let create_channel = || Channel::new(address, Some(cluster_id), &options.credentials);
        Arc::new(Self { control: create_channel(), data: create_channel(), detour: Mutex::default() })
    }
}

pub(super) struct Topology {
    pub map: ClusterMap,
    pub nodes: BTreeMap<NodeId, Arc<NodeChannels>>,
    pub gateways: Gateways,
}

impl Topology {
    /// Keeps the connections of `old_nodes` that are still members.
    pub(super) fn new(
        map: ClusterMap,
        old_nodes: &BTreeMap<NodeId, Arc<NodeChannels>>,
        routes: &[Route],
        options: &ClientOptions,
    ) -> Arc<Self> {
        let nodes = map.members.iter().map(|(&node, member)| {
            let create_channels = || NodeChannels::new(&member.address, map.cluster_id, options);
            (node, old_nodes.get(&node).cloned().unwrap_or_else(create_channels))
        });
        let gateways = Gateways::new(&map, list_displaced_nodes(&map, routes), options);
        Arc::new(Self { nodes: nodes.collect(), gateways, map })
    }

    pub(super) fn get_channel(&self, shard: ShardId, node: NodeId, request: &ShardRequest) -> &Channel {
        let channels = &self.nodes[&node];
        let is_renewal = matches!(
            request.strip_fence(),
            ShardRequest::Operations(OperationRequest::Cut(_, CutRequest::Renew | CutRequest::RenewStalled))
        );
        if shard == ShardId::METADATA || is_renewal { &channels.control } else { &channels.data }
    }

    /// Returns the member that forwards the requests for `node` at present.
    pub(super) fn get_detour(&self, node: NodeId) -> Option<NodeId> {
        let (gateway, end) = (*self.nodes[&node].detour.lock().unwrap())?;
        (end > Instant::now() && self.nodes.contains_key(&gateway)).then_some(gateway)
    }

    pub(super) fn describe_causes(&self, causes: &BTreeMap<NodeId, String>) -> String {
        let describe = |(node, cause)| Some(format!("node {node} ({}): {cause}", self.map.members.get(node)?.address));
        causes.iter().filter_map(describe).collect::<Vec<_>>().join("; ")
    }
}

impl Client {
    pub(super) fn get_topology(&self) -> Arc<Topology> {
        self.shared.topology.lock().unwrap().clone()
    }

    /// Asks the addresses that were given to `connect`, and returns the latest map that the client has seen.
    pub async fn fetch_map(&self) -> Result<ClusterMap> {
        self.adopt_map(discover_cluster(&self.shared.seed_addresses, self.options()).await?.map);
        Ok(self.get_topology().map.clone())
    }

    /// Returns the version of the latest map that the client has seen.
    pub(crate) fn get_known_cluster_version(&self) -> u32 {
        self.get_topology().map.get_cluster_version()
    }

    /// Whether the cluster `version` is active. Unlike `map`, it notices an activation that has followed `connect`.
    pub async fn is_version_active(&self, version: u32) -> Result<bool> {
        Ok(self.get_known_cluster_version() >= version || self.fetch_map().await?.get_cluster_version() >= version)
    }

    pub(crate) fn adopt_map(&self, map: ClusterMap) {
        let mut topology = self.shared.topology.lock().unwrap();
        if map.cluster_id == topology.map.cluster_id && map.version > topology.map.version {
            *topology = Topology::new(map, &topology.nodes, &self.shared.routes, &self.shared.options);
        }
    }

    /// Asks `node`, which has not served a request, a random member and a random seed address for a later map, in the
    /// background. All members that the client knows may have been removed.
    pub(super) fn refresh_map(&self, node: NodeId) {
        let mut last_refresh_at = self.shared.last_refresh_at.lock().unwrap();
        if last_refresh_at.is_some_and(|instant| instant.elapsed() < REFRESH_INTERVAL) {
            return;
        }
        *last_refresh_at = Some(Instant::now());
        let topology = self.get_topology();
        let seed_address = self.shared.seed_addresses.iter().choose(&mut Random);
        let seed_channels = seed_address.filter(|address| topology.map.find_node(address).is_none());
        let seed_channels =
            seed_channels.map(|address| NodeChannels::new(address, topology.map.cluster_id, self.options()));
        let member_channels = topology.nodes.get(&node).into_iter().chain(topology.nodes.values().choose(&mut Random));
        for channels in member_channels.cloned().chain(seed_channels) {
            let client = self.clone();
            tokio::spawn(async move {
                let response = channels.control.send_within(&Request::GetClusterMap, client.options().connect_timeout);
                if let Ok(Response::Cluster(ClusterResponse::ClusterMap(map))) = response.await {
                    client.adopt_map(map);
                }
            });
        }
    }
}

#[tokio::test]
async fn renewal_of_a_cut_does_not_share_the_connection_of_its_pages() {
    let member = |port| meshvm_protocol::Member { address: format!("127.0.0.1:{port}"), failure_domain: String::new() };
    let map = ClusterMap::new(ClusterId(1), [1, 2, 3].map(member).into(), Some(2)).unwrap();
    let topology = Topology::new(map, &BTreeMap::new(), &[], &ClientOptions::default());
    let read = CutRequest::Read { partition_prefix: String::new(), start_after: None, limit: None };
    let [page_channel, renewal_channel] = [read, CutRequest::Renew].map(|request| {
        topology.get_channel(
            ShardId(1),
            NodeId(1),
            &ShardRequest::Operations(OperationRequest::Cut(meshvm_protocol::CutId(1), request)),
        )
    });
    assert!(!std::ptr::eq(page_channel, renewal_channel));
}
