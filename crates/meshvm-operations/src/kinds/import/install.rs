//! The second phase of an import: a task reads the runs of one shard from all nodes, sorts them, and installs the result.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use meshvm_client::IMPORT_BATCH_LENGTH_MAX;
use meshvm_protocol::{
    BATCH_BYTES, NodeId, OperationResponse, Record, Request, RequestError, Response, RunPage, RunPageId, ShardId,
    TaskRequest, TaskStatus, decode_record_key,
};
use meshvm_sorted_files::MemoryRunWriter;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::sorter::{SortedEntries, Sorter};
use crate::blocking::run_blocking;
use crate::context::RETRY_DELAY;
use crate::error::{Error, Result};
use crate::scratch::unpack_block;
use crate::task::{Task, TaskContext};

/// The number of splits whose first pages are requested ahead.
const READ_AHEAD_COUNT: usize = 16;
/// A node that gives no page for this long has lost its split. The import then parses that again.
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Files get filters if they have less than this part of their shard's records, since they then stay a delta.
const DELTA_DIVISOR: u64 = 4;

/// A node that has staged a split, and the id that it has there.
pub(super) type SplitCopy = (NodeId, u64);

#[derive(Serialize, Deserialize)]
pub(crate) struct InstallShard {
    pub(super) shard: ShardId,
    pub(super) is_merge: bool,
    /// For each split, its copies, the latest first.
    pub(super) splits: Arc<Vec<Vec<SplitCopy>>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ShardOutcome {
    Installed {
        /// The length of the installation's sequence.
        record_count: u64,
        replaced_row_count: u64,
    },
    /// The task's node cannot read these splits, and has installed nothing.
    MissingSplits(NodeId, Vec<u32>),
}

impl Task for InstallShard {
    const NAME: &str = "install-shard";
    const MEMORY_BYTES: usize = 32 << 20;
    type Output = ShardOutcome;

    async fn run(self, context: &TaskContext) -> Result<ShardOutcome> {
        let sorter = match self.collect_runs(context).await? {
            Ok(sorter) => sorter,
            Err(split_index) => return Ok(self.list_missing_splits(split_index, context)),
        };
        let (row_count, sizes) = (sorter.entry_count, context.import_sizes);
        if row_count == 0 {
            return Ok(ShardOutcome::Installed { record_count: 0, replaced_row_count: 0 });
        }
        let mut installation = context.client.open_installation(self.shard, context.operation.nonce).await?;
        let is_delta = row_count < installation.get_status().stored_record_count / DELTA_DIVISOR;
        let has_files = !self.is_merge && sorter.byte_count >= sizes.installed_bytes_min;
        let mut parts = PartBuilder {
            entries: run_blocking(move || sorter.finish()).await?,
            writer: has_files.then(|| MemoryRunWriter::new(sizes.get_file_options(), is_delta)),
            keeps_duplicates: self.is_merge,
            row_count: 0,
            record_count: 0,
        };
        loop {
            let (part, earlier_row_count);
            earlier_row_count = parts.row_count;
            (part, parts) = run_blocking(move || Ok((parts.build_part()?, parts))).await?;
            match part {
                Some(Part::File(bytes)) => installation.install_file(bytes).await?,
                Some(Part::Records(records)) => installation.install_records(records, self.is_merge).await?,
                None => {
                    let record_count = parts.record_count;
                    return Ok(ShardOutcome::Installed { record_count, replaced_row_count: row_count - record_count });
                }
            }
            context.add_progress(parts.row_count - earlier_row_count, 0);
        }
    }
}

impl InstallShard {
    /// The inner error is the index of a split that cannot be read.
    async fn collect_runs(&self, context: &TaskContext) -> Result<Result<Sorter, usize>> {
        let mut sorter = Sorter::new(context.scratch_directory.clone(), context.import_sizes);
        // The tasks start at different splits, so that they do not all read from one node.
        let (split_count, shard_count) = (self.splits.len(), context.client.map().data_shard_count() as usize);
        let indexes =
            (0..split_count).map(|index| (index + self.shard.0 as usize * split_count / shard_count) % split_count);
        let first_pages = stream::iter(indexes).map(async |index| (index, self.read_first_page(index, context).await));
        let mut first_pages = std::pin::pin!(first_pages.buffered(READ_AHEAD_COUNT));
        while let Some((index, first_page)) = first_pages.next().await {
            let Some((copy, mut page)) = first_page else { return Ok(Err(index)) };
            let mut next_block = 0;
            loop {
                let RunPage { blocks, has_more } = page;
                next_block += blocks.len() as u32;
                sorter = run_blocking(move || {
                    blocks.iter().try_for_each(|block| sorter.push_block(&unpack_block(block)?)).map(|()| sorter)
                })
                .await?;
                if !has_more {
                    break;
                }
                let Some(next_page) = self.read_page(copy, next_block, context).await else { return Ok(Err(index)) };
                page = next_page;
            }
        }
        Ok(Ok(sorter))
    }

    async fn read_first_page(&self, split_index: usize, context: &TaskContext) -> Option<(SplitCopy, RunPage)> {
        let mut copies = self.splits[split_index].clone();
        copies.sort_by_key(|(node, _)| *node != context.node.id);
        for copy in copies {
            if let Some(page) = self.read_page(copy, 0, context).await {
                return Some((copy, page));
            }
        }
        None
    }

    async fn read_page(
        &self,
        (node, staged_id): SplitCopy,
        first_block: u32,
        context: &TaskContext,
    ) -> Option<RunPage> {
        let id = RunPageId { staged_id, shard: self.shard, first_block, bytes_max: context.import_sizes.page_bytes };
        if node == context.node.id {
            return context.staging.read_page(id).await;
        }
        // Otherwise each task of this node would wait for the same timeouts.
        let timeout_times = &context.staging.timeout_times;
        if timeout_times.borrow().get(&node).is_some_and(|time| time.elapsed() < PAGE_TIMEOUT) {
            return None;
        }
        let request = Request::Task(TaskRequest::ReadRun(context.get_generation_id(), id));
        // A first failure may be that of an idle connection, or the node may have joined after the client's last map.
        let (mut may_fail, deadline) = (true, Instant::now() + PAGE_TIMEOUT);
        loop {
            match context.client.call_member(node, &request, PAGE_TIMEOUT).await {
                Ok(Response::Operations(OperationResponse::TaskStatus(TaskStatus::Run(page)))) => return Some(page),
                Ok(Response::Error(RequestError::Busy { .. })) if Instant::now() < deadline => {
                    sleep(RETRY_DELAY / 8).await
                }
                Err(_) if std::mem::take(&mut may_fail) => drop(context.client.fetch_map().await),
                _ => {
                    let now = Instant::now();
                    timeout_times.borrow_mut().extend((now >= deadline).then_some((node, now)));
                    return None;
                }
            }
        }
    }

    /// A node that has lost one split has probably lost all.
    fn list_missing_splits(&self, split_index: usize, context: &TaskContext) -> ShardOutcome {
        let list_nodes = |copies: &[SplitCopy]| Vec::from_iter(copies.iter().map(|(node, _)| *node));
        let failed_nodes = list_nodes(&self.splits[split_index]);
        let splits = (0..).zip(self.splits.iter()).filter(|(_, copies)| list_nodes(copies) == failed_nodes);
        ShardOutcome::MissingSplits(context.node.id, splits.map(|(index, _)| index).collect())
    }
}

enum Part {
    File(Bytes),
    Records(Vec<Record>),
}

/// Divides the sorted rows into the parts of an installation.
struct PartBuilder {
    entries: SortedEntries,
    /// Without it, the parts have records.
    writer: Option<MemoryRunWriter>,
    keeps_duplicates: bool,
    /// Those that have left `entries`, without and with the replaced ones.
    record_count: u64,
    row_count: u64,
}

impl PartBuilder {
    /// Takes the next record, and returns whether there is one.
    fn read_record(&mut self, key: &mut Vec<u8>, value: &mut Vec<u8>) -> Result<bool> {
        let Some(entry) = self.entries.peek_entry() else { return Ok(false) };
        entry.key.clone_into(key);
        while let Some(entry) = self.entries.peek_entry().filter(|entry| entry.key == &key[..]) {
            entry.value.clone_into(value);
            self.entries.skip_entry()?;
            self.row_count += 1;
            if self.keeps_duplicates {
                break;
            }
        }
        self.record_count += 1;
        Ok(true)
    }

    fn build_part(&mut self) -> Result<Option<Part>> {
        let (mut key, mut value, mut records, mut byte_count) = (Vec::new(), Vec::new(), Vec::new(), 0);
        while byte_count < BATCH_BYTES
            && records.len() < IMPORT_BATCH_LENGTH_MAX
            && self.read_record(&mut key, &mut value)?
        {
            if let Some(writer) = &mut self.writer {
                let Some(file) = writer.push(&key, &value)? else { continue };
                return Ok(Some(Part::File(file.into())));
            }
            byte_count += key.len() + value.len();
            let (partition, key) =
                decode_record_key(&key).ok_or_else(|| Error::permanent("a staged key is invalid"))?;
            records.push(Record {
                partition: partition.into(),
                key: key.into(),
                value: Bytes::copy_from_slice(&value),
            });
        }
        Ok(match self.writer.take() {
            Some(writer) => writer.finish()?.map(|file| Part::File(file.into())),
            None => (!records.is_empty()).then_some(Part::Records(records)),
        })
    }
}
