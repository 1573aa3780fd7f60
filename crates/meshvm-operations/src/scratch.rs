//! The rows that the tasks of an import have staged on this node.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use meshvm_client::{BlockFile, BlockReference, ScratchError};
use meshvm_protocol::{ErrorKind, NodeId, RunPage, RunPageId, ShardId};
use tokio::sync::Semaphore;
use tokio::time::Instant;
use twox_hash::XxHash3_64;

use crate::blocking::run_blocking;
use crate::error::{Error, Result};

const PAGE_READ_COUNT_MAX: usize = 4;

pub(crate) fn convert_scratch_error(error: std::io::Error) -> Error {
    Error::new(ErrorKind::Storage, format!("cannot use a temporary file in the data directory: {error}"))
}

impl From<ScratchError> for Error {
    fn from(error: ScratchError) -> Self {
        match error {
            ScratchError::Io(error) => convert_scratch_error(error),
            ScratchError::DiskFull(message) => Self::permanent(message),
        }
    }
}

/// The rows of one split of an import, as one run of blocks for each shard.
pub(crate) struct StagedSplit {
    pub file: BlockFile,
    pub runs: BTreeMap<ShardId, Vec<BlockReference>>,
}

impl StagedSplit {
    /// Two splits with the same id have the same blocks.
    fn compute_id(&self) -> u64 {
        let mut hasher = XxHash3_64::new();
        for (shard, blocks) in &self.runs {
            let checksums = blocks.iter().flat_map(|block| [block.length, block.checksum]);
            let words = [shard.0, blocks.len() as u32].into_iter().chain(checksums);
            std::hash::Hasher::write(&mut hasher, &Vec::from_iter(words.flat_map(u32::to_le_bytes)));
        }
        std::hash::Hasher::finish(&hasher)
    }

    fn read_page(&self, RunPageId { shard, first_block, bytes_max, .. }: RunPageId) -> Result<RunPage> {
        let run = self.runs.get(&shard).and_then(|run| run.get(first_block as usize..)).unwrap_or_default();
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        while byte_count < bytes_max
            && let Some(&block) = run.get(blocks.len())
        {
            blocks.push(self.file.read_block(block)?.into());
            byte_count = byte_count.saturating_add(block.length);
        }
        Ok(RunPage { has_more: blocks.len() < run.len(), blocks })
    }
}

/// What the tasks of one import have staged on this node, for the tasks of all nodes to read.
pub(crate) struct Staging {
    splits: RefCell<BTreeMap<u64, Arc<StagedSplit>>>,
    page_reads: Semaphore,
    /// When a read from another node has last timed out.
    pub timeout_times: RefCell<BTreeMap<NodeId, Instant>>,
}

impl Default for Staging {
    fn default() -> Self {
        Self {
            splits: RefCell::default(),
            page_reads: Semaphore::new(PAGE_READ_COUNT_MAX),
            timeout_times: RefCell::default(),
        }
    }
}

impl Staging {
    /// Returns the id of `split`.
    pub(crate) fn insert_split(&self, split: StagedSplit) -> u64 {
        let id = split.compute_id();
        self.splits.borrow_mut().insert(id, Arc::new(split));
        id
    }

    /// Like `read_page`, with a limit on concurrent reads. The caller must keep polling it, which a read-ahead does not.
    pub(crate) async fn serve_page(&self, id: RunPageId) -> Option<RunPage> {
        let _permit = self.page_reads.acquire().await;
        self.read_page(id).await
    }

    /// Returns `None` if the split is lost or damaged.
    pub(crate) async fn read_page(&self, id: RunPageId) -> Option<RunPage> {
        let split = self.splits.borrow().get(&id.staged_id)?.clone();
        let page = run_blocking(move || split.read_page(id)).await;
        page.inspect_err(|error| tracing::warn!("a staged part of an import is lost: {error}")).ok()
    }
}
