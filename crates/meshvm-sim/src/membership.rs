//! Membership changes, and the checks of their outcome.

use std::collections::BTreeSet;

use meshvm_protocol::{ClusterMap, Member, NodeId, NodeState, REPLICA_COUNT};

use crate::faults::Phase;
use crate::simulation::Simulation;
use crate::violation::require;
use crate::{FaultKind, Violation};

/// All but `Join` apply to a random node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Join,
    Drain,
    Resume,
    Remove,
}

pub(crate) fn build_member(index: u32) -> Member {
    Member { address: format!("node{index}"), failure_domain: format!("host{index}") }
}

pub(crate) fn parse_address(address: &str) -> Option<NodeId> {
    Some(NodeId(address.strip_prefix("node")?.parse().ok()?))
}

impl Simulation<'_> {
    /// In a scenario with operations, a node that crashes in the outage never returns.
    pub(crate) fn get_dead_node(&self) -> Option<NodeId> {
        let (node, kind) = self.scenario.outage?;
        let is_permanent = !self.scenario.operations.is_empty() && self.has_had_outage;
        (kind == FaultKind::Crash && (self.phase == Phase::Outage || is_permanent)).then_some(node)
    }

    /// Gives the clients the map of `node` if it is the latest.
    pub(crate) fn observe_map(&mut self, node: NodeId) -> Result<(), Violation> {
        let Some(map) = self.machines[&node].get_map() else { return Ok(()) };
        let synced_version = self.machines[&node].synced_map_version;
        require!(map.version >= synced_version, NodesStayHealthy, "node {node} has lost map {synced_version}");
        let mut latest = self.context.latest_map.borrow_mut();
        if map.version > latest.version {
            *latest = map.clone();
        }
        // Every node is given the same first map, and comparing it would dominate the run of a large cluster.
        require!(
            map.version < latest.version.max(1) || *map == *latest,
            NodesStayHealthy,
            "two maps: {map:?} {latest:?}"
        );
        Ok(())
    }

    /// Requires that every node has the latest map and exactly its replicas, and that nothing is left to move.
    pub(crate) fn check_placement(&self) -> Result<(), Violation> {
        let (map, dead_node) = (&*self.context.latest_map.borrow(), self.get_dead_node());
        // A recovery ends the operator's client, which may not have had the answer to its last join.
        let unanswered_join = self.rollbacks.is_loss_accepted.then(|| build_member(self.machines.len() as u32 + 1));
        let has_machines = map
            .members
            .iter()
            .all(|(node, member)| self.machines.contains_key(node) || unanswered_join.as_ref() == Some(member));
        require!(has_machines, NodesStayHealthy, "a late join has added a member without a machine to {map:?}");
        let usable_nodes: Vec<_> = (map.members.keys().copied())
            .filter(|&node| map.get_node_state(node) == NodeState::Active && Some(node) != dead_node)
            .filter(|node| self.machines.contains_key(node))
            .collect();
        if self.scenario.operations.is_empty() || usable_nodes.len() < REPLICA_COUNT {
            return Ok(());
        }
        require!(map.count_moves() == 0, NodesStayHealthy, "moves are unfinished in {map:?}");
        let is_removing = map.node_states.values().any(|&state| state == NodeState::Removing);
        require!(!is_removing, NodesStayHealthy, "a removal is unfinished in {map:?}");
        for (&node, machine) in &self.machines {
            let expected: BTreeSet<_> = map.iter_shards_of(node).collect();
            require!(usable_nodes.contains(&node) || expected.is_empty(), NodesStayHealthy, "node {node} in {map:?}");
            let Some(status) = machine.get_status() else { continue };
            let actual: BTreeSet<_> = status.replicas.iter().map(|replica| replica.shard).collect();
            require!(actual == expected, NothingLeaks, "node {node} has shards {actual:?}, expected {expected:?}");
        }
        let is_first_placement = map.version == map.tokens.change_count;
        require!(is_first_placement || is_balanced(map, &usable_nodes), NodesStayHealthy, "unbalanced: {map:?}");
        Ok(())
    }
}

fn is_balanced(map: &ClusterMap, nodes: &[NodeId]) -> bool {
    let counts = || nodes.iter().map(|&node| map.iter_shards_of(node).count());
    counts().max() <= counts().min().map(|count| count + 1)
}
