//! The order in which the queues of an inbox run: jobs of one rank take turns by gas, and the partitions of a job by stops.

use std::collections::VecDeque;

use meshvm_protocol::JobNumber;
use rustc_hash::FxHashMap;

use crate::flow::Rank;
use crate::token::QueueKey;

const TURN_GAS: u64 = 200_000;

#[derive(Default)]
struct RunnableJob {
    /// Not empty.
    partitions: VecDeque<QueueKey>,
    /// A turn continues after the stops of jobs with a higher rank.
    turn_gas: u64,
}

#[derive(Default)]
pub(super) struct RunQueue {
    /// Of each rank, the first job has the turn.
    order: VecDeque<JobNumber>,
    jobs: FxHashMap<JobNumber, RunnableJob>,
    /// The index in `order` of the job of the last stop.
    last_index: usize,
}

impl RunQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub(super) fn has_runnable_job(&self, may_run: impl Fn(JobNumber) -> bool) -> bool {
        self.order.iter().any(|&job| may_run(job))
    }

    pub(super) fn count_queues(&self, job: JobNumber) -> usize {
        self.jobs.get(&job).map_or(0, |job| job.partitions.len())
    }

    pub(super) fn push_queue(&mut self, (job, partition): (JobNumber, QueueKey)) {
        let partitions = &mut self.jobs.entry(job).or_default().partitions;
        if partitions.is_empty() {
            self.order.push_back(job);
        }
        partitions.push_back(partition);
    }

    /// `get_rank` returns `None` for a job that must wait. Without `compares_ranks`, the first other job goes first.
    /// `take_stop` also returns whether the queue has more stops.
    pub(super) fn take_next<T>(
        &mut self,
        compares_ranks: bool,
        get_rank: impl Fn(JobNumber) -> Option<Rank>,
        take_stop: impl FnOnce((JobNumber, QueueKey)) -> (T, bool),
    ) -> Option<T> {
        let mut candidates =
            self.order.iter().enumerate().filter_map(|(index, &job)| Some((index, job, get_rank(job)?)));
        let (index, job, _) =
            if compares_ranks { candidates.rev().max_by_key(|&(.., rank)| rank) } else { candidates.next() }?;
        self.last_index = index;
        let partitions = &mut self.jobs.get_mut(&job)?.partitions;
        let partition = partitions.pop_front()?;
        let (stop, has_more) = take_stop((job, partition));
        if has_more {
            partitions.push_back(partition);
        } else if partitions.is_empty() {
            self.jobs.remove(&job);
            self.order.remove(index);
        }
        Some(stop)
    }

    /// For the stop that `take_next` has returned last.
    pub(super) fn charge_gas(&mut self, job: JobNumber, gas: u64) {
        if self.order.len() > 1
            && self.order.get(self.last_index) == Some(&job)
            && let Some(RunnableJob { turn_gas, .. }) = self.jobs.get_mut(&job)
        {
            *turn_gas += gas;
            if *turn_gas >= TURN_GAS {
                *turn_gas = 0;
                self.order.remove(self.last_index);
                self.order.push_back(job);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::Priority;

    use super::*;

    #[test]
    fn throttled_jobs_take_turns_between_the_stops_of_a_higher_one() {
        let (mut queue, mut stop_counts) = (RunQueue::default(), [0; 3]);
        (0..3).for_each(|job| queue.push_queue((JobNumber(job), QueueKey::hash(b""))));
        for index in 0..4000 {
            let get_rank = |job: JobNumber| match job.0 {
                1 => Some(Rank::Ordinary(Priority::High)),
                _ => (index % 10 == 0).then_some(Rank::Throttled),
            };
            let job = queue.take_next(true, get_rank, |(job, _)| (job, true)).unwrap();
            queue.charge_gas(job, TURN_GAS / 10);
            stop_counts[job.0 as usize] += 1;
        }
        assert_eq!(stop_counts, [200, 3600, 200]);
    }
}
