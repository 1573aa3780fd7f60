//! `meshvm cluster accept-disks`.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{ArgGroup, Args};
use meshvm_client::RecoveryClient;
use meshvm_protocol::{AcceptanceOptions, ClusterMap, NodeId, ShardId, accept_disks};
use serde::Serialize;

use crate::commands::block_on;
use crate::options::GlobalOptions;
use crate::text::format_count;

#[derive(Args)]
#[command(group(ArgGroup::new("absent_nodes").multiple(true)))]
pub(super) struct Arguments {
    /// Also accept the shards that wait for a stalled shard, although its nodes may have proof of an old disk
    #[arg(long)]
    force: bool,
    /// Let the replicas that wait only for these nodes go on, because the nodes' processes have ended and the other disks are no old copies
    #[arg(long, value_name = "ID,...", value_delimiter = ',', group = "absent_nodes")]
    without_node: Vec<u32>,
    /// Like --without-node, for all nodes of this failure domain
    #[arg(long, value_name = "NAME", group = "absent_nodes")]
    without_domain: Option<String>,
    /// With --without-node or --without-domain, also accept logs that end in an incomplete group commit, as after a power cut
    #[arg(long, requires = "absent_nodes")]
    accept_uncertain: bool,
    /// How long to wait for the shards
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u32,
}

#[derive(Serialize)]
struct Report {
    accepted_shards: BTreeSet<ShardId>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.accepted_shards.len() {
            0 => write!(formatter, "No shard is unconfirmed, so nothing was changed."),
            count => {
                write!(formatter, "Accepted the disks of {}. All programs continue.", format_count(count, "shard"))
            }
        }
    }
}

fn list_absent_nodes(arguments: &Arguments, map: &ClusterMap) -> Result<BTreeSet<NodeId>> {
    let mut nodes: BTreeSet<_> = arguments.without_node.iter().copied().map(NodeId).collect();
    for &node in &nodes {
        // A replica may be pinned to a node that has been removed since.
        ensure!(
            (NodeId(1)..=map.last_node).contains(&node),
            "--without-node is {node}, which is not a member of the cluster"
        );
    }
    if let Some(name) = &arguments.without_domain {
        let domains: BTreeSet<_> = map.members.values().map(|member| &member.failure_domain).collect();
        ensure!(
            domains.contains(name),
            "--without-domain is {name:?}, but the cluster's failure domains are {domains:?}"
        );
        nodes.extend(map.members.iter().filter(|(_, member)| member.failure_domain == *name).map(|(&node, _)| node));
    }
    Ok(nodes)
}

pub(super) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<()> {
    block_on(async {
        let deadline = tokio::time::Instant::now() + Duration::from_secs(arguments.timeout.into());
        let transport = RecoveryClient { client: options.connect().await?, deadline };
        let map = transport.client.map().clone();
        let acceptance_options = AcceptanceOptions {
            is_forced: arguments.force,
            absent_nodes: list_absent_nodes(&arguments, &map)?,
            accepts_uncertain_tails: arguments.accept_uncertain,
        };
        options.print_report(&Report { accepted_shards: accept_disks(&transport, &map, &acceptance_options).await? })
    })
}
