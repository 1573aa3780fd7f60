//! Collects an answer from the current leader of every shard.

use std::collections::{BTreeMap, BTreeSet};

use meshvm_protocol::{Epoch, Incarnation, NodeId, ShardId};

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
}

/// A shard that has answered in part.
#[derive(Default)]
struct Witness {
    answers: BTreeMap<NodeId, Answer>,
}

impl Witness {
    fn add_answer(&mut self, sender: NodeId, &Evidence { epoch, mark, mut leader, .. }: &Evidence) {
        // Only the entries that the leader had at its first answer can be from before the round.
        if let Some(leader) = &mut leader
            && let Some(Answer { leader: Some(first), .. }) =
                self.answers.get(&sender).filter(|first| first.epoch == epoch)
        {
            leader.last_index = leader.last_index.min(first.last_index);
        }
        self.answers.insert(sender, Answer { epoch, mark, leader });
    }

    /// A leader counts once another voter has answered in its epoch, which shows that it was not deposed, and not
    /// marked, before the round.
    fn find_current_leader(&self) -> Option<(LeaderEvidence, Mark)> {
        self.answers.iter().find_map(|(node, answer)| {
            let leader = answer.leader.filter(|leader| leader.applied_index >= leader.last_index)?;
            let mut voters =
                leader.voters.iter().filter(|&voter| voter != node).filter_map(|voter| self.answers.get(voter));
            let has_quorum =
                voters.any(|voter| voter.epoch == answer.epoch && voter.mark.generation <= answer.mark.generation);
            has_quorum.then_some((leader, answer.mark))
        })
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
    pub last_incarnation: Incarnation,
    /// For each node that was asked, the awaited shard, and the time from which the node may be asked again.
    requests: BTreeMap<NodeId, (ShardId, Timestamp)>,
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
            last_incarnation: Incarnation::default(),
            requests: BTreeMap::new(),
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
        if leader.is_consistent {
            self.unverified_shards.remove(&shard);
            self.witnesses.remove(&shard);
        }
    }

    /// Returns the nodes to ask now. The awaited shards take turns, so silent ones do not hide the others' evidence.
    pub(super) fn poll_recipients(&mut self, context: &Context) -> Vec<NodeId> {
        let mut requests = std::mem::take(&mut self.requests);
        let (awaited, mut next_shard, mut recipients) = (self.get_awaited_shards(), self.next_shard, Vec::new());
        requests.retain(|_, (shard, retry_time)| awaited.contains(shard) && context.now < *retry_time);
        for &shard in awaited.range(self.next_shard..).chain(awaited.range(..self.next_shard)) {
            next_shard = shard;
            if requests.len() >= REQUEST_COUNT_MAX {
                break;
            }
            // The map may lack the latest configuration.
            let answers = self.witnesses.get(&shard).into_iter().flat_map(|witness| witness.answers.values());
            let voters = answers.filter_map(|answer| answer.leader).flat_map(|leader| leader.voters);
            for node in context.map.get_replica_set(shard).iter_nodes().chain(voters) {
                if context.map.members.contains_key(&node) && !requests.contains_key(&node) {
                    requests.insert(node, (shard, context.now + context.routes.get_timeout()));
                    recipients.push(node);
                }
            }
        }
        (self.requests, self.next_shard) = (requests, next_shard);
        recipients
    }
}
