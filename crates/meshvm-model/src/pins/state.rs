//! The disks, the processes and the history of one shard.

use tinyvec::ArrayVec;

use super::PinBudget;
use super::messages::Message;
use super::rejoin::Round;

/// Three voters and the learner.
pub(super) const NODE_COUNT: usize = 4;
pub(super) const LEARNER: u8 = 3;
/// The configurations are numbered: 0 has the learner, 1 is the joint one, and 2 lacks the leaving voter.
pub(super) const FINAL_CONFIGURATION: u8 = 2;

/// A bit per node.
pub(super) type NodeSet = u8;
/// The epoch and the index of an entry.
pub(super) type Position = (u8, u8);
pub(super) type Log = ArrayVec<[Entry; 6]>;

pub(super) fn collect_nodes(nodes: impl IntoIterator<Item = u8>) -> NodeSet {
    nodes.into_iter().fold(0, |set, node| set | 1 << node)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ProcessId {
    pub generation: u8,
    pub boot_id: u8,
    /// For the faults and the operator only.
    pub host: u8,
    pub locks: Locks,
}

/// Two processes of one node that share one of these never run at the same time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Locks {
    pub machine: u8,
    pub directory: u8,
}

impl Locks {
    pub(super) fn excludes(self, other: Self) -> bool {
        self.machine == other.machine || self.directory == other.directory
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Entry {
    pub epoch: u8,
    /// Unique for each entry with data, and `None` for a configuration.
    pub serial: Option<u8>,
}

pub(super) fn count_configurations(entries: &[Entry]) -> u8 {
    entries.iter().filter(|entry| entry.serial.is_none()).count() as u8
}

/// The counters of `meshvm-core`, with its rules for merging them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Mark {
    pub generation: u8,
    pub confirmed_generation: u8,
    /// The last generation that only the operator may confirm.
    pub operator_generation: u8,
    /// The machines that the operator must have switched off.
    pub displaced_nodes_by_host: [NodeSet; 2],
}

impl Mark {
    pub(super) fn is_unconfirmed(self) -> bool {
        self.generation > self.confirmed_generation
    }

    /// The result is unconfirmed if any of `unconfirmed_inputs` is.
    pub(super) fn merge(&mut self, other: Self, unconfirmed_inputs: &[Self]) {
        self.generation = self.generation.max(other.generation);
        self.operator_generation = self.operator_generation.max(other.operator_generation);
        self.displaced_nodes_by_host =
            [0, 1].map(|host| self.displaced_nodes_by_host[host] | other.displaced_nodes_by_host[host]);
        self.confirmed_generation = self.confirmed_generation.max(other.confirmed_generation);
        for input in unconfirmed_inputs {
            if input.is_unconfirmed() && !self.is_unconfirmed() {
                self.confirmed_generation = input.confirmed_generation;
            }
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Disk {
    /// 0 if the disk is blank.
    pub epoch: u8,
    pub has_voted: bool,
    pub log: Log,
    pub floor: Position,
    pub mark: Mark,
    pub committed_configuration: u8,
    /// The latest admitted process of each node.
    pub table: [ProcessId; NODE_COUNT],
    /// For each node, the host of its last process that this disk knows to have taken part in the shard.
    pub hosts: [u8; NODE_COUNT],
    /// Of the last pin record.
    pub pin_id: Option<u8>,
    /// The node and the locks of that record, until a release or an ordinary rejoin follows it.
    pub holder: Option<(u8, Locks)>,
}

impl Disk {
    pub(super) fn create_initial() -> Self {
        let table = [ProcessId { generation: 1, ..ProcessId::default() }; NODE_COUNT];
        Self { epoch: 1, has_voted: true, table, ..Self::default() }
    }

    pub(super) fn get_last_entry(&self) -> Position {
        self.log.last().map_or((0, 0), |entry| (entry.epoch, self.log.len() as u8))
    }

    pub(super) fn get_position(&self) -> Position {
        self.get_last_entry().max(self.floor)
    }

    pub(super) fn has_reached_floor(&self) -> bool {
        self.get_last_entry() >= self.floor
    }

    pub(super) fn get_configuration(&self) -> u8 {
        self.committed_configuration.max(count_configurations(&self.log))
    }

    /// Returns whether the messages of `process` count.
    pub(super) fn admit_process(&mut self, node: u8, process: ProcessId) -> bool {
        let admitted = &mut self.table[usize::from(node)];
        if process.generation > admitted.generation {
            *admitted = process;
        }
        *admitted == process
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Role {
    Rejoining(Round),
    Follower,
    Candidate {
        voters: NodeSet,
    },
    Leader {
        /// The voters that have the whole log, while they are no quorum.
        voters: NodeSet,
        has_committed: bool,
        /// For the properties only: the history has this election.
        is_recorded: bool,
    },
}

/// What a holder has in memory about one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct HeldPin {
    /// The owner and the sequence number of the latest pin or release.
    pub version: (ProcessId, u8),
    pub id: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Process {
    pub node: u8,
    pub id: ProcessId,
    pub disk: Disk,
    pub role: Role,
    /// The node and the process that may hold this one's pin.
    pub holder: Option<(u8, ProcessId)>,
    /// The number of pins that this process has sent.
    pub sequence: u8,
    pub held_pins: [HeldPin; NODE_COUNT],
    pub copies: Copies,
}

/// For the faults only: what a restart can find on the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Copies {
    pub first_pin: Option<Disk>,
    pub last_pin: Option<Disk>,
    pub before_last_write: Option<Disk>,
}

impl Process {
    pub(super) fn new(node: u8, id: ProcessId, disk: Disk, role: Role, copies: Copies) -> Self {
        Self { node, id, disk, role, holder: None, sequence: 0, held_pins: Default::default(), copies }
    }

    pub(super) fn is_rejoining(&self) -> bool {
        matches!(self.role, Role::Rejoining(_))
    }

    pub(super) fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader { .. })
    }

    /// Whether the process has rejoined through a pin that is not released yet.
    pub(super) fn has_inherited_pin(&self) -> bool {
        self.holder.is_some() && self.sequence == 0
    }
}

/// Which voter the learner replaces. Without one, the shard has no learner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Membership {
    pub leaving_voter: Option<u8>,
}

impl Membership {
    fn get_voter_sets(self, configuration: u8) -> [NodeSet; 2] {
        let old_voters = collect_nodes(0..LEARNER);
        let new_voters = self.leaving_voter.map_or(old_voters, |node| old_voters ^ collect_nodes([node, LEARNER]));
        [[old_voters; 2], [old_voters, new_voters], [new_voters; 2]][usize::from(configuration)]
    }

    pub(super) fn is_voter(self, node: u8, configuration: u8) -> bool {
        self.get_voter_sets(configuration).iter().any(|voters| voters & 1 << node != 0)
    }

    pub(super) fn is_quorum(self, nodes: NodeSet, configuration: u8) -> bool {
        self.get_voter_sets(configuration).iter().all(|voters| (voters & nodes).count_ones() >= 2)
    }

    /// Whether the two nodes are a quorum in the committed configuration of `disk`, and in every later one in its log.
    pub(super) fn is_lasting_quorum(self, nodes: [u8; 2], disk: &Disk) -> bool {
        (disk.committed_configuration..=disk.get_configuration())
            .all(|configuration| self.is_quorum(collect_nodes(nodes), configuration))
    }

    /// The members of `committed_configuration` and of every later one.
    pub(super) fn list_members(self, committed_configuration: u8) -> NodeSet {
        let [old_voters, new_voters] = self.get_voter_sets(committed_configuration.max(1));
        old_voters | new_voters
    }
}

/// For the properties only. A marked shard serves nothing, so only unmarked leaders count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct History {
    pub committed: Log,
    /// A bit for each epoch that has had a leader.
    pub led_epochs: u32,
    pub has_contradiction: bool,
    pub has_second_leader: bool,
    /// The disks of all peers went back to before a replacement. That is a loss like that of a commit, with or without pins.
    pub has_lost_admission: bool,
    /// For each host, the nodes that have started on an old or empty disk, and have not caught up in a confirmed shard.
    pub lost_disks_by_host: [NodeSet; 2],
    pub has_had_two_lost_disks: bool,
    /// For the boundary of the search.
    pub has_used_pin: bool,
}

impl History {
    pub(super) fn get_last_epoch(&self) -> u8 {
        self.led_epochs.ilog2() as u8
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PinCluster {
    pub(super) processes: Vec<Process>,
    pub(super) delayed_messages: Vec<Message>,
    pub(super) membership: Membership,
    pub(super) budget: PinBudget,
    pub(super) history: History,
}

impl PinCluster {
    pub fn count_commits(&self) -> usize {
        self.history.committed.len()
    }

    pub fn has_rejoining_process(&self) -> bool {
        self.processes.iter().any(Process::is_rejoining)
    }

    /// Whether `leader` knows that the learner has replaced the leaving voter.
    pub fn has_finished_move(&self, leader: usize) -> bool {
        self.processes[leader].disk.committed_configuration == FINAL_CONFIGURATION
    }

    pub fn get_leaving_voter(&self) -> Option<u8> {
        self.membership.leaving_voter
    }
}
