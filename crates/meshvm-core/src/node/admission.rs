//! Decides which of two processes of one node goes on. Safety does not depend on the outcome (see `raft::processes`).
//!
//! A peer refuses a process whose generation is not above that of the admitted one or, while that is alive, is not
//! the next one. It tells both. If the admitted process answers, the refused one stops. If it stays silent, the refused
//! one usually has an old disk, so it raises its generation and rejoins all its shards again.
//!
//! After a partition, different peers may have admitted different processes, and each process then claims the node. A claim
//! may already have stopped the other process, so a claimant stops only for the claim of a higher process, and the highest
//! claimant never does (journal/bugs/B498-both-processes-superseded.md).
//!
//! A takeover would stall the shards of a dead node, whose rebuild may be what brings the process to a former peer. So former peers
//! announce the process that they know, and the takeover happens while all current peers are alive. If one has died first, the takeover
//! waits for its rebuild, which the other voters carry out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshvm_protocol::NodeId;

use super::Node;
use crate::error::{FatalError, Result, Supersession};
use crate::io::Timestamp;
use crate::raft::{Group, Liveness};
use crate::wire::{AdmissionMessage, AdmittedState, Body, ProcessId};

/// The silence of an admitted process, in election timeouts, after which another may take over.
const TAKEOVER_TIMEOUT_FACTOR: u32 = 2;
/// With 1, a restart of the superseded process would have the same generation.
const TAKEOVER_GENERATION_INCREMENT: u64 = 2;
/// Refusals repeat with each heartbeat, so a dispute has ended after this long without one.
const DISPUTE_TIMEOUT: Duration = Duration::from_secs(1);
/// For how long a process that some peer has admitted ignores the claim of a lower one. It is probably the replacement,
/// and claims the node as soon as that peer hears the old machine.
const LOWER_CLAIM_DELAY: Duration = Duration::from_secs(3);
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(2);

/// Two processes of one peer.
struct Conflict {
    refused: ProcessId,
    admitted: ProcessId,
    last_refusal: Timestamp,
    /// The later of the first refusal and the last message of `admitted`.
    silence_start: Timestamp,
    is_claimed: bool,
}

impl Conflict {
    fn is_admitted_silent(&self, liveness: &Liveness, now: Timestamp) -> bool {
        now - self.silence_start > liveness.get_timeout() * TAKEOVER_TIMEOUT_FACTOR
    }

    fn create_refusal(&self, state: AdmittedState) -> Body {
        Body::Admission(AdmissionMessage::Refusal { refused: self.refused, admitted: self.admitted, state })
    }
}

#[derive(Default)]
pub(super) struct Admission {
    conflicts: BTreeMap<NodeId, Conflict>,
    /// The peers that have admitted this process in its current generation, and those that have refused it.
    admitting_peers: BTreeSet<NodeId>,
    refusing_peers: BTreeSet<NodeId>,
    /// Whether this process has told another one to stop, in any generation.
    has_claimed: bool,
    /// The latest lower process whose claim has arrived, and when its first one did.
    lower_claim: Option<(ProcessId, Timestamp)>,
    next_announcement: Timestamp,
    /// When a former peer first announced a process that outranks this one.
    first_announcement: Option<Timestamp>,
}

impl Node {
    /// Returns whether the consensus messages of `process` count. `recipient` is this node's entry in the peer's table.
    pub(super) fn admit_process(&mut self, peer: NodeId, process: ProcessId, recipient: ProcessId) -> bool {
        let context = &mut self.context;
        // A generation is logged only now, so that the repeated starts of a refused process do not raise it.
        if recipient == context.process && self.admission.admitting_peers.insert(peer) {
            self.admission.refusing_peers.remove(&peer);
            context.record_process(context.node, recipient);
        }
        let admitted = context.get_process(peer);
        let is_successor = process.boot_id == admitted.boot_id
            || process.generation < admitted.generation + TAKEOVER_GENERATION_INCREMENT;
        let liveness = &self.raft_services.liveness;
        // Keepalives name no process, so those of the refused one keep the node alive while the admitted one is silent.
        let conflict = self.admission.conflicts.get(&peer).filter(|conflict| conflict.admitted == admitted);
        let is_silent = conflict.is_some_and(|conflict| conflict.is_admitted_silent(liveness, context.now));
        let is_displacing = !is_successor && !is_silent && liveness.is_alive(peer, context.now);
        if is_displacing || (process != admitted && process.generation <= admitted.generation) {
            self.refuse_process(peer, process, admitted);
            return false;
        }
        context.record_process(peer, process);
        if let Some(conflict) = self.admission.conflicts.get_mut(&peer) {
            conflict.silence_start = context.now;
            let timeout = self.raft_services.liveness.get_timeout() * TAKEOVER_TIMEOUT_FACTOR;
            if conflict.admitted != process || context.now - conflict.last_refusal > timeout {
                self.admission.conflicts.remove(&peer);
            } else if !conflict.is_claimed {
                context.send(peer, conflict.create_refusal(AdmittedState::Unknown));
            }
        }
        true
    }

    fn refuse_process(&mut self, peer: NodeId, refused: ProcessId, admitted: ProcessId) {
        let (now, liveness) = (self.context.now, &self.raft_services.liveness);
        let create_conflict =
            || Conflict { refused, admitted, last_refusal: now, silence_start: now, is_claimed: false };
        let conflict = self.admission.conflicts.entry(peer).or_insert_with(create_conflict);
        if conflict.admitted != admitted {
            *conflict = create_conflict();
        }
        conflict.is_claimed &= conflict.refused == refused;
        (conflict.refused, conflict.last_refusal) = (refused, now);
        let state = if conflict.is_admitted_silent(liveness, now) {
            AdmittedState::Silent { was_heard: liveness.get_boot_id(peer) == Some(admitted.boot_id) }
        } else if conflict.is_claimed {
            AdmittedState::Running
        } else {
            AdmittedState::Unknown
        };
        if matches!(state, AdmittedState::Silent { .. }) {
            self.raft_services.disputed_peers.insert(peer, now + DISPUTE_TIMEOUT);
        }
        self.context.send(peer, conflict.create_refusal(state));
    }

    pub(super) fn handle_admission_message(&mut self, peer: NodeId, message: AdmissionMessage) -> Result<()> {
        match message {
            AdmissionMessage::Claim { claimant, refused } if refused == self.context.get_process(peer) => {
                let refusal = AdmissionMessage::Refusal { refused, admitted: claimant, state: AdmittedState::Running };
                self.context.send(peer, Body::Admission(refusal));
            }
            AdmissionMessage::Claim { claimant, refused } => {
                if let Some(conflict) = self.admission.conflicts.get_mut(&peer)
                    && (conflict.admitted, conflict.refused) == (claimant, refused)
                    && !std::mem::replace(&mut conflict.is_claimed, true)
                {
                    tracing::warn!("two processes run as node {peer}; telling the superseded one to stop");
                }
            }
            AdmissionMessage::Refusal { refused, admitted, state } if refused == self.context.process => {
                self.handle_refusal(peer, admitted, state)?
            }
            // The peer has the claim already, and may answer another one with this refusal again.
            AdmissionMessage::Refusal { state: AdmittedState::Running, .. } => {}
            AdmissionMessage::Refusal { refused, admitted, .. } => {
                // Of two starting processes that different peers have admitted, only the later one claims the node.
                let may_claim =
                    admitted > refused || self.replicas.values().any(|replica| !replica.group.is_rejoining());
                if admitted == self.context.process && refused.boot_id != admitted.boot_id && may_claim {
                    self.send_claim(peer, refused);
                }
            }
        }
        Ok(())
    }

    fn send_claim(&mut self, peer: NodeId, refused: ProcessId) {
        self.admission.has_claimed = true;
        self.context.send(peer, Body::Admission(AdmissionMessage::Claim { claimant: self.context.process, refused }));
    }

    /// Returns whether this process goes on, although `peer` reports that `claimant` has claimed the node.
    fn contest_claim(&mut self, peer: NodeId, claimant: ProcessId) -> bool {
        if claimant > self.context.process {
            return false;
        }
        if self.admission.has_claimed {
            self.send_claim(peer, claimant);
            return true;
        }
        let (admission, now) = (&mut self.admission, self.context.now);
        admission.lower_claim.take_if(|(process, _)| *process != claimant);
        let (_, first_arrival) = *admission.lower_claim.get_or_insert((claimant, now));
        !admission.admitting_peers.is_empty() && now - first_arrival < LOWER_CLAIM_DELAY
    }

    fn handle_refusal(&mut self, peer: NodeId, admitted: ProcessId, state: AdmittedState) -> Result<()> {
        self.admission.refusing_peers.insert(peer);
        let was_admitted = self.context.processes.contains_key(&self.context.node);
        let error = FatalError::Superseded(Supersession { peer, was_admitted });
        let was_heard = match state {
            AdmittedState::Unknown => return Ok(()),
            AdmittedState::Running if self.contest_claim(peer, admitted) => return Ok(()),
            AdmittedState::Running => return Err(error),
            AdmittedState::Silent { was_heard } => was_heard,
        };
        let Admission { admitting_peers, refusing_peers, .. } = &self.admission;
        let groups = || self.replicas.values().map(|replica| &replica.group).filter(|group| group.has_peer(peer));
        if admitting_peers.contains(&peer) && groups().any(|group| !group.is_rejoining()) {
            let may_stop = was_heard && admitted > self.context.process && !self.admission.has_claimed;
            if may_stop && groups().any(|group| group.iter_peers().all(|node| refusing_peers.contains(&node))) {
                return Err(error);
            }
            // The admitted process may serve with the peers that this one cannot reach.
            if !groups().any(|group| group.iter_peers().all(|node| node == peer || self.is_reachable(node))) {
                return Ok(());
            }
        }
        if !admitting_peers.contains(&peer) && self.should_defer_takeover(peer) {
            self.raft_services.disputed_peers.insert(peer, self.context.now + DISPUTE_TIMEOUT);
        } else {
            self.take_over_from(admitted);
        }
        Ok(())
    }

    /// Whether a takeover would stall a working replica, which has an unreachable peer, and no voter of this node waits for `peer`.
    fn should_defer_takeover(&self, peer: NodeId) -> bool {
        let groups = || self.replicas.values().map(|replica| &replica.group);
        let awaits_peer = |group: &Group| {
            group.is_rejoining()
                && group.has_peer(peer)
                && group.get_effective_configuration().has_voter(self.context.node)
        };
        let would_stall = |group: &Group| {
            !group.is_rejoining() && group.iter_peers().any(|node| node != peer && !self.is_reachable(node))
        };
        groups().any(would_stall) && !groups().any(awaits_peer)
    }

    fn is_reachable(&self, peer: NodeId) -> bool {
        let liveness = &self.raft_services.liveness;
        liveness.is_stable_for(peer, liveness.get_timeout() * TAKEOVER_TIMEOUT_FACTOR, self.context.now)
    }

    pub(super) fn list_peers(&self) -> BTreeSet<NodeId> {
        self.replicas.values().flat_map(|replica| replica.group.iter_peers()).collect()
    }

    pub(super) fn announce_known_processes(&mut self) {
        if self.context.now < self.admission.next_announcement {
            return;
        }
        self.admission.next_announcement = self.context.now + ANNOUNCEMENT_INTERVAL;
        let (peers, context) = (self.list_peers(), &mut self.context);
        for (node, process) in context.processes.clone() {
            if node != context.node && !peers.contains(&node) && context.map.members.contains_key(&node) {
                context.send(node, Body::KnownProcess(process));
            }
        }
    }

    pub(super) fn handle_known_process(&mut self, known: ProcessId) {
        let (own, now) = (self.context.process, self.context.now);
        if known == own || known.generation < own.generation {
            return;
        }
        // A peer that died just before the announcement still counts as reachable.
        let delay = now - *self.admission.first_announcement.get_or_insert(now);
        let is_due = delay > self.raft_services.liveness.get_timeout() * TAKEOVER_TIMEOUT_FACTOR;
        let Admission { admitting_peers, refusing_peers, .. } = &self.admission;
        let is_ready =
            |peer| admitting_peers.contains(&peer) && !refusing_peers.contains(&peer) && self.is_reachable(peer);
        if is_due && self.list_peers().into_iter().all(is_ready) {
            self.take_over_from(known);
        }
    }

    /// Equals a restart for Raft: no role, answer or unsent message of the previous generation remains.
    fn take_over_from(&mut self, admitted: ProcessId) {
        tracing::info!(generation = admitted.generation, "taking over from a silent process of this node");
        let context = &mut self.context;
        for replica in self.replicas.values_mut() {
            replica.group.restart_rejoin(context);
            replica.check_leadership(&self.raft_services, context);
        }
        context.discard_group_messages();
        context.process.generation = admitted.max(context.process).generation + TAKEOVER_GENERATION_INCREMENT;
        (self.admission.admitting_peers, self.admission.refusing_peers) = Default::default();
        self.admission.first_announcement = None;
    }
}
