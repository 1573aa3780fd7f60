//! The free bytes of the nodes and the sizes of the shards. The metadata shard asks for them only while it plans copies,
//! or while a shard is large.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::{ClusterMap, NodeId, ShardId, SpaceUse};

use crate::context::Context;
use crate::io::Timestamp;
use crate::replica::Replica;
use crate::store::Table;
use crate::wire::{Body, MembershipMessage, ReplicaSize, SpaceReport};

/// How long a plan waits for the nodes that do not answer.
const SURVEY_TIMEOUT: Duration = Duration::from_millis(500);
const SURVEY_LIFETIME: Duration = Duration::from_secs(3);
/// The copy of a reshard is first written as deltas, which compress less than the base that it is read from.
const COPY_SIZE_FACTOR: u64 = 2;

/// A node without a report, such as one that is about to join, counts as having room. Its report may cancel its copies.
#[derive(Default)]
pub(super) struct Capacity {
    reports: BTreeMap<NodeId, SpaceReport>,
    shard_sizes: BTreeMap<ShardId, u64>,
    /// Of the smallest complete replica, which has the fewest replaced records.
    file_sizes: BTreeMap<ShardId, u64>,
}

impl Capacity {
    pub(super) fn record_report(&mut self, node: NodeId, report: SpaceReport) {
        for (&shard, replica) in &report.replicas {
            let size = self.shard_sizes.entry(shard).or_default();
            *size = replica.byte_count.max(*size);
            if replica.is_complete {
                let size = self.file_sizes.entry(shard).or_insert(u64::MAX);
                *size = replica.file_bytes.min(*size);
            }
        }
        self.reports.insert(node, report);
    }

    pub(super) fn get_file_bytes(&self, shard: ShardId) -> Option<u64> {
        self.file_sizes.get(&shard).copied()
    }

    /// The bytes of `shard` that `node` lacked when it measured its disk.
    pub(super) fn get_missing_bytes(&self, node: NodeId, shard: ShardId) -> u64 {
        let replica =
            self.reports.get(&node).and_then(|report| report.replicas.get(&shard)).copied().unwrap_or_default();
        let size = self.shard_sizes.get(&shard).filter(|_| !replica.is_complete);
        size.map_or(0, |size| size.saturating_sub(replica.byte_count))
    }

    pub(super) fn has_room(&self, node: NodeId, usage: SpaceUse, byte_count: u64) -> bool {
        self.reports.get(&node).is_none_or(|report| report.space.has_room(usage, byte_count))
    }

    /// Fails unless each node has room for its shards of the plan in `map`. A source is assumed to divide evenly.
    pub(super) fn check_reshard_room(&self, map: &ClusterMap) -> Result<(), String> {
        let Some(plan) = map.resharding.plan else { return Ok(()) };
        let (layout, mut required_bytes) = (map.get_layout(), BTreeMap::<NodeId, u64>::new());
        for (&source, size) in self.shard_sizes.iter().filter(|(shard, _)| layout.has_shard(**shard)) {
            let targets = Vec::from_iter(layout.iter_successors(source, plan.target));
            for &node in targets.iter().flat_map(|&target| map.get_replicas(target)) {
                *required_bytes.entry(node).or_default() += COPY_SIZE_FACTOR * size / targets.len() as u64;
            }
        }
        let shortage = required_bytes.iter().find(|&(&node, &bytes)| !self.has_room(node, SpaceUse::NewReplica, bytes));
        let Some((node, byte_count)) = shortage else { return Ok(()) };
        let space = self.reports[node].space;
        Err(format!(
            "the new shards have no room for their copy of the records: node {node} has {} free bytes, but needs {byte_count} \
             for the copy and {} as its reserve; delete jobs or records, enlarge the disk, or add nodes",
            space.free_bytes,
            space.get_threshold(SpaceUse::NewReplica)
        ))
    }
}

#[derive(Default)]
pub(super) struct SpaceSurvey {
    pub capacity: Capacity,
    /// `None` unless the last plan has depended on the survey.
    start_time: Option<Timestamp>,
}

impl SpaceSurvey {
    /// Returns whether the survey has just expired, so that the plan needs a review.
    pub(super) fn expire_reports(&mut self, now: Timestamp) -> bool {
        self.start_time.take_if(|time| now - *time >= SURVEY_LIFETIME).is_some()
    }

    /// Returns `None` while it waits for answers.
    pub(super) fn poll_capacity(&mut self, context: &mut Context) -> Option<&Capacity> {
        if self.start_time.is_none() {
            self.capacity = Capacity::default();
        }
        let is_late = context.now - *self.start_time.get_or_insert(context.now) >= SURVEY_TIMEOUT;
        let is_awaited =
            |node: &NodeId| !self.capacity.reports.contains_key(node) && !context.map.dead_nodes.contains(node);
        let nodes = Vec::from_iter(context.map.members.keys().copied().filter(is_awaited));
        nodes.iter().for_each(|&node| context.send(node, Body::Membership(MembershipMessage::SpaceRequest)));
        (is_late || nodes.is_empty()).then_some(&self.capacity)
    }
}

pub(super) fn measure_file_bytes(table: &Table, context: &Context) -> u64 {
    let files = context.disk.tables.store.record_files.iter_table_files(table.id);
    files.map(|file| file.get_reference().byte_count).sum()
}

/// The store does not know each table's share of the keys that are not records. They spread evenly over the shards.
pub(super) fn create_report(replicas: &mut BTreeMap<ShardId, Replica>, context: &Context) -> Option<SpaceReport> {
    let measure_table = |table: &mut Table| measure_file_bytes(table, context) + table.active_bytes() as u64;
    let other_key_bytes = context.space.other_key_bytes / replicas.len().max(1) as u64;
    let replicas = replicas.iter_mut().map(|(&shard, replica)| {
        let is_complete = replica.group.get_effective_configuration().has_voter(context.node)
            && replica.shard.applied.index > 0
            && !replica.snapshots.is_downloading();
        let table_bytes = replica.iter_tables().map(measure_table).max().unwrap_or(0);
        let byte_count = table_bytes + u64::from(is_complete) * other_key_bytes;
        (shard, ReplicaSize { byte_count, file_bytes: measure_file_bytes(&replica.shard.table, context), is_complete })
    });
    Some(SpaceReport { space: context.estimate_disk_space()?.get_remaining_space(), replicas: replicas.collect() })
}
