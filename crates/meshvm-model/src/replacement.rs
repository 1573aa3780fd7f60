//! A model of several processes that run as one node: a replaced machine that returns, a copied directory, or a
//! founder that is started again with an empty one.
//!
//! [`crate::RejoinModel`] assumes that a start ends the node's previous process. This model establishes the equivalent:
//! once a process has rejoined, no earlier one is part of a quorum. A process may raise its generation whenever it is
//! refused, and never stops, so the result depends on no timeout. The two peers restart, and lose one disk at a time.

use stateright::{Model, Property};

pub const ONE_PROCESS_COUNTS: &str =
    "a process that another has followed in a quorum must rejoin before it is in one again";
const NODE_COUNT: usize = 3;
const REPLACED_NODE: usize = 2;

/// A change to the protocol that the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplacementDefect {
    /// A peer admits whichever process has queried it last.
    NoOrder,
    /// A peer forgets the admitted processes when it restarts.
    VolatileTable,
    /// An answer does not carry the processes that its sender has admitted.
    NoTableInAnswer,
    /// An answer counts although its sender is known to be superseded.
    SupersededAnswerCounts,
    /// A process keeps its answers, or its membership, when it raises its generation.
    NoRepeatedRejoin,
    /// The answer of a rejoining peer counts although the other peer may not have admitted its recipient by then.
    NoConfirmingRound,
}

#[derive(Clone, Copy, Debug)]
pub struct ReplacementModel {
    /// The number of additional processes of the replaced node.
    pub replacement_count_max: usize,
    pub peer_restart_count_max: u8,
    pub generation_max: u8,
    pub defect: Option<ReplacementDefect>,
}

/// The generation and the boot id.
type ProcessId = (u8, i8);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    node: usize,
    /// The latest known process of each node. The entry of `node` is this process.
    table: [ProcessId; NODE_COUNT],
    /// `None` after the rejoin.
    answers: Option<Round>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Round {
    senders: [Option<ProcessId>; NODE_COUNT],
    has_rejoining_sender: bool,
    /// The table at the end of the previous round, if none of its answers was void.
    table: [ProcessId; NODE_COUNT],
}

impl Process {
    fn get_id(&self) -> ProcessId {
        self.table[self.node]
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReplacementCluster {
    /// The two peers, and then the processes of the replaced node.
    processes: Vec<Process>,
    peer_restart_count: u8,
    /// For the property only: the index of the replaced node's last process that was part of a quorum after a rejoin,
    /// and the processes that have been part of one since their own rejoin.
    last_member: usize,
    members: Vec<usize>,
    has_returned: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplacementAction {
    /// Starts a process on an empty directory or on a copy of the first one's. Boot ids are random, so they have any order.
    Replace {
        is_copy: bool,
        has_higher_boot_id: bool,
    },
    RestartPeer {
        peer: usize,
        is_wiped: bool,
    },
    /// The peer answers, or refuses, upon which the process raises its generation.
    Query {
        process: usize,
        peer: usize,
    },
    FinishRejoin(usize),
    /// The two processes exchange a vote or an entry.
    FormQuorum {
        process: usize,
        peer: usize,
    },
}

impl ReplacementModel {
    fn has_defect(&self, defect: ReplacementDefect) -> bool {
        self.defect == Some(defect)
    }

    fn is_admitted(&self, sender: &Process, recipient: &Process) -> bool {
        let latest = recipient.table[sender.node];
        sender.get_id() == latest || (sender.get_id() > latest && !self.has_defect(ReplacementDefect::NoOrder))
    }

    fn query_peer(&self, process: &mut Process, peer: &mut Process) -> Option<()> {
        let is_unordered = self.has_defect(ReplacementDefect::NoOrder);
        if !is_unordered && !self.is_admitted(process, peer) {
            process.table[process.node].0 = peer.table[process.node].0 + 1;
            if !self.has_defect(ReplacementDefect::NoRepeatedRejoin) {
                process.answers = Some(Default::default());
            }
            return Some(());
        }
        peer.table[process.node] = process.get_id();

        if self.is_admitted(peer, process) {
            let round = process.answers.as_mut()?;
            round.senders[peer.node] = Some(peer.get_id());
            round.has_rejoining_sender |= peer.answers.is_some();
            let has_table = !self.has_defect(ReplacementDefect::NoTableInAnswer);
            for node in (0..NODE_COUNT).filter(|&node| node != process.node && (has_table || node == peer.node)) {
                process.table[node] = process.table[node].max(peer.table[node]);
            }
        }
        Some(())
    }

    fn finish_rejoin(&self, process: &mut Process) -> Option<()> {
        let round = process.answers.take()?;
        (round.senders.iter().flatten().count() == NODE_COUNT - 1).then_some(())?;
        let counts_any_answer = self.has_defect(ReplacementDefect::SupersededAnswerCounts);
        let is_current =
            |node: usize| round.senders[node].is_none_or(|id| id == process.table[node] || counts_any_answer);
        let is_confirmed = round.table == process.table || self.has_defect(ReplacementDefect::NoConfirmingRound);
        if !(0..NODE_COUNT).all(is_current) || (round.has_rejoining_sender && !is_confirmed) {
            let table = if (0..NODE_COUNT).all(is_current) { process.table } else { Default::default() };
            process.answers = Some(Round { table, ..Round::default() });
        }
        Some(())
    }
}

fn start_process(node: usize, mut table: [ProcessId; NODE_COUNT], boot_id: i8) -> Process {
    table[node] = (table[node].0 + 1, boot_id);
    Process { node, table, answers: Some(Default::default()) }
}

impl Model for ReplacementModel {
    type State = ReplacementCluster;
    type Action = ReplacementAction;

    fn init_states(&self) -> Vec<ReplacementCluster> {
        let processes = (0..NODE_COUNT).map(|node| Process { node, table: [(1, 0); NODE_COUNT], answers: None });
        vec![ReplacementCluster {
            processes: processes.collect(),
            peer_restart_count: 0,
            last_member: REPLACED_NODE,
            members: vec![REPLACED_NODE],
            has_returned: false,
        }]
    }

    fn actions(&self, cluster: &ReplacementCluster, actions: &mut Vec<ReplacementAction>) {
        use ReplacementAction::*;
        for flag in [false, true] {
            if cluster.processes.len() < NODE_COUNT + self.replacement_count_max {
                actions.extend([false, true].map(|is_copy| Replace { is_copy, has_higher_boot_id: flag }));
            }
            if cluster.peer_restart_count < self.peer_restart_count_max {
                actions.extend((0..REPLACED_NODE).map(|peer| RestartPeer { peer, is_wiped: flag }));
            }
        }
        for (process, state) in cluster.processes.iter().enumerate() {
            actions.push(FinishRejoin(process));
            for peer in (0..cluster.processes.len()).filter(|&peer| cluster.processes[peer].node != state.node) {
                actions.push(Query { process, peer });
                actions.extend((state.node == REPLACED_NODE).then_some(FormQuorum { process, peer }));
            }
        }
    }

    fn next_state(&self, previous: &ReplacementCluster, action: ReplacementAction) -> Option<ReplacementCluster> {
        let mut cluster = previous.clone();
        let processes = &mut cluster.processes;
        match action {
            ReplacementAction::Replace { is_copy, has_higher_boot_id } => {
                let table = if is_copy { processes[REPLACED_NODE].table } else { Default::default() };
                let boot_id = processes.len() as i8 * if has_higher_boot_id { 1 } else { -1 };
                processes.push(start_process(REPLACED_NODE, table, boot_id));
            }
            ReplacementAction::RestartPeer { peer, is_wiped } => {
                (!is_wiped || processes[1 - peer].answers.is_none()).then_some(())?;
                let mut table = if is_wiped { Default::default() } else { processes[peer].table };
                if self.has_defect(ReplacementDefect::VolatileTable) {
                    table[REPLACED_NODE] = ProcessId::default();
                }
                cluster.peer_restart_count += 1;
                processes[peer] = start_process(peer, table, cluster.peer_restart_count as i8);
            }
            ReplacementAction::Query { process, peer } => {
                let [process, peer] = processes.get_disjoint_mut([process, peer]).ok()?;
                self.query_peer(process, peer)?;
            }
            ReplacementAction::FinishRejoin(process) => {
                self.finish_rejoin(&mut processes[process])?;
                cluster.members.retain(|&member| member != process);
            }
            ReplacementAction::FormQuorum { process: index, peer } => {
                let (process, peer) = (&processes[index], &processes[peer]);
                let have_rejoined = process.answers.is_none() && peer.answers.is_none();
                (have_rejoined && self.is_admitted(process, peer) && self.is_admitted(peer, process)).then_some(())?;
                match cluster.members.binary_search(&index) {
                    Ok(_) => cluster.has_returned |= cluster.last_member != index,
                    Err(position) => cluster.members.insert(position, index),
                }
                cluster.last_member = index;
            }
        }
        cluster.processes.iter().all(|process| process.get_id().0 <= self.generation_max).then_some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_PROCESS_COUNTS, |_, cluster: &ReplacementCluster| !cluster.has_returned),
            Property::sometimes("every process has been part of a quorum", |model: &Self, cluster: &Self::State| {
                cluster.members.len() > model.replacement_count_max
            }),
        ]
    }
}
