//! The values that the homes of a job fold with its combiner (docs/architecture/combining.md).

use bytes::Bytes;
use meshvm_vm::{Budget, Outcome, ProgramError, Status, Usage};
use serde::{Deserialize, Serialize};

use crate::{JobDefinition, ShardId};

/// The fold of some completed programs of one job or retry. Their results have no value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CombinedValue {
    /// The shard that has folded them. A restore keeps it, and so the order of the final fold.
    pub home: ShardId,
    /// Each program is folded once, so this identifies the value.
    pub first_program_id: String,
    pub document: Bytes,
    pub totals: ProgramTotals,
    /// From the first failure on, the results of this home keep their values.
    pub failure: Option<CombineFailure>,
}

impl CombinedValue {
    pub fn estimate_bytes(&self) -> usize {
        size_of::<Self>() + self.first_program_id.len() + self.document.len()
    }
}

/// Sums over completed programs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramTotals {
    pub program_count: u64,
    pub gas_used: u64,
    pub hop_count: u64,
    pub write_count: u64,
    /// The attempts of atomic programs before their last.
    pub retry_count: u64,
}

impl ProgramTotals {
    pub fn add_outcome(&mut self, Outcome { usage, attempts, .. }: &Outcome) {
        let Usage { gas_used, hop_count, write_count } = *usage;
        self.program_count += 1;
        self.gas_used = self.gas_used.saturating_add(gas_used);
        self.hop_count += u64::from(hop_count);
        self.write_count += write_count;
        self.retry_count += attempts.map_or(0, |attempts| attempts.attempt_count.saturating_sub(1).into());
    }
}

/// A call of `combine` that has not returned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CombineFailure {
    /// The program whose value was the right operand, or the first one that is folded into that.
    pub program_id: String,
    pub error: ProgramError,
}

impl JobDefinition {
    /// The budget of each call of `combine`. Without a hop, it reaches no record.
    pub fn get_combiner_budget(&self) -> Budget {
        Budget { hops: 0, ..self.budget }
    }
}

/// Returns the input of a combiner.
pub fn encode_operands(left: &[u8], right: &[u8]) -> Bytes {
    let mut input = Vec::with_capacity(1 + left.len() + right.len());
    meshvm_document::write_array_header(2, &mut input);
    input.extend_from_slice(left);
    input.extend_from_slice(right);
    input.into()
}

/// Returns the value of a combiner that has ended with `outcome`, or its error.
pub fn extract_combined_document(Outcome { status, value, error, .. }: Outcome) -> Result<Bytes, Box<ProgramError>> {
    value.ok_or_else(|| {
        let mut error = error.expect("the VM describes each end without a value");
        if status == Status::HopsExhausted {
            (error.type_name, error.limit) = ("RuntimeError".to_owned(), None);
            error.message = "combine() has no data access, so it cannot call hop() or map_parallel()".to_owned();
        }
        error.into()
    })
}

/// Whether a `CombinedValue` has the value of the program with `outcome`.
pub fn is_folded(outcome: &Outcome) -> bool {
    outcome.status == Status::Completed && outcome.value.is_none()
}
