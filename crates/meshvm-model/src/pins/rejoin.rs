//! The rejoin of `meshvm-core`, and its early end through a pin.

use super::PinDefect::*;
use super::state::{
    Disk, LEARNER, Mark, Membership, NODE_COUNT, NodeSet, Position, Process, ProcessId, Role, collect_nodes,
    count_configurations,
};
use super::{PinFeature, PinModel};

/// What one disk or several have promised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Promises {
    epoch: u8,
    position: Position,
    mark: Mark,
    /// For each host, the nodes that some disk knows to have taken part from it.
    nodes_by_host: [NodeSet; 2],
}

impl Promises {
    fn new(disk: &Disk) -> Self {
        let list_nodes =
            |host| collect_nodes((0..).zip(disk.hosts).filter(|&(_, other)| other == host).map(|(node, _)| node));
        // A blank disk cannot exclude any host.
        let nodes_by_host = if disk.epoch == 0 { [NodeSet::MAX; 2] } else { [0, 1].map(list_nodes) };
        Self { epoch: disk.epoch, position: disk.get_position(), mark: disk.mark, nodes_by_host }
    }

    fn merge(&mut self, other: &Self) {
        (self.epoch, self.position) = (self.epoch.max(other.epoch), self.position.max(other.position));
        self.mark.merge(other.mark, &[self.mark, other.mark]);
        self.nodes_by_host = [0, 1].map(|host| self.nodes_by_host[host] | other.nodes_by_host[host]);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Answer {
    round: u8,
    pub has_pin: bool,
    has_restarted: bool,
    promises: Promises,
    committed_configuration: u8,
    table: [ProcessId; NODE_COUNT],
}

impl PinModel {
    pub(super) fn create_answer(
        &self,
        process: &Process,
        recipient: u8,
        round: u8,
        has_pin: bool,
        membership: Membership,
    ) -> Answer {
        let Disk { mut committed_configuration, table, .. } = process.disk;
        // A configuration that an answer has reported as committed needs no apply.
        let is_from_log = committed_configuration == 1 && count_configurations(&process.disk.log) == 1;
        if self.has_feature(PinFeature::UnappliedConfiguration) && is_from_log {
            committed_configuration = 0;
        }
        let mut promises = Promises::new(&process.disk);
        // A learner's log does not count, but a floor beyond it does.
        let is_learner = !membership.is_voter(process.node, process.disk.get_configuration());
        if is_learner && process.disk.floor <= process.disk.get_last_entry() {
            promises.position = (0, 0);
        }
        // A leader omits its uncommitted entries for its learner. The model has no commit index, and omits all.
        let is_to_learner = recipient == LEARNER && !membership.is_voter(recipient, process.disk.get_configuration());
        if is_to_learner && !has_pin && matches!(process.role, Role::Leader { .. }) {
            promises.position = (0, 0);
        }
        Answer { round, has_pin, has_restarted: process.is_rejoining(), promises, committed_configuration, table }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Round {
    pub number: u8,
    pub senders: [Option<ProcessId>; NODE_COUNT],
    /// Those of the previous round, if none of its answers was void.
    previous_senders: [Option<ProcessId>; NODE_COUNT],
    restarted_nodes: NodeSet,
    promises: Promises,
}

impl PinModel {
    pub(super) fn handle_answer(
        &self,
        process: &mut Process,
        sender_node: u8,
        sender: ProcessId,
        answer: &Answer,
        membership: Membership,
    ) {
        let (Role::Rejoining(round), disk) = (&mut process.role, &mut process.disk) else { return };
        if answer.round != round.number {
            return;
        }
        if !(answer.has_pin && self.has_defect(NoProcessTable)) {
            disk.table = std::array::from_fn(|node| disk.table[node].max(answer.table[node]));
        }
        disk.table[usize::from(process.node)] = process.id;
        disk.committed_configuration = disk.committed_configuration.max(answer.committed_configuration);
        round.senders[usize::from(sender_node)] = Some(sender);
        round.restarted_nodes |= u8::from(answer.has_restarted) << sender_node;
        round.promises.merge(&answer.promises);
        if answer.has_pin || self.has_defect(OneAnswerWithoutPin) {
            // Rule 6.
            let mut promises = answer.promises;
            if self.has_defect(NoEpochAdoption) {
                promises.epoch = 0;
            } else if self.has_defect(NoFloor) {
                promises.position = (0, 0);
            }
            finish_rejoin(process, promises);
            process.holder = (!self.has_defect(SuccessorStartsUnpinned)).then_some((sender_node, sender));
            process.disk.holder = Some((sender_node, sender.locks));
        } else {
            self.evaluate_answers(process, membership);
        }
    }

    fn evaluate_answers(&self, process: &mut Process, membership: Membership) {
        let (Role::Rejoining(round), disk) = (process.role, &mut process.disk) else { return };
        let members = membership.list_members(disk.committed_configuration);
        let witnesses = members & !(1 << process.node);
        let list_nodes = |nodes: NodeSet| (0..NODE_COUNT).filter(move |node| nodes & 1 << node != 0);
        if members == witnesses || list_nodes(witnesses).any(|node| round.senders[node].is_none()) {
            return;
        }
        let has_overlap = round.restarted_nodes & witnesses != 0;
        let is_current = list_nodes(witnesses).all(|node| round.senders[node] == Some(disk.table[node]));
        if !is_current || (has_overlap && round.previous_senders != round.senders) {
            let previous_senders = if is_current { round.senders } else { Default::default() };
            let promises = Promises { position: round.promises.position, ..Promises::default() };
            process.role =
                Role::Rejoining(Round { number: round.number + 1, previous_senders, promises, ..Round::default() });
            return;
        }
        // Rule 9.
        let mut promises = Promises::new(disk);
        promises.merge(&round.promises);
        let displaced_nodes_by_host = [0, 1].map(|host| {
            let restarted_nodes = list_nodes(round.restarted_nodes | 1 << process.node);
            let absent_nodes = restarted_nodes.filter(|&node| usize::from(disk.table[node].host) != host);
            promises.nodes_by_host[host] & collect_nodes(absent_nodes.map(|node| node as u8))
        });
        list_nodes(members).for_each(|node| disk.hosts[node] = disk.table[node].host);
        disk.holder = None;
        finish_rejoin(process, round.promises);
        if has_overlap {
            let mark = &mut process.disk.mark;
            mark.generation += 1;
            if displaced_nodes_by_host != [0; 2] && !self.has_defect(NewHostNeedsNoOperator) {
                mark.merge(Mark { operator_generation: mark.generation, displaced_nodes_by_host, ..*mark }, &[]);
            }
        }
    }
}

fn finish_rejoin(process: &mut Process, mut promises: Promises) {
    let disk = &mut process.disk;
    promises.merge(&Promises::new(disk));
    disk.floor = if promises.position > disk.get_last_entry() { promises.position } else { (0, 0) };
    (disk.epoch, disk.has_voted, disk.mark) = (promises.epoch.max(disk.floor.0).max(1), true, promises.mark);
    process.role = Role::Follower;
}
