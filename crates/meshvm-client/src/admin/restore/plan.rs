//! Decides whether a restore continues an earlier one, loads jobs and records, loads only records, or is refused.

use std::pin::pin;

use futures_util::TryStreamExt;
use meshvm_protocol::{
    BackupId, ChildState, INSTALLED_CLUSTER_VERSION, JobEntry, OLDEST_CLUSTER_VERSION, ProgramState, RequestError,
    RestorePhase, RestoreRun, RestoreScope, RestoreStatus, get_vm_version,
};

use super::RestoreSource;
use super::comparison::read_summary_field;
use crate::admin::backup::{Backup, BackupContent, BackupCounts, BackupHeader, VerifiedBackup};
use crate::{Client, ClientError, Result};

#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    /// Accepts a cluster that has records.
    pub may_overwrite: bool,
    /// Accepts a backup of format version 1, which has no jobs.
    pub may_forget_jobs: bool,
}

impl Client {
    /// Begins or continues the restore of `backup`. `on_notice` gets messages for the user.
    pub async fn restore_verified_backup(
        &self,
        VerifiedBackup(backup): VerifiedBackup,
        options: RestoreOptions,
        on_notice: impl Fn(&str),
    ) -> Result<BackupCounts> {
        if matches!(backup, BackupContent::Version1 { .. }) && !options.may_forget_jobs {
            return Err(ClientError::InvalidArgument(
                "a backup of format version 1 has no jobs, so a job that ran before it would write again if its command \
                 were repeated; pass --forget-jobs, and repeat none of those jobs"
                    .to_owned(),
            ));
        }
        match backup {
            BackupContent::Version1 { id, record_count, records } => {
                let run = self.choose_run::<Backup>(id, None, options.may_overwrite, on_notice).await?;
                self.restore_records(id, run, records).await?;
                Ok(BackupCounts { record_count, ..BackupCounts::default() })
            }
            BackupContent::Current(backup) => {
                let header = &backup.manifest.header;
                let run = self.choose_restore_run(&backup, header, options.may_overwrite, on_notice).await?;
                self.run_restore(&backup, header.counts, run).await
            }
        }
    }

    /// Carries out `run`, and returns the part of `counts` that it restores. It may be repeated.
    pub async fn run_restore(
        &self,
        backup: &impl RestoreSource,
        counts: BackupCounts,
        run: RestoreRun,
    ) -> Result<BackupCounts> {
        if run.scope == RestoreScope::RecordsAndJobs {
            return self.restore_backup(backup, run).await.map(|()| counts);
        }
        // Only that restore loads the history that a recovery has lost.
        if let Some(job_run) = self.find_lost_job_restore(backup.get_id()).await? {
            self.restore_backup(backup, job_run).await?;
        }
        self.mark_lost_histories(backup).await?;
        self.restore_onto_jobs(backup, run).await?;
        Ok(BackupCounts { record_count: counts.record_count, ..BackupCounts::default() })
    }

    /// Returns the restore of `backup` that the caller continues or begins. Writes nothing.
    pub async fn choose_restore_run(
        &self,
        backup: &impl RestoreSource,
        header: &BackupHeader,
        may_overwrite: bool,
        on_notice: impl Fn(&str),
    ) -> Result<RestoreRun> {
        let format_version = header.format_version;
        if !self.is_version_active(format_version).await? {
            return Err(ClientError::InvalidArgument(format!(
                "the backup has format version {format_version}, which the cluster has not activated; run `meshvm cluster \
                 upgrade` first"
            )));
        }
        self.refuse_later_vm_version(backup).await?;
        self.choose_run(header.id, Some((backup, header)), may_overwrite, on_notice).await
    }

    /// Until the activation, a node may return to the previous release, which would fail a program with such a state.
    async fn refuse_later_vm_version(&self, backup: &impl RestoreSource) -> Result<()> {
        if self.is_version_active(INSTALLED_CLUSTER_VERSION).await? {
            return Ok(());
        }
        let mut blocks = pin!(backup.read_job_blocks());
        while let Some(block) = blocks.try_next().await? {
            for entry in block {
                let (JobEntry::Program(_, ProgramState::Suspended { state, .. })
                | JobEntry::Child(_, _, ChildState::Suspended(state))) = entry
                else {
                    continue;
                };
                let vm_version = read_summary_field(&state, |summary| summary.vm_version)?;
                if vm_version > get_vm_version(OLDEST_CLUSTER_VERSION) {
                    return Err(ClientError::InvalidArgument(format!(
                        "the backup has a program of VM version {vm_version}, which the cluster has not activated; run \
                         `meshvm cluster upgrade` first"
                    )));
                }
            }
        }
        Ok(())
    }

    /// `backup` is `None` for format version 1.
    async fn choose_run<B: RestoreSource>(
        &self,
        id: BackupId,
        backup: Option<(&B, &BackupHeader)>,
        overwrite: bool,
        on_notice: impl Fn(&str),
    ) -> Result<RestoreRun> {
        let status = self.get_restore_status(id).await?;
        // The data shards may be waiting for the incarnation of the backup.
        if status.phase == Some(RestorePhase::Loading) {
            return Ok(status.run);
        }
        if let Some(incomplete) = self.find_incomplete_restore(id).await? {
            if incomplete.phase.is_none() {
                return Err(RequestError::RestoreIncomplete.into());
            }
            // Only the metadata shard keeps the programs of other homes away from a loading shard.
            if !(overwrite || status.is_incomplete || (status.phase.is_none() && status.last_job.is_none())) {
                return Err(ClientError::InvalidArgument(
                    "a recovery has left shards in this restore, and jobs may have written to them since; pass \
                     --overwrite to replace those writes, or keep them with `meshvm restore --abandon`"
                        .to_owned(),
                ));
            }
            let has_only_restored_jobs = incomplete.run.scope == RestoreScope::RecordsAndJobs
                && backup.is_some_and(|(_, header)| status.last_job <= header.last_job.as_ref().map(|job| job.number));
            if status.is_incomplete || status.run != incomplete.run || has_only_restored_jobs {
                return Ok(incomplete.run);
            }
        }
        // The earlier command may have been killed after its last request. Records written again would undo the writes of
        // the programs that it launched.
        if let Some((_, header)) = backup
            && (status.phase, status.run.scope) == (Some(RestorePhase::Complete), RestoreScope::RecordsAndJobs)
            && header.counts.count_unfinished() > 0
            && status.incarnation <= header.incarnation
            && status.last_job <= header.last_job.as_ref().map(|job| job.number)
        {
            on_notice("an earlier command has completed the restore of this backup, so nothing is written again");
            return Ok(status.run);
        }
        if !overwrite && self.export_current_records("").next().await?.is_some() {
            let message = "the cluster has records; pass --overwrite to restore on top of them";
            return Err(ClientError::InvalidArgument(message.to_owned()));
        }
        if let Some((backup, _)) = backup {
            if status.phase.is_none()
                && status.incarnation <= backup.get_incarnation()
                && !self.has_had_jobs(id).await?
            {
                return Ok(RestoreRun { number: status.next_number, scope: RestoreScope::RecordsAndJobs });
            }
            self.refuse_later_backup(backup, &status).await?;
        }
        let has_running_jobs = !self.list_running_jobs(id).await?.is_empty();
        self.drain_running_jobs(id).await?;
        // A cancellation may have ended one of those programs before the writes that the backup has of it.
        if let Some((backup, _)) = backup.filter(|_| has_running_jobs) {
            self.refuse_later_backup(backup, &status).await?;
        }
        Ok(RestoreRun { number: status.next_number, scope: RestoreScope::Records })
    }

    /// Fails if the records of `backup` may have writes of programs that this cluster could run again.
    async fn refuse_later_backup(&self, backup: &impl RestoreSource, status: &RestoreStatus) -> Result<()> {
        let describe_import = |advice: &str| {
            let describe = |path: std::path::PathBuf| {
                format!(", or load only the records with `meshvm import {}` and {advice}", path.display())
            };
            backup.get_import_path().map(describe).unwrap_or_default()
        };
        if let Some(job_id) = self.find_later_job(backup).await? {
            return Err(ClientError::InvalidArgument(format!(
                "the cluster lacks job {job_id:?}, or a state, a launch, a result or a write of it, and has had jobs or a \
                 recovery, so it cannot take the jobs of the backup; restore into a new cluster{}",
                describe_import("repeat none of those jobs")
            )));
        }
        // The backup may have the writes of launches that the recovery has lost, which no comparison shows.
        if backup.get_incarnation() > status.incarnation {
            return Err(ClientError::InvalidArgument(format!(
                "the backup follows a `cluster recover` that this cluster has not had, so its abandoned programs could \
                 run again here; restore into a new cluster{}",
                describe_import("repeat no job from before the recovery")
            )));
        }
        Ok(())
    }
}
