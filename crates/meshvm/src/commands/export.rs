//! `meshvm export`.

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use meshvm_client::{ExportArguments, ExportSummary, OperationStatus};

use super::block_on;
use super::operation::follow_operation;
use crate::data_output::DataOutput;
use crate::options::GlobalOptions;
use crate::text::format_count;

/// Writes every record as JSON Lines or Parquet, as of one instant, while jobs go on
#[derive(Args)]
#[command(after_help = "Examples:\n  meshvm export --output records.jsonl\n  meshvm export --partitions manifest/\n  \
    meshvm export --output s3://bucket/exports/monday/ --format parquet")]
pub(crate) struct Arguments {
    #[command(flatten)]
    arguments: ExportArguments,
}

pub(crate) fn execute(Arguments { arguments }: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let client = options.connect().await?;
        if let Some(url) = arguments.get_output_url() {
            let describe_success = |status: &OperationStatus| {
                let ExportSummary { record_count, file_count, .. } = status.parse_summary()?;
                let (records, files) = (format_count(record_count, "record"), format_count(file_count, "file"));
                Ok(format!("Exported {records} to {files} in {url}."))
            };
            let started = arguments.start_url_export(&client, url).await?;
            return follow_operation(&client, started, &arguments.operation, options, describe_success).await;
        }
        let output = DataOutput::open(arguments.get_output_path())?;
        output.write_records(arguments.start_export(&client)?, arguments.allow_inconsistent).await?;
        Ok(ExitCode::SUCCESS)
    })
}
