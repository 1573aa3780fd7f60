//! Membership changes, and the checks of their outcome.

use std::collections::BTreeSet;
use std::time::Duration;

use meshvm_protocol::{ClusterMap, Member, NodeId, NodeState, REPLICA_COUNT};

use crate::faults::Phase;
use crate::scheduler::Event;
use crate::simulation::Simulation;
use crate::violation::require;
use crate::{FaultKind, Scenario, Violation};

/// In one of this many consecutive seeds, the nodes of a scenario with operations choose failure domains.
const FAILURE_DOMAIN_SEED_PERIOD: u64 = 3;
const ZONE_COUNT: u64 = 4;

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

impl Scenario {
    pub(crate) fn build_founder(&self, index: u32) -> Member {
        let (member, zone) = (build_member(index), (index - 1).checked_rem(self.zone_count));
        Member { failure_domain: zone.map_or(member.failure_domain, |zone| format!("zone{zone}")), ..member }
    }

    fn has_failure_domains(&self) -> bool {
        !self.operations.is_empty() && self.seed % FAILURE_DOMAIN_SEED_PERIOD == FAILURE_DOMAIN_SEED_PERIOD - 1
    }

    /// Boot ids are random, so most restarts move the node to another zone. Some starts name none.
    pub(crate) fn choose_failure_domain(&self, boot_id: u64) -> Option<String> {
        let zone = boot_id % (ZONE_COUNT + 1);
        (self.has_failure_domains() && zone < ZONE_COUNT).then(|| format!("zone{zone}"))
    }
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
        if latest.resharding.is_due {
            let machines = latest.members.keys().filter(|&&node| Some(node) != self.get_dead_node());
            let machines = machines.filter_map(|node| self.machines.get(node));
            let releases = BTreeSet::from_iter(machines.map(|machine| machine.installation.is_next_release));
            self.context.has_mixed_releases.set(releases.len() > 1);
        }
        // Every node is given the same first map, and comparing it would dominate the run of a large cluster.
        require!(
            map.version < latest.version.max(1) || *map == *latest,
            NodesStayHealthy,
            "two maps: {map:?} {latest:?}"
        );
        Ok(())
    }

    /// A recovery ends the operator's client, which may not have had the answer to its last join. A real node repeats
    /// its request, so its machine starts if the latest map has that member.
    pub(crate) fn complete_unanswered_join(&mut self) {
        let map = self.context.latest_map.borrow().clone();
        let node = map.find_node(&build_member(self.machines.len() as u32 + 1).address);
        if let Some(node) = node.filter(|_| self.rollbacks.is_loss_accepted) {
            self.count_event("joins after a recovery");
            self.context.get_scheduler().schedule_event(Duration::ZERO, Event::Join { node, map: Box::new(map) });
        }
    }

    /// Requires that every node has the latest map and exactly its replicas, that nothing is left to move, and that no
    /// pin outlasts its silent node.
    pub(crate) fn check_placement(&self) -> Result<(), Violation> {
        let (map, dead_node) = (&*self.context.latest_map.borrow(), self.get_dead_node());
        let pinned_node = self.machines.iter().find(|(_, machine)| machine.has_pin()).map(|(node, _)| node);
        require!(dead_node.is_some() || pinned_node.is_none(), NodesStayHealthy, "{pinned_node:?} is still pinned");
        let has_machines = map.members.keys().all(|node| self.machines.contains_key(node));
        require!(has_machines, NodesStayHealthy, "a late join has added a member without a machine to {map:?}");
        let usable_nodes: Vec<_> = (map.members.keys().copied())
            .filter(|&node| map.get_node_state(node) == NodeState::Active && Some(node) != dead_node)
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
            let domains = status.requested_failure_domain.zip(map.members.get(&node));
            let has_domain = domains.is_none_or(|(name, member)| member.failure_domain == name);
            require!(has_domain, NodesStayHealthy, "node {node} lacks its failure domain in {map:?}");
        }
        if self.scenario.has_failure_domains() || self.scenario.zone_count > 0 {
            // Zones of unequal sizes permit no balance.
            require!(is_spread(map, &usable_nodes), NodesStayHealthy, "replicas share a failure domain: {map:?}");
            return Ok(());
        }
        // `is_balanced` ignores the shards without a weight.
        let unweighted_shard = map.get_layout().iter_shards().find(|&shard| map.get_weight(shard).replica == 0);
        require!(
            map.resharding.plan.is_some() || unweighted_shard.is_none(),
            NodesStayHealthy,
            "{unweighted_shard:?} has no weight in {map:?}"
        );
        let is_first_placement = map.version == map.tokens.change_count;
        require!(is_first_placement || is_balanced(map, &usable_nodes), NodesStayHealthy, "unbalanced: {map:?}");
        Ok(())
    }
}

/// Whether no node could pass a replica to a lighter one. Without large shards, the replica counts differ by at most 1.
/// A node with 1.25 times the mean count takes a shard of weight 1 only from a node with at least two more replicas.
fn is_balanced(map: &ClusterMap, nodes: &[NodeId]) -> bool {
    let get_weight = |shard| u32::from(map.get_weight(shard).replica);
    let weights =
        Vec::from_iter(nodes.iter().map(|&node| (node, map.iter_shards_of(node).map(get_weight).sum::<u32>())));
    let count_replicas = |node| map.iter_shards_of(node).filter(|&shard| get_weight(shard) > 0).count();
    let total_count = REPLICA_COUNT * map.all_shards().filter(|&shard| get_weight(shard) > 0).count();
    weights.iter().all(|&(node, weight)| {
        weights.iter().all(|&(other, other_weight)| {
            let mut shards = map.iter_shards_of(node).filter(|&shard| !map.get_replica_set(shard).has_node(other));
            let is_full = 4 * count_replicas(other) * nodes.len() >= 5 * total_count
                && count_replicas(node) <= count_replicas(other) + 1;
            shards.all(|shard| {
                get_weight(shard) == 0
                    || weight <= other_weight + get_weight(shard)
                    || (is_full && get_weight(shard) == 1)
            })
        })
    })
}

/// Whether each shard is in as many failure domains as `nodes` permit.
fn is_spread(map: &ClusterMap, nodes: &[NodeId]) -> bool {
    let count_domains =
        |nodes: &[NodeId]| BTreeSet::from_iter(nodes.iter().map(|node| &map.members[node].failure_domain)).len();
    map.all_shards().all(|shard| count_domains(map.get_replicas(shard)) == count_domains(nodes).min(REPLICA_COUNT))
}
