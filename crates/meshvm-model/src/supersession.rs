//! A model of the rule that decides which processes of one node exit, while different peers admit different ones.
//!
//! [`crate::ReplacementModel`] establishes that any outcome is safe. This model establishes that one process remains. Every timeout
//! may expire at any time, and a claim may arrive after any delay. No process crashes: the last one could always do so.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const ONE_PROCESS_REMAINS: &str = "not all processes of a node exit as superseded";
const PEER_COUNT: usize = 2;

/// A change to the protocol that the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SupersessionDefect {
    /// A process that has claimed the node exits for the claim of a lower process.
    ClaimantExitsForLowerClaim,
    /// A process that has claimed the node exits for a silent process.
    ClaimantExitsForSilentProcess,
    /// A process that has claimed the node ignores the claim of a lower process, instead of answering it with a claim.
    NoCounterclaim,
}

#[derive(Clone, Copy, Debug)]
pub struct SupersessionModel {
    pub process_count: usize,
    pub generation_max: u8,
    pub defect: Option<SupersessionDefect>,
}

/// The generation and the index of the process, which represents its boot id.
type ProcessId = (u8, usize);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    generation: u8,
    has_claimed: bool,
    has_exited: bool,
    /// By peer, for the current generation.
    was_admitted: [bool; PEER_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Claim {
    peer: usize,
    claimant: ProcessId,
    refused: ProcessId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SupersessionCluster {
    processes: Vec<Process>,
    admitted: [ProcessId; PEER_COUNT],
    claims: BTreeSet<Claim>,
}

impl SupersessionCluster {
    pub fn has_one_process(&self) -> bool {
        self.processes.iter().filter(|process| !process.has_exited).count() == 1
    }

    fn get_id(&self, process: usize) -> ProcessId {
        (self.processes[process].generation, process)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SupersessionAction {
    Admit {
        peer: usize,
        process: usize,
    },
    SendClaim(Claim),
    ReceiveClaim(Claim),
    /// The peer reports that the admitted process is silent, and all peers of a shard have refused the recipient.
    ExitForSilentProcess {
        peer: usize,
        process: usize,
    },
    TakeOver {
        peer: usize,
        process: usize,
    },
}

impl SupersessionAction {
    /// Whether the step is a claim that passes through the first peer.
    pub fn is_claim_through_first_peer(&self) -> bool {
        matches!(self, Self::SendClaim(claim) | Self::ReceiveClaim(claim) if claim.peer == 0)
    }
}

impl Model for SupersessionModel {
    type State = SupersessionCluster;
    type Action = SupersessionAction;

    fn init_states(&self) -> Vec<SupersessionCluster> {
        let mut processes = vec![Process { generation: 1, ..Process::default() }; self.process_count];
        processes[0].was_admitted = [true; PEER_COUNT];
        vec![SupersessionCluster { processes, admitted: [(1, 0); PEER_COUNT], claims: BTreeSet::new() }]
    }

    fn actions(&self, cluster: &SupersessionCluster, actions: &mut Vec<SupersessionAction>) {
        use SupersessionAction::*;
        let list_running = || (0..self.process_count).filter(|&process| !cluster.processes[process].has_exited);
        for process in list_running() {
            let id = cluster.get_id(process);
            actions.extend(cluster.claims.iter().filter(|claim| claim.refused == id).copied().map(ReceiveClaim));
            for (peer, &admitted) in cluster.admitted.iter().enumerate() {
                if admitted.1 == process {
                    let others = list_running().filter(|&other| other != process);
                    actions.extend(
                        others.map(|other| SendClaim(Claim { peer, claimant: id, refused: cluster.get_id(other) })),
                    );
                } else if id > admitted {
                    actions.push(Admit { peer, process });
                } else {
                    actions.extend([ExitForSilentProcess { peer, process }, TakeOver { peer, process }]);
                }
            }
        }
    }

    fn next_state(&self, previous: &SupersessionCluster, action: SupersessionAction) -> Option<SupersessionCluster> {
        use SupersessionDefect::*;
        let mut cluster = previous.clone();
        match action {
            SupersessionAction::Admit { peer, process } => {
                cluster.admitted[peer] = cluster.get_id(process);
                cluster.processes[process].was_admitted[peer] = true;
            }
            SupersessionAction::SendClaim(claim) => {
                cluster.processes[claim.claimant.1].has_claimed = true;
                cluster.claims.insert(claim);
            }
            SupersessionAction::ReceiveClaim(Claim { peer, claimant, refused }) => {
                let process = &mut cluster.processes[refused.1];
                if !process.has_claimed || claimant > refused || self.defect == Some(ClaimantExitsForLowerClaim) {
                    process.has_exited = true;
                } else if self.defect != Some(NoCounterclaim) {
                    cluster.claims.insert(Claim { peer, claimant: refused, refused: previous.get_id(claimant.1) });
                }
            }
            SupersessionAction::ExitForSilentProcess { peer, process } => {
                let process = &mut cluster.processes[process];
                let may_exit = !process.has_claimed || self.defect == Some(ClaimantExitsForSilentProcess);
                process.has_exited = process.was_admitted[peer] && may_exit;
            }
            SupersessionAction::TakeOver { peer, process } => {
                let process = &mut cluster.processes[process];
                (process.generation, process.was_admitted) = (cluster.admitted[peer].0 + 1, [false; PEER_COUNT]);
                (process.generation <= self.generation_max).then_some(())?;
            }
        }
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_PROCESS_REMAINS, |_, cluster: &SupersessionCluster| {
                cluster.processes.iter().any(|process| !process.has_exited)
            }),
            Property::sometimes("one of several claimants remains", |_, cluster: &SupersessionCluster| {
                cluster.has_one_process() && cluster.processes.iter().all(|process| process.has_claimed)
            }),
        ]
    }
}
