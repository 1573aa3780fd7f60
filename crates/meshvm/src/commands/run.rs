//! `meshvm run`.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{ArgGroup, Args};
use meshvm_client::{
    Client, ClientError, CsvOptions, FileArguments, Inputs, JobRun, ResultCounts, RunOptions, RunSummary, Source,
    parse_variant,
};
use meshvm_protocol::{Budget, JobDefinition, Placement, RequestError, Status};
use tokio::signal::unix::{SignalKind, signal};

use super::block_on;
use super::check::compile_file;
use crate::data_output::{DataOutput, PROGRESS_INTERVAL, create_progress_bar};
use crate::exit_code;
use crate::options::GlobalOptions;
use crate::text::{describe_results, format_count};

const EXAMPLES: &str = r#"Examples:
  meshvm run reconcile.py --inputs inputs.jsonl --output results.jsonl    # lines of {"id": "...", "input": ...}
  meshvm run audit.py --input '{"manifest": "manifest/17"}'
  meshvm run audit.py --inputs invoices.csv --id-column invoice --job-id nightly-0108 --detach
  meshvm run audit.py --partitions manifest/ --dry-run    # a full pass that shows its writes and applies none

After a crash, run the same command again: it launches only what is missing and writes every result once.
Exit status: 0 if every program completed, 1 if some did not, 2 for any other error."#;

/// Launches one program for each input and writes one result for each program
#[derive(Args)]
#[command(after_help = EXAMPLES, group = ArgGroup::new("source").required(true))]
pub(crate) struct Arguments {
    #[arg(value_name = "PROGRAM.py")]
    program: PathBuf,
    /// The inputs as JSON Lines or CSV; - is standard input
    #[arg(long, group = "source", value_name = "FILE")]
    inputs: Option<PathBuf>,
    /// The input of a single program
    #[arg(long, group = "source", value_name = "JSON", allow_negative_numbers = true)]
    input: Option<String>,
    /// One program for each stored partition that starts with PREFIX; its id is NAME, its input {"partition": NAME}
    #[arg(long, group = "source", value_name = "PREFIX")]
    partitions: Option<String>,
    /// The program id that goes with --input
    #[arg(long, conflicts_with_all = ["inputs", "partitions"], default_value = "0")]
    id: String,
    /// CSV: the column with the program id [default: id]
    #[arg(long, value_name = "COLUMN")]
    id_column: Option<String>,
    /// Names the job [default: an identical job that was interrupted, else a new one]
    #[arg(long, value_name = "ID")]
    job_id: Option<String>,
    /// Launch only the inputs whose programs did not complete in this job
    #[arg(long, value_name = "JOB_ID")]
    retry_failed: Option<String>,
    /// Retry also if some of those programs had written; they start from the beginning, and so write again
    #[arg(long, requires = "retry_failed")]
    repeat_writes: bool,
    /// The gas budget of each program
    #[arg(long, value_name = "N", default_value_t = Budget::default().gas)]
    gas: u64,
    /// The hop budget of each program
    #[arg(long, value_name = "N", default_value_t = Budget::default().hops)]
    max_hops: u32,
    /// End an @atomic program with the status `conflict` once it has lost N attempts [default: unlimited]
    #[arg(long, value_name = "N")]
    max_attempts: Option<NonZeroU32>,
    /// Where stops run: move the state to the data, fetch the data to the state, or auto; results are the same
    #[arg(long, default_value = "auto", value_name = "auto|move|fetch", value_parser = parse_variant::<Placement>)]
    placement: Placement,
    /// Launch at most this many programs per second
    #[arg(long, value_name = "N")]
    rate: Option<NonZeroU32>,
    /// Where to write the results [default: standard output]
    #[arg(long, short, value_name = "FILE", conflicts_with = "detach")]
    output: Option<PathBuf>,
    /// Print the job id and return once every launch is acknowledged; see `meshvm job results`
    #[arg(long)]
    detach: bool,
    /// Run the programs in this process against the cluster's records, list their writes and apply none
    #[arg(long, conflicts_with_all = ["detach", "job_id", "rate"])]
    dry_run: bool,
    /// After the last result, close stdout, and count the job as interrupted unless a byte then arrives on stdin. Off
    /// by default, because other callers send none; the Python client turns it on (journal/client-failover.md)
    #[arg(long, hide = true, conflicts_with_all = ["detach", "dry_run"])]
    await_reader: bool,
    #[command(flatten)]
    file_arguments: FileArguments,
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    let module = compile_file(&arguments.program)?.into();
    let definition = JobDefinition {
        module,
        budget: Budget { gas: arguments.gas, hops: arguments.max_hops },
        placement: arguments.placement,
        max_attempts: arguments.max_attempts,
    };
    // With a fixed id, repeating a retry launches nothing twice.
    let job_id = arguments.job_id.or(arguments.retry_failed.as_ref().map(|earlier| format!("{earlier}-retry")));
    let run_options = RunOptions { job_id, is_detached: arguments.detach, rate: arguments.rate };
    let columns = CsvOptions { id_column: arguments.id_column, ..Default::default() };
    let file_options = arguments.file_arguments.into_options(columns);
    block_on(async {
        let read_inputs = async {
            let inputs = match &arguments.inputs {
                Some(path) => Inputs::read(Source::open(path)?, &file_options).await,
                None => Inputs::from_json(arguments.input.map(|json| (arguments.id, json))),
            };
            inputs.map_err(|error| anyhow!("{error}\nNo program was launched."))
        };
        let (mut inputs, client) = tokio::try_join!(read_inputs, options.connect())?;
        if let Some(prefix) = &arguments.partitions {
            inputs = client.list_partition_inputs(prefix).await?;
            ensure!(!inputs.is_empty(), "no stored partition starts with {prefix:?}\nNo program was launched.");
        }
        if let Some(earlier_job_id) = &arguments.retry_failed {
            ensure!(run_options.job_id.as_ref() != Some(earlier_job_id), "--job-id must differ from --retry-failed");
            let may_repeat_writes = arguments.repeat_writes || arguments.dry_run;
            inputs = inputs.select_programs(find_failed_programs(&client, earlier_job_id, may_repeat_writes).await?)?;
        }
        let output = DataOutput::open(arguments.output.as_deref())?;
        for path in arguments.inputs.iter().chain([&arguments.program]) {
            output.refuse_to_overwrite(path)?;
        }
        if arguments.dry_run {
            return execute_dry_run(&client, &definition, inputs, output, options).await;
        }
        let mut run = client.start_run(definition, inputs, run_options).await?;
        if run.is_resumed {
            eprintln!("resuming job {}, which was interrupted", run.job.name);
        }
        if let Err(error) = write_results(&mut run, output, arguments.detach).await {
            return Err(explain_interruption(error, &run));
        }
        if arguments.await_reader {
            tokio::task::spawn_blocking(wait_for_reader).await??;
        }
        complete_run(run, arguments.detach, options).await
    })
}

/// After the release, the same command starts a new job. So it is the last step, and from its beginning no error and
/// no catchable signal gives an exit status that would make a caller repeat the command. The exception
/// is a job that another run has taken over, because two commands must not both succeed with one execution.
async fn complete_run(mut run: JobRun, is_detached: bool, options: &GlobalOptions) -> Result<ExitCode> {
    let summary = run.summarize().await?;
    let (mut terminations, mut interrupts) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    print_summary(&summary, is_detached, options)?;
    let is_released = tokio::select! {
        result = run.release() => match result {
            Err(error @ ClientError::JobTakenOver(_)) => return Err(error.into()),
            result => result.is_ok(),
        },
        _ = terminations.recv() => false,
        _ = interrupts.recv() => false,
    };
    if !is_released {
        let job_id = &summary.job_id;
        tracing::warn!(
            "job {job_id} is complete, but the cluster has not confirmed its release; the same command may resume it"
        );
    }
    Ok(exit_code::from_success(summary.counts.is_all_completed()))
}

async fn execute_dry_run(
    client: &Client,
    definition: &JobDefinition,
    inputs: Inputs,
    mut output: DataOutput,
    options: &GlobalOptions,
) -> Result<ExitCode> {
    let progress_bar = create_progress_bar(Some(inputs.len()), "finished");
    let (mut batches, mut counts) = (client.start_dry_run(definition, inputs)?, ResultCounts::default());
    while let Some(batch) = batches.next().await? {
        counts.add_batch(&batch);
        output.write_block(&batch.json_lines, &progress_bar)?;
        progress_bar.set_position(counts.result_count);
    }
    output.finish()?;
    drop(progress_bar);
    if options.json {
        eprintln!("{}", serde_json::to_string(&counts)?);
    } else {
        eprintln!("dry run, no write was applied: {}", describe_results(&counts));
    }
    Ok(exit_code::from_success(counts.is_all_completed()))
}

async fn find_failed_programs(client: &Client, job_id: &str, may_repeat_writes: bool) -> Result<BTreeSet<String>> {
    let mut results = client.open_results(job_id).await?;
    ensure!(results.is_launch_complete, "launching job {job_id} was interrupted; resume it before a retry");
    let mut ids = BTreeSet::new();
    while let Some(batch) = results.next_batch().await? {
        let failed_programs = batch.programs.into_iter().filter(|program| program.outcome.status != Status::Completed);
        ids.extend(failed_programs.map(|program| program.program_id));
    }
    let (programs, partial_write_count) = (format_count(ids.len(), "program"), results.counts.partial_write_count);
    ensure!(
        may_repeat_writes || partial_write_count == 0,
        "{} of job {job_id} ended early after writing, and a retry would apply those writes a second time. \
         Pass --repeat-writes if that is harmless, or undo them first. A program with @atomic leaves none.\n\
         No program was launched.",
        format_count(partial_write_count, "program")
    );
    eprintln!("retrying {programs} of job {job_id}, of which {partial_write_count} had already written");
    Ok(ids)
}

async fn write_results(run: &mut JobRun, mut output: DataOutput, is_detached: bool) -> Result<()> {
    let progress_bar = create_progress_bar(Some(run.program_count), if is_detached { "launched" } else { "finished" });
    loop {
        if let Ok(batch) = tokio::time::timeout(PROGRESS_INTERVAL, run.next_batch()).await {
            let Some(batch) = batch? else {
                // Results that a power cut has lost would make the user repeat a run that the cluster counts as
                // finished.
                return if run.job.fingerprint.is_some() { output.finish_durably() } else { output.finish() };
            };
            output.write_block(&batch.json_lines, &progress_bar)?;
        }
        let progress = run.get_progress();
        if is_detached {
            progress_bar.set_position(progress.acknowledged_count);
        } else if !progress_bar.is_hidden() {
            progress_bar.set_position(progress.result_count);
            progress_bar.set_message(format!(", {} launched", progress.acknowledged_count));
        }
    }
}

/// Results in a pipe are lost if their reader, such as the Python client, crashes. The job must then stay resumable,
/// or the repeated call would run every program again.
fn wait_for_reader() -> Result<()> {
    rustix::stdio::dup2_stdout(std::fs::File::options().write(true).open("/dev/null")?)?;
    std::io::stdin().read_exact(&mut [0]).context("the reader did not confirm the results")
}

/// Adds what was launched and how to continue.
fn explain_interruption(error: anyhow::Error, run: &JobRun) -> anyhow::Error {
    let advice = match error.downcast_ref() {
        Some(ClientError::Refused(RequestError::JobDeleted) | ClientError::JobTakenOver(_)) => return error,
        Some(ClientError::Refused(_) | ClientError::InvalidFile { .. }) => "see `meshvm job status`",
        _ => "run the same command again to resume",
    };
    let (job_id, acknowledged_count) = (&run.job.name, run.get_progress().acknowledged_count);
    error.context(format!(
        "job {job_id} stopped with {acknowledged_count} of {} launches acknowledged ({advice})",
        run.program_count
    ))
}

/// A detached run has no other data, so its job id or its JSON summary goes to stdout.
fn print_summary(summary: &RunSummary, is_detached: bool, options: &GlobalOptions) -> Result<()> {
    let RunSummary { job_id, program_count, elapsed_seconds, .. } = summary;
    let json = serde_json::to_string(summary)?;
    if is_detached {
        let line = format!("{}\n", if options.json { &json } else { job_id });
        std::io::stdout().write_all(line.as_bytes())?;
        eprintln!("job {job_id}: {} launched in {elapsed_seconds:.2} s", format_count(program_count, "program"));
    } else if options.json {
        eprintln!("{json}");
    } else {
        eprintln!("job {job_id} ({elapsed_seconds:.2} s): {}", describe_results(&summary.counts));
    }
    Ok(())
}
