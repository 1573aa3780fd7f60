//! Shares a node's workers among the jobs that have long stops (journal/decisions/workers.md).
//!
//! One worker serves the jobs in turn and is not preempted, so every stop ends. The others serve the job that has had
//! the least time, and preempt a job that has had much more, so a small job waits for no endless loop.
//! A job that keeps being preempted swaps roles with that one worker, whose job then keeps its next turn twice as long.
//! To swap back, that job must wait for twice the duration of the run that it lost, so the shorter stop ends first.
//!
//! A job's time counts for less, and its wait for a turn for more, the higher its priority is.
//!
//! Within a job, the stops take turns: its latest run expires if another stop waits
//! (journal/bugs/B305-overlapping-run-starves.md). That does not end a turn that the job has taken from another.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use meshvm_protocol::{JobNumber, Priority};
use rustc_hash::FxHashMap;

use super::quotas::JobQuotas;
use crate::io::Timestamp;

/// A job is preempted once it has had this many times the time of a waiting one, plus `PREEMPTION_TIME_MIN`.
const PREEMPTION_FACTOR: u32 = 4;
const PREEMPTION_TIME_MIN: Duration = Duration::from_millis(20);
/// After this many preemptions in a row, a job may end another job's turn.
const PREEMPTION_COUNT_MAX: u32 = 3;
const TURN_DURATION_MIN: Duration = Duration::from_secs(2);
const RUN_TIMEOUT_MIN: Duration = Duration::from_millis(500);

/// The ratio between the shares of two jobs whose priorities are adjacent.
const PRIORITY_FACTOR: u32 = 32;

/// Each new maximum of a stop's timeouts exceeds the sum before it, so a stop loses less than three times its duration.
const STOP_TIMEOUT_BASE: u32 = 3;
/// With a larger one, the time of a round would grow much faster than the number of endless stops.
const JOB_TIMEOUT_BASE: u32 = 2;

/// `RUN_TIMEOUT_MIN` times `base` to the power of 0, 1, 0, 2, 0, 1, 0, 3 and so on. It reaches any duration, while most values are small.
fn compute_run_timeout(base: u32, expiry_count: u32) -> Duration {
    RUN_TIMEOUT_MIN * base.saturating_pow(expiry_count.trailing_ones())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct TaskId(pub u64);

struct Slot {
    task: TaskId,
    job: JobNumber,
    start_time: Timestamp,
    /// Present if the job has taken this turn from another. The turn then outlasts the expiry of a run.
    turn_start: Option<Timestamp>,
    has_expired: bool,
    /// Of the stop's earlier runs.
    expiry_count: u32,
    is_preemptible: bool,
    cancellation: Arc<AtomicBool>,
}

#[derive(Default)]
struct JobShare {
    priority: Priority,
    /// Of the tasks that have ended, weighted by `weigh_time`.
    used_time: Duration,
    /// When the job arrived, or last got the worker that is not preempted.
    turn_time: Timestamp,
    /// No other job ends a shorter turn of this one. It doubles whenever one is ended.
    turn_duration: Duration,
    /// The duration of the longest turn that another job has ended, until a task of this job runs to its end.
    lost_duration: Duration,
    /// Since the job's last task that was not interrupted.
    preemption_count: u32,
    /// Of the runs of all its stops.
    expiry_count: u32,
    /// Of the tasks that were not interrupted.
    longest_duration: Duration,
}

impl JobShare {
    fn weigh_time(&self, time: Duration) -> Duration {
        match self.priority {
            Priority::Low => time * PRIORITY_FACTOR,
            Priority::Normal => time,
            Priority::High => time / PRIORITY_FACTOR,
        }
    }

    fn weigh_wait(&self, now: Timestamp) -> Duration {
        (now - self.turn_time) * PRIORITY_FACTOR.pow(self.priority as u32)
    }
}

#[derive(Default)]
pub(crate) struct WorkerScheduler {
    slots: Vec<Slot>,
    shares: FxHashMap<JobNumber, JobShare>,
    last_task: TaskId,
    /// The job and the `turn_start` of the run that has just expired on the worker that is not preempted.
    continued_turn: Option<(JobNumber, Timestamp)>,
}

impl WorkerScheduler {
    fn get_used_time(&self, job: JobNumber, now: Timestamp) -> Duration {
        let running_time: Duration =
            self.slots.iter().filter(|slot| slot.job == job).map(|slot| now - slot.start_time).sum();
        self.shares.get(&job).map_or(running_time, |share| share.used_time + share.weigh_time(running_time))
    }

    fn get_share(&mut self, job: JobNumber, now: Timestamp) -> &mut JobShare {
        self.shares.entry(job).or_insert(JobShare { turn_time: now, ..JobShare::default() })
    }

    pub(crate) fn set_priority(&mut self, job: JobNumber, priority: Priority, now: Timestamp) {
        let share = self.get_share(job, now);
        // A raised job has no debt from its earlier weight.
        share.used_time /= PRIORITY_FACTOR.pow((priority as u32).saturating_sub(share.priority as u32));
        share.priority = priority;
    }

    /// Returns which of `waiting_jobs` may start a task now. If none, a worker may be preempted for a later call.
    pub(crate) fn choose_job(
        &mut self,
        waiting_jobs: &[JobNumber],
        worker_count: usize,
        now: Timestamp,
    ) -> Option<JobNumber> {
        for &job in waiting_jobs {
            self.get_share(job, now);
        }
        if self.slots.len() < worker_count && self.slots.iter().all(|slot| slot.is_preemptible) {
            let is_new_turn = |job| self.continued_turn.is_none_or(|(continued_job, _)| continued_job != job);
            let get_rank = |job: &JobNumber| {
                (is_new_turn(*job), std::cmp::Reverse(self.shares[job].weigh_wait(now)), self.shares[job].used_time)
            };
            return waiting_jobs.iter().copied().min_by_key(get_rank);
        }
        let (used_time, job) = waiting_jobs.iter().map(|&job| (self.get_used_time(job, now), job)).min()?;
        if self.slots.len() < worker_count {
            return Some(job);
        }
        let victims = self.slots.iter().enumerate().filter(|(_, slot)| slot.is_preemptible);
        if let Some((index, victim)) =
            victims.max_by_key(|(_, slot)| (self.get_used_time(slot.job, now), slot.start_time))
            && self.get_used_time(victim.job, now) > PREEMPTION_FACTOR * used_time + PREEMPTION_TIME_MIN
            && !victim.cancellation.load(Ordering::Relaxed)
        {
            self.preempt_task(index, now);
        }
        None
    }

    /// Interrupts the task in slot `index`, or the one whose turn it takes over.
    fn preempt_task(&mut self, mut index: usize, now: Timestamp) {
        let job = self.slots[index].job;
        let lost_duration = self.shares.get(&job).map_or(Duration::ZERO, |share| share.lost_duration);
        let duration_min = TURN_DURATION_MIN.max(2 * lost_duration);
        let has_expired_turn = |slot: &Slot| {
            let turn_duration = self.shares.get(&slot.job).map_or(Duration::ZERO, |share| share.turn_duration);
            !slot.is_preemptible
                && slot.job != job
                && now - slot.turn_start.unwrap_or(slot.start_time) > turn_duration.max(duration_min)
        };
        if self.shares.get(&job).is_some_and(|share| share.preemption_count >= PREEMPTION_COUNT_MAX)
            && let Some(turn_index) = self.slots.iter().position(has_expired_turn)
        {
            let slot = &mut self.slots[index];
            (slot.is_preemptible, slot.turn_start) = (false, Some(slot.start_time));
            index = turn_index;
            let slot = &mut self.slots[index];
            slot.is_preemptible = true;
            self.shares.entry(slot.job).and_modify(|share| {
                share.turn_duration = 2 * share.turn_duration.max(TURN_DURATION_MIN);
                share.lost_duration = share.lost_duration.max(now - slot.start_time);
            });
        }
        self.slots[index].cancellation.store(true, Ordering::Relaxed);
        self.shares.entry(self.slots[index].job).and_modify(|share| share.preemption_count += 1);
    }

    /// A run of `job` that has lasted longer may be endless.
    pub(crate) fn get_expected_duration(&self, job: JobNumber) -> Duration {
        self.shares.get(&job).map_or(Duration::ZERO, |share| 2 * share.longest_duration)
    }

    /// For a `job` with a stop that has found no worker. Interrupts its latest task if that has expired, and returns it.
    pub(crate) fn interrupt_expired_task(&mut self, job: JobNumber, now: Timestamp) -> Option<TaskId> {
        let is_interrupted = self.slots.iter().any(|slot| slot.job == job && slot.cancellation.load(Ordering::Relaxed));
        let expected_duration = self.get_expected_duration(job);
        let slot = self.slots.iter_mut().rfind(|slot| slot.job == job && !is_interrupted)?;
        let share = self.shares.get_mut(&job)?;
        // The job's count finds the duration of many equal stops after few runs.
        let timeout = compute_run_timeout(STOP_TIMEOUT_BASE, slot.expiry_count)
            .max(compute_run_timeout(JOB_TIMEOUT_BASE, share.expiry_count));
        (now - slot.start_time > timeout.max(expected_duration)).then(|| {
            share.expiry_count += 1;
            slot.has_expired = true;
            slot.cancellation.store(true, Ordering::Relaxed);
            slot.task
        })
    }

    /// Returns the id of the new task, and the flag that interrupts it. `expiry_count` runs of its stop have expired.
    pub(crate) fn begin_task(
        &mut self,
        job: JobNumber,
        expiry_count: u32,
        now: Timestamp,
    ) -> (TaskId, Arc<AtomicBool>) {
        self.last_task.0 += 1;
        let (is_preemptible, cancellation) = (self.slots.iter().any(|slot| !slot.is_preemptible), Arc::default());
        if let Some(share) = self.shares.get_mut(&job).filter(|_| !is_preemptible) {
            share.turn_time = now;
        }
        let continued_turn = self.continued_turn.take_if(|_| !is_preemptible).filter(|turn| turn.0 == job);
        self.slots.push(Slot {
            task: self.last_task,
            job,
            start_time: now,
            turn_start: continued_turn.map(|(_, turn_start)| turn_start),
            has_expired: false,
            expiry_count,
            is_preemptible,
            cancellation: Arc::clone(&cancellation),
        });
        (self.last_task, cancellation)
    }

    pub(crate) fn end_task(&mut self, task: TaskId, now: Timestamp) {
        for slot in self.slots.extract_if(.., |slot| slot.task == task) {
            if slot.has_expired && !slot.is_preemptible {
                self.continued_turn = slot.turn_start.map(|turn_start| (slot.job, turn_start));
            }
            self.shares.entry(slot.job).and_modify(|share| {
                share.used_time += share.weigh_time(now - slot.start_time);
                if !slot.cancellation.load(Ordering::Relaxed) {
                    (share.preemption_count, share.lost_duration) = (0, Duration::ZERO);
                    share.longest_duration = share.longest_duration.max(now - slot.start_time);
                }
            });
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
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn high_priority_job_gets_most_workers_and_no_job_starves() {
        let priorities =
            [Priority::High, Priority::Normal, Priority::Normal, Priority::Normal, Priority::Normal, Priority::Low];
        let jobs = Vec::from_iter((0..priorities.len() as u64).map(JobNumber));
        let (mut scheduler, mut task_counts) = (WorkerScheduler::default(), [0; 6]);
        for step in 0..5000 {
            let [start_time, end_time] = [step, step + 1].map(|step| Timestamp(Duration::from_millis(10 * step)));
            jobs.iter().zip(priorities).for_each(|(&job, priority)| scheduler.set_priority(job, priority, start_time));
            let tasks = [(); 2].map(|()| {
                let job = scheduler.choose_job(&jobs, 2, start_time).unwrap();
                task_counts[job.0 as usize] += 1;
                scheduler.begin_task(job, 0, start_time).0
            });
            tasks.into_iter().for_each(|task| scheduler.end_task(task, end_time));
        }
        assert!(task_counts[0] > 8000 && task_counts[5] > 0 && task_counts[1] > 10 * task_counts[5], "{task_counts:?}");
    }

    #[test]
    fn repeatedly_preempted_job_takes_over_the_protection_of_an_endless_stop() {
        let (at_second, [endless, medium, small]) =
            (|seconds| Timestamp(Duration::from_secs(seconds)), [1, 2, 3].map(JobNumber));
        let mut scheduler = WorkerScheduler::default();
        let start_task = |scheduler: &mut WorkerScheduler, job, second| {
            assert_eq!(scheduler.choose_job(&[job], 2, at_second(second)), Some(job));
            scheduler.begin_task(job, 0, at_second(second))
        };
        let mut tasks = [endless, medium].map(|job| (job, start_task(&mut scheduler, job, 0)));
        let mut victims = Vec::new();
        for second in 1..=100 {
            assert_eq!(scheduler.choose_job(&[small], 2, at_second(second)), None);
            let (job, task) = tasks.iter_mut().find(|(_, task)| task.1.load(Ordering::Relaxed)).unwrap();
            scheduler.end_task(task.0, at_second(second));
            let small_task = start_task(&mut scheduler, small, second).0;
            scheduler.end_task(small_task, at_second(second));
            *task = start_task(&mut scheduler, *job, second);
            victims.push(*job);
        }
        for job in [endless, medium] {
            assert!(victims.windows(10).any(|window| !window.contains(&job)), "{job} never runs for 10 s");
        }
    }

    #[test]
    fn old_endless_stop_delays_later_stops_independently_of_its_age() {
        const FIRST_SECOND: u64 = 3600;
        const STOP_SECONDS: u64 = 30;
        let (at_second, [endless, small]) = (|seconds| Timestamp(Duration::from_secs(seconds)), [1, 2].map(JobNumber));
        let (mut scheduler, mut second) = (WorkerScheduler::default(), FIRST_SECOND);
        let start_task = |scheduler: &mut WorkerScheduler, job, second| {
            assert_eq!(scheduler.choose_job(&[job], 2, at_second(second)), Some(job));
            (job, second, scheduler.begin_task(job, 0, at_second(second)))
        };
        let mut tasks = vec![start_task(&mut scheduler, endless, 0)];
        for medium in (3..6).map(JobNumber) {
            let deadline = second + 2 * STOP_SECONDS;
            tasks.push(start_task(&mut scheduler, medium, second));
            while second < tasks[1].1 + STOP_SECONDS {
                second += 1;
                assert!(second < deadline, "the stop of job {medium} has not ended");
                assert_eq!(scheduler.choose_job(&[small], 2, at_second(second)), None);
                let victim = tasks.iter_mut().find(|(_, _, task)| task.1.load(Ordering::Relaxed)).unwrap();
                scheduler.end_task(victim.2.0, at_second(second));
                *victim = start_task(&mut scheduler, victim.0, second);
            }
            scheduler.end_task(tasks.pop().unwrap().2.0, at_second(second));
        }
    }

    /// One worker runs the stops of a job in turn. Returns the second at which each finite stop has ended.
    fn list_end_seconds(durations: &[Duration], finite_count: usize) -> Vec<u64> {
        let (mut scheduler, job, mut now) = (WorkerScheduler::default(), JobNumber(1), Timestamp::default());
        let mut queue = VecDeque::from_iter(durations.iter().map(|&duration| (duration, 0)));
        let mut end_seconds = Vec::new();
        while end_seconds.len() < finite_count && now.0.as_secs() < 100_000 {
            let (duration, expiry_count) = queue.pop_front().unwrap();
            assert_eq!(scheduler.choose_job(&[job], 1, now), Some(job));
            let (task, start_time) = (scheduler.begin_task(job, expiry_count, now).0, now);
            while now - start_time < duration
                && (queue.is_empty() || scheduler.interrupt_expired_task(job, now).is_none())
            {
                now = now + Duration::from_millis(10);
                assert!(now - start_time < Duration::from_secs(1000), "the run has not expired");
            }
            scheduler.end_task(task, now);
            if now - start_time < duration {
                queue.push_back((duration, expiry_count + 1));
            } else {
                end_seconds.push(now.0.as_secs());
            }
        }
        end_seconds
    }

    #[test]
    fn finite_stop_ends_at_any_index_among_endless_ones() {
        for (stop_count, index) in (2..20).flat_map(|count| (0..count).map(move |index| (count, index))) {
            let mut durations = vec![Duration::MAX; stop_count];
            durations[index] = Duration::from_secs(3);
            let end_seconds = list_end_seconds(&durations, 1);
            assert!(end_seconds[0] < 30 * stop_count as u64, "{stop_count} stops, index {index}: {end_seconds:?}");
        }
    }

    #[test]
    fn time_that_equal_stops_lose_does_not_grow_with_their_count() {
        for stop_count in [100, 1000] {
            let end_seconds = list_end_seconds(&vec![Duration::from_secs(10); stop_count], stop_count);
            assert_eq!(end_seconds[stop_count - 1] - 10 * stop_count as u64, 40);
        }
    }

    /// Two workers run `stops` and a job of 250 ms that starts 200 ms after its predecessor. Returns the second at which the
    /// last finite stop has ended.
    fn find_end_second(stops: &[(u64, Duration)]) -> u64 {
        const STEP: Duration = Duration::from_millis(10);
        let (mut scheduler, mut now) = (WorkerScheduler::default(), Timestamp::default());
        let mut queue = Vec::from_iter(stops.iter().map(|&(job, duration)| (JobNumber(job), duration, 0)));
        let mut finite_count = stops.iter().filter(|(_, duration)| *duration < Duration::MAX).count();
        let (mut runs, mut expired_task, mut small_start) = (Vec::new(), None, Some(now + Duration::from_secs(5)));
        while finite_count > 0 && now.0.as_secs() < 3000 {
            now = now + STEP;
            if small_start.take_if(|start_time| *start_time <= now).is_some() {
                queue.push((JobNumber(now.0.as_millis() as u64), Duration::from_millis(250), 0));
            }
            while let Some(job) = scheduler.choose_job(&Vec::from_iter(queue.iter().map(|stop| stop.0)), 2, now) {
                let stop = queue.remove(queue.iter().position(|stop| stop.0 == job).unwrap());
                runs.push((stop, now, scheduler.begin_task(job, stop.2, now)));
            }
            queue
                .iter()
                .for_each(|stop| expired_task = expired_task.or_else(|| scheduler.interrupt_expired_task(stop.0, now)));
            runs.retain(|&((job, duration, expiry_count), start_time, (task, ref cancellation))| {
                if cancellation.load(Ordering::Relaxed) {
                    let has_expired = expired_task.take_if(|expired| *expired == task).is_some();
                    queue.push((job, duration, expiry_count + u32::from(has_expired)));
                } else if now - start_time < duration {
                    return true;
                } else if job.0 < 5000 {
                    finite_count -= 1;
                } else {
                    small_start = Some(now + Duration::from_millis(200));
                }
                scheduler.end_task(task, now);
                false
            });
        }
        now.0.as_secs()
    }

    #[test]
    fn stops_of_a_job_end_beside_endless_stops_of_another_and_small_jobs() {
        let end_seconds = [1, 2, 5].map(|endless_count| {
            [(1, 7), (2, 4), (2, 7), (2, 9), (3, 20)].map(|(finite_count, seconds)| {
                let finite_stops = vec![(2, Duration::from_secs(seconds)); finite_count];
                let end_second = find_end_second(&[vec![(1, Duration::MAX); endless_count], finite_stops].concat());
                end_second / (finite_count as u64 * seconds)
            })
        });
        assert!(end_seconds.as_flattened().iter().all(|&slowdown| slowdown < 10), "{end_seconds:?}");
    }

    #[test]
    fn small_job_preempts_one_worker_and_large_job_keeps_its_turn_on_the_other() {
        let (at_second, [large, small, later]) =
            (|seconds| Timestamp(Duration::from_secs(seconds)), [1, 2, 3].map(JobNumber));
        let mut scheduler = WorkerScheduler::default();
        let [first, second] = [(); 2].map(|()| {
            assert_eq!(scheduler.choose_job(&[large], 2, at_second(0)), Some(large));
            scheduler.begin_task(large, 0, at_second(0))
        });
        let read_flags = || [&first.1, &second.1].map(|flag| flag.load(Ordering::Relaxed));
        assert_eq!((scheduler.choose_job(&[large], 2, at_second(1)), read_flags()), (None, [false, false]));
        assert_eq!((scheduler.choose_job(&[large, small], 2, at_second(1)), read_flags()), (None, [false, true]));
        scheduler.end_task(second.0, at_second(1));
        assert_eq!(scheduler.choose_job(&[large, small], 2, at_second(1)), Some(small));
        scheduler.begin_task(small, 0, at_second(1));
        scheduler.end_task(first.0, at_second(2));
        assert_eq!(scheduler.choose_job(&[later, small, large], 2, at_second(2)), Some(large));
    }
}
