//! Reverts the changes of a job and its retries. The shards keep all progress, so any client can repeat or continue it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::{FutureExt, TryStreamExt, stream};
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
        let UndoCounts { reverted_count, conflict_count } = self.task.get_counts(self.task.targets.len() - 1);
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
        let retries = self.list_conflicting_retries(&job).await?;
        if !job.is_closed_by_undo() && self.find_lost_retries(&job).await?.has_any_retry() {
            return Err(ClientError::InvalidArgument(format!(
                "job {job_id:?} cannot be undone, because a recovery has lost a job that may have been a retry of it, \
                 and may have left writes"
            )));
        }
        // If any shard lacks an old value, no shard reverts anything, and the job stays open.
        self.spawn_undo(&job, jobs.clone(), Vec::new(), UndoMode::Prepare).next_conflicts().await?;
        if is_dry_run {
            return Ok(self.spawn_undo(&job, jobs, retries, UndoMode::DryRun));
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
        let retries = self.list_conflicting_retries(&job).await?;
        jobs = self.list_recorded_jobs(&job).await?;
        for &job in &jobs {
            self.close_job(job).await?;
        }
        // Only now are the writes of the jobs final.
        self.spawn_undo(&job, jobs.clone(), Vec::new(), UndoMode::Prepare).next_conflicts().await?;
        Ok(self.spawn_undo(&job, jobs, retries, UndoMode::Revert))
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

    /// Returns the separate retries of `job` whose undo may have left writes, the last first. Fails if one has had no
    /// undo: it may have programs from other runs too, so that does not begin implicitly.
    async fn list_conflicting_retries(&self, job: &JobRecord) -> Result<Vec<UndoTarget>> {
        let (mut targets, mut visited_ids) = (Vec::<UndoTarget>::new(), BTreeSet::from([job.name.clone()]));
        let mut next_id = job.separate_retry.clone();
        while let Some(retry_id) = next_id.filter(|retry_id| visited_ids.insert(retry_id.clone())) {
            let retry = self.get_job(&retry_id).await?;
            next_id = retry.separate_retry.clone();
            let (is_undone, is_deleted) = (retry.history == HistoryState::Undone, retry.phase >= JobPhase::Deleting);
            let has_conflicts = retry.undo_counts.map(|counts| counts.conflict_count > 0);
            if retry.had_writes == Some(false) {
                continue;
            } else if is_undone && !is_deleted && has_conflicts != Some(false) {
                targets.insert(0, UndoTarget::new(self.list_recorded_jobs(&retry).await?, retry));
                continue;
            } else if (is_undone && has_conflicts != Some(true))
                || self.is_latest_of_retry_cycle(targets.first().map_or(job, |target| &target.job)).await?
            {
                break;
            }
            let cause = match is_deleted {
                true => "that job is deleted and may have left writes, so this one cannot be undone",
                false => "its writes would remain, so undo that job first",
            };
            return Err(ClientError::InvalidArgument(format!(
                "`run --retry-failed` has continued job {:?} as job {retry_id:?}; {cause}",
                job.name
            )));
        }
        Ok(targets)
    }

    /// `--retry-failed` accepts an existing job, so jobs can be separate retries of each other. One must be undone first.
    async fn is_latest_of_retry_cycle(&self, job: &JobRecord) -> Result<bool> {
        let (mut next_id, mut visited_ids) = (job.separate_retry.clone(), BTreeSet::new());
        while let Some(job_id) = next_id.filter(|job_id| visited_ids.insert(job_id.clone())) {
            let retry = self.get_job(&job_id).await?;
            if retry.number >= job.number && retry.phase < JobPhase::Deleting {
                return Ok(retry.number == job.number);
            }
            next_id = retry.separate_retry;
        }
        Ok(false)
    }

    fn spawn_undo(&self, job: &JobRecord, jobs: Vec<JobNumber>, retries: Vec<UndoTarget>, mode: UndoMode) -> JobUndo {
        let targets = retries.into_iter().chain([UndoTarget::new(jobs, job.clone())]).collect();
        let task = Arc::new(UndoTask { client: self.clone(), targets, mode });
        let (output, mut conflicts) = self.create_page_stream();
        conflicts.spawn(task.clone().undo_shards(output));
        JobUndo { task, conflicts }
    }
}

struct UndoTarget {
    job: JobRecord,
    /// The numbers of `job` and of its retries.
    jobs: Vec<JobNumber>,
    reverted_count: AtomicU64,
    /// Without the records that are conflicts of an earlier target.
    conflict_count: AtomicU64,
}

impl UndoTarget {
    fn new(jobs: Vec<JobNumber>, job: JobRecord) -> Self {
        Self { job, jobs, reverted_count: AtomicU64::new(0), conflict_count: AtomicU64::new(0) }
    }
}

struct UndoTask {
    client: Client,
    /// The job is the last. Each other is a separate retry of the next, whose undo is repeated.
    targets: Vec<UndoTarget>,
    mode: UndoMode,
}

impl UndoTask {
    /// The conflicts of a separate retry count for its job too.
    fn get_counts(&self, target_index: usize) -> UndoCounts {
        let conflict_counts = self.targets[..=target_index].iter().map(|target| &target.conflict_count);
        UndoCounts {
            reverted_count: self.targets[target_index].reverted_count.load(Ordering::Relaxed),
            conflict_count: conflict_counts.map(|count| count.load(Ordering::Relaxed)).sum(),
        }
    }

    async fn undo_shards(self: Arc<Self>, output: mpsc::Sender<Vec<u8>>) -> Result<()> {
        let undo_layout = |layout: meshvm_protocol::Layout| {
            let shards: Vec<_> = layout.iter_shards().map(Ok).collect();
            stream::iter(shards)
                .try_for_each_concurrent(EXPORT_CONCURRENCY, |shard| self.undo_shard(shard, &output))
                .boxed()
        };
        self.client.hold_layout(None, undo_layout).await?;
        for (index, UndoTarget { job, .. }) in self.targets.iter().enumerate() {
            let job = match self.mode {
                UndoMode::Revert => {
                    let event =
                        JobEvent::FinishUndo { earlier_counts: job.undo_counts, counts: self.get_counts(index) };
                    self.client.update_job(&job.name, event).await?
                }
                UndoMode::Prepare | UndoMode::DryRun => self.client.get_job(&job.name).await?,
            };
            // A shard that has purged the job reports no changes.
            refuse_deleted(job)?;
        }
        Ok(())
    }

    async fn undo_shard(&self, shard: ShardId, output: &mpsc::Sender<Vec<u8>>) -> Result<()> {
        let mut reported_records = BTreeSet::new();
        for target in &self.targets {
            self.undo_target(shard, target, &mut reported_records, output).await?;
        }
        Ok(())
    }

    /// `reported_records` has the partition and the key of each conflict, if there are several targets.
    async fn undo_target(
        &self,
        shard: ShardId,
        target: &UndoTarget,
        reported_records: &mut BTreeSet<(String, String)>,
        output: &mpsc::Sender<Vec<u8>>,
    ) -> Result<()> {
        let mut start_after = None;
        loop {
            // A closed channel means that the stream was dropped, which aborts this task.
            let mut slot = self.client.reserve_page(output).await.ok_or(ClientError::RuntimeShutdown)?;
            let request =
                UndoRequest { jobs: target.jobs.clone(), mode: self.mode, start_after, page_bytes: BATCH_BYTES };
            let request = ShardRequest::Jobs(JobRequest::History(HistoryRequest::Undo(request)));
            let response = slot.read_page(|| self.client.send_request(shard, request.clone())).await?;
            let Response::Jobs(JobResponse::History(HistoryResponse::Undo(mut page))) = response else {
                return Err(ClientError::unexpected_response("a page of an undo"));
            };
            if self.targets.len() > 1 {
                page.conflicts.retain(|record| reported_records.insert((record.partition.clone(), record.key.clone())));
            }
            target.reverted_count.fetch_add(page.reverted_count, Ordering::Relaxed);
            target.conflict_count.fetch_add(page.conflicts.len() as u64, Ordering::Relaxed);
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
