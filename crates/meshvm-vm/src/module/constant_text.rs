//! Short constant strs, prepared for comparisons that take no branch on their length.

use std::sync::atomic::{AtomicU8, Ordering};

use meshvm_document::KeyOffsets;

use crate::bytecode::Constant;
use crate::objects::INDEXED_BYTES;

#[derive(Debug, Default)]
pub(crate) struct ConstantText {
    /// Little-endian, padded with zeros.
    words: [u64; 2],
    masks: [u64; 2],
    length: u8,
    /// An inline cache: the index among a record's keys at which this str was last found. It affects only speed.
    key_index: AtomicU8,
}

impl ConstantText {
    pub(crate) const BYTES_MAX: usize = 16;

    pub(super) fn new(constant: &Constant) -> Option<Self> {
        let Constant::Str(text) = constant else { return None };
        let (mut bytes, mut mask) = ([0; Self::BYTES_MAX], [0; Self::BYTES_MAX]);
        bytes.get_mut(..text.len())?.copy_from_slice(text.as_bytes());
        mask[..text.len()].fill(u8::MAX);
        let (words, masks) = (bytemuck::cast(bytes), bytemuck::cast(mask));
        Some(Self { words, masks, length: text.len() as u8, key_index: AtomicU8::new(0) })
    }

    pub(crate) fn len(&self) -> usize {
        self.length.into()
    }

    /// `bytes` must have at least `BYTES_MAX`.
    #[inline(always)]
    pub(crate) fn is_prefix_of(&self, bytes: &[u8]) -> bool {
        let words: [u64; 2] = bytemuck::pod_read_unaligned(&bytes[..Self::BYTES_MAX]);
        words[0] & self.masks[0] == self.words[0] && words[1] & self.masks[1] == self.words[1]
    }

    /// The offset of the value of this key in the map that `bytes` start with, if `key_offsets` has the key.
    #[inline(always)]
    pub(crate) fn locate_value(&self, key_offsets: &KeyOffsets, bytes: &[u8; INDEXED_BYTES]) -> Option<usize> {
        let mut offset = key_offsets[usize::from(self.key_index.load(Ordering::Relaxed)) % key_offsets.len()];
        if !self.is_key_at(bytes, offset) {
            offset = self.search_keys(key_offsets, bytes)?;
        }
        Some(usize::from(offset) + 1 + self.len() % 32)
    }

    /// Offset zero holds the header of the map, and so never matches.
    #[inline(always)]
    fn is_key_at(&self, bytes: &[u8; INDEXED_BYTES], offset: u8) -> bool {
        bytes[usize::from(offset)] == 0xa0 | self.length && self.is_prefix_of(&bytes[usize::from(offset) + 1..])
    }

    #[cold]
    fn search_keys(&self, key_offsets: &KeyOffsets, bytes: &[u8; INDEXED_BYTES]) -> Option<u8> {
        let index =
            key_offsets.iter().take_while(|offset| **offset != 0).position(|offset| self.is_key_at(bytes, *offset))?;
        self.key_index.store(index as u8, Ordering::Relaxed);
        Some(key_offsets[index])
    }
}
