//! Which nodes hold a shard, and which nodes should.

use serde::{Deserialize, Serialize};

use crate::{Epoch, NodeId, REPLICA_COUNT};

/// The members of a shard's Raft group. Each change is an entry of the shard's own log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// The number of changes since the cluster was created.
    pub version: u64,
    /// The epoch and the index of the entry.
    pub entry: (Epoch, u64),
    /// The [`ReplicaSet::plan_version`] that the shard's leader followed. No later leader follows an earlier one.
    pub plan_version: u64,
    pub voters: [NodeId; REPLICA_COUNT],
    pub joiner: Option<Joiner>,
}

/// The fourth member of a group during a move: first a learner, then a voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joiner {
    pub node: NodeId,
    /// Identifies the start of the replica that was admitted as a learner. Once it votes, this is instead the id of the
    /// voter that it replaces, from format version 3 on.
    pub nonce: u64,
    pub is_voter: bool,
}

impl Configuration {
    pub fn iter_members(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.voters.into_iter().chain(self.joiner.map(|joiner| joiner.node))
    }

    pub fn iter_voters(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.voters.into_iter().chain(self.joiner.filter(|joiner| joiner.is_voter).map(|joiner| joiner.node))
    }

    /// The voter that the next configuration removes, unless it removes the joiner.
    pub fn get_leaving_voter(&self) -> Option<NodeId> {
        let joiner = self.joiner.filter(|joiner| joiner.is_voter)?;
        self.voters.into_iter().find(|node| u64::from(node.0) == joiner.nonce)
    }

    /// Yields `voters`, and those that can follow this configuration. Every commit is on two nodes of one such set.
    pub fn iter_voter_sets(&self) -> impl Iterator<Item = [NodeId; REPLICA_COUNT]> + use<> {
        let (voters, joiner, leaving_voter) = (self.voters, self.joiner, self.get_leaving_voter());
        let successors = voters.into_iter().filter_map(move |removed| {
            let joiner = joiner.filter(|joiner| joiner.is_voter && leaving_voter.is_none_or(|node| node == removed))?;
            Some(voters.map(|node| if node == removed { joiner.node } else { node }))
        });
        [voters].into_iter().chain(successors)
    }

    pub fn has_quorum(&self, is_counted: impl Fn(&NodeId) -> bool) -> bool {
        self.iter_voter_sets().all(|voters| voters.into_iter().filter(&is_counted).count() > REPLICA_COUNT / 2)
    }

    pub fn has_member(&self, node: NodeId) -> bool {
        self.iter_members().any(|member| member == node)
    }

    pub fn has_voter(&self, node: NodeId) -> bool {
        self.iter_voters().any(|voter| voter == node)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSet {
    /// The latest committed configuration that the shard has reported.
    pub configuration: Configuration,
    /// Where the replicas should be. The first node is the preferred leader.
    pub target: [NodeId; REPLICA_COUNT],
    /// Increases with each change to the nodes in `target`.
    pub plan_version: u64,
}

impl ReplicaSet {
    pub(crate) fn new(voters: [NodeId; REPLICA_COUNT]) -> Self {
        let configuration = Configuration { version: 0, entry: (Epoch(0), 0), plan_version: 0, voters, joiner: None };
        Self { configuration, target: voters, plan_version: 0 }
    }

    pub fn is_moving(&self) -> bool {
        let Configuration { plan_version, voters, joiner, .. } = self.configuration;
        plan_version != self.plan_version || joiner.is_some() || voters.iter().any(|node| !self.target.contains(node))
    }

    /// The nodes that have a replica or should get one. A node may occur twice.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.configuration.iter_members().chain(self.target)
    }

    pub fn has_node(&self, node: NodeId) -> bool {
        self.iter_nodes().any(|other| other == node)
    }
}

/// For how many typical shards a shard counts when replicas and leaders are balanced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardWeight {
    /// By its bytes.
    pub replica: u16,
    /// By its stops.
    pub leader: u16,
}

impl Default for ShardWeight {
    fn default() -> Self {
        Self { replica: 1, leader: 1 }
    }
}
