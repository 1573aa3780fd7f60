//! `meshvm node ok-to-stop`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use futures_util::future::join_all;
use meshvm_protocol::{NodeId, NodeStatus, ShardId};
use serde::Serialize;

use super::changes::parse_node;
use crate::commands::block_on;
use crate::exit_code;
use crate::options::GlobalOptions;
use crate::text::format_count;

const STATUS_TIMEOUT: Duration = Duration::from_secs(10);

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

/// Says why the replica on `peer` could not be part of a quorum of `shard`.
fn describe_problem(shard: ShardId, peer: NodeId, status: Option<&NodeStatus>) -> Option<String> {
    let Some(status) = status else { return Some(format!("node {peer} does not answer")) };
    let Some(replica) = status.replicas.iter().find(|replica| replica.shard == shard) else {
        return Some(format!("node {peer} has no replica"));
    };
    replica.describe_problem().map(|problem| format!("node {peer}: {problem}"))
}

pub(super) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let client = options.connect().await?;
        let map = client.map();
        let node = parse_node(&arguments.node, map)?;
        ensure!(map.members.contains_key(&node), "node {node} is not a member of the cluster");
        // A learner counts, because it may be promoted before it stops.
        let iter_peers = |shard| map.get_replica_set(shard).configuration.iter_voters().filter(|&peer| peer != node);
        let peers: BTreeSet<_> = map.iter_shards_of(node).flat_map(iter_peers).collect();
        let queries =
            peers.into_iter().map(async |peer| (peer, client.query_member_status(peer, STATUS_TIMEOUT).await.ok()));
        let statuses = BTreeMap::from_iter(join_all(queries).await);
        let shards = map.iter_shards_of(node).map(|id| {
            let problems = iter_peers(id).filter_map(|peer| describe_problem(id, peer, statuses[&peer].as_ref()));
            ShardReport { id, problems: problems.collect() }
        });
        let shards: Vec<_> = shards.filter(|shard| !shard.problems.is_empty()).collect();
        let report = Report { node, is_ok_to_stop: shards.is_empty(), shards };
        options.print_report(&report)?;
        Ok(exit_code::from_success(report.is_ok_to_stop))
    })
}
