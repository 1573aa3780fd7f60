//! Loading records from a file.

mod duplicates;
mod pending_block;
mod quota;
mod session;
mod sorted_runs;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::Either;
use meshvm_formats::{ChunkStream, Conversion, FileOptions, RowShape, Source, SourceList, THREAD_COUNT_MAX};
use meshvm_protocol::{BackupId, KEY_BYTES_MAX, PARTITION_BYTES_MAX, RECORD_BYTES_MAX, Record, ShardId, WriterEpoch};
use serde::Serialize;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use self::duplicates::{DuplicateCounter, hash_name};
use self::pending_block::PendingBlock;
pub use self::quota::ImportQuota;
use self::session::{FenceGuard, ImportSession};
use self::sorted_runs::{SortedRuns, choose_run_bytes, select_sorter};
use crate::connection::batching::{Group, ShardQueues, group_by_shard};
use crate::connection::window::Window;
use crate::{Client, ClientError, Result};

/// How long an import that is asked to stop may take to store the rows that it has read.
const STOP_TIMEOUT: Duration = Duration::from_secs(4);
const CHECKPOINT_RECORDS_PER_NODE: u64 = 5000;
pub const RECORD_SHAPE: RowShape<2> = RowShape {
    names: [("partition", PARTITION_BYTES_MAX), ("key", KEY_BYTES_MAX)],
    payload: ("value", RECORD_BYTES_MAX),
    payload_repeats_names: false,
    requires_object: false,
    needs_payload: true,
};

/// Asks whether the sender of an import's rows is still alive. Dropping it ends the import.
pub type SourceCheck = oneshot::Sender<()>;

/// Observes and stops a running import.
#[derive(Clone, Default)]
pub struct ImportProgress {
    record_count: Arc<AtomicU64>,
    /// The rows of a sorted import that are read.
    sorted_row_count: Arc<AtomicU64>,
    stop_signal: watch::Sender<bool>,
    source_checks: Option<mpsc::UnboundedSender<SourceCheck>>,
    quota: Option<Arc<ImportQuota>>,
}

impl ImportProgress {
    /// For an import on behalf of another process. Each batch first waits for the answer to a check.
    pub fn with_source_checks(source_checks: mpsc::UnboundedSender<SourceCheck>) -> Self {
        Self { source_checks: Some(source_checks), ..Self::default() }
    }

    /// Makes the import share its memory with the others that have `quota`.
    pub fn with_quota(self, quota: Arc<ImportQuota>) -> Self {
        Self { quota: Some(quota), ..self }
    }

    async fn check_source(&self) -> Result<()> {
        let Some(source_checks) = &self.source_checks else { return Ok(()) };
        let (check, answer) = oneshot::channel();
        let _ = source_checks.send(check);
        answer.await.map_err(|_| ClientError::ImportInterrupted)
    }

    /// The rows that are durably stored.
    pub fn record_count(&self) -> u64 {
        self.record_count.load(Relaxed)
    }

    /// The rows of a sorted import that are read and not stored yet.
    pub fn count_sorted_rows(&self) -> u64 {
        self.sorted_row_count.load(Relaxed).saturating_sub(self.record_count())
    }

    /// Makes the import store the rows that it has read, and then return an error. A sorted import drops them instead,
    /// unless it has begun to store them.
    pub fn request_stop(&self) {
        self.stop_signal.send_replace(true);
    }

    async fn wait_for_stop_timeout(&self) {
        let _ = self.stop_signal.subscribe().wait_for(|&is_stopped| is_stopped).await;
        loop {
            let record_count = self.record_count();
            tokio::time::sleep(STOP_TIMEOUT).await;
            // The rows of a sorted run are not stored in the order of their lines, so it goes on while it makes progress.
            if self.count_sorted_rows() == 0 || self.record_count() == record_count {
                return;
            }
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct ImportSummary {
    /// The rows that were stored.
    pub record_count: u64,
    /// The rows among them that have the partition and key of an earlier row. A merge replaces none.
    pub replaced_row_count: u64,
    /// False if the import had too many keys to compare them all, so that `replaced_row_count` is a lower bound.
    pub is_replaced_row_count_exact: bool,
    pub elapsed_seconds: f64,
    /// About the files and the types of their columns.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

/// The records of a chunk, and the line index and `hash_name` of each.
type RecordChunk = (Vec<Group<Record>>, Vec<(u64, u64)>);

impl Client {
    /// Stores the records of `sources` in one pass, and those of a slow stream as they arrive. Of rows with the same
    /// partition and key, the last one wins.
    ///
    /// An invalid row ends the import with `PartialImport`, once every row before it is stored. A failure of the
    /// cluster ends it with `ImportFailed`. No row is written after an error, except on its `unfenced_shards`.
    pub async fn import_records(
        &self,
        sources: impl Into<SourceList>,
        options: &FileOptions,
        progress: &ImportProgress,
    ) -> Result<ImportSummary> {
        self.import_source(sources.into(), options, progress, None, &BTreeSet::new()).await
    }

    /// With `restored_backup`, the shards refuse the import once that backup is loaded. The rows of `skipped_shards`
    /// are dropped, unless `progress` has a quota.
    pub(crate) async fn import_source(
        &self,
        sources: SourceList,
        options: &FileOptions,
        progress: &ImportProgress,
        restored_backup: Option<BackupId>,
        skipped_shards: &BTreeSet<ShardId>,
    ) -> Result<ImportSummary> {
        let started_at = Instant::now();
        let token = options.writer_epoch.clone().map(|(writer, epoch)| WriterEpoch { writer, epoch });
        let guard = FenceGuard(ImportSession::new(self.clone(), progress.clone(), restored_backup, token));
        let hash_quota = progress.quota.as_ref().map(|quota| quota.hashes.clone());
        let mut duplicates = DuplicateCounter::new(self.options().unacknowledged_bytes_max as usize, hash_quota);
        let outcome = tokio::select! {
            biased;
            outcome = self.store_rows(sources, options, progress, &guard.0, skipped_shards, &mut duplicates) => outcome,
            () = progress.wait_for_stop_timeout() => Err(ClientError::ImportInterrupted),
        };
        let (record_count, warnings) = match outcome {
            Ok(read_outcome) => read_outcome?,
            Err(cause) => return Err(guard.0.fence_batches(cause).await),
        };
        let DuplicateCounter { duplicate_count, first_position, is_exact, .. } = duplicates;
        if let Some(position) = first_position {
            tracing::warn!(
                "{record_count} rows gave {}{} records: {duplicate_count} replaced an earlier row with the same \
                 partition and key, first on {position}",
                if is_exact { "" } else { "at most " },
                record_count - duplicate_count,
            );
        }
        self.checkpoint_large_import(record_count).await;
        Ok(ImportSummary {
            record_count,
            replaced_row_count: duplicate_count,
            is_replaced_row_count_exact: is_exact,
            elapsed_seconds: started_at.elapsed().as_secs_f64(),
            warnings,
        })
    }

    /// Otherwise the next job would begin with full memtables, and pay for the import's checkpoint.
    pub async fn checkpoint_large_import(&self, record_count: u64) {
        if record_count >= CHECKPOINT_RECORDS_PER_NODE * self.map().members.len() as u64 {
            self.request_checkpoints().await;
        }
    }

    /// The outer error is the cluster's, and leaves batches in flight. The inner result is the row count and the
    /// warnings, or the error of `sources`.
    async fn store_rows(
        &self,
        sources: SourceList,
        options: &FileOptions,
        progress: &ImportProgress,
        session: &ImportSession,
        skipped_shards: &BTreeSet<ShardId>,
        duplicates: &mut DuplicateCounter,
    ) -> Result<Result<(u64, Vec<String>)>> {
        session.fence_writer().await?;
        let bytes_max = self.options().unacknowledged_bytes_max as usize;
        let create_window = || Window::new(self.map().members.len(), self.map().count_hosts(), bytes_max);
        let window =
            progress.quota.as_ref().map_or_else(create_window, |quota| quota.window.get_or_init(create_window).clone());
        let may_sort = !options.is_merge && progress.quota.is_none() && progress.source_checks.is_none();
        let run_bytes_max = may_sort.then(|| choose_run_bytes(self, sources.measure_files().unwrap_or(0))).flatten();
        let mut runs = run_bytes_max.map(|run_bytes_max| SortedRuns::new(self, session, &window, run_bytes_max));
        let create_queues = |runs: Option<SortedRuns>| {
            ShardQueues::new(&window, move |shard, queue| match &runs {
                Some(runs) => Either::Left(runs.clone().sort_and_store(queue)),
                None => Either::Right(session.clone().import_shard(shard, queue, options.is_merge)),
            })
        };
        let (mut queues, mut run_bytes, mut run_start_count) = (create_queues(runs.clone()), 0, 0);
        let (mut record_count, mut outcome, has_several_sources) = (0, Ok(()), sources.has_several_sources());
        let mut sources = sources.read_ahead(|source| self.parse_records(source, options, progress));
        for source_index in 0.. {
            let (file_name, (mut chunks, is_feed)) = tokio::select! {
                biased;
                error = queues.wait_for_failure() => return Err(error),
                parsed = sources.next() => match parsed {
                    Ok(Some(parsed)) => parsed,
                    Err(error) if source_index == 0 => return Ok(Err(error.into())),
                    end => {
                        outcome = end.map(drop).map_err(ClientError::from);
                        break;
                    }
                },
            };
            let file_name = has_several_sources.then_some(file_name);
            outcome = loop {
                let chunk = tokio::select! {
                    biased;
                    chunk = chunks.next() => chunk,
                    error = queues.wait_for_failure() => return Err(error),
                };
                let chunk = match chunk {
                    Ok(Some(_)) if !is_feed && *progress.stop_signal.borrow() => {
                        break Err(ClientError::ImportInterrupted);
                    }
                    Ok(Some(chunk)) => chunk,
                    outcome => break outcome.map(drop).map_err(ClientError::from),
                };
                let (groups, name_hashes) = chunk.output;
                if let Some((permit, quota)) = chunk.permit.zip(progress.quota.clone()) {
                    PendingBlock::new(groups, permit, quota).push_groups(&mut queues).await?;
                } else {
                    for group in groups.into_iter().filter(|group| !skipped_shards.contains(&group.shard)) {
                        let shard = if runs.is_some() { select_sorter(group.shard) } else { group.shard };
                        run_bytes += group.byte_count as u64;
                        queues.push_group(Group { shard, ..group }).await?;
                    }
                }
                record_count += name_hashes.len() as u64;
                for (line_index, name_hash) in name_hashes.into_iter().filter(|_| !options.is_merge) {
                    duplicates.add_row(name_hash, chunk.first_line_number + line_index, file_name.as_deref());
                }
                if let Some(current_runs) = &runs {
                    progress.sorted_row_count.store(record_count, Relaxed);
                    if current_runs.is_run_full(run_bytes) {
                        current_runs.store_run(queues).await?;
                        runs.take_if(|runs| runs.has_write_failed());
                        (queues, run_bytes, run_start_count) = (create_queues(runs.clone()), 0, record_count);
                    }
                }
            };
            if outcome.is_err() {
                break;
            }
        }
        match &runs {
            Some(_) if matches!(outcome, Err(ClientError::ImportInterrupted)) => record_count = run_start_count,
            Some(runs) => runs.store_run(queues).await?,
            None => queues.finish().await?,
        }
        Ok(outcome
            .map(|()| (record_count, sources.list_warnings()))
            .map_err(|cause| ClientError::PartialImport { record_count, cause: Box::new(cause) }))
    }

    /// Also returns whether `source` is a feed, which cannot be read again, and so stops itself after the rows that it
    /// has consumed.
    fn parse_records(
        &self,
        mut source: Source,
        options: &FileOptions,
        progress: &ImportProgress,
    ) -> Conversion<(ChunkStream<RecordChunk>, bool)> {
        let (client, quota) = (self.clone(), progress.quota.as_deref());
        let is_feed = source.enable_feed(progress.stop_signal.subscribe());
        if let Some(quota) = quota {
            source = source.with_quota(quota.reads.clone());
        }
        // A permit goes to the next chunk that is parsed.
        let thread_count_max = if quota.is_some() { 1 } else { THREAD_COUNT_MAX };
        let shape = RowShape { requires_object: options.is_merge, ..RECORD_SHAPE };
        source.start_conversion(options, RECORD_SHAPE, move |lines| {
            let chunks = lines.parse_rows(
                shape,
                thread_count_max,
                move |[partition, key], value| {
                    let byte_count = size_of::<Record>() + partition.len() + key.len() + value.len();
                    let shard = client.map().locate_partition(&partition);
                    (shard, byte_count, Record { partition, key, value: Bytes::copy_from_slice(value) })
                },
                |rows| {
                    let name_hashes = rows
                        .iter()
                        .map(|(index, (.., record))| (*index, hash_name(&record.partition, &record.key)))
                        .collect();
                    (group_by_shard(rows.into_iter().map(|(_, row)| row).collect()), name_hashes)
                },
            );
            (chunks, is_feed)
        })
    }
}
