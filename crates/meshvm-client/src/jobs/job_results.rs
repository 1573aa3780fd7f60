//! The results of a job that any client launched.

use std::collections::{HashSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use meshvm_protocol::{BATCH_BYTES, JobNumber, JobPhase, JobProgress, JobRecord, JobVersion, ShardId};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::sleep;

use crate::jobs::catalog::{JOB_POLL_INTERVAL, SILENT_POLL_COUNT, refuse_deleted};
use crate::jobs::job_control::JobSnapshot;
use crate::jobs::lost_retries::{LostRetries, is_failure};
use crate::jobs::result_cursor::ResultCursor;
use crate::jobs::rollback_check::RollbackChecks;
use crate::{Client, FinishedProgram, Result, ResultBatch, ResultCounts, TaskStream};

/// With a limited read-ahead, batches of this size add little to the memory of the pages.
const SMALL_BATCH_BYTES: usize = 64 << 10;
/// A stream that reads on demand makes one batch of each page, and discards the results beyond this size.
const PAGE_BATCH_BYTES: usize = 4 << 20;

/// Yields the result of each program that was launched when it was opened, once. It may also yield results of later
/// launches.
pub struct JobResults {
    /// Present if a submission has programs that no run has launched.
    pub interruption: Option<LaunchInterruption>,
    /// Excludes later launches.
    pub program_count: u64,
    /// The programs that a recovery has abandoned. They have no result, and `program_count` excludes them.
    pub unknown_count: u64,
    /// Describes the batches returned so far.
    pub counts: ResultCounts,
    /// That of the job before its launches were counted.
    pub(crate) version: JobVersion,
    batches: TaskStream<ResultBatch>,
}

/// What the catalog and the homes have of a job for which no client is launching.
pub(crate) struct LaunchedJob {
    /// The retries, newest first, and then the job.
    pub(crate) records: Vec<(JobRecord, JobSnapshot)>,
    pub(crate) lost_retries: LostRetries,
    pub(crate) missing: MissingResults,
    pub(crate) version: JobVersion,
    program_count: u64,
}

impl JobResults {
    /// Waits for more results; `None` after the last. Cancel-safe.
    pub async fn next_batch(&mut self) -> Result<Option<ResultBatch>> {
        let Some(batch) = self.batches.next().await? else { return Ok(None) };
        self.counts.add_batch(&batch);
        Ok(Some(batch))
    }
}

/// What can launch the remaining programs of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaunchInterruption {
    Run,
    Retry,
    /// Nothing can, as after `Abandoned`.
    Undone,
    Abandoned,
}

impl LaunchInterruption {
    pub fn describe_cause(self, job_id: &str) -> String {
        let advice = match self {
            Self::Run => format!("repeat `meshvm run` with --job-id {job_id}"),
            Self::Retry => format!("resume its retry with `meshvm job retry {job_id}`"),
            Self::Undone => "`meshvm job undo` has closed the job, so they never run".to_owned(),
            Self::Abandoned => "`meshvm cluster recover` has abandoned the job, so it launches no more".to_owned(),
        };
        format!("launching was interrupted, so job {job_id:?} lacks the results of some programs; {advice}")
    }
}

/// The programs of a job that have no result, and will get none unless a user acts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MissingResults {
    pub interruption: Option<LaunchInterruption>,
    pub abandoned_count: u64,
    /// The inputs are the failures of a job whose calls a recovery may have lost.
    pub may_lack_calls: bool,
}

impl MissingResults {
    /// Returns `None` if no result is missing.
    pub fn describe_cause(&self, job_id: &str) -> Option<String> {
        if let count @ 1.. = self.abandoned_count {
            return Some(format!("a recovery has abandoned {count} programs of job {job_id:?} without a result"));
        } else if self.may_lack_calls {
            return Some(format!("a recovery may have lost calls of the retried job, which job {job_id:?} then lacks"));
        }
        self.interruption.map(|interruption| interruption.describe_cause(job_id))
    }
}

pub(crate) fn count_final_results(shards: &[(ShardId, JobProgress)]) -> u64 {
    shards.iter().map(|(_, progress)| progress.get_final_result_count()).sum()
}

impl Client {
    /// Waits until no client is launching programs of `job_id`, then starts to read the latest result of each id.
    /// For a job with a combiner, it reads the output of `stream_combined_results`.
    pub async fn open_results(&self, job_id: &str) -> Result<JobResults> {
        self.open_counted_results(job_id, Arc::default()).await
    }

    /// If the job has a combiner, `finished_count` receives the number of its finished programs, or of its latest retry.
    pub(crate) async fn open_counted_results(
        &self,
        job_id: &str,
        finished_count: Arc<AtomicU64>,
    ) -> Result<JobResults> {
        let mut launched = self.read_launched_job(job_id).await?;
        let LaunchedJob { lost_retries, missing, version, program_count, .. } = launched;
        let batches = match &mut launched.records[..] {
            [.., (job, _)] if job.combines => self.stream_combined_results(launched, finished_count),
            [(job, snapshot)] if !lost_retries.has_replaced_results() => {
                self.stream_results(job.number, std::mem::take(&mut snapshot.shards))
            }
            _ => self.stream_latest_results(launched.records, lost_retries, false),
        };
        let (interruption, unknown_count) = (missing.interruption, missing.abandoned_count);
        Ok(JobResults { interruption, program_count, unknown_count, counts: ResultCounts::default(), version, batches })
    }

    /// Whether a run, a retry or the first call has joined `job_id` since it had `version`. Each of them changes the catalog
    /// before its first launch, so otherwise all that the homes have returned so far belongs to that version.
    pub(crate) async fn has_later_version(&self, job_id: &str, version: JobVersion) -> Result<bool> {
        Ok(self.get_numbered_job(job_id, version.0).await?.get_version() != version)
    }

    /// Waits until no client is launching programs of `job_id`.
    pub(crate) async fn read_launched_job(&self, job_id: &str) -> Result<LaunchedJob> {
        let job = self.wait_until_launched(job_id).await?;
        let (mut retries, mut interruption, mut unknown_count) = (Vec::new(), None, 0);
        for link in job.retries.iter().rev() {
            let retry = self.wait_until_launched(&link.name).await?;
            let snapshot = self.read_job_snapshot(&retry).await?;
            interruption = interruption.or(self.find_interruption(&retry, &snapshot).await?);
            unknown_count += snapshot.unknown_count;
            retries.push((retry, snapshot));
        }
        let snapshot = self.read_job_snapshot(&job).await?;
        if job.accepts_calls && snapshot.is_abandoned() {
            tracing::warn!("a recovery may have lost calls of job {job_id}, so it counts as interrupted");
        }
        let lost_retries = self.find_lost_retries(&job).await?;
        interruption = self.find_interruption(&job, &snapshot).await?.or(interruption);
        let retry_records = Vec::from_iter(retries.iter().rev().map(|(retry, _)| retry.clone()));
        unknown_count = self.count_abandoned_ids(&job, &retry_records, unknown_count + snapshot.unknown_count).await?;
        let program_count =
            (count_final_results(&snapshot.shards) + snapshot.unknown_count).saturating_sub(unknown_count);
        // The launches of a run that the catalog has lost can equal in number those that a home has lost.
        if (interruption, unknown_count) == (None, 0)
            && snapshot.unknown_count == 0
            && self.may_lack_catalog_entries(&job).await?
            && self.has_lost_launches(&job).await?
        {
            self.refuse_new_deletion(&job).await?;
            interruption = Some(LaunchInterruption::Abandoned);
        }
        let missing = MissingResults { interruption, abandoned_count: unknown_count, may_lack_calls: false };
        let (version, records) = (job.get_version(), retries.into_iter().chain([(job, snapshot)]).collect());
        Ok(LaunchedJob { records, lost_retries, missing, version, program_count })
    }

    /// `job` may be a retry. The caller has established that no client is launching it.
    async fn find_interruption(&self, job: &JobRecord, snapshot: &JobSnapshot) -> Result<Option<LaunchInterruption>> {
        Ok(if snapshot.is_launch_complete {
            None
        } else if self.get_retried_job(job.clone()).await?.is_closed_by_undo() {
            Some(LaunchInterruption::Undone)
        } else if snapshot.is_abandoned() {
            Some(LaunchInterruption::Abandoned)
        } else if job.retried_job.is_some() {
            Some(LaunchInterruption::Retry)
        } else {
            Some(LaunchInterruption::Run)
        })
    }

    /// Does not wait for running programs, nor for the launches of a live client.
    pub async fn find_missing_results(&self, job_id: &str) -> Result<MissingResults> {
        let (job, mut missing) = (refuse_deleted(self.get_job(job_id).await?)?, MissingResults::default());
        let retries = self.get_retries(&job).await?;
        for record in retries.iter().chain([&job]) {
            let snapshot = self.read_job_snapshot(record).await?;
            missing.abandoned_count += snapshot.unknown_count;
            if !snapshot.is_launch_complete
                && snapshot.unknown_count == 0
                && (record.phase != JobPhase::Open || !self.has_live_launcher(record).await?)
            {
                missing.interruption = self.find_interruption(record, &snapshot).await?;
            }
        }
        missing.abandoned_count = self.count_abandoned_ids(&job, &retries, missing.abandoned_count).await?;
        Ok(missing)
    }

    /// Reads the latest result of each id among those that the homes have stored now.
    pub(crate) async fn stream_stored_results(&self, job_id: &str) -> Result<TaskStream<ResultBatch>> {
        let job = refuse_deleted(self.get_job(job_id).await?)?;
        let (lost_retries, mut snapshots) = (self.find_lost_retries(&job).await?, Vec::new());
        for job in self.get_retries(&job).await?.into_iter().rev().chain([job]) {
            let mut snapshot = self.read_job_snapshot(&job).await?;
            for (_, progress) in &mut snapshot.shards {
                progress.launched_count = progress.finished_count();
            }
            snapshots.push((job, snapshot));
        }
        Ok(self.stream_latest_results(snapshots, lost_retries, false))
    }

    /// Takes the retries of a job, newest first, and then the job. `skips_folded` omits the results of the job whose values
    /// are folded.
    pub(crate) fn stream_latest_results(
        &self,
        jobs: Vec<(JobRecord, JobSnapshot)>,
        lost_retries: LostRetries,
        skips_folded: bool,
    ) -> TaskStream<ResultBatch> {
        let (client, (sender, mut latest_batches)) = (self.clone(), self.create_page_stream());
        latest_batches.spawn(async move {
            let (mut replaced_ids, mut may_replace_any_id) = (HashSet::new(), false);
            for (job, snapshot) in jobs {
                let (is_retry, is_abandoned) = (job.retried_job.is_some(), snapshot.is_abandoned());
                let mut batches = if skips_folded && !is_retry {
                    client.prepare_inner_stream().stream_unfolded_results(job.number, snapshot.shards)
                } else {
                    client.prepare_inner_stream().stream_results(job.number, snapshot.shards)
                };
                while let Some(slot) = client.reserve_page(&sender).await
                    && let Some(batch) = batches.next().await?
                {
                    let batch = batch.select_programs(|FinishedProgram { program_id: id, outcome, .. }| {
                        let is_latest =
                            if is_retry { replaced_ids.insert(id.clone()) } else { !replaced_ids.contains(id) };
                        is_latest && !(may_replace_any_id && is_failure(&outcome.status))
                    });
                    if !batch.programs.is_empty() {
                        let batch = lost_retries.replace_failures(job.number, batch)?;
                        slot.send(ResultBatch { job_id: Some(job.name.clone()), ..batch });
                    }
                }
                if is_retry && is_abandoned {
                    let ids = client.read_recorded_ids(&job).await?;
                    // A recovery may have lost the ids, and also launches that have run.
                    may_replace_any_id |= ids.is_empty() && client.may_have_lost_ids(&job).await?;
                    replaced_ids.extend(ids);
                    client.refuse_new_deletion(&job).await?;
                }
            }
            Ok(())
        });
        latest_batches
    }

    /// Waits for `own_batches`, the results of a run of `job`, and sends the latest result of each of their ids instead.
    /// If `job` is a retry, it sends those of all ids of the retried job, and sets `missing`.
    pub(crate) async fn send_latest_results(
        self,
        job: JobRecord,
        mut own_batches: mpsc::Receiver<ResultBatch>,
        output: mpsc::Sender<ResultBatch>,
        missing: Arc<OnceLock<MissingResults>>,
    ) -> Result<()> {
        let mut ids = HashSet::new();
        while let Some(batch) = own_batches.recv().await {
            ids.extend(batch.programs.into_iter().map(|program| program.program_id));
        }
        if ids.is_empty() && job.retried_job.is_none() {
            return Ok(());
        }
        let mut results = self.open_results(job.retried_job.as_ref().unwrap_or(&job.name)).await?;
        if job.retried_job.is_some() {
            let (interruption, abandoned_count) = (results.interruption, results.unknown_count);
            missing.get_or_init(|| MissingResults { interruption, abandoned_count, may_lack_calls: false });
        }
        while let Some(batch) = results.next_batch().await? {
            let batch = batch.select_programs(|program| job.retried_job.is_some() || ids.contains(&program.program_id));
            if output.send(batch).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    /// Waits for the results of the launches that `shards` count. Results of later launches may be among them.
    pub(crate) fn stream_results(
        &self,
        job: JobNumber,
        shards: Vec<(ShardId, JobProgress)>,
    ) -> TaskStream<ResultBatch> {
        let program_count = count_final_results(&shards);
        let unread_count = Arc::new(AtomicU64::new(program_count));
        let client = self.prepare_fan_out(program_count);
        let (sender, mut batches) = TaskStream::with_capacity(self.page_count_max);
        batches.page_gate = self.page_gate.clone();
        let page_permits = Arc::new(Semaphore::new(self.page_count_max.unwrap_or(shards.len())));
        let batch_bytes = if self.page_count_max.is_some() { SMALL_BATCH_BYTES } else { BATCH_BYTES };
        // Each task holds a receiver, so the channel closes when the last one ends.
        let (task_tracker, checks) = (tokio::sync::watch::Sender::new(()), RollbackChecks::new(&client));
        checks.attach_to(&mut batches);
        for (shard, progress) in shards.into_iter().filter(|(_, progress)| progress.get_final_result_count() > 0) {
            let (mut cursor, sender, unread_count) =
                (ResultCursor::new(&client, shard, job), sender.clone(), unread_count.clone());
            let (client, page_permits) = (client.clone(), page_permits.clone());
            checks.add_check(shard, &cursor.rollback_check);
            let task_guard = task_tracker.subscribe();
            batches.spawn(async move {
                let _task_guard = task_guard;
                let mut end_index = progress.get_final_result_count();
                let mut is_end_confirmed = end_index == progress.finished_count();
                while cursor.next_index < end_index || !is_end_confirmed {
                    if cursor.next_index == end_index {
                        (end_index, is_end_confirmed) = (cursor.find_end_index(end_index).await?, true);
                        continue;
                    }
                    cursor.rollback_check.launch_count = end_index;
                    cursor.wait_for_round(unread_count.load(Relaxed)).await;
                    if client.page_gate.is_some() {
                        let Some(slot) = client.reserve_page(&sender).await else { return Ok(()) };
                        unread_count.fetch_sub(cursor.send_batch(slot, end_index, PAGE_BATCH_BYTES).await?, Relaxed);
                        continue;
                    }
                    let _permit = page_permits.acquire().await;
                    let mut page = cursor.read_page(0).await?;
                    page.truncate((end_index - cursor.next_index) as usize);
                    cursor.advance_past(&page);
                    let mut results: VecDeque<_> = page.into_iter().map(|result| (result, None)).collect();
                    unread_count.fetch_sub(results.len() as u64, Relaxed);
                    while !results.is_empty() {
                        let Ok(slot) = sender.reserve().await else { return Ok(()) };
                        slot.send(ResultBatch::unpack_up_to(batch_bytes, &mut results)?);
                    }
                }
                Ok(())
            });
        }
        batches.spawn(async move {
            task_tracker.closed().await;
            checks.verify_receipts().await
        });
        batches
    }

    pub(crate) async fn wait_until_launched(&self, job_id: &str) -> Result<JobRecord> {
        let mut job = refuse_deleted(self.get_job(job_id).await?)?;
        let mut silent_poll_count = 0;
        while (job.program_count.is_none() || job.open_submission_count > 0) && silent_poll_count < SILENT_POLL_COUNT {
            sleep(JOB_POLL_INTERVAL).await;
            let current = refuse_deleted(self.get_job(job_id).await?)?;
            let is_silent = current.launch_heartbeat_count == job.launch_heartbeat_count
                && !self.has_running_launch(&current).await?;
            silent_poll_count = if is_silent { silent_poll_count + 1 } else { 0 };
            job = current;
        }
        Ok(job)
    }
}
