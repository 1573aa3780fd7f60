//! What a replica does after every start, before it votes or follows.
//!
//! A disk cannot show that it is current: it may be empty, restored from an old copy, or cut short. Everything
//! that this replica has ever acknowledged or voted for is known to one of its peers, though. So it asks both,
//! adopts their highest epoch as one in which it has already voted, and takes their best log as its floor: it
//! neither campaigns with, nor votes for, a log behind the floor. Asking one peer would be unsafe, because that
//! peer may be the one that missed a commit.
//!
//! The exception is a peer that holds this disk's pin, whose answer suffices (`pins`).
//!
//! Blank disks without any entry are either a new shard or one that has lost everything, and must then not start
//! again, empty and without its deduplication state. Nothing on the disks tells the two apart, so only
//! `meshvm cluster init` starts a shard.
//!
//! That is safe if one disk has lost entries. Two that are blank, or that lack an entry which all voters are known to
//! have had, stop the shard until the operator overrides it (`shard_override`), unless they are the leaving and the
//! joining voter of a move, which commit nothing alone. Any other two restarts that overlap
//! could hide such a loss, so they mark the shard as unconfirmed (`mark`).
//!
//! A log with an uncertain tail may lack its last group commit. Any number of those keep every entry that a leader has applied,
//! because its commit record is in a later group commit (`salvage`). But the leader's disk may be the lost one, so an uncertain
//! disk beside a lost or copied one needs the operator.
//!
//! The peers may have changed, too. Every change of the configuration is on the disks of two members of the previous
//! one, so the answers name the next configuration, and the replica asks its members as well, until nothing new turns
//! up. A node that has deleted its replica names a later configuration instead. Only a learner need not wait for all:
//! once the shard has committed its nonce as that of a member without a vote, its earlier promises are void.

use std::collections::{BTreeMap, BTreeSet};

use meshvm_protocol::{Configuration, Epoch, Incarnation, Joiner, NodeId, REPLICA_COUNT, ShardId};
use raft::INVALID_ID;

use super::{Group, RaftServices};
use crate::context::Context;
use crate::state::EntryId;
use crate::wire::{GroupMessage, Mark, PinMessage, ProcessId, ProcessList, RejoinAnswer, RejoinQuery};

/// Answers the messages that a node without a replica of `shard` must not ignore.
pub(crate) fn answer_without_replica(sender: NodeId, shard: ShardId, message: GroupMessage, context: &mut Context) {
    let answer = match message {
        GroupMessage::RejoinQuery(query) => {
            let answer = RejoinAnswer::describe_absence(&query, context.map.get_replica_set(shard).configuration);
            GroupMessage::RejoinAnswer(Box::new(RejoinAnswer { locks: context.host_locks, ..answer }))
        }
        GroupMessage::Pin(message) => match *message {
            PinMessage::Release { sequence } => PinMessage::acknowledge_release(sequence, sender, context),
            _ => return,
        },
        _ => return,
    };
    context.send_to_group(sender, shard, answer);
}

impl RejoinAnswer {
    /// The answer of a node without a replica, whose map has the configuration `published`.
    fn describe_absence(query: &RejoinQuery, published: Configuration) -> Self {
        let (epoch, position, reported_position, pending) = Default::default();
        Self {
            nonce: query.nonce,
            round: query.round,
            processes: Vec::new(),
            epoch,
            position,
            reported_position,
            is_blank: true,
            is_copy: false,
            has_uncertain_tail: false,
            has_restarted: true,
            is_founder: false,
            has_diverged: false,
            has_pin: false,
            locks: None,
            mark: Mark::default(),
            replicated_index: 0,
            committed: published,
            pending,
        }
    }

    /// Whether the operator has restarted the shard from a replica, and no election has followed as far as the sender
    /// knows. Such a shard has committed nothing that the other two replicas could have lost.
    fn shows_override(&self) -> bool {
        let entry = get_override_entry(self.epoch);
        entry.index > 0 && (self.epoch, self.position) == (entry.epoch, entry)
    }
}

/// The snapshot from which the shard restarted in the incarnation of `epoch`.
fn get_override_entry(epoch: Epoch) -> EntryId {
    let number = Incarnation::from_number(epoch.0).get_first_number();
    EntryId { epoch: Epoch(number), index: number }
}

/// Why a complete set of answers did not end the rejoin.
#[derive(Clone, Copy)]
enum Obstacle {
    /// Two disks are blank, and the third has no entry.
    NoEntries,
    /// Two disks are blank or known to be old copies, so committed entries may be lost.
    LostQuorum,
    /// The shard has gone on without committed entries of this disk.
    Diverged,
}

#[derive(Default)]
struct PreviousRounds {
    /// Of the witnesses, if they have all answered the last round.
    processes: ProcessList,
    best_position: EntryId,
    replicated_index: u64,
}

#[derive(Default)]
pub(super) struct Rejoin {
    /// Random for each start of a replica.
    nonce: u64,
    answers: BTreeMap<NodeId, RejoinAnswer>,
    /// The process that gave each answer.
    senders: BTreeMap<NodeId, ProcessId>,
    /// The number of complete sets of answers so far. Only answers to the queries of this round count.
    round: u64,
    previous_rounds: PreviousRounds,
    obstacle: Option<Obstacle>,
    /// The operator has said that the cluster is new.
    may_initialize: bool,
    is_copy: bool,
    has_uncertain_tail: bool,
}

impl Rejoin {
    pub(super) fn new(nonce: u64, has_uncertain_tail: bool) -> Self {
        Self { nonce, has_uncertain_tail, ..Self::default() }
    }

    pub(super) fn restart(self, nonce: u64) -> Self {
        Self { may_initialize: self.may_initialize, is_copy: self.is_copy, ..Self::new(nonce, self.has_uncertain_tail) }
    }

    /// Ends a round in which the nodes of `processes` have answered, and returns whether its answers can be relied on.
    /// A rejoining peer can lose its disk before any other node knows its process, and nothing would then show that its
    /// answer is void. So it must answer again once all witnesses have admitted this process.
    fn complete_round(&mut self, processes: ProcessList) -> bool {
        let is_current = processes.iter().all(|(node, process)| self.senders[node] == *process);
        let has_rejoining_peer = processes.iter().any(|(node, _)| self.answers[node].has_restarted);
        let is_confirmed = self.previous_rounds.processes == processes;
        self.previous_rounds.processes = if is_current { processes } else { Vec::new() };
        self.round += 1;
        is_current && (!has_rejoining_peer || is_confirmed)
    }

    fn discard_answers(&mut self) {
        self.previous_rounds.best_position = self.get_best_position();
        let indexes = std::mem::take(&mut self.answers).into_values().map(|answer| answer.replicated_index);
        self.previous_rounds.replicated_index = indexes.max().unwrap_or(0);
    }

    fn record_obstacle(&mut self, obstacle: Obstacle) {
        self.discard_answers();
        (self.obstacle, self.previous_rounds.best_position) = (Some(obstacle), EntryId::default());
    }

    /// A learner's log counts towards no commit, and nobody could be elected with entries that only it has.
    fn iter_voter_answers(&self) -> impl Iterator<Item = &RejoinAnswer> {
        let is_voter = |(node, answer): &(&NodeId, &RejoinAnswer)| {
            answer.pending.last().unwrap_or(&answer.committed).has_voter(**node)
        };
        self.answers.iter().filter(is_voter).map(|(_, answer)| answer)
    }

    fn get_best_position(&self) -> EntryId {
        self.iter_voter_answers().map(|answer| answer.position).fold(self.previous_rounds.best_position, EntryId::max)
    }
}

impl Group {
    /// The committed configuration, and every later one that this replica or an answer has in its log.
    fn iter_possible_configurations(&self) -> impl Iterator<Item = &Configuration> {
        let committed = &self.configurations.committed;
        let answers = self.rejoin.iter().flat_map(|rejoin| rejoin.answers.values());
        let pending = answers.flat_map(|answer| &answer.pending).chain(&self.configurations.pending);
        pending.filter(|pending| pending.version > committed.version).chain([committed])
    }

    /// Any two nodes of a set may have committed an entry alone.
    pub(crate) fn list_voter_sets(&self) -> Vec<[NodeId; REPLICA_COUNT]> {
        self.iter_possible_configurations().flat_map(Configuration::iter_voter_sets).collect()
    }

    /// The nodes that must answer.
    fn list_witnesses(&self, context: &Context) -> BTreeSet<NodeId> {
        let members = self.iter_possible_configurations().flat_map(Configuration::iter_members);
        members.filter(|&node| node != context.node).collect()
    }

    fn create_query(&self, rejoin: &Rejoin, context: &Context) -> GroupMessage {
        let (log, locks, pin_id) = (self.summarize_log(), context.host_locks, self.pins.get_inheritable_id());
        GroupMessage::RejoinQuery(Box::new(RejoinQuery {
            nonce: rejoin.nonce,
            round: rejoin.round,
            log,
            locks,
            pin_id,
        }))
    }

    pub(super) fn send_rejoin_queries(&self, context: &mut Context) {
        let Some(rejoin) = &self.rejoin else { return };
        // A repeated answer may name a configuration without the node that is still missing.
        let is_repeated = self.has_moved() || context.map.get_replica_set(self.shard).is_moving();

        for node in self.list_witnesses(context) {
            if is_repeated || !rejoin.answers.contains_key(&node) {
                context.send_to_group(node, self.shard, self.create_query(rejoin, context));
            }
        }
    }

    /// After an override, the node that has the new configuration may be in none that this replica knows.
    pub(super) fn query_survivor(&self, sender: NodeId, epoch: Epoch, context: &mut Context) {
        if let Some(rejoin) = &self.rejoin
            && get_override_entry(epoch).index > self.configurations.committed.version
        {
            context.send_to_group(sender, self.shard, self.create_query(rejoin, context));
        }
    }

    fn has_moved(&self) -> bool {
        self.iter_possible_configurations().any(|configuration| configuration.version > 0)
    }

    /// The best position that this replica knows only from the answers of voters. A voter that has lost its promotion is a
    /// learner again, so this counts for a learner too. A floor within the log may be a learner's own last entry.
    fn get_reported_position(&self) -> EntryId {
        let floor = self.floor.filter(|&floor| floor > self.get_last_entry());
        floor.max(self.rejoin.as_ref().map(Rejoin::get_best_position)).unwrap_or_default()
    }

    fn describe_disk(&self, nonce: u64) -> RejoinAnswer {
        RejoinAnswer {
            nonce,
            round: 0,
            processes: Vec::new(),
            epoch: self.epoch(),
            position: self.get_last_entry().max(self.get_floor()),
            reported_position: self.get_reported_position(),
            is_blank: self.saved_vote.is_none(),
            is_copy: self.rejoin.as_ref().is_some_and(|rejoin| rejoin.is_copy),
            has_uncertain_tail: self.has_uncertain_tail(),
            has_restarted: self.is_rejoining(),
            is_founder: self.saved_vote.is_none() && self.rejoin.as_ref().is_some_and(|rejoin| rejoin.may_initialize),
            has_diverged: false,
            has_pin: false,
            locks: None,
            mark: self.mark,
            replicated_index: self.replicated_index,
            committed: self.configurations.committed,
            pending: self.configurations.pending.clone(),
        }
    }

    pub(super) fn answer_rejoin_query(&mut self, sender: NodeId, query: &RejoinQuery, context: &mut Context) {
        let &RejoinQuery { nonce, round, ref log, locks, .. } = query;
        if self.pins.detect_displaced_holder(sender, locks) {
            return;
        }
        let has_pin = self.pass_pin_on(sender, query, context);
        if self.is_learner(sender) {
            self.configurations.learner_nonce = Some(nonce);
        }
        self.suspect_node(sender, context);
        self.log_pending_changes(context);

        self.written_position = self.written_position.max(context.processes_position);
        let members = self.iter_possible_configurations().flat_map(Configuration::iter_members);
        let processes = context.list_processes(members);
        let disk = self.describe_disk(nonce);
        let answer = RejoinAnswer {
            round,
            processes,
            position: self.find_learner_position(sender).filter(|_| !has_pin).unwrap_or(disk.position),
            has_diverged: self.has_diverged_from(log),
            has_pin,
            locks: context.host_locks,
            ..disk
        };
        self.send_when_durable(None, vec![(sender, GroupMessage::RejoinAnswer(Box::new(answer)))]);
    }

    /// If this replica leads and `node` is its learner, returns the last entry that is committed or that `node` has acknowledged.
    /// A later one may be on this disk alone, and no voter could reach such a floor after its loss.
    fn find_learner_position(&self, node: NodeId) -> Option<EntryId> {
        let raft = &self.raw.raft;
        (self.is_leader() && self.is_learner(node) && raft.commit_to_current_term())
            .then(|| EntryId { epoch: self.epoch(), index: raft.raft_log.committed.max(self.get_match_index(node)) })
    }

    pub(super) fn handle_rejoin_answer(&mut self, sender: NodeId, answer: RejoinAnswer, context: &mut Context) {
        let RejoinAnswer { nonce, committed, has_pin, has_diverged, locks, .. } = answer;
        let Some(rejoin) = self.rejoin.as_mut().filter(|rejoin| (nonce, answer.round) == (rejoin.nonce, rejoin.round))
        else {
            return;
        };
        // The holder still has a pin that it has passed on, so its answer never counts as an ordinary one.
        if self.pins.detect_displaced_holder(sender, locks)
            || (has_pin && self.pins.inherit_pin(context.now) != Some(sender))
        {
            return;
        }
        rejoin.senders.insert(sender, context.get_process(sender));
        context.merge_processes(&answer.processes);
        rejoin.answers.insert(sender, answer);
        self.learn_configuration(&committed);
        let committed = self.configurations.committed;
        if committed.joiner == Some(Joiner { node: context.node, nonce, is_voter: false }) {
            return self.finish_rejoin(context);
        }
        if has_pin && !has_diverged && committed.has_member(context.node) {
            return self.finish_pinned_rejoin(sender, context);
        }
        self.evaluate_answers(nonce, &[], context);
    }

    /// Ends the rejoin with the answer of `holder` alone, and raises no mark.
    fn finish_pinned_rejoin(&mut self, holder: NodeId, context: &mut Context) {
        tracing::info!(shard = %self.shard, %holder, "rejoining through the holder of the pin");
        context.counters.pinned_rejoins += 1;
        let rejoin = self.rejoin.as_mut().expect("the replica is rejoining");
        rejoin.answers.retain(|&node, _| node == holder);
        let marks = [self.mark, rejoin.answers[&holder].mark];
        self.finish_rejoin(context);
        marks.into_iter().for_each(|mark| self.mark.retain_unconfirmed(mark));
    }

    /// The witnesses that have not answered, if the others are a quorum, and this disk is not empty or known to be an old copy.
    pub(crate) fn list_awaited_nodes(&self, context: &Context) -> Vec<NodeId> {
        let Some(rejoin) = &self.rejoin else { return Vec::new() };
        let own_disk = self.describe_disk(rejoin.nonce);
        let is_lost = own_disk.is_blank
            || rejoin.answers.values().any(|answer| own_disk.position.index < answer.replicated_index);
        let is_present = |node: &NodeId| *node == context.node || rejoin.answers.contains_key(node);
        let has_quorum = self.iter_possible_configurations().all(|configuration| configuration.has_quorum(is_present));
        self.list_witnesses(context).into_iter().filter(|node| !is_lost && has_quorum && !is_present(node)).collect()
    }

    /// The operator says that this replica's disk is current. `absent_nodes` count as restarted from the same disk, so
    /// the shard is marked, and the other shards check that claim. The end of a rejoin closes the pin record, so the pin of
    /// an absent holder needs `force_release` first.
    pub(crate) fn rejoin_without(&mut self, absent_nodes: &[NodeId], context: &mut Context) {
        if let Some(Rejoin { nonce, .. }) = self.rejoin
            && !absent_nodes.is_empty()
            && self.get_pin_state().is_none_or(|pin| !absent_nodes.contains(&pin.holder))
            && self.list_awaited_nodes(context) == absent_nodes
        {
            tracing::warn!(shard = %self.shard, ?absent_nodes, "the operator has accepted the disk");
            self.evaluate_answers(nonce, absent_nodes, context);
        }
    }

    /// Ends the rejoin if all witnesses but `absent_nodes` have answered, and their answers permit it.
    fn evaluate_answers(&mut self, nonce: u64, absent_nodes: &[NodeId], context: &mut Context) {
        let committed = self.configurations.committed;
        let (own_disk, witnesses, has_moved) =
            (self.describe_disk(nonce), self.list_witnesses(context), self.has_moved());
        let voters: BTreeSet<_> = self.iter_possible_configurations().flat_map(Configuration::iter_voters).collect();
        let is_lasting = |node| self.iter_possible_configurations().all(|configuration| configuration.has_voter(node));
        let voter_sets = self.list_voter_sets();
        let lasting_voters: Vec<_> = voters.iter().copied().filter(|&node| is_lasting(node)).collect();
        let rejoin = self.rejoin.as_mut().expect("the replica is rejoining");
        let mut required_witnesses = witnesses.iter().filter(|node| !absent_nodes.contains(node));
        if !committed.has_member(context.node) || required_witnesses.any(|node| !rejoin.answers.contains_key(node)) {
            return;
        }
        if absent_nodes.is_empty() && !rejoin.complete_round(context.list_processes(witnesses.iter().copied())) {
            rejoin.discard_answers();
            return self.send_rejoin_queries(context);
        }
        let incarnation = Incarnation::from_number(own_disk.epoch.0);
        let is_overridden =
            rejoin.answers.values().any(|answer| Incarnation::from_number(answer.epoch.0) > incarnation);
        if !is_overridden && rejoin.answers.values().any(|answer| answer.has_diverged) {
            return rejoin.record_obstacle(Obstacle::Diverged);
        }
        let disks = || voters.iter().map(|node| rejoin.answers.get(node).unwrap_or(&own_disk));
        let has_entries = has_moved || disks().any(|disk| disk.position.index > 0);
        let replicated_index = disks().map(|disk| disk.replicated_index).max().unwrap_or(0);
        // A restarted peer may have caught up between its answer and another one of the same round.
        let earlier_index = rejoin.previous_rounds.replicated_index.max(own_disk.replicated_index);
        let may_have_caught_up =
            |disk: &RejoinAnswer| disk.has_restarted && absent_nodes.is_empty() && disk.position.index >= earlier_index;
        // A voter that is joining or leaving may lack that entry without having lost it.
        let is_old = |node: &NodeId, disk: &RejoinAnswer| {
            lasting_voters.contains(node)
                && disk.position.index < replicated_index
                && (*node == context.node || !may_have_caught_up(disk))
        };
        let get_disk = |node: &NodeId| rejoin.answers.get(node).unwrap_or(&own_disk);
        let is_lost = |node: &NodeId| get_disk(node).is_blank || is_old(node, get_disk(node));
        let may_commit_alone = |is_selected: &dyn Fn(&NodeId) -> bool| {
            voter_sets.iter().any(|voters| voters.iter().filter(|node| is_selected(node)).count() >= 2)
        };
        let has_every_commit = !may_commit_alone(&is_lost);
        if has_every_commit || disks().any(RejoinAnswer::shows_override) || (rejoin.may_initialize && !has_entries) {
            // A blank learner is new. If it had been promoted, a voter that has not restarted would know.
            let has_restarted = |node: &NodeId| {
                let disk = get_disk(node);
                disk.has_restarted && (voters.contains(node) || !disk.is_blank) && (has_entries || !disk.is_founder)
            };
            let has_overlap = has_restarted(&context.node)
                && witnesses.iter().any(has_restarted)
                && !disks().any(RejoinAnswer::shows_override);
            let is_suspect = |(node, disk): (&NodeId, &RejoinAnswer)| {
                (is_lost(node) && disk.has_restarted && !disk.is_founder) || (disk.is_copy && absent_nodes.is_empty())
            };
            let has_lost_disk = voters.iter().zip(disks()).any(is_suspect)
                && (has_entries || has_every_commit)
                && may_commit_alone(&has_restarted);
            let has_uncertain_peer = |node: &NodeId| {
                let mut peers = voter_sets.iter().filter(|voters| voters.contains(node)).flatten();
                peers.any(|peer| peer != node && get_disk(peer).has_uncertain_tail)
            };
            let rests_on_copies = has_entries
                && absent_nodes.is_empty()
                && has_every_commit
                && (may_commit_alone(&|node| get_disk(node).is_copy || is_lost(node))
                    || voters.iter().any(|node| is_suspect((node, get_disk(node))) && has_uncertain_peer(node)));
            let marks: Vec<_> = rejoin.answers.values().chain([&own_disk]).map(|disk| disk.mark).collect();
            self.finish_rejoin(context);
            if has_overlap {
                tracing::info!(shard = %self.shard, has_lost_disk, "another replica has restarted too; marking the shard");
                self.mark.raise_generation(has_lost_disk);
                if rests_on_copies {
                    self.mark.record_copies();
                }
                if has_entries {
                    self.skip_lost_epochs(context);
                }
            } else {
                marks.into_iter().for_each(|mark| self.mark.retain_unconfirmed(mark));
            }
            return;
        }
        // An entry needs an election, which leaves two disks that are not blank. But the answers were given at
        // different times, so the next ones may differ.
        rejoin.record_obstacle(if has_entries { Obstacle::LostQuorum } else { Obstacle::NoEntries });
    }

    /// The audit fences the delayed offers of earlier epochs. Old disks cannot tell which epochs they have lost, so the Unix
    /// time of this start bounds them (journal/bugs/B033-result-of-a-lost-launch.md).
    fn skip_lost_epochs(&mut self, context: &Context) {
        let first_epoch = Incarnation::from_number(self.epoch().0).get_first_number();
        self.observe_epoch(Epoch(first_epoch + context.config.clock_origin.as_secs()));
    }

    /// Whether a rejoin has ended on this disk.
    pub(crate) fn has_ever_joined(&self) -> bool {
        self.saved_vote.is_some() || self.rejoin.is_none()
    }

    /// The leader of the current epoch, even if it is suspected.
    pub(crate) fn get_last_leader(&self) -> Option<NodeId> {
        Some(self.raw.raft.leader_id).filter(|&id| id != INVALID_ID).map(|id| NodeId(id as u32))
    }

    pub(crate) fn is_rejoining(&self) -> bool {
        self.rejoin.is_some()
    }

    /// After the rejoin, the floor covers what the log may have lost.
    pub(crate) fn has_uncertain_tail(&self) -> bool {
        self.rejoin.as_ref().is_some_and(|rejoin| rejoin.has_uncertain_tail)
    }

    /// An epoch of a later incarnation shows that an override has replaced all earlier logs.
    pub(crate) fn get_floor(&self) -> EntryId {
        self.floor.unwrap_or_default().max(get_override_entry(self.epoch()))
    }

    pub(crate) fn has_seen_loss(&self, context: &Context) -> bool {
        self.rejoin.as_ref().is_some_and(|rejoin| rejoin.obstacle.is_some())
            && self.configurations.committed.has_member(context.node)
    }

    pub(crate) fn holds_lost_entries(&self) -> bool {
        matches!(self.rejoin, Some(Rejoin { obstacle: Some(Obstacle::Diverged), .. }))
    }

    /// Gives up the log and all promises for the snapshot at `applied`, whose epoch is later than any that was used.
    pub(crate) fn restart_from_snapshot(&mut self, applied: EntryId, configuration: &Configuration, context: &Context) {
        (self.rejoin, self.floor) = (None, None);
        // The holder may still have the pin, and this log no longer covers the promises of its own peers.
        self.pins.inherit_pin(context.now);
        self.pins.drop_held_pins();
        self.confirm_mark();
        self.reset_to_snapshot(applied, context);
        self.learn_configuration(configuration);
    }

    pub(crate) fn distrust_disk(&mut self) {
        self.rejoin.iter_mut().for_each(|rejoin| rejoin.is_copy = true);
    }

    /// Voids the answers that a rejoining replica has received or requested, and `permit_initialization`.
    pub(crate) fn reset_rejoin(&mut self) {
        if let Some(rejoin) = &mut self.rejoin {
            let initial = Rejoin::new(rejoin.nonce, rejoin.has_uncertain_tail);
            *rejoin = Rejoin { round: rejoin.round + 1, is_copy: rejoin.is_copy, ..initial };
        }
    }

    /// Lets the shard start empty if no replica has an entry.
    pub(crate) fn permit_initialization(&mut self) {
        self.rejoin.iter_mut().for_each(|rejoin| rejoin.may_initialize = true);
    }

    fn finish_rejoin(&mut self, context: &Context) {
        let Some(rejoin) = self.rejoin.take() else { return };
        self.close_unused_pin_record(context);
        let own_disk = self.describe_disk(rejoin.nonce);
        let disks = || rejoin.answers.values().chain([&own_disk]);
        let (epoch, index) = self.configurations.committed.entry;
        let positions = rejoin.answers.values().map(|answer| answer.reported_position);
        let positions = positions.chain([rejoin.get_best_position()]);
        let positions = positions.chain(self.floor.and(self.learned_floor));
        let learned_floor = positions.fold(EntryId { epoch, index }, EntryId::max);
        let floor = learned_floor.max(own_disk.position);
        // A reported position may be of an epoch that no disk has any more. No entry of an earlier epoch would reach it.
        let epoch = disks().map(|disk| disk.epoch).fold(floor.epoch, Epoch::max);
        self.replicated_index = disks().map(|disk| disk.replicated_index).max().unwrap_or(0);
        self.floor = (floor.index > 0).then_some(floor);
        self.learned_floor = (learned_floor.index > 0).then_some(learned_floor);
        disks().for_each(|disk| self.mark.merge(disk.mark));
        self.observe_epoch(epoch);
        if self.raw.raft.vote == INVALID_ID && epoch > Epoch(0) {
            self.raw.raft.vote = context.node.0.into();
        }
        self.schedule_first_campaign(context);
    }

    /// Whether this replica has applied everything that it may have acknowledged before its start, and would not
    /// come back blank from a power loss. From then on the shard tolerates the loss of another disk.
    pub(crate) fn has_caught_up(&self, context: &Context) -> bool {
        self.rejoin.is_none() && self.floor.is_none() && self.has_durable_vote(context)
    }

    /// Whether a serving leader has seen an entry on the disks of all members.
    pub(crate) fn has_replicated_entry(&self) -> bool {
        self.replicated_index > 0
    }

    /// The replica must lead.
    pub(crate) fn has_entry_on_every_voter(&self) -> bool {
        self.configurations.get_effective().iter_voters().all(|node| self.get_match_index(node) > 0)
    }

    pub(crate) fn has_durable_vote(&self, context: &Context) -> bool {
        self.saved_vote.is_some() && self.first_vote_position <= context.disk.synced_position
    }

    /// Says why this replica is not a working member of a shard with a leader.
    pub(crate) fn describe_problem(&self, raft_services: &RaftServices, context: &Context) -> Option<String> {
        let list_peers = |is_listed: &dyn Fn(NodeId) -> bool| {
            let nodes = self
                .list_witnesses(context)
                .into_iter()
                .filter(|&node| is_listed(node))
                .map(|node| format!("node {node}"));
            nodes.collect::<Vec<_>>().join(" and ")
        };
        if let Some(problem) = self.describe_pin_problem(raft_services, context) {
            return Some(problem);
        }
        match &self.rejoin {
            _ if !self.configurations.committed.has_member(context.node) => Some(
                match context.map.get_replica_set(self.shard).target.contains(&context.node) {
                    true => "waits for the shard's leader to add it",
                    false => "removed from the shard, and waits for the cluster map to confirm that",
                }
                .to_owned(),
            ),
            Some(Rejoin { obstacle: Some(Obstacle::LostQuorum), .. }) => Some(
                "two of the three replicas have empty or old disks, and the third may lack committed writes; put one \
                 of the lost data directories back, or accept the loss with `meshvm cluster recover`"
                    .to_owned(),
            ),
            Some(Rejoin { obstacle: Some(Obstacle::Diverged), .. }) => Some("its disk has committed writes that the other replicas have lost, so it waits for `meshvm cluster recover`".to_owned()),
Some(Rejoin { obstacle: Some(Obstacle::NoEntries), .. }) => Some(
                "no replica has any data; if the cluster is new, run `meshvm cluster init`; otherwise put the lost data \
                 directories back, or accept the loss with `meshvm cluster recover`"
                    .to_owned(),
            ),
            Some(Rejoin { answers, .. }) => Some(format!(
                "restarted, and waits for {} to confirm what its disk may have lost{}",
                list_peers(&|node| !answers.contains_key(&node)),
                Some(self.list_awaited_nodes(context)).filter(|nodes| !nodes.is_empty()).map_or_else(String::new, |nodes| format!(
                    " (if that node is gone and this disk is no old copy, run `meshvm cluster accept-disks --without-node {}{}`)",
                    Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(","),
                    if self.has_uncertain_tail() { " --accept-uncertain" } else { "" }
                ))
            )),
            None if self.get_leader(raft_services, context).is_some() => {
                let is_behind = self.lag.is_behind(context.now);
                (self.floor.map(|floor| format!("catching up to log index {}", floor.index)))
                    .or_else(|| is_behind.then(|| "catching up with its shard".to_owned()))
            }
            None => Some(match list_peers(&|node| !raft_services.liveness.is_alive(node, context.now)) {
                silent_peers if !silent_peers.is_empty() => format!("no leader: no heartbeat from {silent_peers}"),
                _ if self.get_last_entry() < self.get_floor() => format!(
                    "no leader: waits for a candidate with log index {}; if this lasts, the replica that had it has \
                     lost it, and `meshvm cluster recover` accepts the loss",
                    self.get_floor().index
                ),
                _ => "no leader: an election is in progress".to_owned(),
            }),
        }
    }
}
