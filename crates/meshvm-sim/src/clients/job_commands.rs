//! Commands on a job that several workloads use.

use std::time::Duration;

use meshvm_client::{Client, ClientError};
use meshvm_protocol::RequestError;
use meshvm_serializability::undo::RecordName;

use super::Context;
use super::command::parse_lines;
use crate::Violation;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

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
