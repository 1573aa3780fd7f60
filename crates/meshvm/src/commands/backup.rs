//! `meshvm backup` and `meshvm restore`.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use meshvm_client::{BackupCounts, RestoreOptions, VerifiedBackup};
use serde::Serialize;

use super::block_on;
use crate::data_output::create_progress_bar;
use crate::options::GlobalOptions;
use crate::text::format_count;

/// Writes a compressed copy of all records, jobs, running programs and results as of one instant, while jobs go on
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
    /// Accept that a job whose id is lost runs again if its command is repeated; needed for a backup of format version 1,
    /// which has no jobs, and for some uses of --abandon
    #[arg(long)]
    forget_jobs: bool,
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

pub(crate) fn create_backup(arguments: BackupArguments, options: &GlobalOptions) -> Result<ExitCode> {
    let counts = block_on(async {
        let client = options.connect().await?;
        let progress_bar = create_progress_bar(None, "records");
        Ok(client.write_backup(arguments.directory, |record_count| progress_bar.set_position(record_count)).await?)
    })?;
    options.print_report(&Report { action: "backed up", counts })?;
    Ok(ExitCode::SUCCESS)
}

pub(crate) fn restore_backup(arguments: RestoreArguments, options: &GlobalOptions) -> Result<ExitCode> {
    let RestoreArguments { directory: Some(directory), overwrite, abandon: false, forget_jobs } = arguments else {
        block_on(async { Ok(options.connect().await?.abandon_restore(arguments.forget_jobs).await?) })?;
        eprintln!("the restore is abandoned; each record has the value of the backup or its earlier one");
        return Ok(ExitCode::SUCCESS);
    };
    let backup = VerifiedBackup::open(directory)?;
    let counts = block_on(async {
        let client = options.connect().await?;
        let restore_options = RestoreOptions { may_overwrite: overwrite, may_forget_jobs: forget_jobs };
        Ok(client.restore_verified_backup(backup, restore_options, |notice| eprintln!("{notice}")).await?)
    })?;
    options.print_report(&Report { action: "restored", counts })?;
    Ok(ExitCode::SUCCESS)
}
