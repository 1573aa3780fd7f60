//! Pins, with which a replica rejoins through one peer while the third voter is dead.
//!
//! A pinned process, the *owner*, exchanges Raft messages only with one peer, its *holder*, which keeps the pin's id in memory.
//! While it has that id, each promise of the owner's node is either before the pin record on its disk, or known to the holder.
//! So a disk with that record needs no other answer. journal/decisions/pins.md numbers the rules, and `meshvm-model` checks them.
//!
//! When to pin and when to release is policy, on which safety does not depend. Two voters pin themselves to each other once
//! neither has heard the third for `Config::pin_delay`, and each releases its pin as soon as it hears that node again.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{NodeId, PinState};
use serde::{Deserialize, Serialize};

use super::{Group, LogRecord, RaftServices};
use crate::context::Context;
use crate::io::Timestamp;
use crate::wire::{GroupMessage, HostLocks, PinMessage, PinVersion, RaftKind, RejoinQuery};

/// An owner releases its pin if the holder has been alive for this long without repeating its offer.
const OFFER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PinRecord {
    id: u64,
    holder: NodeId,
    /// Of the holder's process.
    locks: HostLocks,
}

/// A pin whose record is open.
struct OwnPin {
    record: PinRecord,
    /// `None` while the pin is only that of an earlier process, and 0 once this one has inherited it.
    sequence: Option<u64>,
    /// Of the replica to which this process has sent the pin.
    holder_nonce: Option<u64>,
    last_offer: Timestamp,
    is_releasing: bool,
    /// The holder's node runs as a process that does not exclude the one in the record.
    is_holder_displaced: bool,
}

impl OwnPin {
    fn new(record: PinRecord, sequence: Option<u64>, holder_nonce: Option<u64>, now: Timestamp) -> Self {
        Self { record, sequence, holder_nonce, last_offer: now, is_releasing: false, is_holder_displaced: false }
    }
}

/// What a holder knows of one peer.
#[derive(Clone, Copy, Default)]
struct Slot {
    version: PinVersion,
    /// The id of the pin, and the locks of its owner.
    pin: Option<(u64, HostLocks)>,
}

#[derive(Default)]
pub(super) struct Pins {
    own: Option<OwnPin>,
    slots: BTreeMap<NodeId, Slot>,
}

impl Pins {
    /// Forgets what a restart would. The replica's nonce must change too.
    pub(super) fn restart(&mut self, now: Timestamp) {
        self.own = self.own.take().map(|pin| OwnPin::new(pin.record, None, None, now));
        self.slots.clear();
    }

    pub(super) fn drop_held_pins(&mut self) {
        self.slots.values_mut().for_each(|slot| slot.pin = None);
    }

    /// The id for a rejoin query. A process that repeats its rejoin stays pinned, and asks all members.
    pub(super) fn get_inheritable_id(&self) -> Option<u64> {
        self.own.as_ref().filter(|pin| pin.sequence.is_none()).map(|pin| pin.record.id)
    }

    /// Rule 6: makes the pin of the disk that of this process. Returns the holder, or `None` if the record is closed.
    pub(super) fn inherit_pin(&mut self, now: Timestamp) -> Option<NodeId> {
        let pin = self.own.as_mut()?;
        (pin.sequence, pin.last_offer) = (pin.sequence.or(Some(0)), now);
        Some(pin.record.holder)
    }

    /// Rule 8: whether a message of `node` with `locks` is from a process beside which the holder's may still run.
    pub(super) fn detect_displaced_holder(&mut self, node: NodeId, locks: Option<HostLocks>) -> bool {
        let Some(pin) = self.own.as_mut().filter(|pin| pin.record.holder == node) else { return false };
        pin.is_holder_displaced = !pin.record.locks.excludes(locks);
        pin.is_holder_displaced
    }
}

impl PinMessage {
    /// A node without a replica holds no pin, and a later replica has another nonce.
    pub(crate) fn acknowledge_release(sequence: u64, sender: NodeId, context: &Context) -> GroupMessage {
        let version = (context.get_process(sender), sequence);
        GroupMessage::Pin(Box::new(Self::Released { version, locks: context.host_locks }))
    }
}

impl Group {
    pub(crate) fn with_pin_record(mut self, record: Option<PinRecord>, now: Timestamp) -> Self {
        self.pins.own = record.map(|record| OwnPin::new(record, None, None, now));
        self
    }

    pub(crate) fn get_pin_state(&self) -> Option<PinState> {
        self.pins.own.as_ref().map(|&OwnPin { record, is_holder_displaced, .. }| PinState {
            id: record.id,
            holder: record.holder,
            is_holder_displaced,
        })
    }

    pub(crate) fn count_held_pins(&self) -> u64 {
        self.pins.slots.values().filter(|slot| slot.pin.is_some()).count() as u64
    }

    pub(super) fn is_releasing_pin(&self) -> bool {
        self.pins.own.as_ref().is_some_and(|pin| pin.is_releasing)
    }

    /// Whether a pin keeps this replica from following `node`, voting for it, and counting it towards a quorum.
    pub(crate) fn is_excluded_by_pin(&self, node: NodeId) -> bool {
        self.pins.own.as_ref().is_some_and(|pin| pin.record.holder != node)
    }

    /// Whether `node` can acknowledge entries, as far as pins are concerned.
    pub(super) fn may_count_on(&self, node: NodeId) -> bool {
        self.pins.own.as_ref().is_none_or(|pin| pin.record.holder == node && !pin.is_holder_displaced)
    }

    /// Rule 1. `is_replication` holds for what a leader sends, and for the responses to its entries.
    fn may_exchange_with(&self, node: NodeId, is_replication: bool) -> bool {
        !self.is_excluded_by_pin(node) || (is_replication && self.is_leader() && self.is_learner(node))
    }

    pub(super) fn may_receive_message(&self, sender: NodeId, message: &GroupMessage) -> bool {
        match message {
            GroupMessage::RejoinQuery(_) | GroupMessage::RejoinAnswer(_) | GroupMessage::Pin(_) => true,
            GroupMessage::Raft(message, _) => self.may_exchange_with(sender, message.kind == RaftKind::AppendResponse),
            GroupMessage::Heartbeat { .. } | GroupMessage::SnapshotOffer { .. } => {
                self.rejoin.is_some() || self.may_exchange_with(sender, false)
            }
        }
    }

    /// Sends `message` unless a pin forbids that.
    pub(super) fn send_message(&self, node: NodeId, message: GroupMessage, context: &mut Context) {
        let is_permitted = match &message {
            GroupMessage::RejoinQuery(_) | GroupMessage::RejoinAnswer(_) | GroupMessage::Pin(_) => true,
            GroupMessage::Raft(message, _) => self.may_exchange_with(node, message.kind == RaftKind::Append),
            GroupMessage::Heartbeat { .. } | GroupMessage::SnapshotOffer { .. } => self.may_exchange_with(node, true),
        };
        if is_permitted {
            context.send_to_group(node, self.shard, message);
        } else if matches!(message, GroupMessage::Heartbeat { .. }) {
            self.send_pin_message(node, PinMessage::Keepalive, context);
        }
    }

    fn send_pin_message(&self, node: NodeId, message: PinMessage, context: &mut Context) {
        context.send_to_group(node, self.shard, GroupMessage::Pin(Box::new(message)));
    }

    /// Whether this node and `peer` are a quorum in the committed configuration, and in every later one in the log.
    fn has_lasting_quorum_with(&self, peer: NodeId) -> bool {
        let nodes = [NodeId(self.raw.raft.id as u32), peer];
        let mut configurations = self.configurations.pending.iter().chain([&self.configurations.committed]);
        configurations.all(|configuration| configuration.has_quorum(|node| nodes.contains(node)))
    }

    /// Rules 2 and 3. A log behind the floor may lack a configuration that this node has helped to commit.
    fn may_pin_or_hold(&self) -> bool {
        self.rejoin.is_none() && self.get_last_entry() >= self.get_floor()
    }

    /// Rule 4. Call before a changed configuration is sent or acknowledged.
    pub(super) fn drop_pins_without_quorum(&mut self) {
        let mut slots = std::mem::take(&mut self.pins.slots);
        slots.iter_mut().for_each(|(&owner, slot)| _ = slot.pin.take_if(|_| !self.has_lasting_quorum_with(owner)));
        self.pins.slots = slots;
    }

    /// Whether this replica and `peer` can commit alone, and another voter is silent.
    fn needs_pin_with(&self, peer: NodeId, raft_services: &RaftServices, context: &Context) -> bool {
        let liveness = &raft_services.liveness;
        let silence_min = context.config.pin_delay.max(liveness.get_timeout());
        let is_silent = |node| self.is_voter(node) && liveness.get_silence(node, context.now) > silence_min;
        self.iter_peers().any(|node| node != peer && is_silent(node)) && self.has_lasting_quorum_with(peer)
    }

    /// Call with each heartbeat of a replica that has rejoined.
    pub(super) fn send_pin_messages(&mut self, raft_services: &RaftServices, context: &mut Context) {
        self.pins.own.iter_mut().for_each(|pin| pin.is_releasing = false);
        self.begin_release(raft_services, context);
        let Some(locks) = context.host_locks.filter(|_| self.may_pin_or_hold()) else { return };
        for peer in self.iter_peers() {
            if raft_services.liveness.is_alive(peer, context.now) && self.needs_pin_with(peer, raft_services, context) {
                let Slot { version, pin } = self.pins.slots.get(&peer).copied().unwrap_or_default();
                let offer = PinMessage::Offer { nonce: self.nonce, locks, version, id: pin.map(|(id, _)| id) };
                self.send_pin_message(peer, offer, context);
            }
        }
    }

    /// Asks the holder to drop a pin that is no longer needed, at most once between two heartbeats.
    pub(super) fn begin_release(&mut self, raft_services: &RaftServices, context: &mut Context) {
        let Some(OwnPin { record, sequence: Some(sequence), last_offer, is_releasing: false, .. }) = self.pins.own
        else {
            return;
        };
        let is_offer_expired = context.now - last_offer > OFFER_TIMEOUT
            && raft_services.liveness.is_stable_for(record.holder, OFFER_TIMEOUT, context.now);
        if is_offer_expired || !self.needs_pin_with(record.holder, raft_services, context) {
            self.pins.own.iter_mut().for_each(|pin| pin.is_releasing = true);
            self.send_pin_message(record.holder, PinMessage::Release { sequence }, context);
        }
    }

    pub(super) fn handle_pin_message(
        &mut self,
        sender: NodeId,
        message: PinMessage,
        raft_services: &RaftServices,
        context: &mut Context,
    ) {
        let process = context.get_process(sender);
        match message {
            PinMessage::Offer { nonce, locks, version, id } => {
                if self.needs_pin_with(sender, raft_services, context) {
                    self.accept_offer(sender, (nonce, locks), (version, id), context);
                }
            }
            // Rule 3.
            PinMessage::Pin { nonce, locks, sequence, id } => {
                let may_hold_pin = nonce == self.nonce && self.may_pin_or_hold();
                let slot = self.pins.slots.entry(sender).or_default();
                if may_hold_pin && (process, sequence) > slot.version {
                    *slot = Slot { version: (process, sequence), pin: Some((id, locks)) };
                    self.drop_pins_without_quorum();
                }
            }
            // Rule 7.
            PinMessage::Release { sequence } => {
                let slot = self.pins.slots.entry(sender).or_default();
                if (process, sequence) >= slot.version {
                    *slot = Slot { version: (process, sequence), pin: None };
                }
                context.send_to_group(sender, self.shard, PinMessage::acknowledge_release(sequence, sender, context));
            }
            PinMessage::Released { version, locks } => {
                let is_acknowledged = self.pins.own.as_ref().is_some_and(|pin| {
                    pin.record.holder == sender && (context.process, pin.sequence) == (version.0, Some(version.1))
                });
                if is_acknowledged && !self.pins.detect_displaced_holder(sender, locks) {
                    self.close_pin_record(context);
                }
            }
            PinMessage::Keepalive => {}
        }
    }

    /// Rule 2. The holder has `held_version`, and the pin `held_id`.
    fn accept_offer(
        &mut self,
        holder: NodeId,
        (nonce, holder_locks): (u64, HostLocks),
        (held_version, held_id): (PinVersion, Option<u64>),
        context: &mut Context,
    ) {
        let Some(locks) = context.host_locks.filter(|_| self.may_pin_or_hold()) else { return };
        if self.is_excluded_by_pin(holder) || self.pins.detect_displaced_holder(holder, Some(holder_locks)) {
            return;
        }
        let mut unreceived_pin = None;
        if let Some(pin) = &mut self.pins.own {
            pin.last_offer = context.now;
            if held_id == Some(pin.record.id) {
                return;
            }
            let is_unreceived =
                |&sequence: &u64| pin.holder_nonce == Some(nonce) && held_version < (context.process, sequence);
            unreceived_pin = pin.sequence.filter(is_unreceived).map(|sequence| (sequence, pin.record.id));
        }
        let (sequence, id) = unreceived_pin.unwrap_or_else(|| {
            tracing::debug!(shard = %self.shard, %holder, "pinning the replica, because a voter is silent");
            let (sequence, id) = (context.allocate_sequence(), context.draw_random());
            let record = PinRecord { id, holder, locks: holder_locks };
            self.pins.own = Some(OwnPin::new(record, Some(sequence), Some(nonce), context.now));
            self.log_pending_changes(context);
            self.log_pin_record(context);
            (sequence, id)
        });
        let message = GroupMessage::Pin(Box::new(PinMessage::Pin { nonce, locks, sequence, id }));
        self.send_when_durable(None, vec![(holder, message)]);
    }

    fn log_pin_record(&mut self, context: &Context) {
        let record = self.pins.own.as_ref().map(|pin| pin.record);
        LogRecord::Pin { shard: self.shard, record }.append_to(&context.disk.log, Bytes::new());
        self.written_position = context.disk.log.end();
    }

    /// Call after a checkpoint has logged the unapplied entries again. In the manifest, the record would outlast their loss.
    pub(super) fn copy_pin_record(&mut self, context: &Context) {
        if self.pins.own.is_some() {
            self.log_pin_record(context);
        }
    }

    fn close_pin_record(&mut self, context: &Context) {
        self.pins.own = None;
        self.log_pin_record(context);
    }

    /// Call when a rejoin ends. Unless this process has the pin, the holder has dropped it before it answered.
    pub(super) fn close_unused_pin_record(&mut self, context: &Context) {
        if self.pins.get_inheritable_id().is_some() {
            self.close_pin_record(context);
        }
    }

    /// Rule 5. Returns whether the process of `sender` may use the pin that its `query` names.
    pub(super) fn pass_pin_on(&mut self, sender: NodeId, query: &RejoinQuery, context: &Context) -> bool {
        let process = context.get_process(sender);
        let Some(slot) = self.pins.slots.get_mut(&sender).filter(|slot| slot.pin.is_some()) else { return false };
        let pin = slot.pin.filter(|&(id, locks)| query.pin_id == Some(id) && locks.excludes(query.locks));
        if process > slot.version.0 {
            *slot = Slot { version: (process, 0), pin: pin.map(|(id, _)| id).zip(query.locks) };
        }
        pin.is_some()
    }

    /// Rule 10: the operator says that the process which may hold the pin `id` has ended. That is false if it is still heard.
    pub(crate) fn force_release(&mut self, id: u64, raft_services: &RaftServices, context: &Context) {
        if let Some(OwnPin { record, is_holder_displaced, .. }) = self.pins.own
            && record.id == id
            && (is_holder_displaced || !raft_services.liveness.is_alive(record.holder, context.now))
        {
            tracing::warn!(shard = %self.shard, holder = %record.holder, "the operator has released the pin");
            self.close_pin_record(context);
        }
    }

    /// Says why a pin keeps this replica from working with a live voter.
    pub(super) fn describe_pin_problem(&self, raft_services: &RaftServices, context: &Context) -> Option<String> {
        let pin = self.pins.own.as_ref()?;
        let holder = pin.record.holder;
        if pin.is_holder_displaced {
            return Some(format!(
                "pinned to node {holder}, which now runs on another machine; switch its earlier machine off, then run \
                 `meshvm cluster accept-disks`"
            ));
        }
        let is_needed = self.rejoin.is_some() || self.needs_pin_with(holder, raft_services, context);
        (!is_needed).then(|| match raft_services.liveness.is_alive(holder, context.now) {
            true => format!("waits for node {holder} to release its pin"),
            false => format!(
                "pinned to node {holder}, which is silent; start that node or, if its process has ended for good, run \
                 `meshvm cluster accept-disks --without-node {holder}`"
            ),
        })
    }
}
