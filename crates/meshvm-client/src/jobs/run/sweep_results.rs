//! Reads the results of a run whose programs the nodes list, and tells them from those of the job's other runs.

use std::collections::{HashSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use futures_util::future::try_join_all;
use meshvm_protocol::{JobRecord, JobRequest, ProgramResult, RequestError, ShardId, ShardRequest, SubmissionKey};
use tokio::sync::{Mutex, mpsc, watch};

use super::launcher::RunState;
use crate::jobs::inputs::hash_program_id;
use crate::jobs::job_control::count_launches;
use crate::jobs::result_cursor::ResultCursor;
use crate::{ClientError, Result, ResultBatch};

const CONCURRENT_BLOCK_COUNT: usize = 16;

pub(crate) struct SweepResults {
    run: Arc<RunState>,
    job: JobRecord,
    key: SubmissionKey,
    id_prefix: String,
    program_count: u64,
    /// Set once the job is known to have other runs, because it takes 16 bytes or more per program. It then is `None` if a
    /// shard has lost some of the ids.
    id_hashes: OnceLock<Option<HashSet<u128>>>,
    /// The reads of the catalog that have begun.
    catalog_read_count: AtomicU64,
    /// The number of the latest of those that has ended.
    last_catalog_read: Mutex<u64>,
    sent_count: watch::Sender<u64>,
}

impl SweepResults {
    /// The submission `key` must have its `program_count` ids.
    pub(crate) fn new(
        run: Arc<RunState>,
        job: JobRecord,
        key: SubmissionKey,
        id_prefix: String,
        program_count: u64,
    ) -> Self {
        Self {
            run,
            job,
            key,
            id_prefix,
            program_count,
            id_hashes: OnceLock::new(),
            catalog_read_count: AtomicU64::default(),
            last_catalog_read: Mutex::default(),
            sent_count: watch::Sender::default(),
        }
    }

    /// Sends the result of each program of the submission to `output`.
    pub(crate) async fn send_results(self, output: mpsc::Sender<ResultBatch>) -> Result<()> {
        let homes = try_join_all(self.run.client.map().data_shards().map(|home| self.send_home_results(home, &output)));
        let mut sent_counts = self.sent_count.subscribe();
        let is_exact = || !matches!(self.id_hashes.get(), Some(None));
        let all_sent = async { sent_counts.wait_for(|&count| count == self.program_count && is_exact()).await.is_ok() };
        tokio::select! {
            biased;
            outcome = homes => outcome.map(drop),
            // The homes also count the programs of other runs, which may take any time.
            _ = all_sent => Ok(()),
        }
    }

    /// Sends the results of `home` up to the last launch of the submission.
    async fn send_home_results(&self, home: ShardId, output: &mpsc::Sender<ResultBatch>) -> Result<()> {
        let &Self { ref run, program_count, .. } = self;
        let (mut cursor, mut acknowledged_counts) =
            (ResultCursor::new(&run.client, home, run.job), run.acknowledged_count.subscribe());
        run.rollback_checks.add_check(home, &cursor.rollback_check);
        let (mut end_index, mut is_end_confirmed) = (None, false);
        loop {
            let reached_index = end_index.filter(|&index| cursor.next_index >= index);
            if reached_index.is_some_and(|index| is_end_confirmed || index == 0) {
                return Ok(());
            }
            cursor.rollback_check.launch_count = end_index.unwrap_or(0);
            // The home of an abandoned job refuses a read past its last result.
            let may_read = !self.job.is_abandoned() || (end_index.is_some() && reached_index.is_none());
            let reading = cursor.read_page(program_count.saturating_sub(run.received_count.load(Relaxed)));
            let launching = async { acknowledged_counts.wait_for(|&count| count == program_count).await.is_ok() };
            let page = tokio::select! {
                biased;
                _ = launching, if end_index.is_none() => {
                    let request = ShardRequest::Jobs(JobRequest::GetJobProgress { job: run.job });
                    end_index = Some(count_launches(&run.client.collect_progress(vec![home], request).await?));
                    continue;
                }
                // This also waits for the programs of other runs, so the reading goes on.
                index = cursor.find_end_index(reached_index.unwrap_or(0)), if reached_index.is_some() => {
                    (end_index, is_end_confirmed) = (Some(index?), true);
                    continue;
                }
                page = reading, if may_read => page?,
            };
            cursor.advance_past(&page);
            let mut results = VecDeque::from_iter(self.select_results(page).await?.map(|result| (result, None)));
            let result_count = results.len() as u64;
            if run.received_count.fetch_add(result_count, Relaxed) + result_count > program_count {
                return Err(ClientError::InvalidArgument(format!(
                    "a shard has lost the ids of this run, so its results cannot be told from those of the job's other \
                     runs; `meshvm job results {}` writes those of all runs",
                    self.job.name
                )));
            }
            while !results.is_empty() {
                let Ok(slot) = output.reserve().await else { return Ok(()) };
                slot.send(ResultBatch::unpack_from(&mut results)?);
            }
            self.sent_count.send_modify(|count| *count += result_count);
        }
    }

    async fn select_results(&self, mut page: Vec<ProgramResult>) -> Result<impl Iterator<Item = ProgramResult>> {
        page.retain(|result| result.program_id.starts_with(&self.id_prefix));
        if !page.is_empty() {
            self.detect_other_runs().await?;
        }
        let id_hashes = self.id_hashes.get().and_then(Option::as_ref);
        let is_selected = move |result: &ProgramResult| {
            id_hashes.is_none_or(|hashes| hashes.contains(&hash_program_id(&result.program_id)))
        };
        Ok(page.into_iter().filter(is_selected))
    }

    /// Sets `id_hashes` if a page that was read before this call may have a result of another run. The catalog has a run
    /// before its first launch. Concurrent callers share one read of the catalog.
    async fn detect_other_runs(&self) -> Result<()> {
        let earlier_count = self.catalog_read_count.load(Relaxed);
        let mut last_read = self.last_catalog_read.lock().await;
        if self.id_hashes.get().is_none() && *last_read <= earlier_count {
            let read_number = self.catalog_read_count.fetch_add(1, Relaxed) + 1;
            let job = self.run.client.get_numbered_job(&self.job.name, self.job.number).await?;
            // A recovery may have lost the record of another run.
            if job.has_other_launches() || job.is_abandoned() {
                let id_hashes = self.read_id_hashes().await?;
                self.id_hashes.get_or_init(|| id_hashes);
            }
            *last_read = read_number;
        }
        Ok(())
    }

    async fn read_id_hashes(&self) -> Result<Option<HashSet<u128>>> {
        let (client, job, mut id_hashes) = (&self.run.client, &self.job, HashSet::new());
        let submission = client.find_submission(&job.name, self.key).await?;
        let submission = submission.ok_or_else(|| RequestError::JobLost(job.name.clone()))?;
        for addresses in submission.list_blocks().chunks(CONCURRENT_BLOCK_COUNT) {
            let reads = addresses.iter().map(|&address| client.read_id_block((&job.name, job.number), address));
            for block in try_join_all(reads).await? {
                let Some(ids) = block else { return Ok(None) };
                id_hashes.extend(ids.iter().map(|id| hash_program_id(id)));
            }
        }
        Ok(Some(id_hashes))
    }
}
