//! Exports that the nodes write to a URL.

use meshvm_formats::{PartFormat, RecordSchema};
use meshvm_protocol::{OperationKind, StorageUrl};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::status::OperationStatus;
use crate::{Client, ClientError, Result};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExportPlan {
    pub format: PartFormat,
    /// Selects the partitions that start with this.
    pub partition_prefix: String,
    /// See `RecordSchema::declare`. Without it, the nodes infer the schema of Parquet files.
    pub schema: Option<Value>,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportSummary {
    pub record_count: u64,
    pub byte_count: u64,
    /// Without the manifest.
    pub file_count: u64,
}

impl Client {
    pub async fn start_url_export(
        &self,
        url: StorageUrl,
        plan: &ExportPlan,
        id: Option<String>,
    ) -> Result<OperationStatus> {
        let schema = plan.schema.as_ref().map(RecordSchema::declare).transpose();
        schema.map_err(|cause| ClientError::InvalidArgument(format!("the schema is invalid: {cause}")))?;
        self.start_operation(OperationKind::Export, Some(url), plan, id).await
    }
}
