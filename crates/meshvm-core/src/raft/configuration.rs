//! Moves a replica to another node: add a learner, promote it, remove the old voter.
//!
//! These are Raft's single-server changes. A configuration is in effect as soon as it is in the log, and a leader
//! proposes one only after it has applied the previous one and an entry of its own epoch. A replica that hears of a
//! later committed configuration than its log has uses that one: it cannot win an election there with its old log.

use meshvm_protocol::{Configuration, Joiner, NodeId};
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};
use raft::{INVALID_ID, StateRole};

use super::group::Peer;
use super::{Group, RaftLog, RaftServices};
use crate::context::Context;
use crate::state::ControlEntry;

/// The number of entries by which a learner may lag when it is promoted.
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

impl Group {
    pub(crate) fn get_committed_configuration(&self) -> &Configuration {
        &self.configurations.committed
    }

    pub(crate) fn get_effective_configuration(&self) -> &Configuration {
        self.configurations.get_effective()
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
        let new = *self.configurations.get_effective();
        if (new.version, new.entry) != (old.version, old.entry) {
            // Only another leader can have made this change.
            if self.raw.raft.state != StateRole::Follower {
                self.raw.raft.become_follower(self.raw.raft.term, INVALID_ID);
            }
            self.configure_raft(&old, &new);
        }
    }

    fn configure_raft(&mut self, old: &Configuration, new: &Configuration) {
        let additions = new.iter_voters().filter(|&node| !old.has_voter(node));
        let learner = new.joiner.filter(|joiner| !joiner.is_voter).map(|joiner| joiner.node);
        let removals = old.iter_members().filter(|&node| !new.has_member(node));
        let changes = (additions.map(|node| (ConfChangeType::AddNode, node)))
            .chain(learner.map(|node| (ConfChangeType::AddLearnerNode, node)))
            .chain(removals.map(|node| (ConfChangeType::RemoveNode, node)));
        for (change_type, node) in changes {
            let change = ConfChangeSingle { change_type, node_id: node.0.into(), ..ConfChangeSingle::default() };
            let change = ConfChangeV2 { changes: vec![change].into(), ..ConfChangeV2::default() };
            self.raw.raft.apply_conf_change(&change).expect("a change of one member leaves a voter");
        }
        self.peers = Peer::list(new, NodeId(self.raw.raft.id as u32));
    }

    /// Takes the next step towards the target in the map. The leader must have applied an entry of its epoch.
    pub(crate) fn advance_move(&mut self, raft_services: &RaftServices, context: &mut Context) {
        if !self.configurations.pending.is_empty() || !self.can_propose() || self.is_handing_over() {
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
        self.configurations.learner_nonce = None;
        self.propose(ControlEntry::Configuration(new).encode());
        self.log_pending_changes(context);
    }

    fn choose_next_configuration(&self, raft_services: &RaftServices, context: &Context) -> Option<Configuration> {
        let (old, replicas) = (self.configurations.committed, context.map.get_replica_set(self.shard));
        if replicas.plan_version < old.plan_version {
            return None;
        }
        let is_alive = |node| node == context.node || raft_services.liveness.is_alive(node, context.now);
        let mut new = Configuration { plan_version: replicas.plan_version, ..old };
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
                    _ => {
                        Joiner { is_voter: is_alive(joiner.node) && self.has_learner_caught_up(joiner.node), ..joiner }
                    }
                });
            }
            Some(joiner) => {
                let surplus =
                    old.iter_voters().filter(|&node| !replicas.target.contains(&node) && node != context.node);
                let removed = surplus.min_by_key(|&node| is_alive(node))?;
                // A live voter stays while another is silent, unless that one has to be replaced anyway.
                let is_awaited = |node| !is_alive(node) && context.map.may_hold_replicas(node);
                if is_alive(removed) && old.iter_voters().any(is_awaited) {
                    return None;
                }
                new.voters = old.voters.map(|node| if node == removed { joiner.node } else { node });
                new.joiner = None;
            }
        }
        Some(new)
    }

    fn has_learner_caught_up(&self, node: NodeId) -> bool {
        let matched = self.get_match_index(node);
        matched >= self.configurations.committed.entry.1
            && matched + PROMOTION_LAG_MAX >= self.raw.raft.raft_log.committed
    }

    pub(super) fn get_match_index(&self, node: NodeId) -> u64 {
        self.raw.raft.prs().get(node.0.into()).map_or(0, |progress| progress.matched)
    }

    pub(super) fn is_learner(&self, node: NodeId) -> bool {
        self.configurations.get_effective().joiner.is_some_and(|joiner| joiner.node == node && !joiner.is_voter)
    }
}
