//! The arguments of `export`.

use std::path::{Path, PathBuf};

use clap::Args;
use meshvm_formats::PartFormat;
use meshvm_protocol::StorageUrl;

use super::paths::PathOrUrl;
use crate::{Client, ClientError, ExportPlan, OperationArguments, OperationStatus, Result, TaskStream};

#[derive(Args)]
pub struct ExportArguments {
    /// JSON Lines, or by its extension .parquet, .gz or .zst; or the URL of an empty directory, to which the nodes write
    /// [default: standard output]
    #[arg(long, short, value_name = "FILE|URL")]
    output: Option<PathOrUrl>,
    /// Only the partitions that start with PREFIX
    #[arg(long, value_name = "PREFIX")]
    partitions: Option<String>,
    /// Read each page as it is then, so programs may be half visible; starts even if some shards are unavailable
    #[arg(long)]
    pub allow_inconsistent: bool,
    /// With a URL: the format of the files [default: jsonl if the URL ends in .jsonl, else parquet]
    #[arg(long)]
    format: Option<PartFormat>,
    /// With a URL: a JSON file with the type of the values, such as {"weight": "float", "tags": ["str"]} [default: inferred]
    #[arg(long, value_name = "FILE")]
    schema: Option<PathBuf>,
    #[command(flatten)]
    pub operation: OperationArguments,
}

impl ExportArguments {
    pub fn get_output_path(&self) -> Option<&Path> {
        self.output.as_ref()?.as_path()
    }

    pub fn get_output_url(&self) -> Option<&StorageUrl> {
        self.output.as_ref()?.as_url()
    }

    /// For an output that is no URL.
    pub fn start_export(&self, client: &Client) -> Result<TaskStream<Vec<u8>>> {
        self.operation.refuse_without_url()?;
        if self.format.is_some() || self.schema.is_some() {
            let message =
                "--format and --schema need a URL as the output; a local file has the format of its extension";
            return Err(ClientError::InvalidArgument(message.to_owned()));
        }
        let prefix = self.partitions.as_deref().unwrap_or_default();
        Ok(if self.allow_inconsistent { client.export_current_records(prefix) } else { client.export_records(prefix) })
    }

    pub async fn start_url_export(&self, client: &Client, url: &StorageUrl) -> Result<OperationStatus> {
        if self.allow_inconsistent {
            let message = "--allow-inconsistent cannot be used with a URL, whose export is always consistent";
            return Err(ClientError::InvalidArgument(message.to_owned()));
        }
        let plan = ExportPlan {
            format: PartFormat::choose(self.format, &url.get_path()).map_err(ClientError::InvalidArgument)?,
            partition_prefix: self.partitions.clone().unwrap_or_default(),
            schema: self.schema.as_deref().map(read_schema).transpose()?,
        };
        client.start_url_export(url.clone(), &plan, self.operation.operation_id.clone()).await
    }
}

fn read_schema(path: &Path) -> Result<serde_json::Value> {
    let file_name = path.display().to_string();
    let content = std::fs::read(path).map_err(|cause| ClientError::Read { file_name: file_name.clone(), cause })?;
    serde_json::from_str(&encoding_rs::UTF_8.decode(&content).0)
        .map_err(|error| ClientError::InvalidFile { file_name, message: format!("the schema is not JSON: {error}") })
}
