//! `meshvm node ok-to-stop`.

use std::collections::BTreeSet;
use std::fmt;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Args;
use meshvm_protocol::{NodeId, NodeStatus, ReplicaSet, ShardId};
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

fn list_problems<'a>(
    shard: ShardId,
    replicas: &ReplicaSet,
    stopped_node: NodeId,
    get_status: impl Fn(NodeId) -> Option<&'a NodeStatus>,
) -> Vec<String> {
    // The map lags behind the shard, so a silent target of a move may be a voter already.
    let may_vote = |&peer: &NodeId| replicas.configuration.has_voter(peer) || get_status(peer).is_none();
    let mut peers = BTreeSet::from_iter(replicas.iter_nodes().filter(may_vote));
    peers.remove(&stopped_node);
    let peers = Vec::from_iter(peers);
    peers.iter().filter_map(|&peer| describe_problem(shard, peer, &peers, get_status(peer))).collect()
}

pub(super) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    let seed_map = block_on(async { Ok(options.connect().await?.map().clone()) })?;
    let (map, statuses) = options.create_monitor()?.get_latest_statuses(&seed_map);
    let node = parse_node(&arguments.node, &map)?;
    ensure!(map.members.contains_key(&node), "node {node} is not a member of the cluster");
    let get_status = |peer| statuses.get(&peer).and_then(|status| status.as_ref().ok());
    // A learner counts, because it may be promoted before it stops.
    let shards = map
        .iter_shards_of(node)
        .map(|id| ShardReport { id, problems: list_problems(id, map.get_replica_set(id), node, get_status) });
    let shards: Vec<_> = shards.filter(|shard| !shard.problems.is_empty()).collect();
    let report = Report { node, is_ok_to_stop: shards.is_empty(), shards };
    options.print_report(&report)?;
    Ok(exit_code::from_success(report.is_ok_to_stop))
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::{Configuration, Epoch, ReplicaRole, ReplicaStatus};

    use super::*;

    fn create_follower(shard: ShardId) -> ReplicaStatus {
        ReplicaStatus {
            shard,
            role: ReplicaRole::Follower,
            epoch: Epoch(1),
            leader: Some(NodeId(1)),
            applied_index: 1,
            stop_count: 0,
            outbox_length: 0,
            incarnation: Default::default(),
            is_unconfirmed: false,
            problem: None,
        }
    }

    #[test]
    fn silent_target_of_a_move_counts_as_a_voter() {
        let (shard, voters) = (ShardId(1), [1, 2, 3].map(NodeId));
        let configuration = Configuration { version: 0, entry: (Epoch(0), 0), plan_version: 0, voters, joiner: None };
        let replicas = ReplicaSet { configuration, target: [1, 2, 4].map(NodeId), plan_version: 1 };
        let voter_status = NodeStatus { replicas: vec![create_follower(shard)], ..Default::default() };
        for (target_status, expected) in [(Some(&NodeStatus::default()), &[][..]), (None, &["node 4 does not answer"])]
        {
            let get_status = |node| if voters.contains(&node) { Some(&voter_status) } else { target_status };
            assert_eq!(list_problems(shard, &replicas, NodeId(1), get_status), expected);
        }
    }

    /// Expected to fail: see docs/known-issues.md.
    #[test]
    #[should_panic(expected = "a peer without disk space counts for a quorum")]
    fn peer_without_disk_space_prevents_a_stop() {
        let (shard, node) = (ShardId(1), NodeId(3));
        let full_disk = Some(meshvm_protocol::FullDisk { node, free_bytes: 0, reserve_bytes: 64 << 20 });
        let status = NodeStatus { replicas: vec![create_follower(shard)], full_disk, ..Default::default() };
        let problem = describe_problem(shard, node, &[NodeId(2), node], Some(&status));
        assert!(problem.is_some(), "a peer without disk space counts for a quorum");
    }
}
