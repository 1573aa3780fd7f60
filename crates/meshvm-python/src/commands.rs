//! The commands behind the methods of the Python client.

use std::ffi::OsString;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Result, ensure};
use clap::error::{ContextKind, ErrorKind};
use clap::{CommandFactory, FromArgMatches, Parser};
use meshvm_client::{
    AccessRole, CallArguments, Client, ExportArguments, FeedCreateArguments, FeedReadArguments, ImportCommandArguments,
    ImportInput, ImportProgress, JobFilter, JobQuery, OperationArguments, Priority, RestorePlan, ResultsArguments,
    Retention, RetryArguments, RunCommandArguments, ScanArguments, Source, SourceList, Status, StorageUrl, TaskStream,
    add_url_checks, compile_file, parse_variant,
};
use pyo3::exceptions::PyTypeError;
use pyo3::{PyErr, PyResult};
use serde_json::json;

use crate::call::{MeshvmError, Output, RowSink};
use crate::connection::Connection;

#[derive(Parser)]
#[command(no_binary_name = true, disable_help_flag = true)]
pub(crate) enum Command {
    Check {
        program: PathBuf,
    },
    Import(Box<ImportCommandArguments>),
    Export(ExportArguments),
    Scan(ScanArguments),
    Run(Box<RunCommandArguments>),
    Call(CallArguments),
    RetryJob(RetryArguments),
    ListJobs(JobQuery),
    DeleteJobs {
        #[command(flatten)]
        filter: JobFilter,
        #[arg(long)]
        dry_run: bool,
    },
    CreateToken {
        name: String,
        role: AccessRole,
    },
    UpgradeCluster,
    ListTokens,
    RevokeToken {
        name: String,
    },
    AddLocation {
        name: String,
        url: StorageUrl,
    },
    CreateBackup {
        url: StorageUrl,
        #[command(flatten)]
        operation: OperationArguments,
    },
    ListBackups {
        url: StorageUrl,
    },
    PruneBackups {
        url: StorageUrl,
        #[arg(long)]
        keep: NonZeroUsize,
        #[command(flatten)]
        operation: OperationArguments,
    },
    RestoreBackup {
        url: StorageUrl,
        #[arg(long)]
        at: Option<String>,
        #[arg(long)]
        overwrite: bool,
        #[command(flatten)]
        operation: OperationArguments,
    },
    CreateFeed(FeedCreateArguments),
    ListFeeds,
    ReadFeed(FeedReadArguments),
    DeleteFeed {
        name: String,
    },
    ListLocations,
    RemoveLocation {
        name: String,
    },
    ListOperations {
        limit: usize,
    },
    GetOperation {
        operation_id: String,
    },
    WaitForOperation {
        operation_id: String,
    },
    CancelOperation {
        operation_id: String,
    },
    GetRetention,
    SetRetention {
        retention: Retention,
    },
    GetSource {
        job_id: String,
    },
    GetProfile {
        job_id: String,
    },
    GetStatus {
        job_id: String,
    },
    ReadResults(ResultsArguments),
    TraceProgram {
        job_id: String,
        program_id: String,
    },
    ReadChanges {
        job_id: String,
    },
    UndoJob {
        job_id: String,
        #[arg(long)]
        dry_run: bool,
    },
    CancelJob {
        job_id: String,
    },
    PauseJob {
        job_id: String,
    },
    ResumeJob {
        job_id: String,
    },
    SetPriority {
        job_id: String,
        #[arg(value_parser = parse_variant::<Priority>)]
        priority: Priority,
    },
    DeleteJob {
        job_id: String,
    },
}

impl Command {
    pub(crate) fn parse_arguments(arguments: Vec<OsString>) -> PyResult<Self> {
        let matches = add_url_checks(Self::command()).try_get_matches_from(arguments).map_err(convert_usage_error)?;
        Self::from_arg_matches(&matches).map_err(convert_usage_error)
    }

    /// Runs the command to its end, or until Python closes the call. `rows` replaces its input file.
    pub(crate) async fn execute(self, connection: &Connection, rows: Option<Source>, output: &Output) -> Result<()> {
        let (progress, is_import) =
            (ImportProgress::default(), matches!(&self, Self::Import(arguments) if !arguments.has_url()));
        let mut execution = pin!(self.dispatch(connection, rows, output, &progress));
        tokio::select! {
            biased;
            () = output.wait_until_closed() => {}
            outcome = &mut execution => return outcome,
        }
        if is_import {
            // An import fences its unacknowledged batches, which could otherwise overwrite later writes.
            progress.request_stop();
            execution.await?;
        }
        Ok(())
    }

    async fn dispatch(
        self,
        connection: &Connection,
        rows: Option<Source>,
        output: &Output,
        progress: &ImportProgress,
    ) -> Result<()> {
        let client = connection.get_client();
        match self {
            Self::Check { program } => Ok(tokio::task::block_in_place(|| compile_file(&program)).map(drop)?),
            Self::Import(arguments) => match arguments.into_parts()? {
                (ImportInput::Paths(paths), options) => {
                    let sources = rows.map_or_else(|| SourceList::open(&paths), |rows| Ok(rows.into()))?;
                    let sources = sources.with_end_check(output.create_end_check());
                    output.send_summary(client.await?.import_records(sources, &options, progress).await?).await
                }
                (ImportInput::Url(url, operation), options) => {
                    let client = client.await?;
                    let started = client.start_url_import(url, options, operation.operation_id).await?;
                    let status = client.follow_operation(started, operation.detach).await?;
                    meshvm_client::UrlImportSummary::log_warnings(&status);
                    output.send_summary(status).await
                }
            },
            Self::Export(arguments) => {
                let client = client.await?;
                if let Some(url) = arguments.get_output_url() {
                    let started = arguments.start_url_export(&client, url).await?;
                    return output
                        .send_summary(client.follow_operation(started, arguments.operation.detach).await?)
                        .await;
                }
                let blocks = arguments.start_export(&client)?;
                send_records(blocks, output.open_sink(arguments.get_output_path())?, arguments.allow_inconsistent).await
            }
            Self::Scan(arguments) => {
                send_records(arguments.start_scan(&client.await?), output.open_sink(None)?, false).await
            }
            Self::Run(arguments) => crate::run::execute(&arguments, connection, rows, output).await,
            Self::Call(arguments) => {
                let mut sink = output.open_sink(None)?;
                sink.send_rows(arguments.call_program(&client.await?).await?.json_lines).await?;
                sink.finish()
            }
            Self::RetryJob(arguments) => crate::run::retry_job(arguments, &client.await?, output).await,
            Self::ListJobs(query) => output.send_summary(client.await?.list_jobs(&query).await?).await,
            Self::DeleteJobs { filter, dry_run } => {
                let client = client.await?;
                let jobs = client.list_expired_jobs(&filter).await?;
                let ids = client.delete_expired_jobs(jobs, dry_run).await?;
                output.send_summary(json!({"deleted": ids})).await
            }
            Self::CreateToken { name, role } => {
                output.send_summary(client.await?.create_token(name, role).await?).await
            }
            Self::UpgradeCluster => output.send_summary(client.await?.upgrade_cluster().await?).await,
            Self::ListTokens => output.send_summary(client.await?.list_tokens().await?).await,
            Self::RevokeToken { name } => output.send_summary(client.await?.revoke_token(name).await?).await,
            Self::AddLocation { name, url } => output.send_summary(client.await?.add_location(name, url).await?).await,
            Self::CreateBackup { url, operation } => {
                let client = client.await?;
                let started = client.start_url_backup(url, operation.operation_id).await?;
                output.send_summary(client.follow_operation(started, operation.detach).await?).await
            }
            Self::ListBackups { url } => output.send_summary(client.await?.list_restore_points(url).await?).await,
            Self::PruneBackups { url, keep, operation } => {
                let client = client.await?;
                let started = client.start_backup_prune(url, keep, operation.operation_id).await?;
                output.send_summary(client.follow_operation(started, operation.detach).await?).await
            }
            Self::RestoreBackup { url, at, overwrite, operation } => {
                let (client, plan) = (client.await?, RestorePlan { restore_point: at, may_overwrite: overwrite });
                let started = client.start_url_restore(url, &plan, operation.operation_id).await?;
                output.send_summary(client.follow_operation(started, operation.detach).await?).await
            }
            Self::CreateFeed(arguments) => {
                output.send_summary(client.await?.create_feed(arguments.into()).await?).await
            }
            Self::ListFeeds => output.send_summary(client.await?.list_feeds().await?).await,
            Self::ReadFeed(arguments) => {
                send_records(arguments.start_read(&client.await?).await?, output.open_sink(None)?, false).await
            }
            Self::DeleteFeed { name } => output.send_summary(client.await?.delete_feed(name).await?).await,
            Self::ListLocations => output.send_summary(client.await?.list_locations().await?).await,
            Self::RemoveLocation { name } => output.send_summary(client.await?.remove_location(name).await?).await,
            Self::ListOperations { limit } => output.send_summary(client.await?.list_operations(limit).await?).await,
            Self::GetOperation { operation_id } => {
                output.send_summary(client.await?.get_operation_status(&operation_id).await?).await
            }
            Self::WaitForOperation { operation_id } => {
                output.send_summary(client.await?.wait_for_operation(&operation_id, |_| {}).await?).await
            }
            Self::CancelOperation { operation_id } => {
                output.send_summary(client.await?.cancel_operation_and_wait(&operation_id).await?).await
            }
            Self::GetRetention => output.send_summary(client.await?.get_retention().await?).await,
            Self::SetRetention { retention } => {
                output.send_summary(client.await?.set_retention(retention).await?).await
            }
            Self::GetSource { job_id } => output.send_summary(client.await?.get_job_source(&job_id).await?).await,
            Self::GetProfile { job_id } => output.send_summary(client.await?.profile_job(&job_id).await?).await,
            Self::GetStatus { job_id } => output.send_summary(client.await?.get_job_status(&job_id).await?).await,
            Self::ReadResults(ResultsArguments { id, output: path, status }) => {
                send_results(&client.await?, &id, &status, output.open_sink(path.as_deref())?, output).await
            }
            Self::TraceProgram { job_id, program_id } => {
                output.send_summary(client.await?.trace_program(&job_id, &program_id).await?).await
            }
            Self::ReadChanges { job_id } => {
                send_records(client.await?.read_changes(&job_id).await?, output.open_sink(None)?, false).await
            }
            Self::UndoJob { job_id, dry_run } => {
                let (mut undo, mut sink) = (client.await?.start_undo(&job_id, dry_run).await?, output.open_sink(None)?);
                while let Some(lines) = undo.next_conflicts().await? {
                    sink.send_rows(lines).await?;
                }
                sink.finish()?;
                output.send_summary(undo.get_summary()).await
            }
            Self::CancelJob { job_id } => output.send_summary(client.await?.cancel_job(&job_id).await?).await,
            Self::PauseJob { job_id } => output.send_summary(client.await?.pause_job(&job_id).await?).await,
            Self::ResumeJob { job_id } => output.send_summary(client.await?.resume_job(&job_id).await?).await,
            Self::SetPriority { job_id, priority } => {
                output.send_summary(client.await?.set_job_priority(&job_id, priority).await?).await
            }
            Self::DeleteJob { job_id } => Ok(client.await?.delete_job(&job_id).await?),
        }
    }
}

async fn send_records(
    mut blocks: TaskStream<Vec<u8>>,
    mut sink: RowSink<'_>,
    keeps_partial_output: bool,
) -> Result<()> {
    if let RowSink::File(file) = sink {
        sink = RowSink::File(Box::new(file.for_records()));
    }
    let error = loop {
        match blocks.next().await {
            Ok(Some(block)) => sink.send_rows(block).await?,
            Ok(None) => return sink.finish(),
            Err(error) => break error,
        }
    };
    if keeps_partial_output {
        sink.finish_partial()?;
    }
    Err(error.into())
}

pub(crate) async fn send_results(
    client: &Client,
    job_id: &str,
    statuses: &[Status],
    mut sink: RowSink<'_>,
    output: &Output,
) -> Result<()> {
    let mut results = client.open_results(job_id).await?;
    while let Some(batch) = results.next_batch().await? {
        sink.send_rows(batch.select_lines(statuses)).await?;
    }
    if let Some(interruption) = results.interruption {
        sink.finish_partial()?;
        anyhow::bail!(interruption.describe_cause(job_id));
    }
    sink.finish()?;
    let unknown_count = results.unknown_count;
    ensure!(unknown_count == 0, "a recovery has abandoned {unknown_count} programs of job {job_id:?} without a result");
    output.send_summary(results.counts).await
}

/// A wrong set of keyword arguments is a `TypeError` that uses their Python names.
fn convert_usage_error(error: clap::Error) -> PyErr {
    let get_keyword = |kind| {
        let option = error.get(kind).map(ToString::to_string).unwrap_or_default();
        option.trim_start_matches('-').split([' ', '=']).next().unwrap_or_default().replace('-', "_")
    };
    let keyword = get_keyword(ContextKind::InvalidArg);
    let rendered = error.to_string();
    let message = rendered.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default().trim().to_owned();
    match error.kind() {
        ErrorKind::UnknownArgument => PyTypeError::new_err(format!("unexpected keyword argument '{keyword}'")),
        ErrorKind::ArgumentConflict => {
            PyTypeError::new_err(format!("'{keyword}' cannot be used with '{}'", get_keyword(ContextKind::PriorArg)))
        }
        ErrorKind::MissingRequiredArgument => PyTypeError::new_err(message),
        _ => MeshvmError::new_err(message),
    }
}
