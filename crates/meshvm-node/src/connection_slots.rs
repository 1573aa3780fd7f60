//! Limits the connections of one kind. At the limit they take turns: a new one waits, and the oldest is asked to close.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// A connection that is asked to close first finishes its requests. After this time, another one is asked too.
const EVICTION_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct ConnectionSlots {
    semaphore: Arc<Semaphore>,
    /// A younger connection is not asked to close.
    age_min: Duration,
    next_id: AtomicU64,
    /// The start and the eviction signal of each connection that has not been asked to close.
    evictable: Mutex<BTreeMap<u64, (Instant, Arc<Notify>)>>,
}

pub(crate) struct Slot {
    slots: Arc<ConnectionSlots>,
    id: u64,
    eviction: Arc<Notify>,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionSlots {
    pub(crate) fn new(slot_count: usize, age_min: Duration) -> Arc<Self> {
        let semaphore = Arc::new(Semaphore::new(slot_count.clamp(1, Semaphore::MAX_PERMITS)));
        Arc::new(Self { semaphore, age_min, next_id: AtomicU64::new(0), evictable: Mutex::default() })
    }

    pub(crate) async fn acquire_slot(self: &Arc<Self>) -> Slot {
        let mut acquisition = pin!(self.semaphore.clone().acquire_owned());
        let _permit = loop {
            if self.semaphore.available_permits() == 0 {
                self.evict_oldest();
            }
            if let Ok(permit) = timeout(EVICTION_INTERVAL, &mut acquisition).await {
                break permit.expect("the semaphore is never closed");
            }
        };
        let (id, eviction) = (self.next_id.fetch_add(1, Relaxed), Arc::new(Notify::new()));
        self.lock_evictable().insert(id, (Instant::now(), eviction.clone()));
        Slot { slots: self.clone(), id, eviction, _permit }
    }

    fn evict_oldest(&self) {
        if let Some(oldest) =
            self.lock_evictable().first_entry().filter(|entry| entry.get().0.elapsed() >= self.age_min)
        {
            oldest.remove().1.notify_one();
        }
    }

    fn lock_evictable(&self) -> MutexGuard<'_, BTreeMap<u64, (Instant, Arc<Notify>)>> {
        self.evictable.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Slot {
    pub(crate) async fn wait_for_eviction(&self) {
        self.eviction.notified().await;
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.slots.lock_evictable().remove(&self.id);
    }
}
