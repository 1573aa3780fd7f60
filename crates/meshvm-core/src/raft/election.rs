//! When a replica campaigns, votes, resigns, or hands its leadership back to the preferred replica.

use std::cmp::Reverse;
use std::time::Duration;

use meshvm_protocol::{Epoch, NodeId};
use raft::{INVALID_ID, StateRole};

use super::{Group, RaftServices};
use crate::context::{Context, EntryAdmission};
use crate::io::Timestamp;
use crate::state::EntryId;
use crate::wire::{RaftKind, RaftMessage, STALL_TIMEOUT};

/// Between the campaigns of consecutive replicas after a failure, so that they rarely split the vote.
const FAILOVER_STAGGER: Duration = Duration::from_millis(40);
/// The same after a start, long enough for the preferred replica to win.
const STARTUP_STAGGER: Duration = Duration::from_millis(400);
const PRE_VOTE_INTERVAL: Duration = Duration::from_millis(40);
const BACKOFF_DOUBLING_COUNT_MAX: u32 = 4;
/// A peer's vote waits for the sync in progress and for its own. The third is a margin.
const VOTE_SYNC_COUNT: u32 = 3;
/// A leader gives way to followers whose disks are at least this many times as fast as its own.
const DISK_SPEED_RATIO_MIN: u32 = 2;
/// The minimum time between two leadership changes of a shard that no failure forced.
const LEADER_DWELL_TIME: Duration = Duration::from_secs(2);
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);
/// The number of entries by which the preferred replica may lag when a handover begins.
const HANDOVER_LAG_MAX: u64 = 8;
/// The time that the destination of a move has to learn of it, and to contact the leader.
const DESTINATION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Election {
    /// `None` if the leader is unknown or known to be gone.
    last_leader_contact: Option<Timestamp>,
    next_campaign: Timestamp,
    /// The last epoch in which this replica was seen as a candidate or as the leader.
    observed_role: Option<(Epoch, StateRole)>,
    failed_campaign_count: u32,
    /// How many of those campaigns received a vote after their timeout, and the epoch of the last one.
    late_votes: (u32, Epoch),
    /// The epoch in which this replica has waited for a pre-candidate, since it last heard from a leader.
    deferred_epoch: Option<Epoch>,
    /// When this replica last voted, for itself or another.
    last_vote: Option<Timestamp>,
    /// The last tick at which the epoch or the vote was not durable, since the last contact with a leader.
    last_unsynced_vote: Option<Timestamp>,
    /// Since the last contact with a leader, a replica with an older log has campaigned.
    has_seen_outdated_candidate: bool,
    /// The epoch in which this replica has first requested or granted a pre-vote, since it last heard from a leader.
    failover_epoch: Option<Epoch>,
    next_handover: Timestamp,
    handover_deadline: Option<Timestamp>,
    /// Since when `is_destination_unreachable` has held in this role.
    blocked_move_start: Option<Timestamp>,
}

impl Election {
    pub(super) fn record_leader_contact(
        &mut self,
        leader: NodeId,
        epoch: Epoch,
        raft_services: &mut RaftServices,
        context: &Context,
    ) {
        if self.failover_epoch.take() == Some(epoch) {
            raft_services.failover_priority.cancel();
        }
        self.last_leader_contact = Some(raft_services.liveness.get_contact_time(leader, context.now));
        self.next_campaign = context.now;
        (self.failed_campaign_count, self.late_votes, self.last_unsynced_vote) = Default::default();
        self.deferred_epoch = None;
        (self.last_vote, self.has_seen_outdated_candidate) = (None, false);
    }

    fn get_shard_silence(&self, now: Timestamp) -> Duration {
        self.last_leader_contact.map_or(Duration::MAX, |contact| now - contact)
    }

    /// Only once, because a shard without a quorum holds pre-votes for ever.
    fn begin_failover(&mut self, epoch: Epoch, raft_services: &mut RaftServices, context: &Context) {
        if self.failover_epoch.is_none() {
            self.failover_epoch = Some(epoch);
            raft_services.failover_priority.begin(context.now);
        }
    }
}

impl Group {
    /// The index of `node` among the shard's replicas.
    fn get_rank(&self, node: NodeId, context: &Context) -> u32 {
        context.map.get_replica_set(self.shard).target.iter().take_while(|&&replica| replica != node).count() as u32
    }

    /// Like `get_rank` for this node, without counting the last leader.
    fn get_successor_rank(&self, context: &Context) -> u32 {
        let rank = self.get_rank(context.node, context);
        rank - u32::from(self.get_rank(NodeId(self.raw.raft.leader_id as u32), context) < rank)
    }

    /// Keepalives and the messages of other shards also show that the leader runs, unless this shard is stalled.
    fn get_leader_silence(&self, raft_services: &RaftServices, now: Timestamp) -> Duration {
        let silence = self.election.get_shard_silence(now);
        let leader = NodeId(self.raw.raft.leader_id as u32);
        if silence > STALL_TIMEOUT { silence } else { silence.min(raft_services.liveness.get_silence(leader, now)) }
    }

    /// Returns the leader, unless it is suspected.
    pub(crate) fn get_leader(&self, raft_services: &RaftServices, context: &Context) -> Option<NodeId> {
        let leader_id = self.raw.raft.leader_id;
        let is_trusted = self.is_leader()
            || self.get_leader_silence(raft_services, context.now) <= raft_services.liveness.get_timeout();
        (leader_id != INVALID_ID && is_trusted).then_some(NodeId(leader_id as u32))
    }

    pub(super) fn schedule_first_campaign(&mut self, context: &Context) {
        self.election.next_campaign = context.now + STARTUP_STAGGER * self.get_rank(context.node, context);
    }

    /// Skips the timeout if `node` is the leader, because it has stopped or resigned.
    pub(crate) fn suspect_node(&mut self, node: NodeId, context: &Context) {
        if self.raw.raft.leader_id == u64::from(node.0) && self.election.last_leader_contact.take().is_some() {
            self.election.next_campaign = context.now + FAILOVER_STAGGER * self.get_successor_rank(context);
        }
    }

    /// Counts as a heartbeat of `node`, if that is the leader and has not stopped or resigned.
    pub(crate) fn extend_leader_contact(&mut self, node: NodeId, now: Timestamp) {
        if self.raw.raft.leader_id == u64::from(node.0) {
            self.election.last_leader_contact = self.election.last_leader_contact.map(|contact| contact.max(now));
        }
    }

    /// Returns the leader if its heartbeat is overdue, but it has not stopped or resigned.
    pub(crate) fn get_late_leader(&self, context: &Context) -> Option<NodeId> {
        let silence = context.now - self.election.last_leader_contact?;
        let is_late = self.is_follower() && silence >= context.config.heartbeat_interval;
        is_late.then_some(NodeId(self.raw.raft.leader_id as u32))
    }

    /// This node could not hear the leader while it was paused, so the silence proves nothing.
    pub(crate) fn discount_pause(&mut self, pause: Duration) {
        self.election.last_leader_contact = self.election.last_leader_contact.map(|contact| contact + pause);
    }

    pub(super) fn may_campaign(&self, context: &Context) -> bool {
        // A configuration from the map comes without the processes of its members.
        let (epoch, index) = self.configurations.committed.entry;
        let has_complete_log = self.get_last_entry() >= self.get_floor().max(EntryId { epoch, index });
        self.rejoin.is_none()
            && self.is_voter(context.node)
            && has_complete_log
            && !self.has_apply_backlog
            && !context.is_disk_stalled()
            && context.admit_entries(0, || true) != EntryAdmission::Refused
    }

    pub(super) fn may_vote_for(&self, request: &RaftMessage, raft_services: &RaftServices, context: &Context) -> bool {
        let silence_min = raft_services.liveness.get_confirmation_timeout();
        // Under load, the winner of the last vote may take that long to be heard.
        let has_just_voted = self.election.last_vote.is_some_and(|time| context.now - time < silence_min);
        let has_live_leader =
            self.is_leader() || has_just_voted || self.get_leader_silence(raft_services, context.now) < silence_min;
        // Another campaign would void the vote that is being synced.
        let refuses_pre_vote = has_live_leader || self.has_unsynced_vote(context);
        request.position >= self.get_floor() && !(request.kind == RaftKind::PreVote && refuses_pre_vote)
    }

    fn has_unsynced_vote(&self, context: &Context) -> bool {
        self.last_vote_position > context.disk.synced_position
    }

    /// Whether the election of this epoch may still be waiting for the peers' disks, if they are as slow as this one.
    fn awaits_vote_syncs(&self, context: &Context) -> bool {
        let timeout = VOTE_SYNC_COUNT * context.disk.estimate_sync_duration();
        self.election.last_unsynced_vote.is_some_and(|time| context.now - time <= timeout)
    }

    /// A vote that arrives after the campaign's timeout shows that the voter's disk needs a longer one.
    pub(super) fn detect_late_vote(&mut self, response: &RaftMessage) {
        let (count, last_epoch) = self.election.late_votes;
        let is_late = response.epoch == self.epoch() && self.raw.raft.state == StateRole::PreCandidate;
        if is_late && response.reject_hint.is_none() && response.epoch > last_epoch {
            self.election.late_votes = (count + 1, response.epoch);
        }
    }

    /// Shortens the timeout if the sender of a pre-vote has lost the leader too, but lacks entries.
    pub(super) fn replace_stale_candidate(&mut self, request: &RaftMessage) {
        self.election.has_seen_outdated_candidate |= request.position < self.get_last_entry();
    }

    /// Gives a candidate that this replica has supported the time to win.
    pub(super) fn defer_to_candidate(
        &mut self,
        candidate: NodeId,
        kind: RaftKind,
        raft_services: &mut RaftServices,
        context: &Context,
    ) {
        if kind == RaftKind::PreVote {
            self.election.begin_failover(self.epoch(), raft_services, context);
        }
        // Only once, because a pre-candidate that cannot receive asks for ever.
        let epoch = self.epoch();
        if kind == RaftKind::PreVote && self.election.deferred_epoch.replace(epoch) == Some(epoch) {
            return;
        }
        let timeout = raft_services.liveness.get_timeout();
        if kind == RaftKind::Vote {
            self.election.last_vote = Some(context.now);
        }
        let delay = if kind == RaftKind::Vote { 2 * timeout } else { timeout / 2 };
        self.election.next_campaign = self.election.next_campaign.max(context.now + delay);
        let is_outranked = self.get_rank(candidate, context) < self.get_rank(context.node, context);
        if self.raw.raft.state == StateRole::PreCandidate && is_outranked {
            self.raw.raft.become_follower(self.raw.raft.term, INVALID_ID);
        }
    }

    /// Whether `tick` has a deadline that is closer than the next heartbeat.
    pub(crate) fn needs_tick(&self, context: &Context) -> bool {
        let is_leader_late = self.election.get_shard_silence(context.now) > 2 * context.config.heartbeat_interval;
        if self.is_leader() {
            self.is_handing_over()
        } else {
            is_leader_late && self.rejoin.is_none() && self.is_voter(context.node)
        }
    }

    /// `is_drained` tells whether all of the leader's proposals are committed.
    pub(crate) fn tick(&mut self, is_drained: bool, raft_services: &mut RaftServices, context: &mut Context) {
        self.observe_role(raft_services, context);
        if self.is_leader() {
            self.tick_handover(is_drained, raft_services, context);
            return self.check_leader_health(raft_services, context);
        }
        // The voters' disks are probably as slow as this one, and a retry would discard their votes.
        if self.raw.raft.state == StateRole::Candidate && !self.is_durable(context) {
            self.election.next_campaign =
                self.election.next_campaign.max(context.now + raft_services.liveness.get_timeout());
        }
        if self.has_unsynced_vote(context) {
            self.election.last_unsynced_vote = Some(context.now);
        }
        let timeout = match self.election.has_seen_outdated_candidate {
            true => raft_services.liveness.get_confirmation_timeout(),
            false => {
                let rank = self.get_successor_rank(context) + 2 * u32::from(raft_services.health.avoids_leadership);
                raft_services.liveness.get_timeout() + FAILOVER_STAGGER * rank
            }
        };
        if self.get_leader_silence(raft_services, context.now) > timeout
            && context.now >= self.election.next_campaign
            && !self.awaits_vote_syncs(context)
            && self.may_campaign(context)
            && !raft_services.is_stopping
        {
            self.election.next_campaign = context.now + PRE_VOTE_INTERVAL + context.draw_jitter(PRE_VOTE_INTERVAL);
            tracing::debug!(shard = %self.shard, ?timeout, "requesting pre-votes");
            self.election.begin_failover(self.epoch(), raft_services, context);
            self.raw.campaign().expect("a voter can campaign");
        }
    }

    /// Starts the timers of a role that raft-rs has entered since the last tick.
    fn observe_role(&mut self, raft_services: &RaftServices, context: &mut Context) {
        let role = (self.epoch(), self.raw.raft.state);
        let previous_role = self.election.observed_role.replace(role);
        if previous_role == Some(role) {
            return;
        }
        (self.election.handover_deadline, self.election.blocked_move_start) = (None, None);
        match role.1 {
            StateRole::Candidate => {
                tracing::info!(shard = %self.shard, epoch = %role.0, "campaigning");
                context.counters.elections_started += 1;
                // Votes wait for the disks, and a retry discards them, so the timeout grows until it is enough.
                let doubling_count = self.election.failed_campaign_count.min(BACKOFF_DOUBLING_COUNT_MAX);
                let factor = 2_u32.saturating_pow(doubling_count + self.election.late_votes.0);
                let timeout = raft_services.liveness.get_timeout() * factor;
                self.election.next_campaign = context.now + timeout + context.draw_jitter(timeout);
                self.election.failed_campaign_count += 1;
                self.election.last_vote = Some(context.now);
            }
            StateRole::Leader => {
                // A whole election can pass between two ticks.
                context.counters.elections_started += u64::from(previous_role != Some((role.0, StateRole::Candidate)));
                (self.election.failed_campaign_count, self.election.late_votes) = Default::default();
                self.election.next_handover = context.now + LEADER_DWELL_TIME;
            }
            StateRole::Follower | StateRole::PreCandidate => {}
        }
    }

    /// Whether followers that acknowledge entries much faster than this node's current sync form a quorum without it.
    fn has_faster_quorum(&self, raft_services: &RaftServices, context: &Context) -> bool {
        let delay_max = context.disk.get_sync_delay(context.now) / DISK_SPEED_RATIO_MIN;
        self.configurations.get_effective().has_quorum(|&node: &NodeId| {
            let peer = self.peers.iter().find(|peer| peer.node == node);
            raft_services.liveness.is_alive(node, context.now)
                && peer.is_some_and(|peer| peer.acknowledgement_delay.get_duration(context.now) < delay_max)
        })
    }

    /// Whether a slow node gets acknowledgements too late to drain for a handover, as behind a slow
    /// link, while followers that are not slow form a quorum.
    fn is_handover_stalled(&self, raft_services: &RaftServices, context: &Context) -> bool {
        let (log, configuration) = (&self.raw.raft.raft_log, self.configurations.get_effective());
        let is_late = |node| {
            let mut peers = self.peers.iter().filter(|peer| peer.node == node);
            peers.any(|peer| peer.acknowledgement_delay.get_duration(context.now) > STALL_TIMEOUT)
        };
        let is_healthy_follower = |&node: &NodeId| {
            node != context.node
                && raft_services.liveness.is_alive(node, context.now)
                && !raft_services.stopping_peers.contains(&node)
        };
        raft_services.health.is_slow()
            && log.committed < log.last_index()
            && (raft_services.health.is_commit_late(self.shard, context.now)
                || !configuration.has_quorum(|&node: &NodeId| !is_late(node)))
            && configuration.has_quorum(is_healthy_follower)
    }

    /// Resigns if no quorum is heard, if this node's log stalls while those of the followers do not, if they take
    /// entries while this node's checkpoint is stalled, if this node's reads hang, or if its handover is stalled.
    fn check_leader_health(&mut self, raft_services: &RaftServices, context: &Context) {
        // Followers that cannot hear the leader elect another anyway, so resigning early would gain nothing.
        let timeout = 2 * raft_services.liveness.get_timeout();

        let is_heard = |&node: &NodeId| {
            node == context.node
                || (raft_services.liveness.get_silence(node, context.now) <= timeout && self.may_count_on(node))
        };
        let has_quorum = self.configurations.get_effective().has_quorum(is_heard);
        let log = &self.raw.raft.raft_log;
        let is_disk_stalled = (log.committed > log.persisted || self.awaits_commit_sync(context))
            && context.disk.get_sync_delay(context.now) > STALL_TIMEOUT
            && self.has_faster_quorum(raft_services, context);
        // The leader proposes an entry every second meanwhile, which followers that wait for a checkpoint drop.
        let is_checkpoint_stalled =
            log.committed == log.last_index() && context.memory.is_checkpoint_stalled(context.now);
        let is_load_stalled = context.disk.is_load_stalled(context.now);
        let is_handover_stalled = self.is_handover_stalled(raft_services, context);
        if !has_quorum || is_disk_stalled || is_load_stalled || is_handover_stalled || is_checkpoint_stalled {
            let (shard, epoch) = (self.shard, self.epoch());
            tracing::warn!(
                %shard, %epoch, has_quorum, is_disk_stalled, is_checkpoint_stalled, is_load_stalled, is_handover_stalled,
                "resigning"
            );
            self.raw.raft.become_follower(self.raw.raft.term, INVALID_ID);
            self.election.last_leader_contact = None;
            self.election.next_campaign = context.now + raft_services.liveness.get_timeout();
        }
    }

    /// During a handover the leader starts no new work.
    pub(crate) fn is_handing_over(&self) -> bool {
        self.is_leader() && self.election.handover_deadline.is_some()
    }

    /// Whether a move waits for nodes that this one has not heard for the rebuild timeout, although they are not dead.
    fn is_destination_unreachable(&self, raft_services: &RaftServices, context: &Context) -> bool {
        let target = context.map.get_replica_set(self.shard).target.into_iter();
        let destinations = target.filter(|&node| !self.is_voter(node) && context.map.may_hold_replicas(node));
        let silence = destinations.map(|node| raft_services.liveness.get_silence(node, context.now)).min();
        silence.is_some_and(|silence| silence > context.config.rebuild_timeout)
    }

    /// The preferred replica or, if this one is next to be removed, any voter that stays. A node that is stopping or slow
    /// chooses the voter with the longest log. The voters take turns at a move whose destination the leader cannot reach.
    pub(crate) fn choose_successor(&self, raft_services: &RaftServices, context: &Context) -> Option<NodeId> {
        if raft_services.is_stopping || raft_services.health.avoids_leadership {
            let voters = self.configurations.get_effective().iter_voters().filter(|&node| {
                node != context.node
                    && raft_services.liveness.is_alive(node, context.now)
                    && !raft_services.stopping_peers.contains(&node)
            });
            return voters.min_by_key(|&node| {
                (
                    raft_services.health.is_peer_slow(node),
                    Reverse(self.get_match_index(node)),
                    self.get_rank(node, context),
                )
            });
        }
        let target = context.map.get_replica_set(self.shard).target;
        if self.has_disputed_move(raft_services, context) {
            return target.into_iter().find(|&node| {
                node != context.node && self.is_voter(node) && raft_services.liveness.is_alive(node, context.now)
            });
        }
        let has_four_voters = self.configurations.get_effective().joiner.is_some_and(|joiner| joiner.is_voter);
        if has_four_voters && !target.contains(&context.node) {
            let voters = target
                .into_iter()
                .filter(|&node| self.is_voter(node) && raft_services.liveness.is_alive(node, context.now));
            return voters
                .min_by_key(|&node| self.get_match_index(node) + HANDOVER_LAG_MAX < self.raw.raft.raft_log.committed);
        }
        let is_alive = |node| raft_services.liveness.is_alive(node, context.now);
        // Only a node that has led for the rebuild timeout reports a destination as dead.
        let turn_duration = context.config.rebuild_timeout + DESTINATION_TIMEOUT;
        if self.election.blocked_move_start.is_some_and(|time| context.now - time > turn_duration) {
            let voters = self
                .iter_peers()
                .filter(|&node| self.is_voter(node) && is_alive(node) && !raft_services.stopping_peers.contains(&node));
            return voters.min_by_key(|&node| (node < context.node, node));
        }
        // The preferred replica may be the one that cannot reach the learner.
        if self.iter_peers().any(|node| self.is_learner(node) && is_alive(node)) {
            return None;
        }
        let is_eligible = |&node: &NodeId| {
            node != context.node && self.is_voter(node) && !raft_services.stopping_peers.contains(&node)
        };
        Some(target[0]).filter(is_eligible)
    }

    fn tick_handover(&mut self, is_drained: bool, raft_services: &RaftServices, context: &mut Context) {
        let now = context.now;
        let is_blocked = self.is_destination_unreachable(raft_services, context);
        self.election.blocked_move_start = is_blocked.then(|| self.election.blocked_move_start.unwrap_or(now));
        // A successor would have to begin the audit again.
        let Some(preferred) = self.choose_successor(raft_services, context).filter(|_| !self.mark.is_unconfirmed())
        else {
            if self.election.handover_deadline.take().is_some() {
                self.raw.raft.abort_leader_transfer();
            }
            return;
        };
        let raft = &mut self.raw.raft;
        match self.election.handover_deadline {
            // A slow node may need longer to drain than its successor needs to run those stops again.
            Some(deadline) if now > deadline && raft.lead_transferee.is_none() && raft_services.health.is_slow() => {
                context.counters.leaderships_transferred += 1;
                self.election.handover_deadline = Some(now + HANDOVER_TIMEOUT);
                self.raw.transfer_leader(preferred.0.into());
            }
            Some(deadline) if now > deadline => {
                raft.abort_leader_transfer();
                self.election.handover_deadline = None;
                self.election.next_handover = now + 5 * LEADER_DWELL_TIME;
            }
            Some(_) if is_drained && raft.lead_transferee.is_none() => {
                context.counters.leaderships_transferred += 1;
                self.raw.transfer_leader(preferred.0.into());
            }
            Some(_) => {}
            None if raft_services.is_stopping => self.election.handover_deadline = Some(now + HANDOVER_TIMEOUT),
            None => {
                let matched = raft.prs().get(preferred.0.into()).map_or(0, |progress| progress.matched);
                if now >= self.election.next_handover
                    && matched > 0
                    && matched + HANDOVER_LAG_MAX >= raft.raft_log.committed
                    && raft_services.liveness.is_stable_for(preferred, LEADER_DWELL_TIME, now)
                {
                    self.election.handover_deadline = Some(now + HANDOVER_TIMEOUT);
                }
            }
        }
    }
}
