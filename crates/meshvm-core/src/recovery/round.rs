//! Collects an answer from the current leader of every shard.

use std::collections::{BTreeMap, BTreeSet};

use meshvm_protocol::{Epoch, Incarnation, NodeId, ShardId};

use super::rollback_check::RollbackCheck;
use crate::context::Context;
use crate::io::Timestamp;
use crate::wire::{Evidence, LeaderEvidence, Mark};

/// Bounds the requests in flight, and the retries per routing timeout while shards are stalled.
const REQUEST_COUNT_MAX: usize = 32;

/// The last answer of one replica.
struct Answer {
    epoch: Option<Epoch>,
    mark: Mark,
    leader: Option<LeaderEvidence>,
    known_leader: Option<NodeId>,
}

/// A shard that has answered in part.
#[derive(Default)]
struct Witness {
    answers: BTreeMap<NodeId, Answer>,
}

impl Witness {
    fn add_answer(&mut self, sender: NodeId, &Evidence { epoch, mark, mut leader, known_leader, .. }: &Evidence) {
        // Only the entries that the leader had at its first answer can be from before the round.
        if let Some(leader) = &mut leader
            && let Some(Answer { leader: Some(first), .. }) =
                self.answers.get(&sender).filter(|first| first.epoch == epoch)
        {
            leader.last_index = leader.last_index.min(first.last_index);
        }
        self.answers.insert(sender, Answer { epoch, mark, leader, known_leader });
    }

    /// The leaders and the voters that the answers name.
    fn iter_named_nodes(&self) -> impl Iterator<Item = NodeId> {
        let voters = self.answers.values().filter_map(|answer| answer.leader).flat_map(|leader| leader.voters);
        voters.chain(self.answers.values().filter_map(|answer| answer.known_leader))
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
    /// The shards whose current leader has not answered.
    uncompared_shards: BTreeSet<ShardId>,
    /// The shards that are not known to be consistent themselves. They include `uncompared_shards`.
    unverified_shards: BTreeSet<ShardId>,
    witnesses: BTreeMap<ShardId, Witness>,
    /// A data shard without a lost disk has answered.
    pub has_intact_witness: bool,
    pub rollback_check: RollbackCheck,
    pub last_incarnation: Incarnation,
    /// For each node that was asked, the awaited shard, and the time from which the node may be asked again.
    requests: BTreeMap<NodeId, (ShardId, Timestamp)>,
    /// For each node, the `first_witness` of its current request.
    cursors: BTreeMap<NodeId, ShardId>,
    /// Random at first, so that the nodes of a cluster do not all ask the same node.
    next_shard: ShardId,
}

impl Round {
    pub(super) fn new(context: &mut Context) -> Self {
        let nonce = context.draw_random();
        Self {
            nonce,
            uncompared_shards: context.map.all_shards().collect(),
            unverified_shards: context.map.all_shards().collect(),
            witnesses: BTreeMap::new(),
            has_intact_witness: false,
            rollback_check: RollbackCheck::default(),
            last_incarnation: Incarnation::default(),
            requests: BTreeMap::new(),
            cursors: BTreeMap::new(),
            next_shard: ShardId(nonce as u32 % context.map.data_shard_count()),
        }
    }

    pub(super) fn is_compared(&self) -> bool {
        self.uncompared_shards.is_empty()
    }

    pub(super) fn get_awaited_shards(&self) -> &BTreeSet<ShardId> {
        if self.is_compared() { &self.unverified_shards } else { &self.uncompared_shards }
    }

    /// `evidence` must have been compared with the audited shards.
    pub(super) fn add_evidence(&mut self, sender: NodeId, evidence: &Evidence) {
        let shard = evidence.witness;
        if !self.unverified_shards.contains(&shard) {
            return;
        }
        let witness = self.witnesses.entry(shard).or_default();
        witness.add_answer(sender, evidence);
        let Some((leader, mark)) = witness.find_current_leader() else { return };
        self.last_incarnation = self.last_incarnation.max(leader.incarnation);
        self.has_intact_witness |= shard != ShardId::METADATA && !mark.has_unconfirmed_loss();
        if self.uncompared_shards.remove(&shard) && self.is_compared() {
            self.requests.clear();
        }
        if leader.is_consistent && !leader.is_provisional {
            self.unverified_shards.remove(&shard);
            self.witnesses.remove(&shard);
        }
    }

    /// Follows a response that omits some replicas of `sender`. Only a new pass over them waits for the timeout.
    pub(super) fn advance_cursor(&mut self, sender: NodeId, first_witness: ShardId, next_witness: ShardId) {
        let awaited = self.get_awaited_shards();
        if self.cursors.get(&sender) == Some(&first_witness)
            && let Some(&cursor) = awaited.range(next_witness..).next().or(awaited.first())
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
        let (awaited, mut next_shard, mut recipients) = (self.get_awaited_shards(), self.next_shard, Vec::new());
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
        self.cursors.extend(recipients.iter().copied());
        recipients
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            (NodeId(node), Answer { epoch: epoch.map(Epoch), mark: Mark::default(), leader, known_leader: None })
        });
        Witness { answers: answers.collect() }.find_current_leader().map(|(leader, _)| leader.applied_index)
    }

    #[test]
    fn leader_that_only_a_follower_names_is_asked() {
        let (epoch, mark, last_job, exchanges) = Default::default();
        let known_leader = Some(NodeId(7));
        let evidence =
            Evidence { witness: ShardId(1), epoch, mark, leader: None, stall: None, known_leader, last_job, exchanges };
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
