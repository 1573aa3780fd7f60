//! The memory that each job holds on a node. A job above a quota starts no more programs there.

use meshvm_protocol::JobNumber;
use rustc_hash::FxHashMap;

use super::memory::{Memory, Pool};

#[derive(Default)]
pub(crate) struct JobUsage {
    /// Outbound states that wait for a congested or silent destination.
    pub delayed_states: Pool,
    /// The inputs that running programs have left on this node.
    pub resident_inputs: Pool,
    /// The states of the stops that run on a worker or wait for one.
    pub long_stops: Pool,
}

#[derive(Default)]
pub(crate) struct JobQuotas {
    jobs: FxHashMap<JobNumber, JobUsage>,
}

impl JobQuotas {
    pub(crate) fn get_usage(&mut self, job: JobNumber) -> &JobUsage {
        self.jobs.entry(job).or_default()
    }

    pub(crate) fn is_exceeded(&self, job: JobNumber, memory: &Memory) -> bool {
        self.jobs.get(&job).is_some_and(|usage| {
            usage.delayed_states.used() + usage.long_stops.used() >= memory.job_delay_limit
                || usage.resident_inputs.used() > memory.resident_inputs.limit / 2
        })
    }

    pub(super) fn has_long_stops(&self, job: JobNumber) -> bool {
        self.jobs.get(&job).is_some_and(|usage| usage.long_stops.used() > 0)
    }

    pub(crate) fn remove_unused(&mut self) {
        self.jobs.retain(|_, usage| {
            usage.delayed_states.used() + usage.resident_inputs.used() + usage.long_stops.used() > 0
        });
    }
}
