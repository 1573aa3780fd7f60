//! Inputs at a URL, which only the nodes read (docs/architecture/sweeps.md).

use std::iter::Sum;
use std::num::ParseIntError;

use meshvm_formats::FileOptions;
use meshvm_protocol::{CLUSTER_VERSION_5, JobNumber, OperationKind, StorageUrl, SubmissionKey};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use twox_hash::XxHash3_128;

use crate::jobs::inputs::UrlInputs;
use crate::{Client, ClientError, Inputs, Result};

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

/// The plan of `OperationKind::InputCheck`.
#[derive(Debug, Serialize, Deserialize)]
pub struct InputCheckPlan {
    #[serde(flatten)]
    pub options: FileOptions,
    /// Since cluster version 5.
    #[serde(default)]
    pub hashes_inputs: bool,
    /// The job with whose launches the rows are compared. Requires `hashes_inputs`.
    #[serde(default)]
    pub compared_job: Option<JobNumber>,
}

/// The summary of `OperationKind::InputCheck`. A node of cluster version 4 reports only `summary`.
#[derive(Debug, Serialize, Deserialize)]
pub struct InputCheckReport {
    #[serde(flatten)]
    pub summary: InputCheckSummary,
    /// Whether the ids are converted from cells.
    #[serde(default)]
    pub is_table: bool,
    #[serde(default)]
    pub has_decimal_ids: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub input_hash: Option<InputHash>,
    /// A program that the compared job has launched with another input.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub differing_id: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct InputCheckSummary {
    pub program_count: u64,
    /// The `SubmissionKey`, in decimal digits.
    pub id_hash: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

impl Client {
    /// Lets the nodes check every row of the files at `url`.
    pub async fn check_url_inputs(&self, url: StorageUrl, options: FileOptions) -> Result<Inputs> {
        let start_time = Instant::now();
        let InputCheckReport {
            summary: InputCheckSummary { program_count, id_hash, warnings },
            is_table,
            has_decimal_ids,
            input_hash,
            ..
        } = self.run_input_check(&url, &options, None).await?;
        warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
        let key = id_hash.parse().map(SubmissionKey).map_err(|_| ClientError::unexpected_response("a hash of ids"))?;
        Ok(Inputs::from_url(
            UrlInputs { url, options, key, input_hash, program_count, is_table, has_decimal_ids },
            start_time.elapsed(),
        ))
    }

    pub(crate) async fn run_input_check(
        &self,
        url: &StorageUrl,
        options: &FileOptions,
        compared_job: Option<JobNumber>,
    ) -> Result<InputCheckReport> {
        let hashes_inputs = self.is_version_active(CLUSTER_VERSION_5).await?;
        let plan = InputCheckPlan { options: options.clone(), hashes_inputs, compared_job };
        let started = self.start_operation(OperationKind::InputCheck, Some(url.clone()), &plan, None).await?;
        self.follow_operation(started, false).await?.parse_summary()
    }
}
