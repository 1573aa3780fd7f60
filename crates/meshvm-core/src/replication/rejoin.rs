//! What a replica does after every start, before it votes or follows.
//!
//! A disk cannot show that it is current: it may be empty, restored from an old copy, or cut short. Everything
//! that this replica has ever acknowledged or voted for is known to one of its peers, though. So it asks both,
//! adopts their highest epoch as one in which it has already voted, and takes their best log as its floor: it
//! neither campaigns with, nor votes for, a log behind the floor. Asking one peer would be unsafe, because that
//! peer may be the one that missed a commit.
//!
//! Blank disks without any entry are either a new shard or one that has lost everything, and must then not start
//! again, empty and without its deduplication state. The node's other shards tell the two apart: they have replicas
//! on other nodes, so a loss of several disks leaves one of them with entries and two blank replicas.

use std::collections::BTreeMap;

use meshvm_protocol::{Epoch, NodeId};
use raft::INVALID_ID;
use serde::{Deserialize, Serialize};

use super::{EntryId, Group};
use crate::context::Context;
use crate::message::GroupMessage;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RejoinAnswer {
    /// The boot id of the replica that asked.
    nonce: u64,
    epoch: Epoch,
    /// The later of the last durable entry and the floor.
    position: EntryId,
    /// The disk holds nothing of this shard.
    is_blank: bool,
}

#[derive(Default)]
pub(super) struct Rejoin {
    answers: BTreeMap<NodeId, RejoinAnswer>,
    /// The last complete set of answers showed that committed entries may be lost.
    has_lost_quorum: bool,
    /// The answers are complete and show a shard that is new, as far as its own replicas know.
    appears_new: bool,
}

impl Group {
    pub(super) fn send_rejoin_queries(&self, context: &mut Context) {
        let Some(rejoin) = &self.rejoin else { return };
        for peer in self.peers.iter().filter(|peer| !rejoin.answers.contains_key(&peer.node)) {
            context.send_to_group(peer.node, self.shard, GroupMessage::RejoinQuery);
        }
    }

    fn describe_disk(&self, nonce: u64) -> RejoinAnswer {
        let position = self.get_last_entry().max(self.floor.unwrap_or_default());
        RejoinAnswer { nonce, epoch: self.epoch(), position, is_blank: self.saved_vote.is_none() }
    }

    pub(super) fn answer_rejoin_query(&mut self, sender: NodeId, nonce: u64, context: &mut Context) {
        self.suspect_node(sender, context);
        self.log_pending_changes(context);
        self.send_when_durable(None, vec![(sender, GroupMessage::RejoinAnswer(self.describe_disk(nonce)))]);
    }

    pub(super) fn handle_rejoin_answer(&mut self, sender: NodeId, answer: RejoinAnswer, context: &mut Context) {
        let own_disk = self.describe_disk(context.boot_id);
        let Some(rejoin) = self.rejoin.as_mut().filter(|_| answer.nonce == context.boot_id) else { return };
        rejoin.answers.insert(sender, answer);
        if rejoin.answers.len() < self.peers.len() {
            return;
        }
        let disks = || rejoin.answers.values().chain([&own_disk]);
        if disks().filter(|disk| disk.is_blank).count() < 2 {
            self.finish_rejoin(context);
        } else if disks().any(|disk| disk.position.index > 0) {
            // An entry needs an election, which leaves two disks that are not blank. But the answers were given at
            // different times, so the next ones may differ.
            *rejoin = Rejoin { has_lost_quorum: true, ..Rejoin::default() };
        } else {
            (rejoin.has_lost_quorum, rejoin.appears_new) = (false, true);
        }
    }

    /// Whether the peers have answered, and their answers show no loss of committed entries.
    pub(crate) fn has_ruled_out_loss(&self) -> bool {
        self.rejoin.as_ref().is_none_or(|rejoin| rejoin.appears_new)
    }

    /// Does nothing if the replica has rejoined. Otherwise both peers must have answered.
    pub(crate) fn finish_rejoin(&mut self, context: &Context) {
        let own_disk = self.describe_disk(context.boot_id);
        let Some(rejoin) = self.rejoin.take() else { return };
        let disks = || rejoin.answers.values().chain([&own_disk]);
        let epoch = disks().map(|disk| disk.epoch).max().unwrap_or_default();
        let floor = disks().map(|disk| disk.position).max().unwrap_or_default();
        self.floor = (floor.index > 0).then_some(floor);
        self.observe_epoch(epoch);
        if self.raw.raft.vote == INVALID_ID && epoch > Epoch(0) {
            self.raw.raft.vote = context.node.0.into();
        }
        self.schedule_first_campaign(context);
    }

    /// Whether this replica has applied everything that it may have acknowledged before its start, and would not
    /// come back blank from a power loss. From then on the shard tolerates the loss of another disk.
    pub(crate) fn has_caught_up(&self, context: &Context) -> bool {
        let is_member = self.saved_vote.is_some() && self.first_vote_position <= context.synced_position;
        self.rejoin.is_none() && self.floor.is_none() && is_member
    }

    /// Says why this replica is not a working member of a shard with a leader.
    pub(crate) fn describe_problem(&self, context: &Context) -> Option<String> {
        let list_peers = |is_listed: &dyn Fn(NodeId) -> bool| {
            let nodes = self.peers.iter().filter(|peer| is_listed(peer.node)).map(|peer| format!("node {}", peer.node));
            nodes.collect::<Vec<_>>().join(" and ")
        };
        match &self.rejoin {
            Some(Rejoin { has_lost_quorum: true, .. }) => Some(
                "two of the three replicas have lost their disks, and the third may lack committed writes; \
                 put one of the lost data directories back"
                    .to_owned(),
            ),
            Some(Rejoin { appears_new: true, .. }) => Some(
                "no replica has any data, and the node's other shards have not confirmed that the cluster is new"
                    .to_owned(),
            ),
            Some(Rejoin { answers, .. }) => Some(format!(
                "restarted, and waits for {} to confirm what its disk may have lost",
                list_peers(&|node| !answers.contains_key(&node))
            )),
            None if self.get_leader(context).is_some() => {
                self.floor.map(|floor| format!("catching up to log index {}", floor.index))
            }
            None => Some(match list_peers(&|node| !context.liveness.is_alive(node, context.now)) {
                silent_peers if silent_peers.is_empty() => "no leader: an election is in progress".to_owned(),
                silent_peers => format!("no leader: no heartbeat from {silent_peers}"),
            }),
        }
    }
}
