//! Elections and replication, which pins leave unchanged.

use super::messages::{Body, Message, RaftMessage};
use super::state::{History, Membership, NodeSet, Process, Role, collect_nodes, count_configurations};
use super::{PinCluster, PinModel};

impl Process {
    /// The lowest epoch for which `voter` would vote.
    pub(super) fn choose_epoch(&self, voter: &Process) -> u8 {
        (self.disk.epoch + 1).max(voter.disk.epoch + u8::from(voter.disk.has_voted))
    }

    fn admits_peer(&self, peer: &Process) -> bool {
        let mut disk = self.disk;
        disk.admit_process(peer.node, peer.id)
    }

    fn count_vote(&mut self, voters: NodeSet, membership: Membership, history: &mut History) {
        self.role = Role::Candidate { voters };
        if membership.is_quorum(voters, self.disk.get_configuration()) {
            let is_recorded = !self.disk.mark.is_unconfirmed();
            self.role = Role::Leader { voters: 0, has_committed: false, is_recorded };
            history.has_second_leader |= is_recorded && history.led_epochs & 1 << self.disk.epoch != 0;
            history.led_epochs |= u32::from(is_recorded) << self.disk.epoch;
        }
    }

    fn count_acknowledgement(&mut self, sender: u8, length: u8, membership: Membership, history: &mut History) {
        let (Role::Leader { voters, has_committed, .. }, disk) = (&mut self.role, &mut self.disk) else { return };
        let (prefix, configuration) = (&disk.log[..length.into()], disk.get_configuration());
        if prefix.last().is_none_or(|entry| entry.epoch != disk.epoch) || !membership.is_voter(sender, configuration) {
            return;
        }
        let (is_whole_log, all_voters) = (prefix.len() == disk.log.len(), *voters | collect_nodes([self.node, sender]));
        if !membership.is_quorum(all_voters, configuration) {
            *voters = if is_whole_log { all_voters } else { *voters };
        } else if !disk.mark.is_unconfirmed() {
            *has_committed = true;
            disk.committed_configuration = disk.committed_configuration.max(count_configurations(prefix));
            if prefix.starts_with(&history.committed) {
                history.committed = prefix.iter().copied().collect();
            }
            history.has_contradiction |= !history.committed.starts_with(prefix);
        }
    }
}

impl PinModel {
    pub(super) fn are_connected(&self, first: &Process, second: &Process) -> bool {
        let accepts_peer = |process: &Process, peer: &Process| {
            self.may_exchange_raft_messages(process, peer.node, false) && process.admits_peer(peer)
        };
        first.node != second.node && accepts_peer(first, second) && accepts_peer(second, first)
    }

    /// Whether `voter` would grant a pre-vote.
    pub(super) fn may_campaign(&self, candidate: &Process, voter: &Process, membership: Membership) -> bool {
        let configuration = candidate.disk.get_configuration();
        candidate.disk.get_last_entry() >= candidate.disk.floor.max(voter.disk.get_position())
            && [candidate.node, voter.node].iter().all(|&node| membership.is_voter(node, configuration))
            && self.are_connected(candidate, voter)
    }

    /// Each candidate that one voter can elect now without a mark, with that voter.
    pub(super) fn iter_possible_elections<'a>(
        &'a self,
        cluster: &'a PinCluster,
    ) -> impl Iterator<Item = (&'a Process, &'a Process)> {
        let list_unmarked = || cluster.processes.iter().filter(|process| !process.disk.mark.is_unconfirmed());
        let pairs = list_unmarked().flat_map(move |candidate| list_unmarked().map(move |voter| (candidate, voter)));
        pairs.filter(|(candidate, voter)| {
            self.may_campaign(candidate, voter, cluster.membership)
                && (cluster.membership)
                    .is_quorum(collect_nodes([candidate.node, voter.node]), candidate.disk.get_configuration())
        })
    }

    pub(super) fn handle_raft_message(
        &self,
        process: &mut Process,
        &Message { sender_node, sender, body, .. }: &Message,
        membership: Membership,
        history: &mut History,
    ) -> Option<Body> {
        let Body::Raft { epoch, mark, message } = body else { return None };
        let is_replication = matches!(message, RaftMessage::Acknowledgement { .. });
        (self.may_exchange_raft_messages(process, sender_node, is_replication) && epoch >= process.disk.epoch)
            .then_some(())?;
        let disk = &mut process.disk;
        disk.hosts[usize::from(sender_node)] = sender.host;
        if epoch > disk.epoch {
            (disk.epoch, disk.has_voted, process.role) = (epoch, false, Role::Follower);
        }
        let own_mark = disk.mark;
        match message {
            RaftMessage::VoteRequest { position } => {
                disk.mark.merge(mark, &[own_mark]);
                (!disk.has_voted && position >= disk.get_position()).then(|| disk.has_voted = true)?;
                Some(process.wrap_raft_message(RaftMessage::Vote))
            }
            RaftMessage::Vote => {
                disk.mark.merge(mark, &[own_mark, mark]);
                if let Role::Candidate { voters } = process.role {
                    process.count_vote(voters | 1 << sender_node, membership, history);
                }
                None
            }
            RaftMessage::Append { log, committed_configuration } => {
                disk.mark.merge(mark, &[mark]);
                // The leader's first entry, which the model omits, would defeat every other candidate of this epoch.
                disk.has_voted = true;
                if !disk.log.starts_with(&log) {
                    disk.log = log;
                }
                if disk.get_last_entry() >= disk.floor && log.last().is_some_and(|entry| entry.epoch == epoch) {
                    disk.floor = (0, 0);
                }
                disk.committed_configuration = disk.committed_configuration.max(committed_configuration);
                process.role = Role::Follower;
                Some(process.wrap_raft_message(RaftMessage::Acknowledgement { length: log.len() as u8 }))
            }
            RaftMessage::Acknowledgement { length } => {
                disk.mark.merge(mark, &[own_mark]);
                process.count_acknowledgement(sender_node, length, membership, history);
                None
            }
        }
    }
}
