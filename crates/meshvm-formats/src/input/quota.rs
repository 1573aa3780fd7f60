//! Bounds the memory of any number of concurrent imports. Text is charged after its decompression, and an import that
//! waits for its source or for a shard holds none of the bytes that blocks need.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The text of the blocks that are being read, parsed or queued. Parsing takes several times as much.
const BLOCK_BYTES_MAX: usize = 24 << 20;
/// What a block is charged until its length is known: the sample of a CSV file.
const RESERVED_BLOCK_BYTES: usize = 8 << 20;
/// A reader holds a page of each column.
const PARQUET_READER_COUNT_MAX: usize = 4;

/// See [`crate::Source::with_quota`].
pub struct ReadQuota {
    block_bytes: Arc<Semaphore>,
    parquet_readers: Arc<Semaphore>,
    pub spool_directory: PathBuf,
}

impl ReadQuota {
    /// A long line stays in an unnamed file in `spool_directory` until it is complete.
    pub fn new(spool_directory: PathBuf) -> Arc<Self> {
        let [block_bytes, parquet_readers] =
            [BLOCK_BYTES_MAX, PARQUET_READER_COUNT_MAX].map(|count| Arc::new(Semaphore::new(count)));
        Arc::new(Self { block_bytes, parquet_readers, spool_directory })
    }
}

/// One import's use of the quota. Its methods block.
pub(crate) struct QuotaShare {
    pub(crate) quota: Arc<ReadQuota>,
    runtime: Handle,
    /// An import has one block at a time, so no charged block queues behind one that waits for a shard.
    own_block: Arc<Semaphore>,
    /// Passes from the reader of a block to its parser.
    last_permit: Mutex<Option<BlockPermit>>,
}

/// Covers the memory of one block, and holds back the next block of its source.
pub struct BlockPermit {
    bytes: Option<OwnedSemaphorePermit>,
    _own_block: OwnedSemaphorePermit,
}

impl BlockPermit {
    pub fn is_charged(&self) -> bool {
        self.bytes.is_some()
    }

    /// Returns the block's bytes to the quota, once the block is out of memory.
    pub fn release_bytes(&mut self) {
        self.bytes = None;
    }
}

impl QuotaShare {
    pub(crate) fn new(quota: Arc<ReadQuota>) -> Arc<Self> {
        let own_block = Arc::new(Semaphore::new(1));
        Arc::new(Self { quota, runtime: Handle::current(), own_block, last_permit: Mutex::default() })
    }

    fn acquire_permits(&self, semaphore: &Arc<Semaphore>, count: usize) -> OwnedSemaphorePermit {
        let permits = self.runtime.block_on(semaphore.clone().acquire_many_owned(count as u32));
        permits.expect("the semaphore is never closed")
    }

    pub(crate) fn admit_parquet_reader(&self) -> OwnedSemaphorePermit {
        self.acquire_permits(&self.quota.parquet_readers, 1)
    }

    /// Returns whether the import's last block has entered the window within `timeout`.
    pub(crate) fn wait_for_last_block(&self, timeout: Duration) -> bool {
        self.take_permit();
        self.runtime.block_on(async { tokio::time::timeout(timeout, self.own_block.acquire()).await.is_ok() })
    }

    pub(crate) fn admit_uncharged_block(&self) -> BlockPermit {
        self.take_permit();
        BlockPermit { bytes: None, _own_block: self.acquire_permits(&self.own_block, 1) }
    }

    pub(crate) fn admit_block(&self, byte_count_min: usize) -> BlockPermit {
        let permit = self.admit_uncharged_block();
        let byte_count = byte_count_min.clamp(RESERVED_BLOCK_BYTES, BLOCK_BYTES_MAX - RESERVED_BLOCK_BYTES);
        BlockPermit { bytes: Some(self.acquire_permits(&self.quota.block_bytes, byte_count)), ..permit }
    }

    /// Reduces `permit` to `byte_count`, and keeps it for `take_permit`.
    pub(crate) fn finish_block(&self, mut permit: BlockPermit, byte_count: usize) {
        drop(permit.bytes.as_mut().and_then(|bytes| bytes.split(bytes.num_permits().saturating_sub(byte_count))));
        *self.last_permit.lock().unwrap() = Some(permit);
    }

    pub(crate) fn take_permit(&self) -> Option<BlockPermit> {
        self.last_permit.lock().unwrap().take()
    }
}
