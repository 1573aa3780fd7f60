//! A model of disk losses while a replica moves, which decides when a rejoin may go on without the lost disks.
//!
//! The log has one history, of which each of four nodes has a prefix. A configuration is in effect once it is proposed.
//! In every state, any set of disks may be lost, and the others may know of any earlier commit index.

use stateright::{Model, Property};

pub const REJOIN_KEEPS_COMMITS: &str = "a rejoin goes on only if an intact disk has every committed entry";
pub const MOVE_TOLERATES_ITS_HOST: &str = "the two voters that stay are a quorum, and suffice for a rejoin";
const NODE_COUNT: usize = 4;

/// A bit for each node.
type NodeSet = u8;
const ALL_NODES: NodeSet = 0b1111;

/// A change to the protocol that the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveDefect {
    /// Any two lost voters stop a rejoin.
    CountsLostDisks,
    /// The quorum of four voters is any three.
    MajorityOfFour,
    /// A rejoin ignores the configuration that may follow one with four voters.
    IgnoresSuccessor,
    /// A leader removes another voter than the committed configuration names.
    RemovesAnyVoter,
}

#[derive(Clone, Copy, Debug)]
pub struct MoveModel {
    pub entry_count_max: usize,
    pub defect: Option<MoveDefect>,
}

/// Two sets of three voters, which are equal unless a joiner votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Voters {
    current: NodeSet,
    next: NodeSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MoveCluster {
    /// The configuration as of each entry.
    log: Vec<Voters>,
    lengths: [usize; NODE_COUNT],
    committed_length: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveAction {
    Propose(Voters),
    Replicate(usize),
}

fn has_majority(nodes: NodeSet, voters: NodeSet) -> bool {
    (nodes & voters).count_ones() > voters.count_ones() / 2
}

impl MoveCluster {
    fn get_last_voters(&self) -> Voters {
        self.log[self.log.len() - 1]
    }

    fn get_intact_length(&self, lost_nodes: NodeSet) -> usize {
        (0..NODE_COUNT).filter(|node| lost_nodes & (1 << node) == 0).map(|node| self.lengths[node]).fold(1, usize::max)
    }
}

impl MoveModel {
    fn is_quorum(&self, nodes: NodeSet, Voters { current, next }: Voters) -> bool {
        match self.defect {
            Some(MoveDefect::MajorityOfFour) => has_majority(nodes, current | next),
            _ => has_majority(nodes, current) && has_majority(nodes, next),
        }
    }

    /// `configurations` are those of the intact disks, from the last one that they know to be committed.
    fn may_rejoin(&self, lost_nodes: NodeSet, configurations: &[Voters]) -> bool {
        !configurations.iter().any(|&Voters { current, next }| match self.defect {
            Some(MoveDefect::CountsLostDisks) => (lost_nodes & (current | next)).count_ones() >= 2,
            Some(MoveDefect::IgnoresSuccessor) => has_majority(lost_nodes, current),
            _ => has_majority(lost_nodes, current) || has_majority(lost_nodes, next),
        })
    }
}

impl Model for MoveModel {
    type State = MoveCluster;
    type Action = MoveAction;

    fn init_states(&self) -> Vec<MoveCluster> {
        let log = vec![Voters { current: 0b0111, next: 0b0111 }];
        vec![MoveCluster { log, lengths: [1; NODE_COUNT], committed_length: 1 }]
    }

    fn actions(&self, cluster: &MoveCluster, actions: &mut Vec<MoveAction>) {
        actions.extend((0..NODE_COUNT).map(MoveAction::Replicate));
        if cluster.committed_length < cluster.log.len() || cluster.log.len() == self.entry_count_max {
            return;
        }
        let last = cluster.get_last_voters();
        for next in (0..NODE_COUNT).map(|node| ALL_NODES ^ (1 << node)) {
            actions.push(MoveAction::Propose(Voters { next, ..last }));
            if next == last.next || (last.current != last.next && self.defect == Some(MoveDefect::RemovesAnyVoter)) {
                actions.push(MoveAction::Propose(Voters { current: next, next }));
            }
        }
    }

    fn next_state(&self, previous: &MoveCluster, action: MoveAction) -> Option<MoveCluster> {
        let mut cluster = previous.clone();
        match action {
            MoveAction::Propose(voters) => cluster.log.push(voters),
            MoveAction::Replicate(node) => cluster.lengths[node] = cluster.log.len().min(cluster.lengths[node] + 1),
        }
        let current_nodes = (0..NODE_COUNT).filter(|&node| cluster.lengths[node] == cluster.log.len());
        if self.is_quorum(current_nodes.map(|node| 1 << node).sum(), cluster.get_last_voters()) {
            cluster.committed_length = cluster.log.len();
        }
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(REJOIN_KEEPS_COMMITS, |model: &Self, cluster: &Self::State| {
                (0..=ALL_NODES).all(|lost_nodes| {
                    let length = cluster.get_intact_length(lost_nodes);
                    length >= cluster.committed_length
                        || (0..length).all(|index| !model.may_rejoin(lost_nodes, &cluster.log[index..length]))
                })
            }),
            Property::always(MOVE_TOLERATES_ITS_HOST, |model: &Self, cluster: &Self::State| {
                let voters @ Voters { current, next } = cluster.get_last_voters();
                model.is_quorum(current & next, voters) && model.may_rejoin(current ^ next, &[voters])
            }),
            Property::always(
                "the quorums of consecutive configurations intersect",
                |model: &Self, cluster: &Self::State| {
                    cluster.log.windows(2).all(|pair| {
                        (0..=ALL_NODES)
                            .all(|nodes| !(model.is_quorum(nodes, pair[0]) && model.is_quorum(!nodes, pair[1])))
                    })
                },
            ),
        ]
    }
}
