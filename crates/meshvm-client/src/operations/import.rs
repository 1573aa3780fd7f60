//! Imports that the nodes carry out: of the files at a URL, or of the dataset of a benchmark.

use meshvm_formats::FileOptions;
use meshvm_protocol::{OperationKind, StorageUrl};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::status::OperationStatus;
use crate::{Client, ClientError, Result};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ImportPlan {
    pub options: FileOptions,
    /// Replaces the URL: the `DatasetPart` of `meshvm-workload`, whose records the nodes generate.
    pub dataset: Option<Value>,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UrlImportSummary {
    /// The rows that were stored.
    pub record_count: u64,
    /// The rows among them that have the partition and key of an earlier row. A merge replaces none.
    pub replaced_row_count: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

impl UrlImportSummary {
    /// Logs what an import through the client logs, if `status` is that of an import that has succeeded.
    pub fn log_warnings(status: &OperationStatus) {
        let Ok(Self { record_count, replaced_row_count, warnings }) = status.parse_summary() else { return };
        warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
        if replaced_row_count > 0 {
            tracing::warn!(
                "{record_count} rows gave {} records: {replaced_row_count} replaced an earlier row with the same partition \
                 and key",
                record_count - replaced_row_count
            );
        }
    }
}

impl Client {
    pub async fn start_url_import(
        &self,
        url: StorageUrl,
        options: FileOptions,
        id: Option<String>,
    ) -> Result<OperationStatus> {
        if options.writer_epoch.is_some() {
            let message = "--writer and --epoch apply to files that pass through the client; with a URL, a repeat with the \
                           same --operation-id stores no row twice";
            return Err(ClientError::InvalidArgument(message.to_owned()));
        }
        self.start_operation(OperationKind::Import, Some(url), &ImportPlan { options, dataset: None }, id).await
    }
}
