//! The client: its options, its connections, and requests to single nodes.

mod attempt;
pub(crate) mod batching;
pub(crate) mod call_targets;
mod catalog_fence;
mod channel;
mod discovery;
mod gateways;
mod layout_hold;
mod read_ahead;
mod routes;
mod shard_requests;
mod stopwatch;
mod topology;
pub(crate) mod window;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use meshvm_protocol::{
    ClusterMap, ClusterResponse, FoundingId, NodeId, NodeStatus, ReplicaRole, Request, Response, ShardId,
};
use meshvm_transport::Credentials;
use tokio::time::Instant;

use self::call_targets::CallTargets;
use self::catalog_fence::CatalogView;
use self::channel::{Channel, ProbePacer};
use self::discovery::{Discovery, discover_cluster};
use self::routes::{Route, ShardDirectory, list_displaced_nodes};
pub(crate) use self::stopwatch::Stopwatch;
use self::topology::Topology;
use crate::connection::window::Window;
use crate::page_gate::PageGate;
use crate::{ClientError, Result};

const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(3);
/// Enough to deliver the request to a node that is probably down.
const DISPLACED_NODE_TIMEOUT: Duration = Duration::from_millis(100);
const SHARDS_PER_GATEWAY_MIN: u64 = 4;

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// `None` for a loopback cluster.
    pub credentials: Option<Credentials>,
    /// How long one attempt of `connect` waits for an address to answer.
    pub connect_timeout: Duration,
    /// How long one request is repeated before the operation fails.
    pub request_timeout: Duration,
    /// The launches or records that the runs of a client, or one import, hold in memory until they are acknowledged.
    pub unacknowledged_bytes_max: u32,
    /// How long the cluster keeps the cut of an export whose client is silent.
    pub cut_timeout: Duration,
    /// The nodes that forward the requests of large runs; 0 connects to every node. By default 20 in a cluster of at
    /// least 80 hosts, and else 0.
    pub gateway_count: Option<usize>,
    pub sorted_import: SortedImportSizes,
    /// Where an import sorts its rows.
    pub scratch_directory: crate::ScratchDirectory,
}

/// When and how an import sorts its rows into record files.
#[derive(Clone, Copy, Debug)]
pub struct SortedImportSizes {
    /// Of all input files. A stream has the size 0.
    pub input_bytes_min: u64,
    /// The rows that are read before any of them is stored.
    pub run_bytes_max: u64,
    /// Of each sorter.
    pub sort_buffer_bytes: usize,
    /// The uncompressed records of one file, which its leader checks in one step.
    pub part_bytes: usize,
    /// Fewer uncompressed bytes are sent as batches.
    pub file_bytes_min: usize,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            credentials: None,
            connect_timeout: Duration::from_secs(5),
            request_timeout: Duration::from_secs(120),
            // With gateways half of it is in transit, which covers 600 MB/s at a commit latency of 200 ms.
            unacknowledged_bytes_max: 256 << 20,
            cut_timeout: Duration::from_secs(30),
            gateway_count: None,
            sorted_import: SortedImportSizes {
                input_bytes_min: 64 << 20,
                run_bytes_max: 16 << 30,
                sort_buffer_bytes: 16 << 20,
                part_bytes: 8 << 20,
                file_bytes_min: 256 << 10,
            },
            scratch_directory: crate::ScratchDirectory::create_unlimited(),
        }
    }
}

/// A handle to a cluster. Clones share connections and the leader cache.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    catalog: Arc<CatalogView>,
    /// See `Client::pin_founding`.
    pinned_founding: Option<Arc<OnceLock<FoundingId>>>,
    pub(crate) uses_gateways: bool,
    /// See [`Client::limit_read_ahead`].
    pub(crate) page_count_max: Option<usize>,
    /// See [`Client::read_on_demand`].
    pub(crate) page_gate: Option<PageGate>,
}

struct Shared {
    directory: ShardDirectory,
    connect_time: Instant,
    seed_addresses: Vec<String>,
    topology: Mutex<Arc<Topology>>,
    last_refresh_at: Mutex<Option<Instant>>,

    options: ClientOptions,
    launch_window: Arc<Window>,
    probe_pacer: ProbePacer,
    current_catalog: Mutex<Arc<CatalogView>>,
    last_warning_at: Mutex<Option<Instant>>,
}

/// Asks the node at `address` for its status, without retries and within `options.connect_timeout`.
pub async fn query_node_status(address: &str, options: &ClientOptions) -> Result<NodeStatus> {
    NodeStatusReader::new(address, options).read_status().await
}

/// Like [`query_node_status`], but keeps its connection between queries.
pub struct NodeStatusReader {
    address: String,
    channel: Channel,
    timeout: Duration,
}

impl NodeStatusReader {
    pub fn new(address: &str, options: &ClientOptions) -> Self {
        let channel = Channel::new(address, None, &options.credentials);
        Self { address: address.to_owned(), channel, timeout: options.connect_timeout }
    }

    pub(crate) async fn is_metadata_leader(&self) -> Result<bool> {
        let replicas = self.read_status().await?.replicas;
        Ok(replicas.iter().any(|replica| (replica.shard, replica.role) == (ShardId::METADATA, ReplicaRole::Leader)))
    }

    pub async fn read_status(&self) -> Result<NodeStatus> {
        let (is_reused, start_time) = (self.channel.has_connection(), Instant::now());
        let mut response = self.channel.send_within(&Request::GetNodeStatus, self.timeout).await;
        // A node at its limit of connections closes the oldest one, perhaps during the request.
        if response.is_err() && is_reused && start_time.elapsed() < self.timeout {
            self.channel.disconnect();
            response = self.channel.send_within(&Request::GetNodeStatus, self.timeout).await;
        }
        match response {
            Ok(Response::Cluster(ClusterResponse::NodeStatus(status))) => Ok(status),
            Ok(Response::Error(error)) => Err(error.into()),
            Ok(_) => Err(ClientError::unexpected_response("a node status")),
            Err(cause) => Err(ClientError::Unreachable { causes: format!("{}: {cause}", self.address) }),
        }
    }
}

impl Client {
    /// Gets the cluster map from whichever of `addresses` answers first. Other connections are opened on demand.
    pub async fn connect(addresses: &[String], options: ClientOptions) -> Result<Self> {
        let Discovery { map, leaders } = discover_cluster(addresses, &options).await?;
        let directory = ShardDirectory::new(map.clone(), &leaders, &[]);
        let catalog = Arc::<CatalogView>::default();
        let shared = Arc::new(Shared {
            topology: Mutex::new(Topology::new(map.clone(), &BTreeMap::new(), &directory.routes, &options)),
            last_refresh_at: Mutex::default(),
            connect_time: Instant::now(),
            seed_addresses: addresses.to_vec(),
            launch_window: Window::new(map.members.len(), map.count_hosts(), options.unacknowledged_bytes_max as usize),
            directory,
            options,
            probe_pacer: ProbePacer::default(),
            current_catalog: Mutex::new(catalog.clone()),
            last_warning_at: Mutex::default(),
        });
        Ok(Self { shared, catalog, pinned_founding: None, uses_gateways: false, page_count_max: None, page_gate: None })
    }

    /// Returns a handle for an operation on up to `shard_count` shards. It uses gateways if they save most connections.
    pub(crate) fn prepare_fan_out(&self, shard_count: u64) -> Self {
        let gateways = &self.get_topology().gateways;
        let uses_gateways = self.uses_gateways
            || (1..=shard_count / SHARDS_PER_GATEWAY_MIN).contains(&(gateways.count_groups() as u64));
        if uses_gateways && !self.uses_gateways {
            gateways.open_connections();
        }
        Self { uses_gateways, ..self.clone() }
    }

    pub(crate) fn bypass_gateways(&self) -> Self {
        Self { uses_gateways: false, ..self.clone() }
    }

    /// `prepare_fan_out` for all shards.
    pub(crate) fn prepare_broadcast(&self) -> Self {
        self.prepare_fan_out(self.map().data_shard_count().into())
    }

    /// Asks every node to free its memtables, and waits briefly for that. Nothing depends on the outcome.
    pub async fn request_checkpoints(&self) {
        let topology = self.get_topology();
        let displaced_nodes = list_displaced_nodes(&topology.map, self.get_routes());
        let requests = topology.nodes.iter().map(|(node, channels)| {
            let timeout = if displaced_nodes.contains(node) { DISPLACED_NODE_TIMEOUT } else { CHECKPOINT_TIMEOUT };
            channels.data.send_within(&Request::Checkpoint, timeout)
        });
        futures_util::future::join_all(requests).await;
    }

    /// Asks the member `node` for its status, once. The error says why it did not answer within `time_limit`.
    pub async fn query_member_status(&self, node: NodeId, time_limit: Duration) -> Result<NodeStatus, String> {
        match self.call_member(node, &Request::GetNodeStatus, time_limit).await? {
            Response::Cluster(ClusterResponse::NodeStatus(status)) => Ok(status),
            _ => Err(ClientError::unexpected_response("a node status").to_string()),
        }
    }

    /// Sends `request` to the member `node`, once. The error says why it did not answer within `time_limit`.
    pub async fn call_member(&self, node: NodeId, request: &Request, time_limit: Duration) -> Result<Response, String> {
        let topology = self.get_topology();
        let channels = topology.nodes.get(&node).ok_or_else(|| format!("there is no node {node}"))?;
        channels.control.send_within(request, time_limit).await
    }

    /// Its members may be outdated. Its shards are those of a time after the client has sent its last answered request.
    pub fn map(&self) -> &ClusterMap {
        &self.shared.directory.get_latest().map
    }

    fn get_routes(&self) -> &[Arc<Route>] {
        &self.shared.directory.get_latest().routes
    }

    pub fn options(&self) -> &ClientOptions {
        &self.shared.options
    }

    pub(crate) fn get_connect_time(&self) -> Instant {
        self.shared.connect_time
    }

    pub(crate) fn get_call_targets(&self) -> &CallTargets {
        &self.catalog.call_targets
    }

    pub(crate) fn launch_window(&self) -> &Arc<Window> {
        &self.shared.launch_window
    }
}
