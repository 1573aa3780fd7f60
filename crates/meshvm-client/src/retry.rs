//! Selects the inputs whose programs did not complete in an earlier job.

use std::collections::BTreeSet;

use meshvm_protocol::Status;

use crate::{Client, ClientError, Inputs, Result};

#[derive(Clone, Debug)]
pub struct RetryOptions {
    /// The earlier job.
    pub job_id: String,
    /// Allows the retry although some of its programs had written. They start from the beginning, and so write again.
    pub may_repeat_writes: bool,
}

pub struct RetrySelection {
    pub inputs: Inputs,
    /// The programs of the earlier job whose outcome is unknown. They may have run, so they are not retried.
    pub unknown_count: u64,
}

impl RetryOptions {
    /// Returns the id of the retry's job. It is fixed, so that repeating a retry launches nothing twice.
    pub(crate) fn derive_job_id(&self, job_id: Option<String>) -> Result<String> {
        match job_id {
            Some(job_id) if job_id == self.job_id => Err(ClientError::InvalidArgument(format!(
                "the job id of a retry must differ from that of the retried job, {job_id:?}"
            ))),
            job_id => Ok(job_id.unwrap_or_else(|| format!("{}-retry", self.job_id))),
        }
    }
}

impl Client {
    /// Waits for the results of the earlier job, and keeps those of `inputs` whose programs ended unsuccessfully.
    pub async fn select_failed_inputs(&self, inputs: Inputs, retry: &RetryOptions) -> Result<RetrySelection> {
        let job_id = &retry.job_id;
        let refuse = |message: String| Err(ClientError::InvalidArgument(message + "\nNo program was launched."));
        let mut results = self.open_results(job_id).await?;
        // A job that a recovery has abandoned cannot be resumed.
        if !results.is_launch_complete && results.unknown_count == 0 {
            return refuse(format!("launching job {job_id} was interrupted; resume it before a retry"));
        }
        let (mut ids, mut unknown_count) = (BTreeSet::new(), results.unknown_count);
        while let Some(batch) = results.next_batch().await? {
            for program in batch.programs {
                match program.outcome.status {
                    Status::Completed => {}
                    Status::Unknown => unknown_count += 1,
                    _ => _ = ids.insert(program.program_id),
                }
            }
        }
        let partial_write_count = results.counts.partial_write_count;
        if partial_write_count > 0 && !retry.may_repeat_writes {
            return refuse(format!(
                "{partial_write_count} of the programs of job {job_id} ended early after writing, and a retry would \
                 apply those writes a second time. Pass --repeat-writes if that is harmless, or undo them first. A \
                 program with @atomic leaves none."
            ));
        }
        let (program_count, inputs) = (ids.len(), inputs.select_programs(ids)?);
        tracing::info!(
            "retrying {program_count} of the programs of job {job_id}; {partial_write_count} had already written"
        );
        if unknown_count > 0 {
            tracing::warn!(
                "not retrying {unknown_count} of the programs of job {job_id}, because their outcome is unknown"
            );
        }
        Ok(RetrySelection { inputs, unknown_count })
    }
}
