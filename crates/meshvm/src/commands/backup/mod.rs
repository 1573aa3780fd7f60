//! `meshvm backup` and `meshvm restore`.

mod format;
mod reader;
mod writer;

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Args;
use meshvm_client::{Client, ClientError, FileOptions, ImportProgress, StoredBackup};
use meshvm_protocol::{JobSummary, RequestError, RestorePhase};
use serde::Serialize;

use self::format::{Counts, RECORDS_FILE};
use self::reader::{Backup, VerifiedBackup, verify_backup};
use self::writer::BackupWriter;
use super::block_on;
use crate::options::GlobalOptions;
use crate::text::format_count;

/// Writes a compressed copy of all records, jobs and results as of one instant, while jobs go on
#[derive(Args)]
pub(crate) struct BackupArguments {
    /// A local directory that holds no backup
    #[arg(value_name = "DIR")]
    directory: PathBuf,
}

/// Verifies a backup and loads it into an empty cluster of any size; repeat it if it is interrupted
#[derive(Args)]
pub(crate) struct RestoreArguments {
    /// Written by `meshvm backup`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Accept a cluster that has records; those that the backup lacks are kept, and so are the cluster's jobs
    #[arg(long)]
    overwrite: bool,
}

#[derive(Serialize)]
struct Report {
    #[serde(skip)]
    action: &'static str,
    #[serde(flatten)]
    counts: Counts,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Counts { record_count, job_count, finished_count, queued_count, unknown_count } = self.counts;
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
        if unknown_count > 0 {
            write!(
                formatter,
                "\nrunning plain programs, which have the status `unknown` after a restore: {unknown_count}"
            )?;
        }
        Ok(())
    }
}

pub(crate) fn create_backup(arguments: BackupArguments, options: &GlobalOptions) -> Result<ExitCode> {
    let counts = block_on(async {
        let client = options.connect().await?;
        BackupWriter::create(arguments.directory)?.write_blocks(client.read_backup()).await
    })?;
    options.print_report(&Report { action: "backed up", counts })?;
    Ok(ExitCode::SUCCESS)
}

pub(crate) fn restore_backup(arguments: RestoreArguments, options: &GlobalOptions) -> Result<ExitCode> {
    let RestoreArguments { directory, overwrite } = arguments;
    let backup = verify_backup(directory)?;
    let counts = block_on(async {
        let client = options.connect().await?;
        let source = match backup {
            VerifiedBackup::Version1(source) => {
                check_existing_records(&client, overwrite).await?;
                eprintln!(
                    "warning: a backup of format version 1 has no jobs, so do not repeat jobs that ran before it"
                );
                source
            }
            VerifiedBackup::Current(backup) => match choose_scope(&client, &backup, overwrite).await? {
                RestoreScope::RecordsAndJobs => {
                    client.restore_backup(&backup, &ImportProgress::default()).await?;
                    return Ok(backup.manifest.counts);
                }
                RestoreScope::Records => backup.open_records()?,
            },
        };
        let summary = client.import_records(source, &FileOptions::default(), &ImportProgress::default()).await?;
        Ok(Counts { record_count: summary.record_count, ..Counts::default() })
    })?;
    options.print_report(&Report { action: "restored", counts })?;
    Ok(ExitCode::SUCCESS)
}

enum RestoreScope {
    RecordsAndJobs,
    /// The cluster has the jobs of the backup already.
    Records,
}

async fn choose_scope(client: &Client, backup: &Backup, overwrite: bool) -> Result<RestoreScope> {
    let manifest = &backup.manifest;
    let status = client.get_restore_status(manifest.id).await?;
    if status.phase.is_some_and(|phase| phase < RestorePhase::Complete) {
        return Ok(RestoreScope::RecordsAndJobs);
    }
    // The earlier command may have been killed after its last request. Records written again would undo the writes of
    // the programs that it launched.
    let has_later_jobs = status.last_job > manifest.last_job.as_ref().map(|job| job.number);
    if status.phase.is_some() && manifest.counts.queued_count > 0 && !has_later_jobs {
        eprintln!("an earlier command has completed the restore of this backup, so nothing is written again");
        return Ok(RestoreScope::RecordsAndJobs);
    }
    check_existing_records(client, overwrite).await?;
    if status.phase.is_none() && status.last_job.is_none() && status.incarnation <= manifest.incarnation {
        return Ok(RestoreScope::RecordsAndJobs);
    }
    if let Some(last_job) = &manifest.last_job {
        ensure!(
            has_job(client, last_job).await?,
            "the cluster has had other jobs or a recovery, so it cannot take the jobs of the backup; restore into a \
             new cluster, or load only the records with `meshvm import {}`",
            backup.directory.join(RECORDS_FILE).display()
        );
    }
    Ok(RestoreScope::Records)
}

async fn check_existing_records(client: &Client, overwrite: bool) -> Result<()> {
    let is_accepted = overwrite || client.export_current_records("").next().await?.is_none();
    ensure!(is_accepted, "the cluster has records; pass --overwrite to restore on top of them");
    Ok(())
}

async fn has_job(client: &Client, expected: &JobSummary) -> Result<bool> {
    match client.get_job(&expected.name).await {
        Ok(job) => Ok((job.number, job.created_at_ms) == (expected.number, expected.created_at_ms)),
        Err(ClientError::Refused(RequestError::JobNotFound(_))) => Ok(false),
        Err(error) => Err(error.into()),
    }
}
