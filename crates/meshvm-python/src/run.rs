//! `Client.run`, `Client.launch`, `Client.dry_run` and `Job.retry`.

use std::time::Duration;

use anyhow::{Result, ensure};
use meshvm_client::{Client, JobRun, ResultCounts, RetryArguments, RunCommandArguments, RunPlan, Source};
use serde_json::json;

use crate::call::{Output, RowSink};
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
        arguments.inputs.iter().chain([&arguments.program]).try_for_each(|path| file.refuse_to_overwrite(path))?;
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
    if arguments.detach { Ok(()) } else { send_results(client, &arguments.id, &[], sink, output).await }
}

async fn execute_plan(client: &Client, plan: RunPlan, sink: RowSink<'_>, output: &Output) -> Result<()> {
    let mut run = client.start_run(plan.definition, plan.inputs, plan.options).await?;
    deliver_results(&mut run, sink, output).await.map_err(|error| {
        match run.describe_interruption(error.downcast_ref()) {
            Some(description) => error.context(description),
            None => error,
        }
    })?;
    run.release(std::future::pending()).await;
    ensure!(!run.is_retried_job_interrupted, "the launch of job {:?} was interrupted: repeat it", run.get_job_id());
    Ok(())
}

/// Succeeds only if Python has handled every result and the cluster has recorded that.
async fn deliver_results(run: &mut JobRun, mut sink: RowSink<'_>, output: &Output) -> Result<()> {
    output.send_summary(json!({"job_id": run.get_job_id()})).await?;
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
    output.send_summary(run.summarize().await?).await?;
    Ok(run.confirm_delivery().await?)
}
