//! `meshvm run`.

use std::io::{IsTerminal, Write};
use std::pin::pin;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, anyhow};
use clap::Args;
use futures_util::FutureExt;
use futures_util::future::select_all;
use meshvm_client::{Client, Inputs, JobRun, ResultCounts, RunCommandArguments, RunPlan, RunSummary};
use meshvm_protocol::JobDefinition;

use super::block_on;
use crate::data_output::{DataOutput, PROGRESS_INTERVAL, create_progress_bar};
use crate::exit_code;
use crate::options::GlobalOptions;
use crate::text::{describe_results, format_count};

/// How long the final commits of a run may delay its exit after a signal.
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(5);

const EXAMPLES: &str = r#"Examples:
  meshvm run reconcile.py --inputs inputs.jsonl --output results.jsonl    # lines of {"id": "...", "input": ...}
  meshvm run audit.py --input '{"manifest": "manifest/17"}'
  meshvm run audit.py --inputs invoices.csv --id-column invoice --job-id nightly-0108 --detach
  meshvm run audit.py --partitions manifest/ --dry-run    # a full pass that shows its writes and applies none
  meshvm run sweep.py --partitions manifest/ --combine    # one value for the whole job
  meshvm run bill.py --inputs-from nightly-0108 --allow-empty --parameters '{"day": "2027-01-08"}'

After a crash, run the same command again: it launches only what is missing and writes every result once.
Exit status: 0 if every program completed, 1 if some did not or combine() failed, 2 for any other error."#;

/// Launches one program for each input and writes one result for each program
#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    arguments: RunCommandArguments,
}

pub(crate) fn execute(Arguments { arguments }: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let (client, plan) = arguments.plan_run(None, options.connect()).await?;
        let output = DataOutput::open(arguments.output.as_deref())?;
        for path in arguments.iter_read_paths() {
            output.refuse_to_overwrite(path)?;
        }
        if arguments.run.dry_run {
            return execute_dry_run(&client, &plan.definition, plan.inputs, output, options).await;
        }
        execute_plan(&client, plan, output, options).await
    })
}

pub(super) async fn execute_plan(
    client: &Client,
    plan: RunPlan,
    output: DataOutput,
    options: &GlobalOptions,
) -> Result<ExitCode> {
    let (is_detached, is_launched_by_nodes) = (plan.options.is_detached, plan.inputs.is_listed_by_nodes());
    let mut run = client.start_run(plan.definition, plan.inputs, plan.options).await?;
    if is_launched_by_nodes && std::io::stderr().is_terminal() && !options.json {
        let job_id = run.get_job_id();
        eprintln!("The nodes launch the programs, so Ctrl-C does not stop them; `meshvm job cancel {job_id}` does.");
    }
    if let Err(error) = write_results(&mut run, output.with_incremental_writes(), is_detached).await {
        return Err(explain_interruption(error, &run));
    }
    complete_run(run, is_detached, options).await
}

/// After the release, the same command starts a new job. So it is the last step, and from its beginning no error and
/// no catchable signal gives an exit status that would make a caller repeat the command.
async fn complete_run(mut run: JobRun, is_detached: bool, options: &GlobalOptions) -> Result<ExitCode> {
    let summary = run.summarize().await?;
    summary.missing_results.describe_cause(&summary.job_id).inspect(|cause| tracing::warn!("{cause}"));
    print_summary(&summary, is_detached, options)?;
    let mut interruption = pin!(catch_signals()?.then(|()| tokio::time::sleep(SIGNAL_TIMEOUT)));
    let confirmation = tokio::select! {
        biased;
        confirmation = run.confirm_delivery() => confirmation.map_err(Into::into),
        () = &mut interruption => {
            Err(anyhow!("the cluster has not confirmed the end of the run within {SIGNAL_TIMEOUT:?} of a signal"))
        }
    };
    confirmation.map_err(|error| explain_interruption(error, &run))?;
    run.release(interruption).await;
    Ok(exit_code::from_success(summary.is_success()))
}

/// Handles the signals that would end the process and report no fault of it. The future waits for the first.
fn catch_signals() -> Result<impl Future<Output = ()>> {
    use nix::libc::*;

    let numbers = [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGABRT, SIGUSR1, SIGUSR2, SIGIO].into_iter();
    let numbers = numbers.chain([SIGALRM, SIGVTALRM, SIGPROF, SIGXCPU, SIGXFSZ]);
    #[cfg(target_os = "linux")]
    let numbers = numbers.chain([SIGPWR]).chain(SIGRTMIN()..=SIGRTMAX());
    let streams: Vec<_> = numbers.map(|number| tokio::signal::unix::signal(number.into())).collect::<Result<_, _>>()?;
    Ok(select_all(streams.into_iter().map(|mut stream| Box::pin(async move { stream.recv().await }))).map(drop))
}

async fn execute_dry_run(
    client: &Client,
    definition: &JobDefinition,
    inputs: Inputs,
    mut output: DataOutput,
    options: &GlobalOptions,
) -> Result<ExitCode> {
    let progress_bar = create_progress_bar(inputs.count_programs(), "finished");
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
    Ok(exit_code::from_success(counts.is_success()))
}

async fn write_results(run: &mut JobRun, mut output: DataOutput, is_detached: bool) -> Result<()> {
    let progress_bar = create_progress_bar(Some(run.program_count), if is_detached { "launched" } else { "finished" });
    loop {
        if let Ok(batch) = tokio::time::timeout(PROGRESS_INTERVAL, run.next_batch()).await {
            let Some(batch) = batch? else {
                // Results that a power cut has lost would make the user repeat a run that the cluster counts as
                // finished.
                return if run.job.owner.is_some() { output.finish_durably() } else { output.finish() };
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

/// Adds what was launched and how to continue.
fn explain_interruption(error: anyhow::Error, run: &JobRun) -> anyhow::Error {
    match run.describe_interruption(error.downcast_ref()) {
        Some(description) => error.context(description),
        None => error,
    }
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
