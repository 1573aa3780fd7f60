//! Compressed blocks in unnamed files on a node's disk. The files end with their last handle, also in a crash.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use meshvm_protocol::{
    DiskSpace, ErrorKind, NodeId, RunPage, RunPageId, ShardId, SpaceUse, pack, pack_quickly, unpack,
};
use tokio::sync::Semaphore;
use tokio::time::Instant;
use twox_hash::XxHash3_64;

use crate::blocking::run_blocking;
use crate::error::{Error, Result};

/// Far above a block that ends with the largest record.
const BLOCK_BYTES_MAX: usize = 64 << 20;
const WRITE_BYTES: usize = 1 << 20;
const PAGE_READ_COUNT_MAX: usize = 4;

pub(crate) fn convert_scratch_error(error: std::io::Error) -> Error {
    Error::new(ErrorKind::Storage, format!("cannot use a temporary file in the data directory: {error}"))
}

/// Where a node keeps temporary files.
#[derive(Clone)]
pub struct ScratchDirectory {
    pub node: NodeId,
    pub path: PathBuf,
    pub measure_space: Arc<dyn Fn() -> std::io::Result<DiskSpace> + Send + Sync>,
}

impl ScratchDirectory {
    /// Returns the system's temporary directory, without a check of its space, for tests.
    pub fn create_unlimited(node: NodeId) -> Self {
        Self { node, path: std::env::temp_dir(), measure_space: Arc::new(|| Ok(DiskSpace::new(u64::MAX, u64::MAX))) }
    }

    pub(crate) fn create_file(&self) -> Result<File> {
        tempfile::tempfile_in(&self.path).map_err(convert_scratch_error)
    }

    /// Fails the operation, which frees its files, rather than take the disk's reserve.
    pub(crate) fn write_bytes(&self, file: &File, bytes: &[u8], offset: u64) -> Result<()> {
        let space = (self.measure_space)().map_err(convert_scratch_error)?.subtract_bytes(bytes.len() as u64);
        space.check_room(self.node, SpaceUse::NewData).map_err(Error::permanent)?;
        file.write_all_at(bytes, offset).map_err(convert_scratch_error)
    }
}

pub(crate) fn unpack_block(packed: &[u8]) -> Result<Bytes> {
    unpack(packed, BLOCK_BYTES_MAX).map_err(|error| Error::new(ErrorKind::Storage, error))
}

#[derive(Clone, Copy)]
pub(crate) struct BlockReference {
    offset: u64,
    length: u32,
    checksum: u32,
}

pub(crate) struct BlockFile {
    directory: ScratchDirectory,
    file: File,
    /// These follow the `written_bytes` in `file`.
    unwritten_bytes: Vec<u8>,
    written_bytes: u64,
    /// zstd halves the bytes, and takes about three times as long.
    uses_zstd: bool,
}

impl BlockFile {
    pub(crate) fn create(directory: &ScratchDirectory, uses_zstd: bool) -> Result<Self> {
        Ok(Self {
            directory: directory.clone(),
            file: directory.create_file()?,
            unwritten_bytes: Vec::new(),
            written_bytes: 0,
            uses_zstd,
        })
    }

    /// The block can be read after `finish`.
    pub(crate) fn append_block(&mut self, block: &[u8]) -> Result<BlockReference> {
        let packed = if self.uses_zstd { pack(block) } else { pack_quickly(block) };
        let offset = self.written_bytes + self.unwritten_bytes.len() as u64;
        self.unwritten_bytes.extend_from_slice(&packed);
        if self.unwritten_bytes.len() >= WRITE_BYTES {
            self.finish()?;
        }
        Ok(BlockReference { offset, length: packed.len() as u32, checksum: XxHash3_64::oneshot(&packed) as u32 })
    }

    pub(crate) fn finish(&mut self) -> Result<()> {
        let bytes = std::mem::take(&mut self.unwritten_bytes);
        self.directory.write_bytes(&self.file, &bytes, self.written_bytes)?;
        self.written_bytes += bytes.len() as u64;
        Ok(())
    }

    /// Returns the input of [`unpack_block`].
    pub(crate) fn read_block(&self, BlockReference { offset, length, checksum }: BlockReference) -> Result<Vec<u8>> {
        let mut packed = vec![0; length as usize];
        self.file.read_exact_at(&mut packed, offset).map_err(convert_scratch_error)?;
        if XxHash3_64::oneshot(&packed) as u32 != checksum {
            let message = format!("the {length} bytes at offset {offset} fail their checksum");
            return Err(convert_scratch_error(std::io::Error::other(message)));
        }
        Ok(packed)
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

#[test]
fn temporary_file_leaves_the_reserve() {
    let measure_space = Arc::new(|| Ok(DiskSpace { free_bytes: 810, reserve_bytes: 800 }));
    let directory = ScratchDirectory { measure_space, ..ScratchDirectory::create_unlimited(NodeId(7)) };
    let file = directory.create_file().unwrap();
    directory.write_bytes(&file, &[0; 10], 0).unwrap();
    let message = directory.write_bytes(&file, &[0; 11], 0).unwrap_err().to_string();
    assert!(message.starts_with("the disk of node 7 is full: 799 bytes are free"), "{message}");
    assert_eq!(file.metadata().unwrap().len(), 10);
}
