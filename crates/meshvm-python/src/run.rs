//! `Client.run`, `Client.launch`, `Client.dry_run` and `Job.retry`.

use std::time::Duration;

use anyhow::{Result, anyhow};
use meshvm_client::{
    Client, JobRun, MissingResults, ResultCounts, RetryArguments, RunCommandArguments, RunPlan, RunSummary, Source,
};
use serde_json::json;

use crate::call::{Output, RowSink, RunStage};
use crate::commands::send_results;
use crate::connection::Connection;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) async fn execute(
    arguments: &RunCommandArguments,
    connection: &Connection,
    rows: Option<Source>,
    output: &Output,
) -> Result<()> {
    let (client, plan) = arguments.plan_run(rows, connection.get_client()).await?;
    let mut sink = output.open_sink(arguments.output.as_deref())?;
    if let RowSink::File(file) = &sink {
        arguments.iter_read_paths().try_for_each(|path| file.refuse_to_overwrite(path))?;
    }
    if arguments.run.dry_run {
        let (mut batches, mut counts) = (client.start_dry_run(&plan.definition, plan.inputs)?, ResultCounts::default());
        while let Some(batch) = batches.next().await? {
            counts.add_batch(&batch);
            sink.send_rows(batch.json_lines).await?;
        }
        sink.finish()?;
        return output.send_summary(counts).await;
    }
    execute_plan(&client, plan, sink, output).await
}

pub(crate) async fn retry_job(arguments: RetryArguments, client: &Client, output: &Output) -> Result<()> {
    let plan = arguments.plan_retry(client).await?;
    let sink = output.open_sink(arguments.output.as_deref())?;
    if let (RowSink::File(file), Some(path)) = (&sink, &arguments.program) {
        file.refuse_to_overwrite(path)?;
    }
    if let Some(plan) = plan {
        return execute_plan(client, plan, sink, output).await;
    }
    let summary = json!({"job_id": arguments.id, "program_count": 0, "new_count": 0, "unknown_count": 0});
    output.send_summary(summary).await?;
    output.send_summary(json!({"is_launch_complete": true})).await?;
    if arguments.detach {
        return check_missing_results(client.find_missing_results(&arguments.id).await?, &arguments.id);
    }
    send_results(client, &arguments.id, &[], sink, output).await
}

fn check_missing_results(missing: MissingResults, job_id: &str) -> Result<()> {
    missing.describe_cause(job_id).map_or(Ok(()), |cause| Err(anyhow!(cause)))
}

async fn execute_plan(client: &Client, plan: RunPlan, sink: RowSink<'_>, output: &Output) -> Result<()> {
    let mut run = client.start_run(plan.definition, plan.inputs, plan.options).await?;
    let summary = deliver_results(client, &mut run, sink, output).await.map_err(|error| {
        match run.describe_interruption(error.downcast_ref()) {
            Some(description) => error.context(description),
            None => error,
        }
    })?;
    let outcome = check_missing_results(summary.missing_results, &summary.job_id);
    if outcome.is_ok() && run.get_ending().is_release_irreversible() {
        output.set_run_stage(run.get_ending(), RunStage::AwaitingRelease);
        output.send_summary(json!({})).await?;
    }
    run.release(std::future::pending()).await;
    outcome
}

/// Succeeds only if Python has handled every result and the cluster has recorded that.
async fn deliver_results(
    client: &Client,
    run: &mut JobRun,
    mut sink: RowSink<'_>,
    output: &Output,
) -> Result<RunSummary> {
    output.set_run_stage(run.get_ending(), RunStage::Working);
    let mut expected_count = run.program_count;
    if let Some(job_id) = &run.job.retried_job {
        expected_count = expected_count.max(client.get_job(job_id).await?.program_count.unwrap_or(0));
    }
    output.send_summary(json!({"job_id": run.get_job_id(), "expected_count": expected_count})).await?;
    let mut is_launch_reported = false;
    loop {
        if let Ok(batch) = tokio::time::timeout(PROGRESS_INTERVAL, run.next_batch()).await {
            let Some(batch) = batch? else { break };
            sink.send_rows(batch.json_lines).await?;
        }
        if !is_launch_reported && run.is_launch_complete() {
            is_launch_reported = true;
            output.send_summary(json!({"is_launch_complete": true})).await?;
        }
    }
    sink.finish()?;
    // A reader that waits only for the launch stops here at the latest, and so confirms no result.
    output.send_summary(json!({"is_launch_complete": true})).await?;
    let summary = run.summarize().await?;
    output.send_summary(&summary).await?;
    output.set_run_stage(run.get_ending(), RunStage::Confirming);
    run.confirm_delivery().await?;
    Ok(summary)
}
