//! `meshvm job`.

mod reports;
mod source_files;

use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use meshvm_client::{Client, JobFilter, JobQuery, ResultsArguments, Retention, RetryArguments, parse_variant};
use meshvm_protocol::{Priority, Status};

use self::reports::{DeleteReport, ListReport, ProfileReport, RetentionReport, SourceReport, StatusReport};
use self::source_files::write_files;
use super::block_on;
use crate::data_output::{DataOutput, PROGRESS_INTERVAL, create_progress_bar};
use crate::exit_code;
use crate::options::GlobalOptions;
use crate::text::{describe_results, format_count};

const EXAMPLES: &str = "\
Examples:
  meshvm job list --outcome failed,interrupted --newer-than 7d
  meshvm job results nightly-0108 --output results.jsonl
  meshvm job results nightly-0108 --status failed,gas_exhausted
  meshvm job retry nightly-0108 corrected.py --output results.jsonl
  meshvm job set-priority nightly-0108 high
  meshvm job changes nightly-0108 > changes.jsonl
  meshvm job undo nightly-0108 --dry-run
  meshvm job delete --older-than 30d";

/// Lists, inspects, pauses, retries, cancels, undoes and deletes jobs, and reads their results
#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Lists the jobs that are not deleted, oldest first, with their outcomes
    List(JobQuery),
    /// Counts the programs of a job by state
    Status { id: String },
    /// Waits for the results of a job and writes each once; exits with 1 if a program did not complete
    Results(ResultsArguments),
    /// Launches the unsuccessful programs of a job again, and writes the latest result of every id
    #[command(after_help = "The program and the options default to those of the job's latest retry, or of the job.")]
    Retry(Box<RetryArguments>),
    /// Shows where a job's time went: by partition, and for its slowest and its oldest running programs
    Profile { id: String },
    /// Prints the files and parameters that were submitted
    Source {
        id: String,
        /// Write the files into this directory instead
        #[arg(long, short, value_name = "DIR")]
        output: Option<PathBuf>,
    },
    /// Prints each change that a job has made to a record, with the values before and after, as JSON Lines
    Changes { id: String },
    /// Closes a finished job and reverts its changes. Prints the records that it leaves alone because of later writes,
    /// and then exits with 1
    Undo {
        id: String,
        /// Print the conflicts, but change no record and leave the job open
        #[arg(long)]
        dry_run: bool,
        /// Do not ask for confirmation on a terminal
        #[arg(long, short)]
        yes: bool,
    },
    /// Stops the programs of a job between two stops; atomic ones first end their attempts
    Pause { id: String },
    /// Continues a paused job
    Resume { id: String },
    /// Sets the share of a busy cluster that a job and its retries get
    SetPriority {
        id: String,
        /// high, normal or low
        #[arg(value_parser = parse_variant::<Priority>)]
        priority: Priority,
    },
    /// Ends each unfinished program of a job at its next stop; plain programs keep the writes already made
    Cancel { id: String },
    /// Cancels a job and removes its inputs, results and history; its id cannot be used again. With --older-than, removes the
    /// finished jobs instead; interrupted ones and those with calls only if --outcome is given
    Delete {
        #[arg(required_unless_present = "older_than", conflicts_with_all = ["JobFilter", "dry_run"])]
        id: Option<String>,
        #[command(flatten)]
        filter: JobFilter,
        /// With --older-than, list the jobs and delete none
        #[arg(long)]
        dry_run: bool,
        /// Do not ask for confirmation on a terminal
        #[arg(long, short)]
        yes: bool,
    },
    /// Prints or sets how long the cluster keeps a finished job
    Retention {
        /// Such as 30d, or off
        duration: Option<Retention>,
    },
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let client = options.connect().await?;
        match arguments.command {
            Command::List(query) => options.print_report(&ListReport(client.list_jobs(&query).await?))?,
            Command::Status { id } => options.print_report(&StatusReport(client.get_job_status(&id).await?))?,
            Command::Results(ResultsArguments { id, output, status }) => {
                return write_results(&client, &id, DataOutput::open(output.as_deref())?, &status, options).await;
            }
            Command::Cancel { id } => options.print_report(&StatusReport(client.cancel_job(&id).await?))?,
            Command::Pause { id } => options.print_report(&StatusReport(client.pause_job(&id).await?))?,
            Command::Resume { id } => options.print_report(&StatusReport(client.resume_job(&id).await?))?,
            Command::SetPriority { id, priority } => {
                options.print_report(&StatusReport(client.set_job_priority(&id, priority).await?))?
            }
            Command::Retry(arguments) => return retry_job(&client, *arguments, options).await,
            Command::Profile { id } => options.print_report(&ProfileReport(client.profile_job(&id).await?))?,
            Command::Source { id, output } => match (client.get_job_source(&id).await?, output) {
                (source, Some(output_directory)) => write_files(&source, &output_directory)?,
                (source, None) if options.json => options.print_report(&SourceReport(source))?,
                (source, None) => write!(std::io::stdout(), "{}", SourceReport(source))?,
            },
            Command::Changes { id } => {
                DataOutput::open(None)?.write_lines(client.read_changes(&id).await?, "changes").await?
            }
            Command::Undo { id, dry_run, yes } => {
                if !(yes || dry_run) {
                    client.get_job(&id).await?;
                    ensure!(
                        confirm_action(&format!("Close job {id} and revert its changes?"))?,
                        "nothing was reverted"
                    );
                }
                return undo_job(&client, &id, dry_run, options).await;
            }
            Command::Delete { id: Some(id), yes, .. } => {
                if !yes {
                    let warning = client.describe_lost_undo(&client.get_job(&id).await?).await?;
                    let warning = warning.map_or_else(String::new, |warning| format!("warning: {warning}\n"));
                    confirm_deletion(&format!("{warning}Cancel job {id} and delete its results permanently?"))?;
                }
                client.delete_job(&id).await?;
                options.print_report(&DeleteReport::One { deleted: id })?;
            }
            Command::Delete { id: None, filter, dry_run, yes } => {
                let jobs = client.list_expired_jobs(&filter).await?;
                if !(yes || dry_run || jobs.is_empty()) {
                    confirm_deletion(&format!(
                        "Delete {} and their results permanently?",
                        format_count(jobs.len(), "job")
                    ))?;
                }
                let deleted = client.delete_expired_jobs(jobs, dry_run).await?;
                options.print_report(&DeleteReport::Expired { deleted, is_dry_run: dry_run })?;
            }
            Command::Retention { duration: None } => {
                options.print_report(&RetentionReport(client.get_retention().await?))?
            }
            Command::Retention { duration: Some(retention) } => {
                options.print_report(&RetentionReport(client.set_retention(retention).await?))?
            }
        }
        Ok(ExitCode::SUCCESS)
    })
}

async fn retry_job(client: &Client, arguments: RetryArguments, options: &GlobalOptions) -> Result<ExitCode> {
    let plan = arguments.plan_retry(client).await?;
    let output = DataOutput::open(arguments.output.as_deref())?;
    arguments.program.iter().try_for_each(|path| output.refuse_to_overwrite(path))?;
    match plan {
        Some(plan) => super::run::execute_plan(client, plan, output, options).await,
        None if arguments.detach => {
            let missing = client.find_missing_results(&arguments.id).await?;
            let cause = missing.describe_cause(&arguments.id).inspect(|cause| tracing::warn!("{cause}"));
            let summary = serde_json::json!({
                "job_id": arguments.id, "program_count": 0, "new_count": 0, "unknown_count": missing.abandoned_count
            });
            writeln!(std::io::stdout(), "{}", if options.json { summary.to_string() } else { arguments.id })?;
            Ok(exit_code::from_success(cause.is_none()))
        }
        None => write_results(client, &arguments.id, output, &[], options).await,
    }
}

async fn undo_job(client: &Client, job_id: &str, is_dry_run: bool, options: &GlobalOptions) -> Result<ExitCode> {
    let (mut output, progress_bar) = (DataOutput::open(None)?, create_progress_bar(None, "records"));
    let mut undo = client.start_undo(job_id, is_dry_run).await?;
    loop {
        match tokio::time::timeout(PROGRESS_INTERVAL, undo.next_conflicts()).await {
            Ok(Ok(None)) => break,
            Ok(lines) => output.write_block(&lines?.unwrap_or_default(), &progress_bar)?,
            Err(_) => {}
        }
        progress_bar.set_position(undo.get_summary().reverted_count);
    }
    output.finish()?;
    drop(progress_bar);
    let summary = undo.get_summary();
    if options.json {
        eprintln!("{}", serde_json::to_string(&summary)?);
    } else {
        let records = format_count(summary.reverted_count, "record");
        let verb = if is_dry_run { "would be reverted" } else { "reverted" };
        eprintln!("job {job_id}: {records} {verb}, {}", format_count(summary.conflict_count, "conflict"));
    }
    Ok(exit_code::from_success(summary.conflict_count == 0))
}

async fn write_results(
    client: &Client,
    job_id: &str,
    mut output: DataOutput,
    statuses: &[Status],
    options: &GlobalOptions,
) -> Result<ExitCode> {
    let mut results = client.open_results(job_id).await?;
    let progress_bar = create_progress_bar(Some(results.program_count), "finished");
    while let Some(batch) = results.next_batch().await? {
        output.write_block(&batch.select_lines(statuses), &progress_bar)?;
        progress_bar.set_position(results.counts.result_count);
    }
    drop(progress_bar);
    if results.interruption.is_some() { output.finish_partial() } else { output.finish() }?;
    if options.json {
        eprintln!("{}", serde_json::to_string(&results.counts)?);
    } else {
        eprintln!("job {job_id}: {}", describe_results(&results.counts));
    }
    if let Some(interruption) = results.interruption {
        eprintln!("warning: {}", interruption.describe_cause(job_id));
    }
    if results.unknown_count > 0 {
        eprintln!(
            "warning: `meshvm cluster recover` has abandoned {} programs without a result",
            results.unknown_count
        );
    }
    Ok(exit_code::from_success(
        results.interruption.is_none() && results.unknown_count == 0 && results.counts.is_success(),
    ))
}

fn confirm_deletion(question: &str) -> Result<()> {
    ensure!(confirm_action(question)?, "no job was deleted");
    Ok(())
}

/// Asks `question` if standard input is a terminal.
fn confirm_action(question: &str) -> Result<bool> {
    if !std::io::stdin().is_terminal() {
        return Ok(true);
    }
    eprint!("{question} [y/N] ");
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}
