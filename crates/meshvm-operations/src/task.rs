//! The unit of work that a coordinator sends to a node.

use std::cell::Cell;
use std::ops::Deref;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use meshvm_protocol::{NodeId, STEP_OUTPUT_BYTES_MAX, ShardId, WorkCounts};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::context::OperationContext;
use crate::error::{Error, Result};
use crate::memory_pool::TaskMemory;

/// How long a worker holds a `TaskRequest` whose task is still running.
pub(crate) const POLL_DURATION: Duration = Duration::from_secs(1);

/// A task may run more than once, also at the same time on several nodes, and may be dropped at any `await`.
pub(crate) trait Task: Serialize + DeserializeOwned {
    const NAME: &str;
    /// What the task reserves of `TaskMemory::work` from its start to its end. One task can always run.
    const MEMORY_BYTES: usize;
    /// How many tasks of a step a node runs at once. By default, one computes while the other waits for the store.
    const COUNT_PER_NODE: usize = 2;
    type Output: Serialize + DeserializeOwned;

    /// The shard whose leader gets the task, although it may not stay the leader. With `None`, any node does.
    fn get_shard(&self) -> Option<ShardId> {
        None
    }

    /// The node of the first attempt.
    fn get_preferred_node(&self) -> Option<NodeId> {
        None
    }

    async fn run(self, context: &TaskContext) -> Result<Self::Output>;
}

pub(crate) struct TaskContext {
    pub operation_context: Rc<OperationContext>,
    pub counts: Rc<Cell<WorkCounts>>,
    pub memory: Rc<TaskMemory>,
}

impl TaskContext {
    pub(crate) fn add_progress(&self, record_count: u64, byte_count: u64) {
        let mut counts = self.counts.get();
        counts += WorkCounts { record_count, byte_count };
        self.counts.set(counts);
    }
}

impl Deref for TaskContext {
    type Target = OperationContext;

    fn deref(&self) -> &OperationContext {
        &self.operation_context
    }
}

/// A [`Task`] implementation, for encoded inputs and outputs.
#[derive(Clone, Copy)]
pub(crate) struct TaskType {
    pub name: &'static str,
    pub memory_bytes: usize,
    pub run: fn(Bytes, &TaskContext) -> LocalBoxFuture<'_, Result<Bytes>>,
}

impl TaskType {
    pub(crate) const fn of<T: Task>() -> Self {
        Self {
            name: T::NAME,
            memory_bytes: T::MEMORY_BYTES,
            run: |input, context| {
                Box::pin(async move { encode_output(&postcard::from_bytes::<T>(&input)?.run(context).await?) })
            },
        }
    }
}

pub(crate) fn encode_output(output: &impl Serialize) -> Result<Bytes> {
    let encoded = postcard::to_stdvec(output)?;
    if encoded.len() > STEP_OUTPUT_BYTES_MAX {
        let length = encoded.len();
        return Err(Error::permanent(format!(
            "the output of a step has {length} bytes, but the limit is {STEP_OUTPUT_BYTES_MAX}"
        )));
    }
    Ok(encoded.into())
}
