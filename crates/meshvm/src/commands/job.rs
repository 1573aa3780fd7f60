//! `meshvm job`.

use std::fmt;
use std::io::IsTerminal;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use meshvm_client::{Client, JobListing, JobStatus, ResultsArguments};
use meshvm_protocol::Status;
use serde::Serialize;

use super::block_on;
use crate::data_output::{DataOutput, create_progress_bar};
use crate::exit_code;
use crate::options::GlobalOptions;
use crate::text::{describe_results, describe_statuses, format_variant};

const EXAMPLES: &str = "\
Examples:
  meshvm job list
  meshvm job results nightly-0108 --output results.jsonl
  meshvm job results nightly-0108 --status failed,gas_exhausted";

/// Lists, inspects, cancels and deletes jobs, and reads their results
#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Lists the jobs that are not deleted, oldest first
    List,
    /// Counts the programs of a job by state
    Status { id: String },
    /// Waits for the results of a job and writes each once; exits with 1 if a program did not complete
    Results(ResultsArguments),
    /// Ends each unfinished program of a job at its next stop; plain programs keep the writes already made
    Cancel { id: String },
    /// Cancels a job and removes its inputs and results; its id cannot be used again
    Delete {
        id: String,
        /// Do not ask for confirmation on a terminal
        #[arg(long, short)]
        yes: bool,
    },
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let client = options.connect().await?;
        match arguments.command {
            Command::List => options.print_report(&ListReport { jobs: client.list_jobs().await? })?,
            Command::Status { id } => options.print_report(&StatusReport(client.get_job_status(&id).await?))?,
            Command::Results(ResultsArguments { id, output, status }) => {
                return write_results(&client, &id, output, &status, options).await;
            }
            Command::Cancel { id } => options.print_report(&StatusReport(client.cancel_job(&id).await?))?,
            Command::Delete { id, yes } => {
                if !yes && std::io::stdin().is_terminal() {
                    client.get_job(&id).await?;
                    confirm_deletion(&id)?;
                }
                client.delete_job(&id).await?;
                options.print_report(&DeleteReport { deleted: id })?;
            }
        }
        Ok(ExitCode::SUCCESS)
    })
}

async fn write_results(
    client: &Client,
    job_id: &str,
    path: Option<PathBuf>,
    statuses: &[Status],
    options: &GlobalOptions,
) -> Result<ExitCode> {
    let mut results = client.open_results(job_id).await?;
    let mut output = DataOutput::open(path.as_deref())?;
    let progress_bar = create_progress_bar(Some(results.program_count), "finished");
    while let Some(batch) = results.next_batch().await? {
        output.write_block(&batch.select_lines(statuses), &progress_bar)?;
        progress_bar.set_position(results.counts.result_count);
    }
    output.finish()?;
    drop(progress_bar);
    if options.json {
        eprintln!("{}", serde_json::to_string(&results.counts)?);
    } else {
        eprintln!("job {job_id}: {}", describe_results(&results.counts));
    }
    if !results.is_launch_complete {
        eprintln!(
            "warning: launching was interrupted, so programs are missing; repeat `meshvm run` with --job-id {job_id}"
        );
    }
    if results.unknown_count > 0 {
        eprintln!(
            "warning: `meshvm cluster recover` has abandoned {} programs without a result",
            results.unknown_count
        );
    }
    Ok(exit_code::from_success(
        results.is_launch_complete && results.unknown_count == 0 && results.counts.is_all_completed(),
    ))
}

fn confirm_deletion(job_id: &str) -> Result<()> {
    eprint!("Cancel job {job_id} and delete its results permanently? [y/N] ");
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    ensure!(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"), "job {job_id} was not deleted");
    Ok(())
}

fn format_time(unix_ms: u64) -> String {
    let timestamp = jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or_default();
    format!("{timestamp:.0}")
}

#[derive(Serialize)]
struct ListReport {
    jobs: Vec<JobListing>,
}

impl fmt::Display for ListReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:<20}  {:<9}  {:>10}  ID", "CREATED", "PHASE", "PROGRAMS")?;
        self.jobs.iter().try_for_each(|job| {
            let program_count = job.program_count.map_or("-".to_owned(), |count| count.to_string());
            let (created_at, phase) = (format_time(job.created_at_ms), format_variant(&job.phase));
            writeln!(formatter, "{created_at:<20}  {phase:<9}  {program_count:>10}  {}", job.id.escape_debug())
        })
    }
}

#[derive(Serialize)]
struct StatusReport(JobStatus);

impl fmt::Display for StatusReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let status = &self.0;
        let launch_note = if status.is_launch_complete { "" } else { " (launching is not complete)" };
        writeln!(formatter, "job       {}", status.id)?;
        writeln!(formatter, "phase     {}", format_variant(&status.phase))?;
        writeln!(formatter, "created   {}", format_time(status.created_at_ms))?;
        writeln!(formatter, "launched  {}{launch_note}", status.launched_count)?;
        writeln!(formatter, "queued    {}", status.queued_count)?;
        writeln!(formatter, "running   {}", status.running_count)?;
        writeln!(formatter, "finished  {} ({})", status.finished_count, describe_statuses(&status.status_counts))?;
        if status.unknown_count > 0 {
            writeln!(
                formatter,
                "unknown   {} (abandoned by `meshvm cluster recover` or `meshvm restore`)",
                status.unknown_count
            )?;
        }
        if status.retry_count > 0 {
            writeln!(formatter, "retries   {}", status.retry_count)?;
        }
        status.lock_waits.iter().try_for_each(|wait| {
            let (count, kind) = (wait.waiting_count, if wait.is_prefix { "prefix" } else { "key" });
            write!(formatter, "waiting   {count} for {kind} {:?} of partition {:?}", wait.key, wait.partition)?;
            match &wait.holder_jobs[..] {
                [] => writeln!(formatter, ", behind older programs"),
                jobs => writeln!(formatter, ", locked by job {}", jobs.join(", ").escape_debug()),
            }
        })
    }
}

#[derive(Serialize)]
struct DeleteReport {
    deleted: String,
}

impl fmt::Display for DeleteReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "deleted job {}", self.deleted)
    }
}
