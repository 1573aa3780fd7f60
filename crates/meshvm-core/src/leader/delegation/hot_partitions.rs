//! Measures the share of the leader's core that each partition needs, and assigns delegates to the hot ones.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::{JobNumber, NodeId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use twox_hash::XxHash3_64;

use crate::context::Context;
use crate::error::Result;
use crate::io::Timestamp;
use crate::leader::tail::Tail;
use crate::locks::LockTable;
use crate::placement::{NodeLoad, PartitionLoad};
use crate::routing::ASSIGNMENT_INTERVAL;
use crate::state::Shard;
use crate::store::{Key, PartitionCopy};
use crate::token::{QueueKey, Transfer};
use crate::wire::{Assignment, Body, DelegateMessage};

/// Batches arrive in bursts, so a partition stays assigned for this long after it was last hot.
const COOLING_TIME: Duration = Duration::from_millis(400);
const ASSIGNED_JOB_COUNT_MAX: usize = 64;
/// A job is assigned if its cost is at least that of the costliest job divided by this.
const ASSIGNED_JOB_COST_DIVISOR: u64 = 8;

#[derive(Default)]
struct JobCosts(SmallVec<[(JobNumber, u64); 1]>);

impl JobCosts {
    fn add_cost(&mut self, job: JobNumber, cost: u64) {
        if let Some((_, total)) = self.0.iter_mut().find(|(other, _)| *other == job) {
            *total += cost;
        } else if self.0.len() < ASSIGNED_JOB_COUNT_MAX {
            self.0.push((job, cost));
        }
    }

    /// The earlier intervals lose a quarter of their weight, unless `sample` is empty.
    fn add_sample(&mut self, sample: Self) {
        if !sample.0.is_empty() {
            std::mem::replace(self, sample).0.into_iter().for_each(|(job, cost)| self.add_cost(job, cost * 3 / 4));
            self.0.retain(|(_, cost)| *cost > 0);
        }
    }

    fn list_assigned_jobs(&self) -> Vec<JobNumber> {
        let cost_min = self.0.iter().map(|(_, cost)| cost / ASSIGNED_JOB_COST_DIVISOR).max().unwrap_or(0);
        self.0.iter().filter(|(_, cost)| *cost >= cost_min).map(|(job, _)| *job).collect()
    }
}

/// The stops of one partition in the current interval, wherever they ran.
#[derive(Default)]
struct Sample {
    prefix: Key,
    cost_microseconds: u64,
    stop_count: u32,
    writing_stop_count: u32,
    job_costs: JobCosts,
}

#[derive(Default)]
struct HotPartition {
    prefix: Key,
    load: PartitionLoad,
    job_costs: JobCosts,
    /// The committed stops then understate the load, so the partition stays hot and keeps its delegates.
    has_backlog: bool,
    last_hot_time: Timestamp,
    assignment: Assignment,
    next_renewal: Timestamp,
}

#[derive(Default)]
pub(crate) struct HotPartitions {
    samples: FxHashMap<QueueKey, Sample>,
    interval_start: Timestamp,
    partitions: BTreeMap<QueueKey, HotPartition>,
}

impl HotPartitions {
    pub(super) fn is_idle(&self) -> bool {
        self.samples.is_empty() && self.partitions.is_empty()
    }

    pub(super) fn contains(&self, queue: QueueKey) -> bool {
        self.partitions.contains_key(&queue)
    }

    pub(crate) fn iter_queues(&self) -> impl Iterator<Item = QueueKey> {
        self.partitions.keys().copied()
    }

    pub(super) fn iter_assigned_queues(&self) -> impl Iterator<Item = QueueKey> {
        self.partitions.iter().filter(|(_, partition)| !partition.assignment.jobs.is_empty()).map(|(&queue, _)| queue)
    }

    /// Marks the partitions for which `has_backlog` says that states have long been waiting at delegates.
    pub(super) fn record_backlogs(&mut self, has_backlog: impl Fn(QueueKey) -> bool) {
        self.partitions.iter_mut().for_each(|(&queue, partition)| partition.has_backlog = has_backlog(queue));
    }

    /// Counts a stop that a delegate has run, or could have run.
    pub(crate) fn record_stop(&mut self, transfer: &Transfer, prefix: &Key, cost_microseconds: u32, has_writes: bool) {
        let sample = self
            .samples
            .entry(transfer.queue)
            .or_insert_with(|| Sample { prefix: prefix.clone(), ..Sample::default() });
        sample.cost_microseconds += u64::from(cost_microseconds);
        sample.job_costs.add_cost(transfer.program.job, cost_microseconds.into());
        sample.stop_count += 1;
        sample.writing_stop_count += u32::from(has_writes);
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
        self.partitions.retain(|&queue, partition| {
            let sample = self.samples.remove(&queue).unwrap_or_default();
            partition.load.add_sample(measure(&sample));
            partition.job_costs.add_sample(sample.job_costs);
            if partition.has_backlog || partition.load.is_hot(true, node_load, context) {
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
                    HotPartition {
                        prefix: sample.prefix,
                        job_costs: sample.job_costs,
                        load,
                        last_hot_time: context.now,
                        ..HotPartition::default()
                    },
                );
            }
        }
        for queue in Vec::from_iter(self.iter_queues()) {
            self.assign_delegates(queue, tail, shard, context)?;
        }
        Ok(())
    }

    /// Renews the assignment if that is due, or if the partition needs another delegate, another job or the other mode.
    fn assign_delegates(
        &mut self,
        queue: QueueKey,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let partition = self.partitions.get_mut(&queue).expect("the queue is hot");
        let mut delegates = rank_candidates(queue, context.map.get_replicas(shard.id), context);
        let count_min = if partition.has_backlog { partition.assignment.delegates.len() } else { 0 };
        delegates.truncate(partition.load.count_delegates(context).max(count_min));
        if delegates.is_empty() {
            self.partitions.remove(&queue);
            return Ok(());
        }
        let previous = &partition.assignment;
        let is_read_mostly = partition.load.is_read_mostly(previous.is_read_mostly);
        if !is_read_mostly && !context.config.spans_hosts && !context.config.delegates_writes_within_host {
            partition.assignment = Assignment::default();
            return Ok(());
        }
        let has_new_delegate = !previous.delegates.is_empty() && !previous.delegates.starts_with(&delegates);
        let jobs = partition.job_costs.list_assigned_jobs();
        let has_new_job = jobs.iter().any(|job| !previous.jobs.contains(job));
        if context.now < partition.next_renewal
            && !has_new_job
            && !has_new_delegate
            && is_read_mostly == previous.is_read_mostly
        {
            return Ok(());
        }
        if is_read_mostly {
            let reader = tail.read_partition(&partition.prefix, 0, shard, context)?;
            let bytes_max = partition.load.get_broadcast_bytes_max(context);
            if PartitionCopy::read(&reader, &partition.prefix, bytes_max, &mut PartitionCopy::default())?.is_some() {
                delegates.clear();
            }
        }
        partition.assignment = Assignment { delegates, jobs, is_read_mostly };
        partition.next_renewal = context.now + ASSIGNMENT_INTERVAL;
        let (leader, epoch) = (context.node, tail.epoch);
        // The direct messages overtake the first diverted states, and their pings expose a failed delegate.
        let recipients = partition.assignment.delegates.iter().map(|&delegate| (delegate, 0));
        for (node, dimension_count) in recipients.chain([(leader, u8::MAX)]) {
            let assignment = partition.assignment.clone();
            let message = DelegateMessage::Assignment { leader, epoch, queue, assignment, dimension_count };
            context.send(node, Body::Delegate(shard.id, message));
        }
        Ok(())
    }
}

/// Returns the leader's neighbours, which a grant reaches in one leg, in an order of their own for each queue. `replicas`
/// come last, because they apply the stops.
fn rank_candidates(queue: QueueKey, replicas: &[NodeId], context: &Context) -> Vec<NodeId> {
    let mut candidates = context.router.list_neighbours(context.now);
    let hash_node = |node: &NodeId| XxHash3_64::oneshot_with_seed(queue.get_hash().into(), &node.0.to_le_bytes());
    candidates.sort_by_cached_key(|node| (replicas.contains(node), hash_node(node)));
    candidates
}
