//! Measures the share of the leader's core that each partition needs, and assigns delegates to the hot ones.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::{Epoch, NodeId, ShardId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::context::Context;
use crate::error::Result;
use crate::io::Timestamp;
use crate::leader::tail::Tail;
use crate::locks::LockTable;
use crate::placement::{NodeLoad, PartitionLoad};
use crate::routing::ASSIGNMENT_INTERVAL;
use crate::state::Shard;
use crate::store::{Key, PartitionCopy};
use crate::token::QueueKey;
use crate::wire::{Assignment, Body, DelegateMessage};

/// Batches arrive in bursts, so a partition stays assigned for this long after it was last hot.
const COOLING_TIME: Duration = Duration::from_millis(400);

/// The stops of one partition in the current interval, wherever they ran.
#[derive(Default)]
struct Sample {
    prefix: Key,
    cost_microseconds: u64,
    stop_count: u32,
    writing_stop_count: u32,
}

#[derive(Default)]
struct HotPartition {
    prefix: Key,
    load: PartitionLoad,
    last_hot_time: Timestamp,
    assignment: Assignment,
    /// The relays next to the leader cannot divert the states by themselves, so every sender gets the assignment.
    needs_senders: bool,
    /// The nodes that have been sent the assignment since it was last renewed.
    informed_nodes: FxHashSet<NodeId>,
    next_renewal: Timestamp,
}

#[derive(Default)]
pub(crate) struct HotPartitions {
    samples: FxHashMap<QueueKey, Sample>,
    interval_start: Timestamp,
    partitions: BTreeMap<QueueKey, HotPartition>,
    epoch: Epoch,
}

impl HotPartitions {
    pub(super) fn is_idle(&self) -> bool {
        self.samples.is_empty() && self.partitions.is_empty()
    }

    pub(super) fn contains(&self, queue: QueueKey) -> bool {
        self.partitions.contains_key(&queue)
    }

    pub(super) fn iter_queues(&self) -> impl Iterator<Item = QueueKey> {
        self.partitions.keys().copied()
    }

    /// Counts a stop that a delegate has run, or could have run.
    pub(crate) fn record_stop(&mut self, queue: QueueKey, prefix: &Key, cost_microseconds: u32, has_writes: bool) {
        let sample =
            self.samples.entry(queue).or_insert_with(|| Sample { prefix: prefix.clone(), ..Sample::default() });
        sample.cost_microseconds += u64::from(cost_microseconds);
        sample.stop_count += 1;
        sample.writing_stop_count += u32::from(has_writes);
    }

    /// Sends the assignment of `queue`, if it has one, unless `node` has it.
    pub(crate) fn inform_node(&mut self, shard: ShardId, queue: QueueKey, node: NodeId, context: &mut Context) {
        if let Some(partition) = self.partitions.get_mut(&queue)
            && partition.informed_nodes.insert(node)
        {
            let assignment = partition.assignment.clone();
            context.send(
                node,
                Body::Delegate(shard, DelegateMessage::Assignment { epoch: self.epoch, queue, assignment }),
            );
        }
    }

    /// Keeps the assignment alive at the nodes that the state of a delegated stop has passed.
    pub(super) fn renew_senders(&mut self, shard: ShardId, queue: QueueKey, nodes: [NodeId; 2], context: &mut Context) {
        if self.partitions.get(&queue).is_some_and(|partition| partition.needs_senders) {
            nodes.into_iter().for_each(|node| self.inform_node(shard, queue, node, context));
        }
    }

    /// Ends the interval.
    pub(super) fn update_assignments(
        &mut self,
        node_load: &NodeLoad,
        tail: &mut Tail,
        locks: &LockTable,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let seconds = (context.now - std::mem::replace(&mut self.interval_start, context.now)).as_secs_f64();
        let measure = |sample: &Sample| PartitionLoad {
            core_share: sample.cost_microseconds as f64 / 1e6 / seconds,
            stop_rate: f64::from(sample.stop_count) / seconds,
            write_rate: f64::from(sample.writing_stop_count) / seconds,
        };
        self.epoch = tail.epoch;
        self.partitions.retain(|&queue, partition| {
            partition.load.add_sample(measure(&self.samples.remove(&queue).unwrap_or_default()));
            if partition.load.is_hot(true, node_load, context) {
                partition.last_hot_time = context.now;
            }
            context.now - partition.last_hot_time < COOLING_TIME && !locks.is_in_use(queue)
        });
        for (queue, sample) in self.samples.drain() {
            let load = measure(&sample);
            if load.is_hot(false, node_load, context) && !locks.is_in_use(queue) {
                context.counters.hot_partitions_detected += 1;
                self.partitions.insert(
                    queue,
                    HotPartition { prefix: sample.prefix, load, last_hot_time: context.now, ..HotPartition::default() },
                );
            }
        }
        for queue in Vec::from_iter(self.iter_queues()) {
            self.assign_delegates(queue, tail, shard, context)?;
        }
        Ok(())
    }

    /// Renews the assignment if that is due, or if the partition needs more delegates or the other mode.
    fn assign_delegates(
        &mut self,
        queue: QueueKey,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let partition = self.partitions.get_mut(&queue).expect("the queue is hot");
        let lines = context.router.list_neighbours(context.now);
        let (mut delegates, relay_count) = rank_candidates(&lines, context.map.get_replicas(shard.id), queue);
        delegates.truncate(partition.load.count_delegates(context));
        if delegates.is_empty() {
            self.partitions.remove(&queue);
            return Ok(());
        }
        let previous = &partition.assignment;
        let is_read_mostly = partition.load.is_read_mostly(previous.is_read_mostly);
        let has_grown = (1..delegates.len()).contains(&previous.delegates.len());
        if context.now < partition.next_renewal && !has_grown && is_read_mostly == previous.is_read_mostly {
            return Ok(());
        }
        if is_read_mostly {
            let reader = tail.read_partition(&partition.prefix, 0, shard, context)?;
            let bytes_max = partition.load.get_broadcast_bytes_max(context);
            if PartitionCopy::read(&reader, &partition.prefix, bytes_max, &mut PartitionCopy::default())?.is_some() {
                delegates.clear();
            }
        }
        partition.needs_senders = !(1..=relay_count).contains(&delegates.len());
        partition.assignment = Assignment { delegates, is_read_mostly };
        partition.next_renewal = context.now + ASSIGNMENT_INTERVAL;
        partition.informed_nodes.clear();
        for node in lines.into_iter().flatten().chain([context.node]) {
            self.inform_node(shard.id, queue, node, context);
        }
        Ok(())
    }
}

/// Orders the neighbours in `lines` by preference, and also returns how many of the first are in the last line, which
/// most states pass anyway. `replicas` come last, because they apply the stops. Each queue starts at another node.
fn rank_candidates(lines: &[Vec<NodeId>], replicas: &[NodeId], queue: QueueKey) -> (Vec<NodeId>, usize) {
    let rotated_lines = lines
        .iter()
        .rev()
        .map(|line| line.iter().cycle().skip(queue.get_hash() as usize % line.len().max(1)).take(line.len()));
    let mut candidates: Vec<_> = rotated_lines.flatten().copied().collect();
    candidates.sort_by_key(|node| replicas.contains(node));
    (candidates, lines.last().map_or(0, |line| line.iter().filter(|node| !replicas.contains(node)).count()))
}
