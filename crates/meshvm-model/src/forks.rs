//! A model of `map_parallel`. It builds on the custody model: a committed transfer is offered until it is consumed, and
//! may arrive again at any later time.
//!
//! The root forks twice in a row, and the child of its second call forks again. Every other program forks no further,
//! and each ends with one write. All programs have one home, which has two slots for running programs. Its leader can be
//! replaced at any time, and the job can be cancelled, which the home and the shard of the partitions learn at different times.

use stateright::{Model, Property};

pub const EACH_WRITE_APPLIES_ONCE: &str = "each child writes at most once";
pub const PARENT_FOLLOWS_CHILDREN: &str = "a parent continues only after all its children have ended";
pub const COMPLETED_TREE_HAS_ALL_WRITES: &str = "the root completes only with the writes of all its descendants";
pub const TREE_HAS_ONE_RESULT: &str = "a client receives at most one result of a tree";

/// By program and call, the children.
const CALLS: [&[&[usize]]; PROGRAM_COUNT] = [&[&[1, 2], &[3]], &[], &[], &[&[4]], &[]];
const PROGRAM_COUNT: usize = 5;
const ROOT: usize = 0;
const SLOT_COUNT: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct ForkModel {
    pub defect: Option<ForkDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForkDefect {
    /// The home launches the children of a fork that it has consumed before.
    ForkIsNotConsumed,
    /// The join leaves the parent parked, so the next leader joins it again.
    JoinKeepsParent,
    /// The result of the child with the highest index joins the parent.
    JoinAfterLastIndex,
    /// A shard that does not know of the cancellation takes a cancelled child for a completed one.
    CancelledChildIsIgnored,
    /// The home adds the result of a child to those of the job.
    ChildResultIsReported,
    /// A parked parent counts as a running program.
    ParentKeepsSlot,
    /// A new leader joins only the parents whose last result it commits itself.
    NoJoinAfterElection,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Absent,
    Queued,
    /// In a transfer to the shard of the partitions.
    Running,
    /// In a transfer to the home.
    Forking,
    Parked,
    /// In a transfer to the home.
    Reporting,
    Finished,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Program {
    phase: Phase,
    /// The calls of `map_parallel` that have been joined.
    call_count: usize,
    write_count: u8,
    is_cancelled: bool,
    /// A copy of the parked state that a defect has left.
    is_still_parked: bool,
    /// The leader's volatile knowledge that all children have ended.
    is_joinable: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ForkCluster {
    programs: [Program; PROGRAM_COUNT],
    /// At the home, and at the shard of the partitions.
    is_cancelled: [bool; 2],
    result_count: u8,
    has_early_join: bool,
}

impl ForkCluster {
    pub fn is_finished(&self) -> bool {
        self.programs[ROOT].phase == Phase::Finished
    }

    fn get_children(&self, program: usize) -> &'static [usize] {
        CALLS[program].get(self.programs[program].call_count).copied().unwrap_or_default()
    }

    fn have_children_ended(&self, program: usize) -> bool {
        self.get_children(program).iter().all(|&child| self.programs[child].phase == Phase::Finished)
    }

    fn launch_children(&mut self, children: &[usize]) {
        for &child in children {
            let write_count = self.programs[child].write_count;
            self.programs[child] = Program { phase: Phase::Queued, write_count, ..Program::default() };
        }
    }
}

/// Each but the last two has the index of a program.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ForkAction {
    Start(usize),
    RunStop(usize),
    CommitFork(usize),
    /// The offer of the program's first fork arrives again.
    RepeatFork(usize),
    CommitResult(usize),
    CommitJoin(usize),
    ElectLeader,
    /// With the index in `ForkCluster::is_cancelled`.
    Cancel(usize),
}

impl ForkAction {
    pub fn is_protocol_step(&self) -> bool {
        !matches!(self, Self::RepeatFork(_) | Self::ElectLeader | Self::Cancel(_))
    }
}

impl Model for ForkModel {
    type State = ForkCluster;
    type Action = ForkAction;

    fn init_states(&self) -> Vec<ForkCluster> {
        let mut cluster = ForkCluster::default();
        cluster.launch_children(&[ROOT]);
        vec![cluster]
    }

    fn actions(&self, _: &ForkCluster, actions: &mut Vec<ForkAction>) {
        use ForkAction::*;
        for action in [Start, RunStop, CommitFork, RepeatFork, CommitResult, CommitJoin] {
            actions.extend((0..PROGRAM_COUNT).map(action));
        }
        actions.extend([ElectLeader, Cancel(0), Cancel(1)]);
    }

    fn next_state(&self, state: &ForkCluster, action: ForkAction) -> Option<ForkCluster> {
        use ForkDefect::*;
        use Phase::*;
        let (mut next, has_defect) = (state.clone(), |defect| self.defect == Some(defect));
        let has_phase = |program: usize, phase| state.programs[program].phase == phase;
        let cancel = |program: &mut Program| (program.phase, program.is_cancelled) = (Reporting, true);
        match action {
            ForkAction::Start(index) if has_phase(index, Queued) => {
                let takes_slot = |program: &Program| match program.phase {
                    Running | Forking | Reporting => true,
                    Parked => has_defect(ParentKeepsSlot),
                    Absent | Queued | Finished => false,
                };
                (state.programs.iter().filter(|program| takes_slot(program)).count() < SLOT_COUNT).then_some(())?;
                next.programs[index].phase = Running;
            }
            ForkAction::RunStop(index) if has_phase(index, Running) => {
                let program = &mut next.programs[index];
                if state.is_cancelled[1] || program.is_cancelled {
                    cancel(program);
                } else if program.call_count < CALLS[index].len() {
                    program.phase = Forking;
                } else {
                    (program.phase, program.write_count) = (Reporting, program.write_count.min(1) + 1);
                }
            }
            ForkAction::CommitFork(index) if has_phase(index, Forking) && state.is_cancelled[0] => {
                cancel(&mut next.programs[index])
            }
            ForkAction::CommitFork(index) if has_phase(index, Forking) => {
                next.programs[index].phase = Parked;
                next.launch_children(state.get_children(index));
            }
            ForkAction::RepeatFork(index) if has_defect(ForkIsNotConsumed) && has_phase(index, Parked) => {
                next.launch_children(CALLS[index][0]);
            }
            ForkAction::CommitResult(index) if has_phase(index, Reporting) => {
                next.programs[index].phase = Finished;
                let is_reported = index == ROOT || has_defect(ChildResultIsReported);
                next.result_count = (state.result_count + u8::from(is_reported)).min(2);
                let is_parent =
                    |&parent: &usize| has_phase(parent, Parked) && state.get_children(parent).contains(&index);
                if let Some(parent) = (0..PROGRAM_COUNT).find(is_parent) {
                    next.programs[parent].is_joinable |= next.have_children_ended(parent)
                        || (has_defect(JoinAfterLastIndex) && state.get_children(parent).last() == Some(&index));
                }
            }
            ForkAction::CommitJoin(index) if state.programs[index].is_joinable => {
                let was_joined = !has_phase(index, Parked);
                next.has_early_join |= !was_joined && !state.have_children_ended(index);
                let has_cancelled_child =
                    state.get_children(index).iter().any(|&child| state.programs[child].is_cancelled);
                let program = &mut next.programs[index];
                program.is_cancelled |= has_cancelled_child && !has_defect(CancelledChildIsIgnored);
                program.call_count += usize::from(!was_joined);
                (program.phase, program.is_joinable) = (Running, false);
                program.is_still_parked = has_defect(JoinKeepsParent);
            }
            ForkAction::ElectLeader => {
                for (index, program) in next.programs.iter_mut().enumerate() {
                    let is_complete = program.phase == Parked && state.have_children_ended(index);
                    program.is_joinable = (is_complete && !has_defect(NoJoinAfterElection))
                        || (program.is_still_parked && program.phase == Finished);
                }
            }
            ForkAction::Cancel(shard) => next.is_cancelled[shard] = true,
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn is_completed(state: &ForkCluster) -> bool {
            state.is_finished() && !state.programs[ROOT].is_cancelled
        }
        vec![
            Property::always(EACH_WRITE_APPLIES_ONCE, |_, state: &ForkCluster| {
                state.programs.iter().all(|program| program.write_count <= 1)
            }),
            Property::always(PARENT_FOLLOWS_CHILDREN, |_, state: &ForkCluster| !state.has_early_join),
            Property::always(COMPLETED_TREE_HAS_ALL_WRITES, |_, state: &ForkCluster| {
                !is_completed(state) || state.programs.iter().all(|program| program.write_count > 0)
            }),
            Property::always(TREE_HAS_ONE_RESULT, |_, state: &ForkCluster| state.result_count <= 1),
            Property::sometimes("the root completes", |_, state: &ForkCluster| is_completed(state)),
            Property::sometimes("a cancelled tree has some writes", |_, state: &ForkCluster| {
                state.is_finished() && !is_completed(state) && state.programs[2].write_count == 1
            }),
        ]
    }
}
