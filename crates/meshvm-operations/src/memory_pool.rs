//! Bounds the memory of the tasks on one node.

use tokio::sync::{Semaphore, SemaphorePermit};

/// The unit of `MemoryPool::permits`.
const PERMIT_BYTES: usize = 1024;

pub(crate) struct MemoryPool {
    permits: Semaphore,
    capacity_bytes: usize,
}

impl MemoryPool {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        Self { permits: Semaphore::new(capacity_bytes.div_ceil(PERMIT_BYTES)), capacity_bytes }
    }

    /// Requests are granted in order. One with `byte_count` above the capacity takes the whole pool.
    pub(crate) async fn reserve_bytes(&self, byte_count: usize) -> SemaphorePermit<'_> {
        let permit_count = byte_count.min(self.capacity_bytes).div_ceil(PERMIT_BYTES);
        self.permits.acquire_many(permit_count as u32).await.expect("the semaphore is never closed")
    }
}

/// A launch task lasts as long as its job's rate and backlog require. With any part of `work`, it would block a task that
/// needs all of it, and every request behind that one.
pub(crate) struct TaskMemory {
    pub work: MemoryPool,
    pub launches: MemoryPool,
}

impl TaskMemory {
    pub(crate) fn new(work_bytes: usize) -> Self {
        Self { work: MemoryPool::new(work_bytes), launches: MemoryPool::new(work_bytes / 2) }
    }
}
