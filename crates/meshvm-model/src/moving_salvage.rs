//! A model of the entries that `cluster recover` applies from the disks of a shard that was moving a replica.
//!
//! Nodes 0 and 1 stay, node 2 leaves and node 3 joins. Entries are durable at once; `salvage` covers restarts.

use stateright::{Model, Property};

use crate::salvage::SALVAGE_CONTRADICTS_NO_COMMIT;

pub const QUORUM_SALVAGES_REPORTED_STOPS: &str = "a recovery from any disk of one quorum applies a reported stop";
const STOP_REPORTED_WITHOUT_NODE_1: &str = "a stop is reported that node 1 lacks";
const NODE_COUNT: usize = 4;
const OLD_VOTERS: NodeSet = 0b0111;
const NEW_VOTERS: NodeSet = 0b1011;

#[derive(Clone, Copy, Debug)]
pub struct MovingSalvageModel {
    pub epoch_count: u8,
    pub log_length_max: usize,
    pub defect: Option<MovingSalvageDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MovingSalvageDefect {
    NoBarrier,
    /// A stop needs no barrier once the leader has committed the configuration that ends the move.
    BarrierEndsWithMove,
    /// A follower marks every entry that it receives from its author.
    EveryFollowerMarks,
    /// A follower uses the commit index from before the append to select the configurations.
    OutdatedConfiguration,
}

/// One bit per node.
type NodeSet = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum EntryKind {
    Empty,
    Stop,
    /// The old, the joint and the new configuration have the versions 0, 1 and 2.
    Configuration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    epoch: u8,
    is_leader: bool,
    log: Vec<(u8, EntryKind)>,
    committed_length: usize,
    salvageable_length: usize,
    /// The stops within this length need a barrier.
    held_length: usize,
    /// For each entry of this leader, its log length and the `committed_length` at its proposal.
    barriers: Vec<(usize, usize)>,
}

impl Replica {
    fn get_version(&self, length: usize) -> usize {
        self.log[..length].iter().filter(|(_, kind)| *kind == EntryKind::Configuration).count()
    }

    fn get_position(&self) -> (u8, usize) {
        (self.log.last().map_or(0, |entry| entry.0), self.log.len())
    }

    fn append_entry(&mut self, kind: EntryKind) {
        self.log.push((self.epoch, kind));
        self.barriers.push((self.log.len(), self.committed_length));
        if (self.get_version(self.committed_length)..=self.get_version(self.log.len())).contains(&1) {
            self.held_length = self.log.len();
        }
    }
}

fn is_quorum(nodes: NodeSet, version: usize) -> bool {
    let has_majority = |voters: NodeSet| (nodes & voters).count_ones() >= 2;
    (version == 2 || has_majority(OLD_VOTERS)) && (version == 0 || has_majority(NEW_VOTERS))
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MovingSalvageCluster {
    replicas: [Replica; NODE_COUNT],
    committed: Vec<(u8, EntryKind)>,
}

impl MovingSalvageCluster {
    fn select_nodes(&self, is_selected: impl Fn(&Replica) -> bool) -> NodeSet {
        (0..NODE_COUNT).filter(|&node| is_selected(&self.replicas[node])).map(|node| 1 << node).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MovingSalvageAction {
    Propose(EntryKind),
    ElectWith(NodeSet),
    ReplicateTo(usize),
    Commit(usize),
}

impl MovingSalvageModel {
    /// The log lengths that end in a stop which a leader may have reported.
    fn list_reported_lengths(&self, cluster: &MovingSalvageCluster) -> Vec<usize> {
        let is_reported = |leader: &Replica, length: usize| {
            let is_held = match self.defect {
                Some(MovingSalvageDefect::NoBarrier) => false,
                Some(MovingSalvageDefect::BarrierEndsWithMove) if leader.get_version(leader.committed_length) == 2 => {
                    false
                }
                _ => length <= leader.held_length,
            };
            let is_released = |&(end, covered): &(usize, usize)| end <= leader.committed_length && covered >= length;
            leader.is_leader
                && length <= leader.committed_length
                && leader.log[length - 1].1 == EntryKind::Stop
                && (!is_held || leader.barriers.iter().any(is_released))
        };
        let lengths = 1..=cluster.committed.len();
        lengths.filter(|&length| cluster.replicas.iter().any(|replica| is_reported(replica, length))).collect()
    }
}

impl Model for MovingSalvageModel {
    type State = MovingSalvageCluster;
    type Action = (usize, MovingSalvageAction);

    /// Any old voter leads epoch 0, and has committed an entry of it, which the logs omit.
    fn init_states(&self) -> Vec<MovingSalvageCluster> {
        let create_cluster = |leader: usize| {
            let mut cluster = MovingSalvageCluster::default();
            cluster.replicas[leader].is_leader = true;
            cluster
        };
        vec![create_cluster(0), create_cluster(2)]
    }

    fn actions(&self, cluster: &MovingSalvageCluster, actions: &mut Vec<Self::Action>) {
        use MovingSalvageAction::*;
        for (node, replica) in cluster.replicas.iter().enumerate() {
            if !replica.is_leader {
                let voter_sets = (0..1 << NODE_COUNT).filter(|voters| voters & (1 << node) != 0);
                actions.extend(voter_sets.map(|voters| (node, ElectWith(voters))));
                continue;
            }
            actions.extend((0..NODE_COUNT).filter(|&peer| peer != node).map(|peer| (node, ReplicateTo(peer))));
            actions.extend((replica.committed_length + 1..=replica.log.len()).map(|length| (node, Commit(length))));
            let kinds = [EntryKind::Empty, EntryKind::Stop, EntryKind::Configuration];
            actions.extend(kinds.map(|kind| (node, Propose(kind))));
        }
    }

    fn next_state(&self, cluster: &MovingSalvageCluster, (node, action): Self::Action) -> Option<Self::State> {
        use MovingSalvageAction::*;
        let (mut next, mut own) = (cluster.clone(), cluster.replicas[node].clone());
        let version = own.get_version(own.log.len());
        match action {
            Propose(_) | ElectWith(_) if own.log.len() == self.log_length_max => return None,
            Propose(kind) => {
                let is_serving = own.log[..own.committed_length].last().map_or(0, |entry| entry.0) == own.epoch;
                let may_move = own.get_version(own.committed_length) == version && version < 2 - usize::from(node == 2);
                if (kind != EntryKind::Empty && !is_serving) || (kind == EntryKind::Configuration && !may_move) {
                    return None;
                }
                own.append_entry(kind);
            }
            ElectWith(voters) => {
                let members = [OLD_VOTERS, OLD_VOTERS | NEW_VOTERS, NEW_VOTERS][version];
                let willing_nodes = cluster
                    .select_nodes(|voter| voter.epoch <= own.epoch && voter.get_position() <= own.get_position());
                own.epoch += 1;
                if own.epoch >= self.epoch_count
                    || voters & !(members & willing_nodes) != 0
                    || !is_quorum(voters, version)
                {
                    return None;
                }
                for voter in (0..NODE_COUNT).filter(|voter| voters & (1 << voter) != 0) {
                    (next.replicas[voter].epoch, next.replicas[voter].is_leader) = (own.epoch, false);
                }
                (own.is_leader, own.held_length, own.barriers) = (true, 0, Vec::new());
                own.append_entry(EntryKind::Empty);
            }
            ReplicateTo(peer) => {
                let follower = &mut next.replicas[peer];
                if follower.epoch > own.epoch || follower.log.starts_with(&own.log) || (peer, version) == (2, 2) {
                    return None;
                }
                let earlier_length = follower.committed_length;
                (follower.epoch, follower.is_leader, follower.log) = (own.epoch, false, own.log.clone());
                follower.committed_length = earlier_length.max(own.committed_length);
                let first_version = own.get_version(match self.defect {
                    Some(MovingSalvageDefect::OutdatedConfiguration) => earlier_length,
                    _ => follower.committed_length,
                });
                let is_marked = self.defect == Some(MovingSalvageDefect::EveryFollowerMarks)
                    || (first_version..=version).all(|version| is_quorum(1 << node | 1 << peer, version));
                let length = if is_marked { own.log.len() } else { follower.committed_length };
                follower.salvageable_length = follower.salvageable_length.max(length);
            }
            Commit(length) => {
                let nodes = cluster
                    .select_nodes(|replica| replica.epoch == own.epoch && replica.log.starts_with(&own.log[..length]));
                if own.log[length - 1].0 != own.epoch || !is_quorum(nodes, version) {
                    return None;
                }
                (own.committed_length, own.salvageable_length) = (length, own.salvageable_length.max(length));
                next.committed.extend(own.log[..length].iter().skip(cluster.committed.len()));
            }
        }
        next.replicas[node] = own;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SALVAGE_CONTRADICTS_NO_COMMIT, |_, cluster: &MovingSalvageCluster| {
                cluster.replicas.iter().all(|replica| {
                    let entries = replica.log.iter().take(replica.salvageable_length);
                    entries.zip(&cluster.committed).all(|(own, committed)| own == committed)
                })
            }),
            Property::always(QUORUM_SALVAGES_REPORTED_STOPS, |model: &Self, cluster: &MovingSalvageCluster| {
                model.list_reported_lengths(cluster).into_iter().all(|length| {
                    let nodes = cluster.select_nodes(|replica| replica.salvageable_length >= length);
                    let count_versions = |entries: &[(u8, EntryKind)]| {
                        entries.iter().filter(|(_, kind)| *kind == EntryKind::Configuration).count()
                    };
                    let last_version = cluster.replicas.iter().map(|replica| count_versions(&replica.log)).max();
                    (count_versions(&cluster.committed[..length])..=last_version.unwrap_or(0))
                        .any(|version| is_quorum(nodes, version))
                })
            }),
            Property::sometimes(STOP_REPORTED_WITHOUT_NODE_1, |model: &Self, cluster: &MovingSalvageCluster| {
                cluster.replicas[1].log.is_empty()
                    && cluster.committed.first().is_some_and(|entry| entry.1 == EntryKind::Configuration)
                    && !model.list_reported_lengths(cluster).is_empty()
            }),
        ]
    }
}
