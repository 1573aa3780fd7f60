//! Reads the staged rows of one shard from all nodes.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use meshvm_client::{Sorter, unpack_block};
use meshvm_protocol::{
    NodeId, OperationResponse, Request, RequestError, Response, RunPage, RunPageId, ShardId, TaskRequest, TaskStatus,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::blocking::run_blocking;
use crate::context::RETRY_DELAY;
use crate::error::Result;
use crate::task::TaskContext;

/// The number of splits whose first pages are requested ahead.
const READ_AHEAD_COUNT: usize = 16;
/// A node that gives no page for this long has lost its split. The operation then parses that again.
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);

/// A node that has staged a split, and the id that it has there.
pub(super) type SplitCopy = (NodeId, u64);

#[derive(Serialize, Deserialize)]
pub(crate) struct ShardRows {
    pub shard: ShardId,
    /// For each split, its copies, the latest first.
    pub(super) splits: Arc<Vec<Vec<SplitCopy>>>,
}

/// The task on this node cannot read the splits with these indexes, and has had no effect.
#[derive(Serialize, Deserialize)]
pub(crate) struct MissingSplits(pub(super) NodeId, pub(super) Vec<u32>);

impl ShardRows {
    /// What a task needs to sort them.
    pub(crate) const MEMORY_BYTES: usize = 32 << 20;

    pub(crate) async fn collect_runs(&self, context: &TaskContext) -> Result<Result<Sorter, MissingSplits>> {
        let mut sorter = Sorter::new(context.scratch_directory.clone(), context.import_sizes.sort_buffer_bytes);
        // The tasks start at different splits, so that they do not all read from one node.
        let (split_count, shard_count) = (self.splits.len(), context.client.map().data_shard_count() as usize);
        let indexes =
            (0..split_count).map(|index| (index + self.shard.0 as usize * split_count / shard_count) % split_count);
        let first_pages = stream::iter(indexes).map(async |index| (index, self.read_first_page(index, context).await));
        let mut first_pages = std::pin::pin!(first_pages.buffered(READ_AHEAD_COUNT));
        while let Some((index, first_page)) = first_pages.next().await {
            let Some((copy, mut page)) = first_page else { return Ok(Err(self.list_missing_splits(index, context))) };
            let mut next_block = 0;
            loop {
                let RunPage { blocks, has_more } = page;
                next_block += blocks.len() as u32;
                sorter = run_blocking(move || {
                    blocks.iter().try_for_each(|block| sorter.push_block(&unpack_block(block)?))?;
                    Ok(sorter)
                })
                .await?;
                if !has_more {
                    break;
                }
                let Some(next_page) = self.read_page(copy, next_block, context).await else {
                    return Ok(Err(self.list_missing_splits(index, context)));
                };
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
        let (client, deadline) = (&context.client, Instant::now() + PAGE_TIMEOUT);
        let call_node = async || client.call_member(node, &request, PAGE_TIMEOUT).await;
        let page = request_page(call_node, async || drop(client.fetch_map().await), deadline).await;
        let now = Instant::now();
        timeout_times.borrow_mut().extend((page.is_none() && now >= deadline).then_some((node, now)));
        page
    }

    /// A node that has lost one split has probably lost all.
    fn list_missing_splits(&self, split_index: usize, context: &TaskContext) -> MissingSplits {
        let list_nodes = |copies: &[SplitCopy]| Vec::from_iter(copies.iter().map(|(node, _)| *node));
        let failed_nodes = list_nodes(&self.splits[split_index]);
        let splits = (0..).zip(self.splits.iter()).filter(|(_, copies)| list_nodes(copies) == failed_nodes);
        MissingSplits(context.node.id, splits.map(|(index, _)| index).collect())
    }
}

/// Repeats `call_node` only before `deadline`.
async fn request_page(
    call_node: impl AsyncFn() -> Result<Response, String>,
    refresh_map: impl AsyncFn(),
    deadline: Instant,
) -> Option<RunPage> {
    // A first failure may be that of an idle connection, or the node may have joined after the client's last map.
    let mut may_fail = true;
    loop {
        match call_node().await {
            Ok(Response::Operations(OperationResponse::TaskStatus(TaskStatus::Run(page)))) => return Some(page),
            _ if Instant::now() >= deadline => return None,
            Ok(Response::Error(RequestError::Busy { .. })) => sleep(RETRY_DELAY / 8).await,
            Err(_) if std::mem::take(&mut may_fail) => refresh_map().await,
            _ => return None,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn failed_call_is_repeated_once_unless_it_has_timed_out() {
    for (call_duration, expected_count) in [(Duration::ZERO, 2), (PAGE_TIMEOUT, 1)] {
        let call_count = std::cell::Cell::new(0);
        let call_node = async || {
            call_count.update(|count| count + 1);
            sleep(call_duration).await;
            Err("no response".to_owned())
        };
        assert!(request_page(call_node, async || (), Instant::now() + PAGE_TIMEOUT).await.is_none());
        assert_eq!(call_count.get(), expected_count, "calls of {call_duration:?}");
    }
}
