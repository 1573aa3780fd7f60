//! The stops that exceed one slice: their queues, their start on a worker, and the validation of its result.
//!
//! A long stop holds no partition. Its result counts only if nothing that it accessed was written during its run. If
//! something was, it runs again while the writers of those keys wait, and after that, those of the whole partition.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meshvm_protocol::{JobNumber, Status, StopWait};
use meshvm_vm::read_summary;
use rangemap::RangeSet;

use super::runner::{StopRunner, create_tracker};
use crate::context::Context;
use crate::error::Result;
use crate::flow::{JobQuotas, Reservation, TaskId};
use crate::io::{NEXT_TICK, Timestamp};
use crate::leader::custody::{Arrival, ArrivalCause, Inbox};
use crate::leader::tail::{Tail, WritePrefetch};
use crate::locks::{Access, Holder, merge_scans};
use crate::state::{Shard, split_trace};
use crate::stop::{AccessTracker, Attempt, LoadedJob, ModuleCache, RunEnd, StopTask, TaskResult};
use crate::store::{Key, RecordPage};
use crate::token::{ProgramKey, QueueKey, TransferId};

/// How far into a job's queue a worker looks for a stop that can start.
const SEARCH_DEPTH_MAX: usize = 32;
/// The evicted states of one job that a tick requests again.
const RECALL_COUNT_MAX: usize = 8;
/// An outdated run is interrupted after this. Its next run makes writers wait, so a short burst of them passes first.
const OUTDATED_RUN_TIMEOUT: Duration = Duration::from_millis(500);
/// For at least this long, a run excludes the other long stops of its job on its partition.
const EXCLUSIVE_RUN_DURATION: Duration = Duration::from_secs(2);
/// See `StopTask::assumed_magnitude`.
const ASSUMED_MAGNITUDE: u64 = i64::MAX as u64 / 2;

/// It holds no module, so that only the cache decides how much memory modules take.
struct LongStop {
    arrival: Arrival,
    has_claims: bool,
    /// Its job is deferred by the module cache. It has not run, and returns to the inbox afterwards.
    is_deferred: bool,
    /// What its outdated run has accessed.
    protected_accesses: Vec<Access>,
    /// When it arrived, or when its last outdated run ended.
    waiting_since: Timestamp,
    /// Orders the stops of a job across shards.
    queue_time: Timestamp,
    /// The runs that have given their worker to another stop of the job.
    expiry_count: u32,
    has_run: bool,
    quota: Reservation,
}

#[derive(Default)]
struct JobQueue {
    stops: VecDeque<LongStop>,
    /// Admitted transfers whose state was dropped, so that it does not take the memory of other jobs.
    evicted: VecDeque<TransferId>,
}

impl JobQueue {
    /// `partition` has had its turn, so its stops go behind those of all other partitions and shards.
    fn requeue_partition(&mut self, partition: QueueKey, now: Timestamp) {
        let is_moved =
            |stop: &LongStop| stop.arrival.get_queue_key() == partition && !stop.is_protected() && !stop.has_claims;
        self.stops.make_contiguous().sort_by_key(is_moved);
        self.stops.iter_mut().filter(|stop| is_moved(stop)).for_each(|stop| stop.queue_time = now);
    }
}

/// Interrupts its task when it is dropped, also with its leader.
struct TaskHandle(Arc<AtomicBool>);

impl Drop for TaskHandle {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

struct RunningTask {
    id: TaskId,
    stop: LongStop,
    loaded_job: LoadedJob,
    attempt: Option<Attempt>,
    partition_prefix: Key,
    start_time: Timestamp,
    /// `None` once it has passed.
    exclusive_until: Option<Timestamp>,
    is_expired: bool,
    /// It waits here while the tail is full, and for `prefetch`.
    result: Option<TaskResult>,
    prefetch: WritePrefetch,
    read_keys: Arc<Mutex<RangeSet<Key>>>,
    outdated_since: Option<Timestamp>,
    handle: TaskHandle,
}

fn iter_modified_keys(result: &TaskResult) -> impl Iterator<Item = &[u8]> {
    let keys = result.run.writes.iter_from(&[]).map(|(key, _)| key);
    keys.chain(result.run.tracker.iter().flat_map(|tracker| tracker.footprint.iter_modified_keys()))
}

impl RunningTask {
    /// Whether the result waits for a refused import batch. If it were discarded, each further run could meet another.
    fn is_blocked_by_import(&self, tail: &Tail) -> bool {
        self.result.as_ref().is_some_and(|result| {
            tail.watches.has_import_conflict(iter_modified_keys(result))
                && tail.watches.is_unchanged(self.id, &result.accessed_keys)
        })
    }

    /// Returns whether `finish_task` may take the result. An atomic stop reads no old values before its commit.
    fn poll_result(&mut self, shard: &Shard, context: &mut Context) -> bool {
        self.result.as_ref().is_some_and(|result| {
            self.attempt.is_some() || self.prefetch.poll(iter_modified_keys(result), shard, context)
        })
    }
}

#[derive(Default)]
pub(crate) struct LongStops {
    queues: BTreeMap<JobNumber, JobQueue>,
    running: Vec<RunningTask>,
}

pub(crate) struct StartableStop {
    pub job: JobNumber,
    /// In the job's queue.
    pub index: usize,
    pub queue_time: Timestamp,
}

impl LongStop {
    fn get_job_and_partition(&self) -> (JobNumber, QueueKey) {
        (self.arrival.get_program().job, self.arrival.get_queue_key())
    }

    fn is_protected(&self) -> bool {
        !self.protected_accesses.is_empty()
    }

    fn into_arrival(mut self, context: &Context) -> Arrival {
        self.arrival.move_to_pool(&context.memory.inbox);
        self.arrival
    }
}

fn has_capacity(job: JobNumber, quotas: &mut JobQuotas, context: &Context) -> bool {
    context.memory.long_stops.is_below_limit()
        && quotas.get_usage(job).long_stops.used() < context.memory.job_delay_limit
}

impl LongStops {
    /// A stop that `has_claims` delays the atomic programs behind it, so it goes first.
    pub(super) fn add_arrival(
        &mut self,
        mut arrival: Arrival,
        has_claims: bool,
        is_deferred: bool,
        quotas: &mut JobQuotas,
        context: &Context,
    ) {
        let number = arrival.get_program().job;
        let queue = self.queues.entry(number).or_default();
        if let ArrivalCause::Transfer { token, .. } = arrival.cause
            && !queue.stops.is_empty()
            && !has_claims
            && arrival.is_unchanged()
            && !has_capacity(number, quotas, context)
        {
            return queue.evicted.push_back(token.id);
        }
        arrival.move_to_pool(&context.memory.long_stops);
        let quota = quotas.get_usage(number).long_stops.reserve(arrival.memory_bytes());
        let index =
            if has_claims { queue.stops.iter().take_while(|stop| stop.has_claims).count() } else { queue.stops.len() };
        queue.stops.insert(
            index,
            LongStop {
                arrival,
                has_claims,
                is_deferred,
                protected_accesses: Vec::new(),
                waiting_since: context.now,
                queue_time: if has_claims { Timestamp::default() } else { context.now },
                expiry_count: 0,
                has_run: false,
                quota,
            },
        );
    }

    /// The stops of one job on one partition would usually outdate each other, so they run in turn.
    /// One may overlap a run that is no longer exclusive.
    pub(crate) fn find_startable_stop(
        &self,
        job: JobNumber,
        inbox: &Inbox,
        may_protect: impl Fn(QueueKey, Timestamp) -> bool,
    ) -> Option<StartableStop> {
        let queue = &self.queues[&job];
        let protected_count = queue.stops.iter().take_while(|stop| stop.is_protected()).count();
        for (index, stop) in queue.stops.iter().enumerate().take(protected_count + SEARCH_DEPTH_MAX) {
            let partition = stop.arrival.get_queue_key();
            let mut tasks = self.running.iter().filter(|task| task.stop.arrival.get_queue_key() == partition);
            let excludes_stop = |task: &RunningTask| {
                (task.exclusive_until.is_some() && task.stop.arrival.get_program().job == job)
                    || (task.stop.is_protected() && stop.is_protected())
            };
            if stop.is_deferred
                || (stop.arrival.is_result() && self.has_running_fold(job))
                || tasks.any(excludes_stop)
                || (stop.is_protected()
                    && (!may_protect(partition, stop.waiting_since) || inbox.has_resumed_stops(partition)))
            {
                continue;
            }
            return Some(StartableStop { job, index, queue_time: stop.queue_time });
        }
        None
    }

    /// Whether a worker has read the combined value of `job`, and its result is not proposed yet.
    pub(super) fn has_running_fold(&self, job: JobNumber) -> bool {
        let mut arrivals = self.running.iter().map(|task| &task.stop.arrival);
        arrivals.any(|arrival| arrival.is_result() && arrival.get_program().job == job)
    }

    /// Ignores the tasks of other leaders.
    pub(crate) fn mark_task_expired(&mut self, id: TaskId) {
        self.running.iter_mut().filter(|task| task.id == id).for_each(|task| task.is_expired = true);
    }

    /// Without `may_protect`, writers of the partition still wait for an earlier protected run, and go first.
    pub(crate) fn iter_startable_stops(
        &self,
        inbox: &Inbox,
        may_protect: impl Fn(QueueKey, Timestamp) -> bool,
    ) -> impl Iterator<Item = StartableStop> {
        self.queues.keys().filter_map(move |&job| self.find_startable_stop(job, inbox, &may_protect))
    }

    /// Ignores the results of an earlier leader's tasks.
    pub(crate) fn store_result(&mut self, result: TaskResult) {
        if let Some(task) = self.running.iter_mut().find(|task| task.id == result.task) {
            task.result = Some(result);
        }
    }

    pub(super) fn describe_wait(&self, id: TransferId) -> Option<StopWait> {
        if let Some(task) = self.running.iter().find(|task| task.stop.arrival.is_transfer(id)) {
            let summary = read_summary(split_trace(&task.stop.arrival.state.image).0);
            return Some(StopWait::Execution(summary.map_or(0, |summary| summary.usage.gas_used)));
        }
        let has_transfer = |queue: &JobQueue| {
            queue.evicted.contains(&id) || queue.stops.iter().any(|stop| stop.arrival.is_transfer(id))
        };
        self.queues.values().any(has_transfer).then_some(StopWait::Memory)
    }

    /// Yields the stops that wait for their first run on a worker. The others may be endless, and have had their turn.
    pub(crate) fn iter_waits(&self) -> impl Iterator<Item = (ProgramKey, Timestamp)> {
        let stops = self.queues.values().flat_map(|queue| &queue.stops);
        stops
            .filter(|stop| !stop.has_run && !stop.arrival.is_result())
            .map(|stop| (stop.arrival.get_program(), stop.arrival.arrival_time))
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        (!self.queues.is_empty() || !self.running.is_empty()).then_some(NEXT_TICK)
    }

    /// Interrupts cancelled, suspended and outdated runs, returns the stops that need no worker any more to `inbox`, and
    /// requests evicted states for which there is memory.
    pub(super) fn handle_timeouts(
        &mut self,
        tail: &Tail,
        modules: &mut ModuleCache,
        quotas: &mut JobQuotas,
        inbox: &mut Inbox,
        context: &Context,
    ) {
        let job_flags = tail.get_job_flags();
        if tail.watches.has_protected_keys() {
            inbox.unpark_cancelled_stops(|job| job_flags.is_cancelled(job) || job_flags.is_paused(job));
        }
        for task in &mut self.running {
            task.exclusive_until.take_if(|time| context.now >= *time);
            // The core never waits for a worker, whose priority is lower.
            if task.read_keys.try_lock().is_ok_and(|keys| !tail.watches.is_unchanged(task.id, &keys)) {
                task.outdated_since.get_or_insert(context.now);
            }
            if job_flags.is_cancelled(task.stop.arrival.get_program().job)
                || task.stop.arrival.is_suspended(job_flags, context)
                || task.outdated_since.is_some_and(|time| context.now - time >= OUTDATED_RUN_TIMEOUT)
            {
                task.handle.0.store(true, Ordering::Relaxed);
            }
        }
        self.queues.retain(|&job, queue| {
            if queue.stops.iter().any(|stop| stop.is_deferred) && modules.request_turn(job) {
                let (resumed, long): (VecDeque<_>, _) = queue.stops.drain(..).partition(|stop| stop.is_deferred);
                resumed.into_iter().for_each(|stop| inbox.enqueue(stop.into_arrival(context)));
                queue.stops = long;
            }
            let needs_no_worker = |stop: &LongStop| {
                stop.arrival.is_suspended(job_flags, context)
                    || ((!stop.has_run || job_flags.is_paused(job)) && stop.arrival.has_missed_start_deadline(context))
            };
            while let Some(stop) =
                queue.stops.iter().position(needs_no_worker).and_then(|index| queue.stops.remove(index))
            {
                inbox.enqueue(stop.into_arrival(context));
            }
            let recall_count = if job_flags.is_cancelled(job) {
                queue.stops.drain(..).for_each(|stop| inbox.enqueue(stop.into_arrival(context)));
                usize::MAX
            } else if has_capacity(job, quotas, context) {
                RECALL_COUNT_MAX
            } else {
                usize::from(queue.stops.is_empty())
            };
            queue
                .evicted
                .drain(..recall_count.min(queue.evicted.len()))
                .for_each(|id| inbox.request_again(id, context));
            !queue.stops.is_empty() || !queue.evicted.is_empty()
        });
    }
}

impl StopRunner<'_> {
    /// Takes the stop of `job` at the `index` of `find_startable_stop`. Returns `None` if it needs no worker yet.
    pub(crate) fn start_task(
        &mut self,
        job: JobNumber,
        index: usize,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<Option<StopTask>> {
        let LongStops { queues, running } = &mut self.executor.long_stops;
        let queue = queues.get_mut(&job).expect("the job has a queue");
        let stop = queue.stops.remove(index).expect("the job has a stop at the index");
        if running.iter().any(|task| task.stop.get_job_and_partition() == stop.get_job_and_partition()) {
            queue.requeue_partition(stop.arrival.get_queue_key(), context.now);
        }
        let Some(loaded_job) = self.services.runtime.modules.find_job(job, shard)? else {
            self.executor.module_waits.add_arrival(stop.into_arrival(context), self.payloads, context);
            return Ok(None);
        };
        let (state, attempt) = self.open_state(&stop.arrival, shard, context)?;
        let is_contended = self.participant.locks.index_partition(stop.arrival.get_queue_key())?;
        let mut tracker = create_tracker(&stop.arrival, attempt.as_ref(), is_contended);
        // The commit of a present holder cannot be made to wait, and would outdate this run too.
        self.find_conflicts(&mut tracker, stop.protected_accesses.iter().cloned());
        if !tracker.conflicts.is_empty() {
            self.block_stop(stop.into_arrival(context), tracker, attempt, context);
            return Ok(None);
        }
        let running_stop = if stop.arrival.is_result() {
            let Some(fold) = self.begin_long_fold(&stop.arrival, &loaded_job, shard, context)? else { return Ok(None) };
            Ok(fold)
        } else {
            self.begin_stop(&stop.arrival, &loaded_job, &state, context)
        };
        let running_stop = match running_stop {
            Ok(running_stop) => running_stop,
            Err(error) => {
                return self
                    .end_program(stop.into_arrival(context), attempt, Status::Failed, Some(error), shard, context)
                    .map(|()| None);
            }
        };

        let partition_prefix = running_stop.partition_prefix.clone();
        let read_first_page =
            || RecordPage::read(&self.tail.read(shard), partition_prefix.clone(), context.config.page_bytes_max);
        let first_page = (matches!(stop.arrival.cause, ArrivalCause::Transfer { .. }) && !stop.arrival.is_result())
            .then(|| shard.table.call_without_blocking(read_first_page).ok())
            .flatten()
            .transpose()?;
        let earlier = self.participant.locks.get_holder(tracker.owner.id).and_then(Holder::get_modifications).cloned();
        let assumed_magnitude = if stop.arrival.conflict_count < 2 { ASSUMED_MAGNITUDE } else { u64::MAX };
        let (id, cancellation) = self.services.workers.begin_task(job, stop.expiry_count, context.now);
        let exclusive_duration = self.services.workers.get_expected_duration(job).max(EXCLUSIVE_RUN_DURATION);
        let protected_keys = stop.protected_accesses.iter().map(Access::to_key_range).filter(|range| !range.is_empty());
        self.tail.watches.begin_watch(id, partition_prefix.clone(), protected_keys.collect());
        let (handle, read_keys) = (TaskHandle(cancellation.clone()), Arc::default());
        self.executor.long_stops.running.push(RunningTask {
            id,
            stop,
            loaded_job,
            attempt,
            partition_prefix,
            start_time: context.now,
            exclusive_until: Some(context.now + exclusive_duration),
            is_expired: false,
            result: None,
            prefetch: WritePrefetch::default(),
            read_keys: Arc::clone(&read_keys),
            outdated_since: None,
            handle,
        });
        context.counters.tasks_started += 1;
        Ok(Some(StopTask {
            id,
            shard: shard.id,
            stop: running_stop,
            first_page,
            tracker,
            earlier,
            assumed_magnitude,
            cancellation,
            read_keys,
            config: context.config.clone(),
        }))
    }

    fn find_conflicts(&self, tracker: &mut AccessTracker, accesses: impl Iterator<Item = Access>) {
        let locks = &self.participant.locks;
        tracker.conflicts.extend(merge_scans(accesses).filter(|access| locks.is_blocked(access, tracker.owner)));
    }

    /// Validates the results that workers have delivered, and proposes the valid ones.
    pub(crate) fn finish_tasks(&mut self, shard: &Shard, context: &mut Context) -> Result<()> {
        // No pool counts the memory of a result, so only a few may wait.
        let result_count = self.executor.long_stops.running.iter().filter(|task| task.result.is_some()).count();
        let may_wait = result_count <= context.config.worker_count;
        while context.memory.can_run_stop()
            && let Some(index) = self.executor.long_stops.running.iter_mut().position(|task| {
                !(may_wait && task.is_blocked_by_import(self.tail)) && task.poll_result(shard, context)
            })
        {
            let task = self.executor.long_stops.running.remove(index);
            // The result may outdate the runs that overlap it, and their repeats go before further stops.
            for later in &mut self.executor.long_stops.running[index..] {
                if later.stop.get_job_and_partition() == task.stop.get_job_and_partition() {
                    later.exclusive_until = later.exclusive_until.max(Some(context.now + EXCLUSIVE_RUN_DURATION));
                }
            }
            self.finish_task(task, shard, context)?;
        }
        Ok(())
    }

    fn finish_task(&mut self, task: RunningTask, shard: &Shard, context: &mut Context) -> Result<()> {
        let RunningTask { id, mut stop, loaded_job, attempt, partition_prefix, start_time, result, is_expired, .. } =
            task;
        let TaskResult { mut run, accessed_keys, .. } = result.expect("the task has ended");
        let (job, partition) = (stop.arrival.get_program().job, stop.arrival.get_queue_key());
        run.running_us = Some((context.now - start_time).as_micros() as u64);
        let is_unchanged = self.tail.watches.is_unchanged(id, &accessed_keys);
        self.tail.watches.end_watch(id);
        if stop.is_protected() {
            self.inbox.unpark_partition(partition);
        }
        let job_flags = self.tail.get_job_flags();
        let has_lost_partition = stop.arrival.is_hop() && !context.map.serves_records(shard.id);
        let has_expired_in_pause = job_flags.is_paused(job) && stop.arrival.has_missed_start_deadline(context);
        if job_flags.is_cancelled(job)
            || stop.arrival.is_suspended(job_flags, context)
            || has_expired_in_pause
            || has_lost_partition
        {
            self.inbox.enqueue(stop.into_arrival(context));
            return Ok(());
        }

        let tracker = run.tracker.as_mut().expect("a worker tracks accesses");
        let is_too_large = attempt.is_some() && tracker.get_excessive_bytes().is_some();
        let is_contended = self.participant.locks.index_partition(partition)?;
        let locks = &self.participant.locks;
        let is_valid = is_unchanged
            && tracker.footprint.adds.keys().all(|key| locks.get_added_magnitude(key) <= ASSUMED_MAGNITUDE);
        let list_accesses = |tracker: &AccessTracker| {
            let written = run.writes.iter_from(&[]).map(|(key, _)| Access::Write(key.into()));
            Vec::from_iter(tracker.footprint.iter_accesses().chain(written))
        };
        if matches!(run.end, RunEnd::Interrupted) && !is_too_large && is_unchanged {
            context.counters.tasks_preempted += 1;
        } else if stop.arrival.is_result() {
            return self.finish_long_fold(stop.into_arrival(context), &loaded_job, (run.end, run.gas), shard, context);
        } else if is_valid {
            if is_contended {
                self.find_conflicts(tracker, list_accesses(tracker).into_iter());
            }
            return self.finish_run(stop.into_arrival(context), loaded_job, attempt, run, shard, context).map(drop);
        } else {
            context.counters.tasks_outdated += 1;
            stop.waiting_since = context.now;
            stop.arrival.conflict_count = stop.arrival.conflict_count.saturating_add(1);
            stop.protected_accesses = if stop.arrival.conflict_count == 1 {
                list_accesses(tracker)
            } else {
                vec![Access::from_prefix(&partition_prefix)]
            };
            stop.quota.grow(stop.protected_accesses.iter().map(Access::memory_bytes).sum());
        }
        stop.has_run = true;
        let queue = self.executor.long_stops.queues.entry(job).or_default();
        if is_expired {
            queue.requeue_partition(partition, context.now);
            (stop.queue_time, stop.expiry_count) = (context.now, stop.expiry_count + 1);
            queue.stops.push_back(stop);
        } else {
            queue.stops.push_front(stop);
        }
        Ok(())
    }
}
