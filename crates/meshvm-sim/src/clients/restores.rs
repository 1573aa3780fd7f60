//! The administrator who writes a backup while jobs run, and who restores it into another cluster.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, join_all, select};
use meshvm_client::{BackupCounts, Client, ClientError, JobFilter, RestoreOptions, VerifiedBackup, enforce_retention};
use meshvm_protocol::{CutScope, JobPhase, OperationRequest, RequestError, RestorePhase, RestoreRequest, ShardRequest};
use rand::seq::IndexedRandom;

use super::command::{Command, CommandError};
use super::jobs::run_programs;
use super::url_backups::restore_from_url;
use super::{Context, run_concurrently};
use crate::history::{BackupHistory, BackupStorage, History};
use crate::violation::require;
use crate::{JobPlan, ProgramInput, ProgramKind, Scenario, Violation};

const BACKUP_DELAY_MAX: Duration = Duration::from_millis(500);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(500);
const TWO_SWEEPS_DURATION: Duration = Duration::from_secs(22);
const DAY: Duration = Duration::from_secs(86_400);
const OVERLAP_PROBABILITY: f64 = 0.5;
const URL_PROBABILITY: f64 = 0.5;

/// All calls with one `name` are the same command. For a URL, they share an operation.
async fn restore_backup(
    client: &Client,
    backup: &BackupHistory,
    name: &str,
    overwrite: bool,
) -> Result<BackupCounts, ClientError> {
    match &backup.storage {
        BackupStorage::Directory(directory) => {
            let options = RestoreOptions { may_overwrite: overwrite, ..Default::default() };
            client.restore_verified_backup(VerifiedBackup::open(directory.path().into())?, options, |_| {}).await
        }
        BackupStorage::Url(backup) => restore_from_url(client, backup, &format!("{name}-{overwrite}"), overwrite).await,
    }
}

fn list_walks(scenario: &Scenario) -> impl Iterator<Item = &JobPlan> {
    scenario.jobs.iter().filter(|plan| plan.kind == ProgramKind::Walk)
}

impl Context {
    /// Writes a backup soon after one of the launches.
    pub(super) async fn write_backup(&self, scenario: &Scenario) -> Result<(), Violation> {
        if !scenario.has_backup {
            return Ok(());
        }
        let launch_times = Vec::from_iter(scenario.jobs.iter().flat_map(|job| &job.batches).map(|&(time, _)| time));
        let launch_time = *launch_times.choose(&mut self.get_scheduler().random).expect("a job has a batch");
        let old_job = self.launch_job_of_version_1(&scenario.jobs[0]).await?;
        let wait_for_launch = async {
            self.sleep_until(launch_time).await;
            self.sleep_randomly(BACKUP_DELAY_MAX).await;
        };
        let backup = if self.draw_bool(URL_PROBABILITY) {
            self.write_url_backups(wait_for_launch).await?
        } else {
            wait_for_launch.await;
            let (sent_time, directory) =
                (self.get_time(), tempfile::tempdir().expect("a temporary directory is available"));
            let write = async |client: Client| client.write_backup(directory.path().into(), drop).await;
            let counts = self.prepare_command("backup").repeat(write).await?;
            BackupHistory { sent_time, storage: BackupStorage::Directory(directory), counts }
        };
        self.history.borrow_mut().backup = Some(backup);
        self.delete_job(&old_job.name).await
    }

    /// Only its homes have the definition of such a job.
    async fn launch_job_of_version_1(&self, template: &JobPlan) -> Result<JobPlan, Violation> {
        let plan = JobPlan { name: "version1".to_owned(), ..template.clone() };
        let create = async |client: Client| client.create_job(&plan.name, plan.build_definition()).await;
        let job = self.prepare_command("create a job").repeat(create).await?;
        self.send_launches(&plan, job.number, &[&ProgramInput { id: plan.name.clone(), ..Default::default() }]).await;
        Ok(plan)
    }

    /// Restores the backup of `source`, and repeats the commands of its users, which must run nothing twice.
    pub(crate) async fn run_restore(&self, scenario: &Scenario, source: &History) -> Result<(), Violation> {
        let backup = source.backup.as_ref().expect("the source has a backup");
        if let BackupStorage::Url(backup) = &backup.storage {
            self.receive_url_backup(backup).await?;
            self.count_event("restores from a URL");
        }
        let command = self.prepare_command("restore");
        if self.draw_bool(0.3)
            && command.attempt(async |client| restore_backup(&client, backup, "restore", false).await).await?.is_none()
            && command.run(async |client| client.abandon_restore(false).await).await.is_ok()
        {
            self.count_event("abandoned restores");
            return self.repeat_jobs_after_loss(scenario).await;
        }
        if self.draw_bool(OVERLAP_PROBABILITY) {
            return self.overtake_paused_restore(scenario, source, backup).await;
        }
        self.complete_restore(scenario, source, backup).await
    }

    /// Pauses one restore after it has loaded the jobs. It resumes once another has completed, and must succeed without a change.
    async fn overtake_paused_restore(
        &self,
        scenario: &Scenario,
        source: &History,
        backup: &BackupHistory,
    ) -> Result<(), Violation> {
        let (pause_sender, pause) = oneshot::channel();
        let (pause_sender, has_loaded_jobs) = (Cell::new(Some(pause_sender)), Cell::new(false));
        let get_send_time = |request: &ShardRequest| match request {
            ShardRequest::Operations(OperationRequest::Restore(_, RestoreRequest::RecordLastJob(_))) => {
                has_loaded_jobs.set(true);
                Duration::ZERO
            }
            ShardRequest::Operations(OperationRequest::Restore(_, RestoreRequest::GetStatus))
                if has_loaded_jobs.get() =>
            {
                pause_sender.take().map(|sender| sender.send(()));
                self.get_time() + Duration::from_millis(1)
            }
            _ => Duration::ZERO,
        };
        let command = Command { get_send_time: &get_send_time, ..self.prepare_command("paused restore") };
        let restore = pin!(command.run(async |client| restore_backup(&client, backup, "restore", false).await));
        // A process that is not polled is paused.
        let progress = select(restore, pause).await;
        self.complete_restore(scenario, source, backup).await?;
        if let Either::Right((_, restore)) = progress {
            restore.await?;
            self.count_event("overtaken restores");
        }
        Ok(())
    }

    async fn complete_restore(
        &self,
        scenario: &Scenario,
        source: &History,
        backup: &BackupHistory,
    ) -> Result<(), Violation> {
        let (command, is_repeat) = (self.prepare_command("restore"), Cell::new(false));
        let restore = async |client: Client| match restore_backup(&client, backup, "restore", false).await {
            // The repeat of a restore that was interrupted after its last request finds records, and may be refused.
            Err(ClientError::InvalidArgument(_)) if is_restore_complete(&client, backup).await? => {
                is_repeat.set(true);
                Ok(backup.counts)
            }
            outcome => outcome,
        };
        let counts = command.repeat(restore).await?;
        require!(counts == backup.counts, CommandsKeepPromises, "{:?} was restored as {counts:?}", backup.counts);
        self.history.borrow_mut().is_restore_complete = true;
        if counts.running_count > 0 {
            self.count_event("restores of running programs");
            self.export_cut(CutScope::RecordsAndJobs).await?;
        }
        self.count_event(if is_repeat.get() { "restores, refused repeat" } else { "restores" });
        self.repeat_tree_rounds(&source.tree_rounds).await?;
        self.repeat_combined_rounds(&source.combined_rounds).await?;
        self.repeat_call_rounds(&source.call_jobs).await?;
        let repeats = scenario.jobs.iter().map(async |plan| match self.repeat_job(plan).await {
            Err(CommandError { cause: ClientError::Refused(RequestError::JobDeleted), .. })
                if source.deleted_jobs.contains(&plan.name) =>
            {
                Ok(())
            }
            outcome => Ok(outcome?),
        });
        run_concurrently(repeats).await?;
        self.repeat_last_rounds().await;
        Ok(())
    }

    /// Stalls if the faults have left the metadata shard in need of a recovery, which an export of the records does not show.
    pub(crate) async fn wait_for_catalog(&self) -> Result<(), Violation> {
        let get_status =
            async |client: Client| client.get_restore_status(meshvm_protocol::BackupId::EMPTY).await.map(drop);
        Ok(self.prepare_command("status of the restore").run(get_status).await?)
    }

    /// Runs all programs of `plan`, and records their results.
    async fn repeat_job(&self, plan: &JobPlan) -> Result<(), CommandError> {
        let command = self.prepare_command(format!("repeat of {}", plan.name));
        let results = command.repeat(async |client| run_programs(&client, plan, plan.list_programs()).await).await?;
        self.history.borrow_mut().repeated_results.insert(plan.name.clone(), results);
        Ok(())
    }

    /// The cluster may refuse these commands.
    async fn repeat_jobs_after_loss(&self, scenario: &Scenario) -> Result<(), Violation> {
        self.history.borrow_mut().is_restore_complete = false;
        join_all(list_walks(scenario).map(|plan| self.repeat_job(plan))).await;
        self.repeat_last_rounds().await;
        Ok(())
    }

    /// Repeats a restore that a recovery may have interrupted, or else abandons it.
    pub(crate) async fn restore_after_recovery(&self, scenario: &Scenario, source: &History) -> Result<(), Violation> {
        let backup = source.backup.as_ref().expect("the source has a backup");
        let command = self.prepare_command("restore after the recovery");
        if let BackupStorage::Url(backup) = &backup.storage {
            self.prepare_restore_after_recovery(backup).await?;
        }
        let restore = async |overwrite| {
            command.repeat(async |client| restore_backup(&client, backup, "recovered", overwrite).await).await
        };
        let is_restored = restore(false).await.is_ok() || restore(true).await.is_ok();
        self.count_event(if is_restored { "restores after a recovery" } else { "refused restores after a recovery" });
        if !is_restored {
            // This fails if no restore is incomplete.
            command.run(async |client| client.abandon_restore(true).await).await.ok();
        }
        self.history.borrow_mut().is_restore_complete = false;
        if is_restored && !self.history.borrow().has_forgotten_jobs {
            self.repeat_jobs_after_loss(scenario).await?;
        }
        Ok(())
    }

    /// May restore the records once more, lets the retention delete the jobs that were repeated, and deletes the others.
    pub(crate) async fn clean_up_restore(&self, source: &History) -> Result<(), Violation> {
        let backup = source.backup.as_ref().expect("the source has a backup");
        if self.history.borrow().is_restore_complete {
            let command = self.prepare_command("restore --overwrite");
            match command.repeat(async |client| restore_backup(&client, backup, "restore", true).await).await {
                // Programs of the backup are still running.
                Err(CommandError { cause: ClientError::InvalidArgument(_), .. }) => {
                    self.count_event("refused overwrites")
                }
                outcome => outcome.map(|_| self.count_event("restores with --overwrite"))?,
            }
            self.wait_for_expiry().await?;
        }
        self.delete_all_jobs().await?;
        self.check_restarted_feeds(source.feed_cursor.clone()).await
    }

    async fn wait_for_expiry(&self) -> Result<(), Violation> {
        let job_ids = BTreeSet::from_iter(self.history.borrow().repeated_results.keys().cloned());
        let mut command = self.prepare_command("retention");
        command.clock_lead = DAY.saturating_mul(31);
        command.repeat(async |client| client.set_retention("30d".parse()?).await).await?;
        let sweepers =
            self.map.members.values().map(|member| enforce_retention(member.address.clone(), command.options.clone()));
        let wait = async |client: Client| {
            // A job of format version 1 may be a retry, which keeps the earlier jobs with failures.
            for job in client.list_job_records().await?.iter().filter(|job| job.program.is_none()) {
                client.delete_job(&job.name).await?;
            }
            client.set_retention("1s".parse()?).await?;
            while client.list_job_records().await?.iter().any(|job| job_ids.contains(&job.name)) {
                tokio::time::sleep(EXPIRY_POLL_INTERVAL).await;
            }
            Ok(())
        };
        let count_young_deletions = async |client: Client| {
            let count_jobs = async || {
                let jobs = client.list_job_records().await?;
                Ok::<_, ClientError>(jobs.iter().filter(|job| job.phase < JobPhase::Deleting).count())
            };
            let job_count = count_jobs().await?;
            tokio::time::sleep(TWO_SWEEPS_DURATION).await;
            let filter = JobFilter { older_than: Some(30 * DAY), ..Default::default() };
            Ok(client.list_expired_jobs(&filter).await?.len() + job_count - count_jobs().await?)
        };
        let check = async {
            let job_count = command.repeat(count_young_deletions).await?;
            require!(job_count == 0, CommandsKeepPromises, "a wrong clock has made {job_count} new jobs expire");
            Ok(command.repeat(wait).await?)
        };
        match select(pin!(check), pin!(command.run_process(None, false, Box::pin(join_all(sweepers).map(|_| Ok(()))))))
            .await
        {
            Either::Left((outcome, _)) => outcome,
            Either::Right(_) => unreachable!("a sweeper does not end"),
        }
    }
}

async fn is_restore_complete(client: &Client, backup: &BackupHistory) -> Result<bool, ClientError> {
    let id = backup.read_header().id;
    Ok(client.get_restore_status(id).await?.phase == Some(RestorePhase::Complete)
        && client.find_incomplete_restore(id).await?.is_none())
}
