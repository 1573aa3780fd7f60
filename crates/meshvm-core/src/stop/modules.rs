//! A bounded cache of verified modules, by job. The home shards hold the durable copies.

use std::cell::Cell;
use std::num::NonZeroU32;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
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
const ENCODED_BYTES_MAX: usize = 4 << 20;
/// This many bytes of the heap that a module shares among its programs count as one encoded byte.
const SHARED_BYTES_DIVISOR: usize = 12;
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
    encoded_bytes: usize,
    last_use: u64,
}

#[derive(Default)]
pub(crate) struct ModuleCache {
    jobs: FxHashMap<JobNumber, CachedJob>,
    encoded_bytes: usize,
    use_count: u64,
    /// Consecutive jobs often run the same program, which need not be verified again.
    last_module: Option<(Bytes, Arc<Module>)>,
}

impl ModuleCache {
    pub(crate) fn get(&mut self, number: JobNumber) -> Option<LoadedJob> {
        let cached = self.jobs.get_mut(&number)?;
        self.use_count += 1;
        cached.last_use = self.use_count;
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
        let module = match &self.last_module {
            Some((encoded, module)) if *encoded == definition.module => module.clone(),
            _ => Arc::new(Module::load(&definition.module)?),
        };
        self.last_module = Some((definition.module.clone(), module.clone()));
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
        self.remove(number);
        while (self.jobs.len() >= JOB_COUNT_MAX || self.encoded_bytes > ENCODED_BYTES_MAX)
            && let Some((&least_recent, _)) = self.jobs.iter().min_by_key(|(_, cached)| cached.last_use)
        {
            self.remove(least_recent);
        }
        let encoded_bytes = definition.module.len() + job.module.get_shared_bytes() / SHARED_BYTES_DIVISOR;
        self.encoded_bytes += encoded_bytes;
        self.jobs.insert(
            number,
            CachedJob {
                job: job.clone(),

                forwarding: (definition.module.len() <= FORWARDED_BYTES_MAX)
                    .then(|| (encode(definition).into(), FORWARD_COUNT)),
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
