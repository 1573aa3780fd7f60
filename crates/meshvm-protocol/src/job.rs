//! Jobs, launches and results.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use bytes::Bytes;
use meshvm_vm::{Budget, Outcome, Status};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use crate::{JobNumber, RequestError, pack, pack_quickly, unpack};

/// The maximum length of a job id or a program id, in UTF-8 bytes.
pub const NAME_BYTES_MAX: usize = 512;
/// The maximum length of a program's input document.
pub const INPUT_BYTES_MAX: usize = 8 << 20;
/// The allocations of a launch, and of its copies in a request that may have to be repeated.
const LAUNCH_OVERHEAD_BYTES: usize = 512;
/// Above the VM's limits on a return value, its error and its printed output together.
const OUTCOME_BYTES_MAX: usize = 128 << 20;

/// What every program of a job shares.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedDefinition", into = "EncodedDefinition")]
pub struct JobDefinition {
    /// The output of `meshvm_compiler::compile`.
    pub module: Bytes,
    pub budget: Budget,
    pub placement: Placement,
    /// After this many lost conflicts, an atomic program ends with `Status::Conflict`.
    pub max_attempts: Option<NonZeroU32>,
    /// The module that calls `combine`, if the homes fold the job's values. A retry has that of its job.
    pub combiner: Option<Bytes>,
}

/// Shards compare definitions by their bytes, so one without a combiner keeps the encoding of format version 1.
#[derive(Serialize, Deserialize)]
struct EncodedDefinition(Bytes, Budget, Placement, DefinitionOptions);

/// The first two variants are encoded like an `Option`.
#[derive(Serialize, Deserialize)]
enum DefinitionOptions {
    None,
    MaxAttempts(NonZeroU32),
    Combiner(Bytes, Option<NonZeroU32>),
}

impl From<JobDefinition> for EncodedDefinition {
    fn from(JobDefinition { module, budget, placement, max_attempts, combiner }: JobDefinition) -> Self {
        let options = match combiner {
            Some(combiner) => DefinitionOptions::Combiner(combiner, max_attempts),
            None => max_attempts.map_or(DefinitionOptions::None, DefinitionOptions::MaxAttempts),
        };
        Self(module, budget, placement, options)
    }
}

impl From<EncodedDefinition> for JobDefinition {
    fn from(EncodedDefinition(module, budget, placement, options): EncodedDefinition) -> Self {
        let (combiner, max_attempts) = match options {
            DefinitionOptions::None => (None, None),
            DefinitionOptions::MaxAttempts(max_attempts) => (None, Some(max_attempts)),
            DefinitionOptions::Combiner(combiner, max_attempts) => (Some(combiner), max_attempts),
        };
        Self { module, budget, placement, max_attempts, combiner }
    }
}

impl JobDefinition {
    /// The length of its modules.
    pub fn count_module_bytes(&self) -> usize {
        self.module.len() + self.combiner.as_ref().map_or(0, Bytes::len)
    }
}

/// Where a stop runs. Results, gas and hop counts are the same for each choice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// Whichever is estimated to be cheaper, hop by hop.
    #[default]
    Auto,
    /// The state moves to the partition.
    Move,
    /// The partition is copied to the state, unless it is contended or above 4 MiB, or the stop is long.
    Fetch,
}

/// The programs of one job on one home shard, or the sum over shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobProgress {
    pub launched_count: u64,
    /// Acknowledged launches that wait on disk for room to start.
    pub queued_count: u64,
    pub finished_counts: BTreeMap<Status, u64>,
    /// The attempts of atomic programs that were rolled back and started again.
    pub retry_count: u64,
    /// The locks of this shard for which most of the job's programs, of any home, are waiting.
    pub lock_waits: Vec<LockWait>,
    /// The job is older than the last recovery, so it gets no further launch or result.
    pub is_abandoned: bool,
}

/// The number of locks that a report lists.
pub const LOCK_WAIT_COUNT_MAX: usize = 10;

/// A record, or a range of records, for which programs wait.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockWait {
    pub partition: String,
    pub key: String,
    /// Whether `key` is the prefix of a `scan`.
    pub is_prefix: bool,
    pub waiting_count: u64,
    /// Empty if the programs wait only for older waiting programs.
    pub holder_jobs: BTreeSet<JobNumber>,
}

impl JobProgress {
    pub fn finished_count(&self) -> u64 {
        self.finished_counts.values().sum()
    }

    /// The number of results once no program is queued or running.
    pub fn get_final_result_count(&self) -> u64 {
        if self.is_abandoned { self.finished_count() } else { self.launched_count }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Launch {
    pub program_id: String,
    /// A hash of the input document, with which the home shard tells a retry from a conflicting launch.
    pub input_hash: [u8; 16],
    pub packed_input: Bytes,
}

impl Launch {
    /// Hashes and compresses the document `input`.
    pub fn new(program_id: String, input: &[u8]) -> Self {
        Self { program_id, input_hash: Self::hash_input(input), packed_input: pack(input) }
    }

    pub fn hash_input(input: &[u8]) -> [u8; 16] {
        XxHash3_128::oneshot(input).to_le_bytes()
    }

    /// The memory that the launch takes until it is acknowledged.
    pub fn estimate_bytes(&self) -> usize {
        LAUNCH_OVERHEAD_BYTES + self.program_id.len() + self.packed_input.len()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramResult {
    pub program_id: String,
    pub packed_outcome: Bytes,
}

impl ProgramResult {
    pub fn estimate_bytes(&self) -> usize {
        size_of::<Self>() + self.program_id.len() + self.packed_outcome.len()
    }

    pub fn pack_outcome(outcome: &Outcome) -> Bytes {
        let mut encoded = postcard::to_stdvec(outcome).expect("an outcome is serializable");
        encoded.extend_from_slice(&outcome.reads);
        pack_quickly(&encoded)
    }

    pub fn unpack_outcome(&self) -> Result<Outcome, RequestError> {
        let describe = |cause: String| RequestError::Invalid(format!("result of {:?}: {cause}", self.program_id));
        let encoded = unpack(&self.packed_outcome, OUTCOME_BYTES_MAX).map_err(|error| describe(error.to_string()))?;
        let (outcome, reads) = postcard::take_from_bytes(&encoded).map_err(|error| describe(error.to_string()))?;
        Ok(Outcome { reads: encoded.slice_ref(reads), ..outcome })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn definition_keeps_its_encoding_unless_it_has_a_combiner() {
        for max_attempts in [None, NonZeroU32::new(3)] {
            let (module, budget, placement) = (Bytes::from("module"), Budget::default(), Placement::Move);
            let expected = postcard::to_stdvec(&(&module, budget, placement, max_attempts)).unwrap();
            let plain = JobDefinition { module, budget, placement, max_attempts, combiner: None };
            assert_eq!(postcard::to_stdvec(&plain).unwrap(), expected);
            for definition in [plain.clone(), JobDefinition { combiner: Some("combiner".into()), ..plain }] {
                assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&definition).unwrap()), Ok(definition));
            }
        }
    }
}
