//! Per-shard queues of launches or records, with one bound on the bytes that are not yet acknowledged.

use std::collections::HashMap;
use std::sync::Arc;

use meshvm_protocol::{BATCH_BYTES, ShardId};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::Result;
use crate::task_stream::unwrap_task;
use crate::window::{Permit, Share, Window};

/// One batch is committing while the next one is in transit.
pub(crate) const PIPELINE_DEPTH: usize = 2;

/// Consecutive items for one shard.
pub(crate) struct Group<T> {
    shard: ShardId,
    items: Vec<T>,
    byte_count: usize,
}

/// Splits `(shard, byte_count, item)` triples by shard, keeping their order within each shard.
pub(crate) fn group_by_shard<T>(mut items: Vec<(ShardId, usize, T)>) -> Vec<Group<T>> {
    items.sort_by_key(|(shard, ..)| *shard);
    let mut groups: Vec<Group<T>> = Vec::new();
    for (shard, byte_count, item) in items {
        match groups.last_mut() {
            Some(group) if group.shard == shard && group.byte_count + byte_count <= BATCH_BYTES => {
                group.items.push(item);
                group.byte_count += byte_count;
            }
            _ => groups.push(Group { shard, items: vec![item], byte_count }),
        }
    }
    groups
}

/// The contents of one request. Dropping `permit` makes room for more input.
pub(crate) struct Batch<T> {
    pub(crate) items: Vec<T>,
    pub(crate) permit: Permit,
}

pub(crate) struct BatchReceiver<T> {
    receiver: mpsc::UnboundedReceiver<Batch<T>>,
    /// The group that did not fit into the previous batch.
    overflow: Option<Batch<T>>,
}

impl<T> BatchReceiver<T> {
    /// Returns what is queued, up to `BATCH_BYTES`, so batches grow only while the shard is busy. Cancel-safe.
    pub(crate) async fn receive_batch(&mut self) -> Option<Batch<T>> {
        let mut batch = match self.overflow.take() {
            Some(batch) => batch,
            None => self.receiver.recv().await?,
        };
        while let Ok(mut next) = self.receiver.try_recv() {
            if batch.permit.byte_count() + next.permit.byte_count() > BATCH_BYTES {
                self.overflow = Some(next);
                break;
            }
            batch.items.append(&mut next.items);
            batch.permit.merge(next.permit);
        }
        Some(batch)
    }
}

/// Runs one task for each shard that receives items. Dropping it aborts them.
pub(crate) struct ShardQueues<T, F> {
    create_task: F,
    senders: HashMap<ShardId, mpsc::UnboundedSender<Batch<T>>>,
    share: Arc<Share>,
    tasks: JoinSet<Result<()>>,
}

impl<T, F, Task> ShardQueues<T, F>
where
    F: FnMut(ShardId, BatchReceiver<T>) -> Task,
    Task: Future<Output = Result<()>> + Send + 'static,
{
    pub(crate) fn new(window: &Arc<Window>, create_task: F) -> Self {
        Self { create_task, senders: HashMap::new(), share: window.create_share(), tasks: JoinSet::new() }
    }

    /// Waits for room and queues `group`, or returns the error of a task that has failed.
    pub(crate) async fn push_group(&mut self, group: Group<T>) -> Result<()> {
        let permit = loop {
            tokio::select! {
                biased;
                Some(outcome) = self.tasks.join_next() => unwrap_task(outcome)?,
                permit = self.share.acquire(group.byte_count) => break permit,
            }
        };
        let sender = self.senders.entry(group.shard).or_insert_with(|| {
            let (sender, receiver) = mpsc::unbounded_channel();
            self.tasks.spawn((self.create_task)(group.shard, BatchReceiver { receiver, overflow: None }));
            sender
        });
        // The receiver is gone only if its task failed, which the next call reports.
        let _ = sender.send(Batch { items: group.items, permit });
        Ok(())
    }

    /// Returns the error of the first task that fails. Cancel-safe.
    pub(crate) async fn wait_for_failure(&mut self) -> crate::ClientError {
        while let Some(outcome) = self.tasks.join_next().await {
            if let Err(error) = unwrap_task(outcome) {
                return error;
            }
        }
        std::future::pending().await
    }

    /// Closes the queues and waits for the tasks.
    pub(crate) async fn finish(mut self) -> Result<()> {
        self.senders.clear();
        while let Some(outcome) = self.tasks.join_next().await {
            unwrap_task(outcome)?;
        }
        Ok(())
    }
}
