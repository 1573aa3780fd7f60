//! Measures the share of the leader's core that each partition needs, and assigns delegates or caches to the hot ones.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::{JobNumber, NodeId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use twox_hash::XxHash3_64;

use crate::config::Config;
use crate::context::Context;

use crate::io::Timestamp;
use crate::leader::tail::Tail;
use crate::locks::LockTable;
use crate::placement::{NodeLoad, PartitionLoad};
use crate::routing::ASSIGNMENT_INTERVAL;

use crate::token::{QueueKey, Transfer};
use crate::wire::{Assignment, Body, DelegateMessage, JobLoad};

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
    cost_microseconds: u64,
    stop_count: u32,
    writing_stop_count: u32,
    job_costs: JobCosts,
}

#[derive(Default)]
struct HotPartition {
    load: PartitionLoad,
    job_costs: JobCosts,
    /// The committed stops then understate the load, so the partition stays hot and keeps its delegates.
    has_backlog: bool,
    /// Whether a delegate can copy it whole. Only a cluster on one host measures that, at the next stop.
    is_small: Option<bool>,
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

    pub(super) fn iter_delegated_queues(&self) -> impl Iterator<Item = QueueKey> {
        self.partitions
            .iter()
            .filter(|(_, partition)| !partition.assignment.delegates.is_empty())
            .map(|(&queue, _)| queue)
    }

    /// Marks the partitions for which `has_backlog` says that states have long been waiting at delegates.
    pub(super) fn record_backlogs(&mut self, has_backlog: impl Fn(QueueKey) -> bool) {
        self.partitions.iter_mut().for_each(|(&queue, partition)| partition.has_backlog = has_backlog(queue));
    }

    /// If the grants of `queue` depend on a size that is not known yet, returns the slot for `is_small`.
    pub(crate) fn find_unknown_size(&mut self, queue: QueueKey, config: &Config) -> Option<&mut Option<bool>> {
        let partition = self.partitions.get_mut(&queue).filter(|_| config.has_own_core && !config.spans_hosts)?;
        Some(&mut partition.is_small).filter(|is_small| is_small.is_none())
    }

    /// Counts a stop that a delegate has run, or could have run.
    pub(crate) fn record_stop(&mut self, transfer: &Transfer, cost_microseconds: u32, has_writes: bool) {
        let load = JobLoad { job: transfer.program.job, stop_count: 1, cost_microseconds };
        self.record_load(transfer.queue, load, has_writes);
    }

    pub(super) fn record_load(&mut self, queue: QueueKey, load: JobLoad, has_writes: bool) {
        let sample = self.samples.entry(queue).or_default();
        sample.cost_microseconds += u64::from(load.cost_microseconds);
        sample.job_costs.add_cost(load.job, load.cost_microseconds.into());
        sample.stop_count += load.stop_count;
        sample.writing_stop_count += if has_writes { load.stop_count } else { 0 };
    }

    /// Ends the interval.
    pub(super) fn update_assignments(
        &mut self,
        node_load: &NodeLoad,
        tail: &Tail,
        locks: &LockTable,
        context: &mut Context,
    ) {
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
                        job_costs: sample.job_costs,
                        load,
                        last_hot_time: context.now,
                        ..HotPartition::default()
                    },
                );
            }
        }
        for queue in Vec::from_iter(self.iter_queues()) {
            self.renew_assignment(queue, node_load, tail, context);
        }
    }

    /// Does so if that is due, or if the partition needs another delegate, another job or the other mode.
    fn renew_assignment(&mut self, queue: QueueKey, node_load: &NodeLoad, tail: &Tail, context: &mut Context) {
        let partition = self.partitions.get_mut(&queue).expect("the queue is hot");
        let (previous, load) = (&partition.assignment, partition.load);
        let mut assignment = Assignment { jobs: partition.job_costs.list_assigned_jobs(), ..Assignment::default() };
        if load.is_read_mostly(previous.is_cached(), context) {
            assignment.cache_bytes_max = Some(load.get_cache_bytes_max(context));
        } else if context.config.spans_hosts
            || context.config.delegates_writes_within_host
            || (partition.is_small == Some(true) && (node_load.is_bottleneck() || !previous.delegates.is_empty()))
        {
            let count_min = if partition.has_backlog { previous.delegates.len() } else { 0 };
            assignment.delegates = rank_candidates(queue, context.map.get_replicas(tail.shard), context);
            assignment.delegates.truncate(load.count_delegates(context).max(count_min));
        }
        if assignment.delegates.is_empty() && !assignment.is_cached() {
            partition.assignment = Assignment::default();
            return;
        }
        if context.now < partition.next_renewal
            && assignment.jobs.iter().all(|job| previous.jobs.contains(job))
            && previous.delegates.starts_with(&assignment.delegates)
            && assignment.is_cached() == previous.is_cached()
        {
            return;
        }
        (partition.assignment, partition.next_renewal) = (assignment, context.now + ASSIGNMENT_INTERVAL);
        let (leader, epoch) = (context.node, tail.epoch);
        // The direct messages overtake the first diverted states, and their pings expose a failed delegate.
        let recipients = partition.assignment.delegates.iter().map(|&delegate| (delegate, 0));
        for (node, dimension_count) in recipients.chain([(leader, u8::MAX)]) {
            let assignment = partition.assignment.clone();
            let message = DelegateMessage::Assignment { leader, epoch, queue, assignment, dimension_count };
            context.send(node, Body::Delegate(tail.shard, message));
        }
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
