//! Commands on a job that several workloads use.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_client::{ATTEMPT_TIMEOUT, Client, ClientError};
use meshvm_protocol::{Priority, RequestError};
use meshvm_serializability::undo::RecordName;
use serde_json::Value;

use super::Context;
use super::command::{collect_lines, parse_lines};
use super::records::Line;
use crate::violation::require;
use crate::{Scenario, Violation};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RESCHEDULING_PROBABILITY: f64 = 0.6;
const PAUSE_DELAY_MAX: Duration = Duration::from_millis(100);
const PAUSE_DURATION_MAX: Duration = Duration::from_millis(1500);
const START_DELAY_MAX: Duration = Duration::from_millis(300);
/// The pauses go on after the job has ended, so more of them could last longer than the timeout of a stall.
const PAUSE_COUNT_MAX: usize = 8;

impl Context {
    /// Waits until another client has created the job.
    pub(super) async fn wait_for_job(&self, job_id: &str) -> Result<(), Violation> {
        let wait = async |client: Client| loop {
            match client.get_job(job_id).await {
                Err(ClientError::Refused(RequestError::JobNotFound(_))) => tokio::time::sleep(POLL_INTERVAL).await,
                outcome => return outcome.map(drop),
            }
        };
        Ok(self.prepare_command(format!("wait for {job_id}")).run(wait).await?)
    }

    /// Sleeps until just before the next launch of the scenario's jobs, at which faults and backups aim.
    pub(super) async fn sleep_until_next_launch(&self, scenario: &Scenario) {
        let launch_times = scenario.jobs.iter().flat_map(|job| &job.batches).map(|&(time, _)| time);
        let next_launch_time = launch_times.filter(|&time| time > self.get_time()).min();
        self.sleep_until(next_launch_time.map_or(Duration::ZERO, |time| time.saturating_sub(START_DELAY_MAX))).await;
        self.sleep_randomly(START_DELAY_MAX).await;
    }

    /// If `is_enabled`, cancels the job up to `delay_max` after another client has created it.
    pub(super) async fn cancel_randomly(
        &self,
        job_id: &str,
        is_enabled: bool,
        delay_max: Duration,
    ) -> Result<(), Violation> {
        if is_enabled {
            self.wait_for_job(job_id).await?;
            self.sleep_randomly(delay_max).await;
            let cancel = async |client: Client| client.cancel_job(job_id).await;
            self.prepare_command(format!("job cancel {job_id}")).repeat(cancel).await?;
        }
        Ok(())
    }

    /// With some probability, pauses the job and changes its priority soon after another client has created it.
    pub(super) async fn reschedule_randomly(&self, job_id: &str) -> Result<(), Violation> {
        if !self.draw_bool(RESCHEDULING_PROBABILITY) {
            return Ok(());
        }
        self.wait_for_job(job_id).await?;
        for _ in (0..PAUSE_COUNT_MAX).take_while(|_| self.draw_bool(0.6)) {
            self.sleep_randomly(PAUSE_DELAY_MAX).await;
            self.pause_briefly(job_id).await?;
        }
        let priority = if self.draw_bool(0.5) { Priority::High } else { Priority::Low };
        let set_priority = async |client: Client| client.set_job_priority(job_id, priority).await;
        let status = self.prepare_command(format!("job set-priority {job_id}")).repeat(set_priority).await?;
        require!(
            status.priority == priority && status.is_schedule_applied,
            CommandsKeepPromises,
            "{status:?} lacks {priority:?}"
        );
        self.count_event("priority changes");
        Ok(())
    }

    /// The job must write nothing between the two commands.
    async fn pause_briefly(&self, job_id: &str) -> Result<(), Violation> {
        let pause = async |client: Client| client.pause_job(job_id).await;
        let start_time = self.get_time();
        let status = self.prepare_command(format!("job pause {job_id}")).repeat(pause).await?;
        let may_have_attempts = self.get_time() - start_time >= ATTEMPT_TIMEOUT;
        let earlier_records = self.export_values(job_id).await?;
        self.sleep_randomly(PAUSE_DURATION_MAX).await;
        let records = self.export_values(job_id).await?;
        // A cancellation ends the pause, and may be overtaken by stops.
        let get_job = async |client: Client| client.get_job(job_id).await;
        let is_cancelled =
            self.prepare_command(format!("job status {job_id}")).repeat(get_job).await?.cancellation_count > 0;
        require!(
            may_have_attempts || is_cancelled || (status.is_paused && records == earlier_records),
            CommandsKeepPromises,
            "after {status:?}, the records have changed from {earlier_records:?} to {records:?}"
        );
        self.count_event(if status.counts.running_count > 0 { "pauses of running programs" } else { "other pauses" });
        self.resume_job(job_id).await
    }

    /// Has no effect unless the cluster has the job. A backup may have it paused.
    pub(super) async fn resume_job(&self, job_id: &str) -> Result<(), Violation> {
        let resume = async |client: Client| match client.resume_job(job_id).await {
            Err(ClientError::Refused(RequestError::JobNotFound(_) | RequestError::JobDeleted)) => Ok(()),
            status => status.map(drop),
        };
        Ok(self.prepare_command(format!("job resume {job_id}")).repeat(resume).await?)
    }

    /// Returns the records of the partitions that start with `job_id` and a slash.
    pub(super) async fn export_values(&self, job_id: &str) -> Result<BTreeMap<RecordName, Value>, Violation> {
        let export = async |client: Client| collect_lines(client.export_current_records(&format!("{job_id}/"))).await;
        let lines: Vec<Line> = self.prepare_command(format!("records of {job_id}")).repeat(export).await?;
        Ok(lines.into_iter().map(|Line { partition, key, value }| (RecordName { partition, key }, value)).collect())
    }

    /// Repeats `meshvm job undo` until it succeeds. Returns the number of reverted records, and the sorted conflicts.
    pub(super) async fn undo_job(&self, job_id: &str, is_dry_run: bool) -> Result<(u64, Vec<RecordName>), Violation> {
        let undo = async |client: Client| {
            let (mut undo, mut conflicts) = (client.start_undo(job_id, is_dry_run).await?, Vec::new());
            while let Some(lines) = undo.next_conflicts().await? {
                conflicts.extend(parse_lines::<RecordName>(&lines)?);
            }
            conflicts.sort();
            Ok((undo.get_summary().reverted_count, conflicts))
        };
        Ok(self.prepare_command(format!("job undo {job_id}")).repeat(undo).await?)
    }

    /// Repeats `meshvm job delete` until it succeeds.
    pub(super) async fn delete_job(&self, job_id: &str) -> Result<(), Violation> {
        let command = self.prepare_command(format!("job delete {job_id}"));
        Ok(command.repeat(async |client| client.delete_job(job_id).await).await?)
    }

    /// Deletes the jobs that the interrupted workloads have left.
    pub(super) async fn delete_all_jobs(&self) -> Result<(), Violation> {
        let jobs = self.prepare_command("job list").repeat(async |client| client.list_job_records().await).await?;
        let deletions = jobs.iter().filter(|job| job.retried_job.is_none()).map(|job| self.delete_job(&job.name));
        super::run_concurrently(deletions).await
    }
}
