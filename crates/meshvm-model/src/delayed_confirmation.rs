//! A model of a leader's message that arrives after restarts from old disks.
//!
//! Old disks raise a generation of the mark that their lost history has confirmed, so a delayed message of that history would
//! confirm it again. [`crate::RejoinModel`] has no delayed heartbeats. Here overlapping restarts and their rejoins are one step,
//! and any replica may lead, because epochs are reused too.

use stateright::{Model, Property};

pub const CONFIRMATION_FOLLOWS_MARK: &str = "no message from before a mark confirms it";
const NODE_COUNT: usize = 3;

/// A change to the protocol that the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DelayedConfirmationDefect {
    /// A message of a superseded process counts.
    NoSenderCheck,
    /// A message for an earlier process of its recipient counts.
    NoRecipientCheck,
}

#[derive(Clone, Copy, Debug)]
pub struct DelayedConfirmationModel {
    pub restart_count_max: i8,
    pub defect: Option<DelayedConfirmationDefect>,
}

/// The generation and the boot id.
type ProcessId = (u8, i8);

/// The default is the old disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    /// The latest known process of each node, which includes this replica's.
    table: [ProcessId; NODE_COUNT],
    mark_generation: u8,
    confirmed_generation: u8,
}

impl Replica {
    fn is_unconfirmed(&self) -> bool {
        self.mark_generation > self.confirmed_generation
    }

    fn merge_mark(&mut self, other: &Self) {
        self.mark_generation = self.mark_generation.max(other.mark_generation);
        self.confirmed_generation = self.confirmed_generation.max(other.confirmed_generation);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Heartbeat {
    sender: usize,
    recipient: usize,
    sender_state: Replica,
    /// For the property only.
    restart_count: i8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct DelayedConfirmationCluster {
    replicas: [Replica; NODE_COUNT],
    heartbeat: Option<Heartbeat>,
    restart_count: i8,
    has_current_confirmation: bool,
    has_stale_confirmation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DelayedConfirmationAction {
    /// Restarts all nodes but `running_node`. Boot ids are random, so they have any order.
    Restart {
        running_node: Option<usize>,
        has_old_disks: bool,
        has_higher_boot_id: bool,
    },
    FinishAudit(usize),
    Send {
        sender: usize,
        recipient: usize,
    },
    Deliver,
    /// A heartbeat without a delay.
    Replicate {
        sender: usize,
        recipient: usize,
    },
}

impl DelayedConfirmationCluster {
    fn restart_nodes(&mut self, running_node: Option<usize>, has_old_disks: bool, boot_id: i8) {
        let nodes = (0..NODE_COUNT).filter(|&node| Some(node) != running_node);
        nodes.clone().filter(|_| has_old_disks).for_each(|node| self.replicas[node] = Replica::default());
        let mut merged = Replica::default();
        for replica in &self.replicas {
            merged.merge_mark(replica);
            merged.table = std::array::from_fn(|node| merged.table[node].max(replica.table[node]));
        }
        nodes.for_each(|node| merged.table[node] = (merged.table[node].0 + 1, boot_id));
        merged.mark_generation += 1;
        for (node, replica) in self.replicas.iter_mut().enumerate() {
            *replica = if Some(node) == running_node { Replica { table: merged.table, ..*replica } } else { merged };
        }
    }
}

impl Model for DelayedConfirmationModel {
    type State = DelayedConfirmationCluster;
    type Action = DelayedConfirmationAction;

    fn init_states(&self) -> Vec<Self::State> {
        vec![Self::State::default()]
    }

    fn actions(&self, cluster: &Self::State, actions: &mut Vec<Self::Action>) {
        use DelayedConfirmationAction::*;
        for sender in 0..NODE_COUNT {
            let recipients = (0..NODE_COUNT).filter(|&recipient| recipient != sender);
            actions
                .extend(recipients.flat_map(|recipient| [Send { sender, recipient }, Replicate { sender, recipient }]));
            actions.push(FinishAudit(sender));
        }
        actions.push(Deliver);
        if cluster.restart_count == self.restart_count_max {
            return;
        }
        for running_node in (0..NODE_COUNT).map(Some).chain([None]) {
            for (has_old_disks, has_higher_boot_id) in [(false, false), (false, true), (true, false), (true, true)] {
                actions.push(Restart { running_node, has_old_disks, has_higher_boot_id });
            }
        }
    }

    fn next_state(&self, previous: &Self::State, action: Self::Action) -> Option<Self::State> {
        use DelayedConfirmationAction::*;
        use DelayedConfirmationDefect::*;
        let mut cluster = *previous;
        match action {
            Restart { running_node, has_old_disks, has_higher_boot_id } => {
                cluster.restart_count += 1;
                let boot_id = if has_higher_boot_id { cluster.restart_count } else { -cluster.restart_count };
                cluster.restart_nodes(running_node, has_old_disks, boot_id);
            }
            FinishAudit(node) => cluster.replicas[node].confirmed_generation = cluster.replicas[node].mark_generation,
            Send { sender, recipient } => {
                let (sender_state, restart_count) = (cluster.replicas[sender], cluster.restart_count);
                cluster.heartbeat = Some(Heartbeat { sender, recipient, sender_state, restart_count });
            }
            Replicate { sender, recipient } => cluster.replicas[recipient].merge_mark(&previous.replicas[sender]),
            Deliver => {
                let Heartbeat { sender, recipient, sender_state, restart_count } = cluster.heartbeat.take()?;
                let (replica, sent_table) = (&mut cluster.replicas[recipient], sender_state.table);
                let is_admitted = sent_table[sender] >= replica.table[sender] || self.defect == Some(NoSenderCheck);
                let is_addressed =
                    sent_table[recipient] == replica.table[recipient] || self.defect == Some(NoRecipientCheck);
                (is_admitted && is_addressed).then_some(())?;
                replica.merge_mark(&sender_state);
                if previous.replicas[recipient].is_unconfirmed() && !replica.is_unconfirmed() {
                    cluster.has_current_confirmation |= restart_count == cluster.restart_count;
                    cluster.has_stale_confirmation |= restart_count < cluster.restart_count;
                }
            }
        }
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CONFIRMATION_FOLLOWS_MARK, |_, cluster: &Self::State| !cluster.has_stale_confirmation),
            Property::sometimes("a heartbeat confirms a mark", |_, cluster: &Self::State| {
                cluster.has_current_confirmation
            }),
        ]
    }
}
