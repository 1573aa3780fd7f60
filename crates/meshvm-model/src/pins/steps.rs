//! The steps that the search tries, the faults, and the properties.

use stateright::{Model, Property};

use super::messages::Message;
use super::state::{
    Copies, Disk, Entry, FINAL_CONFIGURATION, History, LEARNER, Locks, Membership, Process, ProcessId, Role,
    collect_nodes,
};
use super::{
    DelayedPart, DiskSource, EPOCH_HAS_ONE_LEADER, NO_COMMIT_IS_LOST, NO_EPOCH_IS_REUSED, PinAction, PinCluster,
    PinDefect, PinFeature, PinModel, PinRequest,
};

const DEAD_NODE: u8 = 2;

/// Whether `process` is a replacement that has rejoined, and of which no other node knows any more.
fn is_forgotten(process: &Process, cluster: &PinCluster) -> bool {
    let mut peers = cluster.processes.iter().filter(|peer| peer.node != process.node);
    process.id.host > 0
        && !process.is_rejoining()
        && peers.all(|peer| peer.disk.table[usize::from(process.node)] < process.id)
}

impl PinModel {
    fn create_cluster(&self, leader: u8, leaving_voter: Option<u8>) -> PinCluster {
        let disk = Disk::create_initial();
        let processes = (0..LEARNER + u8::from(leaving_voter.is_some())).map(|node| {
            let leader_role = Role::Leader { voters: 0, has_committed: true, is_recorded: true };
            let role = if node == leader { leader_role } else { Role::Follower };
            Process::new(node, disk.table[0], disk, role, Copies::default())
        });
        PinCluster {
            processes: processes.collect(),
            delayed_messages: Vec::new(),
            membership: Membership { leaving_voter },
            budget: self.budget,
            history: History { led_epochs: 1 << disk.epoch, ..History::default() },
        }
    }

    fn is_enabled(&self, cluster: &PinCluster, request: PinRequest, process: &Process, peer: &Process) -> bool {
        let PinCluster { budget, membership, .. } = *cluster;
        match (request, process.role) {
            (PinRequest::Campaign, _) => {
                budget.election_count > 0 && !process.is_leader() && self.may_campaign(process, peer, membership)
            }
            (PinRequest::Vote, Role::Candidate { .. }) | (PinRequest::Append, Role::Leader { .. }) => {
                self.may_exchange_raft_messages(process, peer.node, request == PinRequest::Append)
                    && membership.list_members(process.disk.get_configuration()) & 1 << peer.node != 0
            }
            (PinRequest::Pin, _) => {
                let is_first = budget.pin_count == self.budget.pin_count && !self.has_feature(PinFeature::DeadNode);
                budget.pin_count > 0
                    && (!is_first || (process.node, peer.node) == (0, 1))
                    && self.may_pin(process, peer, membership)
            }
            (PinRequest::Release, _) => {
                budget.release_count > 0 && process.holder.is_some_and(|(holder, _)| holder == peer.node)
            }
            (PinRequest::Query, Role::Rejoining(round)) => round.senders[usize::from(peer.node)] != Some(peer.id),
            _ => false,
        }
    }

    fn list_disks(&self, cluster: &PinCluster, process: &Process) -> Vec<(DiskSource, Disk)> {
        use DiskSource::*;
        let Copies { first_pin, last_pin, before_last_write } = process.copies;
        let mut disks = vec![(Intact, process.disk), (Empty, Disk::default())];
        let copies = [Some(Disk::create_initial()), last_pin, first_pin, before_last_write];
        for (source, copy) in [Initial, LastPin, FirstPin, Uncertain].into_iter().zip(copies) {
            disks.extend(copy.filter(|copy| disks.iter().all(|(_, disk)| disk != copy)).map(|copy| (source, copy)));
        }
        if self.has_feature(PinFeature::DeadNode) {
            let pin_id = process.disk.pin_id;
            let holds_pin = |holder: &Process| holder.held_pins[usize::from(process.node)].id == pin_id;
            let is_held = pin_id.is_some() && cluster.processes.iter().any(holds_pin);
            disks.retain(|(_, disk)| is_held && disk.pin_id == pin_id && !cluster.has_rejoining_process());
        }
        disks
    }

    fn start_process(&self, cluster: &mut PinCluster, index: usize, source: DiskSource, host: u8) -> Option<Process> {
        let previous = &cluster.processes[index];
        let (_, disk) = self.list_disks(cluster, previous).into_iter().find(|&(other, _)| other == source)?;
        let list_ids = || cluster.processes.iter().filter(|other| other.node == previous.node).map(|other| other.id);
        // A blank disk takes its generation from the clock.
        let last_generation = match self.has_feature(PinFeature::ReusedGenerations) && disk.epoch > 0 {
            true => disk.table[usize::from(previous.node)].generation,
            false => list_ids().max()?.generation,
        };
        let boot_id = list_ids().map(|id| id.boot_id).max()? + 1;
        let mut copies = Copies { before_last_write: None, ..previous.copies };
        if !self.has_feature(PinFeature::ReturningDisks) && disk.pin_id != previous.disk.pin_id {
            let first_pin = copies.first_pin.filter(|_| disk.pin_id.is_some());
            (copies.first_pin, copies.last_pin) = (first_pin, first_pin);
        }
        let directory = match (host == previous.id.host, source) {
            (false, _) if self.has_defect(PinDefect::CloneHasSameLock) => previous.id.locks.directory,
            (true, DiskSource::Intact) => previous.id.locks.directory,
            _ if self.has_feature(PinFeature::MovingVolumes) => boot_id,
            _ => host,
        };
        let id =
            ProcessId { generation: last_generation + 1, boot_id, host, locks: Locks { machine: host, directory } };
        let process = Process::new(previous.node, id, disk, Role::Rejoining(Default::default()), copies);
        // The disk of one machine lacks what the node's other machine has promised.
        if source != DiskSource::Intact || list_ids().any(|other| other.host != host) {
            self.record_lost_disk(&mut cluster.history, &process);
        }
        cluster.budget.restart_count -= 1;
        Some(process)
    }

    fn record_lost_disk(&self, history: &mut History, process: &Process) {
        if self.has_feature(PinFeature::SingleLossIsSilent) && !history.has_had_two_lost_disks {
            history.lost_disks_by_host[usize::from(process.id.host)] |= 1 << process.node;
            let [first_nodes, second_nodes] = history.lost_disks_by_host;
            if (first_nodes | second_nodes).count_ones() >= 2 {
                (history.lost_disks_by_host, history.has_had_two_lost_disks) = ([0; 2], true);
            }
        }
    }

    /// Returns the response.
    fn deliver_message(&self, cluster: &mut PinCluster, message: &Message, recipient: usize) -> Option<Message> {
        self.handle_message(&mut cluster.processes[recipient], message, cluster.membership, &mut cluster.history)
    }

    fn deliver_with_response(&self, cluster: &mut PinCluster, message: &Message, recipient: usize) -> Option<()> {
        let response = self.deliver_message(cluster, message, recipient)?;
        let is_sender = |process: &Process| (process.node, process.id) == (message.sender_node, message.sender);
        self.deliver_message(cluster, &response, cluster.processes.iter().position(is_sender)?);
        Some(())
    }

    fn append_entry(&self, cluster: &mut PinCluster, leader: usize, serial: Option<u8>) {
        let process = &mut cluster.processes[leader];
        process.disk.log.push(Entry { epoch: process.disk.epoch, serial });
        if let Role::Leader { voters, .. } = &mut process.role {
            *voters = 0;
        }
        self.drop_pins_without_quorum(process, cluster.membership);
    }

    /// The audit cannot detect every loss. This one does, so that the search shows that every loss is marked.
    fn confirm_mark(&self, cluster: &mut PinCluster, leader: usize, voter: usize) -> Option<()> {
        let PinCluster { processes, history, membership, .. } = cluster;
        let voter = processes[voter];
        let process = &mut processes[leader];
        let (disk, last_epoch) = (process.disk, history.get_last_epoch());
        let has_quorum = self.are_connected(process, &voter)
            && membership.is_quorum(collect_nodes([process.node, voter.node]), disk.get_configuration())
            && (voter.disk.epoch, voter.disk.log) == (disk.epoch, disk.log)
            && voter.disk.mark.generation <= disk.mark.generation;
        let Role::Leader { is_recorded, .. } = &mut process.role else { return None };
        let is_latest = disk.epoch > last_epoch || (disk.epoch == last_epoch && *is_recorded);
        let has_lost_nothing = is_latest && disk.log.starts_with(&history.committed) && !history.has_lost_admission;
        let is_silent = self.has_feature(PinFeature::SingleLossIsSilent) && !history.has_had_two_lost_disks;
        (has_quorum && (has_lost_nothing || is_silent)).then_some(())?;
        history.has_second_leader |= !*is_recorded && history.led_epochs & 1 << disk.epoch != 0;
        (*is_recorded, process.disk.mark.confirmed_generation) = (true, disk.mark.generation);
        history.led_epochs |= 1 << disk.epoch;
        if disk.mark.operator_generation > disk.mark.confirmed_generation && !is_silent {
            let displaced_nodes = disk.mark.displaced_nodes_by_host;
            processes.retain(|process| displaced_nodes[usize::from(process.id.host)] & 1 << process.node == 0);
        }
        Some(())
    }

    /// Rule 10. A replaced machine stays off, and any other starts again.
    fn force_release(&self, cluster: &mut PinCluster, index: usize) -> Option<()> {
        let owner = &mut cluster.processes[index];
        let (node, locks) = owner.disk.holder.take()?;
        (owner.holder, owner.disk.pin_id) = (None, None);
        cluster.budget.release_count -= 1;
        let holder = cluster.processes.iter().position(|process| (process.node, process.id.locks) == (node, locks));
        match holder.filter(|_| !self.has_defect(PinDefect::OperatorFreesBesideRunningHolder)) {
            Some(holder)
                if cluster.processes[holder].id.host == 0
                    && cluster.processes.iter().filter(|process| process.node == node).count() > 1 =>
            {
                cluster.processes.remove(holder);
            }
            Some(holder) => {
                cluster.budget.restart_count += 1;
                self.apply_action(cluster, PinAction::Restart(holder, DiskSource::Intact))?;
            }
            None => {}
        }
        Some(())
    }

    fn apply_action(&self, cluster: &mut PinCluster, action: PinAction) -> Option<()> {
        match action {
            PinAction::Exchange(request, sender, recipient) => {
                let message = self.create_request(cluster, request, sender, recipient)?;
                self.deliver_with_response(cluster, &message, recipient);
            }
            PinAction::Delay(part, request, sender, recipient) => {
                let mut message = self.create_request(cluster, request, sender, recipient)?;
                if part == DelayedPart::Response {
                    message = self.deliver_message(cluster, &message, recipient)?;
                }
                cluster.delayed_messages.push(message);
                cluster.budget.delayed_message_count -= 1;
            }
            PinAction::Deliver { message, process } => {
                let message = cluster.delayed_messages[message];
                self.deliver_with_response(cluster, &message, process);
            }
            PinAction::Propose(leader) => {
                cluster.budget.entry_count -= 1;
                self.append_entry(cluster, leader, Some(cluster.budget.entry_count));
            }
            PinAction::AdvanceMove(leader) => self.append_entry(cluster, leader, None),
            PinAction::Confirm(leader, voter) => self.confirm_mark(cluster, leader, voter)?,
            PinAction::Restart(index, source) => {
                let host = cluster.processes[index].id.host;
                cluster.processes[index] = self.start_process(cluster, index, source, host)?;
            }
            PinAction::Replace(index, source) => {
                let process = self.start_process(cluster, index, source, 1)?;
                cluster.processes.push(process);
            }
            PinAction::MoveVolume(index, source) => {
                let mut process = self.start_process(cluster, index, DiskSource::Intact, 1)?;
                process.id.locks.directory = cluster.processes[index].id.locks.directory;
                cluster.processes.push(process);
                cluster.budget.restart_count += 1;
                cluster.processes[index] = self.start_process(cluster, index, source, 0)?;
            }
            PinAction::ForceRelease(index) => self.force_release(cluster, index)?,
            PinAction::TakeOver(index, peer) => {
                let Process { node, id, disk, copies, .. } = cluster.processes[index];
                let generation = cluster.processes[peer].disk.table[usize::from(node)].generation + 1;
                let role = Role::Rejoining(Default::default());
                cluster.processes[index] = Process::new(node, ProcessId { generation, ..id }, disk, role, copies);
                cluster.budget.restart_count -= 1;
                self.record_lost_disk(&mut cluster.history, &cluster.processes[index]);
            }
        }
        Some(())
    }

    fn list_own_actions(&self, cluster: &PinCluster, index: usize, actions: &mut Vec<PinAction>) {
        let (process, budget) = (&cluster.processes[index], cluster.budget);
        if let Role::Leader { has_committed, .. } = process.role
            && !process.disk.mark.is_unconfirmed()
        {
            actions.extend((budget.entry_count > 0).then_some(PinAction::Propose(index)));
            let configuration = process.disk.get_configuration();
            let may_advance = cluster.membership.leaving_voter.is_some()
                && has_committed
                && configuration == process.disk.committed_configuration
                && configuration < FINAL_CONFIGURATION
                && cluster.membership.is_voter(process.node, configuration + 1);
            actions.extend(may_advance.then_some(PinAction::AdvanceMove(index)));
        }
        if budget.restart_count > 0 {
            let may_replace =
                self.has_feature(PinFeature::Replacement) && cluster.processes.iter().all(|other| other.id.host == 0);
            for (source, _) in self.list_disks(cluster, process) {
                actions.push(PinAction::Restart(index, source));
                actions.extend(may_replace.then_some(PinAction::Replace(index, source)));
                let may_move =
                    may_replace && source != DiskSource::Intact && self.has_feature(PinFeature::MovingVolumes);
                actions.extend(may_move.then_some(PinAction::MoveVolume(index, source)));
            }
        }
        if self.has_feature(PinFeature::ForcedRelease) && budget.release_count > 0 && process.disk.holder.is_some() {
            actions.push(PinAction::ForceRelease(index));
        }
        let messages = cluster.delayed_messages.iter().enumerate();
        let messages = messages.filter(|(_, message)| message.recipient_node == process.node);
        actions.extend(messages.map(|(message, _)| PinAction::Deliver { message, process: index }));
    }

    fn list_pair_actions(&self, cluster: &PinCluster, sender: usize, recipient: usize, actions: &mut Vec<PinAction>) {
        use PinRequest::*;
        let (process, peer) = (&cluster.processes[sender], &cluster.processes[recipient]);
        for request in [Campaign, Vote, Append, Pin, Release, Query] {
            if self.is_enabled(cluster, request, process, peer) {
                actions.push(PinAction::Exchange(request, sender, recipient));
                if cluster.budget.delayed_message_count > 0 {
                    let parts = [DelayedPart::Request, DelayedPart::Response];
                    actions.extend(parts.map(|part| PinAction::Delay(part, request, sender, recipient)));
                }
            }
        }
        if process.is_leader() && process.disk.mark.is_unconfirmed() {
            actions.push(PinAction::Confirm(sender, recipient));
        }
        let admitted = peer.disk.table[usize::from(process.node)];
        let is_refused = admitted != process.id && admitted.generation >= process.id.generation;
        if is_refused && cluster.budget.restart_count > 0 && self.has_feature(PinFeature::ReusedGenerations) {
            actions.push(PinAction::TakeOver(sender, recipient));
        }
    }

    fn keeps_commits(&self, cluster: &PinCluster) -> bool {
        let committed = &cluster.history.committed;
        // A leader of an earlier epoch is a zombie.
        let leaders = cluster.processes.iter().filter(|process| {
            process.is_leader()
                && !process.disk.mark.is_unconfirmed()
                && committed.last().is_some_and(|entry| entry.epoch <= process.disk.epoch)
        });
        let mut leaders = leaders.chain(self.iter_possible_elections(cluster).map(|(candidate, _)| candidate));
        !cluster.history.has_contradiction && leaders.all(|leader| leader.disk.log.starts_with(committed))
    }

    /// Whether a process that has rejoined through a pin satisfies `condition`, or the search lacks `feature`.
    fn has_successor(&self, cluster: &PinCluster, feature: PinFeature, condition: impl Fn(&Process) -> bool) -> bool {
        let mut successors = cluster.processes.iter().filter(|process| process.has_inherited_pin());
        !self.has_feature(feature) || successors.any(condition)
    }
}

impl Model for PinModel {
    type State = PinCluster;
    type Action = PinAction;

    fn init_states(&self) -> Vec<PinCluster> {
        let leaving_voters: Vec<_> =
            if self.has_feature(PinFeature::Move) { (0..LEARNER).map(Some).collect() } else { vec![None] };
        let create_clusters = |leader| leaving_voters.iter().map(move |&voter| self.create_cluster(leader, voter));
        (0..LEARNER).flat_map(create_clusters).collect()
    }

    fn actions(&self, cluster: &PinCluster, actions: &mut Vec<PinAction>) {
        let is_dead = |process: &Process| process.node == DEAD_NODE && self.has_feature(PinFeature::DeadNode);
        let list_processes = || cluster.processes.iter().enumerate().filter(|(_, process)| !is_dead(process));
        for (index, process) in list_processes() {
            self.list_own_actions(cluster, index, actions);
            for (peer, _) in list_processes().filter(|(_, peer)| peer.node != process.node) {
                self.list_pair_actions(cluster, index, peer, actions);
            }
        }
    }

    fn next_state(&self, previous: &PinCluster, action: PinAction) -> Option<PinCluster> {
        let mut cluster = previous.clone();
        self.apply_action(&mut cluster, action)?;
        for (process, old) in cluster.processes.iter_mut().zip(&previous.processes) {
            let has_written = (process.node, process.id) == (old.node, old.id) && process.disk != old.disk;
            if has_written && self.has_feature(PinFeature::UncertainDisks) {
                process.copies.before_last_write = Some(old.disk);
            }
            if !process.is_rejoining() && process.disk.floor == (0, 0) && !process.disk.mark.is_unconfirmed() {
                cluster.history.lost_disks_by_host[usize::from(process.id.host)] &= !(1 << process.node);
            }
        }
        cluster.history.has_lost_admission |= cluster.processes.iter().any(|process| is_forgotten(process, &cluster));
        cluster.history.has_used_pin |= cluster.processes.iter().any(Process::has_inherited_pin);
        if cluster.budget.restart_count == 0 {
            cluster.processes.iter_mut().for_each(|process| process.copies = Copies::default());
        }
        (cluster != *previous).then_some(cluster)
    }

    /// Until a rejoin uses one, pins only disable steps. So the search skips the states from which no rejoin can.
    fn within_boundary(&self, cluster: &PinCluster) -> bool {
        let mut pins = cluster.processes.iter().flat_map(|holder| holder.held_pins).filter_map(|pin| pin.id);
        let may_use_pin =
            |id| cluster.processes.iter().any(|process| process.is_rejoining() && process.disk.pin_id == id);
        cluster.history.has_used_pin
            || cluster.budget.restart_count > 0
            || pins.any(|id| may_use_pin(Some(id)))
            || cluster.delayed_messages.iter().any(Message::may_provide_pin)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_COMMIT_IS_LOST, Self::keeps_commits),
            Property::always(NO_EPOCH_IS_REUSED, |model: &Self, cluster: &PinCluster| {
                let last_epoch = cluster.history.get_last_epoch();
                model.iter_possible_elections(cluster).all(|(process, voter)| process.choose_epoch(voter) > last_epoch)
            }),
            Property::always(EPOCH_HAS_ONE_LEADER, |_, cluster: &PinCluster| !cluster.history.has_second_leader),
            Property::sometimes(
                "a disk that lacks a commit rejoins through a pin",
                |model: &Self, cluster: &PinCluster| {
                    let lacks_commit = |process: &Process| {
                        process.has_inherited_pin() && process.disk.log.len() < cluster.history.committed.len()
                    };
                    model.budget.entry_count == 0 || cluster.processes.iter().any(lacks_commit)
                },
            ),
            Property::sometimes(
                "a process rejoins through a pin in a joint configuration",
                |model: &Self, cluster: &PinCluster| {
                    model.has_successor(cluster, PinFeature::Move, |process| process.disk.get_configuration() == 1)
                },
            ),
            Property::sometimes(
                "a process rejoins through a pin beside a replacement",
                |model: &Self, cluster: &PinCluster| {
                    let has_replacement = cluster.processes.iter().any(|process| process.id.host > 0);
                    model.has_successor(cluster, PinFeature::Replacement, |_| has_replacement)
                },
            ),
            Property::sometimes(
                "a rejoin through a pin has overlapped with another",
                |model: &Self, cluster: &PinCluster| {
                    model.has_successor(cluster, PinFeature::Overlap, |process| process.disk.mark.is_unconfirmed())
                },
            ),
            Property::sometimes(
                "a process rejoins through a pin after a takeover",
                |model: &Self, cluster: &PinCluster| {
                    // A takeover is the only restart that keeps the boot id.
                    let restart_count = model.budget.restart_count - cluster.budget.restart_count;
                    model.has_successor(cluster, PinFeature::ReusedGenerations, |process| {
                        let mut others = cluster.processes.iter().filter(|other| other.node != process.node);
                        process.id.boot_id < restart_count && others.all(|other| other.id.boot_id == 0)
                    })
                },
            ),
            Property::sometimes("a process has released an inherited pin", |model: &Self, cluster: &PinCluster| {
                let is_released = |process: &Process| {
                    let is_owner = |holder: &Process| {
                        let held_pin = holder.held_pins[usize::from(process.node)];
                        (held_pin.version, held_pin.id) == ((process.id, 0), None)
                    };
                    !process.is_rejoining() && process.holder.is_none() && cluster.processes.iter().any(is_owner)
                };
                model.budget.release_count == 0
                    || (cluster.budget.release_count < model.budget.release_count
                        && cluster.processes.iter().any(is_released))
            }),
        ]
    }
}
