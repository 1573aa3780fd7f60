//! The retries that users repeat after a recovery has forgotten jobs.

use meshvm_protocol::Status;

use super::Context;
use super::command::collect_lines;
use super::job_rounds::{LaunchKind, read_job_results};
use super::records::Line;
use crate::Violation;
use crate::violation::require;

impl Context {
    /// The catalog may have kept a job and lost its retry. No program with a write may then count as failed, and the final
    /// check requires that the repeated retry has run nothing twice.
    pub(super) async fn retry_rounds_after_catalog_loss(&self) -> Result<(), Violation> {
        let rounds = self.history.borrow().job_rounds.clone();
        for round in rounds.iter().filter(|round| round.kind != LaunchKind::Unnamed) {
            let command = self.prepare_command(format!("retry of {} after a loss of jobs", round.name));
            // The job may be forgotten or deleted.
            let Ok(statuses) = command.repeat(async |client| read_job_results(&client, &round.name).await).await else {
                continue;
            };
            let prefix = format!("{}/", round.name);
            let lines: Vec<Line> =
                command.repeat(async |client| collect_lines(client.export_records(&prefix)).await).await?;
            for (id, status) in &statuses {
                let has_write =
                    lines.iter().any(|line| line.key == *id || (&line.partition, &*line.key) == (id, "runs"));
                require!(
                    !(*status == Status::Failed && has_write),
                    OneCorrectResult,
                    "{id} has written, but is {status:?}"
                );
            }
            if statuses.iter().any(|(_, status)| *status == Status::Unknown) {
                self.count_event("jobs with a lost retry");
            }
            let outcome = command.repeat(async |client| round.retry_job(&client, &round.name).await).await;
            self.count_event(if outcome.is_ok() { "repeats after a recovery" } else { "refusals after a recovery" });
        }
        Ok(())
    }
}
