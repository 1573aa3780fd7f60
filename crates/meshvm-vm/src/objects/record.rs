//! Copying records of the current partition into the heap.
//!
//! A record takes one allocation: its `RecordSource`, the tuple of its key and its value, and the fields of that value
//! if it is a list or a dict. The source is the offsets of the document's keys, which are zero unless the host has them,
//! the document, the key, and the length of the key. The key and the strs of the value are spans of it.

use std::ops::Range;

use meshvm_document::KeyOffsets;

use super::RecordBuffer;
use crate::fault::Result;
use crate::heap::{HEAP_WORDS_MAX, Heap, WORD_BYTES, new_memory_error};
use crate::value::{Block, Kind, Span, Value};

const KEY_LENGTH_BYTES: usize = size_of::<u16>();
const DOCUMENT_START: usize = size_of::<KeyOffsets>();
/// Covers every key that `KeyOffsets` can point to, and the first bytes of its value.
pub(crate) const INDEXED_BYTES: usize = 256 + 40;
pub(super) const OBJECT_WORDS: usize = 5;
/// The cost of a record besides its bytes.
const RECORD_GAS: usize = 5;
/// The heap grows by at most this many words more than a record needs, so that they are still in the CPU cache when used.
const GROWTH_WORDS_MAX: usize = 192;

/// The length of a record's source in words.
#[inline(always)]
pub(super) fn measure_source(key: &[u8], document: &[u8]) -> usize {
    (DOCUMENT_START + document.len() + key.len() + KEY_LENGTH_BYTES).div_ceil(WORD_BYTES)
}

/// Whether `document` is a dict with fewer than 16 keys, which is what the objects of [`fill_record`] describe.
#[inline(always)]
pub(super) fn is_small_dict(document: &[u8]) -> bool {
    matches!(document, [0x80..=0x8f, ..])
}

/// Writes a record into `words`, which are zero and have the heap offset `offset`. Returns its objects: the key, the dict,
/// and the dict's length, document and source.
#[inline(always)]
pub(super) fn fill_record<'a>(
    words: &'a mut [Value],
    offset: usize,
    (key, document): (&[u8], &[u8]),
    key_offsets: &KeyOffsets,
) -> &'a mut [Value; OBJECT_WORDS] {
    let (source_words, objects) = words.split_last_chunk_mut().expect("a record ends with its objects");
    let key_start = DOCUMENT_START + document.len();
    let length = key_start + key.len() + KEY_LENGTH_BYTES;
    let source = Span { offset: offset * WORD_BYTES, length, is_in_input: false, is_known_ascii: false };
    let encoding = Span { offset: source.offset + DOCUMENT_START, length: document.len(), ..source };
    *objects = [
        Value::from_span(Kind::Str, Span { offset: source.offset + key_start, length: key.len(), ..source }),
        get_dict(offset + source_words.len()),
        Value::from_usize(usize::from(document.first().unwrap_or(&0) & 0x0f)),
        Value::from_span(Kind::Document, encoding),
        Value::from_span(Kind::RecordSource, source),
    ];
    let bytes = &mut bytemuck::cast_slice_mut(source_words)[..length];
    bytes[..DOCUMENT_START].copy_from_slice(key_offsets);
    bytes[length - KEY_LENGTH_BYTES..].copy_from_slice(&(key.len() as u16).to_le_bytes());
    copy_short_bytes(&mut bytes[key_start..length - KEY_LENGTH_BYTES], key);
    bytes[DOCUMENT_START..key_start].copy_from_slice(document);
    objects
}

#[inline(always)]
fn get_tuple(tuple_offset: usize) -> Value {
    Value::from_block(Kind::Tuple, Block { offset: tuple_offset, length: 2 })
}

#[inline(always)]
fn get_dict(tuple_offset: usize) -> Value {
    Value::from_block(Kind::Dict, Block { offset: tuple_offset + 2, length: 3 })
}

#[inline(always)]
fn compute_record_gas(source_words: usize) -> usize {
    RECORD_GAS + source_words / 2
}

/// Extends the heap for several records at a time, and removes the unused words when it is dropped.
pub(crate) struct RecordWriter<'a> {
    heap: &'a mut Heap,
    /// The heap offsets of the first record, and after the last.
    start: usize,
    end: usize,
}

impl<'a> RecordWriter<'a> {
    pub(crate) fn new(heap: &'a mut Heap) -> Self {
        Self { start: heap.words.len(), end: heap.words.len(), heap }
    }

    /// Returns the tuple of the key and the value.
    #[inline(always)]
    pub(crate) fn write_record(&mut self, key: &[u8], document: &[u8], key_offsets: &KeyOffsets) -> Result<Value> {
        let source_words = measure_source(key, document);
        self.heap.charge(compute_record_gas(source_words))?;
        let (offset, tuple_offset) = (self.end, self.end + source_words);
        self.end = tuple_offset + OBJECT_WORDS;
        if self.end > self.heap.words.len() {
            self.extend_heap()?;
        }
        let [.., encoding, etag] =
            *fill_record(&mut self.heap.words[offset..self.end], offset, (key, document), key_offsets);
        if !is_small_dict(document) {
            self.decode_value(tuple_offset, encoding, etag)?;
        }
        Ok(get_tuple(tuple_offset))
    }

    /// [`Self::write_record`] for the small dicts with which `indexes` start, with one copy for all. Appends their tuples to
    /// `tuples`, and returns the sum of their digests. Near the limit of the heap it writes none.
    pub(crate) fn copy_records(
        &mut self,
        buffer: &RecordBuffer,
        indexes: Range<usize>,
        tuples: &mut Vec<Value>,
    ) -> Result<u64> {
        let (source, lengths) = buffer.get_small_dicts(indexes);
        if source.is_empty() || self.end + source.len() > HEAP_WORDS_MAX {
            return Ok(0);
        }
        self.heap.charge(lengths.clone().map(|length| compute_record_gas(length - OBJECT_WORDS)).sum())?;
        self.heap.words.truncate(self.end);
        self.heap.words.extend_from_slice(source);
        let (words, mut end, mut digest_sum) = (&mut self.heap.words[..], self.end, 0_u64);
        tuples.extend(lengths.map(|length| {
            let (start_byte, tuple_offset) = (end * WORD_BYTES, end + length - OBJECT_WORDS);
            end += length;
            let [key, digest, _, document, source] = &mut words[tuple_offset..end] else {
                unreachable!("a record has OBJECT_WORDS objects")
            };
            digest_sum = digest_sum.wrapping_add(bytemuck::cast(std::mem::replace(digest, get_dict(tuple_offset))));
            for span in [key, document, source] {
                *span = span.add_span_offset(start_byte);
            }
            get_tuple(tuple_offset)
        }));
        self.end = self.heap.words.len();
        Ok(digest_sum)
    }

    #[cold]
    fn extend_heap(&mut self) -> Result<()> {
        if self.end > HEAP_WORDS_MAX {
            return Err(new_memory_error());
        }
        let growth = (self.heap.words.len() - self.start).min(GROWTH_WORDS_MAX);
        self.heap.words.resize(HEAP_WORDS_MAX.min(self.end + growth), Value::ZERO);
        Ok(())
    }

    /// Replaces the second item of the tuple at `tuple_offset`, and the fields after it, with the value of `encoding`.
    #[inline(never)]
    fn decode_value(&mut self, tuple_offset: usize, encoding: Value, etag: Value) -> Result<()> {
        self.heap.words.truncate(tuple_offset + 2);
        let value = self.heap.decode_with_etag(encoding.to_span(), Some(etag));
        (self.start, self.end) = (self.heap.words.len(), self.heap.words.len());
        value.map(|value| self.heap.words[tuple_offset + 1] = value)
    }
}

impl Drop for RecordWriter<'_> {
    fn drop(&mut self) {
        self.heap.words.truncate(self.end);
    }
}

/// `destination.copy_from_slice(source)`, without a call of `memcpy` for a key of typical length.
#[inline(always)]
fn copy_short_bytes(destination: &mut [u8], source: &[u8]) {
    if let length @ 8..=16 = source.len() {
        destination[..8].copy_from_slice(&source[..8]);
        destination[length - 8..].copy_from_slice(&source[length - 8..]);
    } else {
        destination.copy_from_slice(source);
    }
}

/// The key and the document in the bytes of a `RecordSource`.
pub(super) fn split_source(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (rest, key_length) = bytes.get(DOCUMENT_START..)?.split_last_chunk()?;
    let (document, key) = rest.split_at(rest.len().checked_sub(u16::from_le_bytes(*key_length).into())?);
    Some((key, document))
}

impl Heap {
    /// The offsets and the first bytes of `document`, if that is shorter than `length_limit`, a power of two, and is still within
    /// the `RecordSource` `etag`.
    #[inline(always)]
    pub(crate) fn read_key_offsets(
        &self,
        document: Value,
        etag: Value,
        length_limit: usize,
    ) -> Option<(&KeyOffsets, &[u8; INDEXED_BYTES])> {
        let start = etag.to_span().offset;
        let expected = Span { offset: start + DOCUMENT_START, length: 0, is_in_input: false, is_known_ascii: false };
        let is_expected = document.clear_length_bits(length_limit - 1) == Value::from_span(Kind::Document, expected);
        (etag.has_tag(Kind::RecordSource) && is_expected).then_some(())?;
        let (key_offsets, bytes) =
            self.get_heap_bytes().get(start..start + DOCUMENT_START + INDEXED_BYTES)?.split_first_chunk()?;
        Some((key_offsets, bytes.first_chunk()?))
    }
}
