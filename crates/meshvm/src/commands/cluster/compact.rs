//! `meshvm cluster compact`.

use std::fmt;
use std::num::NonZeroUsize;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use futures_util::{StreamExt, stream};
use meshvm_protocol::NodeId;
use serde::Serialize;

use crate::commands::block_on;
use crate::exit_code;
use crate::options::GlobalOptions;

/// By default, one node per this many hosts is compacted at a time.
const HOSTS_PER_COMPACTION: usize = 10;

#[derive(Args)]
pub(super) struct Arguments {
    /// The ids of the nodes [default: all]
    #[arg(value_name = "NODE")]
    nodes: Vec<u32>,
    /// How many nodes are compacted at a time [default: a tenth of the hosts]
    #[arg(long, value_name = "COUNT")]
    concurrency: Option<NonZeroUsize>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum NodeReport {
    Compacted { node: NodeId, old_bytes: u64, new_bytes: u64 },
    Failed { node: NodeId, error: String },
}

#[derive(Serialize)]
struct Report {
    nodes: Vec<NodeReport>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lines = self.nodes.iter().map(|report| match report {
            NodeReport::Compacted { node, old_bytes, new_bytes } => {
                format!("node {node}: compacted from {} to {}", ByteSize(*old_bytes), ByteSize(*new_bytes))
            }
            NodeReport::Failed { node, error } => format!("node {node}: failed: {error}"),
        });
        formatter.write_str(&Vec::from_iter(lines).join("\n"))
    }
}

pub(super) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let client = &options.connect().await?;
        let map = client.map();
        for &node in &arguments.nodes {
            ensure!(map.members.contains_key(&NodeId(node)), "the cluster has no node {node}");
        }
        let nodes = map.members.keys().filter(|node| arguments.nodes.is_empty() || arguments.nodes.contains(&node.0));
        let concurrency = arguments.concurrency.map_or(map.count_hosts().div_ceil(HOSTS_PER_COMPACTION), usize::from);
        let compactions = stream::iter(nodes).map(async |&node| match client.compact_store(node).await {
            Ok((old_bytes, new_bytes)) => NodeReport::Compacted { node, old_bytes, new_bytes },
            Err(error) => NodeReport::Failed { node, error },
        });
        let report = Report { nodes: compactions.buffered(concurrency).collect().await };
        options.print_report(&report)?;
        Ok(exit_code::from_success(report.nodes.iter().all(|node| matches!(node, NodeReport::Compacted { .. }))))
    })
}
