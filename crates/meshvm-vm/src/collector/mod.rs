//! A copying garbage collector. It leaves its source intact, so a full collection can be measured and then discarded.
//!
//! The order of the copies depends only on the object graph, which makes images deterministic. It is breadth-first, which
//! puts similar objects in long runs that pack well.

mod folding;
mod packing;
mod pruning;

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::fault::{Result, new_corruption_error};
use crate::heap::{Heap, WORD_BYTES, new_memory_error};
use crate::limits::MEMORY_BYTES_MAX;
use crate::objects::{ETag, get_used_entry_words, is_dict_or_view};
use crate::value::{Block, Kind, Span, Value};

/// The longest span that counts against [`CopyOptions::short_input_bytes`].
const SHORT_INPUT_SPAN_BYTES_MAX: usize = 64;
const NUMBER_CHUNK_LENGTH: usize = 16;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CopyOptions {
    /// The referenced parts of the input are copied while [`Collector::input_bytes`] does not exceed this.
    pub input_copy_bytes_max: usize,
    /// Besides those, short spans of the input are copied up to this total length. They are not counted
    /// in [`Collector::input_bytes`], so the collection must be committed.
    pub short_input_bytes: usize,
    /// Drops the unused capacity of lists, dicts and strs.
    pub trims_capacity: bool,
    pub packs_dicts: bool,
    /// Also packs the small dicts of scalars in the input that are not decoded yet.
    pub decodes_input: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Collector {
    /// The offset of the first word that is collected, which is also the final offset of `survivors`.
    start: usize,
    survivors: Vec<Value>,
    /// The new offset of the block at each offset from `start` on; zero until it is copied.
    block_offsets: Vec<u32>,
    /// The indexes of `block_offsets` that are not zero.
    copied_indexes: Vec<u32>,
    /// The copy of each span that is longer than a word.
    span_copies: FxHashMap<Value, Value>,
    /// The new word offset of each shorter span, by its zero-padded content.
    short_span_offsets: FxHashMap<u64, u32>,
    /// The blocks of `survivors` that still hold old references.
    pending_blocks: VecDeque<Block>,
    /// The tuples of keys that were last used for packing, most recent first.
    recent_layouts: Vec<packing::KeyLayout>,
    options: CopyOptions,
    /// The total length of the references into the input that the last collection found.
    pub input_bytes: usize,
}

impl Collector {
    pub(crate) fn get_buffer_bytes(&self) -> usize {
        (self.survivors.capacity()
            + 2 * (self.span_copies.capacity() + self.short_span_offsets.capacity())
            + 2 * self.pending_blocks.capacity())
            * WORD_BYTES
            + (self.block_offsets.capacity() + self.copied_indexes.capacity()) * size_of::<u32>()
    }

    /// The length that the heap has after [`Self::commit`].
    pub(crate) fn get_end(&self) -> usize {
        self.start + self.survivors.len()
    }

    /// Collects the nursery. Its survivors stay in the nursery, and no old object moves.
    pub(crate) fn collect_nursery(&mut self, heap: &mut Heap, options: CopyOptions, roots: &mut [Value]) -> Result<()> {
        self.copy_reachable(heap, heap.nursery_start, options, roots)?;
        if options.packs_dicts {
            self.pack_old_dicts(heap)?;
        }
        for index in 0..heap.remembered.len() {
            let mut bits = heap.remembered[index];
            while bits != 0 {
                let offset = index * 64 + bits.trailing_zeros() as usize;
                heap.words[offset] = self.forward(heap, heap.words[offset])?;
                bits &= bits - 1;
            }
        }
        self.scan_pending_blocks(heap)?;
        self.commit(heap);
        Ok(())
    }

    /// Copies the objects from `start` on that `roots` reach, and updates `roots`, but not `heap`.
    pub(crate) fn copy_reachable(
        &mut self,
        heap: &Heap,
        start: usize,
        options: CopyOptions,
        roots: &mut [Value],
    ) -> Result<()> {
        (self.start, self.options, self.input_bytes) = (start, options, 0);
        self.survivors.clear();
        self.pending_blocks.clear();
        self.span_copies.clear();
        self.short_span_offsets.clear();
        self.recent_layouts.clear();
        // Most of a nursery is garbage, so this is less work than zeroing the whole table.
        self.copied_indexes.drain(..).for_each(|index| self.block_offsets[index as usize] = 0);
        self.block_offsets.resize(self.block_offsets.len().max(heap.words.len() - start), 0);
        for root in roots {
            *root = self.forward(heap, *root)?;
        }
        self.scan_pending_blocks(heap)
    }

    /// Replaces the collected part of `heap` with the copies.
    pub(crate) fn commit(&self, heap: &mut Heap) {
        heap.members.invalidate();
        heap.character_indexes.invalidate();
        heap.words.truncate(self.start);
        heap.words.extend_from_slice(&self.survivors);
    }

    fn scan_pending_blocks(&mut self, heap: &Heap) -> Result<()> {
        while let Some(block) = self.pending_blocks.pop_front() {
            let start = if block.length < NUMBER_CHUNK_LENGTH { block.offset } else { self.skip_numbers(block) };
            for index in start..block.offset + block.length {
                let value = self.survivors[index];
                if value.is_reference() {
                    self.survivors[index] = self.forward(heap, value)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the index after the whole chunks of immediate numbers with which `block` of the survivors starts.
    #[inline(never)]
    fn skip_numbers(&self, block: Block) -> usize {
        let chunks = self.survivors[block.to_range()].as_chunks::<NUMBER_CHUNK_LENGTH>().0;
        block.offset
            + NUMBER_CHUNK_LENGTH * chunks.iter().take_while(|chunk| Value::are_immediate_numbers(chunk)).count()
    }

    #[inline]
    fn forward(&mut self, heap: &Heap, value: Value) -> Result<Value> {
        if !value.is_reference() {
            Ok(value)
        } else if value.is_block() {
            self.forward_block(heap, value)
        } else {
            self.forward_span(heap, value)
        }
    }

    /// The offset of `word_count` more survivors.
    fn reserve(&self, word_count: usize) -> Result<usize> {
        if self.get_end() + word_count > MEMORY_BYTES_MAX / WORD_BYTES {
            Err(new_memory_error())
        } else {
            Ok(self.get_end())
        }
    }

    fn forward_block(&mut self, heap: &Heap, value: Value) -> Result<Value> {
        let block = value.to_block();
        if block.length == 0 {
            return Ok(value.with_block_offset(0));
        }
        let Some(index) = block.offset.checked_sub(self.start) else { return Ok(value) };
        if *self.block_offsets.get(index).ok_or_else(new_corruption_error)? == 0 {
            let words = heap.read(block)?;
            let packed_fields = match words.try_into() {
                Ok(fields) if is_dict_or_view(value) && self.options.packs_dicts => self.pack_dict(heap, fields)?,
                _ => None,
            };
            self.block_offsets[index] = self.reserve(block.length)? as u32;
            self.copied_indexes.push(index as u32);
            if let Some(fields) = packed_fields {
                self.survivors.extend_from_slice(&fields);
                return Ok(value.with_block_offset(self.block_offsets[index] as usize));
            }
            self.pending_blocks.push_back(Block { offset: self.survivors.len(), length: block.length });
            self.survivors.extend_from_slice(words);
            if self.options.trims_capacity {
                let start = self.survivors.len() - block.length;
                trim_capacity(value.kind(), &mut self.survivors[start..]);
            }
        }
        Ok(value.with_block_offset(self.block_offsets[index] as usize))
    }

    fn forward_span(&mut self, heap: &Heap, value: Value) -> Result<Value> {
        let span = value.to_span();
        if span.length == 0 {
            return Ok(value.with_span_offset(0));
        }
        if if span.is_in_input { !self.admit_input_span(span) } else { span.offset < self.start * WORD_BYTES } {
            return Ok(value);
        }
        if span.length <= WORD_BYTES && !value.has_tag(Kind::RecordSource) {
            return self.forward_short_span(heap, value);
        }
        if let Some(copy) = self.span_copies.get(&value) {
            return Ok(*copy);
        }
        let copy = if value.has_tag(Kind::RecordSource) {
            let offset = self.append_bytes(bytemuck::bytes_of(&heap.read_etag(value)?))?;
            Value::from_span(Kind::ETag, Span { offset, length: size_of::<ETag>(), ..span })
        } else {
            let buffer = heap.get_append_buffer(value).filter(|_| !self.options.trims_capacity);
            let bytes = heap.try_read_span(buffer.unwrap_or(span)).ok_or_else(new_corruption_error)?;
            value.with_span_offset(self.append_bytes(bytes)?).with_appendable_flag(buffer.is_some())
        };
        self.span_copies.insert(value, copy);
        Ok(copy)
    }

    /// Counts a reference into the input, and returns whether its bytes are copied.
    fn admit_input_span(&mut self, span: Span) -> bool {
        if span.length <= SHORT_INPUT_SPAN_BYTES_MAX.min(self.options.short_input_bytes) {
            self.options.short_input_bytes -= span.length;
            return true;
        }
        self.input_bytes += span.length;
        self.input_bytes <= self.options.input_copy_bytes_max
    }

    fn forward_short_span(&mut self, heap: &Heap, value: Value) -> Result<Value> {
        let content = load_short_bytes(heap.get_bytes(value)?);
        let end = self.get_end();
        let offset = *self.short_span_offsets.entry(content).or_insert(end as u32) as usize;
        if offset == end {
            self.reserve(1)?;
            self.survivors.push(bytemuck::cast(content));
        }
        Ok(value.with_span_offset(offset * WORD_BYTES))
    }

    /// Returns the byte offset of the copy of `bytes`.
    fn append_bytes(&mut self, bytes: &[u8]) -> Result<usize> {
        let (index, word_count) = (self.survivors.len(), bytes.len().div_ceil(WORD_BYTES));
        let offset = self.reserve(word_count)? * WORD_BYTES;
        self.survivors.resize(index + word_count, Value::ZERO);
        bytemuck::cast_slice_mut(&mut self.survivors[index..])[..bytes.len()].copy_from_slice(bytes);
        Ok(offset)
    }
}

/// The word that starts with `bytes`, of which there are 1 to 8, and ends with zeros.
#[inline(always)]
fn load_short_bytes(bytes: &[u8]) -> u64 {
    let length = bytes.len();
    if let Some((first, last)) = bytes.first_chunk().zip(bytes.last_chunk()) {
        return u64::from(u32::from_le_bytes(*first)) | u64::from(u32::from_le_bytes(*last)) << (8 * (length - 4));
    }
    [0, length / 2, length - 1].into_iter().fold(0, |word, index| word | u64::from(bytes[index]) << (8 * index))
}

/// Shortens the storage of the list or dict with `fields` to the part that is in use.
#[cold]
fn trim_capacity(kind: Kind, fields: &mut [Value]) {
    let [counts, storage, ..] = fields else { return };
    let length = match kind {
        Kind::List => counts.to_usize(),
        Kind::Dict | Kind::Set | Kind::FrozenSet | Kind::DictKeys | Kind::DictValues | Kind::DictItems => {
            get_used_entry_words(*counts)
        }
        _ => return,
    };
    if storage.has_tag(Kind::Storage) && length < storage.to_block().length {
        *storage = Value::from_block(Kind::Storage, Block { length, ..storage.to_block() });
    }
}
