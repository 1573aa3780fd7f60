//! The sending side of custody transfer: offers, ghosts, probes and acknowledgements.
//!
//! The replicated outbox is the truth. This is the leader's volatile view of it, with the ghosts, which are only a
//! cache of what the custody chain can rebuild. So finishing a stop never waits for room, here or downstream.

use std::mem;
use std::time::Duration;

use meshvm_protocol::{Epoch, NodeId, ShardId};
use meshvm_vm::State;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::flow::Reservation;
use crate::io::{Timestamp, find_earliest};
use crate::leader::services::LeaderServices;
use crate::placement::{Destination, offer_state, send_state};
use crate::state::{JobFlags, OutboxKey, Shard};
use crate::token::{FencingToken, Transfer, TransferId, measure_state};
use crate::wire::{Body, CommittedStop, CustodyMessage};

// Probes only repair losses: a change of leader is followed by a probe at once. Their delays are multiples of the
// routing timeout.
const FIRST_PROBE_FACTOR: u32 = 2;
/// Also for a transfer that waits in a congested queue.
const PROBE_FACTOR_MAX: u32 = 8;
const SCAN_INTERVAL: Duration = Duration::from_millis(100);
const TOKENS_PER_PROBE_MAX: usize = 1024;
/// Acknowledgements are logged with other commands, or alone after this long.
const ACKNOWLEDGEMENT_LOG_DELAY: Duration = Duration::from_millis(200);

struct Ghost {
    state: State,
    is_waiting: bool,
    _reservation: Reservation,
}

impl Ghost {
    fn try_keep(state: State, is_waiting: bool, context: &mut Context) -> Option<Self> {
        let (memory, bytes) = (&context.memory, measure_state(&state));
        let moving = if is_waiting { None } else { memory.moving_ghosts.try_reserve(bytes) };
        let is_waiting = moving.is_none();
        let reservation = moving.or_else(|| memory.waiting_ghosts.try_reserve(bytes));
        context.counters.ghosts_evicted += u64::from(reservation.is_none());
        Some(Self { state, is_waiting, _reservation: reservation? })
    }
}

fn record_delay(transfer: &Transfer, services: &mut LeaderServices) -> Reservation {
    services.quotas.get_usage(transfer.program.job).delayed_states.reserve(transfer.state_bytes as usize)
}

/// The wait for a delegate's turn says nothing about the latency of other hops.
fn awaits_turn(destination: ShardId, transfer: &Transfer, context: &Context) -> bool {
    context.assignments.get(destination, transfer.queue).is_some_and(|assignment| !assignment.is_cached())
}

/// Whether a delegate may have the state, which would spare this leader a rebuild.
#[derive(Clone, Copy, PartialEq, Eq)]
enum DelegateStatus {
    Absent,
    /// It has run the stop that consumed this transfer.
    Holding(NodeId, TransferId),
    /// It was asked to send the state. If the transfer stays unacknowledged, it has failed.
    Requested,
}

struct Outbound {
    transfer: Transfer,
    ghost: Option<Ghost>,
    delegate: DelegateStatus,
    /// Counts the transfer against its job once it is known to wait.
    delay: Option<Reservation>,
    last_offer: Timestamp,
    /// 0 makes the probe due at once.
    probe_factor: u32,
    /// The time of the offer, unless the transfer had to wait for room or for a new leader.
    timed_since: Option<Timestamp>,
}

impl Outbound {
    fn without_ghost(transfer: Transfer, probe_factor: u32, now: Timestamp) -> Self {
        Self {
            transfer,
            ghost: None,
            delegate: DelegateStatus::Absent,
            delay: None,
            last_offer: now,
            probe_factor,
            timed_since: None,
        }
    }
}

pub(crate) struct Outbox {
    shard: ShardId,
    epoch: Epoch,
    node: NodeId,
    unacknowledged: FxHashMap<OutboxKey, Outbound>,
    next_scan: Timestamp,
    /// As of the last scan.
    suspended_count: usize,
    unlogged_acknowledgements: Vec<OutboxKey>,
    log_deadline: Timestamp,
    /// The transfers whose delegate has not delivered the requested state.
    pub(super) lost_states: Vec<OutboxKey>,
}

impl Outbox {
    /// Revives the transfers of earlier leaders. Their destinations get tokens, and request the states they lack.
    pub(crate) fn revive(shard: &Shard, epoch: Epoch, services: &mut LeaderServices, context: &mut Context) -> Self {
        let transfers = shard.ledger.outbox.unacknowledged.iter();
        let unacknowledged: FxHashMap<_, _> =
            transfers.map(|(&key, &transfer)| (key, Outbound::without_ghost(transfer, 0, context.now))).collect();
        context.counters.transfers_revived += unacknowledged.len() as u64;
        let mut outbox = Self {
            shard: shard.id,
            epoch,
            node: context.node,
            unacknowledged,
            next_scan: context.now,
            suspended_count: 0,
            unlogged_acknowledgements: Vec::new(),
            log_deadline: context.now,
            lost_states: Vec::new(),
        };
        outbox.probe_overdue_transfers(&shard.ledger.job_flags, services, context);
        outbox
    }

    pub(crate) fn count_active(&self) -> usize {
        self.unacknowledged.len().saturating_sub(self.suspended_count)
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        find_earliest([
            (!self.unacknowledged.is_empty()).then_some(self.next_scan),
            (!self.unlogged_acknowledgements.is_empty()).then_some(self.log_deadline),
        ])
    }

    pub(crate) fn get_transfer(&self, key: OutboxKey) -> Option<Transfer> {
        self.unacknowledged.get(&key).map(|outbound| outbound.transfer)
    }

    /// Yields each unacknowledged transfer with its destination.
    pub(crate) fn iter_tokens(&self) -> impl Iterator<Item = (ShardId, FencingToken)> {
        self.unacknowledged.iter().map(|(key, outbound)| (key.0, self.create_token(key.1, outbound.transfer)))
    }

    fn create_token(&self, sequence: u64, transfer: Transfer) -> FencingToken {
        FencingToken {
            id: TransferId { source: self.shard, sequence },
            source_epoch: self.epoch,
            custodian: self.node,
            transfer,
        }
    }

    /// Hands on a transfer that has just been committed.
    pub(crate) fn offer(
        &mut self,
        key: OutboxKey,
        transfer: Transfer,
        state: State,
        preview_node: Option<NodeId>,
        services: &mut LeaderServices,
        context: &mut Context,
    ) {
        let (destination, token) = (key.0, self.create_token(key.1, transfer));
        if services.delegate.plan_fetch(destination, &token, &services.runtime, context) {
            self.delegate(key, transfer, None, context);
            return services.delegate.begin_fetch(destination, token, state, &mut services.runtime, context);
        }
        let receiver = Destination::new(destination).with_preview_at(preview_node);
        let has_sent_state = offer_state(receiver, token, &state, &mut services.runtime, context);
        let ghost = Ghost::try_keep(state, !has_sent_state, context);
        let awaits_turn = awaits_turn(destination, &transfer, context);
        let probe_factor = if has_sent_state { FIRST_PROBE_FACTOR << u32::from(awaits_turn) } else { PROBE_FACTOR_MAX };
        self.unacknowledged.insert(
            key,
            Outbound {
                transfer,
                ghost,
                delegate: DelegateStatus::Absent,
                delay: (!has_sent_state).then(|| record_delay(&transfer, services)),
                last_offer: context.now,
                probe_factor,
                timed_since: (has_sent_state && !awaits_turn).then_some(context.now),
            },
        );
    }

    /// Hands on a transfer that has no state.
    pub(crate) fn offer_token(&mut self, key: OutboxKey, transfer: Transfer, context: &mut Context) {
        context.send_to_leader(key.0, CustodyMessage::Probe(vec![self.create_token(key.1, transfer)]));
        self.unacknowledged.insert(key, Outbound::without_ghost(transfer, FIRST_PROBE_FACTOR, context.now));
    }

    /// Takes custody of a transfer whose state is at a delegate, and returns the token for it. `delegate` is the node and
    /// the inbound transfer of the stop, unless the stop ran here.
    pub(crate) fn delegate(
        &mut self,
        key: OutboxKey,
        transfer: Transfer,
        delegate: Option<(NodeId, TransferId)>,
        context: &Context,
    ) -> FencingToken {
        let outbound = Outbound {
            delegate: delegate.map_or(DelegateStatus::Absent, |(node, inbound)| DelegateStatus::Holding(node, inbound)),
            timed_since: (!awaits_turn(key.0, &transfer, context)).then_some(context.now),
            ..Outbound::without_ghost(transfer, FIRST_PROBE_FACTOR, context.now)
        };
        self.unacknowledged.insert(key, outbound);
        self.create_token(key.1, transfer)
    }

    /// Sends the state that the destination has requested. Returns `false` if it must be rebuilt first.
    pub(crate) fn resend_state(
        &mut self,
        key: OutboxKey,
        rebuilt_state: Option<State>,
        services: &mut LeaderServices,
        context: &mut Context,
    ) -> bool {
        let Some(outbound) = self.unacknowledged.get_mut(&key) else { return true };
        let state = match (&outbound.ghost, rebuilt_state) {
            (Some(ghost), _) => ghost.state.clone(),
            (None, Some(state)) => {
                outbound.ghost = Ghost::try_keep(state.clone(), true, context);
                state
            }
            (None, None) => match outbound.delegate {
                DelegateStatus::Holding(node, inbound) if !context.router.is_silent(node, context.now) => {
                    (outbound.delegate, outbound.last_offer, outbound.probe_factor) =
                        (DelegateStatus::Requested, context.now, 1);
                    let (transfer, id) = (outbound.transfer, TransferId { source: self.shard, sequence: key.1 });
                    let stop = CommittedStop { inbound, destination: key.0, token: self.create_token(key.1, transfer) };
                    let committed_stop = Some(Box::new(stop));
                    context
                        .send(node, Body::StateRequest { destination: key.0, id, is_forwarded: false, committed_stop });
                    return true;
                }
                _ => return false,
            },
        };
        (outbound.last_offer, outbound.probe_factor, outbound.timed_since) = (context.now, FIRST_PROBE_FACTOR, None);
        let transfer = outbound.transfer;
        send_state(Destination::new(key.0), self.create_token(key.1, transfer), state, &mut services.runtime, context);
        true
    }

    /// Returns the transfer, unless it was already acknowledged.
    pub(crate) fn acknowledge(&mut self, key: OutboxKey, context: &mut Context) -> Option<Transfer> {
        let (outbound, now) = (self.unacknowledged.remove(&key)?, context.now);
        if let Some(offered) = outbound.timed_since {
            context.routes.record_hop_latency(now - offered);
        }
        if self.unlogged_acknowledgements.is_empty() {
            self.log_deadline = now + ACKNOWLEDGEMENT_LOG_DELAY;
        }
        self.unlogged_acknowledgements.push(key);
        Some(outbound.transfer)
    }

    pub(crate) fn take_acknowledgements(&mut self, has_open_batch: bool, now: Timestamp) -> Option<Vec<OutboxKey>> {
        let is_due = !self.unlogged_acknowledgements.is_empty() && (has_open_batch || now >= self.log_deadline);
        is_due.then(|| {
            // In order, they compress better.
            self.unlogged_acknowledgements.sort_unstable();
            mem::take(&mut self.unlogged_acknowledgements)
        })
    }

    /// Probes every transfer to `destinations` at once, because their new leaders have none of them.
    pub(crate) fn probe_destinations(&mut self, destinations: &[ShardId], context: &Context) {
        let mut has_transfers = false;
        for (_, outbound) in self.unacknowledged.iter_mut().filter(|(key, _)| destinations.contains(&key.0)) {
            (outbound.probe_factor, outbound.timed_since) = (0, None);
            has_transfers = true;
        }
        if has_transfers {
            self.next_scan = context.now;
        }
    }

    /// Probes the transfers that have been unacknowledged for too long.
    pub(crate) fn probe_overdue_transfers(
        &mut self,
        job_flags: &JobFlags,
        services: &mut LeaderServices,
        context: &mut Context,
    ) {
        if context.now < self.next_scan {
            return;
        }
        (self.next_scan, self.suspended_count) = (context.now + SCAN_INTERVAL, 0);
        let (mut overdue, timeout) = (Vec::new(), context.routes.get_timeout());
        for (&key, outbound) in &mut self.unacknowledged {
            if job_flags.suspends(&outbound.transfer) {
                // It holds no memory during the pause, and its probe is due as soon as that ends.
                *outbound = Outbound::without_ghost(outbound.transfer, 0, context.now);
                self.suspended_count += 1;
                continue;
            }
            if context.now - outbound.last_offer < timeout * outbound.probe_factor {
                continue;
            }
            if outbound.delegate == DelegateStatus::Requested {
                outbound.delegate = DelegateStatus::Absent;
                self.lost_states.push(key);
            }
            // The acknowledgement may answer either offer, and a loss says nothing about the latency.
            (outbound.last_offer, outbound.timed_since) = (context.now, None);
            outbound.probe_factor = (2 * outbound.probe_factor).clamp(FIRST_PROBE_FACTOR, PROBE_FACTOR_MAX);
            // A slow destination must not keep other jobs from starting programs.
            if let Some(ghost) = outbound.ghost.take_if(|ghost| !ghost.is_waiting) {
                outbound.ghost = Ghost::try_keep(ghost.state, true, context);
            }
            outbound.delay.get_or_insert_with(|| record_delay(&outbound.transfer, services));
            overdue.push((key, outbound.transfer));
        }
        context.counters.tokens_probed += overdue.len() as u64;
        overdue.sort_unstable_by_key(|(key, _)| *key);
        let by_destination = overdue.chunk_by(|(first, _), (second, _)| first.0 == second.0);
        for chunk in by_destination.flat_map(|transfers| transfers.chunks(TOKENS_PER_PROBE_MAX)) {
            let tokens = chunk.iter().map(|&((_, sequence), transfer)| self.create_token(sequence, transfer));
            context.send_to_leader(chunk[0].0.0, CustodyMessage::Probe(tokens.collect()));
        }
    }
}
