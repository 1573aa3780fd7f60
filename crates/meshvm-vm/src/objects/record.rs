//! Copying records of the current partition into the heap.
//!
//! A record takes one allocation: its `RecordSource`, the tuple of its key and its value, and the fields of that value
//! if it is a list or a dict. The source is the offsets of the document's keys, which are zero unless the host has them,
//! the document, the key, and the length of the key. The key and the strs of the value are spans of it.

use meshvm_document::KEY_OFFSET_COUNT;

use crate::fault::Result;
use crate::heap::{HEAP_WORDS_MAX, Heap, WORD_BYTES, new_memory_error};
use crate::value::{Block, Kind, Span, Value};

/// The part of `meshvm_document::DocumentIndex` that the heap keeps.
pub(crate) type FieldOffsets = [u8; KEY_OFFSET_COUNT];

const KEY_LENGTH_BYTES: usize = size_of::<u16>();
const DOCUMENT_START: usize = size_of::<FieldOffsets>();
/// Covers every key that `FieldOffsets` can point to, and the first bytes of its value.
pub(crate) const INDEXED_BYTES: usize = 256 + 40;
const OBJECT_WORDS: usize = 5;
/// The cost of a record besides its bytes.
const RECORD_GAS: usize = 5;
/// The heap grows by at most this many words more than a record needs, so that they are still in the CPU cache when used.
const GROWTH_WORDS_MAX: usize = 192;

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
    pub(crate) fn write_record(&mut self, key: &[u8], document: &[u8], key_offsets: &FieldOffsets) -> Result<Value> {
        let key_start = DOCUMENT_START + document.len();
        let length = key_start + key.len() + KEY_LENGTH_BYTES;
        let source_words = (length - 1) / WORD_BYTES + 1;
        self.heap.charge(RECORD_GAS + source_words / 2)?;
        let (offset, tuple_offset) = (self.end, self.end + source_words);
        self.end = tuple_offset + OBJECT_WORDS;
        if self.end > self.heap.words.len() {
            self.extend_heap()?;
        }
        let source = Span { offset: offset * WORD_BYTES, length, is_in_input: false, is_known_ascii: false };
        let encoding = Span { offset: source.offset + DOCUMENT_START, length: document.len(), ..source };
        let key_span = Span { offset: source.offset + key_start, length: key.len(), ..source };
        let etag = Value::from_span(Kind::RecordSource, source);
        let (source_words, objects) = self.heap.words[offset..self.end].split_at_mut(source_words);
        objects.copy_from_slice(&[
            Value::from_span(Kind::Str, key_span),
            Value::from_block(Kind::Dict, Block { offset: tuple_offset + 2, length: 3 }),
            Value::from_usize(usize::from(document.first().unwrap_or(&0) & 0x0f)),
            Value::from_span(Kind::Document, encoding),
            etag,
        ]);
        let bytes = &mut bytemuck::cast_slice_mut(source_words)[..length];
        bytes[..DOCUMENT_START].copy_from_slice(key_offsets);
        bytes[length - KEY_LENGTH_BYTES..].copy_from_slice(&(key.len() as u16).to_le_bytes());
        copy_short_bytes(&mut bytes[key_start..length - KEY_LENGTH_BYTES], key);
        bytes[DOCUMENT_START..key_start].copy_from_slice(document);
        // The objects above are those of a dict with fewer than 16 keys.
        if !matches!(document, [0x80..=0x8f, ..]) {
            self.decode_value(tuple_offset, Value::from_span(Kind::Document, encoding), etag)?;
        }
        Ok(Value::from_block(Kind::Tuple, Block { offset: tuple_offset, length: 2 }))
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
    /// The offsets and the first bytes of `document`, if that is still within the `RecordSource` `etag`.
    #[inline(always)]
    pub(crate) fn read_key_offsets(
        &self,
        document: Value,
        etag: Value,
    ) -> Option<(&FieldOffsets, &[u8; INDEXED_BYTES])> {
        let start = etag.to_span().offset;
        let expected =
            Span { offset: start + DOCUMENT_START, is_in_input: false, is_known_ascii: false, ..document.to_span() };
        (etag.has_tag(Kind::RecordSource) && document == Value::from_span(Kind::Document, expected)).then_some(())?;
        let (key_offsets, bytes) =
            self.get_heap_bytes().get(start..start + DOCUMENT_START + INDEXED_BYTES)?.split_first_chunk()?;
        Some((key_offsets, bytes.first_chunk()?))
    }
}
