//! Shares a node's workers among the jobs that have long stops (journal/workers.md).
//!
//! One worker serves the jobs in turn and is never preempted, so every stop ends. The others serve the job that has had
//! the least time, and preempt a job that has had much more, so a small job waits for no endless loop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use meshvm_protocol::JobNumber;
use rustc_hash::FxHashMap;

use super::quotas::JobQuotas;
use crate::io::Timestamp;

/// A job is preempted once it has had this many times the time of a waiting one, plus `PREEMPTION_TIME_MIN`.
const PREEMPTION_FACTOR: u32 = 4;
const PREEMPTION_TIME_MIN: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct TaskId(pub u64);

struct Slot {
    task: TaskId,
    job: JobNumber,
    start_time: Timestamp,
    is_preemptible: bool,
    cancellation: Arc<AtomicBool>,
}

struct JobShare {
    /// Of the tasks that have ended.
    used_time: Duration,
    /// When the job arrived, or last got the worker that is not preempted.
    turn_time: Timestamp,
}

#[derive(Default)]
pub(crate) struct WorkerScheduler {
    slots: Vec<Slot>,
    shares: FxHashMap<JobNumber, JobShare>,
    last_task: TaskId,
}

impl WorkerScheduler {
    fn get_used_time(&self, job: JobNumber, now: Timestamp) -> Duration {
        let running_time: Duration =
            self.slots.iter().filter(|slot| slot.job == job).map(|slot| now - slot.start_time).sum();
        running_time + self.shares.get(&job).map_or(Duration::ZERO, |share| share.used_time)
    }

    /// Returns which of `waiting_jobs` may start a task now. If none, a worker may be preempted for a later call.
    pub(crate) fn choose_job(
        &mut self,
        waiting_jobs: &[JobNumber],
        worker_count: usize,
        now: Timestamp,
    ) -> Option<JobNumber> {
        for &job in waiting_jobs {
            self.shares.entry(job).or_insert(JobShare { used_time: Duration::ZERO, turn_time: now });
        }
        if self.slots.len() < worker_count && self.slots.iter().all(|slot| slot.is_preemptible) {
            return waiting_jobs
                .iter()
                .copied()
                .min_by_key(|job| (self.shares[job].turn_time, self.shares[job].used_time));
        }
        let (used_time, job) = waiting_jobs.iter().map(|&job| (self.get_used_time(job, now), job)).min()?;
        if self.slots.len() < worker_count {
            return Some(job);
        }
        let victims = self.slots.iter().filter(|slot| slot.is_preemptible);
        if let Some(victim) = victims.max_by_key(|slot| (self.get_used_time(slot.job, now), slot.start_time))
            && self.get_used_time(victim.job, now) > PREEMPTION_FACTOR * used_time + PREEMPTION_TIME_MIN
        {
            victim.cancellation.store(true, Ordering::Relaxed);
        }
        None
    }

    /// Returns the id of the new task, and the flag that interrupts it.
    pub(crate) fn begin_task(&mut self, job: JobNumber, now: Timestamp) -> (TaskId, Arc<AtomicBool>) {
        self.last_task.0 += 1;
        let (is_preemptible, cancellation) = (self.slots.iter().any(|slot| !slot.is_preemptible), Arc::default());
        if let Some(share) = self.shares.get_mut(&job).filter(|_| !is_preemptible) {
            share.turn_time = now;
        }
        self.slots.push(Slot {
            task: self.last_task,
            job,
            start_time: now,
            is_preemptible,
            cancellation: Arc::clone(&cancellation),
        });
        (self.last_task, cancellation)
    }

    pub(crate) fn end_task(&mut self, task: TaskId, now: Timestamp) {
        for slot in self.slots.extract_if(.., |slot| slot.task == task) {
            self.shares.entry(slot.job).and_modify(|share| share.used_time += now - slot.start_time);
        }
    }

    pub(crate) fn count_tasks(&self) -> usize {
        self.slots.len()
    }

    pub(crate) fn remove_idle_jobs(&mut self, quotas: &JobQuotas) {
        self.shares.retain(|&job, _| quotas.has_long_stops(job));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_job_preempts_one_worker_and_large_job_keeps_its_turn_on_the_other() {
        let (at_second, [large, small, later]) =
            (|seconds| Timestamp(Duration::from_secs(seconds)), [1, 2, 3].map(JobNumber));
        let mut scheduler = WorkerScheduler::default();
        let [first, second] = [(); 2].map(|()| {
            assert_eq!(scheduler.choose_job(&[large], 2, at_second(0)), Some(large));
            scheduler.begin_task(large, at_second(0))
        });
        let read_flags = || [&first.1, &second.1].map(|flag| flag.load(Ordering::Relaxed));
        assert_eq!((scheduler.choose_job(&[large], 2, at_second(1)), read_flags()), (None, [false, false]));
        assert_eq!((scheduler.choose_job(&[large, small], 2, at_second(1)), read_flags()), (None, [false, true]));
        scheduler.end_task(second.0, at_second(1));
        assert_eq!(scheduler.choose_job(&[large, small], 2, at_second(1)), Some(small));
        scheduler.begin_task(small, at_second(1));
        scheduler.end_task(first.0, at_second(2));
        assert_eq!(scheduler.choose_job(&[later, small, large], 2, at_second(2)), Some(large));
    }
}
