//! `Client.run`, `Client.launch` and `Client.dry_run`.

use std::time::Duration;

use anyhow::{Result, anyhow};
use meshvm_client::{JobRun, ResultCounts, RunCommandArguments, Source, compile_file};
use serde_json::json;

use crate::call::{Output, RowSink};
use crate::connection::Connection;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) async fn execute(
    arguments: &RunCommandArguments,
    connection: &Connection,
    rows: Option<Source>,
    output: &Output,
) -> Result<()> {
    let definition = arguments.run.create_definition(tokio::task::block_in_place(|| compile_file(&arguments.program))?);
    let options = arguments.run.create_options(Some(&arguments.program));
    let read_inputs =
        async { arguments.read_inputs(rows).await.map_err(|error| anyhow!("{error}\nNo program was launched.")) };
    let (mut inputs, client) = tokio::try_join!(read_inputs, connection.get_client())?;
    let mut sink = output.open_sink(arguments.output.as_deref())?;
    if let RowSink::File(file) = &sink {
        arguments.inputs.iter().chain([&arguments.program]).try_for_each(|path| file.refuse_to_overwrite(path))?;
    }
    if arguments.run.dry_run {
        if let Some(retry) = &options.retry {
            inputs = client.select_failed_inputs(inputs, retry).await?.inputs;
        }
        let (mut batches, mut counts) = (client.start_dry_run(&definition, inputs)?, ResultCounts::default());
        while let Some(batch) = batches.next().await? {
            counts.add_batch(&batch);
            sink.send_rows(batch.json_lines).await?;
        }
        sink.finish()?;
        return output.send_summary(counts).await;
    }
    let mut run = client.start_run(definition, inputs, options).await?;
    deliver_results(&mut run, sink, output).await.map_err(|error| {
        match run.describe_interruption(error.downcast_ref()) {
            Some(description) => error.context(description),
            None => error,
        }
    })?;
    run.release(std::future::pending()).await;
    Ok(())
}

/// Succeeds only if Python has handled every result and the cluster has recorded that.
async fn deliver_results(run: &mut JobRun, mut sink: RowSink<'_>, output: &Output) -> Result<()> {
    output.send_summary(json!({"job_id": run.job.name})).await?;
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
