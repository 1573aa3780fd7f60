//! The bound on the bytes that a client has sent and that are not yet acknowledged.
//!
//! More of them only queue at the disks, in front of the commits of stops and the votes of a failover. So the runs of a
//! client share one window, and it shrinks while nodes report slow syncs (journal/decisions/launch-window.md).

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Notify;

const BYTES_PER_NODE: usize = 3 << 19;
const SMALL_CLUSTER_BYTES: usize = 48 << 20;
/// A disk that others saturate slows launches, but does not stop them.
const BYTES_MIN: usize = 4 << 20;
/// With fewer programs in flight, too few messages share a packet or a sync. So a large cluster's window does not shrink.
const BYTES_PER_NODE_PAIR_MIN: usize = 4 << 10;
/// Each host has its own disk, so this much does not queue there for long.
const BYTES_PER_HOST_MIN: usize = 1 << 20;
/// A sync that takes longer has waited in the device's queue.
const SYNC_TIME_MAX: Duration = Duration::from_millis(20);
/// After a fast sync the window grows by this part of the acknowledged bytes, and after a slow one it shrinks by half to
/// all of them. So a few slow nodes of many do not shrink it.
const INCREASE_DIVISOR: usize = 8;

struct Usage {
    limit_bytes: usize,
    used_bytes: usize,
    share_count: usize,
}

pub(crate) struct Window {
    bytes_min: usize,
    bytes_max: usize,
    usage: Mutex<Usage>,
    release_signal: Notify,
}

impl Window {
    pub(crate) fn new(node_count: usize, host_count: usize, bytes_max: usize) -> Arc<Self> {
        let bytes_max = bytes_max.clamp(1, (node_count * BYTES_PER_NODE).max(SMALL_CLUSTER_BYTES));
        let bytes_min = (node_count.pow(2) * BYTES_PER_NODE_PAIR_MIN)
            .max(host_count * BYTES_PER_HOST_MIN)
            .max(BYTES_MIN)
            .min(bytes_max);
        let usage = Mutex::new(Usage { limit_bytes: bytes_max, used_bytes: 0, share_count: 0 });
        Arc::new(Self { bytes_min, bytes_max, usage, release_signal: Notify::new() })
    }

    pub(crate) fn get_bytes_max(&self) -> usize {
        self.bytes_max
    }

    pub(crate) fn create_share(self: &Arc<Self>) -> Arc<Share> {
        self.lock_usage().share_count += 1;
        Arc::new(Share { window: self.clone(), used_bytes: AtomicUsize::new(0) })
    }

    /// Adapts the window to the acknowledgement of `byte_count` bytes by a node whose last sync took `sync_time`.
    pub(crate) fn record_acknowledgement(&self, byte_count: usize, sync_time: Duration) {
        let mut usage = self.lock_usage();
        usage.limit_bytes = if sync_time > SYNC_TIME_MAX {
            let decrease = byte_count as f64 * sync_time.div_duration_f64(2 * SYNC_TIME_MAX).min(1.0);
            usage.limit_bytes.saturating_sub(decrease as usize).max(self.bytes_min)
        } else {
            (usage.limit_bytes + byte_count / INCREASE_DIVISOR).min(self.bytes_max)
        };
    }

    fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("no thread panics with the lock")
    }
}

/// One run's use of the window. It always gets an equal part, so a run that waits for a stalled shard blocks no other.
pub(crate) struct Share {
    window: Arc<Window>,
    used_bytes: AtomicUsize,
}

impl Share {
    /// Waits for room. The last permit may cross the limit, so one of any size is granted. Cancel-safe.
    pub(crate) async fn acquire(self: &Arc<Self>, byte_count: usize) -> Permit {
        loop {
            let release = self.window.release_signal.notified();
            if let Some(permit) = self.try_acquire(byte_count) {
                return permit;
            }
            release.await;
        }
    }

    fn try_acquire(self: &Arc<Self>, byte_count: usize) -> Option<Permit> {
        let mut usage = self.window.lock_usage();
        if usage.used_bytes.min(self.used_bytes.load(Relaxed) * usage.share_count) >= usage.limit_bytes {
            return None;
        }
        usage.used_bytes += byte_count;
        self.used_bytes.fetch_add(byte_count, Relaxed);
        Some(Permit { share: self.clone(), byte_count })
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.window.lock_usage().share_count -= 1;
    }
}

/// Bytes of a [`Share`], returned on drop.
pub(crate) struct Permit {
    share: Arc<Share>,
    byte_count: usize,
}

impl Permit {
    pub(crate) fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub(crate) fn split_off(&mut self, byte_count: usize) -> Self {
        self.byte_count -= byte_count;
        Self { share: self.share.clone(), byte_count }
    }

    /// Takes over the bytes of `other`, which belongs to the same share.
    pub(crate) fn merge(&mut self, mut other: Self) {
        self.byte_count += std::mem::take(&mut other.byte_count);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.byte_count > 0 {
            self.share.used_bytes.fetch_sub(self.byte_count, Relaxed);
            self.share.window.lock_usage().used_bytes -= self.byte_count;
            self.share.window.release_signal.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn acquire_all(share: &Arc<Share>) -> Vec<Permit> {
        std::iter::from_fn(|| share.try_acquire(MIB)).collect()
    }

    #[test]
    fn slow_syncs_shrink_the_window_to_its_floor_and_fast_ones_restore_it() {
        let window = Window::new(3, 1, usize::MAX);
        let share = window.create_share();
        let (slow, fast) = (2 * SYNC_TIME_MAX, SYNC_TIME_MAX / 2);
        let mut one_slow_node = vec![fast; 15];
        one_slow_node.insert(0, slow);
        for (sync_times, expected_mib) in [(one_slow_node, 48), (vec![slow], 4), (vec![fast], 48)] {
            sync_times.iter().cycle().take(800).for_each(|&sync_time| window.record_acknowledgement(MIB, sync_time));
            assert_eq!(acquire_all(&share).len(), expected_mib);
        }
    }

    #[test]
    fn the_floor_grows_with_the_pairs_of_nodes_and_with_the_hosts() {
        for (node_count, host_count, expected_mib) in [(32, 1, 4), (64, 1, 16), (64, 64, 64), (400, 1, 192)] {
            let window = Window::new(node_count, host_count, 192 * MIB);
            (0..200).for_each(|_| window.record_acknowledgement(MIB, 2 * SYNC_TIME_MAX));
            assert_eq!(acquire_all(&window.create_share()).len(), expected_mib);
        }
    }

    #[tokio::test]
    async fn a_stalled_run_leaves_the_others_their_equal_part() {
        let window = Window::new(3, 1, 12 * MIB);
        let [stalled, second, _idle] = [(); 3].map(|()| window.create_share());
        let (stalled_permits, second_permits) = (acquire_all(&stalled), acquire_all(&second));
        assert_eq!((stalled_permits.len(), second_permits.len()), (12, 4));
        let (large_permit, ()) = tokio::join!(biased; second.acquire(100 * MIB), async { drop(stalled_permits) });
        assert!(second.try_acquire(1).is_none());
        drop((large_permit, second_permits));
        assert_eq!(acquire_all(&second).len(), 12);
    }
}
