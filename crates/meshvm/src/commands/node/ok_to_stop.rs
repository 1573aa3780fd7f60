//! `meshvm node ok-to-stop`.

use std::fmt;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Args;
use meshvm_protocol::{NodeId, NodeStatus, ShardId};
use serde::Serialize;

use super::changes::parse_node;
use crate::commands::block_on;
use crate::exit_code;
use crate::options::GlobalOptions;
use crate::text::format_count;

#[derive(Args)]
pub(super) struct Arguments {
    /// The node's id or address, as `meshvm cluster status` shows them
    node: String,
}

#[derive(Serialize)]
struct Report {
    node: NodeId,
    is_ok_to_stop: bool,
    /// Those that a restart would stall.
    shards: Vec<ShardReport>,
}

#[derive(Serialize)]
struct ShardReport {
    id: ShardId,
    problems: Vec<String>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_ok_to_stop {
            return write!(formatter, "A restart of node {} stalls no shard.", self.node);
        }
        write!(formatter, "A restart of node {} would stall {}:", self.node, format_count(self.shards.len(), "shard"))?;
        self.shards
            .iter()
            .try_for_each(|shard| write!(formatter, "\n  shard {}: {}", shard.id, shard.problems.join("; ")))
    }
}

/// Says why the replica on `peer` could not be part of a quorum of `shard` that consists of `peers`.
fn describe_problem(shard: ShardId, peer: NodeId, peers: &[NodeId], status: Option<&NodeStatus>) -> Option<String> {
    let Some(status) = status else { return Some(format!("node {peer} does not answer")) };
    let Some(replica) = status.replicas.iter().find(|replica| replica.shard == shard) else {
        return Some(format!("node {peer} has no replica"));
    };
    if let Some(problem) = replica.describe_problem() {
        return Some(format!("node {peer}: {problem}"));
    }
    let silent_peer = peers.iter().find(|other| status.unreachable_peers.contains(other))?;
    Some(format!("node {peer} gets no heartbeat from node {silent_peer}"))
}

pub(super) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    let seed_map = block_on(async { Ok(options.connect().await?.map().clone()) })?;
    let (map, statuses) = options.create_monitor()?.get_latest_statuses(&seed_map);
    let node = parse_node(&arguments.node, &map)?;
    ensure!(map.members.contains_key(&node), "node {node} is not a member of the cluster");
    let get_status = |peer| statuses.get(&peer).and_then(|status| status.as_ref().ok());
    // A learner counts, because it may be promoted before it stops.
    let shards = map.iter_shards_of(node).map(|id| {
        let peers: Vec<_> = map.get_replica_set(id).configuration.iter_voters().filter(|&peer| peer != node).collect();
        let problems = peers.iter().filter_map(|&peer| describe_problem(id, peer, &peers, get_status(peer)));
        ShardReport { id, problems: problems.collect() }
    });
    let shards: Vec<_> = shards.filter(|shard| !shard.problems.is_empty()).collect();
    let report = Report { node, is_ok_to_stop: shards.is_empty(), shards };
    options.print_report(&report)?;
    Ok(exit_code::from_success(report.is_ok_to_stop))
}
