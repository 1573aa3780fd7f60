//! `meshvm operation`, and the progress of the commands that start one.

use std::fmt;
use std::pin::pin;
use std::process::ExitCode;

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use indicatif::{HumanBytes, HumanCount};
use meshvm_client::{Client, OperationArguments, OperationList, OperationStatus, StepProgress};
use serde::Serialize;

use super::block_on;
use crate::data_output::create_progress_bar;
use crate::options::GlobalOptions;
use crate::text::{format_time, write_table};

/// Lists, shows and cancels the commands that the nodes carry out on a URL
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Lists the operations, the latest first
    List {
        /// At most this many
        #[arg(long, value_name = "N", default_value_t = 100)]
        limit: usize,
    },
    /// Shows the state and the progress of an operation
    Status {
        id: String,
        /// Wait for its end, and fail unless it succeeds
        #[arg(long)]
        wait: bool,
    },
    /// Stops an operation, and waits until it has removed its files
    Cancel { id: String },
}

#[derive(Serialize)]
#[serde(untagged)]
enum Report {
    Status(Box<OperationStatus>),
    List(OperationList),
}

fn describe_url(status: &OperationStatus) -> String {
    status.url.as_ref().map_or_else(String::new, ToString::to_string)
}

fn describe_counts(StepProgress { step, record_count, byte_count, .. }: &StepProgress) -> String {
    let bytes = if *byte_count > 0 { format!(", {}", HumanBytes(*byte_count)) } else { String::new() };
    format!("{step}: {} records{bytes}", HumanCount(*record_count))
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Status(status) => {
                let OperationStatus { operation_id, kind, state, progress, .. } = &**status;
                writeln!(formatter, "Operation {operation_id} ({kind} {}): {state}", describe_url(status))?;
                writeln!(formatter, "started: {}", format_time(status.started_at_ms))?;
                match status.ended_at_ms {
                    Some(time) => writeln!(formatter, "ended: {}", format_time(time))?,
                    None if progress.task_count == 0 => {}
                    None => writeln!(
                        formatter,
                        "{}, {} of {} tasks",
                        describe_counts(progress),
                        progress.finished_task_count,
                        progress.task_count
                    )?,
                }
                status
                    .summary
                    .iter()
                    .try_for_each(|(name, value)| writeln!(formatter, "{}: {value}", name.replace('_', " ")))?;
                status.error.iter().try_for_each(|error| writeln!(formatter, "error: {error}"))
            }
            Self::List(OperationList { operations }) => {
                let rows = operations.iter().map(|status| {
                    let (kind, state) = (status.kind.to_string(), status.state.to_string());
                    [status.operation_id.clone(), kind, state, format_time(status.started_at_ms), describe_url(status)]
                });
                write_table(formatter, ["ID", "KIND", "STATE", "STARTED", "URL"], rows)
            }
        }
    }
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let client = options.connect().await?;
        options.print_report(&match arguments.command {
            Command::List { limit } => Report::List(client.list_operations(limit).await?),
            Command::Status { id, wait: false } => Report::Status(client.get_operation_status(&id).await?.into()),
            Command::Status { id, wait: true } => Report::Status(wait_with_progress(&client, &id).await?.into()),
            Command::Cancel { id } => Report::Status(client.cancel_operation_and_wait(&id).await?.into()),
        })?;
        Ok(ExitCode::SUCCESS)
    })
}

/// Waits for the operation that a command has started, unless it is detached, and prints its status. The text after a
/// success is that of `describe_success`.
pub(crate) async fn follow_operation(
    client: &Client,
    started: OperationStatus,
    arguments: &OperationArguments,
    options: &GlobalOptions,
    describe_success: impl FnOnce(&OperationStatus) -> Result<String>,
) -> Result<ExitCode> {
    let is_detached = arguments.detach && !started.has_ended();
    let status = if is_detached { started } else { wait_with_progress(client, &started.operation_id).await? };
    meshvm_client::UrlImportSummary::log_warnings(&status);
    if options.json {
        options.print_report(&Report::Status(status.into()))?;
    } else if is_detached {
        eprintln!("The operation has started; see `meshvm operation status {}`.", status.operation_id);
        options.print_report(&status.operation_id)?;
    } else {
        options.print_report(&describe_success(&status)?)?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Fails unless the operation succeeds.
pub(crate) async fn wait_with_progress(client: &Client, id: &str) -> Result<OperationStatus> {
    let progress_bar = create_progress_bar(Some(0), "tasks");
    let outcome = pin!(client.wait_for_operation(id, |OperationStatus { progress, .. }| {
        if progress.task_count > 0 {
            progress_bar.set_length(progress.task_count);
            progress_bar.set_position(progress.finished_task_count);
            progress_bar.set_message(format!(", {}", describe_counts(progress)));
        }
    }));
    tokio::select! {
        outcome = outcome => Ok(outcome?),
        _ = tokio::signal::ctrl_c() => {
            bail!("interrupted, but the operation goes on; see `meshvm operation status {id}` and `meshvm operation cancel {id}`")
        }
    }
}
