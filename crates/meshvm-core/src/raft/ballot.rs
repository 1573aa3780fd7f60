//! Lets a candidate sync its own vote while the voters sync theirs, which saves a failover one sync
//! (journal/failover.md).
//!
//! The candidate asks for votes at once, but counts none before its own is durable. If it crashes before that, it may
//! campaign in the same epoch again, and a voter that has lost its disk meanwhile cannot learn from it that the epoch
//! was used (see `rejoin`). So a vote counts only for the start of the replica that requested it.

use std::collections::BTreeMap;

use meshvm_protocol::NodeId;

use crate::wire::RaftMessage;

pub(super) struct Ballot {
    /// Random for each start of a replica. Voters return it.
    pub nonce: u64,
    uncounted_votes: BTreeMap<NodeId, RaftMessage>,
}

impl Ballot {
    pub(super) fn new(nonce: u64) -> Self {
        Self { nonce, uncounted_votes: BTreeMap::new() }
    }

    pub(super) fn add_vote(&mut self, voter: NodeId, vote: RaftMessage) {
        if vote.nonce == self.nonce && self.uncounted_votes.get(&voter).is_none_or(|other| other.epoch < vote.epoch) {
            self.uncounted_votes.insert(voter, vote);
        }
    }

    /// The candidate's own vote and log must be durable.
    pub(super) fn take_vote(&mut self) -> Option<(NodeId, RaftMessage)> {
        self.uncounted_votes.pop_first()
    }
}
