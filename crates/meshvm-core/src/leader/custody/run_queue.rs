//! The order in which the queues of an inbox run: jobs take turns by gas, and the partitions of a job by stops.

use std::collections::VecDeque;

use meshvm_protocol::JobNumber;
use rustc_hash::FxHashMap;

use crate::token::QueueKey;

const TURN_GAS: u64 = 200_000;

#[derive(Default)]
pub(super) struct RunQueue {
    /// The first job has the turn.
    jobs: VecDeque<JobNumber>,
    /// No list is empty.
    partitions: FxHashMap<JobNumber, VecDeque<QueueKey>>,
    turn_gas: u64,
}

impl RunQueue {
    pub(super) fn has_runnable_job(&self, may_run: impl Fn(JobNumber) -> bool) -> bool {
        self.jobs.iter().any(|&job| may_run(job))
    }

    pub(super) fn count_queues(&self, job: JobNumber) -> usize {
        self.partitions.get(&job).map_or(0, VecDeque::len)
    }

    pub(super) fn push_queue(&mut self, (job, partition): (JobNumber, QueueKey)) {
        let partitions = self.partitions.entry(job).or_default();
        if partitions.is_empty() {
            self.jobs.push_back(job);
        }
        partitions.push_back(partition);
    }

    /// `take_stop` also returns whether the queue has more stops.
    pub(super) fn take_next<T>(
        &mut self,
        may_run: impl Fn(JobNumber) -> bool,
        take_stop: impl FnOnce((JobNumber, QueueKey)) -> (T, bool),
    ) -> Option<T> {
        if let index @ 1.. = self.jobs.iter().position(|&job| may_run(job))? {
            self.jobs.rotate_left(index);
            self.turn_gas = 0;
        }
        let job = *self.jobs.front()?;
        let partitions = self.partitions.get_mut(&job)?;
        let partition = partitions.pop_front()?;
        let (stop, has_more) = take_stop((job, partition));
        if has_more {
            partitions.push_back(partition);
        } else if partitions.is_empty() {
            self.partitions.remove(&job);
            self.jobs.pop_front();
            self.turn_gas = 0;
        }
        Some(stop)
    }

    pub(super) fn charge_gas(&mut self, job: JobNumber, gas: u64) {
        if self.jobs.front() == Some(&job) {
            self.turn_gas += gas;
            if self.turn_gas >= TURN_GAS {
                self.jobs.rotate_left(1);
                self.turn_gas = 0;
            }
        }
    }
}
