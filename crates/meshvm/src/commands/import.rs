//! `meshvm import`.

use std::fmt;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use clap::Args;
use indicatif::HumanCount;
use meshvm_client::{
    ClientError, FileOptions, ImportCommandArguments, ImportInput, ImportProgress, ImportSummary, OperationStatus,
    SourceList, UrlImportSummary,
};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::Signal;
use nix::sys::signalfd::SignalFd;
use serde::Serialize;

use super::block_on;
use super::operation::follow_operation;
use crate::data_output::{PROGRESS_INTERVAL, create_progress_bar};
use crate::options::GlobalOptions;
use crate::text::format_count;

const EXAMPLES: &str = r#"Examples:
  meshvm import records.jsonl    # lines of {"partition": "...", "key": "...", "value": ...}
  meshvm import parcels.csv --partition-column manifest --key-column tracking --column-type postcode=str
  meshvm import parcels.parquet --partition-template 'manifest/{manifest_id}' --key-template 'parcel/{tracking}'
  meshvm import lake/parcels/ --partition-template 'day/{day}' --key-column tracking    # lake/parcels/day=2027-01-10/...
  meshvm import weights.csv.gz --merge
  meshvm import s3://bucket/exports/monday/    # the nodes read the files, within a location"#;

/// Loads records from JSON Lines, CSV or Parquet
#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    import: ImportCommandArguments,
}

#[derive(Serialize)]
struct Report(ImportSummary);

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "imported {} in {:.2} s", format_count(self.0.record_count, "record"), self.0.elapsed_seconds)
    }
}

/// Blocks SIGINT and SIGTERM, and returns a function that tells whether one has been sent. Unlike a handler, it knows
/// that as soon as the sender's `kill` does. Call it before the first thread starts.
fn block_stop_signals() -> Result<impl Fn() -> bool + Clone + Send + 'static> {
    let signals = Signal::SIGINT | Signal::SIGTERM;
    signals.thread_block()?;
    let descriptor = Arc::new(SignalFd::new(&signals)?);
    Ok(move || poll(&mut [PollFd::new(descriptor.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) == Ok(1))
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    match arguments.import.into_parts()? {
        (ImportInput::Paths(paths), file_options) => import_paths(&paths, file_options, options),
        (ImportInput::Url(url, operation), file_options) => block_on(async {
            let client = options.connect().await?;
            let started = client.start_url_import(url, file_options, operation.operation_id.clone()).await?;
            follow_operation(&client, started, &operation, options, describe_success).await
        }),
    }
}

fn describe_success(status: &OperationStatus) -> Result<String> {
    let UrlImportSummary { record_count, replaced_row_count, warnings } = status.parse_summary()?;
    let elapsed_seconds = status.ended_at_ms.unwrap_or_default().saturating_sub(status.started_at_ms) as f64 / 1000.0;
    let summary = ImportSummary {
        record_count,
        replaced_row_count,
        is_replaced_row_count_exact: true,
        elapsed_seconds,
        warnings,
    };
    Ok(Report(summary).to_string())
}

fn import_paths(paths: &[PathBuf], file_options: FileOptions, options: &GlobalOptions) -> Result<ExitCode> {
    let sources = SourceList::open(paths)?;
    let has_stop_signal = block_stop_signals()?;
    let is_interrupted = has_stop_signal.clone();
    let sources = sources.with_end_check(move || !is_interrupted());
    let summary = block_on(async {
        let (mut connection, mut ticks) = (pin!(options.connect()), tokio::time::interval(PROGRESS_INTERVAL));
        let client = loop {
            tokio::select! {
                client = &mut connection => break client?,
                _ = ticks.tick() => anyhow::ensure!(!has_stop_signal(), ClientError::ImportInterrupted),
            }
        };
        let (progress, progress_bar) = (ImportProgress::default(), create_progress_bar(None, "records"));
        let mut import = pin!(client.import_records(sources, &file_options, &progress));
        loop {
            if has_stop_signal() {
                progress.request_stop();
            }
            tokio::select! {
                outcome = &mut import => return Ok(outcome?),
                _ = ticks.tick() => {
                    progress_bar.set_position(progress.record_count());
                    progress_bar.set_message(match progress.count_sorted_rows() {
                        0 => String::new(),
                        count => format!(", and {} more read and sorted", HumanCount(count)),
                    });
                }
            }
        }
    })?;
    options.print_report(&Report(summary))?;
    Ok(ExitCode::SUCCESS)
}
