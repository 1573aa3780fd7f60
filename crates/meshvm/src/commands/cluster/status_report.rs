//! The table of nodes and the summary of shards that the `meshvm cluster` commands print.

use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;
use meshvm_admin::{ClusterHealth, LocalCluster, NodeHealth};
use meshvm_protocol::NodeState;
use serde::Serialize;

#[derive(Serialize)]
pub(super) struct StatusReport {
    /// The value for `--address`.
    address: String,
    nodes: Vec<NodeReport>,
    #[serde(flatten)]
    health: ClusterHealth,
}

#[derive(Serialize)]
struct NodeReport {
    #[serde(flatten)]
    health: NodeHealth,
    /// `None` if the node is not running, or is not known to be on this machine.
    pid: Option<u32>,
    data_dir: Option<PathBuf>,
}

impl StatusReport {
    pub(super) fn new(address: String, health: ClusterHealth) -> Self {
        let nodes = health.nodes.iter().map(|node| NodeReport { health: node.clone(), pid: None, data_dir: None });
        Self { address, nodes: nodes.collect(), health }
    }

    pub(super) fn for_local(cluster: &LocalCluster) -> Result<Self> {
        let mut report = Self::new(cluster.format_address_option(), cluster.get_health());
        for node_report in &mut report.nodes {
            let Some(node) = cluster.nodes().iter().find(|node| node.id == node_report.health.id) else { continue };
            node_report.pid = node.get_pid()?;
            node_report.data_dir = Some(node.data_directory.clone());
        }
        Ok(report)
    }
}

impl fmt::Display for StatusReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.nodes.iter().map(|node| node.health.address.len()).max().unwrap_or_default();
        writeln!(formatter, "NODE  {:<width$}  {:>7}  REPLICAS  LEADS  {:>10}  STATE", "ADDRESS", "PID", "MEMORY")?;
        for NodeReport { health, pid, data_dir } in &self.nodes {
            let state = match (&health.error, pid, data_dir) {
                (_, None, Some(_)) => "not running",
                (Some(error), ..) => error,
                (None, ..) => "serving",
            };
            let membership = match health.state {
                NodeState::Draining if health.replica_count == 0 => "drained; ",
                NodeState::Draining => "draining; ",
                NodeState::Removing => "being removed; ",
                NodeState::Active if health.is_dead => "dead; ",
                NodeState::Active => "",
            };
            let pid = pid.map_or("-".to_owned(), |pid| pid.to_string());
            let memory = health.gauges.get("rss_bytes").map_or("-".to_owned(), |&bytes| ByteSize(bytes).to_string());
            let NodeHealth { id, address, replica_count, leader_count, .. } = health;
            writeln!(
                formatter,
                "{id:>4}  {address:<width$}  {pid:>7}  {replica_count:>8}  {leader_count:>5}  {memory:>10}  {membership}{state}"
            )?;
        }
        writeln!(formatter, "\n{}", self.health)?;
        if self.nodes.iter().any(|node| node.pid.is_some()) {
            write!(formatter, "\nexport MESHVM_ADDRESS={}", self.address)?;
        }
        Ok(())
    }
}
