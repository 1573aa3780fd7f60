//! A copying garbage collector. It leaves its source intact, so a full collection can be measured and then discarded.
//!
//! The order of the copies depends only on the object graph, which makes images deterministic.

use rustc_hash::FxHashMap;

use crate::fault::{Result, new_corruption_error};
use crate::heap::{Heap, WORD_BYTES, new_memory_error};
use crate::limits::MEMORY_BYTES_MAX;
use crate::value::{Block, Value};

#[derive(Debug, Default)]
pub(crate) struct Collector {
    /// The offset of the first word that is collected, which is also the final offset of `survivors`.
    start: usize,
    survivors: Vec<Value>,
    /// The new offset of the block at each offset from `start` on; zero until it is copied.
    block_offsets: Vec<u32>,
    /// The copy of each span that is longer than a word. Shorter ones are copied for each reference.
    span_copies: FxHashMap<Value, Value>,
    /// The blocks of `survivors` that still hold old references.
    pending_blocks: Vec<Block>,
    copies_input: bool,
    /// The total length of the references into the input that the last collection found.
    pub input_bytes: usize,
}

impl Collector {
    pub(crate) fn get_buffer_bytes(&self) -> usize {
        (self.survivors.capacity() + 2 * self.span_copies.capacity() + 2 * self.pending_blocks.capacity()) * WORD_BYTES
            + self.block_offsets.capacity() * size_of::<u32>()
    }

    /// The length that the heap has after [`Self::commit`].
    pub(crate) fn get_end(&self) -> usize {
        self.start + self.survivors.len()
    }

    /// Collects the nursery. Its survivors stay in the nursery, and no old object moves.
    pub(crate) fn collect_nursery(&mut self, heap: &mut Heap, roots: &mut [Value]) -> Result<()> {
        self.copy_reachable(heap, heap.nursery_start, false, roots)?;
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

    /// Copies the objects from `start` on that `roots` reach, and updates `roots`, but not `heap`. With
    /// `copies_input`, the referenced parts of the input are copied too.
    pub(crate) fn copy_reachable(
        &mut self,
        heap: &Heap,
        start: usize,
        copies_input: bool,
        roots: &mut [Value],
    ) -> Result<()> {
        (self.start, self.copies_input, self.input_bytes) = (start, copies_input, 0);
        self.survivors.clear();
        self.pending_blocks.clear();
        self.span_copies.clear();
        self.block_offsets.clear();
        self.block_offsets.resize(heap.words.len() - start, 0);
        for root in roots {
            *root = self.forward(heap, *root)?;
        }
        self.scan_pending_blocks(heap)
    }

    /// Replaces the collected part of `heap` with the copies.
    pub(crate) fn commit(&self, heap: &mut Heap) {
        heap.words.truncate(self.start);
        heap.words.extend_from_slice(&self.survivors);
    }

    fn scan_pending_blocks(&mut self, heap: &Heap) -> Result<()> {
        while let Some(block) = self.pending_blocks.pop() {
            for index in block.to_range() {
                self.survivors[index] = self.forward(heap, self.survivors[index])?;
            }
        }
        Ok(())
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
            self.block_offsets[index] = self.reserve(block.length)? as u32;
            self.pending_blocks.push(Block { offset: self.survivors.len(), length: block.length });
            self.survivors.extend_from_slice(words);
        }
        Ok(value.with_block_offset(self.block_offsets[index] as usize))
    }

    fn forward_span(&mut self, heap: &Heap, value: Value) -> Result<Value> {
        let span = value.to_span();
        if span.length == 0 {
            return Ok(value.with_span_offset(0));
        }
        if span.is_in_input {
            self.input_bytes += span.length;
        }
        if if span.is_in_input { !self.copies_input } else { span.offset < self.start * WORD_BYTES } {
            return Ok(value);
        }
        let is_shared = span.length > WORD_BYTES;
        if is_shared && let Some(copy) = self.span_copies.get(&value) {
            return Ok(*copy);
        }
        let buffer = heap.get_append_buffer(value);
        let bytes = heap.try_read_span(buffer.unwrap_or(span)).ok_or_else(new_corruption_error)?;
        let (index, word_count) = (self.survivors.len(), bytes.len().div_ceil(WORD_BYTES));
        let copy =
            value.with_span_offset(self.reserve(word_count)? * WORD_BYTES).with_appendable_flag(buffer.is_some());
        self.survivors.resize(index + word_count, Value::ZERO);
        bytemuck::cast_slice_mut(&mut self.survivors[index..])[..bytes.len()].copy_from_slice(bytes);
        if is_shared {
            self.span_copies.insert(value, copy);
        }
        Ok(copy)
    }
}
