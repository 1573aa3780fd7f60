//! Creates and dispatches messages, and handles those that pin and release a process.

use super::PinDefect::*;
use super::rejoin::Answer;
use super::state::{HeldPin, History, LEARNER, Log, Mark, Membership, Position, Process, ProcessId, Role};
use super::{PinCluster, PinFeature, PinModel, PinRequest};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum RaftMessage {
    VoteRequest { position: Position },
    Vote,
    Append { log: Log, committed_configuration: u8 },
    Acknowledgement { length: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Body {
    Raft { epoch: u8, mark: Mark, message: RaftMessage },
    Pin { id: u8, sequence: u8 },
    Release { sequence: u8 },
    Released { sequence: u8 },
    Query { round: u8, pin_id: Option<u8> },
    Answer(Answer),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Message {
    pub sender_node: u8,
    pub sender: ProcessId,
    pub recipient_node: u8,
    pub recipient: ProcessId,
    pub body: Body,
}

impl Message {
    pub(super) fn may_provide_pin(&self) -> bool {
        matches!(self.body, Body::Pin { .. } | Body::Answer(Answer { has_pin: true, .. }))
    }
}

impl Process {
    fn create_message(&self, recipient_node: u8, recipient: ProcessId, body: Body) -> Message {
        Message { sender_node: self.node, sender: self.id, recipient_node, recipient, body }
    }

    pub(super) fn wrap_raft_message(&self, message: RaftMessage) -> Body {
        Body::Raft { epoch: self.disk.epoch, mark: self.disk.mark, message }
    }
}

impl PinModel {
    /// Rule 1. `is_replication` is true for the entries of `process` and for their acknowledgements.
    pub(super) fn may_exchange_raft_messages(&self, process: &Process, peer: u8, is_replication: bool) -> bool {
        let is_learner = peer == LEARNER && process.disk.get_configuration() == 0;
        let is_exempt = match process.is_leader() {
            true => is_replication || self.has_defect(PinnedLeaderVotesForLearner),
            false => self.has_defect(PinnedFollowerAcceptsLearner),
        };
        let is_permitted = process.holder.is_none_or(|(holder, _)| holder == peer) || (is_learner && is_exempt);
        !process.is_rejoining() && (is_permitted || self.has_defect(PinnedProcessUsesThirdNode))
    }

    /// Rule 2, apart from the record.
    pub(super) fn may_pin(&self, process: &Process, peer: &Process, membership: Membership) -> bool {
        let keeps_holder =
            process.holder.is_none_or(|(node, id)| node == peer.node && id.locks.excludes(peer.id.locks));
        !process.is_rejoining()
            && (process.disk.has_reached_floor() || self.has_defect(PinBehindFloor))
            && (keeps_holder || self.has_defect(NewHolderWithoutRelease))
            && (membership.is_lasting_quorum([process.node, peer.node], &process.disk)
                || self.has_defect(PinWithoutQuorum))
    }

    /// The preconditions of `request` must hold.
    pub(super) fn create_request(
        &self,
        cluster: &mut PinCluster,
        request: PinRequest,
        sender: usize,
        recipient: usize,
    ) -> Option<Message> {
        let PinCluster { processes, budget, .. } = cluster;
        let [process, peer] = processes.get_disjoint_mut([sender, recipient]).ok()?;
        // The heartbeats that precede any other request have named the recipient.
        (request == PinRequest::Query || process.disk.admit_process(peer.node, peer.id)).then_some(())?;
        let body = match request {
            PinRequest::Campaign | PinRequest::Vote => {
                if request == PinRequest::Campaign {
                    budget.election_count -= 1;
                    (process.disk.epoch, process.disk.has_voted) = (process.choose_epoch(peer), true);
                    process.role = Role::Candidate { voters: 1 << process.node };
                }
                process.wrap_raft_message(RaftMessage::VoteRequest { position: process.disk.get_last_entry() })
            }
            PinRequest::Append => process.wrap_raft_message(RaftMessage::Append {
                log: process.disk.log,
                committed_configuration: process.disk.committed_configuration,
            }),
            PinRequest::Pin => {
                budget.pin_count -= 1;
                (process.holder, process.disk.pin_id) = (Some((peer.node, peer.id)), Some(budget.pin_count));
                process.disk.holder = Some((peer.node, peer.id.locks));
                process.sequence += 1;
                process.copies.first_pin.get_or_insert(process.disk);
                process.copies.last_pin = Some(process.disk);
                Body::Pin { id: budget.pin_count, sequence: process.sequence }
            }
            PinRequest::Release => {
                budget.release_count -= 1;
                process.holder.take_if(|_| self.has_defect(ReleaseNeedsNoAcknowledgement));
                Body::Release { sequence: process.sequence }
            }
            PinRequest::Query => {
                let Role::Rejoining(round) = process.role else { return None };
                Body::Query { round: round.number, pin_id: process.disk.pin_id }
            }
        };
        Some(process.create_message(peer.node, peer.id, body))
    }

    /// Returns the response, if there is one.
    pub(super) fn handle_message(
        &self,
        process: &mut Process,
        message: &Message,
        membership: Membership,
        history: &mut History,
    ) -> Option<Message> {
        let &Message { sender_node, sender, body, .. } = message;
        let is_addressee = match body {
            Body::Query { .. } | Body::Release { .. } => true,
            Body::Pin { .. } if self.has_defect(PinNamesNoHolderProcess) => true,
            _ => message.recipient == process.id,
        };
        let is_admitted = process.disk.admit_process(sender_node, sender)
            || (matches!(body, Body::Pin { .. }) && self.has_defect(SupersededPinCounts));
        (is_addressee && is_admitted).then_some(())?;
        let response = self.dispatch_message(process, message, membership, history);
        self.drop_pins_without_quorum(process, membership);
        Some(process.create_message(sender_node, sender, response?))
    }

    fn dispatch_message(
        &self,
        process: &mut Process,
        message: &Message,
        membership: Membership,
        history: &mut History,
    ) -> Option<Body> {
        let &Message { sender_node, sender, body, .. } = message;
        let may_hold_pins = (!process.is_rejoining() || self.has_defect(RejoiningHolderAcceptsPin))
            && (process.disk.has_reached_floor() || self.has_defect(HolderBehindFloor));
        let holder = process.disk.holder.filter(|_| process.holder.is_some() || !self.has_defect(HolderIsNotLogged));
        let is_displacing = holder.is_some_and(|(node, locks)| node == sender_node && !locks.excludes(sender.locks));
        let held_pin = &mut process.held_pins[usize::from(sender_node)];
        match body {
            Body::Raft { .. } => self.handle_raft_message(process, message, membership, history),
            // Rule 3.
            Body::Pin { id, sequence } => {
                if may_hold_pins && ((sender, sequence) > held_pin.version || self.has_defect(PinHasNoSequence)) {
                    *held_pin = HeldPin { version: (sender, sequence), id: Some(id) };
                }
                None
            }
            // Rule 7.
            Body::Release { sequence } => {
                if (sender, sequence) >= held_pin.version {
                    *held_pin = HeldPin { version: (sender, sequence), id: None };
                }
                Some(Body::Released { sequence })
            }
            Body::Released { sequence } => {
                let is_latest = sequence == process.sequence || self.has_defect(AcknowledgementHasNoSequence);
                let is_on_host =
                    |holder: ProcessId| holder.locks.excludes(sender.locks) || self.has_defect(ReleaseByAnotherHost);
                process.holder.take_if(|&mut (node, holder)| node == sender_node && is_on_host(holder) && is_latest)?;
                process.disk.holder = None;
                None
            }
            Body::Query { round, pin_id } => {
                // Rule 8.
                (!is_displacing || self.has_defect(HolderMayChangeItsHost)).then_some(())?;
                let has_pin = self.pass_pin_on(&mut process.held_pins[usize::from(sender_node)], sender, pin_id);
                (has_pin || !process.is_rejoining() || self.has_feature(PinFeature::Overlap)).then_some(())?;
                Some(Body::Answer(self.create_answer(process, sender_node, round, has_pin, membership)))
            }
            Body::Answer(_) if is_displacing && !self.has_defect(AnswerFromAnotherHostCounts) => None,
            Body::Answer(answer) => {
                self.handle_answer(process, sender_node, sender, &answer, membership);
                None
            }
        }
    }

    /// Rule 5. Returns whether `successor`, whose disk has the record of `pin_id`, may use the pin.
    fn pass_pin_on(&self, held_pin: &mut HeldPin, successor: ProcessId, pin_id: Option<u8>) -> bool {
        let owner = held_pin.version.0;
        let has_pin = held_pin.id.is_some_and(|id| Some(id) == pin_id || self.has_defect(DiskNeedsNoPinRecord))
            && (owner.locks.excludes(successor.locks) || self.has_defect(PinIsUsableFromAnotherHost));
        if successor > owner && held_pin.id.is_some() && (has_pin || !self.has_defect(RefusedPinStays)) {
            *held_pin = HeldPin { version: (successor, 0), id: held_pin.id.filter(|_| has_pin) };
        }
        has_pin
    }

    /// Rule 4.
    pub(super) fn drop_pins_without_quorum(&self, process: &mut Process, membership: Membership) {
        for (owner, held_pin) in (0..).zip(&mut process.held_pins) {
            held_pin.id.take_if(|_| {
                !membership.is_lasting_quorum([process.node, owner], &process.disk)
                    && !self.has_defect(HolderKeepsPinWithoutQuorum)
            });
        }
    }
}
