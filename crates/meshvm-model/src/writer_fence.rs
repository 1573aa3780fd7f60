//! A model of the fencing tokens of imports. An import of epoch 1 has a row for each shard, and any of its requests can arrive
//! at any time and more than once. An import of epoch 2 has no row.

use stateright::{Model, Property};

pub const LOWER_EPOCH_STORES_NOTHING: &str = "no row of a lower epoch is stored after a higher one has succeeded";
const SHARD_COUNT: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct WriterFenceModel {
    pub defect: Option<WriterFenceDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriterFenceDefect {
    /// A shard checks the epoch only in the fence, which an import sends long before it opens there.
    NoCheckAtOpening,
    OpenImportSurvives,
    /// A batch that has waited for a lock is stored without another check.
    NoCheckAfterWait,
    /// An import succeeds before all shards have its epoch.
    PartialFence,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    epoch: u8,
    is_import_open: bool,
    has_waiting_batch: bool,
    has_row: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct WriterFenceState {
    shards: [Shard; SHARD_COUNT],
    has_successor_succeeded: bool,
    has_late_row: bool,
}

/// Each but the last has the index of a shard.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WriterFenceAction {
    Fence(usize, u8),
    Open(usize),
    ReceiveBatch(usize),
    StoreBatch(usize),
    Succeed,
}

impl Model for WriterFenceModel {
    type State = WriterFenceState;
    type Action = WriterFenceAction;

    fn init_states(&self) -> Vec<WriterFenceState> {
        vec![WriterFenceState::default()]
    }

    fn actions(&self, _: &WriterFenceState, actions: &mut Vec<WriterFenceAction>) {
        use WriterFenceAction::*;
        for index in 0..SHARD_COUNT {
            actions.extend([Fence(index, 1), Fence(index, 2), Open(index), ReceiveBatch(index), StoreBatch(index)]);
        }
        actions.push(Succeed);
    }

    fn next_state(&self, state: &WriterFenceState, action: WriterFenceAction) -> Option<WriterFenceState> {
        use WriterFenceDefect::*;
        let (mut next, has_defect) = (state.clone(), |defect| self.defect == Some(defect));
        match action {
            WriterFenceAction::Fence(index, epoch) => {
                let shard = Some(&mut next.shards[index]).filter(|shard| shard.epoch < epoch)?;
                shard.epoch = epoch;
                shard.is_import_open &= has_defect(OpenImportSurvives);
            }
            WriterFenceAction::Open(index) => {
                let shard = &mut next.shards[index];
                shard.is_import_open |= shard.epoch == 1 || has_defect(NoCheckAtOpening);
            }
            WriterFenceAction::ReceiveBatch(index) => {
                next.shards[index].has_waiting_batch |= state.shards[index].is_import_open;
            }
            WriterFenceAction::StoreBatch(index) => {
                let shard = &mut next.shards[index];
                if std::mem::take(&mut shard.has_waiting_batch)
                    && (shard.is_import_open || has_defect(NoCheckAfterWait))
                {
                    shard.has_row = true;
                    next.has_late_row |= state.has_successor_succeeded;
                }
            }
            WriterFenceAction::Succeed => {
                let fenced_count = state.shards.iter().filter(|shard| shard.epoch == 2).count();
                next.has_successor_succeeded |= fenced_count >= SHARD_COUNT - usize::from(has_defect(PartialFence));
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LOWER_EPOCH_STORES_NOTHING, |_, state: &WriterFenceState| !state.has_late_row),
            Property::sometimes("both imports succeed", |_, state: &WriterFenceState| {
                state.has_successor_succeeded && state.shards.iter().all(|shard| shard.has_row)
            }),
        ]
    }
}
