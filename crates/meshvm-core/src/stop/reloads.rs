//! Limits the rate at which evicted modules are loaded again, so that loading cannot take all of the core's time.

use std::collections::VecDeque;

use meshvm_protocol::JobNumber;
use meshvm_vm::Module;
use rustc_hash::FxHashMap;

/// What each queue may load per sweep of the cache, in bytes of a module's data.
const COST_PER_SWEEP: usize = 16 << 20;
/// Verifying code takes about this many times as long as copying data of the same size in memory.
const CODE_COST_FACTOR: usize = 8;

struct EvictedJob {
    remaining_cost: usize,
    was_idle: bool,
    is_queued: bool,
    eviction_sweep: u64,
}

#[derive(Default)]
pub(super) struct Reloads {
    jobs: FxHashMap<JobNumber, EvictedJob>,
    /// By `was_idle`, so that a job that is rarely used does not wait behind the running jobs that do not fit.
    queues: [VecDeque<JobNumber>; 2],
}

impl Reloads {
    pub(super) fn record_eviction(&mut self, number: JobNumber, module: &Module, was_idle: bool, eviction_sweep: u64) {
        let data_bytes = 2 * module.get_shared_bytes();
        let remaining_cost = data_bytes + CODE_COST_FACTOR * (module.get_running_bytes() - data_bytes);
        self.jobs.insert(number, EvictedJob { remaining_cost, was_idle, is_queued: false, eviction_sweep });
    }

    pub(super) fn record_load(&mut self, number: JobNumber) {
        self.jobs.remove(&number);
    }

    /// Returns whether the job may load its module. If not, it is queued for a turn.
    pub(super) fn request_turn(&mut self, number: JobNumber) -> bool {
        let Some(job) = self.jobs.get_mut(&number) else { return true };
        if !std::mem::replace(&mut job.is_queued, true) {
            self.queues[usize::from(job.was_idle)].push_back(number);
        }
        false
    }

    /// Call once per sweep. Also forgets the jobs that were evicted before `expiry_sweep` and have requested no turn.
    pub(super) fn grant_turns(&mut self, expiry_sweep: u64) {
        self.jobs.retain(|_, job| job.is_queued || job.eviction_sweep >= expiry_sweep);
        for queue in &mut self.queues {
            let mut credit = COST_PER_SWEEP;
            while let Some(number) = queue.pop_front() {
                let Some(job) = self.jobs.get_mut(&number) else { continue };
                if job.remaining_cost > credit {
                    job.remaining_cost -= credit;
                    queue.push_front(number);
                    break;
                }
                credit -= job.remaining_cost;
                self.jobs.remove(&number);
            }
        }
    }
}
