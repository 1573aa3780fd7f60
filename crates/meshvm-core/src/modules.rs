//! A bounded cache of verified modules, by job. The home shards hold the durable copies.

use std::cell::Cell;
use std::num::NonZeroU32;
use std::rc::Rc;
use std::sync::Arc;

use meshvm_protocol::{Budget, JobDefinition, JobNumber, Placement};
use meshvm_vm::{LoadError, Module};
use rustc_hash::FxHashMap;

use crate::memory::Pool;
use crate::planner::Planner;

const JOB_COUNT_MAX: usize = 1024;
const ENCODED_BYTES_MAX: usize = 4 << 20;

#[derive(Clone)]
pub(crate) struct LoadedJob {
    pub module: Arc<Module>,
    pub budget: Budget,
    pub placement: Placement,
    /// What a recent stop of the job has scanned on this node.
    pub scanned_bytes: Rc<Cell<usize>>,
    /// Whether the job's last stop on this node requested a part of its input.
    pub has_requested_input: Rc<Cell<bool>>,
    pub max_attempts: Option<NonZeroU32>,
}

struct CachedJob {
    job: LoadedJob,
    planner: Planner,
    /// The job's outbound states that wait for a congested or silent destination.
    delayed_states: Pool,
    /// The inputs that the job's running programs have left on this node.
    resident_inputs: Pool,
    encoded_bytes: usize,
    last_use: u64,
}

#[derive(Default)]
pub(crate) struct ModuleCache {
    jobs: FxHashMap<JobNumber, CachedJob>,
    encoded_bytes: usize,
    use_count: u64,
}

impl ModuleCache {
    pub(crate) fn get(&mut self, number: JobNumber) -> Option<LoadedJob> {
        let cached = self.jobs.get_mut(&number)?;
        self.use_count += 1;
        cached.last_use = self.use_count;
        Some(cached.job.clone())
    }

    pub(crate) fn get_delayed_states(&self, number: JobNumber) -> Option<&Pool> {
        self.jobs.get(&number).map(|cached| &cached.delayed_states)
    }

    pub(crate) fn get_resident_inputs(&self, number: JobNumber) -> Option<&Pool> {
        self.jobs.get(&number).map(|cached| &cached.resident_inputs)
    }

    pub(crate) fn get_planner(&mut self, number: JobNumber) -> Option<&mut Planner> {
        self.jobs.get_mut(&number).map(|cached| &mut cached.planner)
    }

    pub(crate) fn load(&mut self, number: JobNumber, definition: &JobDefinition) -> Result<LoadedJob, LoadError> {
        let job = LoadedJob {
            module: Arc::new(Module::load(&definition.module)?),
            budget: definition.budget,
            placement: definition.placement,
            scanned_bytes: Rc::default(),
            has_requested_input: Rc::default(),
            max_attempts: definition.max_attempts,
        };
        self.remove(number);
        while (self.jobs.len() >= JOB_COUNT_MAX || self.encoded_bytes > ENCODED_BYTES_MAX)
            && let Some((&least_recent, _)) = self.jobs.iter().min_by_key(|(_, cached)| cached.last_use)
        {
            self.remove(least_recent);
        }
        let encoded_bytes = definition.module.len();
        self.encoded_bytes += encoded_bytes;
        self.jobs.insert(
            number,
            CachedJob {
                job: job.clone(),
                planner: Planner::new(definition.placement),
                delayed_states: Pool::new(0),
                resident_inputs: Pool::new(0),
                encoded_bytes,
                last_use: self.use_count,
            },
        );
        Ok(job)
    }

    fn remove(&mut self, number: JobNumber) {
        self.encoded_bytes -= self.jobs.remove(&number).map_or(0, |cached| cached.encoded_bytes);
    }
}
