//! Classifies the rollbacks of an unrestricted run by reading every disk, those of stopped nodes included.
//!
//! A shard is rolled back if no disk has its last committed entry. If it then serves, either some disk has evidence of
//! the loss, which is a violation, or none has, and no protocol could tell the rollback from a power loss. Watermarks are
//! evidence if the peers of two voters have logged positions that those voters lack. A shard that serves beside stalled ones may
//! ignore the entries and the evidence of one node, if all of them wait for that node alone, and the cluster has five or more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshvm_core::Node;
use meshvm_protocol::{Epoch, NodeId, REPLICA_COUNT, ReplicaRecoveryState, ShardId};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::simulation::Simulation;
use crate::violation::require;
use crate::{Fault, FaultKind, Mode, Scenario, Target, Violation};

type EntryId = (Epoch, u64);

#[derive(Default)]
pub(crate) struct Rollbacks {
    committed_entries: BTreeMap<ShardId, EntryId>,
    /// Of the shards that have not served since their rollback.
    lost_entries: BTreeMap<ShardId, EntryId>,
    /// The last committed entry of each shard at its last loss of data, and the nodes that have kept it.
    entry_holders: BTreeMap<ShardId, (EntryId, BTreeSet<NodeId>)>,
    /// For the shards with fewer than two of those, each voter with a peer whose watermark it lacks.
    old_voters: BTreeMap<ShardId, Vec<(NodeId, NodeId)>>,
    /// By shard, the nodes without which one of its replicas has last answered audits.
    awaited_nodes: BTreeMap<ShardId, Vec<NodeId>>,
    serving_replicas: BTreeSet<(NodeId, ShardId)>,
    /// A shard has served after a rollback of which no disk had evidence.
    pub(crate) has_undetectable_rollback: bool,
    /// The operator has begun `cluster recover`.
    pub(crate) is_loss_accepted: bool,
}

impl Rollbacks {
    /// Returns the node that the replicas of `stalled_shards` have waited for, unless there are several.
    fn find_missing_node(&self, stalled_shards: &[ShardId]) -> Option<NodeId> {
        let awaited_nodes = stalled_shards.iter().filter_map(|shard| self.awaited_nodes.get(shard));
        let awaited_nodes = BTreeSet::from_iter(awaited_nodes.flatten().copied());
        awaited_nodes.first().copied().filter(|_| awaited_nodes.len() == 1)
    }

    /// Returns the committed entry that `shard`, which begins to serve, has lost or has only on `missing_node`.
    fn take_lost_entry(&mut self, shard: ShardId, missing_node: Option<NodeId>) -> Option<EntryId> {
        let missing_entry = self.entry_holders.remove(&shard).filter(|(entry, holders)| {
            self.committed_entries.get(&shard) == Some(entry)
                && missing_node.is_some_and(|node| holders.iter().all(|&holder| holder == node))
        });
        self.lost_entries.remove(&shard).or(missing_entry.map(|(entry, _)| entry))
    }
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
fn list_old_voters(shard: ShardId, copies: &BTreeMap<NodeId, Node>) -> Vec<(NodeId, NodeId)> {
    let configurations = Vec::from_iter(copies.values().flat_map(Node::iter_configurations));
    let find_latest = |shard| {
        let configurations = configurations.iter().filter(|(other, _)| *other == shard);
        configurations.map(|(_, configuration)| configuration).max_by_key(|configuration| configuration.version)
    };
    let latest =
        BTreeMap::from_iter(configurations.iter().filter_map(|&(shard, _)| Some((shard, find_latest(shard)?))));
    let pair_with_peers = |voter: NodeId| {
        let own_configurations = latest.values().filter(move |configuration| configuration.has_voter(voter));
        own_configurations.flat_map(|configuration| configuration.iter_voters()).map(move |peer| (voter, peer))
    };
    let is_old = |(voter, peer): &(NodeId, NodeId)| {
        copies.get(voter).zip(copies.get(peer)).is_some_and(|(own, peer)| own.lacks_watermark(peer))
    };
    let configuration = latest.get(&shard).filter(|configuration| configuration.joiner.is_none());
    configuration
        .into_iter()
        .flat_map(|configuration| configuration.voters)
        .flat_map(pair_with_peers)
        .filter(is_old)
        .collect()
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
        let last_entries = Vec::from_iter(copies.iter().map(|(&id, copy)| (id, list_last_entries(id, copy))));
        for (&shard, &entry) in &self.rollbacks.committed_entries {
            let has_entry = |&(other, last_entry): &(ShardId, EntryId)| other == shard && last_entry >= entry;
            let holders = last_entries.iter().filter(|(_, entries)| entries.iter().any(has_entry));
            let mut holders = BTreeSet::from_iter(holders.map(|&(id, _)| id));
            if holders.is_empty() {
                self.rollbacks.lost_entries.entry(shard).or_insert(entry);
            }
            // The log of a later epoch may lack the entry.
            if let Some((_, earlier_holders)) = self.rollbacks.entry_holders.get(&shard).filter(|held| held.0 == entry)
            {
                holders = &holders & earlier_holders;
            }
            self.rollbacks.entry_holders.insert(shard, (entry, holders));
        }
        self.find_old_voters();
    }

    /// Call after a disk has lost data, synced or not. When a shard serves, its voters may have superseded the evidence.
    pub(crate) fn find_old_voters(&mut self) {
        let Rollbacks { lost_entries, entry_holders, .. } = &self.rollbacks;
        let shards = entry_holders.iter().filter(|(_, (_, holders))| holders.len() < 2).map(|(shard, _)| shard);
        let shards = BTreeSet::from_iter(shards.chain(lost_entries.keys()).copied());
        if self.is_classifying_rollbacks() && !shards.is_empty() {
            let copies = self.open_disk_copies();
            self.rollbacks.old_voters =
                shards.into_iter().map(|shard| (shard, list_old_voters(shard, &copies))).collect();
        }
    }

    /// Call after each step of `node`.
    pub(crate) fn check_serving_replicas(&mut self, node: NodeId) -> Result<(), Violation> {
        let Some(process) = self.machines[&node].get_node().filter(|_| self.is_classifying_rollbacks()) else {
            return Ok(());
        };
        self.rollbacks.awaited_nodes.extend(process.iter_stalls().filter(|(_, nodes)| !nodes.is_empty()));
        for (shard, applied, is_serving) in process.iter_applied_entries() {
            if !is_serving {
                self.rollbacks.serving_replicas.remove(&(node, shard));
                continue;
            }
            if self.rollbacks.serving_replicas.insert((node, shard))
                && let missing_node = self.rollbacks.find_missing_node(&process.list_deferred_comparisons(shard))
                && let missing_node = missing_node.filter(|_| self.list_nodes().count() > REPLICA_COUNT + 1)
                && let Some(lost_entry) = self.rollbacks.take_lost_entry(shard, missing_node)
            {
                self.context.get_scheduler().trace_event(format_args!("ROLLBACK of {lost_entry:?} in shard {shard}"));
                let evidence = self.find_evidence(node, shard, applied, missing_node);
                require!(
                    evidence.is_none(),
                    RollbacksAreDetected,
                    "shard {shard} serves without {lost_entry:?}: {evidence:?}"
                );
                let old_voters = self.rollbacks.old_voters.remove(&shard).unwrap_or_default().into_iter();
                let old_voters = old_voters.filter(|&(_, peer)| Some(peer) != missing_node);
                let old_voters = BTreeSet::from_iter(old_voters.map(|(voter, _)| voter));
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
    fn find_evidence(
        &self,
        leader: NodeId,
        shard: ShardId,
        applied: EntryId,
        missing_node: Option<NodeId>,
    ) -> Option<(NodeId, String)> {
        let mut copies = self.open_disk_copies();
        for copy in copies.values_mut() {
            for replica in list_replicas(copy) {
                copy.apply_logged_entries(replica.shard, replica.last_entry.1).expect("logged entries can be applied");
            }
        }
        copies.iter().filter(|&(&id, _)| Some(id) != missing_node).find_map(|(&id, copy)| {
            let replica = list_replicas(copy)
                .into_iter()
                .find(|replica| replica.shard == shard && replica.floor > applied && replica.floor.0 == applied.0);
            let contradiction = copies[&leader].find_contradiction(shard, copy).expect("a copy of a disk is readable");
            Some((id, contradiction.or(replica.map(|replica| format!("the floor {:?}", replica.floor)))?))
        })
    }
}
