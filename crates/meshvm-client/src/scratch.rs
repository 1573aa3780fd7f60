//! Compressed blocks in unnamed files. The files end with their last handle, also in a crash.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use meshvm_protocol::{DiskSpace, NodeId, SpaceUse, pack, pack_quickly, unpack};
use twox_hash::XxHash3_64;

/// Far above a block that ends with the largest record.
const BLOCK_BYTES_MAX: usize = 64 << 20;
const WRITE_BYTES: usize = 1 << 20;

pub(super) type Result<T> = std::result::Result<T, ScratchError>;

#[derive(Debug, thiserror::Error)]
pub enum ScratchError {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A write would take the reserve of a node's disk.
    #[error("{0}")]
    DiskFull(String),
}

impl From<ScratchError> for crate::ClientError {
    fn from(error: ScratchError) -> Self {
        let directory = std::env::temp_dir();
        Self::InvalidArgument(format!("cannot sort the rows in {}, which TMPDIR sets: {error}", directory.display()))
    }
}

/// Where a process keeps temporary files.
#[derive(Clone)]
pub struct ScratchDirectory {
    /// For the error of a full disk.
    pub node: NodeId,
    pub path: PathBuf,
    pub measure_space: Arc<dyn Fn() -> std::io::Result<DiskSpace> + Send + Sync>,
}

impl std::fmt::Debug for ScratchDirectory {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.path.fmt(formatter)
    }
}

impl ScratchDirectory {
    /// Returns the system's temporary directory, without a check of its space.
    pub fn create_unlimited() -> Self {
        Self {
            node: NodeId(0),
            path: std::env::temp_dir(),
            measure_space: Arc::new(|| Ok(DiskSpace::new(u64::MAX, u64::MAX))),
        }
    }

    /// For fault injection: the directory is full after `write_count_max` writes.
    pub fn create_with_write_limit(write_count_max: usize) -> Self {
        let write_count = AtomicUsize::new(0);
        let measure_space = move || match write_count.fetch_add(1, Relaxed) < write_count_max {
            true => Ok(DiskSpace::new(u64::MAX, u64::MAX)),
            false => Err(io::ErrorKind::StorageFull.into()),
        };
        Self { measure_space: Arc::new(measure_space), ..Self::create_unlimited() }
    }

    pub fn create_file(&self) -> Result<File> {
        Ok(tempfile::tempfile_in(&self.path)?)
    }

    /// Fails the operation, which frees its files, rather than take the disk's reserve.
    pub fn write_bytes(&self, file: &File, bytes: &[u8], offset: u64) -> Result<()> {
        let space = (self.measure_space)()?.subtract_bytes(bytes.len() as u64);
        space.check_room(self.node, SpaceUse::NewData).map_err(|error| ScratchError::DiskFull(error.to_string()))?;
        Ok(file.write_all_at(bytes, offset)?)
    }
}

pub fn unpack_block(packed: &[u8]) -> Result<Bytes> {
    unpack(packed, BLOCK_BYTES_MAX).map_err(|error| io::Error::other(error.to_string()).into())
}

#[derive(Clone, Copy)]
pub struct BlockReference {
    offset: u64,
    pub length: u32,
    pub checksum: u32,
}

pub struct BlockFile {
    directory: ScratchDirectory,
    file: File,
    /// These follow the `written_bytes` in `file`.
    unwritten_bytes: Vec<u8>,
    written_bytes: u64,
    /// zstd halves the bytes, and takes about three times as long.
    uses_zstd: bool,
}

impl BlockFile {
    pub fn create(directory: &ScratchDirectory, uses_zstd: bool) -> Result<Self> {
        Ok(Self {
            directory: directory.clone(),
            file: directory.create_file()?,
            unwritten_bytes: Vec::new(),
            written_bytes: 0,
            uses_zstd,
        })
    }

    /// The block can be read after `finish`.
    pub fn append_block(&mut self, block: &[u8]) -> Result<BlockReference> {
        let packed = if self.uses_zstd { pack(block) } else { pack_quickly(block) };
        let offset = self.written_bytes + self.unwritten_bytes.len() as u64;
        self.unwritten_bytes.extend_from_slice(&packed);
        if self.unwritten_bytes.len() >= WRITE_BYTES {
            self.finish()?;
        }
        Ok(BlockReference { offset, length: packed.len() as u32, checksum: XxHash3_64::oneshot(&packed) as u32 })
    }

    pub fn finish(&mut self) -> Result<()> {
        let bytes = std::mem::take(&mut self.unwritten_bytes);
        self.directory.write_bytes(&self.file, &bytes, self.written_bytes)?;
        self.written_bytes += bytes.len() as u64;
        Ok(())
    }

    /// Returns the input of [`unpack_block`].
    pub fn read_block(&self, BlockReference { offset, length, checksum }: BlockReference) -> Result<Vec<u8>> {
        let mut packed = vec![0; length as usize];
        self.file.read_exact_at(&mut packed, offset)?;
        if XxHash3_64::oneshot(&packed) as u32 != checksum {
            let message = format!("the {length} bytes at offset {offset} fail their checksum");
            return Err(io::Error::other(message).into());
        }
        Ok(packed)
    }
}

#[test]
fn temporary_file_leaves_the_reserve() {
    let measure_space = Arc::new(|| Ok(DiskSpace { free_bytes: 810, reserve_bytes: 800 }));
    let directory = ScratchDirectory { node: NodeId(7), measure_space, ..ScratchDirectory::create_unlimited() };
    let file = directory.create_file().unwrap();
    directory.write_bytes(&file, &[0; 10], 0).unwrap();
    let message = directory.write_bytes(&file, &[0; 11], 0).unwrap_err().to_string();
    assert!(message.starts_with("the disk of node 7 is full: 799 bytes are free"), "{message}");
    assert_eq!(file.metadata().unwrap().len(), 10);
}
