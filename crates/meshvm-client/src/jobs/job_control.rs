//! Status, cancellation and deletion of a job on every shard.

use std::collections::BTreeMap;

use futures_util::TryStreamExt;
use meshvm_protocol::{
    HistoryState, JobCounts, JobEvent, JobNumber, JobPhase, JobProgress, JobRecord, JobRequest, JobResponse,
    LOCK_WAIT_COUNT_MAX, LockWait, Priority, RequestError, Response, ShardId, ShardRequest, Status, Submission,
    TraceRequest, TraceResponse, UndoCounts,
};
use serde::Serialize;
use tokio::time::sleep;

use crate::jobs::catalog::{JOB_POLL_INTERVAL, refuse_deleted, refuse_retry};
use crate::{Client, ClientError, Result};

const CONCURRENT_PURGE_COUNT: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct JobStatus {
    pub id: String,
    pub phase: JobPhase,
    pub priority: Priority,
    pub is_paused: bool,
    /// False while the command that has last changed the fields above is running, and if it was interrupted.
    pub is_schedule_applied: bool,
    pub history: HistoryStatus,
    /// Those of the latest complete undo.
    pub undo: Option<UndoCounts>,
    pub created_at_ms: u64,
    /// Of the latest program of each id.
    #[serde(flatten)]
    pub counts: JobCounts,
    /// The ids of the job's retries, oldest first.
    pub retries: Vec<String>,
    /// The locks for which most of the job's programs are waiting.
    pub lock_waits: Vec<LockWaitStatus>,
    /// Whether its values are folded with `combine`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub combines: bool,
    /// Why `combine` has failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub combine_error: Option<String>,
}

/// A `HistoryState`, and whether the undo has reverted everything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryStatus {
    Missing,
    Recorded,
    Undoing,
    Undone,
    /// The undo has ended, and has left some or all changes because of later writes.
    UndoConflict,
}

impl HistoryStatus {
    pub(crate) fn from_record(job: &JobRecord) -> Self {
        match job.history {
            HistoryState::Missing => Self::Missing,
            HistoryState::Recorded => Self::Recorded,
            HistoryState::Undoing => Self::Undoing,
            HistoryState::Undone if job.undo_counts.is_some_and(|counts| counts.conflict_count > 0) => {
                Self::UndoConflict
            }
            HistoryState::Undone => Self::Undone,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LockWaitStatus {
    pub partition: String,
    pub key: String,
    /// Whether `key` is the prefix of a `scan`.
    pub is_prefix: bool,
    pub waiting_count: u64,
    /// The ids of the jobs whose programs hold the lock.
    pub holder_jobs: Vec<String>,
}

/// What the homes have of a job, compared with its submissions.
pub(crate) struct JobSnapshot {
    pub(crate) shards: Vec<(ShardId, JobProgress)>,
    pub(crate) is_launch_complete: bool,
    pub(crate) unknown_count: u64,
    incomplete_submission: Option<Submission>,
}

impl JobSnapshot {
    pub(crate) fn is_abandoned(&self) -> bool {
        self.shards.iter().any(|(_, shard)| shard.is_abandoned)
    }
}

pub(crate) fn count_launches(shards: &[(ShardId, JobProgress)]) -> u64 {
    shards.iter().map(|(_, shard)| shard.launched_count).sum()
}

impl Client {
    pub async fn get_job_status(&self, job_id: &str) -> Result<JobStatus> {
        let job = self.get_job(job_id).await?;
        if job.phase == JobPhase::Deleted {
            return Err(RequestError::JobDeleted.into());
        }
        let mut snapshot = self.read_job_snapshot(&job).await?;
        let counts = self.count_programs(&job, &snapshot).await?;
        let mut combine_error = self.find_combine_error(&job, &snapshot).await?;
        let (retries, mut retry_counts) = (self.get_retries(&job).await?, Vec::new());
        for retry in &retries {
            let retry_snapshot = self.read_job_snapshot(retry).await?;
            retry_counts.push(self.count_programs(retry, &retry_snapshot).await?);
            combine_error = combine_error.or(self.find_combine_error(retry, &retry_snapshot).await?);
            snapshot.shards.extend(retry_snapshot.shards);
        }
        let counts = self.combine_counts(&job, counts, &retries, &retry_counts, self.find_lost_retries(&job)).await?;
        let lock_waits = self.describe_lock_waits(&job, &snapshot.shards).await?;
        let (history, is_schedule_applied) = (HistoryStatus::from_record(&job), job.is_schedule_applied());
        let retries = job.retries.into_iter().map(|link| link.name).collect();
        Ok(JobStatus {
            id: job.name,
            phase: job.phase,
            priority: job.schedule.priority,
            is_paused: job.schedule.is_paused,
            is_schedule_applied,
            history,
            undo: job.undo_counts,
            created_at_ms: job.created_at_ms,
            counts,
            retries,
            lock_waits,
            combines: job.combines,
            combine_error,
        })
    }

    /// Sums `snapshot`, which excludes the retries of `job`.
    pub(crate) async fn count_programs(&self, job: &JobRecord, snapshot: &JobSnapshot) -> Result<JobCounts> {
        let shards = &snapshot.shards;
        let sum = |get_count: fn(&JobProgress) -> u64| shards.iter().map(|(_, shard)| get_count(shard)).sum::<u64>();
        let (launched_count, queued_count) = (count_launches(shards), sum(|shard| shard.queued_count));
        let finished_count = sum(JobProgress::finished_count);
        let mut status_counts = BTreeMap::new();
        for (&status, count) in shards.iter().flat_map(|(_, shard)| &shard.finished_counts) {
            *status_counts.entry(status).or_default() += count;
        }
        let restored_count = status_counts.remove(&Status::Unknown).unwrap_or(0);
        let planned_count = match &snapshot.incomplete_submission {
            None => snapshot.is_launch_complete.then_some(launched_count.max(job.program_count.unwrap_or(0))),
            Some(submission) if !job.has_other_launches() => submission.ids.map(|ids| ids.program_count),
            Some(_) => self.count_unlaunched_ids(job).await?.map(|count| launched_count + count),
        };
        Ok(JobCounts {
            is_launch_complete: snapshot.is_launch_complete,
            planned_count,
            launched_count,
            queued_count,
            running_count: sum(JobProgress::get_final_result_count).saturating_sub(queued_count + finished_count),
            finished_count: finished_count - restored_count,
            unknown_count: snapshot.unknown_count + restored_count,
            status_counts,
            retry_count: sum(|shard| shard.retry_count),
            last_result_at_ms: self.find_last_result_time_ms(job.number, shards).await?,
        })
    }

    async fn find_last_result_time_ms(&self, job: JobNumber, shards: &[(ShardId, JobProgress)]) -> Result<Option<u64>> {
        let homes =
            shards.iter().filter(|(_, progress)| progress.finished_count() > 0).map(|(shard, _)| *shard).collect();
        let responses = self
            .broadcast_request(homes, ShardRequest::Jobs(JobRequest::Trace(job, TraceRequest::GetLastResultTime)))
            .await?;
        let times = responses.into_iter().filter_map(|(_, response)| match response {
            Response::Jobs(JobResponse::Trace(TraceResponse::Time(time_us))) => Some(time_us / 1000),
            _ => None,
        });
        Ok(times.max())
    }

    pub(crate) async fn read_job_snapshot(&self, job: &JobRecord) -> Result<JobSnapshot> {
        // First, so that the counts of a complete job include all its launches.
        let mut incomplete_submission = self.find_incomplete_submission(job).await?;
        let shards = self.get_progress_by_shard(job.number).await?;
        self.refuse_new_deletion(job).await?;
        let launched_count = count_launches(&shards);
        // In format version 1, launches beyond the recorded count are the only trace of an interrupted batch.
        let has_unrecorded_launches = job.submission_count == 0 && job.program_count < Some(launched_count);
        let mut unknown_count = 0;
        let is_abandoned = shards.iter().any(|(_, shard)| shard.is_abandoned);
        let lacks_ids = incomplete_submission.as_ref().is_some_and(|submission| submission.ids.is_none());
        if is_abandoned && lacks_ids && job.retried_job.is_some() && !self.may_have_lost_ids(job).await? {
            // This retry has launched nothing and never will, so the earlier results stand.
            incomplete_submission = None;
        }
        if is_abandoned {
            // The catalog also counts the launches that a home shard may have lost.
            let planned_count =
                incomplete_submission.as_ref().and_then(|submission| Some(submission.ids?.program_count));
            let result_count: u64 = shards.iter().map(|(_, shard)| shard.get_final_result_count()).sum();
            unknown_count = launched_count.max(planned_count.max(job.program_count).unwrap_or(0)) - result_count;
        }
        // Only its home had the launch of a call. The catalog may have lost `accepts_calls`, or a submission, too.
        let may_have_lost_calls =
            is_abandoned && (job.accepts_calls || job.program_count.unwrap_or(0) < launched_count);
        let is_launch_complete = incomplete_submission.is_none() && !has_unrecorded_launches && !may_have_lost_calls;
        Ok(JobSnapshot { shards, is_launch_complete, unknown_count, incomplete_submission })
    }

    pub(crate) async fn has_unfinished_programs(&self, job: &JobRecord, retries: &[JobRecord]) -> Result<bool> {
        let numbers: Vec<_> = retries.iter().chain([job]).map(|record| record.number).collect();
        Ok(self.count_unfinished_programs(&numbers).await? > 0)
    }

    async fn describe_lock_waits(
        &self,
        job: &JobRecord,
        shards: &[(ShardId, JobProgress)],
    ) -> Result<Vec<LockWaitStatus>> {
        let mut waits: Vec<_> = shards.iter().flat_map(|(_, shard)| shard.lock_waits.clone()).collect();
        waits.sort_by_key(|wait| std::cmp::Reverse(wait.waiting_count));
        waits.truncate(LOCK_WAIT_COUNT_MAX);
        let mut job_ids = BTreeMap::from([(job.number, job.name.clone())]);
        if waits.iter().flat_map(|wait| &wait.holder_jobs).any(|&holder| holder != job.number) {
            job_ids.extend(self.list_job_records().await?.into_iter().map(|job| (job.number, job.name)));
        }
        let describe_wait = |LockWait { partition, key, is_prefix, waiting_count, holder_jobs }| {
            let holder_jobs = holder_jobs.iter().filter_map(|number| job_ids.get(number).cloned()).collect();
            LockWaitStatus { partition, key, is_prefix, waiting_count, holder_jobs }
        };
        Ok(waits.into_iter().map(describe_wait).collect())
    }

    /// Ends each unfinished program of the job at its next stop. Returns without waiting for their results.
    pub async fn cancel_job(&self, job_id: &str) -> Result<JobStatus> {
        let earlier_count = self.get_job(job_id).await?.cancellation_count;
        let job = refuse_deleted(self.update_job(job_id, JobEvent::Cancel { earlier_count }).await?)?;
        for link in job.retries.iter().rev() {
            Box::pin(self.cancel_job(&link.name)).await?;
        }
        self.cancel_on_shards(job.number).await?;
        self.get_job_status(job_id).await
    }

    pub(crate) async fn cancel_on_shards(&self, job: JobNumber) -> Result<()> {
        self.collect_progress(self.map().data_shards().collect(), ShardRequest::Jobs(JobRequest::CancelJob { job }))
            .await
            .map(drop)
    }

    /// Cancels the job, waits for its programs to end, and removes its launches, results and retries. If it is
    /// interrupted, another call completes it.
    pub async fn delete_job(&self, job_id: &str) -> Result<()> {
        let job = self.get_job(job_id).await?;
        refuse_retry(&job)?;
        if job.history == HistoryState::Undoing && job.phase < JobPhase::Deleting {
            tracing::warn!("the undo of job {job_id} is incomplete, so some records keep its writes");
        }
        if let Some(warning) = self.describe_lost_undo(&job).await? {
            tracing::warn!("{warning}");
        }
        self.complete_deletion(&self.update_job(job_id, JobEvent::Advance(JobPhase::Deleting)).await?).await
    }

    /// Returns a warning if the deletion of `job`, a separate retry with writes, makes the undo of a retried job impossible.
    pub async fn describe_lost_undo(&self, job: &JobRecord) -> Result<Option<String>> {
        let is_reverted =
            job.history == HistoryState::Undone && job.undo_counts.is_none_or(|counts| counts.conflict_count == 0);
        if job.phase >= JobPhase::Deleting || job.retried_numbers.is_empty() || is_reverted {
            return Ok(None);
        }
        let mut retried_ids = Vec::new();
        for &number in &job.retried_numbers {
            let retried = self.stream_job_records(Some(JobNumber(number.0 + 1))).try_next().await?;
            retried_ids.extend(retried.filter(|retried| retried.number == number).map(|retried| retried.name));
        }
        if retried_ids.is_empty() || !self.may_have_writes(job, &self.get_retries(job).await?).await? {
            return Ok(None);
        }
        Ok(Some(format!(
            "job {0} has retried {1} and has written, so {1} cannot be undone once {0} is deleted",
            job.name,
            retried_ids.join(" and ")
        )))
    }

    async fn may_have_writes(&self, job: &JobRecord, retries: &[JobRecord]) -> Result<bool> {
        let writing_jobs = self.list_other_writing_jobs(JobNumber(u64::MAX)).await?;
        Ok(job.history == HistoryState::Missing
            || retries.iter().chain([job]).any(|record| writing_jobs.contains(&record.number))
            || self.may_lack_catalog_entries(job).await?)
    }

    pub(crate) async fn complete_deletion(&self, job: &JobRecord) -> Result<()> {
        if job.phase == JobPhase::Deleting {
            let mut retries = Vec::new();
            for link in &job.retries {
                let retry = self.update_job(&link.name, JobEvent::Advance(JobPhase::Deleting)).await?;
                self.close_job(retry.number).await?;
                retries.push(retry);
            }
            self.record_writes_of_separate_retry(job, &retries).await?;
            // The job precedes its retries. If the catalog loses those and the deletion, only its purge refuses an undo.
            self.purge_on_shards(job.number).await?;
            for retry in retries {
                self.purge_on_shards(retry.number).await?;
                self.update_job(&retry.name, JobEvent::Advance(JobPhase::Deleted)).await?;
            }
            // While a retry had history, a delayed request of an undo could build the job's plan again.
            if !job.retries.is_empty() {
                self.purge_on_shards(job.number).await?;
            }
            self.update_job(&job.name, JobEvent::Advance(JobPhase::Deleted)).await?;
            self.purge_unlisted_jobs(job).await?;
        }
        Ok(())
    }

    /// The undo of the job that `job` has retried needs `had_writes` once the history is purged. `retries` are closed.
    async fn record_writes_of_separate_retry(&self, job: &JobRecord, retries: &[JobRecord]) -> Result<()> {
        // An earlier release recorded no `retried_numbers`.
        if job.had_writes.is_some() || (job.retried_numbers.is_empty() && job.created_format_version >= 4) {
            return Ok(());
        }
        self.close_job(job.number).await?;
        let had_writes = self.may_have_writes(job, retries).await?;
        self.update_job(&job.name, JobEvent::RecordWrites(had_writes)).await.map(drop)
    }

    /// A recovery can make the catalog forget a job, or a shard its purge. Its history shows earlier jobs that they may have
    /// had a retry. Once they are deleted, it would only keep the shard from truncating the history.
    async fn purge_unlisted_jobs(&self, deleted_job: &JobRecord) -> Result<()> {
        let abandoned_jobs = ..JobNumber(deleted_job.incarnation.get_first_number());
        if abandoned_jobs.end == JobNumber(0) {
            return Ok(());
        }
        for &job in self.list_other_writing_jobs(deleted_job.number).await?.range(abandoned_jobs) {
            if self.stream_job_records(Some(JobNumber(job.0 + 1))).try_next().await?.is_some() {
                break;
            }
            self.purge_on_shards(job).await?;
        }
        Ok(())
    }

    /// Repeats the purges of all deleted jobs on `shards`, which a recovery has restarted from disks that may lack them.
    pub async fn repeat_purges(&self, shards: &[ShardId]) -> Result<()> {
        let shards = &Vec::from_iter(self.map().data_shards().filter(|shard| shards.contains(shard)));
        let purge_job = |JobRecord { number: job, phase, .. }| async move {
            if phase == JobPhase::Deleted {
                // The recovery has abandoned the job's programs, so none is unfinished.
                for request in [JobRequest::CloseJob { job }, JobRequest::PurgeJob { job }] {
                    self.broadcast_request(shards.clone(), ShardRequest::Jobs(request)).await?;
                }
            }
            Ok(())
        };
        self.stream_all_job_records().try_for_each_concurrent(CONCURRENT_PURGE_COUNT, purge_job).await
    }

    pub(crate) async fn purge_on_shards(&self, job: JobNumber) -> Result<()> {
        self.close_job(job).await?;
        self.broadcast_request(self.map().data_shards().collect(), ShardRequest::Jobs(JobRequest::PurgeJob { job }))
            .await
            .map(drop)
    }

    /// Makes all shards cancel the job and refuse its launches, and waits for its last result.
    pub(crate) async fn close_job(&self, job: JobNumber) -> Result<()> {
        self.wait_for_last_result(ShardRequest::Jobs(JobRequest::CloseJob { job })).await
    }

    /// Repeats `request`, which ends the launches of a job, until each of its programs has a result.
    pub(crate) async fn wait_for_last_result(&self, request: ShardRequest) -> Result<()> {
        let mut unfinished_shards: Vec<_> = self.map().data_shards().collect();
        loop {
            let mut shards = self.collect_progress(unfinished_shards, request.clone()).await?;
            shards.retain(|(_, progress)| progress.finished_count() < progress.get_final_result_count());
            unfinished_shards = shards.into_iter().map(|(shard, _)| shard).collect();
            if unfinished_shards.is_empty() {
                return Ok(());
            }
            sleep(JOB_POLL_INTERVAL).await;
        }
    }

    pub(crate) async fn get_progress_by_shard(&self, job: JobNumber) -> Result<Vec<(ShardId, JobProgress)>> {
        self.collect_progress(
            self.map().data_shards().collect(),
            ShardRequest::Jobs(JobRequest::GetJobProgress { job }),
        )
        .await
    }

    pub(crate) async fn collect_progress(
        &self,
        shards: Vec<ShardId>,
        request: ShardRequest,
    ) -> Result<Vec<(ShardId, JobProgress)>> {
        let extract_progress = |(shard, response)| match response {
            Response::Jobs(JobResponse::JobProgress(progress)) => Ok((shard, progress)),
            _ => Err(ClientError::unexpected_response("the progress of a job")),
        };
        self.broadcast_request(shards, request).await?.into_iter().map(extract_progress).collect()
    }
}
