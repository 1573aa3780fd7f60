//! `meshvm import`.

use std::fmt;
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use meshvm_client::{ImportArguments, ImportProgress, ImportSummary, Source};
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};

use super::block_on;
use crate::data_output::{PROGRESS_INTERVAL, create_progress_bar};
use crate::options::GlobalOptions;
use crate::text::format_count;

const EXAMPLES: &str = r#"Examples:
  meshvm import records.jsonl    # lines of {"partition": "...", "key": "...", "value": ...}
  meshvm import parcels.csv --partition-column manifest --key-column tracking --column-type postcode=str
  meshvm import parcels.parquet --partition-template 'manifest/{manifest_id}' --key-template 'parcel/{tracking}'
  meshvm import weights.csv.gz --merge"#;

/// Loads records from JSON Lines, CSV or Parquet
#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The records; - is standard input
    file: PathBuf,
    #[command(flatten)]
    import: ImportArguments,
}

#[derive(Serialize)]
struct Report(ImportSummary);

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "imported {} in {:.2} s", format_count(self.0.record_count, "record"), self.0.elapsed_seconds)
    }
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    let file_options = arguments.import.into_options();
    let source = Source::open(&arguments.file)?;
    let summary = block_on(async {
        let client = options.connect().await?;
        let (progress, progress_bar) = (ImportProgress::default(), create_progress_bar(None, "records"));
        let mut import = pin!(client.import_records(source, &file_options, &progress));
        let (mut terminations, mut interrupts) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        loop {
            tokio::select! {
                biased;
                _ = terminations.recv() => progress.request_stop(),
                _ = interrupts.recv() => progress.request_stop(),
                outcome = &mut import => return Ok(outcome?),
                () = tokio::time::sleep(PROGRESS_INTERVAL) => progress_bar.set_position(progress.record_count()),
            }
        }
    })?;
    options.print_report(&Report(summary))?;
    Ok(ExitCode::SUCCESS)
}
