//! A model of an installation on one replica. Any attempt may send any range of the records at any time, while a job writes
//! them, checkpoints run, and the node restarts. Every read must return what a single map with the same writes would.

use stateright::{Model, Property};

pub const INSTALLATION_IS_ONE_WRITE: &str = "each record is installed once, above all earlier writes";
const KEY_COUNT: usize = 2;
const WRITE_COUNT_MAX: u8 = 3;
const INSTALLED_VALUE: u8 = u8::MAX;

#[derive(Clone, Copy, Debug)]
pub struct InstallationModel {
    pub defect: Option<InstallationDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InstallationDefect {
    /// A part is applied whatever the number of records that the shard has.
    NoPositionCheck,
    /// The keys of the active memtable keep their values.
    ActiveMemtableHidesFile,
    /// The same for the memtable that a checkpoint is writing.
    FrozenMemtableHidesFile,
    /// A checkpoint puts the files above its memtable.
    FileAboveLaterWrites,
    /// The log entry only names the file, and a restart removes the files that no checkpoint has listed.
    EntryLacksFile,
}

type Layer = [Option<u8>; KEY_COUNT];

fn overlay(lower: Layer, upper: Layer) -> Layer {
    std::array::from_fn(|key| upper[key].or(lower[key]))
}

/// What one checkpoint writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Generation {
    files: Layer,
    memtable: Layer,
    log: Vec<InstallationAction>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct InstallationState {
    stored: Layer,
    frozen: Option<Generation>,
    active: Generation,
    next_index: usize,
    write_count: u8,
    expected: Layer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum InstallationAction {
    Write { key: usize, value: u8 },
    Install { first_key: usize, end_key: usize },
    BeginCheckpoint,
    FinishCheckpoint,
    Restart,
}

impl InstallationState {
    fn read_records(&self) -> Layer {
        let frozen = self.frozen.clone().unwrap_or_default();
        [frozen.files, self.active.files, frozen.memtable, self.active.memtable].into_iter().fold(self.stored, overlay)
    }
}

impl InstallationModel {
    fn apply_entry(&self, state: &mut InstallationState, entry: InstallationAction) {
        use InstallationDefect::*;
        state.active.log.push(entry);
        match entry {
            InstallationAction::Write { key, value } => state.active.memtable[key] = Some(value),
            InstallationAction::Install { first_key, end_key } => {
                for key in first_key..end_key {
                    let is_frozen = state.frozen.as_ref().is_some_and(|frozen| frozen.memtable[key].is_some());
                    if state.active.memtable[key].is_some() && self.defect != Some(ActiveMemtableHidesFile)
                        || is_frozen && self.defect != Some(FrozenMemtableHidesFile)
                    {
                        state.active.memtable[key] = Some(INSTALLED_VALUE);
                    }
                    state.active.files[key] = Some(INSTALLED_VALUE);
                }
            }
            _ => unreachable!("{entry:?} is no log entry"),
        }
    }
}

impl Model for InstallationModel {
    type State = InstallationState;
    type Action = InstallationAction;

    fn init_states(&self) -> Vec<InstallationState> {
        vec![InstallationState::default()]
    }

    fn actions(&self, state: &InstallationState, actions: &mut Vec<InstallationAction>) {
        use InstallationAction::*;
        for key in 0..KEY_COUNT {
            actions.extend((state.write_count < WRITE_COUNT_MAX).then_some(Write { key, value: state.write_count }));
            actions.extend((key + 1..=KEY_COUNT).map(|end_key| Install { first_key: key, end_key }));
        }
        actions.extend([BeginCheckpoint, FinishCheckpoint, Restart]);
    }

    fn next_state(&self, state: &InstallationState, action: InstallationAction) -> Option<InstallationState> {
        use InstallationDefect::*;
        let mut next = state.clone();
        match action {
            InstallationAction::Write { key, value } => {
                (next.expected[key], next.write_count) = (Some(value), value + 1);
                self.apply_entry(&mut next, action);
            }
            InstallationAction::Install { first_key, end_key } => {
                if first_key != state.next_index
                    && (self.defect != Some(NoPositionCheck) || first_key > state.next_index)
                {
                    return None;
                }
                (state.next_index..end_key).for_each(|key| next.expected[key] = Some(INSTALLED_VALUE));
                next.next_index = state.next_index.max(end_key);
                self.apply_entry(&mut next, action);
            }
            InstallationAction::BeginCheckpoint if state.frozen.is_some() => return None,
            InstallationAction::BeginCheckpoint => next.frozen = Some(std::mem::take(&mut next.active)),
            InstallationAction::FinishCheckpoint => {
                let Generation { files, memtable, .. } = next.frozen.take()?;
                let layers =
                    if self.defect == Some(FileAboveLaterWrites) { [memtable, files] } else { [files, memtable] };
                next.stored = layers.into_iter().fold(state.stored, overlay);
            }
            InstallationAction::Restart => {
                let generations = next.frozen.take().into_iter().chain([std::mem::take(&mut next.active)]);
                for entry in generations.flat_map(|generation| generation.log) {
                    if self.defect != Some(EntryLacksFile) || matches!(entry, InstallationAction::Write { .. }) {
                        self.apply_entry(&mut next, entry);
                    }
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(INSTALLATION_IS_ONE_WRITE, |_, state: &InstallationState| {
            state.read_records() == state.expected
        })]
    }
}
