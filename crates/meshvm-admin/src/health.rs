//! The health of a cluster, derived from what its nodes report.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use meshvm_protocol::{
    ClusterMap, Epoch, FullDisk, NodeId, NodeState, NodeStatus, REPLICA_COUNT, ReplicaRole, ReplicaStatus,
    RequestError, ShardId, Slowness,
};
use serde::Serialize;

use crate::failure_domains::{FailureDomainHealth, assess_failure_domains};

pub(crate) const QUORUM_SIZE: usize = REPLICA_COUNT / 2 + 1;
const LISTED_SHARD_COUNT_MAX: usize = 20;
/// A smaller lag is normal under load, because the nodes answer at different times.
const REPORTED_LAG_ENTRY_COUNT_MIN: u64 = 100;

#[derive(Clone, Debug, Serialize)]
pub struct ClusterHealth {
    /// Every shard has a leader and a quorum.
    pub is_available: bool,
    /// In addition, every node answers, none is slow at present or has a full disk, every replica takes part in its shard, and no restore
    /// is incomplete.
    pub is_healthy: bool,
    pub cluster_version: u32,
    /// The shards with a replica that is moving to another node.
    pub move_count: usize,
    /// The shards that must replace a replica, for which no node has the disk space.
    pub shards_without_space: Vec<ShardId>,
    /// Not serialized, because `meshvm cluster status` adds fields to each node.
    #[serde(skip)]
    pub nodes: Vec<NodeHealth>,
    pub shards: Vec<ShardHealth>,
    pub failure_domains: Vec<FailureDomainHealth>,
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeHealth {
    pub id: NodeId,
    pub address: String,
    pub failure_domain: String,
    /// The node's `--failure-domain`, until the cluster map lists it.
    pub pending_failure_domain: Option<String>,
    /// Why the node did not answer.
    pub error: Option<String>,
    pub state: NodeState,
    /// It was silent for the rebuild timeout.
    pub is_dead: bool,
    /// The newest cluster version that its release supports, if it answers.
    pub installed_version: Option<u64>,
    pub slowness: Option<Slowness>,
    pub full_disk: Option<FullDisk>,
    /// Includes the replicas that are moving to or from the node.
    pub replica_count: usize,
    pub leader_count: usize,
    pub counters: BTreeMap<String, u64>,
    pub gauges: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ShardHealth {
    pub id: ShardId,
    /// The preferred leader first.
    pub replicas: Vec<NodeId>,
    /// `None` if the shard is stalled.
    pub leader: Option<NodeId>,
    pub epoch: Epoch,
    /// The stops that the leader has applied since its process started.
    pub stop_count: u64,
    /// The highest one of any replica.
    pub applied_index: u64,
    /// The entries up to `applied_index` that the slowest working replica has not applied.
    pub lag_entry_count: u64,
    /// Two replicas have restarted together, and the shard waits for the confirmation of their disks.
    pub is_unconfirmed: bool,
    /// Why replicas do not take part.
    pub problems: Vec<String>,
}

impl ClusterHealth {
    pub fn assess(map: &ClusterMap, statuses: BTreeMap<NodeId, anyhow::Result<NodeStatus>>) -> Self {
        let mut shards: Vec<_> = map.all_shards().map(|shard| assess_shard(map, shard, &statuses)).collect();
        // The metadata shard is the last to enter an incarnation.
        let leaders = statuses.values().flatten().flat_map(|status| &status.replicas);
        let leaders = leaders.filter(|replica| replica.role == ReplicaRole::Leader);
        if leaders.max_by_key(|leader| (leader.incarnation, leader.shard == ShardId::METADATA)).is_some_and(|leader| {
            leader.shard != ShardId::METADATA && leader.incarnation.0 > 0 && shards[0].leader.is_some()
        }) {
            shards[0].problems.push("new jobs are refused until `meshvm cluster recover` has finished".to_owned());
        }
        let mut replica_counts = BTreeMap::new();
        for shard in map.all_shards() {
            for node in map.get_replica_set(shard).iter_nodes().collect::<BTreeSet<_>>() {
                *replica_counts.entry(node).or_default() += 1;
            }
        }
        let failure_domains = assess_failure_domains(map, |node| statuses.get(&node).is_some_and(Result::is_ok));
        let planner_status = shards[0].leader.and_then(|node| statuses[&node].as_ref().ok());
        let shards_without_space = planner_status.map(|status| status.shards_without_space.clone()).unwrap_or_default();
        let nodes: Vec<_> = (statuses.into_iter())
            .map(|(id, status)| {
                let error = status.as_ref().err().map(|error| format!("{error:#}"));
                let failure_domain = map.members[&id].failure_domain.clone();
                let requested_domain = status.as_ref().ok().and_then(|status| status.requested_failure_domain.clone());
                let NodeStatus { counters, gauges, slowness, full_disk, .. } = status.unwrap_or_default();
                let leader_count = shards.iter().filter(|shard| shard.leader == Some(id)).count();
                NodeHealth {
                    id,
                    address: map.members[&id].address.clone(),
                    pending_failure_domain: requested_domain.filter(|name| *name != failure_domain),
                    failure_domain,
                    error,
                    state: map.get_node_state(id),
                    is_dead: map.dead_nodes.contains(&id),
                    installed_version: gauges.get("installed_version").copied(),
                    slowness,
                    full_disk,
                    replica_count: replica_counts.get(&id).copied().unwrap_or(0),
                    leader_count,
                    counters,
                    gauges,
                }
            })
            .collect();
        let mut health = Self {
            is_available: shards.iter().all(|shard| shard.leader.is_some()),
            is_healthy: false,
            cluster_version: map.get_cluster_version(),
            move_count: map.count_moves(),
            shards_without_space,
            nodes,
            shards,
            failure_domains,
        };
        let has_slow_node = health.nodes.iter().flat_map(|node| &node.slowness).any(|slowness| slowness.is_current);
        let has_full_disk = health.nodes.iter().any(|node| node.full_disk.is_some());
        health.is_healthy =
            health.has_healthy_replicas() && !health.has_incomplete_restore() && !has_slow_node && !has_full_disk;
        health
    }

    pub(crate) fn has_healthy_replicas(&self) -> bool {
        self.shards.iter().all(ShardHealth::is_healthy) && self.nodes.iter().all(|node| node.error.is_none())
    }

    fn has_incomplete_restore(&self) -> bool {
        self.nodes.iter().any(|node| node.gauges.get("restoring_shards") > Some(&0))
    }

    /// Describes the progress of a rolling upgrade, if a node has a later release than the cluster version.
    fn describe_upgrade(&self) -> Option<String> {
        let (active, versions) = (self.cluster_version, self.nodes.iter().filter_map(|node| node.installed_version));
        let newest = versions.clone().max().filter(|&newest| newest > active.into())?;
        let (count, node_count) = (versions.filter(|&version| version == newest).count(), self.nodes.len());
        let advice = if count == node_count { "; `meshvm cluster upgrade` activates it" } else { "" };
        Some(format!(
            "cluster version {active} is active, and {count} of {node_count} nodes have version {newest} installed{advice}"
        ))
    }

    /// Whether no replica is moving or waits for disk space, and no changed failure domain is about to move any.
    pub fn has_final_placement(&self) -> bool {
        self.move_count == 0
            && self.shards_without_space.is_empty()
            && self.nodes.iter().all(|node| node.pending_failure_domain.is_none())
    }

    /// Whether every shard is led by its preferred replica, unless that is slow, so that no transfer is pending.
    pub fn has_preferred_leaders(&self) -> bool {
        let is_slow = |id| self.nodes.iter().any(|node| node.id == id && node.slowness.is_some());
        self.shards.iter().all(|shard| shard.leader == Some(shard.replicas[0]) || is_slow(shard.replicas[0]))
    }
}

impl ShardHealth {
    pub fn is_healthy(&self) -> bool {
        self.leader.is_some() && self.problems.is_empty()
    }
}

fn assess_shard(
    map: &ClusterMap,
    shard: ShardId,
    statuses: &BTreeMap<NodeId, anyhow::Result<NodeStatus>>,
) -> ShardHealth {
    let mut problems = Vec::new();
    let mut voters: Vec<(NodeId, &ReplicaStatus)> = Vec::new();
    for &node in map.get_replicas(shard) {
        let Some(Ok(status)) = statuses.get(&node) else {
            problems.push(format!("node {node} does not answer"));
            continue;
        };
        let Some(replica) = status.replicas.iter().find(|replica| replica.shard == shard) else {
            problems.push(format!("node {node} has no replica"));
            continue;
        };
        let is_recovering = replica.role == ReplicaRole::Recovering;
        let problem = replica.problem.as_deref().or(is_recovering.then_some("recovering"));
        problems.extend(problem.map(|problem| format!("node {node}: {problem}")));
        voters.extend((!is_recovering).then_some((node, replica)));
    }
    // A replica that is moving in may vote, and even lead, before the map lists it.
    for node in map.get_replica_set(shard).target.into_iter().filter(|node| !map.get_replicas(shard).contains(node)) {
        let replicas = statuses.get(&node).into_iter().flatten().flat_map(|status| &status.replicas);
        let working = replicas.filter(|replica| replica.shard == shard && replica.role != ReplicaRole::Recovering);
        voters.extend(working.map(|replica| (node, replica)));
    }
    let epoch = voters.iter().map(|(_, replica)| replica.epoch).max().unwrap_or_default();
    // A leader of an earlier epoch is a zombie, and one without a quorum commits nothing.
    let leader = (voters.iter().filter(|_| voters.len() >= QUORUM_SIZE))
        .find(|(_, replica)| replica.role == ReplicaRole::Leader && replica.epoch == epoch);
    let is_unconfirmed = leader.is_none() && voters.iter().any(|(_, replica)| replica.is_unconfirmed);
    let has_waiting_leader =
        voters.iter().any(|&(node, replica)| replica.leader == Some(node) && replica.problem.is_some());
    let applied_indexes = || voters.iter().map(|(_, replica)| replica.applied_index);
    let applied_index = applied_indexes().max().unwrap_or(0);
    if leader.is_none() && voters.len() >= QUORUM_SIZE && !has_waiting_leader {
        problems.push("no leader is elected".to_owned());
    }
    ShardHealth {
        id: shard,
        replicas: map.get_replicas(shard).to_vec(),
        leader: leader.map(|(node, _)| *node),
        epoch,
        stop_count: leader.map_or(0, |(_, replica)| replica.stop_count),
        applied_index,
        lag_entry_count: applied_index - applied_indexes().min().unwrap_or(0),
        is_unconfirmed,
        problems,
    }
}

/// A summary line, then the shards that are not healthy, stalled ones first.
impl fmt::Display for ClusterHealth {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let state = match (self.is_healthy, self.is_available) {
            (true, _) => "healthy",
            (false, true) => "degraded",
            (false, false) => "stalled",
        };
        write!(
            formatter,
            "The cluster is {state}: {} of {} nodes answer, and {} of {} shards have a leader.",
            self.nodes.iter().filter(|node| node.error.is_none()).count(),
            self.nodes.len(),
            self.shards.iter().filter(|shard| shard.leader.is_some()).count(),
            self.shards.len(),
        )?;
        if self.nodes.iter().all(|node| node.error.is_some()) {
            return Ok(());
        }
        if let Some(upgrade) = self.describe_upgrade() {
            write!(formatter, "\n  {upgrade}")?;
        }
        if self.has_incomplete_restore() {
            write!(formatter, "\n  {}", RequestError::RestoreIncomplete)?;
        }
        for node in &self.nodes {
            if let Some(slowness) = &node.slowness {
                write!(formatter, "\n  node {} ({}) is {slowness}", node.id, node.address)?;
            }
        }
        for full_disk in self.nodes.iter().flat_map(|node| node.full_disk).take(LISTED_SHARD_COUNT_MAX) {
            write!(formatter, "\n  {full_disk}")?;
        }
        if !self.shards_without_space.is_empty() {
            let ids = self.shards_without_space.iter().take(LISTED_SHARD_COUNT_MAX).map(ToString::to_string);
            write!(
                formatter,
                "\n  {} shards cannot replace a replica, because no node has the disk space for it: {}",
                self.shards_without_space.len(),
                Vec::from_iter(ids).join(", ")
            )?;
        }
        if self.move_count > 0 {
            write!(formatter, "\n  {} shards are moving a replica", self.move_count)?;
        }
        let unconfirmed_count = self.shards.iter().filter(|shard| shard.is_unconfirmed).count();
        if unconfirmed_count > 0 {
            write!(formatter, "\n  {unconfirmed_count} shards are unconfirmed")?;
        }
        let lagging_shards = self.shards.iter().filter(|shard| shard.lag_entry_count >= REPORTED_LAG_ENTRY_COUNT_MIN);
        if let Some(ShardHealth { id, lag_entry_count, .. }) = lagging_shards.max_by_key(|shard| shard.lag_entry_count)
        {
            write!(formatter, "\n  a replica of shard {id} is {lag_entry_count} entries behind")?;
        }
        let mut shards: Vec<_> = self.shards.iter().filter(|shard| !shard.is_healthy()).collect();
        // An unconfirmed shard often only waits for another stalled one.
        shards.sort_by_key(|shard| {
            (shard.leader.is_some(), shard.is_unconfirmed, std::cmp::Reverse(shard.problems.len()))
        });
        for shard in shards.iter().take(LISTED_SHARD_COUNT_MAX) {
            let state = if shard.leader.is_some() { "degraded" } else { "stalled" };
            write!(formatter, "\n  shard {} is {state}: {}", shard.id, shard.problems.join("; "))?;
        }
        if shards.len() > LISTED_SHARD_COUNT_MAX {
            write!(formatter, "\n  and {} more shards", shards.len() - LISTED_SHARD_COUNT_MAX)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::{ClusterId, Member};

    use super::ReplicaRole::{Follower, Leader, Recovering};
    use super::*;

    type Roles = [Option<(ReplicaRole, u64)>; 3];

    fn create_map() -> ClusterMap {
        let members = (0..3).map(|port| Member { address: format!("host:{port}"), failure_domain: String::new() });
        ClusterMap::new(ClusterId(1), members.collect(), Some(1)).unwrap()
    }

    fn assess_roles(roles: Roles) -> ClusterHealth {
        ClusterHealth::assess(&create_map(), create_statuses(roles))
    }

    /// Describes three nodes, each with the given role and epoch on every shard, or unreachable.
    fn create_statuses(roles: Roles) -> BTreeMap<NodeId, anyhow::Result<NodeStatus>> {
        let map = create_map();
        let statuses = map.members.keys().zip(roles).map(|(&node, role)| {
            let status = role.ok_or_else(|| anyhow::anyhow!("connection refused")).map(|(role, epoch)| {
                let replicas = map.all_shards().map(|shard| ReplicaStatus {
                    shard,
                    role,
                    epoch: Epoch(epoch),
                    leader: None,
                    applied_index: 0,
                    stop_count: 0,
                    outbox_length: 0,
                    incarnation: Default::default(),
                    is_unconfirmed: false,
                    problem: (role == Recovering).then(|| "waiting for node 3".to_owned()),
                });
                NodeStatus { node, replicas: replicas.collect(), ..Default::default() }
            });
            (node, status)
        });
        statuses.collect()
    }

    #[test]
    fn one_missing_replica_degrades_a_shard() {
        assert!(assess_roles([Some((Leader, 2)), Some((Follower, 2)), Some((Follower, 2))]).is_healthy);
        let health = assess_roles([Some((Leader, 2)), Some((Follower, 2)), None]);
        assert!(health.is_available && !health.is_healthy);
    }

    #[test]
    fn a_slow_node_is_named_and_degrades_the_cluster_while_its_symptom_lasts() {
        for (is_current, expected) in [(true, "is slow: cause"), (false, "is recently slow: cause")] {
            let mut statuses = create_statuses([Some((Leader, 2)), Some((Follower, 2)), Some((Follower, 2))]);
            let status = statuses.get_mut(&NodeId(3)).unwrap().as_mut().unwrap();
            status.slowness = Some(Slowness { cause: "cause".to_owned(), is_current });
            let health = ClusterHealth::assess(&create_map(), statuses);
            assert!(health.to_string().ends_with(&format!("node 3 (host:2) {expected}")), "{health}");
            assert_eq!(health.is_healthy, !is_current);
        }
    }

    #[test]
    fn a_rolling_upgrade_is_reported_until_its_activation() {
        let (ready, partial) = (
            "3 of 3 nodes have version 5 installed; `meshvm cluster upgrade` activates it",
            "1 of 3 nodes have version 5 installed",
        );
        for (versions, active, expected) in [([4, 5, 4], 4, partial), ([5; 3], 4, ready), ([5; 3], 5, "have a leader.")]
        {
            let mut health = assess_roles([Some((Leader, 2)), Some((Follower, 2)), Some((Follower, 2))]);
            health.nodes.iter_mut().zip(versions).for_each(|(node, version)| node.installed_version = Some(version));
            health.cluster_version = active;
            assert!(health.to_string().ends_with(expected), "{health}");
        }
    }

    #[test]
    fn a_leader_without_a_quorum_is_stalled_with_its_reasons() {
        let health = assess_roles([Some((Leader, 2)), Some((Recovering, 0)), None]);
        let expected = "shard 0 is stalled: node 2: waiting for node 3; node 3 does not answer";
        assert!(!health.is_available && health.to_string().contains(expected), "{health}");
    }

    /// Expected to fail: see docs/known-issues.md.
    #[test]
    #[should_panic(expected = "the recovering replica counts for a quorum")]
    fn loss_of_a_domain_stalls_the_shards_whose_third_replica_is_recovering() {
        let mut map = create_map();
        map.members.iter_mut().for_each(|(node, member)| member.failure_domain = format!("zone-{node}"));
        let statuses = create_statuses([Some((Leader, 2)), Some((Follower, 2)), Some((Recovering, 0))]);
        let domains = ClusterHealth::assess(&map, statuses).failure_domains;
        let stalled_shard_counts = Vec::from_iter(domains.iter().map(|domain| domain.stalled_shard_count));
        assert_ne!(stalled_shard_counts, [0, 0, 0], "the recovering replica counts for a quorum");
        assert_eq!(stalled_shard_counts, [2, 2, 0]);
    }

    /// Expected to fail: see docs/known-issues.md.
    #[test]
    #[should_panic(expected = "followers without disk space count for a quorum")]
    fn leader_whose_followers_have_no_disk_space_is_stalled() {
        let mut statuses = create_statuses([Some((Leader, 2)), Some((Follower, 2)), Some((Follower, 2))]);
        for (&node, status) in statuses.iter_mut().skip(1) {
            let full_disk = meshvm_protocol::FullDisk { node, free_bytes: 0, reserve_bytes: 64 << 20 };
            status.as_mut().unwrap().full_disk = Some(full_disk);
        }
        let health = ClusterHealth::assess(&create_map(), statuses);
        assert!(!health.is_available, "followers without disk space count for a quorum");
    }

    #[test]
    fn a_replica_has_caught_up_once_it_has_the_entries_of_the_previous_poll() {
        let mut health = assess_roles([Some((Leader, 2)), Some((Follower, 2)), Some((Follower, 2))]);
        let mut tracker = crate::CatchUpTracker::default();
        let verdicts = [(500, 400), (600, 150), (700, 3)].map(|indexes| {
            (health.shards[1].applied_index, health.shards[1].lag_entry_count) = indexes;
            tracker.observe_health(&health)
        });
        assert_eq!(verdicts, [false, false, true]);
    }

    #[test]
    fn a_leader_of_an_earlier_epoch_does_not_count() {
        let health = assess_roles([Some((Leader, 2)), Some((Leader, 3)), Some((Follower, 3))]);
        assert_eq!(health.shards[0].leader, Some(NodeId(2)));
        assert!(!assess_roles([Some((Leader, 2)), Some((Follower, 3)), Some((Follower, 3))]).is_available);
    }
}
