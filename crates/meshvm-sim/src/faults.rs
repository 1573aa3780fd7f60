//! The faults of a scenario, and their injection.

use std::time::Duration;

use meshvm_protocol::{AcceptanceOptions, AuditState, DiskAcceptance, NodeId, Request, ShardId};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::disk::{DiskImage, LogDamage};
use crate::machine::Machine;
use crate::scheduler::Event;
use crate::simulation::Simulation;
use crate::{Mode, NetworkConditions};

const OUTAGE_RENEWAL_INTERVAL: Duration = Duration::from_millis(700);
const OPERATOR_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Which faults may begin.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    Faulty,
    Healed,
    /// The scenario's outage is in effect.
    Outage,
    Finished,
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub time: Duration,
    pub target: Target,
    pub kind: FaultKind,
    /// How long the node is down, paused, stalled or cut off, or how far its clock jumps.
    pub duration: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Node(NodeId),
    AllNodes,
    /// The founding replicas of a shard.
    Replicas(ShardId),
    /// All nodes in the failure domain of this one.
    DomainOf(NodeId),
    /// The leaving and the joining voter of the next move that has four voters.
    MovingVoters,
    /// The sender of a message of the custody protocol, after skipping this many from the time of the fault.
    TransferSender {
        skipped_count: u32,
    },
    /// The recipient of that message, around its arrival.
    TransferRecipient {
        skipped_count: u32,
    },
    /// The source of the next message with this `PeerMessage::kind`.
    SenderOf {
        kind: &'static str,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// A power loss, which is also what a failed write or sync amounts to.
    Crash,
    Pause,
    Isolate,
    CutInbound,
    CutOutbound,
    /// Cuts each link from and to the node with probability one half.
    CutSomeLinks,
    /// Cuts the link to one peer, in that direction. Seeds select it only as an outage.
    CutLinkTo(NodeId),
    /// Cuts the links to and from all nodes in the failure domain of this one.
    CutDomainOf(NodeId),
    StallDisk,
    /// Each sync of the log takes this much longer.
    SlowDisk(Duration),
    /// The process runs only for the last `THROTTLED_RUN_DURATION` of each period of this length.
    ThrottleCpu(Duration),
    /// Other files leave this many sixteenths of the disk's reserve free. The node's own files then take and free space.
    FullDisk(u32),
    /// One of the next reads of the log or the store fails.
    FailRead,
    /// One of the next reads of a record file has a flipped bit. The node may stop, and then starts from its intact files,
    /// since `WipeDisk` stands for the rebuild of a real node. Seeds select it in place of some failed reads.
    DamageRecordRead,
    JumpClock,
    WipeDisk,
    /// Replaces the disk with a copy from an earlier fault.
    RollBackDisk,
    /// Loses a suffix of the synced log.
    CorruptLog,
    /// A power loss, and damage to the last group commit, which leaves an uncertain tail. Seeds select it in place of some crashes.
    DamageLastGroup,
    /// Starts the node on another machine, with an empty disk or a copy, while its process keeps running.
    ReplaceMachine {
        is_copy: bool,
    },
}

impl FaultKind {
    pub const ALL: [Self; 12] = [
        Self::Crash,
        Self::Pause,
        Self::Isolate,
        Self::CutInbound,
        Self::CutOutbound,
        Self::CutSomeLinks,
        Self::StallDisk,
        Self::FailRead,
        Self::JumpClock,
        Self::WipeDisk,
        Self::RollBackDisk,
        Self::CorruptLog,
    ];

    /// Omits the parameters that seeds draw.
    fn get_name(self) -> String {
        match self {
            Self::CutDomainOf(_) => "CutDomainOf".to_owned(),
            Self::SlowDisk(_) => "SlowDisk".to_owned(),
            Self::FullDisk(_) => "FullDisk".to_owned(),
            Self::ThrottleCpu(_) => "ThrottleCpu".to_owned(),
            _ => format!("{self:?}"),
        }
    }

    pub(crate) fn loses_synced_data(self) -> bool {
        matches!(
            self,
            Self::WipeDisk
                | Self::RollBackDisk
                | Self::CorruptLog
                | Self::DamageLastGroup
                | Self::ReplaceMachine { .. }
        )
    }
}

impl Simulation<'_> {
    pub(crate) fn begin_fault(&mut self, fault: Fault) {
        match fault.target {
            _ if self.phase != Phase::Faulty => {}
            Target::Node(node) if !self.machines.contains_key(&node) => {}
            Target::Node(node) => self.inject_fault(node, fault.kind, fault.duration),
            Target::AllNodes => {
                for node in self.list_nodes() {
                    let duration = fault.duration + self.context.get_scheduler().draw_duration(fault.duration);
                    self.inject_fault(node, fault.kind, duration);
                }
            }
            Target::DomainOf(node) => {
                self.count_event("domain faults");
                for node in self.list_domain(node) {
                    self.inject_fault(node, fault.kind, fault.duration);
                }
            }
            Target::Replicas(shard) => {
                for &node in self.context.map.get_replicas(shard).iter() {
                    self.inject_fault(node, fault.kind, fault.duration);
                }
            }
            Target::TransferSender { .. }
            | Target::TransferRecipient { .. }
            | Target::MovingVoters
            | Target::SenderOf { .. } => self.armed_faults.push(fault),
        }
    }

    /// Returns the machines in the failure domain of `node`, by the latest map.
    fn list_domain(&self, node: NodeId) -> Vec<NodeId> {
        let domains = self.context.latest_map.borrow().group_members_by_domain();
        let domain = domains.into_iter().find(|nodes| nodes.contains(&node)).unwrap_or_default();
        domain.into_iter().filter(|node| self.machines.contains_key(node)).collect()
    }

    /// Counts a message of the custody protocol towards the faults that wait for one.
    pub(crate) fn trigger_faults(&mut self, sender: NodeId, recipient: NodeId, message: &meshvm_core::PeerMessage) {
        let mut scheduler = self.context.get_scheduler();
        let commit_duration = self.scenario.network.latency_max + self.scenario.sync_duration_max;
        self.armed_faults.retain_mut(|fault| {
            let (node, delay_max, skipped_count) = match &mut fault.target {
                Target::TransferSender { skipped_count } => (sender, commit_duration / 4, skipped_count),
                Target::TransferRecipient { skipped_count } => (recipient, commit_duration * 2, skipped_count),
                Target::SenderOf { kind } if *kind == message.kind() => {
                    (message.get_source().unwrap_or(sender), commit_duration / 4, &mut 0)
                }
                Target::MovingVoters | Target::SenderOf { .. } => return true,
                Target::Node(_) | Target::AllNodes | Target::Replicas(_) | Target::DomainOf(_) => {
                    unreachable!("{fault:?} waits for no message")
                }
            };
            if let Some(count) = skipped_count.checked_sub(1) {
                *skipped_count = count;
                return true;
            }
            let delay = scheduler.draw_duration(delay_max);
            scheduler.schedule_event(delay, Event::Inject { node, kind: fault.kind, duration: fault.duration });
            false
        });
    }

    pub(crate) fn inject_fault(&mut self, node: NodeId, mut kind: FaultKind, duration: Duration) {
        if kind.loses_synced_data() && !self.may_lose_disk(node, kind) {
            kind = FaultKind::Crash;
        }
        self.count_event(&format!(
            "{} {}",
            if self.phase == Phase::Outage { "outage" } else { "fault" },
            kind.get_name()
        ));
        if matches!(kind, FaultKind::ReplaceMachine { .. }) {
            self.detach_machine(node, duration);
            self.crash_node(node, Duration::ZERO);
        } else if kind == FaultKind::Crash || kind.loses_synced_data() {
            self.crash_node(node, duration);
        }
        let peers: Vec<_> = self.list_nodes().filter(|&peer| peer != node).collect();
        let cut_peers = if let FaultKind::CutDomainOf(peer) = kind { self.list_domain(peer) } else { Vec::new() };
        let scheduler = &mut *self.context.get_scheduler();
        scheduler.trace_event(format_args!("FAULT {kind:?} of node {node} for {duration:?}"));
        let until = scheduler.now + duration;
        let machine = self.machines.get_mut(&node).expect("the node exists");
        machine.last_status.take_if(|_| kind.loses_synced_data());
        if kind.loses_synced_data() {
            (machine.has_lost_data, machine.synced_map_version) = (true, 0);
            machine.has_new_directory |= matches!(kind, FaultKind::WipeDisk | FaultKind::RollBackDisk);
        }
        let mut disk = machine.disk.0.borrow_mut();
        let mut backup = disk.image.clone();
        backup.lose_power(&mut scheduler.random);
        match kind {
            FaultKind::Crash | FaultKind::ReplaceMachine { is_copy: true } => {}
            FaultKind::CutLinkTo(peer) => self.partitions.cut_link(node, peer, until),
            FaultKind::CutDomainOf(_) => {
                for (sender, recipient) in cut_peers.into_iter().flat_map(|peer| [(node, peer), (peer, node)]) {
                    self.partitions.cut_link(sender, recipient, until);
                }
            }
            FaultKind::SlowDisk(delay) => machine.sync_delay = (delay, until),
            FaultKind::ThrottleCpu(period) => machine.throttle_period = (period, until),
            FaultKind::FullDisk(sixteenth_count) => {
                self.filled_nodes.insert(node);
                let free_bytes = self.scenario.disk_reserve_bytes.unwrap_or(0) / 16 * u64::from(sixteenth_count);
                machine.disk_capacity = (disk.image.measure_bytes() + free_bytes, until);
            }
            FaultKind::Pause => machine.paused_until = until,
            FaultKind::StallDisk => machine.disk_stalled_until = until,
            FaultKind::FailRead => disk.reads.lock().reads_until_error = Some(scheduler.random.random_range(0..8)),
            FaultKind::DamageRecordRead => {
                let bit_index = scheduler.random.random::<u32>() as usize;
                disk.reads.lock().pending_damage = Some((scheduler.random.random_range(0..8), bit_index));
            }
            FaultKind::JumpClock => {
                machine.clock_offset += duration * *[1, 10, 5000].choose(&mut scheduler.random).unwrap()
            }
            FaultKind::WipeDisk | FaultKind::ReplaceMachine { is_copy: false } => disk.image = DiskImage::default(),
            FaultKind::RollBackDisk => {
                disk.image = machine.backups.choose(&mut scheduler.random).cloned().unwrap_or_default();
            }
            FaultKind::CorruptLog => machine.log_damage = Some(LogDamage::LostSuffix),
            FaultKind::DamageLastGroup => machine.log_damage = machine.log_damage.or(Some(LogDamage::LastGroup)),
            FaultKind::Isolate | FaultKind::CutInbound | FaultKind::CutOutbound | FaultKind::CutSomeLinks => {
                for (sender, recipient) in peers.iter().flat_map(|&peer| [(node, peer), (peer, node)]) {
                    let is_cut = match kind {
                        FaultKind::CutInbound => recipient == node,
                        FaultKind::CutOutbound => sender == node,
                        FaultKind::CutSomeLinks => scheduler.random.random(),
                        _ => true,
                    };
                    if is_cut {
                        self.partitions.cut_link(sender, recipient, until);
                    }
                }
            }
        }
        machine.backups.push(backup);
        drop(disk);
        if kind.loses_synced_data() {
            self.find_lost_entries();
        }
    }

    /// Within the promise, a disk is lost only once the other nodes have recovered from their last start. (A node that
    /// has just started cannot tell that its own disk is current, so until then the loss counts as a second one.)
    fn may_lose_disk(&mut self, node: NodeId, kind: FaultKind) -> bool {
        let list_others = || self.list_nodes().filter(|&other| other != node);
        let is_only_loss = list_others().all(|other| self.has_recovered(other));
        let is_allowed = match self.scenario.mode {
            // This also meets restarts of new voters, which the map does not list yet.
            Mode::WithinPromise => list_others().all(|other| self.machines[&other].has_recovered(|_| false)),
            Mode::BeyondPromise => kind == FaultKind::WipeDisk,
            Mode::Unrestricted => true,
        };
        self.has_exceeded_promise |= is_allowed && !is_only_loss;
        is_allowed
    }

    /// A replica counts from the moment that any log makes it a voter.
    fn has_recovered(&self, node: NodeId) -> bool {
        self.machines[&node].has_recovered(|shard| {
            let mut configurations = self.machines.values().flat_map(Machine::list_configurations);
            configurations.any(|(other, configuration)| other == shard && configuration.has_voter(node))
        })
    }

    /// Whether each voter has its replica. One that has lost its disk creates that only once its map lists the shard.
    fn has_every_replica(&self) -> bool {
        let mut configurations = Vec::from_iter(self.machines.values().flat_map(Machine::list_configurations));
        configurations.sort_by_key(|(shard, configuration)| (*shard, std::cmp::Reverse(configuration.version)));
        configurations.dedup_by_key(|(shard, _)| *shard);
        self.machines.iter().all(|(&node, machine)| {
            let replicas = machine.get_status().map(|status| status.replicas).unwrap_or_default();
            let has_replica = |shard| replicas.iter().any(|replica| replica.shard == shard);
            configurations.iter().all(|(shard, configuration)| !configuration.has_voter(node) || has_replica(*shard))
        })
    }

    /// Call before `node` starts.
    pub(crate) fn observe_restart(&mut self, node: NodeId) {
        // Until the new machine has taken over, the loss of the old one's disk is still to come.
        let replaced_node = self.replacement.as_ref().map(|replacement| replacement.node);
        self.has_exceeded_promise |= replaced_node.is_some_and(|other| other != node && !self.has_recovered(other));
        let has_lost_data = |node| self.machines[&node].has_lost_data;
        let mut recovering_nodes = self.list_nodes().filter(|&other| other != node && !self.has_recovered(other));
        self.has_restart_during_loss |= recovering_nodes.any(|other| has_lost_data(other) || has_lost_data(node));
    }

    /// The operator accepts only disks that are current, and never has to after a single failure.
    /// It also releases the pins whose holder has been replaced or removed, since those machines are off.
    pub(crate) fn accept_disks(&mut self) {
        let scheduler = &mut *self.context.get_scheduler();
        scheduler.schedule_event(OPERATOR_POLL_INTERVAL, Event::AcceptDisks);
        let may_accept_disks =
            self.has_restart_during_loss && !(self.scenario.mode == Mode::Unrestricted && self.has_exceeded_promise);
        // Two disks that were lost in turn need `--force`. With fewer, a shard that asks for it has raised a false alarm.
        let is_forced = self.machines.values().filter(|machine| machine.has_lost_data).count() >= 2;
        let removed_nodes = (1..=self.context.latest_map.borrow().last_node.0)
            .map(NodeId)
            .filter(|node| !self.machines.contains_key(node));
        let options = AcceptanceOptions { is_forced, absent_nodes: removed_nodes.collect(), ..Default::default() };
        for machine in self.machines.values_mut() {
            let Some(mut state) = machine.get_node().and_then(|node| node.get_recovery_state().ok()) else { continue };
            // `--force` must not end the wait for other shards.
            for replica in &mut state.replicas {
                replica.audit.take_if(|audit| !may_accept_disks || matches!(audit, AuditState::AwaitingShards { .. }));
                replica.awaited_nodes.clear();
            }
            if let Some(acceptance) = DiskAcceptance::select_shards(&state, &options) {
                let (call_id, _) = scheduler.open_call(Duration::ZERO);
                machine.enqueue_request(scheduler, call_id, Request::AcceptDisks(acceptance));
            }
        }
    }

    pub(crate) fn renew_outage(&mut self) {
        let Some((node, kind)) = self.scenario.outage.filter(|_| self.phase != Phase::Finished) else { return };
        if self.phase == Phase::Outage
            || (self.machines.iter().all(|(&node, machine)| machine.is_running() && self.has_recovered(node))
                && self.has_every_replica()
                && !self.machines.values().any(Machine::has_pin))
        {
            (self.phase, self.has_had_outage) = (Phase::Outage, true);
            self.inject_fault(node, kind, 2 * OUTAGE_RENEWAL_INTERVAL);
        }
        self.context.get_scheduler().schedule_event(OUTAGE_RENEWAL_INTERVAL, Event::RenewOutage);
    }

    /// Ends every fault. Messages with a long delay still arrive.
    pub(crate) fn heal_faults(&mut self) {
        self.phase = Phase::Healed;
        (self.partitions, self.replacement) = Default::default();
        self.context.network.set(NetworkConditions::RELIABLE);
        let mut scheduler = self.context.get_scheduler();
        scheduler.trace_event(format_args!("HEAL"));
        scheduler.schedule_event(Duration::ZERO, Event::RenewOutage);
        scheduler.schedule_event(OPERATOR_POLL_INTERVAL, Event::AcceptDisks);
        for (&node, machine) in &mut self.machines {
            machine.disk.0.borrow().reads.lock().reads_until_error = None;
            machine.disk.0.borrow().reads.lock().pending_damage = None;
            (machine.sync_delay, machine.throttle_period, machine.disk_capacity) = Default::default();
            scheduler.schedule_event(Duration::ZERO, Event::Start(node));
        }
    }
}
