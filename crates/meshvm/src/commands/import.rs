//! `meshvm import`.

use std::fmt;
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use meshvm_client::{ClientError, CsvOptions, ImportProgress, ImportSummary, Source};
use serde::Serialize;

use super::block_on;
use crate::data_output::{PROGRESS_INTERVAL, create_progress_bar};
use crate::file_arguments::FileArguments;
use crate::options::GlobalOptions;
use crate::text::format_count;

const EXAMPLES: &str = r#"Examples:
  meshvm import records.jsonl    # lines of {"partition": "...", "key": "...", "value": ...}
  meshvm import parcels.csv --partition-column manifest --key-column tracking --column-type postcode=str
  zcat records.jsonl.gz | meshvm import -"#;

/// Loads records from JSON Lines or CSV
#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The records; - is standard input
    file: PathBuf,
    /// CSV: the column with the partition [default: partition]
    #[arg(long, value_name = "COLUMN")]
    partition_column: Option<String>,
    /// CSV: the column with the key [default: key]
    #[arg(long, value_name = "COLUMN")]
    key_column: Option<String>,
    #[command(flatten)]
    file_arguments: FileArguments,
}

#[derive(Serialize)]
struct Report(ImportSummary);

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "imported {} in {:.2} s", format_count(self.0.record_count, "record"), self.0.elapsed_seconds)
    }
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    let Arguments { file, partition_column, key_column, file_arguments } = arguments;
    let file_options = file_arguments.into_options(CsvOptions { partition_column, key_column, ..Default::default() });
    let source = Source::open(&file)?;
    let summary = block_on(async {
        let client = options.connect().await?;
        let (progress, progress_bar) = (ImportProgress::default(), create_progress_bar(None, "records"));
        let mut import = pin!(client.import_records(source, &file_options, &progress));
        loop {
            match tokio::time::timeout(PROGRESS_INTERVAL, &mut import).await {
                Ok(Err(error @ (ClientError::ShardUnavailable { .. } | ClientError::Refused(_)))) => {
                    let records = format_count(progress.record_count(), "record");
                    anyhow::bail!("{error}\nImported at least {records}. Import the file again.");
                }
                Ok(outcome) => return Ok(outcome?),
                Err(_) => progress_bar.set_position(progress.record_count()),
            }
        }
    })?;
    options.print_report(&Report(summary))?;
    Ok(ExitCode::SUCCESS)
}
