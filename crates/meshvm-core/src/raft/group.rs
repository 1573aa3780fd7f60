//! One replica's Raft state: it steps raft-rs, persists what raft-rs asks for, and holds each message back until
//! the records that justify it are durable.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{Configuration, Epoch, NodeId, ShardId};
use raft::eraftpb::HardState;
use raft::{INVALID_ID, RaftState, RawNode, StateRole};

use super::acknowledgement_delay::AcknowledgementDelay;
use super::configuration::{Configurations, convert_configuration};
use super::election::Election;
use super::lag::LagDetector;
use super::pins::Pins;
use super::raft_log::RaftStorage;
use super::rejoin::Rejoin;
use super::salvage::Barriers;
use super::{LogRecord, RaftLog, RaftServices, Vote};
use crate::context::{Context, EntryAdmission};
use crate::error::Result;
use crate::io::{LogPosition, Timestamp};
use crate::state::{ControlEntry, EntryId};
use crate::wire::{GroupMessage, Mark, RaftKind, RaftMessage};

pub(super) const APPEND_BYTES_MAX: u64 = 256 << 10;
const IN_FLIGHT_APPEND_COUNT_MAX: usize = 32;
const REPLICATION_LOG_INTERVAL: Duration = Duration::from_secs(1);

/// What happens once the log is synced up to `position`.
struct Unsynced {
    position: LogPosition,
    ready_number: Option<u64>,
    messages: Vec<(NodeId, GroupMessage)>,
}

#[derive(Clone, Copy)]
pub(super) struct Peer {
    pub node: NodeId,
    /// The peer's match index at the last heartbeat, if it was behind then.
    lagging_at: Option<u64>,
    /// Of its match index, while this replica leads.
    pub lag: LagDetector,
    pub acknowledgement_delay: AcknowledgementDelay,
}

impl Peer {
    pub(super) fn list(configuration: &Configuration, own_node: NodeId) -> Vec<Self> {
        let nodes = configuration.iter_members().filter(|&node| node != own_node);
        nodes
            .map(|node| Self {
                node,
                lagging_at: None,
                lag: LagDetector::default(),
                acknowledgement_delay: AcknowledgementDelay::default(),
            })
            .collect()
    }
}

pub(crate) struct Group {
    pub(super) shard: ShardId,
    pub(super) raw: RawNode<RaftStorage>,
    pub(super) configurations: Configurations,
    /// The other members of the configuration in effect.
    pub(super) peers: Vec<Peer>,
    /// `None` on a blank disk.
    pub(super) saved_vote: Option<Vote>,
    pub(super) floor: Option<EntryId>,
    /// What the vote stores while there is a `floor`. It omits this replica's own last entry, which may be uncommitted and on
    /// no other disk: the vote in a checkpoint would outlast its loss, and exclude every candidate.
    pub(super) learned_floor: Option<EntryId>,
    pub(super) mark: Mark,
    pub(super) saved_mark: Mark,
    /// The leader's commit index when it last changed `mark`.
    pub(super) confirmation_index: u64,
    /// See [`Vote::replicated_index`].
    pub(super) replicated_index: u64,
    /// The value of `replicated_index` that is in the vote, and when it may follow next.
    logged_replication: (u64, Timestamp),
    /// Present from the start until all peers have answered.
    pub(super) rejoin: Option<Rejoin>,
    pub(super) pins: Pins,
    pub(super) election: Election,
    /// Random for each start of this replica. Voters return it, and a vote with another one is dropped: after two
    /// disks have lost an epoch, it could elect a second leader in that epoch.
    pub(super) nonce: u64,
    /// The end of this group's last log record.
    pub(super) written_position: LogPosition,
    /// The end of the record that made a blank disk a member of the shard, if this process logged it.
    pub(super) first_vote_position: LogPosition,
    /// The end of the last record that changed the epoch or the vote in it.
    pub(super) last_vote_position: LogPosition,
    unsynced: VecDeque<Unsynced>,
    /// Of each recent `LogRecord::Commit`, the first index that it adds, and its end.
    pub(super) unsynced_commits: Vec<(u64, LogPosition)>,
    pub(super) barriers: Barriers,
    /// The epoch and the sender of the last append.
    pub(super) last_appender: Option<(Epoch, NodeId)>,
    /// The index and the position of each entry that the checkpoint in progress has logged again.
    entry_copies: Vec<(u64, LogPosition)>,
    /// Up to here, entries are both committed and durable on this node.
    applicable_index: u64,
    /// Some of those wait for room in the memtables.
    pub has_apply_backlog: bool,
    pub(super) lag: LagDetector,
}

impl Group {
    pub(crate) fn new(shard: ShardId, entries: RaftLog, saved_vote: Option<Vote>, context: &mut Context) -> Self {
        let published = context.map.get_replica_set(shard).configuration;
        let saved = saved_vote.and_then(|vote| vote.configuration).filter(|saved| saved.version > published.version);
        let configurations = Configurations::new(saved.unwrap_or(published), &entries);
        let effective = *configurations.get_effective();
        let nonce = context.draw_random();
        Self {
            shard,
            applicable_index: entries.applied_index(),
            raw: create_raw_node(entries, saved_vote.unwrap_or_default(), &effective, context),
            configurations,
            peers: Peer::list(&effective, context.node),
            saved_vote,
            floor: saved_vote.and_then(|vote| vote.floor),
            learned_floor: saved_vote.and_then(|vote| vote.floor),
            mark: Mark::default(),
            saved_mark: Mark::default(),
            confirmation_index: 0,
            replicated_index: saved_vote.map_or(0, |vote| vote.replicated_index),
            logged_replication: (saved_vote.map_or(0, |vote| vote.replicated_index), context.now),
            rejoin: Some(Rejoin::new(nonce, context.disk.log.0.borrow().has_uncertain_tail())),
            pins: Pins::default(),
            election: Election::default(),
            nonce,
            written_position: 0,
            first_vote_position: 0,
            last_vote_position: 0,
            unsynced: VecDeque::new(),
            unsynced_commits: Vec::new(),
            barriers: Barriers::default(),
            last_appender: None,
            entry_copies: Vec::new(),
            has_apply_backlog: false,
            lag: LagDetector::default(),
        }
    }

    /// Replaces the log with an empty one that follows the snapshot at `applied`.
    pub(crate) fn reset_to_snapshot(&mut self, applied: EntryId, context: &Context) {
        self.observe_epoch(applied.epoch);
        let configuration = self.configurations.get_effective();
        self.raw = create_raw_node(RaftLog::new(applied), self.get_vote(), configuration, context);
        self.update_configurations(self.configurations.committed);
        self.unsynced.clear();
        self.applicable_index = applied.index;
    }

    /// Forgets what a restart would.
    pub(crate) fn restart_rejoin(&mut self, context: &mut Context) {
        self.raw.raft.become_follower(self.raw.raft.term, INVALID_ID);
        self.log_pending_changes(context);
        self.unsynced.iter_mut().for_each(|unsynced| unsynced.messages.clear());
        self.nonce = context.draw_random();
        self.pins.restart(context.now);
        self.rejoin = Some(self.rejoin.take().unwrap_or_default().restart(self.nonce));
    }

    pub(crate) fn epoch(&self) -> Epoch {
        Epoch(self.raw.raft.term)
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.raw.raft.state == StateRole::Leader
    }

    pub(crate) fn is_follower(&self) -> bool {
        self.raw.raft.state == StateRole::Follower
    }

    pub(crate) fn iter_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().map(|peer| peer.node)
    }

    pub(crate) fn has_peer(&self, node: NodeId) -> bool {
        self.peers.iter().any(|peer| peer.node == node)
    }

    pub(crate) fn entries(&self) -> &RaftLog {
        &self.raw.store().entries
    }

    pub(crate) fn entries_mut(&mut self) -> &mut RaftLog {
        &mut self.raw.mut_store().entries
    }

    pub(crate) fn get_last_entry(&self) -> EntryId {
        let log = &self.raw.raft.raft_log;
        EntryId { epoch: Epoch(log.last_term()), index: log.last_index() }
    }

    /// Whether the log has the committed entry `id`, or has had it.
    pub(crate) fn contains(&self, id: EntryId) -> bool {
        let log = &self.raw.raft.raft_log;
        id.index <= log.committed || log.match_term(id.index, id.epoch.0)
    }

    fn get_vote(&self) -> Vote {
        let candidate = Some(self.raw.raft.vote).filter(|&id| id != INVALID_ID).map(|id| NodeId(id as u32));
        Vote {
            epoch: self.epoch(),
            candidate,
            floor: self.floor.and(self.learned_floor),
            configuration: Some(self.configurations.committed),
            replicated_index: self.logged_replication.0,
        }
    }

    /// Follows Raft's rule for any evidence of a later epoch. This is what deposes a zombie leader.
    pub(crate) fn observe_epoch(&mut self, epoch: Epoch) {
        if epoch > self.epoch() {
            self.raw.raft.become_follower(epoch.0, INVALID_ID);
        }
    }

    /// Returns the sender of a snapshot offer that this replica needs.
    pub(crate) fn handle_message(
        &mut self,
        sender: NodeId,
        message: GroupMessage,
        raft_services: &mut RaftServices,
        context: &mut Context,
    ) -> Option<NodeId> {
        if self.is_excluded_by_pin(sender) {
            self.begin_release(raft_services, context);
        }
        match message {
            _ if !self.may_receive_message(sender, &message) => {}
            GroupMessage::Pin(message) => self.handle_pin_message(sender, *message, raft_services, context),
            GroupMessage::RejoinQuery(query) => self.answer_rejoin_query(sender, &query, context),
            GroupMessage::RejoinAnswer(answer) => self.handle_rejoin_answer(sender, *answer, context),
            GroupMessage::Heartbeat { epoch, .. } if self.rejoin.is_some() => {
                self.query_survivor(sender, epoch, context)
            }
            _ if self.rejoin.is_some() => {}
            GroupMessage::Raft(message, mark) => {
                context.merge_processes(&message.processes);
                let leader = (message.kind == RaftKind::Append).then_some((message.epoch, message.committed_index));
                self.receive_mark(mark, leader);
                if self.is_granted_vote(&message) {
                    self.mark.retain_unconfirmed(mark);
                }
                self.step(sender, message, raft_services, context);
            }
            GroupMessage::Heartbeat { epoch, committed, replicated_index, mark } => {
                self.receive_mark(mark, committed.map(|committed| (epoch, committed.index)));
                self.replicated_index = self.replicated_index.max(replicated_index);
                self.handle_heartbeat(sender, epoch, committed, raft_services, context);
            }
            GroupMessage::SnapshotOffer { epoch, compacted } if self.contains(compacted) => {
                self.step(sender, RaftMessage::probe(epoch, compacted), raft_services, context);
            }
            GroupMessage::SnapshotOffer { epoch, .. } => {
                self.observe_epoch(epoch);
                return (epoch == self.epoch()).then_some(sender);
            }
        }
        None
    }

    /// Whether this replica is a candidate, and `message` is a vote for it.
    fn is_granted_vote(&self, message: &RaftMessage) -> bool {
        message.kind == RaftKind::VoteResponse
            && message.reject_hint.is_none()
            && self.raw.raft.state == StateRole::Candidate
    }

    fn step(&mut self, sender: NodeId, message: RaftMessage, raft_services: &mut RaftServices, context: &mut Context) {
        let (kind, nonce) = (message.kind, message.nonce);
        match kind {
            RaftKind::Append if message.epoch < self.epoch() => {
                context.counters.fenced_entries += message.entries.len() as u64;
            }
            RaftKind::Append if self.contradicts_applied_entry(&message) => {
                return self.repeat_rejoin(&message, context);
            }
            RaftKind::Append => {
                self.election.record_leader_contact(sender, message.epoch, raft_services, context);
                // The leader resends what is dropped here.
                let backlog = context.disk.log.end() - context.disk.synced_position;
                if backlog > context.memory.log_backlog_limit
                    || context.memory.must_await_checkpoint()
                    || self.has_apply_backlog
                    || context.admit_entries(message.entry_bytes() as u64, || is_essential(&message))
                        != EntryAdmission::Admitted
                {
                    return;
                }
                context.memory.reserve_log_bytes(message.entry_bytes());
                self.record_appender(message.epoch, sender, context);
            }
            RaftKind::PreVote | RaftKind::Vote if !self.may_vote_for(&message, raft_services, context) => return,
            RaftKind::PreVote => self.replace_stale_candidate(&message),
            RaftKind::TimeoutNow if !self.may_campaign(context) => return,
            RaftKind::AppendResponse | RaftKind::PreVoteResponse | RaftKind::VoteResponse if !self.has_peer(sender) => {
                return;
            }
            _ if self.is_granted_vote(&message) && nonce != self.nonce => return,
            RaftKind::VoteResponse => self.detect_late_vote(&message),
            // The match index came from a delayed acknowledgement of a replica that the node has since deleted.
            RaftKind::AppendResponse
                if self.is_learner(sender)
                    && message.reject_hint.is_some_and(|hint| hint < self.get_match_index(sender)) =>
            {
                return self.reset_progress(sender);
            }
            RaftKind::AppendResponse if message.reject_hint.is_none() && message.epoch == self.epoch() => {
                self.resume_follower(sender, message.position.index)
            }
            _ => {}
        }
        let may_change_configuration = kind == RaftKind::Append
            && (!self.configurations.pending.is_empty()
                || message.entries.iter().any(|(_, data)| ControlEntry::is_control_entry(data)));
        let reply_index = self.raw.raft.msgs.len();
        self.step_raft(sender, message, context);
        if may_change_configuration {
            self.log_pending_changes(context);
            self.update_configurations(self.configurations.committed);
        }
        if matches!(kind, RaftKind::PreVote | RaftKind::Vote)
            && let Some(reply) = self.raw.raft.msgs.get_mut(reply_index)
            && !reply.reject
        {
            reply.context = nonce.to_le_bytes().to_vec().into();
            self.defer_to_candidate(sender, kind, raft_services, context);
        }
    }

    fn step_raft(&mut self, sender: NodeId, message: RaftMessage, context: &Context) {
        if let Err(error) = self.raw.step(message.into_raft(sender, context.node)) {
            tracing::warn!(shard = %self.shard, %sender, %error, "Raft refused a message");
        }
    }

    fn handle_heartbeat(
        &mut self,
        sender: NodeId,
        epoch: Epoch,
        committed: Option<EntryId>,
        raft_services: &mut RaftServices,
        context: &Context,
    ) {
        self.observe_epoch(epoch);
        match committed {
            Some(committed) if epoch == self.epoch() && !self.is_leader() => {
                if self.raw.raft.leader_id != u64::from(sender.0) {
                    self.raw.raft.become_follower(epoch.0, sender.0.into());
                }
                self.election.record_leader_contact(sender, epoch, raft_services, context);
                self.lag.record_heartbeat(committed.index, self.entries().applied_index(), context.now);
                // Unlike Raft's own heartbeat, this names the entry's epoch, so it is safe after a disk loss.
                if committed.index > 0 {
                    self.raw.raft.raft_log.maybe_commit(committed.index, committed.epoch.0);
                }
            }
            None if epoch == self.epoch() => self.suspect_node(sender, context),
            _ => {}
        }
    }

    /// Whether a heartbeat would repair nothing: the shard has a leader, and no follower of this one lacks an entry.
    pub(crate) fn is_quiescent(&self, raft_services: &RaftServices, context: &Context) -> bool {
        let is_current = |peer: &Peer| self.get_match_index(peer.node) == self.raw.raft.raft_log.last_index();
        self.rejoin.is_none()
            && !self.is_releasing_pin()
            && self.get_leader(raft_services, context).is_some()
            && (!self.is_leader() || self.peers.iter().all(is_current))
    }

    /// Sends this group's part of the node's heartbeat and, as the leader, retries lagging followers.
    pub(crate) fn send_heartbeats(&mut self, is_serving: bool, raft_services: &RaftServices, context: &mut Context) {
        if self.rejoin.is_some() {
            return self.send_rejoin_queries(context);
        }
        self.send_pin_messages(raft_services, context);
        let configurations = [&self.configurations.committed, self.configurations.get_effective()];
        let members = configurations.into_iter().flat_map(Configuration::iter_members);
        let replicated_index = members.map(|node| self.get_match_index(node)).min().unwrap_or(0);
        // The first entry ends the founding, also of a shard that is unconfirmed.
        let replicated_index =
            if is_serving { replicated_index } else { replicated_index.min(self.is_leader().into()) };
        self.replicated_index = self.replicated_index.max(replicated_index);
        if self.logged_replication.0 < self.replicated_index && context.now >= self.logged_replication.1 {
            self.logged_replication = (self.replicated_index, context.now + REPLICATION_LOG_INTERVAL);
        }
        let (committed_index, committed_epoch) = self.raw.raft.raft_log.commit_info();
        let committed = self.is_leader().then_some(EntryId { epoch: Epoch(committed_epoch), index: committed_index });
        if self.is_leader() {
            self.lag.record_heartbeat(committed_index, self.entries().applied_index(), context.now);
        }
        for peer_index in 0..self.peers.len() {
            let heartbeat =
                GroupMessage::Heartbeat { epoch: self.epoch(), committed, replicated_index, mark: self.mark };
            self.send_message(self.peers[peer_index].node, heartbeat, context);
            if self.is_leader() {
                let match_index = self.get_match_index(self.peers[peer_index].node);
                self.peers[peer_index].lag.record_heartbeat(committed_index, match_index, context.now);
                let is_waiting = match_index < self.get_last_entry().index
                    && raft_services.liveness.is_alive(self.peers[peer_index].node, context.now);
                self.peers[peer_index].acknowledgement_delay.record_heartbeat(match_index, is_waiting, context.now);
                self.retry_follower(peer_index, raft_services, context);
            } else {
                self.peers[peer_index].acknowledgement_delay = AcknowledgementDelay::default();
            }
        }
    }

    /// Probes a follower that has made no progress for a heartbeat interval.
    fn retry_follower(&mut self, peer_index: usize, raft_services: &RaftServices, context: &mut Context) {
        let (epoch, compacted, last_index) = (self.epoch(), self.entries().compacted(), self.get_last_entry().index);
        let peer = &mut self.peers[peer_index];
        let progress = self.raw.raft.mut_prs().get_mut(peer.node.0.into()).expect("peers are members");
        let lagging_at = (progress.matched < last_index).then_some(progress.matched);
        let is_stalled = lagging_at.is_some() && lagging_at == peer.lagging_at;
        peer.lagging_at = lagging_at;
        if !is_stalled || !raft_services.liveness.is_alive(peer.node, context.now) {
            return;
        }
        if progress.next_idx <= compacted.index {
            return self.send_message(
                self.peers[peer_index].node,
                GroupMessage::SnapshotOffer { epoch, compacted },
                context,
            );
        }
        // The entries may only be slow. This follows them on their connection, so its answer shows whether they are lost.
        let (node, index) = (peer.node, progress.next_idx - 1);
        let term = self.raw.raft.raft_log.term(index).expect("the entry is not compacted");
        let probe = RaftMessage::probe(epoch, EntryId { epoch: Epoch(term), index });
        self.send_message(node, GroupMessage::Raft(probe, self.mark), context);
    }

    /// raft-rs ignores an acknowledgement of the match index, such as that of a probe which nothing has preceded. It
    /// also lets a late rejection move the next index below that, and then ignores the acknowledgement of each probe.
    fn resume_follower(&mut self, node: NodeId, acknowledged_index: u64) {
        if self.is_leader()
            && acknowledged_index < self.get_last_entry().index
            && let Some(progress) = self.raw.raft.mut_prs().get_mut(node.0.into())
            && progress.matched >= acknowledged_index
            && progress.next_idx == acknowledged_index + 1
        {
            if progress.matched == acknowledged_index {
                progress.become_replicate()
            } else {
                progress.resume()
            }
            self.raw.raft.send_append(node.0.into());
        }
    }

    /// Forgets what `node` has acknowledged, because it has restarted and may have an older disk.
    pub(crate) fn reset_progress(&mut self, node: NodeId) {
        let (is_leader, last_index) = (self.is_leader(), self.get_last_entry().index);
        if is_leader && let Some(progress) = self.raw.raft.mut_prs().get_mut(node.0.into()) {
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, last_index + 1);
        }
    }

    pub(crate) fn can_propose(&self) -> bool {
        self.is_leader() && self.raw.raft.lead_transferee.is_none()
    }

    /// Returns the index of the new entry. `can_propose` must hold.
    pub(crate) fn propose(&mut self, data: Vec<u8>) -> u64 {
        assert!(self.can_propose(), "shard {} cannot propose", self.shard);
        self.raw.propose(Vec::new(), data).expect("a leader accepts proposals");
        self.raw.raft.raft_log.last_index()
    }

    /// Whether everything that this group has logged is durable.
    pub(super) fn is_durable(&self, context: &Context) -> bool {
        self.written_position <= context.disk.synced_position
    }

    /// Sends `messages` once everything that this group has logged is durable.
    pub(super) fn send_when_durable(&mut self, ready_number: Option<u64>, messages: Vec<(NodeId, GroupMessage)>) {
        self.unsynced.push_back(Unsynced { position: self.written_position, ready_number, messages });
    }

    /// Logs and sends what raft-rs has produced, and returns the index up to which entries can be applied.
    pub(crate) fn flush(&mut self, context: &mut Context) -> Result<u64> {
        self.save_vote(context);
        loop {
            while let Some(synced) = self.unsynced.pop_front_if(|next| next.position <= context.disk.synced_position) {
                if let Some(number) = synced.ready_number {
                    self.raw.on_persist_ready(number);
                }
                for (node, message) in synced.messages {
                    self.send_message(node, message, context);
                }
            }
            if !self.raw.has_ready() {
                break;
            }
            self.process_ready(context);
        }
        self.raw.store().failure.take().map_or(Ok(self.applicable_index), Err)
    }

    /// Also flushes the entries that raft-rs holds, so that `get_last_entry` is logged.
    pub(crate) fn log_pending_changes(&mut self, context: &mut Context) {
        self.save_vote(context);
        if self.raw.has_ready() {
            self.process_ready(context);
        }
    }

    fn save_vote(&mut self, context: &Context) {
        // Before the vote, with which a blank disk stops being blank.
        if self.mark != self.saved_mark {
            LogRecord::Mark { shard: self.shard, mark: self.mark }.append_to(&context.disk.log, Bytes::new());
            (self.saved_mark, self.written_position) = (self.mark, context.disk.log.end());
        }
        // The first one ends the founding of the shard, so it is logged at once.
        if self.logged_replication.0 == 0 {
            self.logged_replication.0 = self.replicated_index;
        }
        let vote = self.get_vote();
        if self.rejoin.is_none() && self.saved_vote != Some(vote) {
            let start = context.disk.log.end();
            LogRecord::Vote { shard: self.shard, vote }.append_to(&context.disk.log, Bytes::new());
            self.written_position = context.disk.log.end();
            if self.saved_vote.is_some_and(|saved| Vote { replicated_index: vote.replicated_index, ..saved } == vote) {
                context.disk.defer_sync(start);
            }
            if self.saved_vote.is_some_and(|saved| (saved.epoch, saved.candidate) != (vote.epoch, vote.candidate)) {
                self.last_vote_position = self.written_position;
            }
            if self.saved_vote.replace(vote).is_none() {
                self.first_vote_position = self.written_position;
            }
        }
    }

    fn process_ready(&mut self, context: &mut Context) {
        let mut ready = self.raw.ready();
        let (quorum_epoch, start) = (self.find_quorum_epoch(ready.entries(), context), context.disk.log.end());
        for entry in ready.take_entries() {
            let id = EntryId { epoch: Epoch(entry.term), index: entry.index };
            let has_quorum = quorum_epoch == Some(id.epoch);
            let position = self.log_entry(id, entry.data.clone(), has_quorum, context);
            self.entries_mut().append(id, entry.data, position);
            if has_quorum {
                self.entries_mut().salvageable_index = id.index;
            }
            self.written_position = context.disk.log.end();
        }
        if self.is_leader() && !self.peers.is_empty() {
            context.disk.defer_sync(start);
        }
        if let Some(entry) = ready.committed_entries().last() {
            self.applicable_index = entry.index;
        }
        for (node, mut message) in ready.take_messages().into_iter().map(RaftMessage::from_raft) {
            let configurations = message.entries.iter().filter_map(|(_, data)| ControlEntry::read_configuration(data));
            message.processes =
                context.list_processes(configurations.flat_map(|configuration| configuration.iter_members()));
            self.send_message(node, GroupMessage::Raft(message, self.mark), context);
        }
        let mut held_messages = Vec::new();
        for (node, mut message) in ready.take_persisted_messages().into_iter().map(RaftMessage::from_raft) {
            if message.kind == RaftKind::Vote {
                message.nonce = self.nonce;
            }
            // A pre-vote promises nothing.
            if matches!(message.kind, RaftKind::PreVote | RaftKind::PreVoteResponse) {
                self.send_message(node, GroupMessage::Raft(message, self.mark), context);
            } else {
                held_messages.push((node, GroupMessage::Raft(message, self.mark)));
            }
        }
        self.send_when_durable(Some(ready.number()), held_messages);
        self.raw.advance_append_async(ready);
    }

    fn log_entry(&self, id: EntryId, data: Bytes, has_quorum: bool, context: &Context) -> LogPosition {
        let committed_index = self.raw.raft.raft_log.committed.min(id.index);
        let (shard, log) = (self.shard, &context.disk.log);
        let record = match has_quorum {
            true => LogRecord::QuorumEntry { shard, id, committed_index },
            false => LogRecord::Entry { shard, id, committed_index },
        };
        if self.is_leader() { record.append_to(log, data) } else { record.append_uncached_to(log, data) }
    }

    pub(crate) fn record_applied(&mut self, applied: EntryId) {
        self.raw.advance_apply_to(applied.index);
        self.floor.take_if(|floor| applied >= *floor);
    }

    /// Logs the unapplied entries again, so that replay can start at the checkpoint that is being taken, and
    /// returns the vote to store in it.
    pub(crate) fn begin_checkpoint(&mut self, context: &Context) -> Option<Vote> {
        self.save_vote(context);
        let entries = self.entries().iter_unapplied();
        self.entry_copies = entries
            .map(|(id, data)| {
                (id.index, self.log_entry(id, data.clone(), id.index <= self.entries().salvageable_index, context))
            })
            .collect();
        self.copy_pin_record(context);
        self.saved_vote
    }

    pub(crate) fn find_lowest_match(&self) -> u64 {
        self.iter_peers().map(|node| self.get_match_index(node)).min().unwrap_or(u64::MAX)
    }

    /// The lowest match index of the live followers that can still catch up from the log.
    pub(crate) fn find_slowest_match(&self, raft_services: &RaftServices, now: Timestamp) -> Option<u64> {
        let followers =
            self.iter_peers().filter(|&node| self.is_leader() && raft_services.liveness.is_alive(node, now));
        followers
            .map(|node| self.get_match_index(node))
            .filter(|&index| index >= self.entries().compacted().index)
            .min()
    }

    /// Ends a checkpoint: forgets the applied entries up to `last_index` that are before `position`. Unapplied entries
    /// move to their copies, because a replica without a leader would otherwise retain the log of the whole node.
    pub(crate) fn compact(&mut self, last_index: u64, position: LogPosition) {
        self.entries_mut().compact(last_index, position);
        for (index, position) in std::mem::take(&mut self.entry_copies) {
            self.entries_mut().relocate_entry(index, position);
        }
    }
}

/// Whether the last free space of a disk may be spent on `append`. A backlog of data would leave none for a deletion.
fn is_essential(append: &RaftMessage) -> bool {
    append.position.index + append.entries.len() as u64 >= append.committed_index
        || append.entries.iter().all(|(_, data)| crate::state::adds_data(data).is_ok_and(|adds_data| !adds_data))
}

fn create_raw_node(
    entries: RaftLog,
    vote: Vote,
    configuration: &Configuration,
    context: &Context,
) -> RawNode<RaftStorage> {
    let applied = entries.applied_index();
    let config = raft::Config {
        id: context.node.0.into(),
        applied,
        pre_vote: true,
        max_size_per_msg: APPEND_BYTES_MAX,
        max_inflight_msgs: IN_FLIGHT_APPEND_COUNT_MAX,
        // Followers learn the commit index from the next append or heartbeat, which halves the messages.
        skip_bcast_commit: true,
        ..raft::Config::default()
    };
    let hard_state = HardState {
        term: vote.epoch.0,
        vote: vote.candidate.map_or(INVALID_ID, |node| node.0.into()),
        commit: applied,
        ..HardState::default()
    };

    let initial_state = RaftState::new(hard_state, convert_configuration(configuration));
    let storage = RaftStorage { entries, log: context.disk.log.clone(), initial_state, failure: RefCell::default() };
    RawNode::new(&config, storage, &slog::Logger::root(slog::Discard, slog::o!()))
        .expect("the Raft configuration is valid")
}
