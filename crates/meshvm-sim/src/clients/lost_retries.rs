//! Retries that a recovery forgets, and those that users begin after it.

use std::time::Duration;

use meshvm_client::{Client, ClientError, JobRetry, RetryOptions, RunOptions};
use meshvm_protocol::Status;
use serde_json::json;

use super::Context;
use super::command::collect_lines;
use super::job_rounds::{JobRound, LaunchKind, read_job_results};
use super::records::Line;
use crate::Violation;
use crate::violation::require;

/// Lets every replica log the job.
pub(super) const REPLICATION_DELAY: Duration = Duration::from_secs(2);

pub(crate) struct RetriedRound {
    pub(super) round: JobRound,
    /// The id of a `run --retry-failed` whose programs fail again. The retry that writes is then one of that job.
    separate_retry: Option<String>,
}

async fn run_separate_retry(client: &Client, job_id: &str, retry_id: &str) -> Result<(), ClientError> {
    let Some(plan) = client.plan_retry(&JobRetry { job_id: job_id.to_owned(), ..Default::default() }).await? else {
        return Ok(());
    };
    let retry = Some(RetryOptions { job_id: job_id.to_owned(), may_repeat_writes: false });
    let options =
        RunOptions { job_id: Some(retry_id.to_owned()), retry, source: plan.options.source, ..Default::default() };
    client.start_run(plan.definition, plan.inputs, options).await?.finish().await.map(drop)
}

impl Context {
    /// An odd `seed` has a separate retry.
    pub(crate) fn generate_retried_round(&self, seed: u64) -> RetriedRound {
        let mut round = JobRound::generate(0, &mut self.get_scheduler().random);
        (round.name, round.kind, round.has_failures) = ("retried".to_owned(), LaunchKind::Named, true);
        RetriedRound { round, separate_retry: (seed % 2 == 1).then(|| "separate".to_owned()) }
    }

    pub(crate) async fn launch_retried_round(
        &self,
        RetriedRound { round, .. }: &RetriedRound,
    ) -> Result<(), Violation> {
        let run = async |client: Client| round.start_run(&client, Some(round.name.clone())).await?.finish().await;
        self.prepare_command(format!("launch of {}", round.name)).repeat(run).await?;
        self.sleep_until(self.get_time() + REPLICATION_DELAY).await;
        Ok(())
    }

    pub(crate) async fn run_retries(
        &self,
        RetriedRound { round, separate_retry }: &RetriedRound,
    ) -> Result<(), Violation> {
        let command = self.prepare_command(format!("retries of {}", round.name));
        if let Some(retry_id) = separate_retry {
            command.repeat(async |client| run_separate_retry(&client, &round.name, retry_id).await).await?;
        }
        let job_id = separate_retry.as_ref().unwrap_or(&round.name);
        Ok(command.repeat(async |client| round.retry_job(&client, job_id).await).await?)
    }

    pub(crate) async fn check_lost_retries(&self, retried: &RetriedRound) -> Result<(), Violation> {
        self.retry_after_catalog_loss(&retried.round, retried.separate_retry.is_some()).await
    }

    pub(super) async fn retry_rounds_after_catalog_loss(&self) -> Result<(), Violation> {
        let rounds = self.history.borrow().job_rounds.clone();
        for round in rounds.iter().filter(|round| round.kind != LaunchKind::Unnamed) {
            self.retry_after_catalog_loss(round, false).await?;
        }
        Ok(())
    }

    /// The catalog may have kept the job and lost its retry. No program with a write may then count as failed, unless that
    /// retry was separate, and a new retry must run nothing twice.
    async fn retry_after_catalog_loss(&self, round: &JobRound, has_separate_retry: bool) -> Result<(), Violation> {
        let command = self.prepare_command(format!("retry of {} after a loss of jobs", round.name));
        // The job may be forgotten or deleted.
        let Ok(statuses) = command.repeat(async |client| read_job_results(&client, &round.name).await).await else {
            return Ok(());
        };
        if statuses.iter().any(|(_, status)| *status == Status::Unknown) {
            self.count_event("jobs with a lost retry");
        }
        let prefix = format!("{}/", round.name);
        let export = async |client: Client| collect_lines(client.export_records(&prefix)).await;
        let lines: Vec<Line> = command.repeat(&export).await?;
        for (id, status) in statuses.iter().filter(|_| !has_separate_retry) {
            let has_write = lines.iter().any(|line| line.key == *id || (&line.partition, &*line.key) == (id, "runs"));
            require!(
                !(*status == Status::Failed && has_write),
                OneCorrectResult,
                "{id} has written, but is {status:?}"
            );
        }
        let outcome = command.repeat(async |client| round.retry_job(&client, &round.name).await).await;
        self.count_event(if outcome.is_ok() { "repeats after a recovery" } else { "refusals after a recovery" });
        let lines: Vec<Line> = command.repeat(&export).await?;
        let repeated_write = lines.iter().find(|line| line.key != "seed" && line.value != json!({"count": 1}));
        require!(repeated_write.is_none(), WritesApplyOnce, "a retry of {round:?} has left {repeated_write:?}");
        Ok(())
    }
}
