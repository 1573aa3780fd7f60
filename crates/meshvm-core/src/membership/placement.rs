//! Chooses the target nodes of each shard: a pure function of the cluster map and the nodes' disk space.
//!
//! Every step lowers one of these, and raises none before it: the replicas on nodes that are dead or draining, the
//! replicas that share a failure domain, and the sums of the squares of the nodes' replica weights and leader weights.
//! So the placement converges, and then changes only if the members or the weights in the map do (see `weights`).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use meshvm_protocol::{ClusterMap, NodeId, NodeState, REPLICA_COUNT, ShardId, SpaceUse};

use super::capacity::Capacity;

/// The replicas that one node receives at a time. This limits the rate of rebuilding and balancing.
const INCOMING_COUNT_MAX: usize = 2;
/// Bounds the work of one plan, which passes over all shards for each node that it tries to fill.
const BALANCED_NODE_COUNT_MAX: usize = 32;
/// To relieve the nodes of a large shard, a node takes up to this share of the mean replica count. Each replica also costs
/// CPU time, and a node can lead only its own replicas.
const REPLICA_PERCENT_MAX: usize = 125;

#[derive(Default)]
struct Load {
    replica_count: usize,
    replica_weight: usize,
    leader_weight: usize,
    incoming_count: usize,
    /// What the node has yet to copy.
    missing_bytes: u64,
    peers: BTreeSet<NodeId>,
}

/// What would keep a move from ending.
#[derive(Default, PartialEq)]
pub(super) struct Faults {
    /// Those of an outage, and those whose disks are stalled. They keep their replicas, but get no new ones.
    pub silent_nodes: BTreeSet<NodeId>,
    pub cut_paths: BTreeSet<(NodeId, NodeId)>,
}

impl Faults {
    /// Whether `node` is not among `voters`, and has a cut path to one of them.
    fn is_cut_off(&self, node: NodeId, voters: [NodeId; REPLICA_COUNT]) -> bool {
        let is_cut = |voter| self.cut_paths.contains(&(node, voter)) || self.cut_paths.contains(&(voter, node));
        !voters.contains(&node) && voters.into_iter().any(is_cut)
    }
}

struct MovePlanner<'a> {
    map: &'a mut ClusterMap,
    /// Of the nodes that may hold replicas.
    loads: BTreeMap<NodeId, Load>,
    faults: &'a Faults,
    capacity: &'a Capacity,
    shards_without_space: Vec<ShardId>,
}

/// Returns the shards that must replace a replica, for which no node has room.
pub(super) fn plan_moves(map: &mut ClusterMap, faults: &Faults, capacity: &Capacity) -> Vec<ShardId> {
    supersede_lost_plans(map);
    remove_empty_nodes(map);
    let mut planner = MovePlanner::new(map, faults, capacity);
    for shard in planner.map.all_shards() {
        planner.cancel_copies_without_room(shard);
        planner.repair_shard(shard);
    }
    // The new shards of a reshard count only once they have begun.
    if planner.map.get_reshard_phase() != Some(meshvm_protocol::ReshardPhase::Founding) {
        planner.balance_replicas();
    }
    for shard in planner.map.all_shards() {
        planner.balance_leader(shard);
    }
    planner.shards_without_space
}

/// Makes `node`, which is no longer marked dead, a target of the shards in which it still votes.
pub(super) fn cancel_rebuilds(map: &mut ClusterMap, node: NodeId) {
    if !map.may_hold_replicas(node) {
        return;
    }
    for shard in map.all_shards() {
        let replicas = map.get_replica_set_mut(shard);
        let voters = replicas.configuration.voters;
        if voters.contains(&node)
            && !replicas.target.contains(&node)
            && let Some(replacement) = replicas.target.iter_mut().find(|target| !voters.contains(target))
        {
            *replacement = node;
            replicas.plan_version += 1;
        }
    }
}

/// A recovery of the metadata shard can lose a plan that another shard has followed. That shard ignores earlier ones.
fn supersede_lost_plans(map: &mut ClusterMap) {
    for shard in map.all_shards() {
        let replicas = map.get_replica_set_mut(shard);
        if replicas.configuration.plan_version > replicas.plan_version {
            replicas.plan_version = replicas.configuration.plan_version + 1;
        }
    }
}

/// Waits for all moves, because a leader with an old map may still be adding a node that is no longer a target.
fn remove_empty_nodes(map: &mut ClusterMap) {
    if map.count_moves() > 0 {
        return;
    }
    for (node, state) in map.node_states.clone() {
        if state == NodeState::Removing && map.iter_shards_of(node).next().is_none() {
            map.members.remove(&node);
            map.node_states.remove(&node);
            map.dead_nodes.remove(&node);
        }
    }
}

impl<'a> MovePlanner<'a> {
    fn new(map: &'a mut ClusterMap, faults: &'a Faults, capacity: &'a Capacity) -> Self {
        let usable_nodes = map.members.keys().copied().filter(|&node| map.may_hold_replicas(node));
        let loads = usable_nodes.map(|node| (node, Load::default())).collect();
        let mut planner = Self { map, loads, faults, capacity, shards_without_space: Vec::new() };
        planner.map.all_shards().for_each(|shard| planner.count_shard(shard, 1));
        planner
    }

    /// Adds the shard to the loads of its targets, or with a `sign` of -1 subtracts it.
    fn count_shard(&mut self, shard: ShardId, sign: isize) {
        let replicas = self.map.get_replica_set(shard);
        let weight = self.map.get_weight(shard);
        let add = |sum: &mut usize, value: u16| *sum = sum.saturating_add_signed(sign * value as isize);
        for (index, node) in replicas.target.into_iter().enumerate() {
            let Some(load) = self.loads.get_mut(&node) else { continue };
            add(&mut load.replica_count, weight.replica.min(1));
            add(&mut load.replica_weight, weight.replica);
            add(&mut load.leader_weight, if index == 0 { weight.leader } else { 0 });
            add(&mut load.incoming_count, u16::from(!replicas.configuration.voters.contains(&node)));
            let missing_bytes = self.capacity.get_missing_bytes(node, shard) as i64;
            load.missing_bytes = load.missing_bytes.saturating_add_signed(sign as i64 * missing_bytes);
            load.peers.extend(replicas.target);
        }
    }

    fn set_target(&mut self, shard: ShardId, target: [NodeId; REPLICA_COUNT]) {
        self.count_shard(shard, -1);
        let replicas = self.map.get_replica_set_mut(shard);
        replicas.plan_version += u64::from(target.iter().any(|node| !replicas.target.contains(node)));
        replicas.target = target;
        self.count_shard(shard, 1);
    }

    fn substitute_node(&self, shard: ShardId, old: NodeId, new: NodeId) -> [NodeId; REPLICA_COUNT] {
        self.map.get_replica_set(shard).target.map(|node| if node == old { new } else { node })
    }

    /// The pairs of `nodes` that share a failure domain.
    fn count_conflicts(&self, nodes: [NodeId; REPLICA_COUNT]) -> usize {
        let [first, second, third] = nodes.map(|node| &self.map.members[&node].failure_domain);
        usize::from(first == second) + usize::from(first == third) + usize::from(second == third)
    }

    fn count_new_peers(&self, node: NodeId, target: [NodeId; REPLICA_COUNT]) -> usize {
        target.iter().filter(|peer| !self.loads[&node].peers.contains(peer)).count()
    }

    /// Whether `node`, which is not a target of `shard`, has the disk space to become one.
    fn has_room(&self, node: NodeId, shard: ShardId) -> bool {
        let byte_count = self.loads[&node].missing_bytes + self.capacity.get_missing_bytes(node, shard);
        self.map.get_replica_set(shard).configuration.has_voter(node)
            || self.capacity.has_room(node, SpaceUse::NewReplica, byte_count)
    }

    /// Returns to the old voter if the copy would take its node below the reserve.
    fn cancel_copies_without_room(&mut self, shard: ShardId) {
        let replicas = *self.map.get_replica_set(shard);
        for node in replicas.target.into_iter().filter(|&node| !replicas.configuration.has_voter(node)) {
            let target = self.map.get_replica_set(shard).target;
            if let Some(load) = self.loads.get(&node)
                && self.capacity.get_missing_bytes(node, shard) > 0
                && !self.capacity.has_room(node, SpaceUse::NewData, load.missing_bytes)
                && let Some(voter) = replicas.configuration.voters.into_iter().find(|voter| !target.contains(voter))
            {
                self.set_target(shard, self.substitute_node(shard, node, voter));
            }
        }
    }

    /// Replaces a target that may not hold replicas, or else one that shares a failure domain needlessly.
    fn repair_shard(&mut self, shard: ShardId) {
        let replicas = *self.map.get_replica_set(shard);
        let conflict_count = self.count_conflicts(replicas.target);
        let is_available = |node: &NodeId| {
            self.loads.contains_key(node)
                && (!self.faults.silent_nodes.contains(node) || replicas.configuration.voters.contains(node))
        };
        let is_reachable =
            |node: &NodeId| is_available(node) && !self.faults.is_cut_off(*node, replicas.configuration.voters);
        // The path may be repaired, so a move that is necessary uses it if there is no other node.
        let may_use_cut_path = !self.loads.keys().any(|node| !replicas.target.contains(node) && is_reachable(node))
            && (replicas.is_moving() || !replicas.target.iter().all(is_available));
        let is_usable = |node: &NodeId| if may_use_cut_path { is_available(node) } else { is_reachable(node) };
        let unusable_nodes = replicas.target.into_iter().filter(|node| !is_usable(node));
        // During a move only the node that has no replica yet, or is dead, is replaced.
        let urgent_node = unusable_nodes
            .clone()
            .find(|node| self.map.dead_nodes.contains(node) || !replicas.configuration.voters.contains(node));
        let (old_nodes, conflict_limit) = match urgent_node.or(unusable_nodes.clone().next()) {
            _ if replicas.is_moving() && urgent_node.is_none() => return,
            Some(node) => (vec![node], usize::MAX),
            None if conflict_count > 0 => (replicas.target.to_vec(), conflict_count),
            None => return,
        };
        let candidates = self.loads.iter().filter(|(node, _)| !replicas.target.contains(node) && is_usable(node));
        let has_candidate = candidates.clone().next().is_some();
        let candidates = candidates.filter(|(node, _)| self.has_room(**node, shard));
        let options = candidates.flat_map(|candidate| old_nodes.iter().map(move |&old| (old, candidate)));
        let best = options
            .map(|(old, (&new, load))| {
                let target = self.substitute_node(shard, old, new);
                let needs_copy = !replicas.configuration.has_member(new);
                let is_busy = needs_copy && load.incoming_count >= INCOMING_COUNT_MAX;
                let cost = (needs_copy, load.replica_weight, self.count_new_peers(new, target));
                (self.count_conflicts(target), is_busy, cost, target)
            })
            .min();
        if let Some((conflict_count, false, _, target)) = best
            && conflict_count < conflict_limit
        {
            self.set_target(shard, target);
        } else if best.is_none() && has_candidate && conflict_limit == usize::MAX {
            self.shards_without_space.push(shard);
        }
    }

    fn balance_replicas(&mut self) {
        let weight_max = self.loads.values().map(|load| load.replica_weight).max().unwrap_or(0);
        let mut nodes: Vec<_> = (self.loads.iter())
            .filter(|(_, load)| load.replica_weight + 2 <= weight_max && load.incoming_count < INCOMING_COUNT_MAX)
            .filter(|(node, _)| !self.faults.silent_nodes.contains(node))
            .map(|(&node, load)| (load.replica_weight, node))
            .collect();
        nodes.sort_unstable();
        for (_, node) in nodes.into_iter().take(BALANCED_NODE_COUNT_MAX) {
            while self.loads[&node].incoming_count < INCOMING_COUNT_MAX
                && let Some((shard, target)) = self.choose_move_to(node)
            {
                self.set_target(shard, target);
            }
        }
    }

    /// Takes a replica from a node that then still weighs more than `node` does now. Prefers light shards, then those whose nodes are peers already.
    fn choose_move_to(&self, node: NodeId) -> Option<(ShardId, [NodeId; REPLICA_COUNT])> {
        let Load { replica_weight: own_weight, replica_count: own_count, .. } = self.loads[&node];
        let total_count =
            REPLICA_COUNT * self.map.all_shards().filter(|&shard| self.map.get_weight(shard).replica > 0).count();
        let is_below_count_max = 100 * own_count * self.loads.len() < REPLICA_PERCENT_MAX * total_count;
        let shards = self.map.all_shards().map(|shard| (shard, self.map.get_replica_set(shard)));
        let movable_shards = shards.filter(|&(shard, replicas)| {
            !replicas.is_moving()
                && !self.faults.is_cut_off(node, replicas.configuration.voters)
                && replicas.target.iter().all(|other| *other != node && self.loads.contains_key(other))
                && self.has_room(node, shard)
        });
        let options = movable_shards.flat_map(|(shard, replicas)| {
            replicas.target.into_iter().filter_map(move |old| {
                let old_weight = self.loads[&old].replica_weight;
                let shard_weight = usize::from(self.map.get_weight(shard).replica);
                let target = self.substitute_node(shard, old, node);
                let is_better = shard_weight > 0
                    && old_weight > own_weight + shard_weight
                    && (is_below_count_max || shard_weight > 1 || self.loads[&old].replica_count > own_count + 1)
                    && self.count_conflicts(target) <= self.count_conflicts(replicas.target);
                is_better
                    .then(|| (Reverse(old_weight), (shard_weight, self.count_new_peers(node, target)), shard, target))
            })
        });
        options.min().map(|(_, _, shard, target)| (shard, target))
    }

    fn balance_leader(&mut self, shard: ShardId) {
        let replicas = *self.map.get_replica_set(shard);
        let mut target = replicas.target;
        let get_weight = |index: usize| self.loads.get(&target[index]).map_or(usize::MAX, |load| load.leader_weight);
        let best_index = (1..REPLICA_COUNT).min_by_key(|&index| get_weight(index)).expect("a shard has followers");
        // The leader of a hot shard measures its weight. Another node could measure a lower one, and so return the shard.
        let weight = self.map.get_weight(shard).leader;
        let is_pinned = weight == 0 || (weight > 1 && self.loads.contains_key(&target[0]));
        if !replicas.is_moving() && !is_pinned && get_weight(0).saturating_sub(get_weight(best_index)) > 1 {
            target.swap(0, best_index);
            self.set_target(shard, target);
        }
        // Nodes and clients try the first voter first.
        let rank = |node: &NodeId| target.iter().position(|other| other == node).unwrap_or(REPLICA_COUNT);
        self.map.get_replica_set_mut(shard).configuration.voters.sort_by_key(rank);
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::{ClusterId, Configuration, Member, ShardWeight};

    use super::*;

    fn build_member(host: usize, port: usize) -> Member {
        Member { address: format!("{host}:{port}"), failure_domain: host.to_string() }
    }

    fn build_map(host_count: usize, nodes_per_host: usize) -> ClusterMap {
        let members = (0..host_count * nodes_per_host).map(|index| build_member(index / nodes_per_host, index));
        ClusterMap::new(ClusterId(1), members.collect(), None).unwrap()
    }

    fn add_node(map: &mut ClusterMap, host: usize) {
        map.last_node.0 += 1;
        map.members.insert(map.last_node, build_member(host, map.last_node.0 as usize));
    }

    /// Completes every planned move at once until a plan changes nothing, and returns the number of copied replicas.
    fn complete_moves(map: &mut ClusterMap) -> usize {
        let mut copy_count = 0;
        for _ in 0..1000 {
            let old = map.clone();
            plan_moves(map, &Faults::default(), &Capacity::default());
            if *map == old {
                return copy_count;
            }
            let mut incoming_counts = BTreeMap::new();
            for shard in map.all_shards() {
                let replicas = map.get_replica_set_mut(shard);
                for node in replicas.target.into_iter().filter(|&node| !replicas.configuration.has_voter(node)) {
                    *incoming_counts.entry(node).or_insert(0) += 1;
                }
                let (voters, plan_version) = (replicas.target, replicas.plan_version);
                replicas.configuration = Configuration { voters, plan_version, ..replicas.configuration };
            }
            assert!(incoming_counts.values().all(|&count| count <= INCOMING_COUNT_MAX), "{incoming_counts:?}");
            copy_count += incoming_counts.values().sum::<usize>();
        }
        panic!("the placement does not converge");
    }

    fn measure_nodes(map: &ClusterMap, measure: impl Fn(NodeId) -> usize) -> (usize, usize) {
        let values: Vec<_> = map.members.keys().map(|&node| measure(node)).collect();
        (*values.iter().min().unwrap(), *values.iter().max().unwrap())
    }

    fn count_domains_min(map: &ClusterMap) -> usize {
        let domains = |shard| map.get_replicas(shard).iter().map(|node| &map.members[node].failure_domain);
        map.all_shards().map(|shard| domains(shard).collect::<BTreeSet<_>>().len()).min().unwrap()
    }

    #[test]
    fn growth_balances_replicas_and_leaders_with_few_copies_and_peers() {
        let mut map = build_map(100, 4);
        (0..100).for_each(|index| add_node(&mut map, 100 + index / 4));
        let copy_count = complete_moves(&mut map);
        let replica_counts = measure_nodes(&map, |node| map.iter_shards_of(node).count());
        let leader_counts =
            measure_nodes(&map, |node| map.all_shards().filter(|&shard| map.get_replicas(shard)[0] == node).count());
        let peer_counts = measure_nodes(&map, |node| {
            map.iter_shards_of(node).flat_map(|shard| map.get_replicas(shard)).collect::<BTreeSet<_>>().len() - 1
        });
        println!("{copy_count} copies, replicas {replica_counts:?}, leaders {leader_counts:?}, peers {peer_counts:?}");
        assert_eq!((replica_counts, count_domains_min(&map)), ((9, 10), 3));
        assert!(copy_count <= 1100 && leader_counts.1 <= 5 && peer_counts.1 <= 14);
    }

    #[test]
    fn the_default_shard_count_gives_a_replica_to_each_of_ten_times_as_many_nodes() {
        for host_count in [3, 8, 20] {
            let mut map = build_map(host_count, 1);
            (host_count..10 * host_count).for_each(|host| add_node(&mut map, host));
            complete_moves(&mut map);
            assert_eq!(measure_nodes(&map, |node| map.iter_shards_of(node).count()), (1, 2), "{host_count} hosts");
        }
    }

    #[test]
    fn large_shard_stays_and_the_other_replicas_leave_its_nodes() {
        let mut map = build_map(3, 5);
        let nodes = map.get_replica_set(ShardId(7)).target;
        map.weights.insert(ShardId(7), ShardWeight { replica: 50, leader: 1 });
        let old_count: usize = nodes.iter().map(|&node| map.iter_shards_of(node).count()).sum();
        assert!(complete_moves(&mut map) <= old_count);
        assert_eq!(
            (nodes.map(|node| map.iter_shards_of(node).collect::<Vec<_>>()), count_domains_min(&map)),
            ([(); 3].map(|_| vec![ShardId(7)]), 3)
        );
        map.weights.clear();
        complete_moves(&mut map);
        assert_eq!(measure_nodes(&map, |node| map.iter_shards_of(node).count()), (12, 13));
    }

    #[test]
    fn large_shard_leaves_no_node_of_a_small_cluster_without_work() {
        let mut map = build_map(6, 1);
        map.weights.insert(ShardId(7), ShardWeight { replica: 1000, leader: 1 });
        complete_moves(&mut map);
        assert_eq!(measure_nodes(&map, |node| map.iter_shards_of(node).count()), (9, 16));
        let count_leaders = |node| map.all_shards().filter(|&shard| map.get_replicas(shard)[0] == node).count();
        assert!(measure_nodes(&map, count_leaders).1 <= 6);
    }

    #[test]
    fn hot_shard_stays_and_the_other_leaders_leave_its_node() {
        let mut map = build_map(8, 1);
        let node = map.get_replicas(ShardId(7))[0];
        map.weights.insert(ShardId(7), ShardWeight { replica: 1, leader: 10 });
        assert_eq!(complete_moves(&mut map), 0);
        assert_eq!(Vec::from_iter(map.all_shards().filter(|&shard| map.get_replicas(shard)[0] == node)), [ShardId(7)]);
    }

    /// A shard that is hot on one node is a typical one on another that has busier shards.
    #[test]
    fn leaders_converge_although_weights_depend_on_the_node_that_measures_them() {
        for seed in 0..100_u32 {
            let mut map = build_map(8, 1);
            let has_converged = (0..50).any(|_| {
                let old_map = map.clone();
                for shard in old_map.data_shards() {
                    let text = format!("{seed} {shard} {}", old_map.get_replica_set(shard).target[0]);
                    let leader = [1, 1, 8, 30][twox_hash::XxHash3_64::oneshot(text.as_bytes()) as usize % 4];
                    map.weights.insert(shard, ShardWeight { replica: 1, leader });
                }
                complete_moves(&mut map);
                map == old_map
            });
            assert!(has_converged, "seed={seed}");
        }
    }

    #[test]
    fn a_third_failure_domain_gets_a_replica_of_every_shard() {
        let mut map = build_map(2, 2);
        add_node(&mut map, 2);
        complete_moves(&mut map);
        assert_eq!(count_domains_min(&map), 3);
    }

    #[test]
    fn plan_supersedes_a_lost_one_that_a_shard_has_followed() {
        let mut map = build_map(5, 1);
        complete_moves(&mut map);
        map.get_replica_set_mut(ShardId(1)).configuration.plan_version = 7;
        let expected_target = map.get_replica_set(ShardId(1)).target;
        plan_moves(&mut map, &Faults::default(), &Capacity::default());
        let replicas = map.get_replica_set(ShardId(1));
        assert_eq!((replicas.plan_version, replicas.target), (8, expected_target));
    }

    #[test]
    fn dead_and_removed_nodes_lose_their_replicas() {
        let mut map = build_map(5, 2);
        map.dead_nodes.insert(NodeId(1));
        map.node_states.insert(NodeId(4), NodeState::Removing);
        complete_moves(&mut map);
        assert!(map.members.contains_key(&NodeId(1)) && !map.members.contains_key(&NodeId(4)));
        assert_eq!((map.iter_shards_of(NodeId(1)).count(), count_domains_min(&map)), (0, 3));
    }
}
