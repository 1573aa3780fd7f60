//! Moves a replica to another node: add a learner, promote it, remove the old voter.
//!
//! While both vote, the configuration is a joint one, so the two voters that stay are a quorum. Those that move are
//! often in one failure domain.
//!
//! A configuration is in effect as soon as it is in the log, and a leader
//! proposes one only after it has applied the previous one and an entry of its own epoch. A replica that hears of a
//! later committed configuration than its log has uses that one: it cannot win an election there with its old log.

use meshvm_protocol::{Configuration, Joiner, NodeId, REPLICA_COUNT};
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfState};
use raft::{Changer, INVALID_ID, StateRole};

use super::group::Peer;
use super::{Group, RaftLog, RaftServices};
use crate::context::Context;
use crate::io::Timestamp;
use crate::state::ControlEntry;

/// A learner that lags by at most this many entries is promoted at once, and any other once it keeps pace.
const PROMOTION_LAG_MAX: u64 = 64;

pub(super) struct Configurations {
    /// The latest one that is known to be committed, from any source.
    pub committed: Configuration,
    /// The later ones in the log, in order.
    pub pending: Vec<Configuration>,
    /// The nonce of the last rejoin query from the learner.
    pub learner_nonce: Option<u64>,
}

impl Configurations {
    pub(super) fn new(committed: Configuration, entries: &RaftLog) -> Self {
        Self { committed, pending: list_pending(committed, entries), learner_nonce: None }
    }

    pub(super) fn get_effective(&self) -> &Configuration {
        self.pending.last().unwrap_or(&self.committed)
    }
}

fn list_pending(committed: Configuration, entries: &RaftLog) -> Vec<Configuration> {
    let configurations = entries.iter_unapplied().filter_map(|(_, data)| ControlEntry::read_configuration(data));
    configurations.filter(|configuration| configuration.version > committed.version).collect()
}

pub(super) fn convert_configuration(configuration: &Configuration) -> ConfState {
    let (get_id, leaving_voter) = (|node: NodeId| u64::from(node.0), configuration.get_leaving_voter());
    ConfState {
        voters: configuration.iter_voters().filter(|&node| Some(node) != leaving_voter).map(get_id).collect(),
        learners: configuration.iter_members().filter(|&node| !configuration.has_voter(node)).map(get_id).collect(),
        voters_outgoing: leaving_voter.iter().flat_map(|_| configuration.voters).map(get_id).collect(),
        // Keeps its progress if the leader chooses another voter to remove.
        learners_next: leaving_voter.into_iter().map(get_id).collect(),
        ..ConfState::default()
    }
}

impl Group {
    pub(crate) fn get_committed_configuration(&self) -> &Configuration {
        &self.configurations.committed
    }

    pub(crate) fn get_effective_configuration(&self) -> &Configuration {
        self.configurations.get_effective()
    }

    /// Any two of these voters include a member of every quorum. They include this node if it votes.
    pub(crate) fn get_own_voter_set(&self) -> [NodeId; REPLICA_COUNT] {
        let (configuration, node) = (self.configurations.get_effective(), NodeId(self.raw.raft.id as u32));
        configuration.iter_voter_sets().find(|voters| voters.contains(&node)).unwrap_or(configuration.voters)
    }

    pub(crate) fn is_member(&self, node: NodeId) -> bool {
        self.configurations.get_effective().has_member(node)
    }

    pub(super) fn is_voter(&self, node: NodeId) -> bool {
        self.configurations.get_effective().has_voter(node)
    }

    /// `configuration` must be committed.
    pub(crate) fn learn_configuration(&mut self, configuration: &Configuration) {
        if configuration.version > self.configurations.committed.version {
            self.update_configurations(*configuration);
        }
    }

    /// Call after the log has gained or lost a configuration entry.
    pub(super) fn update_configurations(&mut self, committed: Configuration) {
        let old = *self.configurations.get_effective();
        self.configurations.committed = committed;
        self.configurations.pending = list_pending(committed, self.entries());
        self.drop_pins_without_quorum();
        let new = *self.configurations.get_effective();
        if (new.version, new.entry) != (old.version, old.entry) {
            // Only another leader can have made this change.
            if self.raw.raft.state != StateRole::Follower {
                self.raw.raft.become_follower(self.raw.raft.term, INVALID_ID);
            }
            self.configure_raft(&old, &new);
        }
    }

    /// raft-rs takes one change at a time. It computes the commit index only after the last one.
    fn configure_raft(&mut self, old: &Configuration, new: &Configuration) {
        use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
        let create_change = |(change_type, node): (_, NodeId)| ConfChangeSingle {
            change_type,
            node_id: node.0.into(),
            ..ConfChangeSingle::default()
        };
        let (last_index, tracker) = (self.raw.raft.raft_log.last_index(), self.raw.raft.mut_prs());
        let mut apply_change = |change: &dyn Fn(Changer<'_>) -> raft::Result<(_, _)>| {
            let (configuration, members) = change(Changer::new(tracker)).expect("each change leaves a voter");
            tracker.apply_conf(configuration, members, last_index);
        };
        if old.get_leaving_voter().is_some() {
            apply_change(&|changer| changer.leave_joint());
        }
        let replacement = new.joiner.zip(new.get_leaving_voter());
        let is_voter = |node| new.voters.contains(&node) || (replacement.is_none() && new.has_voter(node));
        let additions = new.iter_members().map(|node| (if is_voter(node) { AddNode } else { AddLearnerNode }, node));
        let removals = old.iter_members().filter(|&node| !new.has_member(node)).map(|node| (RemoveNode, node));
        for change in additions.chain(removals) {
            apply_change(&|mut changer| changer.simple(&[create_change(change)]));
        }
        if let Some((joiner, leaving_voter)) = replacement {
            let changes = [(AddNode, joiner.node), (AddLearnerNode, leaving_voter)].map(create_change);
            apply_change(&|changer| changer.enter_joint(false, &changes));
        }
        self.raw.raft.post_conf_change();
        self.peers = Peer::list(new, NodeId(self.raw.raft.id as u32));
    }

    /// Takes the next step towards the target in the map. The leader must have applied an entry of its epoch.
    pub(crate) fn advance_move(&mut self, raft_services: &RaftServices, context: &mut Context) {
        if !self.configurations.pending.is_empty()
            || !self.can_propose()
            || self.is_handing_over()
            || self.has_disputed_move(raft_services, context)
        {
            return;
        }
        let old = self.configurations.committed;
        let Some(mut new) = self.choose_next_configuration(raft_services, context).filter(|new| *new != old) else {
            return;
        };
        (new.version, new.entry) = (old.version + 1, (self.epoch(), self.get_last_entry().index + 1));
        tracing::info!(shard = %self.shard, voters = ?new.voters, joiner = ?new.joiner, "changing the configuration");
        context.counters.configurations_proposed += 1;
        // Before the proposal, so that a voter never gets the entry that removes it. With that entry it could
        // neither campaign nor vote for a replica that lacks it.
        self.configure_raft(&old, &new);
        self.configurations.pending.push(new);
        self.drop_pins_without_quorum();
        self.configurations.learner_nonce = None;
        self.propose(ControlEntry::Configuration(new).encode());
        self.log_pending_changes(context);
    }

    /// Whether the shard moves, and its target has a node that awaits a takeover in relation to this one (see `node::admission`).
    /// Another voter must lead that move: a configuration from this node would make its members refuse that node too.
    pub(super) fn has_disputed_move(&self, raft_services: &RaftServices, context: &Context) -> bool {
        let replicas = context.map.get_replica_set(self.shard);
        let is_disputed = |node| raft_services.disputed_peers.get(node).is_some_and(|&expiry| context.now < expiry);
        replicas.is_moving() && replicas.target.iter().any(is_disputed)
    }

    fn choose_next_configuration(&self, raft_services: &RaftServices, context: &Context) -> Option<Configuration> {
        let (old, replicas) = (self.configurations.committed, context.map.get_replica_set(self.shard));
        if replicas.plan_version < old.plan_version {
            return None;
        }
        let is_alive = |node| node == context.node || raft_services.liveness.is_alive(node, context.now);
        let mut new = Configuration { plan_version: replicas.plan_version, ..old };
        let surplus = old.iter_voters().filter(|node| !replicas.target.contains(node));
        match old.joiner {
            // Clients find a shard through its voters in the map, which is not updated while the metadata shard is stalled.
            None if !replicas.configuration.voters.iter().all(|&node| old.has_voter(node)) => return None,
            None => {
                let node = replicas.target.into_iter().find(|&node| !old.has_voter(node) && is_alive(node));
                new.joiner = node.map(|node| Joiner { node, nonce: 0, is_voter: false });
            }
            Some(joiner @ Joiner { is_voter: false, .. }) => {
                new.joiner = replicas.target.contains(&joiner.node).then(|| match self.configurations.learner_nonce {
                    Some(nonce) if nonce != joiner.nonce => Joiner { nonce, ..joiner },
                    _ if is_alive(joiner.node) && self.has_learner_caught_up(joiner.node, context.now) => {
                        let leaving_voter = surplus.min_by_key(|&node| (is_alive(node), node == context.node));
                        let nonce = leaving_voter.expect("the target has the joiner in place of a voter").0.into();
                        Joiner { nonce, is_voter: true, ..joiner }
                    }
                    _ => joiner,
                });
            }
            Some(joiner) => {
                let removed = surplus.filter(|&node| node != context.node).min_by_key(|&node| is_alive(node))?;
                // A rejoin relies on the committed configuration to name the voter that leaves.
                if removed != joiner.node && old.get_leaving_voter() != Some(removed) {
                    return Some(Configuration { joiner: Some(Joiner { nonce: removed.0.into(), ..joiner }), ..new });
                }
                // A live voter stays while another is silent, unless that one has to be replaced anyway, or would
                // be but for an outage of many nodes.
                let is_awaited = |node| {
                    !is_alive(node)
                        && context.map.may_hold_replicas(node)
                        && raft_services.liveness.get_silence(node, context.now) < context.config.rebuild_timeout
                };
                if is_alive(removed) && old.iter_voters().any(is_awaited) {
                    return None;
                }
                new.voters = old.voters.map(|node| if node == removed { joiner.node } else { node });
                new.joiner = None;
            }
        }
        Some(new)
    }

    fn has_learner_caught_up(&self, node: NodeId, now: Timestamp) -> bool {
        let matched = self.get_match_index(node);
        let keeps_pace = self.peers.iter().any(|peer| peer.node == node && peer.lag.keeps_pace(now));
        matched >= self.configurations.committed.entry.1
            && (keeps_pace || matched + PROMOTION_LAG_MAX >= self.raw.raft.raft_log.committed)
    }

    pub(crate) fn get_match_index(&self, node: NodeId) -> u64 {
        self.raw.raft.prs().get(node.0.into()).map_or(0, |progress| progress.matched)
    }

    pub(super) fn is_learner(&self, node: NodeId) -> bool {
        self.configurations.get_effective().joiner.is_some_and(|joiner| joiner.node == node && !joiner.is_voter)
    }
}
