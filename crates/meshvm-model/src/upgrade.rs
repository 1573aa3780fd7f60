//! A model of `cluster upgrade`, while nodes restart with either release, lose their disks and join.
//!
//! Two nodes are members at first, and a third may join. A message stays in the network once it is sent.

use stateright::{Model, Property};

pub const OLD_RELEASE_GETS_NO_NEW_DATA: &str = "the old release can open no disk with data of the new version";
pub const ACTIVATION_STOPS_NO_MEMBER: &str = "at the activation, only a member that has lost its disk can go back";
const NODE_COUNT: usize = 3;

/// A change to the protocol that the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpgradeDefect {
    /// The first phase only asks for the installed version.
    NoMarkInFirstPhase,
    /// The metadata shard activates the version although a node has joined since the first phase.
    NoJoinCheck,
    /// A node ignores the version in a message.
    NoMessageVersion,
    /// A node that learns of the activation leaves its directory unmarked.
    NoMarkAtAdoption,
    /// A node forgets the activation at a restart.
    NoLoggedVersion,
}

#[derive(Clone, Copy, Debug)]
pub struct UpgradeModel {
    pub defect: Option<UpgradeDefect>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    has_new_release: bool,
    /// The old release refuses the directory.
    is_marked: bool,
    knows_activation: bool,
    has_new_data: bool,
    has_lost_disk: bool,
    /// The client has its answer to the first phase.
    is_prepared: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct UpgradeCluster {
    nodes: [Node; NODE_COUNT],
    has_third_member: bool,
    /// Once the version is active: whether a member with an intact disk could go back at that time.
    activation: Option<bool>,
    /// Whether a message with new data exists that names the old version, and one that names the new version.
    messages: [bool; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpgradeAction {
    Restart { node: usize, has_new_release: bool, loses_disk: bool },
    Join,
    Prepare(usize),
    Activate,
    ReceiveMap(usize),
    Send(usize),
    Receive { node: usize, names_new_version: bool },
}

impl UpgradeModel {
    /// Returns `None` if the node exits.
    fn adopt_version(&self, node: &mut Node) -> Option<()> {
        node.is_marked |= self.defect != Some(UpgradeDefect::NoMarkAtAdoption);
        node.knows_activation = true;
        node.has_new_release.then_some(())
    }
}

impl Model for UpgradeModel {
    type State = UpgradeCluster;
    type Action = UpgradeAction;

    fn init_states(&self) -> Vec<UpgradeCluster> {
        vec![UpgradeCluster::default()]
    }

    fn actions(&self, cluster: &UpgradeCluster, actions: &mut Vec<UpgradeAction>) {
        use UpgradeAction::*;
        actions.extend([Join, Activate]);
        for node in 0..NODE_COUNT - usize::from(!cluster.has_third_member) {
            actions.extend([Prepare(node), ReceiveMap(node), Send(node)]);
            for flag in [false, true] {
                actions.push(Receive { node, names_new_version: flag });
                actions.extend([false, true].map(|loses_disk| Restart { node, has_new_release: flag, loses_disk }));
            }
        }
    }

    fn next_state(&self, cluster: &UpgradeCluster, action: UpgradeAction) -> Option<UpgradeCluster> {
        use {UpgradeAction::*, UpgradeDefect::*};
        let mut cluster = cluster.clone();
        let nodes = &mut cluster.nodes;
        match action {
            Restart { node, has_new_release, loses_disk } => {
                let node = &mut nodes[node];
                if loses_disk {
                    *node = Node { has_lost_disk: true, is_prepared: node.is_prepared, ..Node::default() };
                }
                (has_new_release || !node.is_marked).then_some(())?;
                node.has_new_release = has_new_release;
                node.knows_activation &= self.defect != Some(NoLoggedVersion);
            }
            Join => cluster.has_third_member = true,
            Prepare(node) => {
                nodes[node].has_new_release.then_some(())?;
                nodes[node].is_prepared = true;
                nodes[node].is_marked |= self.defect != Some(NoMarkInFirstPhase);
            }
            Activate => {
                let members = &nodes[..NODE_COUNT - usize::from(!cluster.has_third_member)];
                let checked_members = if self.defect == Some(NoJoinCheck) { &nodes[..NODE_COUNT - 1] } else { members };
                checked_members.iter().all(|node| node.is_prepared).then_some(())?;
                cluster.activation.get_or_insert(members.iter().any(|node| !node.is_marked && !node.has_lost_disk));
            }
            ReceiveMap(node) => {
                cluster.activation?;
                self.adopt_version(&mut nodes[node])?;
            }
            // A node produces new data, or passes on what it has.
            Send(node) => {
                nodes[node].has_new_data |= nodes[node].knows_activation;
                cluster.messages[usize::from(nodes[node].knows_activation)] |= nodes[node].has_new_data;
            }
            Receive { node, names_new_version } => {
                cluster.messages[usize::from(names_new_version)].then_some(())?;
                if names_new_version && self.defect != Some(NoMessageVersion) {
                    self.adopt_version(&mut nodes[node])?;
                }
                nodes[node].has_new_data = true;
            }
        }
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(OLD_RELEASE_GETS_NO_NEW_DATA, |_, cluster: &UpgradeCluster| {
                cluster.nodes.iter().all(|node| !node.has_new_data || (node.is_marked && node.has_new_release))
            }),
            Property::always(ACTIVATION_STOPS_NO_MEMBER, |_, cluster: &UpgradeCluster| {
                cluster.activation != Some(true)
            }),
            Property::sometimes("a lost disk gets new data", |_, cluster: &UpgradeCluster| {
                cluster.nodes.iter().any(|node| node.has_lost_disk && node.has_new_data)
            }),
        ]
    }
}
