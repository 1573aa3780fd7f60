//! Dispatches the messages of other shards to the subsystems of a leader.

use std::collections::BTreeSet;

use meshvm_protocol::{NodeId, ShardId};
use meshvm_vm::State;

use super::Leader;
use super::custody::check_epoch;
use super::jobs::announce_delay;
use super::services::LeaderServices;
use super::tail::Inbound;
use crate::context::Context;
use crate::error::Result;
use crate::state::{Ledger, Shard};
use crate::token::{FencingToken, TransferKind, hash_state};
use crate::wire::{Acknowledgement, CustodyMessage, PayloadId};

impl Leader {
    pub(crate) fn handle_message(
        &mut self,
        sender: NodeId,
        message: CustodyMessage,
        services: &mut LeaderServices,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        match message {
            CustodyMessage::Offer { token, state, .. } => {
                if check_epoch(&[token], sender, context) {
                    self.delegation.renewals.remove_transfer(token.id, sender);
                    self.handle_offer(token, Some(state.unpack()), sender, shard, context);
                }
            }
            CustodyMessage::Preview { program, input_hash, state } => {
                self.executor.previews.insert(program, input_hash, state.unpack(), &context.memory.previews)
            }
            CustodyMessage::Probe(mut tokens) => {
                if check_epoch(&tokens, sender, context) {
                    tokens.retain(|token| !self.delegation.renewals.contains(token, context));
                    for token in tokens {
                        self.custody.inbox.repeat_probed_request(shard.id, &token, context);
                        self.handle_offer(token, None, sender, shard, context);
                    }
                }
            }
            CustodyMessage::Delegation(request) => {
                self.borrow_delegation_server(shard).handle_request(sender, *request, context)?
            }
            CustodyMessage::PayloadResponse { payload: PayloadId::JobDefinition(job), data } => {
                self.executor.module_waits.handle_definition(
                    job,
                    &data,
                    &mut services.runtime.modules,
                    &mut self.custody.inbox,
                    &mut self.payloads,
                );
            }
            CustodyMessage::PayloadResponse { payload: payload @ PayloadId::InputPart { .. }, data } => {
                self.executor.handle_input_part(payload, data, &mut self.custody.inbox, &mut self.payloads)
            }
            CustodyMessage::PayloadResponse { payload, data } => {
                self.transfer_requests.handle_payload(payload, &data, &mut self.tail, context);
                self.custody.handle_payload(payload, data, services, &mut self.payloads, context);
            }
            CustodyMessage::DropLink(link) => {
                self.collector.collect_superseded(link, &mut self.tail, shard, context)?
            }
            CustodyMessage::AttemptQuery { attempt, wounds, priority, reply_to } => {
                services.contention.observe_priority(priority);
                services.contention.record_lock_wait(context.now);
                self.coordinator.handle_attempt_query(attempt, wounds, reply_to, &mut self.tail, shard, context)?;
            }
            CustodyMessage::AttemptAborted(attempt) => {
                self.participant.handle_aborted_attempt(attempt, &mut self.custody.inbox, &self.tail, context)
            }
            CustodyMessage::CommitQuery { query, reply_to } => {
                self.coordinator.handle_commit_query(query, reply_to, &mut self.tail, shard, context)?
            }
            CustodyMessage::NotCommitted(query) => self.reads.unblock_reads(query, self.tail.epoch),
            CustodyMessage::DelayedStop(job) => announce_delay(job, services, context),
        }
        Ok(())
    }

    fn handle_offer(
        &mut self,
        token: FencingToken,
        state: Option<State>,
        holder: NodeId,
        shard: &Shard,
        context: &mut Context,
    ) {
        self.tail.advance_cut_clock(token.transfer.clock, context);
        if shard.ledger.is_obsolete(&token) {
            context.counters.duplicate_offers += 1;
            self.custody.acknowledge_inbound(Inbound::new(&token, holder), context);
        } else if let TransferKind::Decision { commits } = token.transfer.kind {
            self.participant.handle_decision(token, commits, holder, &mut self.custody.inbox);
        } else if state.as_ref().is_some_and(|state| hash_state(state) != token.transfer.state_hash) {
            context.counters.fenced_states += 1;
        } else {
            let state = state.or_else(|| self.executor.previews.find_state(&token.transfer));
            let attempt = token.transfer.get_attempt_id();
            let blocks_others = attempt.is_atomic() || self.participant.has_claims(attempt);
            let priority = shard.ledger.job_flags.get_priority(token.transfer.program.job);
            self.custody.inbox.admit(token, state, holder, blocks_others, priority, context);
        }
    }

    pub(crate) fn handle_state_request(
        &mut self,
        destination: ShardId,
        sequence: u64,
        services: &mut LeaderServices,
        context: &mut Context,
    ) {
        self.custody.handle_state_request((destination, sequence), services, context);
    }

    pub(crate) fn handle_acknowledgement(
        &mut self,
        Acknowledgement { destination, id }: Acknowledgement,
        context: &mut Context,
    ) {
        self.custody.handle_acknowledgement((destination, id.sequence), &mut self.payloads, context);
    }

    /// Yields the source and the sequence number of each offer that is admitted and not yet consumed.
    pub(crate) fn iter_admitted_transfers(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.custody.inbox.iter_transfers().map(|id| (id.source, id.sequence))
    }

    /// Yields the destination and the sequence number of each acknowledgement that `ledger` does not have yet.
    pub(crate) fn iter_unapplied_acknowledgements(&self, ledger: &Ledger) -> impl Iterator<Item = (ShardId, u64)> {
        ledger.outbox.unacknowledged.keys().copied().filter(|&key| self.custody.outbox.get_transfer(key).is_none())
    }

    pub(crate) fn handle_route_changes(
        &mut self,
        destinations: &[ShardId],
        services: &mut LeaderServices,
        context: &mut Context,
    ) {
        self.custody.outbox.probe_destinations(destinations, context);
        self.payloads.restart_requests(destinations, context);
        self.custody.outbox.probe_overdue_transfers(self.tail.get_job_flags(), services, context);
    }

    /// Repeats the offers and the requests for states that one of `lost_nodes` may have dropped.
    pub(crate) fn handle_lost_nodes(
        &mut self,
        shard: ShardId,
        lost_nodes: &[NodeId],
        services: &mut LeaderServices,
        context: &mut Context,
    ) {
        let mut destinations = BTreeSet::from_iter(self.custody.outbox.iter_tokens().map(|(shard, _)| shard));
        destinations.retain(|&destination| {
            context.has_shard(destination)
                && context.router.may_pass_nodes(context.get_presumed_leader(destination), lost_nodes)
        });
        self.handle_route_changes(&Vec::from_iter(destinations), services, context);
        self.custody.inbox.repeat_requests(shard, lost_nodes, context);
    }
}
