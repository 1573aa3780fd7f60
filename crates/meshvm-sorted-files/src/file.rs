//! One open file. Every byte that leaves this module has been checked against the hash in the file's reference.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use twox_hash::{XxHash3_64, XxHash3_128};

use crate::block::Block;
use crate::codec::{Dictionary, decompress_block};
use crate::directory::ReadableFile;
use crate::error::{Error, FileRange, Result};
use crate::file_store::{FileStore, NamePin};
use crate::filter::{hash_key, may_contain};
use crate::footer::{BlockIndex, Footer, TRAILER_BYTES, decode_footer_length};
use crate::lock;

pub(crate) const FILE_EXTENSION: &str = ".records";
const FOOTER_BYTES_PER_BLOCK: usize = 16;
const VERIFICATION_READ_BYTES: usize = 1 << 20;

/// Identifies the content of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileReference {
    /// The hash of the footer.
    pub hash: u128,
    pub byte_count: u64,
}

impl FileReference {
    pub fn get_name(&self) -> String {
        format!("{:032x}{FILE_EXTENSION}", self.hash)
    }

    pub(crate) fn create_damage_error(&self, reason: impl Into<String>) -> Error {
        Error::Damaged { file_name: self.get_name(), reason: reason.into() }
    }

    pub(crate) fn convert_read_error(&self, error: io::Error) -> Error {
        match error.kind() {
            io::ErrorKind::NotFound => self.create_damage_error("it is missing"),
            io::ErrorKind::UnexpectedEof => {
                self.create_damage_error(format!("it has fewer than {} bytes", self.byte_count))
            }
            kind => io::Error::new(kind, format!("failed to read the record file {}: {error}", self.get_name())).into(),
        }
    }

    fn read_footer(&self, handle: &dyn ReadableFile) -> Result<Vec<u8>> {
        let read_suffix = |length: usize| {
            let offset = self.byte_count.checked_sub(length as u64);
            let offset = offset.ok_or_else(|| self.create_damage_error(format!("its footer has {length} bytes")))?;
            let mut bytes = vec![0; length];
            handle.read_at(offset, &mut bytes).map_err(|error| self.convert_read_error(error))?;
            Ok::<_, Error>(bytes)
        };
        let length = read_suffix(TRAILER_BYTES)?.first_chunk().and_then(decode_footer_length);
        let footer = read_suffix(length.ok_or_else(|| self.create_damage_error("it lacks the signature"))?)?;
        if XxHash3_128::oneshot(&footer) != self.hash {
            return Err(self.create_damage_error("its footer has the wrong hash"));
        }
        Ok(footer)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMode {
    /// Waits for the disk.
    Blocking,
    /// Fails with [`Error::NotResident`] instead.
    NonBlocking,
    /// Waits for the disk, and neither uses the block cache nor takes its lock. For threads of low priority.
    Background,
}

/// Unverified bytes of a file.
#[derive(Default)]
pub(crate) struct ReadBuffer {
    bytes: Vec<u8>,
    pub blocks: Range<usize>,
}

/// An open file, which is not removed while this value exists.
pub struct SortedFile {
    reference: FileReference,
    handle: Arc<dyn ReadableFile>,
    store: FileStore,
    _pin: NamePin,
    pub(crate) put_count: u64,
    pub(crate) tombstone_count: u64,
    pub(crate) first_key: Vec<u8>,
    pub(crate) index: BlockIndex,
    range_blocks: Vec<u32>,
    large_blocks: Vec<(u32, Vec<u8>)>,
    largest_entry_shares: Vec<u8>,
    filter: Vec<[u8; 8]>,
    pub(crate) dictionary: Option<Arc<Dictionary>>,
}

impl SortedFile {
    pub(crate) fn open(
        store: &FileStore,
        reference: FileReference,
        handle: Arc<dyn ReadableFile>,
        pin: NamePin,
    ) -> Result<Self> {
        let footer_bytes = reference.read_footer(&*handle)?;
        let decode_footer = || {
            let mut footer = Footer::decode(&footer_bytes)?;
            let index = BlockIndex::build(&footer)?;
            let byte_count = index.get_offset(index.get_block_count()) + footer_bytes.len();
            let dictionary = match std::mem::take(&mut footer.dictionary) {
                bytes if bytes.is_empty() => None,
                bytes => Some(store.load_dictionary(bytes)?),
            };
            (byte_count as u64 == reference.byte_count && footer.first_key < index.end_key)
                .then_some((footer, index, dictionary))
        };
        let (mut footer, index, dictionary) =
            decode_footer().ok_or_else(|| reference.create_damage_error("its footer is malformed"))?;
        footer.filter.shrink_to_fit();
        let file = Self {
            reference,
            handle,
            store: store.clone(),
            _pin: pin,
            put_count: footer.put_count,
            tombstone_count: footer.tombstone_count,
            first_key: footer.first_key,
            index,
            range_blocks: footer.range_blocks,
            large_blocks: footer.large_blocks,
            largest_entry_shares: footer.largest_entry_shares,
            filter: footer.filter,
            dictionary,
        };
        store.shared.index_bytes.fetch_add(file.get_heap_bytes(), Ordering::Relaxed);
        Ok(file)
    }

    pub fn get_reference(&self) -> FileReference {
        self.reference
    }

    pub(crate) fn get_store(&self) -> &FileStore {
        &self.store
    }

    /// Without the dictionary, which files can share.
    fn get_heap_bytes(&self) -> usize {
        size_of::<Self>()
            + self.first_key.capacity()
            + self.index.get_heap_bytes()
            + size_of_val(&self.range_blocks[..])
            + self.large_blocks.iter().map(|block| size_of_val(block) + block.1.capacity()).sum::<usize>()
            + self.largest_entry_shares.capacity()
            + size_of_val(&self.filter[..])
    }

    /// Whether the filter admits `hash`. It knows nothing of range tombstones.
    pub(crate) fn may_contain(&self, hash: u64) -> bool {
        may_contain(&self.filter, hash)
    }

    pub(crate) fn has_range_tombstone(&self, blocks: Range<usize>) -> bool {
        let position = self.range_blocks.partition_point(|&index| (index as usize) < blocks.start);
        self.range_blocks.get(position).is_some_and(|&index| (index as usize) < blocks.end)
    }

    /// Whether the footer names no tombstone, and lists its large blocks in order.
    pub(crate) fn has_plain_footer(&self) -> bool {
        let is_ordered = self.large_blocks.is_sorted_by(|left, right| left.0 < right.0);
        is_ordered && self.tombstone_count == 0 && self.range_blocks.is_empty()
    }

    pub(crate) fn has_large_values(&self) -> bool {
        !self.large_blocks.is_empty()
    }

    /// Returns the key of the block if it has a large value.
    pub(crate) fn get_large_key(&self, block_index: usize) -> Option<&[u8]> {
        let position = self.large_blocks.binary_search_by_key(&block_index, |block| block.0 as usize).ok()?;
        Some(&self.large_blocks[position].1)
    }

    /// Estimates, without a read, the bytes that a newer entry for `key`, which is in the file's range, makes obsolete.
    /// A tombstone is assumed to hide the largest entry of its block, and a put to be as large as the small value that it replaces.
    pub(crate) fn estimate_obsolete_bytes(&self, key: &[u8], is_tombstone: bool) -> u64 {
        if !is_tombstone && self.large_blocks.is_empty() || !self.may_contain(hash_key(key)) {
            return 0;
        }
        let index = self.index.find_block(key);
        if !self.get_large_key(index).map_or(is_tombstone, |large_key| large_key == key) {
            return 0;
        }
        let block_bytes = (self.index.get_byte_range(index..index + 1).len() + FOOTER_BYTES_PER_BLOCK) as u64;
        (block_bytes * u64::from(self.largest_entry_shares[index])).div_ceil(255)
    }

    /// Reads `blocks` with one call.
    pub(crate) fn read_blocks(&self, blocks: Range<usize>, mode: ReadMode, buffer: &mut ReadBuffer) -> Result<()> {
        let Range { start, end } = self.index.get_byte_range(blocks.clone());
        buffer.blocks = 0..0;
        buffer.bytes.resize(end - start, 0);
        let is_read = match mode {
            ReadMode::NonBlocking => self.handle.read_resident_at(start as u64, &mut buffer.bytes),
            _ => self.handle.read_at(start as u64, &mut buffer.bytes).map(|()| true),
        };
        if !is_read.map_err(|error| self.reference.convert_read_error(error))? {
            let range = FileRange { file: self.handle.clone(), range: start as u64..end as u64 };
            return Err(Error::NotResident(vec![range]));
        }
        buffer.blocks = blocks;
        Ok(())
    }

    fn verify_block<'a>(&self, index: usize, buffer: &'a ReadBuffer) -> Result<&'a [u8]> {
        let (range, start) = (self.index.get_byte_range(index..index + 1), self.index.get_offset(buffer.blocks.start));
        let stored = &buffer.bytes[range.start - start..range.end - start];
        if XxHash3_64::oneshot(stored) != self.index.get_hash(index) {
            return Err(self.reference.create_damage_error(format!("block {index} at {range:?} has the wrong hash")));
        }
        Ok(stored)
    }

    pub(crate) fn decode_block(&self, index: usize, buffer: &ReadBuffer) -> Result<Arc<Block>> {
        let block = decompress_block(self.verify_block(index, buffer)?, self.dictionary.as_deref());
        let block = block.and_then(Block::decode).map(Arc::new);
        block.ok_or_else(|| self.reference.create_damage_error(format!("block {index} is malformed")))
    }

    pub(crate) fn get_cached_block(&self, index: usize, mode: ReadMode) -> Option<Arc<Block>> {
        (mode != ReadMode::Background).then(|| lock(&self.store.shared.cache).get((self.reference.hash, index)))?
    }

    pub(crate) fn cache_block(&self, index: usize, block: &Arc<Block>, mode: ReadMode) {
        if mode != ReadMode::Background {
            lock(&self.store.shared.cache).insert((self.reference.hash, index), block);
        }
    }

    pub(crate) fn load_block(&self, index: usize, mode: ReadMode) -> Result<Arc<Block>> {
        if let Some(block) = self.get_cached_block(index, mode) {
            return Ok(block);
        }
        let mut buffer = ReadBuffer::default();
        self.read_blocks(index..index + 1, mode, &mut buffer)?;
        let block = self.decode_block(index, &buffer)?;
        self.cache_block(index, &block, mode);
        Ok(block)
    }

    /// Returns verified bytes from `offset` on, for a copy of the file or a scrub: at most `bytes_max`, and at least
    /// one unless the file ends at `offset`.
    pub fn read_bytes(&self, offset: u64, bytes_max: usize, mode: ReadMode) -> Result<Vec<u8>> {
        let (offset, block_count) = (offset.min(self.reference.byte_count) as usize, self.index.get_block_count());
        let first_block = self.index.count_blocks_before(offset);
        let mut bytes = if first_block == block_count {
            let range = self.index.get_offset(block_count) as u64..self.reference.byte_count;
            let mut probe = vec![0; if mode == ReadMode::NonBlocking { (range.end - range.start) as usize } else { 0 }];
            let is_resident = probe.is_empty()
                || (self.handle.read_resident_at(range.start, &mut probe))
                    .map_err(|error| self.reference.convert_read_error(error))?;
            if !is_resident {
                return Err(Error::NotResident(vec![FileRange { file: self.handle.clone(), range }]));
            }
            self.reference.read_footer(&*self.handle)?
        } else {
            let end_block = self.index.count_blocks_before(offset.saturating_add(bytes_max)).max(first_block + 1);
            let mut buffer = ReadBuffer::default();
            self.read_blocks(first_block..end_block, mode, &mut buffer)?;
            (first_block..end_block).try_for_each(|index| self.verify_block(index, &buffer).map(drop))?;
            buffer.bytes
        };
        bytes.drain(..offset - self.index.get_offset(first_block));
        bytes.truncate(bytes_max.max(1));
        Ok(bytes)
    }

    /// Checks every byte of the file.
    pub fn verify(&self) -> Result<()> {
        let mut offset = 0;
        while offset < self.reference.byte_count {
            offset += self.read_bytes(offset, VERIFICATION_READ_BYTES, ReadMode::Background)?.len() as u64;
        }
        Ok(())
    }
}

impl Drop for SortedFile {
    fn drop(&mut self) {
        self.store.shared.index_bytes.fetch_sub(self.get_heap_bytes(), Ordering::Relaxed);
    }
}
