//! The table of nodes and the summary of shards that the `meshvm cluster` commands print.

use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;
use meshvm_admin::{ClusterHealth, FailureDomainHealth, LocalCluster, NodeHealth};
use meshvm_protocol::NodeState;
use serde::Serialize;

/// By default each host is a failure domain.
const LISTED_DOMAIN_COUNT_MAX: usize = 10;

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

/// Lists the domains whose loss would stall the most shards. A cluster on one host has no choice, and gets no table.
fn write_failure_domains(formatter: &mut fmt::Formatter<'_>, domains: &[FailureDomainHealth]) -> fmt::Result {
    if domains.len() < 2 {
        return Ok(());
    }
    let mut domains = Vec::from_iter(domains);
    domains.sort_by_key(|domain| std::cmp::Reverse(domain.stalled_shard_count));
    let omitted_domains = domains.split_off(domains.len().min(LISTED_DOMAIN_COUNT_MAX));
    let heading = "FAILURE DOMAIN";
    let width = domains.iter().map(|domain| domain.name.chars().count()).fold(heading.len(), usize::max);
    writeln!(formatter, "\n{heading:<width$}  SHARDS THAT ITS LOSS WOULD STALL  NODES")?;
    for FailureDomainHealth { name, nodes, stalled_shard_count } in domains {
        let nodes = Vec::from_iter(nodes.iter().map(ToString::to_string)).join(",");
        writeln!(formatter, "{name:<width$}  {stalled_shard_count:>32}  {nodes}")?;
    }
    if !omitted_domains.is_empty() {
        writeln!(formatter, "and {} more failure domains", omitted_domains.len())?;
    }
    Ok(())
}

impl fmt::Display for StatusReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.nodes.iter().map(|node| node.health.address.len()).max().unwrap_or_default();
        writeln!(
            formatter,
            "NODE  {:<width$}  {:>7}  REPLICAS  LEADS  {:>10}  VERSION  STATE",
            "ADDRESS", "PID", "MEMORY"
        )?;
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
            let version = health.installed_version.map_or("-".to_owned(), |version| version.to_string());
            let NodeHealth { id, address, replica_count, leader_count, .. } = health;
            writeln!(
                formatter,
                "{id:>4}  {address:<width$}  {pid:>7}  {replica_count:>8}  {leader_count:>5}  {memory:>10}  {version:>7}  {membership}{state}"
            )?;
        }
        write_failure_domains(formatter, &self.health.failure_domains)?;
        writeln!(formatter, "\n{}", self.health)?;
        if self.nodes.iter().any(|node| node.pid.is_some()) {
            write!(formatter, "\nexport MESHVM_ADDRESS={}", self.address)?;
        }
        Ok(())
    }
}
