//! Status queries to the nodes of any cluster.

use std::collections::{BTreeMap, HashMap};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use futures_util::future::{join_all, select_ok};
use meshvm_protocol::{ClusterId, ClusterMap, ClusterResponse, NodeId, NodeStatus, Request, Response};
use meshvm_transport::{Connection, Credentials, SILENT_NODE_TIMEOUT, SilenceReports};
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::ClusterHealth;
use crate::scope::lock;

pub const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const QUERY_CONCURRENCY: usize = 128;
/// The delay between the queries to consecutive triples of seed addresses.
const SEED_STAGGER: Duration = Duration::from_millis(100);
const SEED_STAGGER_COUNT_MAX: usize = 5;

/// Keeps its connections to each node that it has queried.
pub struct Monitor {
    seed_addresses: Vec<String>,
    credentials: Option<Credentials>,
    connections: Mutex<HashMap<(String, Option<ClusterId>), Connection>>,
    runtime: Runtime,
}

impl Monitor {
    /// `seed_addresses` are any nodes of the cluster.
    pub fn new(seed_addresses: Vec<String>, credentials: Option<Credentials>) -> Result<Self> {
        anyhow::ensure!(!seed_addresses.is_empty(), "seed_addresses is empty");
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        Ok(Self { seed_addresses, credentials, connections: Mutex::default(), runtime })
    }

    /// Returns the map of the first seed node that answers.
    pub fn get_cluster_map(&self) -> Result<ClusterMap> {
        let query_map = |(index, address)| async move {
            let step_count = usize::min(index / meshvm_protocol::REPLICA_COUNT, SEED_STAGGER_COUNT_MAX);
            if step_count > 0 {
                sleep(SEED_STAGGER * step_count as u32).await;
            }
            match self.call_node(address, None, Request::GetClusterMap, QUERY_TIMEOUT).await? {
                Response::Cluster(ClusterResponse::ClusterMap(map)) => Ok(map),
                response => bail!("{address} sent {response:?} instead of its cluster map"),
            }
        };
        let queries = self.seed_addresses.iter().map(String::as_str).enumerate().map(query_map).map(Box::pin);
        Ok(self.runtime.block_on(select_ok(queries)).context("no node of the cluster answers")?.0)
    }

    pub fn get_node_status(&self, address: &str, timeout: Duration) -> Result<NodeStatus> {
        self.runtime.block_on(self.call_node(address, None, Request::GetNodeStatus, timeout)).and_then(extract_status)
    }

    /// Queries all members of `map` concurrently. It waits only briefly for those that their peers do not hear either.
    pub fn get_node_statuses(&self, map: &ClusterMap, timeout: Duration) -> BTreeMap<NodeId, Result<NodeStatus>> {
        let requests = map.members.keys().map(|&node| (node, Request::GetNodeStatus));
        let responses = self.call_members(map, Some(map.cluster_id), requests, timeout).into_iter();
        let check_node = |node, status: NodeStatus| {
            anyhow::ensure!(status.node == node, "{} belongs to node {}", map.members[&node].address, status.node);
            Ok(status)
        };
        responses
            .map(|(node, response)| {
                (node, response.and_then(extract_status).and_then(|status| check_node(node, status)))
            })
            .collect()
    }

    /// Sends each request to its member of `map`, concurrently.
    pub fn call_nodes(
        &self,
        map: &ClusterMap,
        requests: impl IntoIterator<Item = (NodeId, Request)>,
        timeout: Duration,
    ) -> BTreeMap<NodeId, Result<Response>> {
        self.call_members(map, None, requests, timeout)
    }

    /// With `cluster_id`, a node of another cluster refuses the connection.
    fn call_members(
        &self,
        map: &ClusterMap,
        cluster_id: Option<ClusterId>,
        requests: impl IntoIterator<Item = (NodeId, Request)>,
        timeout: Duration,
    ) -> BTreeMap<NodeId, Result<Response>> {
        let (permits, reports) = (&Semaphore::new(QUERY_CONCURRENCY), &SilenceReports::default());
        let calls = requests.into_iter().map(|(node, request)| async move {
            // A request's timeout starts when it gets its permit. Silent nodes do not keep theirs.
            let (permit, address) = (permits.acquire().await, &map.members[&node].address);
            let wait_for_reports = async {
                sleep(SILENT_NODE_TIMEOUT).await;
                drop(permit);
                reports.wait_for_reports(node).await
            };
            let response = tokio::select! {
                biased;
                response = self.call_node(address, cluster_id, request, timeout) => response,
                cause = wait_for_reports => Err(anyhow!("{address} {cause}")),
            };
            if let Ok(Response::Cluster(ClusterResponse::NodeStatus(status))) = &response {
                reports.record_status(status);
            }
            (node, response)
        });
        self.runtime.block_on(join_all(calls)).into_iter().collect()
    }

    pub fn get_health(&self) -> Result<ClusterHealth> {
        Ok(self.assess_health(&self.get_cluster_map()?))
    }

    /// Assesses the members of `map`, or of the latest map that one of them has.
    pub fn assess_health(&self, map: &ClusterMap) -> ClusterHealth {
        let (map, statuses) = self.get_latest_statuses(map);
        ClusterHealth::assess(&map, statuses)
    }

    /// Returns the latest map that a member of `map` has, and the statuses of its members.
    pub fn get_latest_statuses(&self, map: &ClusterMap) -> (ClusterMap, BTreeMap<NodeId, Result<NodeStatus>>) {
        let statuses = self.get_node_statuses(map, QUERY_TIMEOUT);
        let versions = statuses
            .iter()
            .filter_map(|(node, status)| Some((*status.as_ref().ok()?.gauges.get("map_version")?, node)));
        if let Some((_, node)) = versions.filter(|(version, _)| *version > map.version).max()
            && let Ok(Response::Cluster(ClusterResponse::ClusterMap(map))) = self.runtime.block_on(self.call_node(
                &map.members[node].address,
                Some(map.cluster_id),
                Request::GetClusterMap,
                QUERY_TIMEOUT,
            ))
        {
            let statuses = self.get_node_statuses(&map, QUERY_TIMEOUT);
            return (map, statuses);
        }
        (map.clone(), statuses)
    }

    async fn call_node(
        &self,
        address: &str,
        cluster_id: Option<ClusterId>,
        request: Request,
        timeout: Duration,
    ) -> Result<Response> {
        // The map that a local cluster builds from its manifest has no id.
        let cluster_id = cluster_id.filter(|&id| id != ClusterId::default());
        let key = (address.to_owned(), cluster_id);
        let open_connection = lock(&self.connections).get(&key).filter(|open| !open.is_closed()).cloned();
        if open_connection.is_none() {
            // A slow name server must not make the node seem silent.
            meshvm_transport::resolve_address(address).await.context(address.to_owned())?;
        }
        let call = async {
            let connection = match open_connection {
                Some(connection) => connection,
                None => {
                    Connection::connect_to_cluster(address, cluster_id, Duration::ZERO, self.credentials.as_ref())
                        .await?
                }
            };
            lock(&self.connections).insert(key, connection.clone());
            connection.call(request).await
        };
        let response = tokio::time::timeout(timeout, call).await.ok();
        response.with_context(|| format!("{address} did not answer within {timeout:?}"))?.context(address.to_owned())
    }
}

fn extract_status(response: Response) -> Result<NodeStatus> {
    match response {
        Response::Cluster(ClusterResponse::NodeStatus(status)) => Ok(status),
        response => bail!("the node sent {response:?} instead of its status"),
    }
}
