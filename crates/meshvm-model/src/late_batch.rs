//! A model of one import batch, whose client may die while copies of it are in transit, and of other writers of its key.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const LATER_WRITE_SURVIVES: &str = "no batch overwrites a write that began after the death of its client";

#[derive(Clone, Copy, Debug)]
pub struct LateBatchModel {
    pub applied_index_max: u8,
    pub defect: Option<LateBatchDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LateBatchDefect {
    NoWriteCheck,
    /// A leader takes the writes that it has forgotten, or that precede its election, for none.
    NoCoverageCheck,
    /// The client learns an applied index that later writes can still have.
    RefusalBeforeCommit,
    /// The write of another import has the index that its client knew before it began.
    WriteIndexBeforeArrival,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LateBatchState {
    applied_index: u8,
    covered_index: u8,
    last_write_index: Option<u8>,
    /// The known index of each batch that was sent. Each may arrive at any time.
    batches: BTreeSet<u8>,
    refusals: BTreeSet<u8>,
    /// The index at which a batch of another import was refused, and whether the client had died by then.
    other_batch: Option<(u8, bool)>,
    is_client_dead: bool,
    has_later_write: bool,
    is_imported: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LateBatchAction {
    Commit,
    Write,
    RefuseOtherBatch,
    ConfirmOtherBatch,
    ForgetWrites,
    KillClient,
    ReceiveBatch(u8),
    ReceiveRefusal(u8),
}

impl Model for LateBatchModel {
    type State = LateBatchState;
    type Action = LateBatchAction;

    fn init_states(&self) -> Vec<LateBatchState> {
        vec![LateBatchState { applied_index: 1, batches: [0].into(), ..LateBatchState::default() }]
    }

    fn actions(&self, state: &LateBatchState, actions: &mut Vec<LateBatchAction>) {
        use LateBatchAction::*;
        if state.is_imported {
            return;
        }
        actions.extend([Write, RefuseOtherBatch, ConfirmOtherBatch, ForgetWrites, KillClient]);
        actions.extend((state.applied_index < self.applied_index_max).then_some(Commit));
        actions.extend(state.batches.iter().copied().map(ReceiveBatch));
        let is_sent =
            |&index: &u8| index < state.applied_index || self.defect == Some(LateBatchDefect::RefusalBeforeCommit);
        if !state.is_client_dead {
            actions.extend(state.refusals.iter().copied().filter(is_sent).map(ReceiveRefusal));
        }
    }

    fn next_state(&self, state: &LateBatchState, action: LateBatchAction) -> Option<LateBatchState> {
        let mut next = state.clone();
        match action {
            LateBatchAction::Commit => next.applied_index += 1,
            LateBatchAction::Write => {
                (next.last_write_index, next.has_later_write) = (Some(state.applied_index), state.is_client_dead);
            }
            LateBatchAction::RefuseOtherBatch => {
                let is_early = self.defect == Some(LateBatchDefect::WriteIndexBeforeArrival);
                next.other_batch = Some((state.applied_index - u8::from(is_early), state.is_client_dead));
            }
            LateBatchAction::ConfirmOtherBatch => {
                let (refusal_index, is_later) = next.other_batch.take()?;
                next.last_write_index = state.last_write_index.max(Some(refusal_index));
                next.has_later_write |= is_later;
            }
            LateBatchAction::ForgetWrites => (next.last_write_index, next.covered_index) = (None, state.applied_index),
            LateBatchAction::KillClient => next.is_client_dead = true,
            LateBatchAction::ReceiveBatch(known_index) => {
                let is_covered =
                    known_index >= state.covered_index || self.defect == Some(LateBatchDefect::NoCoverageCheck);
                let is_unchanged =
                    state.last_write_index <= Some(known_index) || self.defect == Some(LateBatchDefect::NoWriteCheck);
                next.is_imported = is_covered && is_unchanged;
                next.refusals.extend((!next.is_imported).then_some(state.applied_index));
            }
            LateBatchAction::ReceiveRefusal(applied_index) => next.batches.extend([applied_index]),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LATER_WRITE_SURVIVES, |_, state: &LateBatchState| {
                !(state.is_imported && state.has_later_write)
            }),
            Property::sometimes("a refused batch is imported", |_, state: &LateBatchState| {
                state.is_imported && !state.refusals.is_empty()
            }),
        ]
    }
}
