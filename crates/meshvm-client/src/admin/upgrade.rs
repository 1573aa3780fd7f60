//! `cluster upgrade`: activates the cluster version that all nodes have installed.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use meshvm_protocol::{ClusterMap, ClusterRequest, ClusterResponse, NodeId, Request, Response};
use serde::Serialize;

use crate::{Client, ClientError, Result};

const MEMBER_TIMEOUT: Duration = Duration::from_secs(10);
const MEMBER_CONCURRENCY: usize = 256;
const LISTED_NODE_COUNT_MAX: usize = 10;

#[derive(Debug, Serialize)]
pub struct UpgradeReport {
    pub previous_version: u32,
    pub cluster_version: u32,
}

/// `problems` says for each node why it prevents the upgrade.
fn require_no_problems(problems: BTreeMap<NodeId, String>, has_begun: bool) -> Result<()> {
    if problems.is_empty() {
        return Ok(());
    }
    let lines =
        problems.iter().take(LISTED_NODE_COUNT_MAX).map(|(node, problem)| format!("\n  node {node}: {problem}"));
    let nodes = problems.keys().map(|node| node.0).collect();
    Err(ClientError::UpgradeBlocked { nodes, problems: lines.collect(), has_begun })
}

impl Client {
    /// Changes nothing unless all members answer and have the same version installed. It is safe to repeat.
    pub async fn upgrade_cluster(&self) -> Result<UpgradeReport> {
        let mut map = self.fetch_committed_map().await?;
        let (previous_version, mut has_begun) = (map.get_cluster_version(), false);
        loop {
            let (version, problems) = self.find_installed_version(&map).await;
            require_no_problems(problems, has_begun)?;
            if version > map.get_cluster_version() {
                has_begun = true;
                require_no_problems(self.prepare_version(&map, version).await, has_begun)?;
                map = self.activate_version(version, map.last_node).await?;
            }
            // Otherwise a node has joined in the meantime.
            if version <= map.get_cluster_version() {
                self.list_unconfirmed_nodes(map.members.keys().copied().collect(), map.version).await;
                return Ok(UpgradeReport { previous_version, cluster_version: map.get_cluster_version() });
            }
        }
    }

    /// Returns the newest version that a member has installed, and the members that may lack it.
    async fn find_installed_version(&self, map: &ClusterMap) -> (u32, BTreeMap<NodeId, String>) {
        let responses = self.call_members(map, Request::GetNodeStatus).await.into_iter();
        let versions = Vec::from_iter(responses.map(|(node, response)| {
            let version = response.and_then(|response| match response {
                Response::Cluster(ClusterResponse::NodeStatus(status))
                    if let Some(&version) = status.gauges.get("installed_version") =>
                {
                    Ok(version as u32)
                }
                _ => Err(ClientError::unexpected_response("the installed version").to_string()),
            });
            (node, version)
        }));
        let newest = versions.iter().flat_map(|(_, version)| version.clone()).fold(map.get_cluster_version(), u32::max);
        let problems = versions.into_iter().filter_map(|(node, version)| match version {
            Ok(version) if version == newest => None,
            Ok(version) => Some((node, format!("has version {version} installed, expected {newest}"))),
            Err(cause) => Some((node, cause)),
        });
        (newest, problems.collect())
    }

    /// Returns the members that have not confirmed it.
    async fn prepare_version(&self, map: &ClusterMap, version: u32) -> BTreeMap<NodeId, String> {
        let responses = self.call_members(map, Request::PrepareVersion(version)).await.into_iter();
        responses.filter_map(|(node, response)| Some((node, response.err()?))).collect()
    }

    async fn call_members(&self, map: &ClusterMap, request: Request) -> Vec<(NodeId, Result<Response, String>)> {
        let request = &request;
        let calls = stream::iter(Vec::from_iter(map.members.keys().copied())).map(|node| async move {
            match self.call_member(node, request, MEMBER_TIMEOUT).await {
                Ok(Response::Error(error)) => (node, Err(error.to_string())),
                response => (node, response),
            }
        });
        calls.buffer_unordered(MEMBER_CONCURRENCY).collect().await
    }

    /// Unlike `fetch_map`, it has every activation that any node knows of. It needs the admin role.
    pub async fn fetch_committed_map(&self) -> Result<ClusterMap> {
        // The request for version 0 only reads the current map.
        self.activate_version(0, NodeId::default()).await
    }

    async fn activate_version(&self, version: u32, last_node: NodeId) -> Result<ClusterMap> {
        self.request_map(ClusterRequest::ActivateVersion { version, last_node }).await
    }
}
