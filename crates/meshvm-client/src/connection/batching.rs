//! Per-shard queues of launches or records, with one bound on the bytes that are not yet acknowledged.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshvm_protocol::{BATCH_BYTES, ShardId};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit, mpsc};
use tokio::task::JoinSet;

use crate::Result;
use crate::connection::window::{Permit, Share, Window};
use crate::task_stream::unwrap_task;

/// One batch is committing while the next one is in transit.
pub(crate) const PIPELINE_DEPTH: usize = 2;

/// A node handles a batch in one step, and a launch costs it microseconds however small it is.
pub(crate) const LAUNCH_BATCH_LENGTH_MAX: usize = 256;
/// The same for the records of an import.
pub const IMPORT_BATCH_LENGTH_MAX: usize = 1024;

/// Consecutive items for one shard.
pub(crate) struct Group<T> {
    pub(crate) shard: ShardId,
    pub(crate) items: Vec<T>,
    pub(crate) byte_count: usize,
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
    /// The first group of the next batch.
    head: Option<Batch<T>>,
    length_max: usize,
}

impl<T> BatchReceiver<T> {
    fn new(receiver: mpsc::UnboundedReceiver<Batch<T>>) -> Self {
        Self { receiver, head: None, length_max: usize::MAX }
    }

    pub(crate) fn limit_batch_length(self, length_max: usize) -> Self {
        Self { length_max, ..self }
    }

    /// Also returns at the end of the queue. Cancel-safe.
    async fn wait_for_items(&mut self) {
        if self.head.is_none() {
            self.head = self.receiver.recv().await;
        }
    }

    /// Returns what is queued, up to `BATCH_BYTES`, so batches grow only while the shard is busy. Cancel-safe.
    pub(crate) async fn receive_batch(&mut self) -> Option<Batch<T>> {
        self.wait_for_items().await;
        let mut batch = self.head.take()?;
        if batch.items.len() > self.length_max {
            let permit = batch.permit.split_off(batch.permit.byte_count() / batch.items.len() * self.length_max);
            let items = batch.items.drain(..self.length_max).collect();
            self.head = Some(batch);
            return Some(Batch { items, permit });
        }
        while let Ok(mut next) = self.receiver.try_recv() {
            if batch.permit.byte_count() + next.permit.byte_count() > BATCH_BYTES
                || batch.items.len() + next.items.len() > self.length_max
            {
                self.head = Some(next);
                break;
            }
            batch.items.append(&mut next.items);
            batch.permit.merge(next.permit);
        }
        Some(batch)
    }
}

/// Bounds the bytes of the batches that are sent and not yet acknowledged. Further items wait in their queues, where
/// they still join larger batches, and not in a socket.
pub(crate) struct SendLimit {
    /// Shards take turns, and only the first forms its batch.
    turn: Mutex<()>,
    free_bytes: Semaphore,
    bytes_max: usize,
}

impl SendLimit {
    pub(crate) fn new(bytes_max: usize) -> Self {
        Self { turn: Mutex::new(()), free_bytes: Semaphore::new(bytes_max), bytes_max }
    }

    /// Like `BatchReceiver::receive_batch`, but waits for room, and is not cancel-safe.
    pub(crate) async fn receive_batch<T>(
        &self,
        queue: &mut BatchReceiver<T>,
    ) -> Option<(Batch<T>, SemaphorePermit<'_>)> {
        queue.wait_for_items().await;
        let _turn = self.turn.lock().await;
        let batch = queue.receive_batch().await?;
        let permit = self.free_bytes.acquire_many(batch.permit.byte_count().min(self.bytes_max) as u32).await;
        Some((batch, permit.expect("the semaphore is never closed")))
    }
}

/// Runs one task for each shard that receives items. Dropping it aborts them.
pub(crate) struct ShardQueues<T, F> {
    create_task: F,
    senders: BTreeMap<ShardId, mpsc::UnboundedSender<Batch<T>>>,
    share: Arc<Share>,
    tasks: JoinSet<Result<()>>,
}

impl<T, F, Task> ShardQueues<T, F>
where
    F: FnMut(ShardId, BatchReceiver<T>) -> Task,
    Task: Future<Output = Result<()>> + Send + 'static,
{
    pub(crate) fn new(window: &Arc<Window>, create_task: F) -> Self {
        Self { create_task, senders: BTreeMap::new(), share: window.create_share(), tasks: JoinSet::new() }
    }

    /// Waits for room, or returns the error of a task that has failed.
    pub(crate) async fn acquire_bytes(&mut self, byte_count: usize) -> Result<Permit> {
        loop {
            tokio::select! {
                biased;
                Some(outcome) = self.tasks.join_next() => unwrap_task(outcome)?,
                permit = self.share.acquire(byte_count) => return Ok(permit),
            }
        }
    }

    /// Queues `group` after `acquire_bytes`.
    pub(crate) async fn push_group(&mut self, group: Group<T>) -> Result<()> {
        let permit = self.acquire_bytes(group.byte_count).await?;
        self.push_admitted_group(group, permit);
        Ok(())
    }

    /// Queues `group`, whose bytes `permit` covers.
    pub(crate) fn push_admitted_group(&mut self, group: Group<T>, permit: Permit) {
        let sender = self.senders.entry(group.shard).or_insert_with(|| {
            let (sender, receiver) = mpsc::unbounded_channel();
            self.tasks.spawn((self.create_task)(group.shard, BatchReceiver::new(receiver)));
            sender
        });
        // The receiver is gone only if its task failed, which the next call reports.
        let _ = sender.send(Batch { items: group.items, permit });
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn long_group_is_split_in_order() {
        let ((sender, receiver), share) = (mpsc::unbounded_channel(), Window::new(3, 1, 100).create_share());
        for items in [vec![1, 2, 3, 4], vec![5], vec![6, 7]] {
            assert!(sender.send(Batch { permit: share.acquire(items.len()).await, items }).is_ok());
        }
        let mut queue = BatchReceiver::new(receiver).limit_batch_length(3);
        for expected in [vec![1, 2, 3], vec![4, 5], vec![6, 7]] {
            let batch = queue.receive_batch().await.unwrap();
            assert_eq!((batch.permit.byte_count(), batch.items), (expected.len(), expected));
        }
    }

    #[tokio::test]
    async fn items_join_one_batch_while_their_shard_waits_for_its_turn() {
        let (limit, share) = (SendLimit::new(1), Window::new(3, 1, 100).create_share());
        let create_queue = || {
            let (sender, receiver) = mpsc::unbounded_channel();
            (sender, BatchReceiver::new(receiver))
        };
        let [(first_sender, mut first_queue), (second_sender, mut second_queue)] = [create_queue(), create_queue()];
        let push_item = async |sender: &mpsc::UnboundedSender<_>, item| {
            assert!(sender.send(Batch { items: vec![item], permit: share.acquire(1).await }).is_ok());
        };
        push_item(&first_sender, 1).await;
        let unacknowledged = limit.receive_batch(&mut first_queue).await;
        push_item(&first_sender, 2).await;
        push_item(&second_sender, 3).await;
        let receive_items = async |queue| limit.receive_batch(queue).await.unwrap().0.items;
        let acknowledge = async {
            push_item(&second_sender, 4).await;
            drop(unacknowledged);
        };
        let items =
            tokio::join!(biased; receive_items(&mut first_queue), receive_items(&mut second_queue), acknowledge);
        assert_eq!(items, (vec![2], vec![3, 4], ()));
    }
}
