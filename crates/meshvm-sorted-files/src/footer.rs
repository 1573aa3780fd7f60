//! The end of a file: a [`Footer`] in postcard's encoding, its length and the format's signature.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::block::find_partition_point;
use crate::keys::{KEY_BYTES_MAX, count_shared_bytes};

const SIGNATURE: [u8; 8] = *b"MVMREC04";
const GROUP_LENGTH: usize = 16;
pub(crate) const TRAILER_BYTES: usize = size_of::<u32>() + SIGNATURE.len();

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Footer {
    pub put_count: u64,
    pub tombstone_count: u64,
    pub first_key: Vec<u8>,
    pub block_lengths: Vec<u32>,
    pub block_hashes: Vec<[u8; 8]>,
    /// The size of each block's largest entry, in 255ths of the size of all its entries, rounded up.
    pub largest_entry_shares: Vec<u8>,
    /// Each block has a separator, which is greater than its keys and not greater than those of the next block. These
    /// are the lengths of the prefix that it shares with the previous one, and of its part of `separator_suffixes`.
    pub separator_lengths: Vec<(u16, u16)>,
    pub separator_suffixes: Vec<u8>,
    /// The indices of the blocks that have a range tombstone, which `filter` cannot describe.
    pub range_blocks: Vec<u32>,
    /// The index and the only key of each block that has a large value.
    pub large_blocks: Vec<(u32, Vec<u8>)>,
    /// A Bloom filter of the keys and of their partitions, or empty.
    pub filter: Vec<[u8; 8]>,
    /// The dictionary of the zstd blocks, or empty.
    pub dictionary: Vec<u8>,
}

pub(crate) fn append_trailer(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend((bytes.len() as u32).to_le_bytes());
    bytes.extend(SIGNATURE);
    bytes
}

/// Returns the size of the footer that ends with `trailer`, which is included.
pub(crate) fn decode_footer_length(trailer: &[u8; TRAILER_BYTES]) -> Option<usize> {
    Some(u32::from_le_bytes(trailer.strip_suffix(&SIGNATURE)?.try_into().ok()?) as usize + TRAILER_BYTES)
}

impl Footer {
    pub(crate) fn push_separator(&mut self, previous: &[u8], separator: &[u8]) {
        let shared_length = count_shared_bytes(previous, separator);
        self.separator_lengths.push((shared_length as u16, (separator.len() - shared_length) as u16));
        self.separator_suffixes.extend_from_slice(&separator[shared_length..]);
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        append_trailer(postcard::to_stdvec(self).expect("a Footer has only integers and vectors"))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let footer: Self = postcard::from_bytes(bytes.split_last_chunk::<TRAILER_BYTES>()?.0).ok()?;
        let block_count = footer.block_lengths.len();
        let is_valid = footer.block_hashes.len() == block_count
            && footer.largest_entry_shares.len() == block_count
            && footer.separator_lengths.len() == block_count
            && footer
                .large_blocks
                .iter()
                .all(|(index, key)| (*index as usize) < block_count && key.len() <= KEY_BYTES_MAX);
        is_valid.then_some(footer)
    }
}

/// Returns the first 8 bytes, padded with zeros. If heads differ, their keys have the same order.
fn compute_head(key: &[u8]) -> u64 {
    (0..8).fold(0, |head, index| head << 8 | u64::from(key.get(index).copied().unwrap_or(0)))
}

#[derive(Clone, Copy)]
struct IndexEntry {
    hash: u64,
    end_offset: u32,
    separator_end: u32,
}

/// Where a file's blocks are, and which keys they have. It has at least one block.
pub(crate) struct BlockIndex {
    /// The separator of the last block.
    pub end_key: Vec<u8>,
    /// All separators start with this many bytes of `end_key`, which `separators` omits.
    prefix_length: usize,
    separators: Vec<u8>,
    entries: Vec<IndexEntry>,
    /// The head of the last separator of each full group of blocks. A search of these has few misses of the CPU's cache.
    group_heads: Vec<u64>,
}

impl BlockIndex {
    pub(crate) fn build(footer: &Footer) -> Option<Self> {
        let (first_lengths, other_lengths) = footer.separator_lengths.split_first()?;
        let prefix_length = usize::from(other_lengths.iter().map(|lengths| lengths.0).fold(first_lengths.1, u16::min));
        let (mut separator, mut suffixes, mut end_offset) = (Vec::new(), &footer.separator_suffixes[..], 0u32);
        let (mut separators, mut entries) = (Vec::new(), Vec::with_capacity(footer.block_lengths.len()));
        for (index, &(shared_length, suffix_length)) in footer.separator_lengths.iter().enumerate() {
            let suffix = suffixes.split_off(..usize::from(suffix_length))?;
            let is_too_long = usize::from(shared_length) + suffix.len() > KEY_BYTES_MAX + 1;
            if is_too_long || suffix <= separator.get(usize::from(shared_length)..)? {
                return None;
            }
            separator.truncate(shared_length.into());
            separator.extend_from_slice(suffix);
            separators.extend_from_slice(separator.get(prefix_length..)?);
            end_offset = end_offset.checked_add(footer.block_lengths[index])?;
            let hash = u64::from_le_bytes(footer.block_hashes[index]);
            entries.push(IndexEntry { hash, end_offset, separator_end: separators.len().try_into().ok()? });
        }
        separators.shrink_to_fit();
        let mut index = Self { end_key: separator, prefix_length, separators, entries, group_heads: Vec::new() };
        let last_blocks = (GROUP_LENGTH - 1..index.entries.len()).step_by(GROUP_LENGTH);
        index.group_heads = last_blocks.map(|block| compute_head(index.get_separator_suffix(block))).collect();
        Some(index)
    }

    pub(crate) fn get_block_count(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn get_hash(&self, index: usize) -> u64 {
        self.entries[index].hash
    }

    /// `index` may be the number of blocks.
    pub(crate) fn get_offset(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| self.entries[previous].end_offset as usize)
    }

    pub(crate) fn get_byte_range(&self, indices: Range<usize>) -> Range<usize> {
        self.get_offset(indices.start)..self.get_offset(indices.end)
    }

    /// Returns the number of blocks that end at or before `offset`.
    pub(crate) fn count_blocks_before(&self, offset: usize) -> usize {
        self.entries.partition_point(|entry| entry.end_offset as usize <= offset)
    }

    fn get_separator_suffix(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |previous| self.entries[previous].separator_end);
        &self.separators[start as usize..self.entries[index].separator_end as usize]
    }

    /// Returns the part of `key` that is compared with the separators, or else the result of any search for it.
    fn strip_prefix<'a>(&self, key: &'a [u8]) -> Result<&'a [u8], usize> {
        let prefix = &self.end_key[..self.prefix_length];
        key.strip_prefix(prefix).ok_or_else(|| if key < prefix { 0 } else { self.entries.len() })
    }

    /// Returns the index of the first block whose separator is greater than `key`, or the number of blocks.
    pub(crate) fn find_block(&self, key: &[u8]) -> usize {
        match self.strip_prefix(key) {
            Ok(suffix) => {
                let head = compute_head(suffix);
                let first_group = self.group_heads.partition_point(|&other| other < head);
                let is_tied = self.group_heads.get(first_group) == Some(&head);
                let last_group =
                    if is_tied { self.group_heads.partition_point(|&other| other <= head) } else { first_group };
                let blocks = first_group * GROUP_LENGTH..self.entries.len().min((last_group + 1) * GROUP_LENGTH);
                find_partition_point(blocks, |index| self.get_separator_suffix(index) <= suffix)
            }
            Err(index) => index,
        }
    }

    /// Returns the index after the last block from `start` on that can have a key below `end_key`.
    pub(crate) fn find_end_block(&self, start: usize, end_key: &[u8]) -> usize {
        let last_index = self.strip_prefix(end_key).map(|suffix| {
            let is_before = |index| self.get_separator_suffix(index) < suffix;
            // Most ranges end in their first block.
            if is_before(start) { find_partition_point(start + 1..self.entries.len(), is_before) } else { start }
        });
        (last_index.unwrap_or_else(|index| index).max(start) + 1).min(self.entries.len())
    }

    pub(crate) fn get_heap_bytes(&self) -> usize {
        self.end_key.capacity()
            + self.separators.capacity()
            + size_of_val(&self.entries[..])
            + size_of_val(&self.group_heads[..])
    }
}
