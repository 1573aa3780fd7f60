//! Reverts the changes of a job and its retries. The shards keep all progress, so any client can repeat or continue it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::{TryStreamExt, stream};
use meshvm_protocol::{
    BATCH_BYTES, HistoryRequest, HistoryResponse, HistoryState, JobEvent, JobNumber, JobPhase, JobRecord, JobRequest,
    JobResponse, Response, ShardId, ShardRequest, UndoCounts, UndoMode, UndoRequest,
};
use serde::Serialize;
use tokio::sync::mpsc;

use crate::jobs::catalog::{refuse_deleted, refuse_retry};
use crate::json::write_member;
use crate::records::EXPORT_CONCURRENCY;
use crate::{Client, ClientError, Result, TaskStream};

/// Counts the records that a job has changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct UndoSummary {
    /// Includes those that an earlier undo of the job has reverted.
    pub reverted_count: u64,
    pub conflict_count: u64,
    pub is_dry_run: bool,
}

/// An undo in progress. Dropping it interrupts the undo.
pub struct JobUndo {
    task: Arc<UndoTask>,
    conflicts: TaskStream<Vec<u8>>,
}

impl JobUndo {
    /// Returns JSON lines that name records which are left alone, or `None` once the undo is complete.
    pub async fn next_conflicts(&mut self) -> Result<Option<Vec<u8>>> {
        self.conflicts.next().await
    }

    /// Returns the counts so far.
    pub fn get_summary(&self) -> UndoSummary {
        let UndoCounts { reverted_count, conflict_count } = self.task.get_counts();
        UndoSummary { reverted_count, conflict_count, is_dry_run: self.task.mode == UndoMode::DryRun }
    }
}

impl Client {
    /// Begins or continues the undo of a finished job. A dry run changes no record and leaves the job open.
    pub async fn start_undo(&self, job_id: &str, is_dry_run: bool) -> Result<JobUndo> {
        let job = self.get_job(job_id).await?;
        refuse_retry(&job)?;
        let mut jobs = self.list_recorded_jobs(&job).await?;
        self.refuse_unfinished(&job, &jobs).await?;
        self.refuse_remaining_retry(&job).await?;
        if !job.is_closed_by_undo() && self.find_lost_retries(&job).await?.has_any_retry() {
            return Err(ClientError::InvalidArgument(format!(
                "job {job_id:?} cannot be undone, because a recovery has lost a job that may have been a retry of it, \
                 and may have left writes"
            )));
        }
        // If any shard lacks an old value, no shard reverts anything, and the job stays open.
        self.spawn_undo(&job, jobs.clone(), UndoMode::Prepare).next_conflicts().await?;
        if is_dry_run {
            return Ok(self.spawn_undo(&job, jobs, UndoMode::DryRun));
        }
        let checked_incarnation = job.incarnation;
        // The check above can take long, and closing the job would cancel the programs launched meanwhile.
        let job = self.get_job(job_id).await?;
        self.refuse_unfinished(&job, &self.list_recorded_jobs(&job).await?).await?;
        // After this, the list of retries is final.
        let job = self.update_job(job_id, JobEvent::BeginUndo(checked_incarnation)).await?;
        if !job.is_closed_by_undo() {
            return Err(ClientError::InvalidArgument(format!(
                "a recovery may have lost a retry of job {job_id:?} meanwhile; repeat the command"
            )));
        }
        self.refuse_remaining_retry(&job).await?;
        jobs = self.list_recorded_jobs(&job).await?;
        for &job in &jobs {
            self.close_job(job).await?;
        }
        // Only now are the writes of the jobs final.
        self.spawn_undo(&job, jobs.clone(), UndoMode::Prepare).next_conflicts().await?;
        Ok(self.spawn_undo(&job, jobs, UndoMode::Revert))
    }

    /// `jobs` has the numbers of `job` and of its retries.
    async fn refuse_unfinished(&self, job: &JobRecord, jobs: &[JobNumber]) -> Result<()> {
        if !job.is_closed_by_undo()
            && let unfinished_count @ 1.. = self.count_unfinished_programs(jobs).await?
        {
            return Err(ClientError::InvalidArgument(format!(
                "job {:?} has {unfinished_count} unfinished programs; wait for them, or use `meshvm job cancel`",
                job.name
            )));
        }
        Ok(())
    }

    /// A separate retry may have programs from other runs too, so it is not reverted implicitly.
    async fn refuse_remaining_retry(&self, job: &JobRecord) -> Result<()> {
        let Some(retry_id) = &job.separate_retry else { return Ok(()) };
        let retry = self.get_job(retry_id).await?;
        if retry.history == HistoryState::Undone || self.is_latest_of_retry_cycle(job).await? {
            return Ok(());
        }
        let advice = if retry.phase >= JobPhase::Deleting {
            "that job is deleted, so this one cannot be undone"
        } else {
            "undo that job first"
        };
        Err(ClientError::InvalidArgument(format!(
            "`run --retry-failed` has continued job {:?} as job {retry_id:?}, whose writes would remain; {advice}",
            job.name
        )))
    }

    /// `--retry-failed` accepts an existing job, so jobs can be separate retries of each other. One must be undone first.
    async fn is_latest_of_retry_cycle(&self, job: &JobRecord) -> Result<bool> {
        let (mut next_id, mut visited_ids) = (job.separate_retry.clone(), BTreeSet::new());
        while let Some(job_id) = next_id.filter(|job_id| visited_ids.insert(job_id.clone())) {
            let retry = self.get_job(&job_id).await?;
            if retry.number >= job.number {
                return Ok(retry.number == job.number);
            }
            next_id = retry.separate_retry;
        }
        Ok(false)
    }

    fn spawn_undo(&self, job: &JobRecord, jobs: Vec<JobNumber>, mode: UndoMode) -> JobUndo {
        let (reverted_count, conflict_count) = Default::default();
        let task = Arc::new(UndoTask { client: self.clone(), jobs, mode, reverted_count, conflict_count });
        let (output, mut conflicts) = self.create_page_stream();
        conflicts.spawn(task.clone().undo_shards(job.clone(), output));
        JobUndo { task, conflicts }
    }
}

struct UndoTask {
    client: Client,
    jobs: Vec<JobNumber>,
    mode: UndoMode,
    reverted_count: AtomicU64,
    conflict_count: AtomicU64,
}

impl UndoTask {
    fn get_counts(&self) -> UndoCounts {
        let [reverted_count, conflict_count] =
            [&self.reverted_count, &self.conflict_count].map(|count| count.load(Ordering::Relaxed));
        UndoCounts { reverted_count, conflict_count }
    }

    async fn undo_shards(self: Arc<Self>, job: JobRecord, output: mpsc::Sender<Vec<u8>>) -> Result<()> {
        let shards: Vec<_> = self.client.map().data_shards().map(Ok).collect();
        stream::iter(shards)
            .try_for_each_concurrent(EXPORT_CONCURRENCY, |shard| self.undo_shard(shard, &output))
            .await?;
        let job = match self.mode {
            UndoMode::Revert => {
                let event = JobEvent::FinishUndo { earlier_counts: job.undo_counts, counts: self.get_counts() };
                self.client.update_job(&job.name, event).await?
            }
            UndoMode::Prepare | UndoMode::DryRun => self.client.get_job(&job.name).await?,
        };
        // A shard that has purged the job reports no changes.
        refuse_deleted(job).map(drop)
    }

    async fn undo_shard(&self, shard: ShardId, output: &mpsc::Sender<Vec<u8>>) -> Result<()> {
        let mut start_after = None;
        loop {
            // A closed channel means that the stream was dropped, which aborts this task.
            let mut slot = self.client.reserve_page(output).await.ok_or(ClientError::RuntimeShutdown)?;
            let request =
                UndoRequest { jobs: self.jobs.clone(), mode: self.mode, start_after, page_bytes: BATCH_BYTES };
            let request = ShardRequest::Jobs(JobRequest::History(HistoryRequest::Undo(request)));
            let response = slot.read_page(|| self.client.send_request(shard, request.clone())).await?;
            let Response::Jobs(JobResponse::History(HistoryResponse::Undo(page))) = response else {
                return Err(ClientError::unexpected_response("a page of an undo"));
            };
            self.reverted_count.fetch_add(page.reverted_count, Ordering::Relaxed);
            self.conflict_count.fetch_add(page.conflicts.len() as u64, Ordering::Relaxed);
            let mut lines = Vec::new();
            for record in &page.conflicts {
                write_member(br#"{"partition":"#, &record.partition, &mut lines);
                write_member(br#","key":"#, &record.key, &mut lines);
                lines.extend_from_slice(b",\"status\":\"conflict\"}\n");
            }
            if !lines.is_empty() {
                slot.send(lines);
            }
            if !page.has_more {
                return Ok(());
            }
            start_after = page.last_record;
        }
    }
}
