//! A bounded cache of verified modules, by job. The home shards hold the durable copies.

use std::cell::Cell;
use std::cmp::Reverse;
use std::num::NonZeroU32;
use std::rc::Rc;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use itertools::Itertools;
use meshvm_protocol::{Budget, JobDefinition, JobNumber, Placement};
use meshvm_vm::{LoadError, Module};
use rustc_hash::FxHashMap;

use super::inline_slice::InlineSlice;
use super::predicted_parts::PredictionScore;
use crate::codec::{decode, encode};
use crate::error::FatalError;
use crate::state::Shard;
use crate::store::keys;

const JOB_COUNT_MAX: usize = 1024;
/// Modules and their idle heaps may take this part of the memory budget.
const BUDGET_DIVISOR: usize = 3;
/// `JOB_COUNT_MAX` suffices for the modules up to this size, so larger ones do not evict them.
const SMALL_MODULE_BYTES_MAX: usize = 64 << 10;
/// The calls of `remove_unused`, one per heartbeat, after which an unused module loses its idle heaps.
const HEAP_SWEEP_COUNT: u64 = 10;
/// The same, after which an unused job is removed.
const JOB_SWEEP_COUNT: u64 = 600;
/// A node sends a small definition ahead of its first states of a job, which saves their receivers a round trip.
const FORWARD_COUNT: u8 = 2;
const FORWARDED_BYTES_MAX: usize = 16 << 10;

#[derive(Clone)]
pub(crate) struct LoadedJob {
    pub module: Arc<Module>,
    pub budget: Budget,
    pub placement: Placement,
    /// What a recent stop of the job has scanned on this node.
    pub scanned_bytes: Rc<Cell<usize>>,
    /// How many parts of its input the job's last delegated stop on this node requested.
    pub input_request_count: Rc<Cell<usize>>,
    pub prediction_score: PredictionScore,
    pub inline_slice: Rc<InlineSlice>,
    pub max_attempts: Option<NonZeroU32>,
}

struct CachedJob {
    job: LoadedJob,
    /// The encoded definition, while it is still to be forwarded this many times.
    forwarding: Option<(Bytes, u8)>,
    /// Values of `ModuleCache::sweep_count`.
    load_sweep: u64,
    last_use_sweep: u64,
}

#[derive(Default)]
pub(crate) struct ModuleCache {
    jobs: FxHashMap<JobNumber, CachedJob>,
    /// By hash, every module on this node, also if only a running stop has it. Jobs with equal modules share one.
    modules: FxHashMap<[u8; 32], Weak<Module>>,
    sweep_count: u64,
}

impl ModuleCache {
    pub(crate) fn get(&mut self, number: JobNumber) -> Option<LoadedJob> {
        let cached = self.jobs.get_mut(&number)?;
        cached.last_use_sweep = self.sweep_count;
        Some(cached.job.clone())
    }

    /// Looks in the cache, then in `shard`.
    pub(crate) fn find_job(&mut self, number: JobNumber, shard: &Shard) -> Result<Option<LoadedJob>, FatalError> {
        if let Some(job) = self.get(number) {
            return Ok(Some(job));
        }
        let definition = shard.table.read().get_inline(&keys::encode_job_definition(number))?;
        Ok(definition.and_then(|definition| self.load_encoded(number, definition)))
    }

    /// A definition that the home accepted and this node cannot load stalls the job; it does not fail it.
    pub(crate) fn load_encoded(&mut self, number: JobNumber, definition: &[u8]) -> Option<LoadedJob> {
        let definition = decode::<JobDefinition>(definition).map_err(|error| error.to_string());
        let job = definition.and_then(|definition| self.load(number, &definition).map_err(|error| error.to_string()));
        job.inspect_err(|error| tracing::error!(job = %number, %error, "cannot load the job's module")).ok()
    }

    pub(crate) fn get_placement(&self, number: JobNumber) -> Option<Placement> {
        self.jobs.get(&number).map(|cached| cached.job.placement)
    }

    /// Returns the encoded definition if it should precede the job's next state.
    pub(crate) fn take_forwarded_definition(&mut self, number: JobNumber) -> Option<Bytes> {
        let forwarding = &mut self.jobs.get_mut(&number)?.forwarding;
        let (definition, count) = forwarding.take()?;
        *forwarding = (count > 1).then(|| (definition.clone(), count - 1));
        Some(definition)
    }

    pub(crate) fn load(&mut self, number: JobNumber, definition: &JobDefinition) -> Result<LoadedJob, LoadError> {
        let shared = self.modules.entry(Module::compute_hash(&definition.module)).or_default();
        let module = shared.upgrade().map_or_else(|| Module::load(&definition.module).map(Arc::new), Ok)?;
        *shared = Arc::downgrade(&module);
        let job = LoadedJob {
            module,
            budget: definition.budget,
            placement: definition.placement,
            scanned_bytes: Rc::default(),
            input_request_count: Rc::default(),
            prediction_score: PredictionScore::default(),
            inline_slice: Rc::default(),
            max_attempts: definition.max_attempts,
        };
        if self.jobs.len() >= JOB_COUNT_MAX
            && let Some((&least_recent, _)) = self.jobs.iter().min_by_key(|(_, cached)| cached.last_use_sweep)
        {
            self.jobs.remove(&least_recent);
        }
        let forwarding =
            (definition.module.len() <= FORWARDED_BYTES_MAX).then(|| (encode(definition).into(), FORWARD_COUNT));
        let sweep = self.sweep_count;
        self.jobs.insert(number, CachedJob { job: job.clone(), forwarding, load_sweep: sweep, last_use_sweep: sweep });
        Ok(job)
    }

    fn memory_bytes(&self) -> usize {
        self.modules.values().filter_map(Weak::upgrade).map(|module| module.memory_bytes()).sum()
    }

    /// Frees what has not been used for long. Above the share of `budget_bytes`, it frees idle heaps and then modules, the
    /// least recently used first.
    pub(crate) fn remove_unused(&mut self, budget_bytes: usize) {
        let (sweep, bytes_max) = (self.sweep_count, budget_bytes / BUDGET_DIVISOR);
        self.sweep_count += 1;
        self.jobs.retain(|_, cached| sweep - cached.last_use_sweep < JOB_SWEEP_COUNT);
        self.modules.retain(|_, module| module.strong_count() > 0);

        let jobs = self.jobs.values().sorted_by_key(|cached| Reverse(cached.last_use_sweep));
        let uses = jobs.map(|cached| (cached.last_use_sweep, cached.job.module.clone()));
        let uses: Vec<_> = uses.unique_by(|(_, module)| Arc::as_ptr(module)).collect();
        let mut bytes = self.memory_bytes();
        for (last_use_sweep, module) in uses.iter().rev() {
            if bytes > bytes_max || sweep - last_use_sweep >= HEAP_SWEEP_COUNT {
                bytes = bytes.saturating_sub(module.memory_bytes());
                module.free_idle_heaps();
                bytes += module.memory_bytes();
            }
        }
        for (_, module) in uses.iter().skip(1).rev() {
            if bytes > bytes_max && module.memory_bytes() > SMALL_MODULE_BYTES_MAX {
                bytes = bytes.saturating_sub(module.memory_bytes());
                // The stops that have waited for a module run before it is evicted.
                self.jobs.retain(|_, cached| !Arc::ptr_eq(&cached.job.module, module) || cached.load_sweep == sweep);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET_BYTES: usize = 512 << 20;
    const TEXT_BYTES: usize = 8_000_000;

    fn load_job(cache: &mut ModuleCache, number: u64, variant: u64) -> Arc<Module> {
        let source = format!("TEXT = '{variant}' * {TEXT_BYTES}\ndef main(request): return TEXT[0]");
        let module = meshvm_compiler::compile(&source).unwrap().into();
        let definition =
            JobDefinition { module, budget: Budget::default(), placement: Placement::Auto, max_attempts: None };
        cache.load(JobNumber(number), &definition).unwrap().module
    }

    fn count_jobs(cache: &ModuleCache) -> usize {
        (0..10).filter_map(|number| cache.get_placement(JobNumber(number))).count()
    }

    #[test]
    fn jobs_that_fit_stay_and_an_evicted_module_in_use_is_not_loaded_twice() {
        let mut cache = ModuleCache::default();
        let modules: Vec<_> = (0..10).map(|number| load_job(&mut cache, number, number)).collect();
        (0..2).for_each(|_| cache.remove_unused(BUDGET_BYTES));
        assert_eq!(count_jobs(&cache), 10);
        cache.remove_unused(TEXT_BYTES);
        assert_eq!(count_jobs(&cache), 1);
        assert!((0..).zip(modules).all(|(variant, module)| Arc::ptr_eq(&module, &load_job(&mut cache, 10, variant))));
    }

    #[test]
    fn unused_job_loses_its_heaps_and_then_its_module() {
        let mut cache = ModuleCache::default();
        let (module, mut machine) = (load_job(&mut cache, 0, 0), meshvm_vm::Machine::new());
        let module_bytes = cache.memory_bytes();
        machine.start(&module, Budget::default(), Bytes::from_static(meshvm_document::NIL)).unwrap();
        machine.run(&mut std::collections::BTreeMap::new(), u64::MAX);
        drop((module, machine));
        assert!(cache.memory_bytes() > module_bytes + TEXT_BYTES);
        (0..=HEAP_SWEEP_COUNT).for_each(|_| cache.remove_unused(BUDGET_BYTES));
        assert_eq!(cache.memory_bytes(), module_bytes);
        (0..JOB_SWEEP_COUNT).for_each(|_| cache.remove_unused(BUDGET_BYTES));
        assert_eq!(cache.memory_bytes(), 0);
    }
}
