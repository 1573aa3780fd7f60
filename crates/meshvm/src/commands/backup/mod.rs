//! `meshvm backup` and `meshvm restore`.

mod format;
mod reader;
mod writer;

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, bail, ensure};
use clap::Args;
use meshvm_client::{Client, StoredBackup};
use meshvm_protocol::{RequestError, RestorePhase, RestoreRun, RestoreScope};
use serde::Serialize;

use self::format::{Counts, RECORDS_FILE};
use self::reader::{VerifiedBackup, verify_backup};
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
    #[arg(value_name = "DIR", required_unless_present = "abandon")]
    directory: Option<PathBuf>,
    /// Accept a cluster that has records; those that the backup lacks are kept, and so are the cluster's jobs
    #[arg(long)]
    overwrite: bool,
    /// End an interrupted restore whose backup is lost, and keep the part that it has loaded
    #[arg(long, conflicts_with_all = ["directory", "overwrite"])]
    abandon: bool,
    /// With --abandon, accept that a job whose id is lost runs again if its command is repeated
    #[arg(long, conflicts_with = "directory")]
    forget_jobs: bool,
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
    let RestoreArguments { directory: Some(directory), overwrite, abandon: false, .. } = arguments else {
        block_on(async {
            let client = options.connect().await?;
            ensure!(
                arguments.forget_jobs || !client.would_abandon_forget_jobs().await?,
                "a recovery has lost a part of the job catalog, and the records may have the writes of those jobs; repeat \
                 the restore, or pass --forget-jobs and repeat none of its jobs"
            );
            Ok(client.abandon_restore().await?)
        })?;
        eprintln!("the restore is abandoned; each record has the value of the backup or its earlier one");
        return Ok(ExitCode::SUCCESS);
    };
    let backup = verify_backup(directory)?;
    let counts = block_on(async {
        let client = options.connect().await?;
        let run = choose_run(&client, &backup, overwrite).await?;
        let (id, record_count, records) = match backup {
            VerifiedBackup::Version1 { id, record_count, records } => (id, record_count, records),
            VerifiedBackup::Current(backup) if run.scope == RestoreScope::Records => {
                // Only that restore loads the results and the history that a recovery has lost.
                if let Some(incomplete) = client.find_incomplete_restore(backup.get_id()).await?
                    && incomplete.phase.is_some()
                    && incomplete.run.scope == RestoreScope::RecordsAndJobs
                {
                    client.restore_backup(&backup, incomplete.run).await?;
                }
                client.mark_lost_histories(&backup).await?;
                (backup.get_id(), backup.manifest.counts.record_count, backup.open_records()?)
            }
            VerifiedBackup::Current(backup) => {
                client.restore_backup(&backup, run).await?;
                return Ok(backup.manifest.counts);
            }
        };
        client.restore_records(id, run, records).await?;
        Ok(Counts { record_count, ..Counts::default() })
    })?;
    options.print_report(&Report { action: "restored", counts })?;
    Ok(ExitCode::SUCCESS)
}

/// Returns the restore that the command continues or begins.
async fn choose_run(client: &Client, backup: &VerifiedBackup, overwrite: bool) -> Result<RestoreRun> {
    let (id, backup) = match backup {
        VerifiedBackup::Version1 { id, .. } => {
            eprintln!("warning: a backup of format version 1 has no jobs, so do not repeat jobs that ran before it");
            (*id, None)
        }
        VerifiedBackup::Current(backup) => (backup.get_id(), Some(backup)),
    };
    let status = client.get_restore_status(id).await?;
    // The data shards may be waiting for the incarnation of the backup.
    if status.phase == Some(RestorePhase::Loading) {
        return Ok(status.run);
    }
    if let Some(incomplete) = client.find_incomplete_restore(id).await? {
        ensure!(incomplete.phase.is_some(), RequestError::RestoreIncomplete);
        // Only the metadata shard keeps the programs of other homes away from a loading shard.
        ensure!(
            overwrite || status.is_incomplete || (status.phase.is_none() && status.last_job.is_none()),
            "a recovery has left shards in this restore, and jobs may have written to them since; pass --overwrite to \
             replace those writes, or keep them with `meshvm restore --abandon`"
        );
        let has_only_restored_jobs = incomplete.run.scope == RestoreScope::RecordsAndJobs
            && backup.is_some_and(|backup| status.last_job <= backup.manifest.last_job.as_ref().map(|job| job.number));
        if status.is_incomplete || status.run != incomplete.run || has_only_restored_jobs {
            return Ok(incomplete.run);
        }
    }
    // The earlier command may have been killed after its last request. Records written again would undo the writes of
    // the programs that it launched.
    if let Some(manifest) = backup.map(|backup| &backup.manifest)
        && (status.phase, status.run.scope) == (Some(RestorePhase::Complete), RestoreScope::RecordsAndJobs)
        && manifest.counts.queued_count > 0
        && status.incarnation <= manifest.incarnation
        && status.last_job <= manifest.last_job.as_ref().map(|job| job.number)
    {
        eprintln!("an earlier command has completed the restore of this backup, so nothing is written again");
        return Ok(status.run);
    }
    let is_accepted = overwrite || client.export_current_records("").next().await?.is_none();
    ensure!(is_accepted, "the cluster has records; pass --overwrite to restore on top of them");
    if let Some(backup) = backup {
        if status.phase.is_none() && status.incarnation <= backup.get_incarnation() && !client.has_had_jobs(id).await? {
            return Ok(RestoreRun { number: status.next_number, scope: RestoreScope::RecordsAndJobs });
        }
        if let Some(job_id) = client.find_later_job(backup).await? {
            bail!(
                "the cluster lacks job {job_id:?}, or a state, a launch or a result of it, and has had jobs or a \
                 recovery, so it cannot take the jobs of the backup; restore into a new cluster, or load only the \
                 records with `meshvm import {}` and repeat none of those jobs",
                backup.directory.join(RECORDS_FILE).display()
            );
        }
        // The backup may have the writes of launches that the recovery has lost, which no comparison shows.
        ensure!(
            backup.get_incarnation() <= status.incarnation,
            "the backup follows a `cluster recover` that this cluster has not had, so its abandoned programs could run \
             again here; restore into a new cluster, or load only the records with `meshvm import {}` and repeat no \
             job from before the recovery",
            backup.directory.join(RECORDS_FILE).display()
        );
    }
    client.drain_running_jobs(id).await?;
    Ok(RestoreRun { number: status.next_number, scope: RestoreScope::Records })
}
