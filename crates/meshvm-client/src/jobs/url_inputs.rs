//! Inputs at a URL, which only the nodes read (docs/architecture/sweeps.md).

use std::collections::HashSet;

use meshvm_formats::FileOptions;
use meshvm_protocol::{
    CLUSTER_VERSION_5, IdBlockAddress, JobNumber, JobRecord, OperationKind, ShardId, StorageUrl, SubmissionKey,
};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::jobs::inputs::UrlInputs;
use crate::{Client, ClientError, InputHash, Inputs, Result};

/// The plan of `OperationKind::InputCheck`.
#[derive(Debug, Serialize, Deserialize)]
pub struct InputCheckPlan {
    #[serde(flatten)]
    pub options: FileOptions,
    /// Since cluster version 5.
    #[serde(default)]
    pub hashes_inputs: bool,
    /// Requires `hashes_inputs`.
    #[serde(default)]
    pub compared_job: Option<ComparedJob>,
    /// Since cluster version 5. The opposite of `FileOptions::types_files_separately`, which is not serialized.
    #[serde(default)]
    pub shares_column_types: bool,
}

/// The job with whose launches the rows are compared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ComparedJob {
    pub name: String,
    pub number: JobNumber,
    /// Further ids of the job, which may not be launched yet.
    pub id_blocks: Vec<IdBlockAddress>,
}

/// How some inputs relate to the programs of a job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobComparison {
    pub has_shared_ids: bool,
    /// A program that the job has launched with another input.
    pub differing_id: Option<String>,
}

impl JobComparison {
    /// Adds the comparison of further inputs.
    pub fn merge(&mut self, other: Self) {
        self.has_shared_ids |= other.has_shared_ids;
        self.differing_id = self.differing_id.take().or(other.differing_id);
    }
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
    /// With `InputCheckPlan::compared_job`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comparison: Option<JobComparison>,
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
    pub async fn check_url_inputs(&self, url: StorageUrl, mut options: FileOptions) -> Result<Inputs> {
        let start_time = Instant::now();
        let shares_column_types =
            !std::mem::take(&mut options.types_files_separately) && self.is_version_active(CLUSTER_VERSION_5).await?;
        let InputCheckReport {
            summary: InputCheckSummary { program_count, id_hash, warnings },
            is_table,
            has_decimal_ids,
            input_hash,
            ..
        } = self.run_input_check(&url, &options, shares_column_types, None).await?;
        warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
        let key = id_hash.parse().map(SubmissionKey).map_err(|_| ClientError::unexpected_response("a hash of ids"))?;
        Ok(Inputs::from_url(
            UrlInputs { url, options, shares_column_types, key, input_hash, program_count, is_table, has_decimal_ids },
            start_time.elapsed(),
        ))
    }

    /// Lets the nodes read `inputs` again. Requires cluster version 5.
    pub(crate) async fn compare_url_inputs(
        &self,
        inputs: &UrlInputs,
        job: &JobRecord,
        id_blocks: Vec<IdBlockAddress>,
    ) -> Result<JobComparison> {
        let compared_job = ComparedJob { name: job.name.clone(), number: job.number, id_blocks };
        let report =
            self.run_input_check(&inputs.url, &inputs.options, inputs.shares_column_types, Some(compared_job)).await?;
        if report.input_hash != inputs.input_hash {
            return Err(ClientError::InvalidArgument(format!("{} has changed since the run began", inputs.url)));
        }
        report.comparison.ok_or_else(|| ClientError::unexpected_response("a comparison with a job"))
    }

    /// Returns the ids in `job.id_blocks` that name a partition of `shard`, or `None` if a block is lost.
    pub async fn read_compared_ids(&self, job: &ComparedJob, shard: ShardId) -> Result<Option<HashSet<String>>> {
        let mut shard_ids = HashSet::new();
        for &address in &job.id_blocks {
            let Some(ids) = self.read_id_block((&job.name, job.number), address).await? else { return Ok(None) };
            shard_ids.extend(ids.into_iter().filter(|id| self.map().locate_partition(id) == shard));
        }
        Ok(Some(shard_ids))
    }

    async fn run_input_check(
        &self,
        url: &StorageUrl,
        options: &FileOptions,
        shares_column_types: bool,
        compared_job: Option<ComparedJob>,
    ) -> Result<InputCheckReport> {
        let hashes_inputs = self.is_version_active(CLUSTER_VERSION_5).await?;
        let plan = InputCheckPlan { options: options.clone(), hashes_inputs, compared_job, shares_column_types };
        let started = self.start_operation(OperationKind::InputCheck, Some(url.clone()), &plan, None).await?;
        self.follow_operation(started, false).await?.parse_summary()
    }
}
