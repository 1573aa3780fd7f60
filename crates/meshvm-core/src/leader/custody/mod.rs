//! Custody transfer. A hop passes `inbox`, `stop_record` and, once it is committed, `outbox`. `rebuild` reads the links of
//! the custody chain, and `collector` deletes them.

mod arrival;
mod collector;
mod inbox;
mod outbox;
mod rebuild;
mod run_queue;
mod stop_record;

use bytes::Bytes;
use meshvm_protocol::{Epoch, NodeId, ShardId};
use rustc_hash::FxHashMap;

pub(crate) use self::arrival::{Arrival, ArrivalCause};
pub(crate) use self::collector::LinkCollector;
pub(crate) use self::inbox::Inbox;
use self::outbox::Outbox;
pub(crate) use self::rebuild::Rebuilder;
pub(crate) use self::stop_record::{FinishedStop, propose_result, propose_stop};
use super::payloads::PayloadRequests;
use super::services::LeaderServices;
use super::tail::{Completion, Tail};
use crate::context::Context;
use crate::io::{Timestamp, find_earliest};
use crate::state::{Command, OutboxKey, Shard};
use crate::token::FencingToken;
use crate::wire::{Body, CommittedStop, PayloadId};

pub(crate) struct Custody {
    shard: ShardId,
    pub inbox: Inbox,
    pub outbox: Outbox,
    rebuilder: Rebuilder,
    /// By delegate, the stops of the entry that is being completed.
    delegated_stops: FxHashMap<NodeId, Vec<CommittedStop>>,
}

impl Custody {
    pub(crate) fn revive(shard: &Shard, epoch: Epoch, services: &mut LeaderServices, context: &mut Context) -> Self {
        Self {
            shard: shard.id,
            inbox: Inbox::default(),
            outbox: Outbox::revive(shard, epoch, services, context),
            delegated_stops: FxHashMap::default(),
            rebuilder: Rebuilder::new(shard.id),
        }
    }

    pub(crate) fn handle_state_request(
        &mut self,
        key: OutboxKey,
        services: &mut LeaderServices,
        context: &mut Context,
    ) {
        if !self.outbox.resend_state(key, None, services, context) {
            self.rebuilder.enqueue(key);
        }
    }

    /// Takes a link or a launch input that a rebuild has requested.
    pub(crate) fn handle_payload(
        &mut self,
        payload: PayloadId,
        data: Bytes,
        services: &mut LeaderServices,
        payloads: &mut PayloadRequests,
        context: &mut Context,
    ) {
        if let Some((key, state)) = self.rebuilder.handle_payload(payload, data, payloads, context) {
            self.outbox.resend_state(key, Some(state), services, context);
        }
    }

    pub(crate) fn handle_acknowledgement(
        &mut self,
        key: OutboxKey,
        payloads: &mut PayloadRequests,
        context: &mut Context,
    ) {
        if let Some(transfer) = self.outbox.acknowledge(key, context) {
            self.rebuilder.cancel(&transfer, payloads);
        }
    }

    /// Starts the rebuilds for which there is memory, and logs the acknowledgements that are due.
    pub(crate) fn finish_step(&mut self, tail: &mut Tail, payloads: &mut PayloadRequests, context: &mut Context) {
        self.outbox.lost_states.drain(..).for_each(|key| self.rebuilder.enqueue(key));
        self.rebuilder.start_queued(&self.outbox, payloads, context);
        if let Some(transfers) = self.outbox.take_acknowledgements(tail.is_next_batch_due(), context.now) {
            tail.update_ledger(&Command::Acknowledge(transfers), Completion::Nothing);
        }
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        find_earliest([self.inbox.get_deadline(), self.outbox.get_deadline(), self.rebuilder.get_deadline()])
    }

    pub(crate) fn handle_timeouts(&mut self, tail: &Tail, services: &mut LeaderServices, context: &mut Context) {
        self.inbox.expire_requests(context.now);
        self.outbox.probe_overdue_transfers(tail.get_job_flags(), services, context);
    }

    pub(crate) fn handle_failed_request(&mut self, payload: PayloadId, payloads: &mut PayloadRequests) {
        self.rebuilder.handle_failed_request(payload, payloads);
    }
}

/// The data node's fence. Returns whether `tokens`, which share their source and epoch, come from the latest known
/// leader of that source. If not, the sender is a zombie, and it is told so.
pub(crate) fn check_epoch(tokens: &[FencingToken], sender: NodeId, context: &mut Context) -> bool {
    let Some(&FencingToken { id, source_epoch, custodian, .. }) =
        tokens.first().filter(|token| context.has_shard(token.id.source))
    else {
        return false;
    };
    let known = context.routes.get(id.source, &context.map);
    if source_epoch < known.epoch {
        context.counters.fenced_offers += tokens.len() as u64;
        context.send(sender, Body::Redirect { shard: id.source, epoch: known.epoch, leader: Some(known.leader) });
        return false;
    }
    if source_epoch > known.epoch {
        context.routes.learn_leader(id.source, source_epoch, custodian, &context.map);
    }
    true
}
