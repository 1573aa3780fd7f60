//! Membership, the placement of shards on nodes, and the mapping of partitions and programs to shards.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{
    ClusterId, Incarnation, JobNumber, Layout, NodeId, ReplicaSet, ReshardPhase, ReshardPlan, Resharding, ShardId,
    ShardWeight, TokenTable,
};

pub const REPLICA_COUNT: usize = 3;
pub const DEFAULT_SHARDS_PER_NODE: u32 = 4;
const SHARD_COUNT_MAX: u32 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The `HOST:PORT` at which peers and clients reach the node.
    pub address: String,
    /// The host or zone. Replicas of one shard are placed in different failure domains where possible.
    pub failure_domain: String,
}

/// What the operator has requested for a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    #[default]
    Active,
    /// Its replicas move to other nodes, and it gets no new ones.
    Draining,
    /// The same, and it leaves the cluster once it has no replica.
    Removing,
}

#[derive(Debug, thiserror::Error)]
pub enum ClusterMapError {
    #[error("a cluster needs at least {REPLICA_COUNT} nodes, but {0} were given")]
    TooFewNodes(usize),
    #[error("the address {0} is listed more than once")]
    DuplicateAddress(String),
    #[error("the shard count is {0}, but must be between 1 and {SHARD_COUNT_MAX}")]
    InvalidShardCount(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub cluster_id: ClusterId,
    pub members: BTreeMap<NodeId, Member>,
    /// Increases with each change that the metadata shard commits.
    pub version: u64,
    /// The highest id that was ever assigned. Ids are not reused.
    pub last_node: NodeId,
    /// The members that are not active.
    pub node_states: BTreeMap<NodeId, NodeState>,
    /// The members that were silent for the rebuild timeout and have not reported since.
    pub dead_nodes: BTreeSet<NodeId>,
    /// Indexed by shard id. The shards of a plan that was dropped keep their entries, so no id is used twice.
    replicas: Vec<ReplicaSet>,
    #[serde(default, deserialize_with = "crate::format::deserialize_since::<2, _, _>")]
    pub tokens: TokenTable,
    /// The founding that has committed this version. It binds a node that has nothing but the map of its join.
    #[serde(default, deserialize_with = "crate::format::deserialize_since::<3, _, _>")]
    pub founding: Option<crate::FoundingId>,
    /// The cluster version that `cluster upgrade` has activated, or 0.
    #[serde(default, deserialize_with = "crate::format::deserialize_since::<4, _, _>")]
    pub activated_version: u32,
    /// Of the shards that are far larger or busier than the others.
    #[serde(default, deserialize_with = "crate::format::deserialize_since::<4, _, _>")]
    pub weights: BTreeMap<ShardId, ShardWeight>,
    #[serde(default, deserialize_with = "crate::format::deserialize_since::<4, _, _>")]
    pub resharding: Resharding,
    /// The versions that the metadata shard has omitted while a node was missing after a power cut. A map with one of them proves a loss.
    #[serde(default, deserialize_with = "crate::format::deserialize_since::<4, _, _>")]
    pub skipped_versions: Box<[Range<u64>]>,
}

impl ClusterMap {
    /// Numbers `members` from 1 and places `data_shard_count` shards on them (by default 4 per node).
    ///
    /// Replicas are neighbours on a ring that interleaves the failure domains, so a node shares shards with few
    /// peers however large the cluster is.
    pub fn new(
        cluster_id: ClusterId,
        members: Vec<Member>,
        data_shard_count: Option<u32>,
    ) -> Result<Self, ClusterMapError> {
        if members.len() < REPLICA_COUNT {
            return Err(ClusterMapError::TooFewNodes(members.len()));
        }
        let mut addresses = BTreeSet::new();
        if let Some(member) = members.iter().find(|member| !addresses.insert(&member.address)) {
            return Err(ClusterMapError::DuplicateAddress(member.address.clone()));
        }
        let data_shard_count = data_shard_count.unwrap_or(DEFAULT_SHARDS_PER_NODE * members.len() as u32);
        if !(1..=SHARD_COUNT_MAX).contains(&data_shard_count) {
            return Err(ClusterMapError::InvalidShardCount(data_shard_count));
        }
        let members: BTreeMap<_, _> = (1..).map(NodeId).zip(members).collect();
        let ring = build_ring(&members);
        let replicas = (0..=data_shard_count as usize).map(|index| ReplicaSet::new(choose_replicas(&ring, index)));
        Ok(Self {
            cluster_id,
            version: 0,
            last_node: NodeId(members.len() as u32),
            node_states: BTreeMap::new(),
            dead_nodes: BTreeSet::new(),
            replicas: replicas.collect(),
            tokens: TokenTable::default(),
            founding: None,
            activated_version: 0,
            weights: BTreeMap::new(),
            resharding: Resharding::default(),
            skipped_versions: Box::default(),
            members,
        })
    }

    pub fn skip_versions(&mut self, count: u64) {
        let versions = self.version..self.version + count;
        self.version = versions.end;
        self.skipped_versions = self.skipped_versions.iter().cloned().chain([versions]).collect();
    }

    pub fn has_skipped_version(&self, version: u64) -> bool {
        self.skipped_versions.iter().any(|versions| versions.contains(&version))
    }

    /// A client sends only the requests of this version.
    pub fn get_cluster_version(&self) -> u32 {
        self.activated_version.max(crate::FIRST_CLUSTER_VERSION)
    }

    /// The number of shards that own partitions.
    pub fn data_shard_count(&self) -> u32 {
        self.get_layout().shard_count
    }

    /// The shards that own the partitions.
    pub fn get_layout(&self) -> Layout {
        let layout = self.resharding.layouts.last().copied();
        layout.unwrap_or(Layout::create_first(self.replicas.len().saturating_sub(1) as u32))
    }

    /// The number of reshards so far.
    pub fn get_layout_index(&self) -> u32 {
        self.resharding.layouts.len().saturating_sub(1) as u32
    }

    /// From the first to the current one.
    pub fn iter_layouts(&self) -> impl DoubleEndedIterator<Item = Layout> + Clone {
        self.resharding.layouts[..self.get_layout_index() as usize].iter().copied().chain([self.get_layout()])
    }

    /// Also finds the target of the plan.
    pub fn find_layout(&self, shard: ShardId) -> Option<Layout> {
        self.iter_layouts().chain(self.resharding.plan.map(|plan| plan.target)).find(|layout| layout.has_shard(shard))
    }

    pub fn get_reshard_phase(&self) -> Option<ReshardPhase> {
        self.resharding.plan.map(|plan| plan.phase)
    }

    /// Whether `shard` has owned partitions before a reshard. It is still the home of the jobs of that time.
    pub fn is_retired(&self, shard: ShardId) -> bool {
        shard != ShardId::METADATA && shard < self.get_layout().first_shard
    }

    /// Whether `shard` is among `data_shards`. Only those may take custody, because the target of a plan can be dropped.
    pub fn is_data_shard(&self, shard: ShardId) -> bool {
        self.is_retired(shard) || self.get_layout().has_shard(shard)
    }

    /// Whether `shard` may read and write records.
    pub fn serves_records(&self, shard: ShardId) -> bool {
        self.get_layout().has_shard(shard) && self.may_run_stops(shard)
    }

    pub fn may_run_stops(&self, shard: ShardId) -> bool {
        self.resharding.plan.is_none_or(|plan| plan.phase != ReshardPhase::Frozen && !plan.target.has_shard(shard))
    }

    /// Whether `shard` may start without any entry.
    pub fn is_founding(&self, shard: ShardId) -> bool {
        self.resharding.plan.is_some_and(|plan| plan.phase == ReshardPhase::Founding && plan.target.has_shard(shard))
    }

    /// Exceeds the id of every shard.
    pub fn get_shard_id_end(&self) -> u32 {
        self.replicas.len() as u32
    }

    /// Places `shard_count` new shards on `nodes`, as the target of a plan that begins with the next version.
    pub fn begin_reshard(
        &mut self,
        shard_count: u32,
        nodes: &BTreeSet<NodeId>,
        (incarnation, generation): (Incarnation, u64),
        operation_nonce: u64,
    ) {
        if self.resharding.layouts.is_empty() {
            self.resharding.layouts.push(self.get_layout());
        }
        let first_shard = ShardId(self.get_shard_id_end());
        let members = nodes.iter().map(|node| (*node, self.members[node].clone())).collect();
        let ring = build_ring(&members);
        self.replicas.extend((1..=shard_count as usize).map(|index| ReplicaSet::new(choose_replicas(&ring, index))));
        let target = Layout { first_shard, shard_count, first_job: JobNumber(0), incarnation, operation_nonce };
        let plan = ReshardPlan { target, generation, phase: ReshardPhase::Founding, phase_version: self.version + 1 };
        (self.resharding.plan, self.resharding.is_due) = (Some(plan), false);
    }

    /// Makes the target of the plan the owner of all partitions, and the home of the jobs from `first_job` on.
    pub fn switch_layout(&mut self, first_job: JobNumber) {
        self.resharding.layouts.extend(self.resharding.plan.take().map(|plan| Layout { first_job, ..plan.target }));
        self.resharding.base_node_count = self.count_active_nodes();
        self.weights.clear();
    }

    /// How long a leader holds a `ReadResults` request. A client has one waiting at every shard, so this keeps its
    /// empty polls below 4,000 per second up to 20,000 shards.
    pub fn get_result_poll_timeout(&self) -> Duration {
        (Duration::from_micros(250) * self.data_shard_count()).clamp(Duration::from_millis(250), Duration::from_secs(5))
    }

    /// How long a leader holds the poll of a feed. An idle consumer sends 250 polls per second at most, up to 1,250 shards.
    pub fn get_feed_poll_timeout(&self) -> Duration {
        (Duration::from_millis(4) * self.data_shard_count()).clamp(Duration::from_millis(500), Duration::from_secs(5))
    }

    /// Returns one data shard's part of `count_per_node` on every member.
    pub fn scale_to_shard(&self, count_per_node: u64) -> u64 {
        (count_per_node * self.members.len() as u64).div_ceil(self.data_shard_count().into())
    }

    /// The shards of all layouts, so also the retired ones.
    pub fn data_shards(&self) -> impl DoubleEndedIterator<Item = ShardId> + Clone + use<> {
        Vec::from_iter(self.iter_layouts()).into_iter().flat_map(Layout::iter_shards)
    }

    /// The metadata shard and the data shards.
    pub fn iter_serving_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        [ShardId::METADATA].into_iter().chain(self.data_shards())
    }

    /// The same, and the target of a reshard once its shards have begun.
    pub fn all_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        let plan = self.resharding.plan.filter(|plan| plan.phase > ReshardPhase::Founding);
        self.iter_serving_shards().chain(plan.into_iter().flat_map(|plan| plan.target.iter_shards()))
    }

    pub fn has_shard(&self, shard: ShardId) -> bool {
        shard == ShardId::METADATA || self.find_layout(shard).is_some()
    }

    /// Returns the replicas of `shard`, the preferred leader first, or none if there is no such shard.
    pub fn get_replicas(&self, shard: ShardId) -> &[NodeId] {
        if self.has_shard(shard) { &self.get_replica_set(shard).configuration.voters } else { &[] }
    }

    /// `shard` must exist.
    pub fn get_replica_set(&self, shard: ShardId) -> &ReplicaSet {
        &self.replicas[shard.0 as usize]
    }

    /// `shard` must exist.
    pub fn get_replica_set_mut(&mut self, shard: ShardId) -> &mut ReplicaSet {
        &mut self.replicas[shard.0 as usize]
    }

    /// A shard that is retired, or is about to be, weighs nothing.
    pub fn get_weight(&self, shard: ShardId) -> ShardWeight {
        let layout = self.resharding.plan.map_or(self.get_layout(), |plan| plan.target);
        if shard != ShardId::METADATA && !layout.has_shard(shard) {
            return ShardWeight { replica: 0, leader: 0 };
        }
        self.weights.get(&shard).copied().unwrap_or_default()
    }

    /// The shards of which `node` has a replica or should get one.
    pub fn iter_shards_of(&self, node: NodeId) -> impl Iterator<Item = ShardId> {
        let shards = (0..self.get_shard_id_end()).map(ShardId);
        shards.filter(move |&shard| self.get_replica_set(shard).has_node(node) && self.has_shard(shard))
    }

    /// Returns the members of each failure domain. Both levels are in the order of the lowest id.
    pub fn group_members_by_domain(&self) -> Vec<Vec<NodeId>> {
        let mut domains = BTreeMap::<_, Vec<_>>::new();
        self.members.iter().for_each(|(&node, member)| domains.entry(&member.failure_domain).or_default().push(node));
        let mut groups = Vec::from_iter(domains.into_values());
        groups.sort_unstable();
        groups
    }

    pub fn count_hosts(&self) -> usize {
        self.members.values().map(|member| extract_host(&member.address)).collect::<BTreeSet<_>>().len()
    }

    /// Includes the dead ones.
    pub fn count_active_nodes(&self) -> u32 {
        (self.members.len() - self.node_states.len()) as u32
    }

    pub fn count_moves(&self) -> usize {
        self.all_shards().filter(|&shard| self.get_replica_set(shard).is_moving()).count()
    }

    pub fn get_node_state(&self, node: NodeId) -> NodeState {
        self.node_states.get(&node).copied().unwrap_or_default()
    }

    /// Whether the member `node` is neither dead, draining nor being removed.
    pub fn may_hold_replicas(&self, node: NodeId) -> bool {
        !self.node_states.contains_key(&node) && !self.dead_nodes.contains(&node)
    }

    pub fn find_node(&self, address: &str) -> Option<NodeId> {
        self.members.iter().find(|(_, member)| member.address == address).map(|(&node, _)| node)
    }

    pub fn locate_partition(&self, partition: &str) -> ShardId {
        self.get_layout().locate_partition(partition)
    }

    /// The shards that are the homes of `job`.
    pub fn get_home_layout(&self, job: JobNumber) -> Layout {
        self.iter_layouts().rfind(|layout| layout.first_job <= job).expect("the first layout begins with job 0")
    }

    /// Returns the home shard of a program, which stores its launch record and its result.
    pub fn locate_program(&self, job: JobNumber, program_id: &str) -> ShardId {
        if job.is_colocated() {
            return self.get_home_layout(job).locate_partition(program_id);
        }
        self.get_home_layout(job).locate_hash(XxHash3_64::oneshot_with_seed(job.0, program_id.as_bytes()))
    }

    /// Returns the shard that stores the program ids which `origin` has listed. It differs only after a restore or a reshard.
    pub fn locate_id_list(&self, job: JobNumber, origin: ShardId) -> ShardId {
        let Layout { first_shard, shard_count, .. } = self.get_home_layout(job);
        ShardId(first_shard.0 + (i64::from(origin.0) - i64::from(first_shard.0)).rem_euclid(shard_count.into()) as u32)
    }
}

/// Returns `HOST` of `HOST`, `HOST:PORT`, `[HOST]` or `[HOST]:PORT`.
pub fn extract_host(address: &str) -> &str {
    let host =
        address.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok()).map_or(address, |(host, _)| host);
    host.trim_start_matches('[').trim_end_matches(']')
}

/// Orders the nodes by their rank within their failure domain, then by domain.
fn build_ring(members: &BTreeMap<NodeId, Member>) -> Vec<(NodeId, &str)> {
    let mut domain_sizes = BTreeMap::new();
    let mut ranked_nodes: Vec<_> = members
        .iter()
        .map(|(&node, member)| {
            let domain = member.failure_domain.as_str();
            (*domain_sizes.entry(domain).and_modify(|size| *size += 1).or_insert(0), domain, node)
        })
        .collect();
    ranked_nodes.sort();
    ranked_nodes.into_iter().map(|(_, domain, node)| (node, domain)).collect()
}

/// Takes the next nodes of the ring that add a failure domain, or any next nodes if there are too few domains.
fn choose_replicas(ring: &[(NodeId, &str)], shard_index: usize) -> [NodeId; REPLICA_COUNT] {
    let candidates = || ring.iter().cycle().skip(shard_index % ring.len()).take(ring.len());
    let mut chosen: Vec<(NodeId, &str)> = Vec::new();
    while chosen.len() < REPLICA_COUNT {
        let next = candidates()
            .find(|(_, domain)| chosen.iter().all(|(_, used_domain)| used_domain != domain))
            .or_else(|| candidates().find(|candidate| !chosen.contains(candidate)));
        chosen.push(*next.expect("the ring has at least REPLICA_COUNT nodes"));
    }
    // Alternating the order of the followers spreads a failed node's leaders over both of them.
    if shard_index / ring.len() % 2 == 1 {
        chosen.swap(1, 2);
    }
    std::array::from_fn(|index| chosen[index].0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_map(nodes_per_host: &[usize]) -> Result<ClusterMap, ClusterMapError> {
        let members = nodes_per_host.iter().enumerate().flat_map(|(host, &node_count)| {
            (0..node_count)
                .map(move |port| Member { address: format!("{host}:{port}"), failure_domain: host.to_string() })
        });
        ClusterMap::new(ClusterId(1), members.collect(), None)
    }

    #[test]
    fn replicas_use_distinct_nodes_and_as_many_hosts_as_possible() {
        for nodes_per_host in [&[3][..], &[2, 2], &[4, 4, 4], &[5, 1, 1], &[1, 2, 3, 4, 5]] {
            let map = build_map(nodes_per_host).unwrap();
            for shard in map.all_shards() {
                let nodes: BTreeSet<_> = map.get_replicas(shard).iter().collect();
                let hosts: BTreeSet<_> = nodes.iter().map(|node| &map.members[node].failure_domain).collect();
                assert_eq!((nodes.len(), hosts.len()), (3, nodes_per_host.len().min(3)), "{nodes_per_host:?}");
            }
        }
    }

    #[test]
    fn a_node_shares_shards_with_four_peers() {
        let map = build_map(&[4; 100]).unwrap();
        let groups = map.all_shards().map(|shard| map.get_replicas(shard));
        let nodes: BTreeSet<_> = groups.filter(|replicas| replicas.contains(&NodeId(7))).flatten().collect();
        assert_eq!(nodes.len(), 5);
    }

    #[test]
    fn two_nodes_are_refused() {
        assert!(matches!(build_map(&[1, 1]), Err(ClusterMapError::TooFewNodes(2))));
    }
}
