//! The results of a job that any client launched.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use meshvm_protocol::JobRecord;
use tokio::time::sleep;

use crate::catalog::{JOB_POLL_INTERVAL, SILENT_POLL_COUNT, refuse_deleted};
use crate::job_control::JobSnapshot;
use crate::result_cursor::ResultCursor;
use crate::{Client, Result, ResultBatch, ResultCounts, TaskStream};

/// Yields the result of each program that was launched when it was opened, once.
pub struct JobResults {
    /// False if a submission has programs that no run has launched.
    pub is_launch_complete: bool,
    pub program_count: u64,
    /// The programs that a recovery has abandoned. They have no result, and `program_count` excludes them.
    pub unknown_count: u64,
    /// Describes the batches returned so far.
    pub counts: ResultCounts,
    batches: TaskStream<ResultBatch>,
}

impl JobResults {
    /// Waits for more results; `None` after the last. Cancel-safe.
    pub async fn next_batch(&mut self) -> Result<Option<ResultBatch>> {
        Ok(self.batches.next().await?.inspect(|batch| self.counts.add_batch(batch)))
    }
}

impl Client {
    /// Waits until no client is launching programs of `job_id`, then starts to read its results.
    pub async fn open_results(&self, job_id: &str) -> Result<JobResults> {
        let record = self.wait_until_launched(job_id).await?;
        let job = record.number;
        let JobSnapshot { shards, is_launch_complete, unknown_count } = self.read_job_snapshot(&record).await?;
        // A purged shard reports no programs, which must not pass for a complete answer.
        refuse_deleted(self.get_job(&record.name).await?)?;
        let program_count = shards.iter().map(|(_, progress)| progress.get_final_result_count()).sum();
        let unread_count = Arc::new(AtomicU64::new(program_count));
        let client = self.prepare_fan_out(program_count);
        let (sender, mut batches) = TaskStream::new();
        for (shard, progress) in shards.into_iter().filter(|(_, progress)| progress.get_final_result_count() > 0) {
            let (mut cursor, sender, unread_count) =
                (ResultCursor::new(&client, shard, job), sender.clone(), unread_count.clone());
            batches.spawn(async move {
                while cursor.next_index < progress.get_final_result_count() {
                    let mut page = cursor.read_page(unread_count.load(Relaxed)).await?;
                    page.truncate((progress.get_final_result_count() - cursor.next_index) as usize);
                    cursor.advance_past(&page);
                    let mut results: VecDeque<_> = page.into_iter().map(|result| (result, None)).collect();
                    unread_count.fetch_sub(results.len() as u64, Relaxed);
                    while !results.is_empty() {
                        if sender.send(ResultBatch::unpack_from(&mut results)?).await.is_err() {
                            return Ok(());
                        }
                    }
                }
                Ok(())
            });
        }
        Ok(JobResults { is_launch_complete, program_count, unknown_count, counts: ResultCounts::default(), batches })
    }

    async fn wait_until_launched(&self, job_id: &str) -> Result<JobRecord> {
        let mut job = refuse_deleted(self.get_job(job_id).await?)?;
        let mut silent_poll_count = 0;
        while (job.program_count.is_none() || job.open_submission_count > 0) && silent_poll_count < SILENT_POLL_COUNT {
            sleep(JOB_POLL_INTERVAL).await;
            let current = refuse_deleted(self.get_job(job_id).await?)?;
            silent_poll_count = if current.heartbeat_count == job.heartbeat_count { silent_poll_count + 1 } else { 0 };
            job = current;
        }
        Ok(job)
    }
}
