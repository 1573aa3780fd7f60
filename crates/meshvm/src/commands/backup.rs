//! `meshvm backup` and `meshvm restore`.

use std::fmt;
use std::num::NonZeroUsize;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use indicatif::HumanBytes;
use meshvm_client::{
    BackupCounts, BackupSummary, OperationArguments, OperationStatus, PathOrUrl, PruneReport, RestoreOptions,
    RestorePlan, RestorePointList, RestoreSummary, StorageUrl, VerifiedBackup,
};
use serde::Serialize;

use super::block_on;
use super::operation::follow_operation;
use crate::data_output::create_progress_bar;
use crate::options::GlobalOptions;
use crate::text::{format_count, format_time, write_table};

/// Writes a compressed copy of all records, jobs, running programs and results as of one instant, while jobs go on
#[derive(Args)]
#[command(
    subcommand_negates_reqs = true,
    after_help = "Examples:\n  meshvm backup ./monday\n  meshvm backup s3://bucket/backups/\n  \
    meshvm backup list s3://bucket/backups/\n  meshvm backup prune s3://bucket/backups/ --keep 7"
)]
pub(crate) struct BackupArguments {
    /// A local directory that holds no backup; or a URL, to which the nodes add a restore point
    #[arg(value_name = "DIR|URL", required = true)]
    destination: Option<PathOrUrl>,
    #[command(flatten)]
    operation: OperationArguments,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// Lists the restore points at a URL, the oldest first
    List { url: StorageUrl },
    /// Deletes all but the latest restore points at a URL, and the files that only they need
    Prune {
        url: StorageUrl,
        /// The number of restore points to keep
        #[arg(long, value_name = "N")]
        keep: NonZeroUsize,
        #[command(flatten)]
        operation: OperationArguments,
    },
}

/// Verifies a backup and loads it into an empty cluster of any size; repeat it if it is interrupted
#[derive(Args)]
pub(crate) struct RestoreArguments {
    /// Written by `meshvm backup`
    #[arg(value_name = "DIR|URL", required_unless_present = "abandon")]
    source: Option<PathOrUrl>,
    /// With a URL: a restore point that `meshvm backup list` shows [default: the latest]
    #[arg(long, value_name = "ID")]
    at: Option<String>,
    /// Accept a cluster that has records; those that the backup lacks are kept, and so are the cluster's jobs
    #[arg(long)]
    overwrite: bool,
    /// End an interrupted restore whose backup is lost, and keep the part that it has loaded
    #[arg(long, conflicts_with_all = ["source", "overwrite", "at", "operation_id", "detach"])]
    abandon: bool,
    /// Accept that a job whose id is lost runs again if its command is repeated; needed for a backup of format version 1,
    /// which has no jobs, and for some uses of --abandon
    #[arg(long)]
    forget_jobs: bool,
    #[command(flatten)]
    operation: OperationArguments,
}

#[derive(Serialize)]
struct Report {
    #[serde(skip)]
    action: &'static str,
    #[serde(flatten)]
    counts: BackupCounts,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BackupCounts { record_count, job_count, finished_count, queued_count, running_count, unknown_count } =
            self.counts;
        write!(formatter, "{} {}", self.action, format_count(record_count, "record"))?;
        if job_count > 0 {
            write!(
                formatter,
                " and {} with {}",
                format_count(job_count, "job"),
                format_count(finished_count, "result")
            )?;
        }
        if queued_count > 0 {
            write!(formatter, "\nunfinished programs without writes, which run after a restore: {queued_count}")?;
        }
        if running_count > 0 {
            write!(formatter, "\nrunning programs, which continue after a restore: {running_count}")?;
        }
        if unknown_count > 0 {
            write!(
                formatter,
                "\nrunning plain programs, which have the status `unknown` after a restore: {unknown_count}"
            )?;
        }
        Ok(())
    }
}

#[derive(Serialize)]
struct ListReport(RestorePointList);

impl fmt::Display for ListReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.0.restore_points.iter().map(|point| {
            let [records, jobs, programs] =
                [point.counts.record_count, point.counts.job_count, point.counts.count_unfinished()]
                    .map(|count| count.to_string());
            let size = HumanBytes(point.byte_count).to_string();
            [point.restore_point.clone(), format_time(point.created_at_ms), records, jobs, programs, size]
        });
        write_table(formatter, ["ID", "CREATED", "RECORDS", "JOBS", "UNFINISHED", "SIZE"], rows)
    }
}

fn describe_backup(status: &OperationStatus) -> Result<String> {
    let BackupSummary { point, uploaded_file_count, uploaded_byte_count } = status.parse_summary()?;
    Ok(format!(
        "{}\nrestore point {}: {}, of which {} in {} were uploaded",
        Report { action: "backed up", counts: point.counts },
        point.restore_point,
        HumanBytes(point.byte_count),
        HumanBytes(uploaded_byte_count),
        format_count(uploaded_file_count, "file")
    ))
}

fn describe_prune(status: &OperationStatus) -> Result<String> {
    let PruneReport { summary, warnings } = status.parse_summary()?;
    warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
    Ok(format!(
        "deleted {} and {} with {}; kept {}",
        format_count(summary.deleted_restore_points.len() as u64, "restore point"),
        format_count(summary.deleted_file_count, "file"),
        HumanBytes(summary.deleted_byte_count),
        format_count(summary.kept_restore_points.len() as u64, "restore point")
    ))
}

fn describe_restore(status: &OperationStatus) -> Result<String> {
    let RestoreSummary { restore_point, counts, notice } = status.parse_summary()?;
    notice.iter().for_each(|notice| eprintln!("{notice}"));
    Ok(format!("{}\nrestore point {restore_point}", Report { action: "restored", counts }))
}

pub(crate) fn create_backup(arguments: BackupArguments, options: &GlobalOptions) -> Result<ExitCode> {
    let BackupArguments { destination, operation, command } = arguments;
    let has_own_arguments = destination.is_some() || operation.operation_id.is_some() || operation.detach;
    ensure!(command.is_none() || !has_own_arguments, "`list` and `prune` must follow `backup` directly");
    block_on(async {
        let client = options.connect().await?;
        match (command, destination) {
            (Some(Command::List { url }), _) => {
                options.print_report(&ListReport(client.list_restore_points(url).await?))?
            }
            (Some(Command::Prune { url, keep, operation }), _) => {
                let started = client.start_backup_prune(url, keep, operation.operation_id.clone()).await?;
                return follow_operation(&client, started, &operation, options, describe_prune).await;
            }
            (None, Some(PathOrUrl::Url(url))) => {
                let started = client.start_url_backup(url, operation.operation_id.clone()).await?;
                return follow_operation(&client, started, &operation, options, describe_backup).await;
            }
            (None, Some(PathOrUrl::Path(directory))) => {
                operation.refuse_without_url()?;
                let progress_bar = create_progress_bar(None, "records");
                let counts =
                    client.write_backup(directory, |record_count| progress_bar.set_position(record_count)).await?;
                drop(progress_bar);
                options.print_report(&Report { action: "backed up", counts })?;
            }
            (None, None) => unreachable!("clap requires a destination without a subcommand"),
        }
        Ok(ExitCode::SUCCESS)
    })
}

pub(crate) fn restore_backup(arguments: RestoreArguments, options: &GlobalOptions) -> Result<ExitCode> {
    let RestoreArguments { source, at, overwrite, forget_jobs, operation, .. } = arguments;
    match source {
        None => {
            block_on(async { Ok(options.connect().await?.abandon_restore(forget_jobs).await?) })?;
            eprintln!("the restore is abandoned; each record has the value of the backup or its earlier one");
        }
        Some(PathOrUrl::Url(url)) => {
            return block_on(async {
                let (client, plan) =
                    (options.connect().await?, RestorePlan { restore_point: at, may_overwrite: overwrite });
                let started = client.start_url_restore(url, &plan, operation.operation_id.clone()).await?;
                follow_operation(&client, started, &operation, options, describe_restore).await
            });
        }
        Some(PathOrUrl::Path(directory)) => {
            operation.refuse_without_url()?;
            ensure!(at.is_none(), "--at needs a URL, because a local directory has only one backup");
            let backup = VerifiedBackup::open(directory)?;
            let counts = block_on(async {
                let client = options.connect().await?;
                let restore_options = RestoreOptions { may_overwrite: overwrite, may_forget_jobs: forget_jobs };
                Ok(client.restore_verified_backup(backup, restore_options, |notice| eprintln!("{notice}")).await?)
            })?;
            options.print_report(&Report { action: "restored", counts })?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
