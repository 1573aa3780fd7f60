//! A model of atomic programs: locks, wounds and decisions, on top of transfers that are consumed exactly once.
//!
//! Each key is on a shard of its own. Queries, answers and decisions arrive in any order and after any delay. An
//! election discards what is volatile: a data shard's waiters, or a wound that a home has not committed.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const HISTORY_IS_SERIALIZABLE: &str = "results and records are those of a serial order";
const KEY_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Mode {
    Read,
    Add,
    /// Reads the record and writes it.
    Write,
}

impl Mode {
    fn conflicts_with(self, other: Self) -> bool {
        self != other || self == Self::Write
    }
}

/// A change to the protocol that the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AtomicDefect {
    NoReadLocks,
    NoWounds,
    /// The home reports a doomed attempt that comes home with a result.
    WoundIsIgnored,
    /// A shard drops the locks of an attempt whose wound the home has not committed.
    AnswerBeforeCommit,
    /// A decision applies to every footprint of its program.
    NoAttemptFencing,
    PlainStopsIgnoreLocks,
}

#[derive(Clone, Debug)]
pub struct AtomicModel {
    /// The key and the mode of each stop, by program, the oldest first. A program modifies a key only at its last stop
    /// there. A program of one stop is plain.
    pub programs: Vec<Vec<(usize, Mode)>>,
    /// The total number of elections and exceptions.
    pub fault_count_max: u8,
    pub defect: Option<AtomicDefect>,
}

/// A program and the number of its attempt.
type Attempt = (usize, u8);

/// The programs that have written a record, in order, and those that have added to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Record(Vec<usize>, BTreeSet<usize>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Running,
    Waiting,
    ComingHome {
        has_raised: bool,
    },
    Finished {
        is_committed: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Program {
    attempt: u8,
    phase: Phase,
    /// What each stop of the attempt has read; nothing for an add.
    reads: Vec<Record>,
    is_wound_proposed: bool,
    must_abort: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct AtomicCluster {
    programs: Vec<Program>,
    records: [Record; KEY_COUNT],
    /// By key: the locks, each with the record that its stop read.
    footprints: [BTreeSet<(Attempt, Mode, Record)>; KEY_COUNT],
    wounds: BTreeSet<Attempt>,
    /// A key, an attempt, and whether it commits. An answer that an attempt is doomed is an abort too.
    decisions: BTreeSet<(usize, Attempt, bool)>,
    fault_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AtomicAction {
    RunStop(usize),
    Raise(usize),
    ProposeWound(Attempt),
    CommitWound(usize),
    Decide(usize),
    Release(usize, Attempt, bool),
    ElectHomeLeader(usize),
    ElectDataLeader(usize),
}

impl AtomicAction {
    pub fn is_protocol_step(&self) -> bool {
        !matches!(self, Self::Raise(_) | Self::ElectHomeLeader(_) | Self::ElectDataLeader(_))
    }
}

impl Record {
    fn apply(&mut self, program: usize, mode: Mode, read: &Self) {
        match mode {
            Mode::Read => {}
            Mode::Add => drop(self.1.insert(program)),
            Mode::Write => *self = Self([&read.0[..], &[program]].concat(), read.1.clone()),
        }
    }

    fn read(&self, mode: Mode) -> Self {
        if mode == Mode::Add { Self::default() } else { self.clone() }
    }
}

impl AtomicCluster {
    /// Whether every program has its result, and no lock or decision is left.
    pub fn is_finished(&self) -> bool {
        self.programs.iter().all(|program| matches!(program.phase, Phase::Finished { .. }))
            && self.footprints.iter().all(BTreeSet::is_empty)
            && self.decisions.is_empty()
    }

    fn send_decisions(&mut self, attempt: Attempt, commits: bool) {
        let has_locks = |&key: &usize| self.footprints[key].iter().any(|footprint| footprint.0 == attempt);
        self.decisions.extend((0..KEY_COUNT).filter(has_locks).map(|key| (key, attempt, commits)));
    }
}

impl AtomicModel {
    fn has_defect(&self, defect: AtomicDefect) -> bool {
        self.defect == Some(defect)
    }

    fn get_next_stop(&self, cluster: &AtomicCluster, index: usize) -> Option<(usize, Mode)> {
        let program = &cluster.programs[index];
        matches!(program.phase, Phase::Running | Phase::Waiting).then(|| self.programs[index][program.reads.len()])
    }

    fn run_stop(&self, cluster: &mut AtomicCluster, index: usize) -> Option<()> {
        let (key, mode) = self.get_next_stop(cluster, index)?;
        let (attempt, is_plain) = ((index, cluster.programs[index].attempt), self.programs[index].len() == 1);
        let locks = cluster.footprints[key].iter().filter(|footprint| footprint.1.conflicts_with(mode));
        let holders: Vec<_> = locks.map(|footprint| footprint.0).filter(|&holder| holder != attempt).collect();
        // Plain stops overtake claims. So may a holder of the key; here only in its first attempt, to keep the search finite.
        let may_overtake = attempt.1 == 0 && cluster.footprints[key].iter().any(|footprint| footprint.0 == attempt);
        let is_claimed = (0..index).filter(|&older| cluster.programs[older].phase == Phase::Waiting).any(|older| {
            self.get_next_stop(cluster, older).is_some_and(|claim| claim.0 == key && claim.1.conflicts_with(mode))
        }) && !(may_overtake || is_plain);
        let program = &mut cluster.programs[index];
        if (is_claimed || !holders.is_empty()) && !(is_plain && self.has_defect(AtomicDefect::PlainStopsIgnoreLocks)) {
            program.phase = Phase::Waiting;
            let may_wound = !is_claimed && !self.has_defect(AtomicDefect::NoWounds);
            cluster.wounds.extend(holders.into_iter().filter(|holder| may_wound && holder.0 > index));
            return Some(());
        }
        let read = cluster.records[key].read(mode);
        program.reads.push(read.clone());
        let is_last = program.reads.len() == self.programs[index].len();
        program.phase = if is_last { Phase::ComingHome { has_raised: false } } else { Phase::Running };
        if is_plain {
            cluster.records[key].apply(index, mode, &read);
        } else if mode != Mode::Read || !self.has_defect(AtomicDefect::NoReadLocks) {
            cluster.footprints[key].insert((attempt, mode, read));
        }
        Some(())
    }

    fn decide_attempt(&self, cluster: &mut AtomicCluster, index: usize) -> Option<()> {
        let program = &mut cluster.programs[index];
        let Phase::ComingHome { has_raised } = program.phase else { return None };
        // The decision follows a proposed wound in the home's log.
        (!program.is_wound_proposed).then_some(())?;
        let (attempt, must_abort) =
            (program.attempt, program.must_abort && !self.has_defect(AtomicDefect::WoundIsIgnored));
        program.phase = Phase::Finished { is_committed: !has_raised };
        if must_abort {
            *program = Program { attempt: attempt + 1, ..Program::default() };
        }
        cluster.send_decisions((index, attempt), !must_abort && !has_raised);
        Some(())
    }

    /// Whether the programs outside `done` can run one at a time from `records`, and end in the cluster's records.
    fn has_serial_order(&self, cluster: &AtomicCluster, records: &[Record; KEY_COUNT], done: &[usize]) -> bool {
        if done.len() == self.programs.len() {
            return *records == cluster.records;
        }
        (0..self.programs.len()).filter(|index| !done.contains(index)).any(|index| {
            let (program, mut next_records) = (&cluster.programs[index], records.clone());
            let mut stops = self.programs[index].iter().zip(&program.reads);
            stops.all(|(&(key, mode), read)| {
                if program.phase == (Phase::Finished { is_committed: true }) {
                    next_records[key].apply(index, mode, read);
                }
                records[key].read(mode) == *read
            }) && self.has_serial_order(cluster, &next_records, &[done, &[index]].concat())
        })
    }
}

impl Model for AtomicModel {
    type State = AtomicCluster;
    type Action = AtomicAction;

    fn init_states(&self) -> Vec<AtomicCluster> {
        vec![AtomicCluster { programs: vec![Program::default(); self.programs.len()], ..AtomicCluster::default() }]
    }

    fn actions(&self, cluster: &AtomicCluster, actions: &mut Vec<AtomicAction>) {
        use AtomicAction::*;
        for index in 0..self.programs.len() {
            actions.extend([RunStop(index), CommitWound(index), Decide(index)]);
            if cluster.fault_count < self.fault_count_max {
                actions.extend([Raise(index), ElectHomeLeader(index), ElectDataLeader(index % KEY_COUNT)]);
            }
        }
        actions.extend(cluster.wounds.iter().copied().map(ProposeWound));
        actions.extend(cluster.decisions.iter().map(|&(key, attempt, commits)| Release(key, attempt, commits)));
    }

    fn next_state(&self, previous: &AtomicCluster, action: AtomicAction) -> Option<AtomicCluster> {
        let mut cluster = previous.clone();
        cluster.fault_count += u8::from(!action.is_protocol_step());
        match action {
            AtomicAction::RunStop(index) => self.run_stop(&mut cluster, index)?,
            AtomicAction::Raise(index) => {
                self.get_next_stop(&cluster, index)?;
                cluster.programs[index].phase = Phase::ComingHome { has_raised: true };
            }
            AtomicAction::ProposeWound(attempt) => {
                cluster.wounds.remove(&attempt);
                let program = &mut cluster.programs[attempt.0];
                let is_travelling = program.attempt == attempt.1 && !matches!(program.phase, Phase::Finished { .. });
                program.is_wound_proposed |= is_travelling && !program.must_abort;
                if is_travelling && (program.must_abort || self.has_defect(AtomicDefect::AnswerBeforeCommit)) {
                    cluster.send_decisions(attempt, false);
                }
            }
            AtomicAction::CommitWound(index) => {
                let program = &mut cluster.programs[index];
                std::mem::take(&mut program.is_wound_proposed).then(|| program.must_abort = true)?;
            }
            AtomicAction::Decide(index) => self.decide_attempt(&mut cluster, index)?,
            AtomicAction::Release(key, attempt, commits) => {
                cluster.decisions.remove(&(key, attempt, commits));
                let is_unfenced = self.has_defect(AtomicDefect::NoAttemptFencing);
                let is_decided = |holder: Attempt| holder == attempt || (is_unfenced && holder.0 == attempt.0);
                for (_, mode, read) in cluster.footprints[key].extract_if(.., |footprint| is_decided(footprint.0)) {
                    cluster.records[key].apply(attempt.0, if commits { mode } else { Mode::Read }, &read);
                }
            }
            AtomicAction::ElectHomeLeader(index) => {
                std::mem::take(&mut cluster.programs[index].is_wound_proposed).then_some(())?;
            }
            AtomicAction::ElectDataLeader(key) => {
                for (index, program) in cluster.programs.iter_mut().enumerate() {
                    if self.get_next_stop(previous, index).is_some_and(|stop| stop.0 == key) {
                        program.phase = Phase::Running;
                    }
                }
            }
        }
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(HISTORY_IS_SERIALIZABLE, |model: &Self, cluster: &AtomicCluster| {
                !cluster.is_finished() || model.has_serial_order(cluster, &Default::default(), &[])
            }),
            Property::sometimes("a wounded program commits", |_, cluster: &AtomicCluster| {
                let committed = Phase::Finished { is_committed: true };
                cluster.programs.iter().any(|program| program.attempt > 0 && program.phase == committed)
            }),
        ]
    }
}
