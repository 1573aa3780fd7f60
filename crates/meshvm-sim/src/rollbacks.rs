//! Classifies the rollbacks of an unrestricted run by reading every disk, those of stopped nodes included.
//!
//! A shard is rolled back if no disk has its last committed entry. If it then serves, either some disk has evidence of
//! the loss, which is a violation, or none has, and no protocol could tell the rollback from a power loss. Watermarks are
//! evidence if the peers of two voters have logged positions that those voters lack.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshvm_core::Node;
use meshvm_protocol::{Epoch, NodeId, ReplicaRecoveryState, ShardId};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::rollback_evidence::{find_contradiction, lacks_watermark};
use crate::simulation::Simulation;
use crate::violation::require;
use crate::{Fault, FaultKind, Mode, Scenario, Target, Violation};

type EntryId = (Epoch, u64);

#[derive(Default)]
pub(crate) struct Rollbacks {
    committed_entries: BTreeMap<ShardId, EntryId>,
    /// Of the shards that have not served since their rollback.
    lost_entries: BTreeMap<ShardId, EntryId>,
    /// For those shards, the voters that lack a watermark of a peer.
    old_voters: BTreeMap<ShardId, Vec<NodeId>>,
    serving_replicas: BTreeSet<(NodeId, ShardId)>,
    /// A shard has served after a rollback of which no disk had evidence.
    pub(crate) has_undetectable_rollback: bool,
    /// The operator has begun `cluster recover`.
    pub(crate) is_loss_accepted: bool,
}

impl Scenario {
    /// Begins the run with two disks that go back to one moment while a third node is down, which independent faults
    /// almost never do. The other nodes may be cut off when they restart, so that only the audit has their watermarks.
    pub(crate) fn add_paired_rollback(&mut self, random: &mut impl Rng) {
        let mut draw_duration = |milliseconds| Duration::from_millis(random.random_range(milliseconds));
        let copy_time = draw_duration(500..1500);
        let rollback_time = copy_time + draw_duration(1500..3500);
        let (downtime, isolation_time) = (draw_duration(1..300), draw_duration(1..2000));
        self.node_count = self.node_count.max(4);
        let mut nodes = Vec::from_iter((1..=self.node_count).map(NodeId));
        // Three consecutive nodes are the replicas of one shard.
        nodes.rotate_left(random.random_range(0..self.node_count.min(self.data_shard_count + 1)) as usize);
        nodes[..3].shuffle(random);

        // Launches are delayed by a random part of that time, since a transfer is evidence of another kind.
        let launch_delay = rollback_time.mul_f64(random.random_range(0.5..2.0));
        for job in &mut self.jobs {
            job.batches.iter_mut().for_each(|(time, _)| *time += launch_delay);
            job.ending.iter_mut().for_each(|(time, _)| *time += launch_delay);
        }
        self.faults.iter_mut().for_each(|fault| fault.time += rollback_time);
        self.heal_time += rollback_time + isolation_time;
        let mut add_fault = |time, node, kind, duration| {
            self.faults.push(Fault { time, target: Target::Node(node), kind, duration });
        };
        add_fault(copy_time, nodes[0], FaultKind::Crash, rollback_time - copy_time + downtime);
        for &node in &nodes[1..3] {
            // Every fault copies the disk, and a rollback selects one of the copies.
            add_fault(copy_time, node, FaultKind::Pause, Duration::ZERO);
            add_fault(rollback_time, node, FaultKind::RollBackDisk, downtime);
        }
        nodes[3..].iter().for_each(|&node| add_fault(rollback_time, node, FaultKind::Isolate, isolation_time));
    }
}

fn list_replicas(node: &Node) -> Vec<ReplicaRecoveryState> {
    node.get_recovery_state().expect("a copy of a disk is readable").replicas
}

/// Returns the last entry of each replica that its shard must keep. A learner's unapplied entries do not count: a leader
/// sends an entry before its own sync, so after a power loss a learner can have one that no voter has.
fn list_last_entries(id: NodeId, node: &Node) -> Vec<(ShardId, EntryId)> {
    let replicas = list_replicas(node).into_iter().zip(node.iter_configurations()).zip(node.iter_applied_entries());
    let entries = replicas.map(|((replica, (_, configuration)), (shard, applied, _))| {
        let is_learner = configuration.has_member(id) && !configuration.has_voter(id);
        (shard, if is_learner { applied } else { replica.last_entry })
    });
    entries.collect()
}

/// Of the latest configuration of `shard` that any disk has, unless it is in a move.
fn list_old_voters(shard: ShardId, copies: &BTreeMap<NodeId, Node>) -> Vec<NodeId> {
    let configurations = Vec::from_iter(copies.values().flat_map(Node::iter_configurations));
    let find_latest = |shard| {
        let configurations = configurations.iter().filter(|(other, _)| *other == shard);
        configurations.map(|(_, configuration)| configuration).max_by_key(|configuration| configuration.version)
    };
    let latest =
        BTreeMap::from_iter(configurations.iter().filter_map(|&(shard, _)| Some((shard, find_latest(shard)?))));
    let is_old = |voter: &NodeId| {
        let own_configurations = latest.values().filter(|configuration| configuration.has_voter(*voter));
        let mut peers = own_configurations.flat_map(|configuration| configuration.iter_voters());
        peers.any(|peer| copies.get(voter).zip(copies.get(&peer)).is_some_and(|(own, peer)| lacks_watermark(own, peer)))
    };
    let configuration = latest.get(&shard).filter(|configuration| configuration.joiner.is_none());
    configuration.into_iter().flat_map(|configuration| configuration.voters).filter(is_old).collect()
}

impl Simulation<'_> {
    fn is_classifying_rollbacks(&self) -> bool {
        self.scenario.mode == Mode::Unrestricted && !self.rollbacks.is_loss_accepted
    }

    fn open_disk_copies(&self) -> BTreeMap<NodeId, Node> {
        self.machines.iter().map(|(&id, machine)| (id, machine.open_disk_copy(self.scenario))).collect()
    }

    /// Call after a disk has lost data.
    pub(crate) fn find_lost_entries(&mut self) {
        if !self.is_classifying_rollbacks() {
            return;
        }
        let copies = self.open_disk_copies();
        let last_entries: Vec<_> = copies.iter().flat_map(|(&id, copy)| list_last_entries(id, copy)).collect();
        for (&shard, &entry) in &self.rollbacks.committed_entries {
            if last_entries.iter().any(|&(other, last_entry)| other == shard && last_entry >= entry) {
                continue;
            }
            self.rollbacks.lost_entries.entry(shard).or_insert(entry);
        }
        self.find_old_voters();
    }

    /// Call after a disk has lost data, synced or not. When a shard serves, its voters may have superseded the evidence.
    pub(crate) fn find_old_voters(&mut self) {
        if self.is_classifying_rollbacks() && !self.rollbacks.lost_entries.is_empty() {
            let (copies, shards) = (self.open_disk_copies(), self.rollbacks.lost_entries.keys());
            self.rollbacks.old_voters = shards.map(|&shard| (shard, list_old_voters(shard, &copies))).collect();
        }
    }

    /// Call after each step of `node`.
    pub(crate) fn check_serving_replicas(&mut self, node: NodeId) -> Result<(), Violation> {
        let Some(process) = self.machines[&node].get_node().filter(|_| self.is_classifying_rollbacks()) else {
            return Ok(());
        };
        for (shard, applied, is_serving) in process.iter_applied_entries() {
            if !is_serving {
                self.rollbacks.serving_replicas.remove(&(node, shard));
                continue;
            }
            if self.rollbacks.serving_replicas.insert((node, shard))
                && let Some(lost_entry) = self.rollbacks.lost_entries.remove(&shard)
            {
                self.context.get_scheduler().trace_event(format_args!("ROLLBACK of {lost_entry:?} in shard {shard}"));
                let evidence = self.find_evidence(node, shard, applied);
                require!(
                    evidence.is_none(),
                    RollbacksAreDetected,
                    "shard {shard} serves without {lost_entry:?}: {evidence:?}"
                );
                let old_voters = self.rollbacks.old_voters.remove(&shard).unwrap_or_default();
                require!(
                    old_voters.len() < 2,
                    RollbacksAreDetected,
                    "shard {shard} serves without {lost_entry:?}, although {old_voters:?} lack logged watermarks"
                );
                self.rollbacks.has_undetectable_rollback = true;
                self.rollbacks.committed_entries.remove(&shard);
            }
            let committed_entry = self.rollbacks.committed_entries.entry(shard).or_default();
            *committed_entry = applied.max(*committed_entry);
        }
        Ok(())
    }

    /// Entries that are not committed yet count too.
    fn find_evidence(&self, leader: NodeId, shard: ShardId, applied: EntryId) -> Option<(NodeId, String)> {
        let mut copies = self.open_disk_copies();
        for copy in copies.values_mut() {
            for replica in list_replicas(copy) {
                copy.apply_logged_entries(replica.shard, replica.last_entry.1).expect("logged entries can be applied");
            }
        }
        copies.iter().find_map(|(&id, copy)| {
            let replica = list_replicas(copy)
                .into_iter()
                .find(|replica| replica.shard == shard && replica.floor > applied && replica.floor.0 == applied.0);
            let contradiction = find_contradiction(&copies[&leader], shard, copy);
            Some((id, contradiction.or(replica.map(|replica| format!("the floor {:?}", replica.floor)))?))
        })
    }
}
