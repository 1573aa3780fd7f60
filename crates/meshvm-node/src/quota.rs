//! Byte limits on queues. Inbound data waits for room; outbound data is refused, because the core cannot wait.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What a queue may hold even when stalled queues have used up the shared total.
const GUARANTEED_BYTES: usize = 128 << 10;

/// While a reader waits here, TCP slows its sender down.
#[derive(Clone)]
pub(crate) struct InboundQuota {
    semaphore: Arc<Semaphore>,
    bytes_max: u32,
}

impl InboundQuota {
    pub(crate) fn new(bytes_max: usize) -> Self {
        let bytes_max = bytes_max.clamp(1, 1 << 28);
        Self { semaphore: Arc::new(Semaphore::new(bytes_max)), bytes_max: bytes_max as u32 }
    }

    /// An item above the limit waits until it is alone.
    pub(crate) async fn acquire(&self, bytes: usize) -> OwnedSemaphorePermit {
        let permit_count = bytes.min(self.bytes_max as usize) as u32;
        self.semaphore.clone().acquire_many_owned(permit_count).await.expect("the semaphore is never closed")
    }
}

/// The limits of a group of outbound queues.
pub(crate) struct OutboundLimits {
    queue_bytes_max: usize,
    total_bytes_max: usize,
    /// Added to `total_bytes_max` for a queue that holds less than `GUARANTEED_BYTES`. A slow queue gets one large item
    /// of it at a time, so the rest stays available to other queues.
    headroom_bytes: usize,
    total_bytes: AtomicUsize,
}

impl OutboundLimits {
    pub(crate) fn new(queue_bytes_max: usize, total_bytes_max: usize, headroom_bytes: usize) -> Arc<Self> {
        Arc::new(Self { queue_bytes_max, total_bytes_max, headroom_bytes, total_bytes: AtomicUsize::new(0) })
    }
}

/// The bytes in one outbound queue. Only one thread reserves; any thread releases.
pub(crate) struct OutboundQuota {
    limits: Arc<OutboundLimits>,
    queued_bytes: AtomicUsize,
}

impl OutboundQuota {
    pub(crate) fn new(limits: Arc<OutboundLimits>) -> Arc<Self> {
        Arc::new(Self { limits, queued_bytes: AtomicUsize::new(0) })
    }

    /// The last item admitted may cross a limit, so an item of any size passes an empty queue.
    pub(crate) fn try_reserve(&self, bytes: usize) -> bool {
        let (limits, queued_bytes) = (&*self.limits, self.queued_bytes.load(Relaxed));
        let headroom_bytes = if queued_bytes < GUARANTEED_BYTES { limits.headroom_bytes } else { 0 };
        let is_admitted = queued_bytes + bytes <= GUARANTEED_BYTES
            || queued_bytes < limits.queue_bytes_max
                && limits.total_bytes.load(Relaxed) < limits.total_bytes_max + headroom_bytes;
        if is_admitted {
            self.queued_bytes.fetch_add(bytes, Relaxed);
            limits.total_bytes.fetch_add(bytes, Relaxed);
        }
        is_admitted
    }

    pub(crate) fn release(&self, bytes: usize) {
        self.queued_bytes.fetch_sub(bytes, Relaxed);
        self.limits.total_bytes.fetch_sub(bytes, Relaxed);
    }
}

impl Drop for OutboundQuota {
    fn drop(&mut self) {
        self.limits.total_bytes.fetch_sub(*self.queued_bytes.get_mut(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_queues_block_neither_small_items_nor_successors() {
        let limits = OutboundLimits::new(1 << 20, 3 << 20, 0);
        let [first, second, third] = [(); 3].map(|()| OutboundQuota::new(limits.clone()));
        assert!(first.try_reserve(2 << 20));
        assert!(!first.try_reserve(1));
        assert!(second.try_reserve(1 << 20));
        assert!(!third.try_reserve(1 << 20));
        assert!(third.try_reserve(100));
        drop(first);
        assert!(third.try_reserve(1 << 20));
        second.release(1 << 20);
        assert!(second.try_reserve(1 << 20));
    }

    /// Returns `queue_count` queues that have each reserved items of 1 MiB until one was refused.
    fn fill_queues(limits: &Arc<OutboundLimits>, queue_count: usize) -> Vec<Arc<OutboundQuota>> {
        let queues: Vec<_> = (0..queue_count).map(|_| OutboundQuota::new(limits.clone())).collect();
        for queue in &queues {
            while queue.try_reserve(1 << 20) {}
        }
        queues
    }

    #[test]
    fn headroom_admits_one_large_item_per_queue_and_is_bounded() {
        let queues = fill_queues(&OutboundLimits::new(2 << 20, 4 << 20, 3 << 20), 6);
        let item_counts: Vec<_> = queues.iter().map(|queue| queue.queued_bytes.load(Relaxed) >> 20).collect();
        assert_eq!(item_counts, [2, 2, 1, 1, 1, 0]);
    }

    #[test]
    #[should_panic(expected = "B472")]
    fn any_number_of_slow_queues_blocks_no_large_item_of_another() {
        let limits = OutboundLimits::new(32 << 20, 64 << 20, 64 << 20);
        let _slow_queues = fill_queues(&limits, 66);
        assert!(OutboundQuota::new(limits).try_reserve(1 << 20), "B472: 66 slow queues hold all of headroom_bytes");
    }
}
