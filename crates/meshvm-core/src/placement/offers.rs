//! Sends a state to its destination, for a custodian or a delegate.

use meshvm_protocol::ShardId;
use meshvm_vm::State;

use crate::context::Context;
use crate::stop::Runtime;
use crate::token::{FencingToken, TransferKind, measure_state};
use crate::wire::{CustodyMessage, PayloadId};

/// Offers a transfer, and returns `false` if its queue is congested and only the token was sent.
pub(crate) fn offer_state(
    destination: ShardId,
    token: FencingToken,
    state: &State,
    runtime: &mut Runtime,
    context: &mut Context,
) -> bool {
    // An atomic program holds locks, so it does not spend a round trip to ask for room.
    let has_capacity =
        token.transfer.get_attempt_id().is_atomic() || !context.congestion.contains(token.transfer.queue);
    if has_capacity {
        send_state(destination, token, state.clone(), runtime, context);
    } else {
        context.send_to_leader(destination, CustodyMessage::Probe(vec![token]));
    }
    has_capacity
}

pub(crate) fn send_state(
    destination: ShardId,
    token: FencingToken,
    state: State,
    runtime: &mut Runtime,
    context: &mut Context,
) {
    let job = token.transfer.program.job;
    if matches!(token.transfer.kind, TransferKind::Hop { .. })
        && let Some(data) = runtime.modules.take_forwarded_definition(job)
    {
        context.send_to_leader(
            destination,
            CustodyMessage::PayloadResponse { payload: PayloadId::JobDefinition(job), data },
        );
    }
    context.counters.states_sent += 1;
    context.counters.state_bytes_sent += measure_state(&state) as u64;
    context.send_to_leader(destination, CustodyMessage::Offer(token, state));
}
