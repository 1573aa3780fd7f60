//! Large imports. They sort their rows in temporary files, and send them as record files, which the replicas neither sort
//! nor compress (docs/architecture/imports.md).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    BATCH_BYTES, IMPORTED_FILE_RECORD_COUNT_MAX, Record, RecordRequest, RecordResponse, Response, ShardId,
    ShardRequest, decode_record_key,
};
use meshvm_sorted_files::{MemoryRunWriter, Options};

use super::session::{ImportSession, SortedPart};
use crate::connection::batching::{BatchReceiver, Group, IMPORT_BATCH_LENGTH_MAX, ShardQueues};
use crate::connection::window::Window;
use crate::connection::{Client, SortedImportSizes};
use crate::records::installation::{convert_file_error, is_delta};
use crate::records::sorting::entries::{Entry, append_entry};
use crate::records::sorting::sorter::{SortedEntries, Sorter};
use crate::task_stream::run_blocking;
use crate::{ClientError, Result};

/// Each sorts and compresses the rows of some shards, on one thread at a time.
const SORTER_COUNT: u32 = 4;
const QUERY_CONCURRENCY: usize = 64;
/// The sorters need up to twice the bytes of incompressible rows.
const FREE_SPACE_DIVISOR: u64 = 3;
/// The key of a sorted entry starts with its shard.
const SHARD_BYTES: usize = size_of::<u32>();

/// Divides an import into runs, each of which is read completely and then stored.
#[derive(Clone)]
pub(super) struct SortedRuns {
    client: Client,
    session: ImportSession,
    window: Arc<Window>,
    run_bytes_max: u64,
    /// A queue also ends when a failed import drops it.
    is_run_complete: Arc<AtomicBool>,
    /// A sorter could not write a temporary file. All sorters then keep the rest of the run in memory.
    has_write_failed: Arc<AtomicBool>,
}

/// Returns the size of the runs, or `None` if an import of `input_bytes` is too small or has too little temporary space.
pub(super) fn choose_run_bytes(client: &Client, input_bytes: u64) -> Option<u64> {
    let SortedImportSizes { input_bytes_min, file_bytes_min, run_bytes_max, .. } = client.options().sorted_import;
    let input_bytes_min = input_bytes_min.max(2 * file_bytes_min as u64 * u64::from(client.map().data_shard_count()));
    if input_bytes < input_bytes_min {
        return None;
    }
    let space = rustix::fs::fstatvfs(client.options().scratch_directory.create_file().ok()?).ok()?;
    let free_bytes = space.f_bavail.saturating_mul(space.f_frsize) / FREE_SPACE_DIVISOR;
    (free_bytes >= input_bytes_min).then_some(free_bytes.min(run_bytes_max))
}

/// Returns the key under which `ShardQueues` has the sorter of `shard`.
pub(super) fn select_sorter(shard: ShardId) -> ShardId {
    ShardId(shard.0 % SORTER_COUNT)
}

impl SortedRuns {
    pub(super) fn new(client: &Client, session: &ImportSession, window: &Arc<Window>, run_bytes_max: u64) -> Self {
        let (client, session, window) = (client.clone(), session.clone(), window.clone());
        Self {
            client,
            session,
            window,
            run_bytes_max,
            is_run_complete: Arc::default(),
            has_write_failed: Arc::default(),
        }
    }

    pub(super) fn is_run_full(&self, run_bytes: u64) -> bool {
        run_bytes >= self.run_bytes_max || self.has_write_failed()
    }

    /// If so, the rows after the current run must be sent as batches.
    pub(super) fn has_write_failed(&self) -> bool {
        self.has_write_failed.load(SeqCst)
    }

    /// Stores the rows of `queues`. If those are dropped or finished without this call, none is stored.
    pub(super) async fn store_run<F, Task>(&self, queues: ShardQueues<Record, F>) -> Result<()>
    where
        F: FnMut(ShardId, BatchReceiver<Record>) -> Task,
        Task: Future<Output = Result<()>> + Send + 'static,
    {
        self.is_run_complete.store(true, SeqCst);
        queues.finish().await?;
        self.is_run_complete.store(false, SeqCst);
        Ok(())
    }

    /// Sorts the rows of `queue`, and stores them after its end.
    pub(super) async fn sort_and_store(self, mut queue: BatchReceiver<Record>) -> Result<()> {
        let sizes = self.client.options().sorted_import;
        let mut sorter = Sorter::new(self.client.options().scratch_directory.clone(), sizes.sort_buffer_bytes);
        let mut row_counts = BTreeMap::<ShardId, u64>::new();
        while let Some(batch) = queue.receive_batch().await {
            let (layout, has_write_failed, records) = (self.session.layout, self.has_write_failed.clone(), batch.items);
            (sorter, row_counts) = run_blocking(move || {
                let mut block = Vec::new();
                for Record { partition, key, value } in records {
                    let shard = layout.locate_partition(&partition);
                    *row_counts.entry(shard).or_default() += 1;
                    append_entry(&shard.0.to_be_bytes(), &partition, &key, &value, 0, &mut block);
                }
                if !has_write_failed.load(SeqCst)
                    && let Err(error) = sorter.reserve_bytes(block.len())
                    && !has_write_failed.swap(true, SeqCst)
                {
                    tracing::warn!("{}; the import goes on without sorting", ClientError::from(error));
                }
                sorter.append_block(&block);
                Ok((sorter, row_counts))
            })
            .await?;
        }
        if !self.is_run_complete.load(SeqCst) {
            return Ok(());
        }
        let mut entries = run_blocking(move || Ok(sorter.finish_without_writes()?)).await?;
        let choose_form = |(shard, row_count)| {
            let client = self.client.clone();
            async move { Ok::<_, ClientError>((shard, is_delta(row_count, client.estimate_record_count(shard).await?))) }
        };
        let shards: Vec<_> =
            stream::iter(row_counts).map(choose_form).buffered(QUERY_CONCURRENCY).try_collect().await?;
        let mut queues = ShardQueues::new(&self.window, |shard, queue| self.session.clone().import_parts(shard, queue));
        for (shard, is_delta) in shards {
            while peek_entry(&entries, shard).is_some() {
                let group;
                (group, entries) =
                    run_blocking(move || Ok((build_part(&mut entries, shard, is_delta, sizes)?, entries))).await?;
                queues.push_group(group).await?;
            }
        }
        queues.finish().await
    }
}

impl Client {
    async fn estimate_record_count(&self, shard: ShardId) -> Result<u64> {
        match self.send_request(shard, ShardRequest::Records(RecordRequest::EstimateRecordCount)).await? {
            Response::Records(RecordResponse::RecordCount(count)) => Ok(count),
            _ => Err(ClientError::unexpected_response("a record count")),
        }
    }
}

fn peek_entry(entries: &SortedEntries, shard: ShardId) -> Option<Entry<'_>> {
    entries.peek_entry().filter(|entry| entry.key.starts_with(&shard.0.to_be_bytes()))
}

/// Takes the next records of `shard`, each with the value of its last row.
fn build_part(
    entries: &mut SortedEntries,
    shard: ShardId,
    is_delta: bool,
    sizes: SortedImportSizes,
) -> Result<Group<SortedPart>> {
    let (mut batches, mut row_count) = (Vec::<Vec<u8>>::new(), 0);
    let (mut byte_count, mut record_count, mut batch_length, mut last_entry) = (0, 0, 0, Vec::new());
    while let Some(entry) = peek_entry(entries, shard)
        && record_count < IMPORTED_FILE_RECORD_COUNT_MAX
        && (record_count == 0 || byte_count + entry.bytes.len() <= sizes.part_bytes)
    {
        entry.bytes.clone_into(&mut last_entry);
        while let Some(entry) = entries.peek_entry().filter(|entry| entry.key == Entry::decode(&last_entry).key) {
            entry.bytes.clone_into(&mut last_entry);
            entries.skip_entry()?;
            row_count += 1;
        }
        let batch_bytes_max = BATCH_BYTES.min(sizes.part_bytes / 2);
        if batches.last().is_none_or(|batch| batch.len() >= batch_bytes_max || batch_length == IMPORT_BATCH_LENGTH_MAX)
        {
            batches.push(Vec::new());
            batch_length = 0;
        }
        batches.last_mut().expect("a batch is open").extend_from_slice(&last_entry);
        (byte_count, record_count, batch_length) = (byte_count + last_entry.len(), record_count + 1, batch_length + 1);
    }
    let file = (byte_count >= sizes.file_bytes_min).then(|| build_file(&batches, is_delta)).transpose()?;
    let batches = Box::new(batches.into_iter().map(|batch| Entry::iter_block(&batch).map(decode_record).collect()));
    let part = SortedPart { file, batches, row_count, replaced_row_count: row_count - record_count as u64 };
    Ok(Group { shard, items: vec![part], byte_count })
}

fn build_file(batches: &[Vec<u8>], is_delta: bool) -> Result<Bytes> {
    // No part has this size, so each is one file.
    let mut writer = MemoryRunWriter::new(Options { file_bytes: 1 << 30, ..Options::default() }, is_delta);
    for entry in batches.iter().flat_map(|batch| Entry::iter_block(batch)) {
        writer.push(&entry.key[SHARD_BYTES..], entry.value).map_err(convert_file_error)?;
    }
    Ok(writer.finish().map_err(convert_file_error)?.expect("a part has a record").into())
}

fn decode_record(entry: Entry<'_>) -> Record {
    let (partition, key) = decode_record_key(&entry.key[SHARD_BYTES..]).expect("`append_entry` has encoded the key");
    Record { partition: partition.to_owned(), key: key.to_owned(), value: Bytes::copy_from_slice(entry.value) }
}
