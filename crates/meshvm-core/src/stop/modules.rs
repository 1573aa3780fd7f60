//! A bounded cache of verified modules, by job. The home shards hold the durable copies.
//!
//! If the modules of running jobs do not fit, every node keeps the same ones, the smallest, so that their jobs run at full
//! speed. The other jobs are deferred: they take turns to load their modules, at a limited rate.

use std::cell::Cell;
use std::num::NonZeroU32;
use std::rc::Rc;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use itertools::Itertools;
use meshvm_protocol::{Budget, JobDefinition, JobNumber, Placement};
use meshvm_vm::{LoadError, Module};
use rustc_hash::{FxHashMap, FxHashSet};

use super::inline_slice::InlineSlice;
use super::local_trials::LocalTrials;
use super::predicted_parts::PredictionScore;
use super::reloads::Reloads;
use crate::codec::{decode, encode};
use crate::error::FatalError;
use crate::state::Shard;
use crate::store::keys;

/// Modules, each with a heap, are kept until they reach this part of the memory budget.
const BUDGET_DIVISOR: usize = 2;
/// The modules up to this size of the `RECENT_IDLE_JOB_COUNT` idle jobs that were used last are kept beyond that.
const SMALL_MODULE_BYTES_MAX: usize = 64 << 10;
const RECENT_IDLE_JOB_COUNT: usize = 1024;
/// The calls of `remove_unused`, one per heartbeat, after which an unused job is idle, and its module loses its heaps.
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
    /// Whether that stop has had no part, because it has read all of its input or none.
    pub lacks_input_parts: Rc<Cell<bool>>,
    pub prediction_score: PredictionScore,
    pub inline_slice: Rc<InlineSlice>,
    pub local_trials: Rc<LocalTrials>,
    pub max_attempts: Option<NonZeroU32>,
    /// Runs `JobDefinition::combiner`.
    pub combiner: Option<Rc<LoadedJob>>,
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
    reloads: Reloads,
    sweep_count: u64,
}

impl ModuleCache {
    pub(crate) fn get(&mut self, number: JobNumber) -> Option<LoadedJob> {
        let cached = self.jobs.get_mut(&number)?;
        cached.last_use_sweep = self.sweep_count;
        Some(cached.job.clone())
    }

    /// Returns whether the job's stops may call `find_job`. If not, they must wait and ask again.
    pub(crate) fn request_turn(&mut self, number: JobNumber) -> bool {
        self.reloads.request_turn(number)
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

    /// Returns `None` unless the job is cached.
    pub(crate) fn has_combiner(&self, number: JobNumber) -> Option<bool> {
        self.jobs.get(&number).map(|cached| cached.job.combiner.is_some())
    }

    /// Returns the encoded definition if it should precede the job's next state.
    pub(crate) fn take_forwarded_definition(&mut self, number: JobNumber) -> Option<Bytes> {
        let forwarding = &mut self.jobs.get_mut(&number)?.forwarding;
        let (definition, count) = forwarding.take()?;
        *forwarding = (count > 1).then(|| (definition.clone(), count - 1));
        Some(definition)
    }

    fn load_module(
        &mut self,
        bytes: &[u8],
        budget: Budget,
        definition: &JobDefinition,
    ) -> Result<LoadedJob, LoadError> {
        let shared = self.modules.entry(Module::compute_hash(bytes)).or_default();
        let module = shared.upgrade().map_or_else(|| Module::load(bytes).map(Arc::new), Ok)?;
        *shared = Arc::downgrade(&module);
        Ok(LoadedJob {
            module,
            budget,
            placement: definition.placement,
            scanned_bytes: Rc::default(),
            input_request_count: Rc::default(),
            lacks_input_parts: Rc::default(),
            prediction_score: PredictionScore::default(),
            inline_slice: Rc::default(),
            local_trials: Rc::default(),
            max_attempts: definition.max_attempts,
            combiner: None,
        })
    }

    pub(crate) fn load(&mut self, number: JobNumber, definition: &JobDefinition) -> Result<LoadedJob, LoadError> {
        let mut job = self.load_module(&definition.module, definition.budget, definition)?;
        if let Some(combiner) = &definition.combiner {
            job.combiner = Some(Rc::new(self.load_module(combiner, definition.get_combiner_budget(), definition)?));
        }
        let forwarding = (definition.count_module_bytes() <= FORWARDED_BYTES_MAX)
            .then(|| (encode(definition).into(), FORWARD_COUNT));
        let sweep = self.sweep_count;
        self.reloads.record_load(number);
        self.jobs.insert(number, CachedJob { job: job.clone(), forwarding, load_sweep: sweep, last_use_sweep: sweep });
        Ok(job)
    }

    #[cfg(test)]
    fn memory_bytes(&self) -> usize {
        self.modules.values().filter_map(Weak::upgrade).map(|module| module.memory_bytes()).sum()
    }

    /// Frees what has not been used for long. Above the share of `budget_bytes`, it evicts the modules
    /// of idle jobs, the least recently used first, and then the largest.
    pub(crate) fn remove_unused(&mut self, budget_bytes: usize) {
        let (sweep, bytes_max) = (self.sweep_count, budget_bytes / BUDGET_DIVISOR);
        self.sweep_count += 1;
        self.jobs.retain(|_, cached| sweep - cached.last_use_sweep < JOB_SWEEP_COUNT);
        self.modules.retain(|_, module| module.strong_count() > 0);

        let jobs = self.jobs.iter().map(|(&number, cached)| {
            let idle_sweep_count = Some(sweep - cached.last_use_sweep).filter(|&count| count >= HEAP_SWEEP_COUNT);
            let combiner_bytes = cached.job.combiner.as_ref().map_or(0, |combiner| combiner.module.memory_bytes());
            (idle_sweep_count, cached.job.module.get_running_bytes() + combiner_bytes, number)
        });
        let (mut kept_hashes, mut kept_modules, mut kept_bytes) = (FxHashSet::default(), Vec::new(), 0);
        let mut idle_job_count = 0;
        for (idle_sweep_count, module_bytes, number) in jobs.sorted_unstable() {
            let (cached, is_idle) =
                (self.jobs.get_mut(&number).expect("the job was listed"), idle_sweep_count.is_some());
            cached.forwarding.take_if(|_| idle_job_count > RECENT_IDLE_JOB_COUNT);
            let module = &cached.job.module;
            idle_job_count += usize::from(is_idle);
            let fits = kept_bytes < bytes_max
                || kept_hashes.contains(&module.hash())
                || (is_idle && idle_job_count <= RECENT_IDLE_JOB_COUNT && module_bytes <= SMALL_MODULE_BYTES_MAX);
            // The stops that have waited for a module run before it is evicted.
            if fits || cached.load_sweep == sweep {
                if kept_hashes.insert(module.hash()) {
                    kept_modules.push((module.clone(), is_idle));
                    kept_bytes += module_bytes;
                }
            } else {
                self.reloads.record_eviction(number, module, is_idle, sweep);
                self.jobs.remove(&number);
            }
        }
        for (module, is_idle) in kept_modules {
            let extra_heap_bytes = module.memory_bytes().saturating_sub(module.get_running_bytes());
            kept_bytes += extra_heap_bytes;
            // One heap can have twice the capacity that it uses.
            if is_idle || (kept_bytes > bytes_max && extra_heap_bytes > module.get_shared_bytes() * 3 / 2) {
                module.free_idle_heaps();
            }
        }
        self.reloads.grant_turns(sweep.saturating_sub(JOB_SWEEP_COUNT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET_BYTES: usize = 512 << 20;
    const TEXT_BYTES: usize = 8_000_000;

    fn compile_job(source: &str) -> JobDefinition {
        let module = meshvm_compiler::compile(source).unwrap().into();
        JobDefinition {
            module,
            budget: Budget::default(),
            placement: Placement::Auto,
            max_attempts: None,
            combiner: None,
        }
    }

    fn load_job(cache: &mut ModuleCache, number: u64, variant: u64) -> Arc<Module> {
        let source = format!("TEXT = '{variant}' * {TEXT_BYTES}\ndef main(request): return TEXT[0]");
        cache.load(JobNumber(number), &compile_job(&source)).unwrap().module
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
    fn jobs_that_do_not_fit_take_turns_and_do_not_evict_the_others() {
        const SWEEP_COUNT: usize = 22;
        let (mut cache, mut load_counts) = (ModuleCache::default(), [0; 8]);
        for _ in 0..SWEEP_COUNT {
            for number in (0..8).rev() {
                if cache.request_turn(JobNumber(number)) && cache.get(JobNumber(number)).is_none() {
                    load_job(&mut cache, number, number);
                    load_counts[number as usize] += 1;
                }
            }
            cache.remove_unused(3 * 2 * TEXT_BYTES * BUDGET_DIVISOR);
        }
        assert_eq!(load_counts[..3], [1; 3]);
        assert!(load_counts[3..].iter().all(|count| (4..=6).contains(count)), "{load_counts:?}");
    }

    #[test]
    fn thousands_of_small_jobs_stay_if_they_fit_and_otherwise_reload_in_turn() {
        let mut cache = ModuleCache::default();
        let numbers = (0..3 * RECENT_IDLE_JOB_COUNT as u64).map(JobNumber);
        for number in numbers.clone() {
            cache.load(number, &compile_job(&format!("def main(request): return {number}"))).unwrap();
        }
        (0..=HEAP_SWEEP_COUNT).for_each(|_| cache.remove_unused(BUDGET_BYTES));
        assert_eq!(cache.jobs.len(), 3 * RECENT_IDLE_JOB_COUNT);
        cache.remove_unused(BUDGET_DIVISOR);
        assert_eq!(numbers.filter(|&number| cache.request_turn(number)).count(), RECENT_IDLE_JOB_COUNT);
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
