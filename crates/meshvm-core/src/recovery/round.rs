//! Collects an answer from the current leader of every shard, or from the replicas of a stalled one.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use meshvm_protocol::{ClusterMap, Epoch, Incarnation, NodeId, ShardId};

use super::rollback_check::RollbackCheck;
use crate::context::Context;
use crate::io::Timestamp;
use crate::wire::{Evidence, LeaderEvidence, Mark, StallEvidence};

/// Bounds the requests in flight, and the retries per routing timeout while shards are stalled.
const REQUEST_COUNT_MAX: usize = 32;

/// The last answer of one replica.
struct Answer {
    epoch: Option<Epoch>,
    mark: Mark,
    leader: Option<LeaderEvidence>,
    stall: Option<StallEvidence>,
    known_leader: Option<NodeId>,
}

/// A shard that has answered in part.
#[derive(Default)]
struct Witness {
    answers: BTreeMap<NodeId, Answer>,
    /// As of the last answers of a stalled quorum, which later ones may have replaced.
    awaited_nodes: BTreeSet<NodeId>,
}

impl Witness {
    fn add_answer(&mut self, sender: NodeId, evidence: &Evidence) {
        let &Evidence { epoch, mark, mut leader, known_leader, .. } = evidence;
        // Only the entries that the leader had at its first answer can be from before the round.
        if let Some(leader) = &mut leader
            && let Some(Answer { leader: Some(first), .. }) =
                self.answers.get(&sender).filter(|first| first.epoch == epoch)
        {
            leader.last_index = leader.last_index.min(first.last_index);
        }
        self.answers.insert(sender, Answer { epoch, mark, leader, stall: evidence.stall.clone(), known_leader });
    }

    /// The leaders and the voters that the answers name.
    fn iter_named_nodes(&self) -> impl Iterator<Item = NodeId> {
        let voters = self.answers.values().filter_map(|answer| answer.leader).flat_map(|leader| leader.voters);
        let stalled_voters = self.iter_stalls().flat_map(|stall| stall.voters.iter().copied());
        voters.chain(self.answers.values().filter_map(|answer| answer.known_leader)).chain(stalled_voters)
    }

    fn iter_stalls(&self) -> impl Iterator<Item = &StallEvidence> {
        self.answers.values().filter_map(|answer| answer.stall.as_ref())
    }

    /// Once a quorum of replicas that wait for a missing node has answered, returns the shard's incarnation and whether it is
    /// consistent. One of them has every commit, and another that is contradicted may merely lag.
    fn judge_stalled_quorum(&self) -> Option<(Incarnation, bool)> {
        let get_stall = |node| self.answers.get(node)?.stall.as_ref();
        let stalls: Vec<_> = self.iter_stalls().find_map(|stall| stall.voters.iter().map(get_stall).collect())?;
        let is_current = stalls.iter().all(|stall| stall.is_current);
        let is_consistent = stalls.iter().any(|stall| stall.is_consistent);
        Some((stalls.iter().map(|stall| stall.incarnation).max()?, is_current && is_consistent))
    }

    /// A leader counts once another voter has answered in its epoch, which shows that it was not deposed, and not
    /// marked, before the round.
    fn find_current_leader(&self) -> Option<(LeaderEvidence, Mark)> {
        let leaders = self.answers.iter().filter_map(|(node, answer)| {
            let leader = answer.leader.filter(|leader| leader.applied_index >= leader.last_index)?;
            let mut voters =
                leader.voters.iter().filter(|&voter| voter != node).filter_map(|voter| self.answers.get(voter));
            let has_quorum =
                voters.any(|voter| voter.epoch == answer.epoch && voter.mark.generation <= answer.mark.generation);
            has_quorum.then_some((answer.epoch, leader, answer.mark))
        });
        // The answers of a dead leader and of a deleted replica are never replaced.
        leaders.max_by_key(|&(epoch, ..)| epoch).map(|(_, leader, mark)| (leader, mark))
    }
}

pub(super) struct Round {
    pub nonce: u64,
    /// The last shard of the map at the start. A reshard changes it.
    pub last_shard: Option<ShardId>,
    /// The shards for which neither the current leader nor a stalled quorum has answered.
    uncompared_shards: BTreeSet<ShardId>,
    /// Those for which only a stalled quorum has.
    pub leaderless_shards: BTreeSet<ShardId>,
    /// The shards that are not known to be consistent themselves. They include `uncompared_shards`.
    unverified_shards: BTreeSet<ShardId>,
    /// Those that are consistent without the leader of a stalled shard. That suffices only while this round lacks a leader too.
    provisional_shards: BTreeSet<ShardId>,
    witnesses: BTreeMap<ShardId, Witness>,
    /// The nodes whose watermarks and map version the round has.
    pub answered_nodes: BTreeSet<NodeId>,
    /// A data shard without a lost disk has answered.
    pub has_intact_witness: bool,
    pub rollback_check: RollbackCheck,
    pub last_incarnation: Incarnation,
    /// For each node that was asked, the awaited shard, and the time from which the node may be asked again.
    requests: BTreeMap<NodeId, (ShardId, Timestamp)>,
    /// The retry times of the members that were asked only because they are not in `answered_nodes`.
    member_requests: BTreeMap<NodeId, Timestamp>,
    /// For each node, the `first_witness` of its current request.
    cursors: BTreeMap<NodeId, ShardId>,
    /// Random at first, so that the nodes of a cluster do not all ask the same node.
    next_shard: ShardId,
}

impl Round {
    pub(super) fn new(nonce: u64, map: &ClusterMap) -> Self {
        Self {
            nonce,
            last_shard: map.all_shards().last(),
            uncompared_shards: map.all_shards().collect(),
            leaderless_shards: BTreeSet::new(),
            unverified_shards: map.all_shards().collect(),
            provisional_shards: BTreeSet::new(),
            witnesses: BTreeMap::new(),
            answered_nodes: BTreeSet::new(),
            has_intact_witness: false,
            rollback_check: RollbackCheck::default(),
            last_incarnation: Incarnation::default(),
            requests: BTreeMap::new(),
            member_requests: BTreeMap::new(),
            cursors: BTreeMap::new(),
            next_shard: ShardId(nonce as u32 % map.data_shard_count()),
        }
    }

    pub(super) fn is_compared(&self) -> bool {
        self.uncompared_shards.is_empty()
    }

    fn iter_awaited_nodes(&self) -> impl Iterator<Item = &NodeId> {
        self.leaderless_shards.iter().flat_map(|shard| &self.witnesses[shard].awaited_nodes)
    }

    /// Whether every shard has a leader, or only one node is silent or awaited by the stalled shards.
    pub(super) fn has_heard_enough_nodes(&self, map: &ClusterMap) -> bool {
        let silent_nodes = map.members.keys().filter(|node| !self.answered_nodes.contains(node));
        self.leaderless_shards.is_empty() || self.iter_awaited_nodes().chain(silent_nodes).all_equal()
    }

    /// Counts the answering nodes that share a shard with one of `voters`, and so get its watermarks, but are not among them.
    pub(super) fn count_outside_peers(&self, voters: &[NodeId], map: &ClusterMap) -> usize {
        let shards = voters.iter().flat_map(|&voter| map.iter_shards_of(voter));
        let peers = shards.flat_map(|shard| map.get_replicas(shard));
        peers
            .filter(|peer| {
                !voters.contains(peer)
                    && self.answered_nodes.contains(peer)
                    && !self.iter_awaited_nodes().contains(peer)
            })
            .unique()
            .count()
    }

    pub(super) fn get_awaited_shards(&self) -> &BTreeSet<ShardId> {
        if self.is_compared() { &self.unverified_shards } else { &self.uncompared_shards }
    }

    /// A stalled shard that has a leader again waits until this round has heard that.
    fn list_polled_shards(&self) -> Cow<'_, BTreeSet<ShardId>> {
        match self.leaderless_shards.is_empty() {
            true => Cow::Borrowed(self.get_awaited_shards()),
            false => Cow::Owned(self.get_awaited_shards() | &self.leaderless_shards),
        }
    }

    /// `evidence` must have been compared with the audited shards.
    pub(super) fn add_evidence(&mut self, sender: NodeId, evidence: &Evidence) {
        let shard = evidence.witness;
        let lacks_leader = self.uncompared_shards.contains(&shard) || self.leaderless_shards.contains(&shard);
        if !self.unverified_shards.contains(&shard) && !lacks_leader {
            return;
        }
        let witness = self.witnesses.entry(shard).or_default();
        witness.add_answer(sender, evidence);
        let (incarnation, is_consistent) = if let Some((leader, mark)) = witness.find_current_leader() {
            self.has_intact_witness |= shard != ShardId::METADATA && !mark.has_unconfirmed_loss();
            self.leaderless_shards.remove(&shard);
            if self.leaderless_shards.is_empty() {
                self.unverified_shards.append(&mut self.provisional_shards);
            }
            let is_sufficient = !leader.is_provisional || !self.leaderless_shards.is_empty();
            if leader.is_provisional && is_sufficient {
                self.provisional_shards.insert(shard);
            }
            (leader.incarnation, leader.is_consistent && is_sufficient)
        } else if let Some(verdict) = witness.judge_stalled_quorum() {
            witness.awaited_nodes = witness.iter_stalls().flat_map(|stall| &stall.awaited_nodes).copied().collect();
            self.leaderless_shards.extend(lacks_leader.then_some(shard));
            verdict
        } else {
            return;
        };
        self.last_incarnation = self.last_incarnation.max(incarnation);
        if self.uncompared_shards.remove(&shard) && self.is_compared() {
            self.requests.clear();
        }
        if !is_consistent {
            self.unverified_shards.insert(shard);
            return;
        }
        self.unverified_shards.remove(&shard);
        if !self.leaderless_shards.contains(&shard) {
            self.witnesses.remove(&shard);
        }
    }

    /// Follows a response that omits some replicas of `sender`. Only a new pass over them waits for the timeout.
    pub(super) fn advance_cursor(&mut self, sender: NodeId, first_witness: ShardId, next_witness: ShardId) {
        let awaited = self.list_polled_shards();
        if self.cursors.get(&sender) == Some(&first_witness)
            && let Some(cursor) = awaited.range(next_witness..).next().or(awaited.first()).copied()
        {
            self.cursors.insert(sender, cursor);
            if cursor > first_witness {
                self.requests.remove(&sender);
            }
        }
    }

    /// Returns the nodes to ask now, each with its cursor. The awaited shards take turns, so silent ones do not hide the
    /// others' evidence.
    pub(super) fn poll_recipients(&mut self, context: &Context) -> Vec<(NodeId, ShardId)> {
        let mut requests = std::mem::take(&mut self.requests);
        let (awaited, mut next_shard, mut recipients) = (self.list_polled_shards(), self.next_shard, Vec::new());
        requests.retain(|_, (shard, retry_time)| awaited.contains(shard) && context.now < *retry_time);
        for &shard in awaited.range(self.next_shard..).chain(awaited.range(..self.next_shard)) {
            next_shard = shard;
            if requests.len() >= REQUEST_COUNT_MAX {
                break;
            }
            // The map may lack the latest configuration.
            let voters = self.witnesses.get(&shard).into_iter().flat_map(Witness::iter_named_nodes);
            for node in context.map.get_replica_set(shard).iter_nodes().chain(voters) {
                if context.map.members.contains_key(&node) && !requests.contains_key(&node) {
                    requests.insert(node, (shard, context.now + context.routes.get_timeout()));
                    recipients.push((node, *self.cursors.get(&node).unwrap_or(&ShardId::METADATA)));
                }
            }
        }
        (self.requests, self.next_shard) = (requests, next_shard);
        if self.is_compared() && !self.leaderless_shards.is_empty() {
            recipients.extend(self.poll_silent_members(context));
        }
        self.cursors.extend(recipients.iter().copied());
        recipients
    }

    /// Two replicas answer for a shard, so the requests for the shards do not reach every member.
    fn poll_silent_members(&mut self, context: &Context) -> Vec<(NodeId, ShardId)> {
        let Self { answered_nodes, requests, member_requests, cursors, .. } = self;
        member_requests.retain(|node, retry_time| !answered_nodes.contains(node) && context.now < *retry_time);
        let is_due = |node: &NodeId| {
            !answered_nodes.contains(node) && !requests.contains_key(node) && !member_requests.contains_key(node)
        };
        let nodes = context.map.members.keys().copied().filter(is_due);
        let nodes = Vec::from_iter(nodes.take(REQUEST_COUNT_MAX - member_requests.len()));
        member_requests.extend(nodes.iter().map(|&node| (node, context.now + context.routes.get_timeout())));
        nodes.into_iter().map(|node| (node, *cursors.get(&node).unwrap_or(&ShardId::METADATA))).collect()
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::{ClusterId, Member};

    use super::*;

    /// Has four nodes and three shards.
    fn build_map() -> ClusterMap {
        let members = (1..=4).map(|id| Member { address: id.to_string(), failure_domain: id.to_string() });
        ClusterMap::new(ClusterId(1), members.collect(), Some(2)).unwrap()
    }

    /// Nodes 1 and 2 give the same answer for `shard`, but only node 1 leads.
    fn add_answers(round: &mut Round, shard: u32, leader: Option<LeaderEvidence>, stall: Option<StallEvidence>) {
        for (node, leader) in [(NodeId(1), leader), (NodeId(2), None)] {
            let (mark, known_leader, known_jobs, exchanges) = Default::default();
            let (witness, epoch, stall) = (ShardId(shard), Some(Epoch(1)), stall.clone());
            let evidence = Evidence { witness, epoch, mark, leader, stall, known_leader, known_jobs, exchanges };
            round.add_evidence(node, &evidence);
        }
    }

    fn add_leader_answers(round: &mut Round, shard: u32, is_provisional: bool) {
        let (applied_index, last_index, incarnation) = Default::default();
        let voters = [1, 2, 3].map(NodeId);
        let leader =
            LeaderEvidence { voters, applied_index, last_index, incarnation, is_consistent: true, is_provisional };
        add_answers(round, shard, Some(leader), None);
    }

    fn add_stall_answers(round: &mut Round, shard: u32, awaited_node: u32) {
        let (voters, awaited_nodes) = ([1, 2].map(NodeId).into(), vec![NodeId(awaited_node)]);
        let stall =
            StallEvidence { voters, awaited_nodes, incarnation: Incarnation(0), is_current: true, is_consistent: true };
        add_answers(round, shard, None, Some(stall));
    }

    #[test]
    fn only_one_node_may_be_silent_or_awaited() {
        let has_heard_enough_nodes = |answered_nodes: &[u32], awaited_nodes: &[u32]| {
            let mut round = Round::new(0, &build_map());
            round.answered_nodes.extend(answered_nodes.iter().copied().map(NodeId));
            (1..).zip(awaited_nodes).for_each(|(shard, &node)| add_stall_answers(&mut round, shard, node));
            round.has_heard_enough_nodes(&build_map())
        };
        assert!(has_heard_enough_nodes(&[1, 2], &[]));
        assert!(has_heard_enough_nodes(&[1, 2, 3], &[4, 4]));
        assert!(!has_heard_enough_nodes(&[1, 2], &[4, 4]));
        assert!(!has_heard_enough_nodes(&[1, 2, 3], &[3]));
        assert!(!has_heard_enough_nodes(&[1, 2, 3, 4], &[3, 4]));
    }

    #[test]
    fn provisional_shard_is_awaited_again_once_all_leaders_have_answered() {
        let mut round = Round::new(0, &build_map());
        add_stall_answers(&mut round, 2, 4);
        add_leader_answers(&mut round, 0, false);
        add_leader_answers(&mut round, 1, true);
        assert!(round.get_awaited_shards().is_empty());
        add_leader_answers(&mut round, 2, false);
        assert_eq!(round.get_awaited_shards(), &[ShardId(1)].into());
        add_leader_answers(&mut round, 1, true);
        assert_eq!(round.get_awaited_shards(), &[ShardId(1)].into());
        add_leader_answers(&mut round, 1, false);
        assert!(round.get_awaited_shards().is_empty());
    }

    /// Each answer is a node, its epoch, and whether it leads. A leader's `applied_index` is its epoch.
    fn find_leader_epoch(answers: &[(u32, Option<u64>, bool)]) -> Option<u64> {
        let answers = answers.iter().map(|&(node, epoch, is_leader)| {
            let leader = epoch.filter(|_| is_leader).map(|applied_index| LeaderEvidence {
                voters: [node, node + 1, node + 2].map(NodeId),
                applied_index,
                last_index: 0,
                incarnation: Incarnation(0),
                is_consistent: true,
                is_provisional: false,
            });
            let (mark, stall, known_leader) = Default::default();
            (NodeId(node), Answer { epoch: epoch.map(Epoch), mark, leader, stall, known_leader })
        });
        Witness { answers: answers.collect(), ..Witness::default() }
            .find_current_leader()
            .map(|(leader, _)| leader.applied_index)
    }

    #[test]
    fn stalled_shard_is_consistent_if_all_of_a_quorum_are_current_and_one_is_not_contradicted() {
        let judge_answers = |flags: &[(bool, bool)]| {
            let answers = (1..).zip(flags).map(|(node, &(is_current, is_consistent))| {
                let (voters, incarnation) = ([1, 2].map(NodeId).into(), Incarnation(0));
                let awaited_nodes = vec![NodeId(3)];
                let stall = Some(StallEvidence { voters, awaited_nodes, incarnation, is_current, is_consistent });
                let (epoch, mark, leader, known_leader) = Default::default();
                (NodeId(node), Answer { epoch, mark, leader, stall, known_leader })
            });
            Witness { answers: answers.collect(), ..Witness::default() }
                .judge_stalled_quorum()
                .map(|(_, is_consistent)| is_consistent)
        };
        assert_eq!(judge_answers(&[(true, true)]), None);
        assert_eq!(judge_answers(&[(true, true), (true, false)]), Some(true));
        assert_eq!(judge_answers(&[(true, false), (true, false)]), Some(false));
        assert_eq!(judge_answers(&[(true, true), (false, true)]), Some(false));
    }

    #[test]
    fn leader_that_only_a_follower_names_is_asked() {
        let (epoch, mark, leader, stall, known_jobs, exchanges) = Default::default();
        let known_leader = Some(NodeId(7));
        let evidence =
            Evidence { witness: ShardId(1), epoch, mark, leader, stall, known_leader, known_jobs, exchanges };
        let mut witness = Witness::default();
        witness.add_answer(NodeId(2), &evidence);
        assert_eq!(Vec::from_iter(witness.iter_named_nodes()), [NodeId(7)]);
    }

    #[test]
    fn only_the_last_leader_with_a_quorum_counts() {
        let leader = (1, Some(2), true);
        assert_eq!(find_leader_epoch(&[leader, (2, Some(2), false)]), Some(2));
        assert_eq!(find_leader_epoch(&[leader, (2, None, false), (3, Some(3), false), (4, Some(2), false)]), None);
        assert_eq!(find_leader_epoch(&[leader, (2, Some(2), false), (3, Some(3), true), (4, Some(3), false)]), Some(3));
    }
}
