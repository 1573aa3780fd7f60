//! The states that a delegate has: those whose stop it is to run, and the ghosts of those that it has sent on.

use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{NodeId, ShardId};
use meshvm_vm::State;
use rustc_hash::FxHashMap;

use super::offers::{Destination, offer_state, send_state};
use super::planner::{Outcome, Planners};
use super::read_set::ReadSet;
use crate::context::Context;
use crate::flow::Reservation;
use crate::io::Timestamp;
use crate::stop::Runtime;
use crate::token::{FencingToken, TransferId, measure_state};
use crate::wire::{Acknowledgement, PayloadId};

/// After this, a holding moves to the leader and a ghost is left to its custodian, unless the partition is hot or congested.
pub(super) const HOLDING_TIMEOUT: Duration = Duration::from_secs(5);

/// The destination shard and the transfer.
pub(super) type HoldingKey = (ShardId, TransferId);

pub(super) enum Phase {
    /// The next run is a trial.
    Runnable,
    AwaitingInput {
        payload: PayloadId,
        deadline: Timestamp,
    },
    AwaitingRecords,
    AwaitingGrant,
    Proposed {
        batch_id: u64,
        next_state: State,
    },
}

pub(super) struct Holding {
    pub token: FencingToken,
    pub state: State,
    pub phase: Phase,
    /// The delegate of the previous stop, if it has a ghost.
    pub previous_delegate: Option<NodeId>,
    /// What the last run has read of a partial copy.
    pub reads: ReadSet,
    /// The stop's share of the bytes that the leader has sent.
    pub copy_bytes: usize,
    /// The runs that lacked records.
    pub miss_count: u32,
    /// The runs under a grant, or in a batch, that were not committed.
    pub failure_count: u32,
    pub input_request_count: usize,
    pub arrival_time: Timestamp,
    pub next_renewal: Timestamp,
    pub reservation: Reservation,
}

struct Ghost {
    token: FencingToken,
    state: State,
    destination: Destination,
    previous_delegate: Option<NodeId>,
    deadline: Timestamp,
    _reservation: Reservation,
}

#[derive(Default)]
pub(super) struct Holdings {
    pub stops: FxHashMap<HoldingKey, Box<Holding>>,
    pub input_requests: FxHashMap<PayloadId, HoldingKey>,
    pub planners: Planners,
    ghosts: FxHashMap<HoldingKey, Ghost>,
}

/// Whether the destination would reject `token`. The new custodian offers the transfer again.
pub(super) fn is_fenced(token: &FencingToken, context: &Context) -> bool {
    context.routes.get(token.id.source, &context.map).epoch > token.source_epoch
}

/// The destination acknowledges only to the custodian and to the last holder.
fn forward_acknowledgement((destination, id): HoldingKey, previous_delegate: Option<NodeId>, context: &mut Context) {
    if let Some(node) = previous_delegate {
        context.add_acknowledgement(node, Acknowledgement { destination, id });
    }
}

impl Holdings {
    /// Offers a state, and keeps its ghost if there is memory for it.
    pub(super) fn forward_state(
        &mut self,
        destination: Destination,
        token: FencingToken,
        state: State,
        previous_delegate: Option<NodeId>,
        runtime: &mut Runtime,
        context: &mut Context,
    ) {
        let has_sent_state = offer_state(destination, token, &state, runtime, context);
        let pool = if has_sent_state { &context.memory.delegated_states } else { &context.memory.waiting_ghosts };
        if let Some(_reservation) = pool.try_reserve(size_of::<Ghost>() + measure_state(&state)) {
            let deadline = context.now + HOLDING_TIMEOUT;
            let ghost = Ghost { token, state, destination, previous_delegate, deadline, _reservation };
            self.ghosts.insert((destination.shard, token.id), ghost);
        }
    }

    /// Ends the delegation of a stop for good.
    pub(super) fn move_to_leader(&mut self, key: HoldingKey, runtime: &mut Runtime, context: &mut Context) {
        let Some(holding) = self.stops.remove(&key) else { return };
        context.counters.fetches_abandoned += 1;
        self.planners.record_outcome(holding.token.transfer.program.job, Outcome::Moved);
        let (destination, state) = (Destination::at_leader(key.0), holding.get_inbound_state());
        self.forward_state(destination, holding.token, state, holding.previous_delegate, runtime, context);
    }

    /// Sends the state that the leader has requested, and returns `false` if this delegate does not have it.
    pub(super) fn resend_state(&mut self, key: HoldingKey, runtime: &mut Runtime, context: &mut Context) -> bool {
        if let Some(holding) = self.stops.get(&key) {
            let (token, state, previous_delegate) =
                (holding.token, holding.get_inbound_state(), holding.previous_delegate);
            if !matches!(holding.phase, Phase::Proposed { .. }) {
                self.stops.remove(&key);
            }
            let _reservation = context.memory.delegated_states.reserve(size_of::<Ghost>() + measure_state(&state));
            let (destination, deadline) = (Destination::at_leader(key.0), context.now + HOLDING_TIMEOUT);
            self.ghosts.insert(key, Ghost { token, state, destination, previous_delegate, deadline, _reservation });
        }
        let Some(ghost) = self.ghosts.get(&key).filter(|ghost| !is_fenced(&ghost.token, context)) else {
            self.ghosts.remove(&key);
            return false;
        };
        send_state(ghost.destination, ghost.token, ghost.state.clone(), runtime, context);
        true
    }

    /// Removes a stop whose transfer the destination has committed.
    pub(super) fn remove_consumed(&mut self, key: HoldingKey, context: &mut Context) -> Option<Box<Holding>> {
        self.stops.remove(&key).inspect(|holding| forward_acknowledgement(key, holding.previous_delegate, context))
    }

    pub(super) fn remove_unproposed(&mut self, key: HoldingKey) {
        if self.stops.get(&key).is_some_and(|holding| !matches!(holding.phase, Phase::Proposed { .. })) {
            self.stops.remove(&key);
        }
    }

    /// Drops the state of a transfer that the destination has committed, unless the next token is still to come.
    pub(super) fn acknowledge(&mut self, key: HoldingKey, context: &mut Context) {
        if let Some(ghost) = self.ghosts.remove(&key) {
            forward_acknowledgement(key, ghost.previous_delegate, context);
        }
        if self.stops.get(&key).is_some_and(|holding| !matches!(holding.phase, Phase::Proposed { .. })) {
            self.remove_consumed(key, context);
        }
    }

    pub(super) fn expire_ghosts(&mut self, context: &Context) {
        self.ghosts.retain(|_, ghost| {
            if context.congestion.contains(ghost.token.transfer.queue) {
                ghost.deadline = context.now + HOLDING_TIMEOUT;
            }
            ghost.deadline > context.now
        });
    }
}

impl Holding {
    /// Returns the state that the token names, which lacks an input that was requested whole.
    fn get_inbound_state(&self) -> State {
        let input = if self.token.transfer.get_input().is_carried() { self.state.input.clone() } else { Bytes::new() };
        State { input, ..self.state.clone() }
    }
}
