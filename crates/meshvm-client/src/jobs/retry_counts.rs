//! Counts the programs of a job and its retries, each id once.

use meshvm_protocol::{JobCounts, JobRecord, Status};

use crate::jobs::job_results::count_final_results;
use crate::jobs::lost_retries::{LostRetries, is_failure};
use crate::{Client, Result, ResultCounts};

/// A job and its first `retry_count` retries, which include all that a recovery has abandoned.
struct AbandonedResults {
    retry_count: usize,
    latest: ResultCounts,
    missing_count: u64,
}

impl Client {
    /// Applies the `retry_counts` of `retries` to the `counts` of `job`. Awaits `lost_retries` only if failures remain.
    pub(crate) async fn combine_counts(
        &self,
        job: &JobRecord,
        mut counts: JobCounts,
        retries: &[JobRecord],
        retry_counts: &[JobCounts],
        lost_retries: impl Future<Output = Result<LostRetries>>,
    ) -> Result<JobCounts> {
        let may_lack_results =
            retry_counts.iter().chain([&counts]).any(|counts| counts.unknown_count > 0 || !counts.is_launch_complete)
                || retries.iter().any(|retry| retry.open_submission_count > 0);
        let mut abandoned = if may_lack_results { self.read_abandoned_results(job, retries).await? } else { None };
        for (index, retry_counts) in retry_counts.iter().enumerate() {
            counts.apply_retry(&self.read_retry_reference(job, retries, index, retry_counts).await?, retry_counts);
            if let Some(AbandonedResults { mut latest, missing_count, .. }) =
                abandoned.take_if(|abandoned| abandoned.retry_count == index + 1)
            {
                let restored_count = latest.status_counts.remove(&Status::Unknown).unwrap_or(0);
                counts.launched_count =
                    counts.launched_count.clamp(latest.result_count, latest.result_count + missing_count);
                counts.finished_count = latest.result_count - restored_count;
                counts.unknown_count = missing_count + restored_count;
                counts.status_counts = latest.status_counts;
            }
        }
        if counts.status_counts.keys().any(is_failure) {
            self.replace_failure_counts(job, retries, lost_retries.await?, &mut counts).await?;
        }
        if may_lack_results && !retries.is_empty() {
            self.refuse_new_deletion(job).await?;
        }
        Ok(counts)
    }

    /// Counts the failures that `lost_retries` may have replaced as unknown.
    async fn replace_failure_counts(
        &self,
        job: &JobRecord,
        retries: &[JobRecord],
        lost_retries: LostRetries,
        counts: &mut JobCounts,
    ) -> Result<()> {
        if !lost_retries.has_replaced_results() {
            return Ok(());
        }
        let mut current = ResultCounts::default();
        // A later retry has not taken the earlier failures that a restore has brought back since.
        if !lost_retries.follows_job(retries.last().unwrap_or(job).number) {
            let mut batches = Box::pin(self.stream_stored_results(&job.name)).await?;
            while let Some(batch) = batches.next().await? {
                current.add_batch(&batch);
            }
        }
        for (status, count) in counts.status_counts.iter_mut().filter(|(status, _)| is_failure(status)) {
            let replaced_count = count.saturating_sub(current.status_counts.get(status).copied().unwrap_or(0));
            *count -= replaced_count;
            counts.finished_count -= replaced_count;
            counts.unknown_count += replaced_count;
        }
        counts.status_counts.retain(|_, count| *count > 0);
        Ok(())
    }

    /// Returns how many ids have no result, given the `program_count` that `job` and `retries` have abandoned together.
    pub(crate) async fn count_abandoned_ids(
        &self,
        job: &JobRecord,
        retries: &[JobRecord],
        program_count: u64,
    ) -> Result<u64> {
        // `program_count` omits the lost launches of a retry whose ids a recovery has lost.
        let may_lack_results = program_count > 0 || retries.iter().any(|retry| retry.open_submission_count > 0);
        let abandoned = if may_lack_results { self.read_abandoned_results(job, retries).await? } else { None };
        Ok(abandoned.map_or(program_count, |abandoned| abandoned.missing_count))
    }

    /// A retry has other homes than its job, so only the ids show which of the lost results it had replaced. Returns
    /// `None` if no retry is abandoned.
    async fn read_abandoned_results(&self, job: &JobRecord, retries: &[JobRecord]) -> Result<Option<AbandonedResults>> {
        let mut snapshots = Vec::new();
        for retry in retries {
            snapshots.push((retry.clone(), self.read_job_snapshot(retry).await?));
        }
        let Some(index) = snapshots.iter().rposition(|(_, snapshot)| snapshot.is_abandoned()) else { return Ok(None) };
        // The catalog does not count calls, so the job's total may be too low.
        let missing_count_min = if job.accepts_calls { snapshots[index].1.unknown_count } else { 0 };
        // The next retry may have selected its programs before the recovery.
        let is_next_finished = snapshots.get(index + 1).is_some_and(|(_, snapshot)| {
            snapshot.is_launch_complete
                && snapshot.shards.iter().all(|(_, shard)| shard.finished_count() == shard.launched_count)
        });
        snapshots.truncate(index + 1 + usize::from(is_next_finished));
        snapshots.reverse();
        let (retry_count, snapshot) = (snapshots.len(), self.read_job_snapshot(job).await?);
        let id_count = count_final_results(&snapshot.shards) + snapshot.unknown_count;
        snapshots.push((job.clone(), snapshot));
        let (mut batches, mut latest) =
            (self.stream_latest_results(snapshots, LostRetries::default(), false), ResultCounts::default());
        while let Some(batch) = batches.next().await? {
            latest.add_batch(&batch);
        }
        let missing_count = id_count.saturating_sub(latest.result_count).max(missing_count_min);
        Ok(Some(AbandonedResults { retry_count, latest, missing_count }))
    }
}
