//! A model of a cluster that is founded again at the same addresses, while directories of the lost one return.
//!
//! [`crate::RejoinModel`] assumes that all disks of a shard are from one founding. This model establishes that. Any number
//! of `cluster init` run at once, and their requests are delayed. No node stops, so the result depends on no clock.

use stateright::{Model, Property};

pub const FOUNDINGS_STAY_SEPARATE: &str = "no rejoin combines the logs of the lost cluster and the new one";
pub const FOUNDERS_AGREE: &str = "without the loss of a disk, all replicas start in one founding";
const NODE_COUNT: usize = 3;
const LOST_FOUNDING: u8 = 0;
/// The bits of a set of logs.
const LOST_LOG: u8 = 1;
const NEW_LOG: u8 = 2;

/// A change to the protocol that the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FoundingDefect {
    /// A node takes the messages of any founding.
    NoComparison,
    /// `cluster init` continues a founding that an empty node has only heard of.
    ObservedIdIsReused,
    /// An empty node keeps its answers when it changes its founding.
    NoRepeatedRejoin,
    /// It keeps the permission of `cluster init`.
    PermissionIsKept,
    /// A founder counts the answers that it had before `cluster init`.
    EarlierAnswersCount,
    /// `cluster init` changes the founding of a node that has a log.
    BoundNodeChanges,
}

#[derive(Clone, Copy, Debug)]
pub struct FoundingModel {
    pub restart_count_max: u8,
    pub initialization_count_max: usize,
    pub defect: Option<FoundingDefect>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// Also the id of the founding that this process suggests.
    boot_id: u8,
    founding: Option<u8>,
    /// A node with a log is bound to its founding.
    logs: u8,
    may_initialize: bool,
    /// The logs that each peer has, or has heard of.
    answers: [Option<u8>; NODE_COUNT],
}

impl Node {
    fn get_known_logs(&self) -> u8 {
        self.answers.iter().flatten().fold(self.logs, |logs, answer| logs | answer)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct FoundingCluster {
    nodes: [Node; NODE_COUNT],
    /// The founding of each `cluster init`, and the processes that it has asked.
    initializations: Vec<(u8, [u8; NODE_COUNT])>,
    restart_count: u8,
    has_lost_disk: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FoundingAction {
    SelectFounding,
    Initialize { node: usize, initialization: usize },
    Restart(usize),
    RestartEmpty(usize),
    RestartOnLostDirectory(usize),
    Query { node: usize, peer: usize },
    FinishRejoin(usize),
}

impl FoundingModel {
    fn has_defect(&self, defect: FoundingDefect) -> bool {
        self.defect == Some(defect)
    }

    fn adopt_founding(&self, node: &mut Node, founding: Option<u8>) {
        if node.founding.is_some() && node.founding != founding {
            node.may_initialize &= self.has_defect(FoundingDefect::PermissionIsKept);
            if !self.has_defect(FoundingDefect::NoRepeatedRejoin) {
                node.answers = Default::default();
            }
        }
        node.founding = founding;
    }

    fn select_founding(&self, nodes: &[Node]) -> Option<u8> {
        let is_proposed = |node: &&Node| node.may_initialize || self.has_defect(FoundingDefect::ObservedIdIsReused);
        let source = nodes.iter().find(|node| node.logs != 0).or_else(|| nodes.iter().find(is_proposed));
        source.and_then(|node| node.founding).or(Some(nodes.first()?.boot_id))
    }

    fn query_peer(&self, node: &mut Node, peer: &mut Node, peer_index: usize) {
        peer.founding = peer.founding.or(node.founding);
        node.founding = node.founding.or(peer.founding);
        if node.founding == peer.founding || self.has_defect(FoundingDefect::NoComparison) {
            node.answers[peer_index] = Some(peer.get_known_logs());
        } else if peer.logs != 0 && node.logs == 0 {
            self.adopt_founding(node, peer.founding);
        }
    }
}

impl Model for FoundingModel {
    type State = FoundingCluster;
    type Action = FoundingAction;

    /// Each empty node may have heard the lost cluster.
    fn init_states(&self) -> Vec<FoundingCluster> {
        let create_cluster = |mask: usize| FoundingCluster {
            nodes: std::array::from_fn(|index| Node {
                boot_id: 1 + index as u8,
                founding: (mask >> index & 1 == 1).then_some(LOST_FOUNDING),
                ..Node::default()
            }),
            ..FoundingCluster::default()
        };
        (0..1 << NODE_COUNT).map(create_cluster).collect()
    }

    fn actions(&self, cluster: &FoundingCluster, actions: &mut Vec<FoundingAction>) {
        use FoundingAction::*;
        let initialization_count = cluster.initializations.len();
        actions.extend((initialization_count < self.initialization_count_max).then_some(SelectFounding));
        for node in 0..NODE_COUNT {
            actions.push(FinishRejoin(node));
            actions.extend((0..initialization_count).map(|initialization| Initialize { node, initialization }));
            actions.extend((0..NODE_COUNT).filter(|&peer| peer != node).map(|peer| Query { node, peer }));
            if cluster.restart_count < self.restart_count_max {
                actions.extend([Restart(node), RestartEmpty(node), RestartOnLostDirectory(node)]);
            }
        }
    }

    fn next_state(&self, previous: &FoundingCluster, action: FoundingAction) -> Option<FoundingCluster> {
        use FoundingAction::*;
        let mut cluster = previous.clone();
        let nodes = &mut cluster.nodes;
        match action {
            SelectFounding => {
                nodes.iter().all(|node| node.logs & LOST_LOG == 0).then_some(())?;
                cluster.initializations.push((self.select_founding(nodes)?, nodes.map(|node| node.boot_id)));
            }
            Initialize { node: index, initialization } => {
                let ((founding, boot_ids), node) = (cluster.initializations[initialization], &mut nodes[index]);
                (node.boot_id == boot_ids[index]).then_some(())?;
                if node.logs == 0 || self.has_defect(FoundingDefect::BoundNodeChanges) {
                    self.adopt_founding(node, Some(founding));
                }
                if !node.may_initialize && node.logs == 0 && !self.has_defect(FoundingDefect::EarlierAnswersCount) {
                    node.answers = Default::default();
                }
                node.may_initialize |= node.founding == Some(founding);
            }
            Restart(index) | RestartEmpty(index) | RestartOnLostDirectory(index) => {
                let (founding, logs) = match action {
                    Restart(_) => (nodes[index].founding, nodes[index].logs),
                    RestartEmpty(_) => (None, 0),
                    _ => (Some(LOST_FOUNDING), LOST_LOG),
                };
                cluster.has_lost_disk |= action != Restart(index);
                cluster.restart_count += 1;
                let boot_id = NODE_COUNT as u8 + cluster.restart_count;
                nodes[index] = Node { boot_id, founding, logs, ..Node::default() };
            }
            Query { node, peer: peer_index } => {
                let [node, peer] = nodes.get_disjoint_mut([node, peer_index]).ok()?;
                self.query_peer(node, peer, peer_index);
            }
            FinishRejoin(index) => {
                let node = &mut nodes[index];
                (node.answers.iter().flatten().count() == NODE_COUNT - 1).then_some(())?;
                node.logs = match node.get_known_logs() {
                    0 => node.may_initialize.then_some(NEW_LOG)?,
                    logs => logs,
                };
                node.answers = Default::default();
            }
        }
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FOUNDINGS_STAY_SEPARATE, |_, cluster: &FoundingCluster| {
                cluster.nodes.iter().all(|node| node.get_known_logs() != LOST_LOG | NEW_LOG)
            }),
            Property::always(FOUNDERS_AGREE, |_, cluster: &FoundingCluster| {
                let foundings = || cluster.nodes.iter().filter(|node| node.logs != 0).map(|node| node.founding);
                cluster.has_lost_disk || foundings().min() == foundings().max()
            }),
            Property::sometimes("a lost directory meets the new cluster", |_, cluster: &FoundingCluster| {
                cluster.nodes.map(|node| node.logs) == [LOST_LOG, NEW_LOG, NEW_LOG]
            }),
        ]
    }
}
