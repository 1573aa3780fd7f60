//! Bounds the memory of any number of concurrent imports.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use meshvm_formats::ReadQuota;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::connection::window::Window;

/// The rows above `BATCH_BYTES` that are being copied to their files.
const LONG_ROW_BYTES_MAX: usize = 32 << 20;
/// The keys that are kept to count replaced rows.
const HASH_COUNT_MAX: usize = 2 << 20;

/// See [`crate::ImportProgress::with_quota`].
pub struct ImportQuota {
    pub(super) reads: Arc<ReadQuota>,
    long_row_bytes: Semaphore,
    pub(super) hashes: Arc<Semaphore>,
    pub(super) window: OnceLock<Arc<Window>>,
}

impl ImportQuota {
    /// A long line stays in an unnamed file in `spool_directory` until it is complete.
    pub fn new(spool_directory: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            reads: ReadQuota::new(spool_directory),
            long_row_bytes: Semaphore::new(LONG_ROW_BYTES_MAX),
            hashes: Arc::new(Semaphore::new(HASH_COUNT_MAX)),
            window: OnceLock::new(),
        })
    }

    pub(super) async fn admit_long_row(&self, byte_count: usize) -> SemaphorePermit<'_> {
        let permit = self.long_row_bytes.acquire_many(byte_count.min(LONG_ROW_BYTES_MAX) as u32).await;
        permit.expect("the semaphore is never closed")
    }
}
