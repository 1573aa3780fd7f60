//! Tells whether a run has the inputs that an operation of the nodes launches.

use std::iter::Sum;
use std::num::ParseIntError;

use meshvm_protocol::{Operation, RequestError};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use crate::Result;

/// A hash of a set of program ids with their inputs. It is serialized as text, because it exceeds the numbers of JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct InputHash(u128);

impl InputHash {
    /// Takes the fields of a `Launch`.
    pub fn from_launch(program_id: &str, input_hash: [u8; 16]) -> Self {
        Self(XxHash3_128::oneshot(&[&input_hash, program_id.as_bytes()].concat()))
    }
}

/// Gives the hash of the union of disjoint sets.
impl Sum for InputHash {
    fn sum<I: Iterator<Item = Self>>(hashes: I) -> Self {
        Self(hashes.map(|hash| hash.0).fold(0, u128::wrapping_add))
    }
}

impl From<InputHash> for String {
    fn from(hash: InputHash) -> Self {
        hash.0.to_string()
    }
}

impl TryFrom<String> for InputHash {
    type Error = ParseIntError;

    fn try_from(digits: String) -> Result<Self, ParseIntError> {
        digits.parse().map(Self)
    }
}

/// Further members of the JSON object of a `LaunchPlan`, since cluster version 5.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LaunchInputs {
    /// What the files must have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub input_hash: Option<InputHash>,
    /// That of the `InputCheckPlan`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub shares_column_types: bool,
}

pub(crate) fn read_input_hash(operation: &Operation) -> Option<InputHash> {
    serde_json::from_str::<LaunchInputs>(&operation.definition.plan).ok()?.input_hash
}

/// Fails if `running` launches other inputs than those with `input_hash`. It has read its files, so it would not notice a
/// change, and a second launcher would race it for each id.
pub(crate) fn refuse_other_inputs(running: &Operation, input_hash: Option<InputHash>) -> Result<()> {
    if read_input_hash(running).zip(input_hash).is_none_or(|(launched_hash, own_hash)| launched_hash == own_hash) {
        return Ok(());
    }
    Err(RequestError::OperationConflict(format!(
        "the nodes are launching this job with other inputs for the same ids. Pass the earlier inputs, or first run `meshvm \
         operation cancel {}`; the programs that are already launched keep their inputs",
        running.id
    ))
    .into())
}
