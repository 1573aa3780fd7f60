//! Conversion between the positions of characters and their byte offsets in a str, which is UTF-8.
//!
//! A long str that is not ASCII gets an index at its first use in a stop, after which a conversion takes logarithmic time.

use std::cell::RefCell;

pub(crate) use bytecount::num_chars as count_characters;

use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::value::{Kind, Value};

const CHUNK_BYTES: usize = 128;
const INDEXED_BYTES_MIN: usize = 2 * CHUNK_BYTES;
const INDEX_COUNT_MAX: usize = 8;
const CONVERSION_GAS: usize = 12;

/// For each recently used str, most recent first, the number of characters before each chunk and before its end.
/// A miss costs gas, so the content must depend only on what the current stop has done.
#[derive(Debug, Default)]
pub(crate) struct CharacterIndexes(RefCell<Vec<(Value, Vec<u32>)>>);

impl CharacterIndexes {
    /// Due whenever an object moves.
    pub(crate) fn invalidate(&mut self) {
        self.0.get_mut().clear();
    }
}

pub(crate) fn is_character_start(byte: u8) -> bool {
    byte & 0xc0 != 0x80
}

/// The byte offset of the character `position` of `utf8`, or its length.
fn scan_for_character(utf8: &[u8], mut position: usize) -> usize {
    let mut start = 0;
    for word in utf8.as_chunks::<8>().0 {
        let word_bits = u64::from_le_bytes(*word);
        let start_bits = (!word_bits >> 7 | word_bits >> 6) & 0x0101_0101_0101_0101;
        let character_count = (start_bits.wrapping_mul(0x0101_0101_0101_0101) >> 56) as usize;
        let Some(rest) = position.checked_sub(character_count) else { break };
        (start, position) = (start + word.len(), rest);
    }
    (start..utf8.len()).filter(|offset| is_character_start(utf8[*offset])).nth(position).unwrap_or(utf8.len())
}

/// For less than 256 bytes, whose count fits in the byte lanes of a vector.
#[inline(always)]
fn count_chunk_characters(chunk: &[u8]) -> usize {
    chunk.iter().map(|byte| u8::from(is_character_start(*byte))).fold(0, u8::wrapping_add).into()
}

fn has_known_single_byte_items(text: Value) -> bool {
    text.to_span().is_known_ascii || text.has_tag(Kind::Bytes)
}

impl Heap {
    /// Calls `query` with the content of `text` and its index, which for a short str is `[0]`.
    #[inline]
    fn query_index<T>(&self, text: Value, query: impl FnOnce(&[u8], &[u32]) -> T) -> Result<T> {
        let bytes = self.get_bytes(text)?;
        if bytes.len() < INDEXED_BYTES_MIN {
            return self.charge(1 + bytes.len() / 16).map(|()| query(bytes, &[0]));
        }
        self.charge(CONVERSION_GAS)?;
        let mut indexes = self.character_indexes.0.borrow_mut();
        if let Some(rank) = indexes.iter().position(|(indexed, _)| *indexed == text) {
            indexes[..=rank].rotate_right(1);
        } else {
            self.charge(20 + bytes.len() / 32)?;
            let counts = bytes.chunks(CHUNK_BYTES).scan(0, |count, chunk| {
                *count += count_chunk_characters(chunk) as u32;
                Some(*count)
            });
            let mut index = Vec::with_capacity(bytes.len() / CHUNK_BYTES + 2);
            index.extend([0].into_iter().chain(counts));
            indexes.truncate(INDEX_COUNT_MAX - 1);
            indexes.insert(0, (text, index));
        }
        Ok(query(bytes, &indexes[0].1))
    }

    /// The number of items of a str or bytes before the byte `offset`.
    #[inline]
    pub(crate) fn convert_to_position(&self, text: Value, offset: usize) -> Result<usize> {
        if offset > self.get_byte_count(text)? {
            return Err(new_corruption_error());
        } else if has_known_single_byte_items(text) {
            return Ok(offset);
        }
        self.query_index(text, |bytes, index| {
            let chunk = (if offset == bytes.len() { usize::MAX } else { offset / CHUNK_BYTES }).min(index.len() - 1);
            index[chunk] as usize + count_chunk_characters(&bytes[(chunk * CHUNK_BYTES).min(offset)..offset])
        })
    }

    /// The byte offset of the item `position` of a str or bytes, or its length.
    #[inline]
    pub(crate) fn convert_to_offset(&self, text: Value, position: usize) -> Result<usize> {
        if has_known_single_byte_items(text) || position == 0 || position >= text.to_span().length {
            return Ok(position.min(text.to_span().length));
        }
        self.query_index(text, |bytes, index| {
            let chunk = index.partition_point(|count| *count as usize <= position) - 1;
            let start = (chunk * CHUNK_BYTES).min(bytes.len());
            start + scan_for_character(&bytes[start..], position - index[chunk] as usize)
        })
    }

    /// `len(text)` of a str or bytes.
    #[inline]
    pub(crate) fn get_text_length(&self, text: Value) -> Result<usize> {
        self.convert_to_position(text, text.to_span().length)
    }
}
