//! Sends a state to its destination, or to a delegate of that destination.

use meshvm_protocol::{NodeId, Placement, ShardId};
use meshvm_vm::State;

use crate::context::Context;
use crate::stop::Runtime;
use crate::token::{FencingToken, ProgramKey, QueueKey, TransferKind};
use crate::wire::{Body, CustodyMessage, DelegateMessage, OfferedState, PayloadId, RelayHeader};

#[derive(Clone, Copy)]
pub(crate) struct Destination {
    pub shard: ShardId,
    /// It is `false` once a delegate has had the state, so no state bounces.
    may_divert: bool,
    /// The node that was sent a preview of the state, and so needs only the token.
    preview_node: Option<NodeId>,
}

impl Destination {
    pub(crate) fn new(shard: ShardId) -> Self {
        Self { shard, may_divert: true, preview_node: None }
    }

    pub(crate) fn with_preview_at(self, preview_node: Option<NodeId>) -> Self {
        Self { preview_node, ..self }
    }

    pub(super) fn at_leader(shard: ShardId) -> Self {
        Self { may_divert: false, ..Self::new(shard) }
    }
}

/// Offers a transfer, and returns `false` if its queue is congested and only the token was sent.
pub(crate) fn offer_state(
    destination: Destination,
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
        context.send_to_leader(destination.shard, CustodyMessage::Probe(vec![token]));
    }
    has_capacity
}

pub(crate) fn send_state(
    Destination { shard, may_divert, preview_node }: Destination,
    token: FencingToken,
    state: State,
    runtime: &mut Runtime,
    context: &mut Context,
) {
    let job = token.transfer.program.job;
    let may_divert =
        may_divert && token.transfer.is_plain_hop() && runtime.modules.get_placement(job) != Some(Placement::Move);
    let delegate = choose_delegate(shard, &token, context).filter(|_| may_divert);
    if let Some(delegate) = delegate {
        let state = if delegate == context.node {
            OfferedState::new(state, false)
        } else {
            pack_state(state, delegate, context)
        };
        return context.send(delegate, Body::Delegate(shard, DelegateMessage::Offer(token, state)));
    }
    if !context.has_shard(shard) {
        return;
    }
    if matches!(token.transfer.kind, TransferKind::Hop { .. })
        && let Some(data) = runtime.modules.take_forwarded_definition(job)
    {
        context.send_to_leader(shard, CustodyMessage::PayloadResponse { payload: PayloadId::JobDefinition(job), data });
    }
    let leader = context.get_presumed_leader(shard);
    let message = if preview_node == Some(leader) {
        CustodyMessage::Probe(vec![token])
    } else {
        CustodyMessage::Offer { token, state: pack_state(state, leader, context), may_divert }
    };
    context.send_to_leader(shard, message);
}

/// Counts `state` as sent to `receiver`, and compresses it if it may cross hosts.
pub(crate) fn pack_state(state: State, receiver: NodeId, context: &mut Context) -> OfferedState {
    let is_packed = receiver != context.node && context.config.spans_hosts && context.config.compresses_transfers;
    let state = OfferedState::new(state, is_packed);
    context.counters.states_sent += 1;
    context.counters.state_bytes_sent += state.count_bytes() as u64;
    state
}

/// Prefers this node.
fn choose_delegate(shard: ShardId, token: &FencingToken, context: &Context) -> Option<NodeId> {
    let delegates = find_delegates(shard, token.transfer.queue, token.transfer.program, context)?;
    if delegates.contains(&context.node) {
        return Some(context.node).filter(|&node| node != context.get_presumed_leader(shard));
    }
    choose_other_delegate(delegates, token.transfer.program, context)
}

fn find_delegates(shard: ShardId, queue: QueueKey, program: ProgramKey, context: &Context) -> Option<&[NodeId]> {
    Some(&context.assignments.get(shard, queue).filter(|assignment| assignment.jobs.contains(&program.job))?.delegates)
}

/// Depends on the program alone, unless a delegate is silent.
fn choose_other_delegate(delegates: &[NodeId], program: ProgramKey, context: &Context) -> Option<NodeId> {
    let first_index = (program.serial.wrapping_add(program.home.0.into()) as usize).checked_rem(delegates.len())?;
    let mut candidates = delegates.iter().cycle().skip(first_index).take(delegates.len()).copied();
    candidates.find(|node| context.map.members.contains_key(node) && !context.router.is_silent(*node, context.now))
}

/// Returns the node to which most senders would offer a state of `program` for `queue`.
pub(super) fn predict_stop_node(shard: ShardId, queue: QueueKey, program: ProgramKey, context: &Context) -> NodeId {
    let delegates = find_delegates(shard, queue, program, context).unwrap_or_default();
    choose_other_delegate(delegates, program, context).unwrap_or_else(|| context.get_presumed_leader(shard))
}

/// Lets a relay readdress an offer for a hot partition to a delegate, which may be the relay itself.
pub(crate) fn divert_offer(header: &mut RelayHeader, body: Body, context: &Context) -> Body {
    match body {
        Body::Custody(shard, CustodyMessage::Offer { token, state, may_divert: true })
            if let Some(delegate) = choose_delegate(shard, &token, context) =>
        {
            header.destination = delegate;
            Body::Delegate(shard, DelegateMessage::Offer(token, state))
        }
        Body::Delegate(shard, DelegateMessage::Offer(ref token, _))
            if choose_delegate(shard, token, context) == Some(context.node) =>
        {
            header.destination = context.node;
            body
        }
        _ => body,
    }
}
