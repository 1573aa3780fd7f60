//! The memory of one program, and the gas that pays for work on it.
//!
//! The heap is one array of values: the module's objects, the old objects (those of the image that the stop started
//! from), and the nursery. Every access is bounds-checked, so the content of an image needs no validation. Garbage
//! is collected only between instructions and in [`Heap::fold_items`], so a value stays valid throughout a native
//! function.

use std::cell::Cell;
use std::sync::Arc;

use crate::fault::{Fault, Result, new_corruption_error, new_fatal};
use crate::input::Input;
use crate::limits::MEMORY_BYTES_MAX;
use crate::value::{Block, Kind, SPAN_LIMIT, Span, Value};

pub(crate) const WORD_BYTES: usize = size_of::<Value>();
/// The maximum length of the heap, garbage included.
pub(crate) const HEAP_WORDS_MAX: usize = SPAN_LIMIT / WORD_BYTES - 1;
const BYTES_PER_GAS: usize = 16;

/// The names that a module defines.
#[derive(Debug, Default)]
pub(crate) struct Symbols {
    pub function_names: Vec<String>,
    /// The name and the base of each exception class.
    pub exception_classes: Vec<(String, Value)>,
    pub is_atomic: bool,
    pub runtime: crate::classes::Runtime,
    /// Whether the program is not atomic, and refers to `put`, `put_many` or `delete`, which check its reads.
    pub has_read_set: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Heap {
    pub words: Vec<Value>,
    pub nursery_start: usize,
    /// The length of the heap when the stop began. Unlike `nursery_start`, it is constant in [`Heap::fold_items`].
    pub stop_start: usize,
    /// One bit per word below `nursery_start`, set if the word may refer to the nursery.
    pub remembered: Vec<u64>,
    pub patches: crate::patches::Patches,
    pub character_indexes: crate::objects::CharacterIndexes,
    /// The old dicts that this stop has given new entries, to be packed at the hop.
    pub expanded_dicts: Vec<Value>,
    pub input: Input,
    /// The hash of the name of the current partition.
    pub partition_hash: u64,
    pub gas_remaining: Cell<u64>,
    pub gas_reserve: crate::gas_reserve::GasReserve,
    pub symbols: Arc<Symbols>,
    pub patterns: crate::library::PatternCache,
    pub members: crate::classes::MemberCache,
    pub replies: crate::classes::Replies,
    /// The VM version of the program, which selects its results and its gas.
    pub vm_version: u32,
}

#[cold]
pub(crate) fn new_memory_error() -> Box<Fault> {
    new_fatal(
        "MemoryError",
        format_args!("the program needs more than the limit of {MEMORY_BYTES_MAX} bytes of memory"),
    )
}

impl Heap {
    /// Pays for `gas` units of work, each about 1 to 2 ns. Call it before the work.
    #[inline]
    pub(crate) fn charge(&self, gas: usize) -> Result<()> {
        let Some(remaining) = self.gas_remaining.get().checked_sub(gas as u64) else {
            return self.charge_beyond_slice(gas as u64);
        };
        self.gas_remaining.set(remaining);
        Ok(())
    }

    /// Pays for copying, comparing or hashing `byte_count` bytes.
    #[inline]
    pub(crate) fn charge_bytes(&self, byte_count: usize) -> Result<()> {
        self.charge(byte_count / BYTES_PER_GAS)
    }

    /// Fails if one object of `byte_count` bytes would exceed the memory limit. Call it before growing a buffer.
    #[inline]
    pub(crate) fn check_size(&self, byte_count: usize) -> Result<()> {
        if byte_count > MEMORY_BYTES_MAX { Err(new_memory_error()) } else { Ok(()) }
    }

    /// Pays for `word_count` more words, and returns the offset that they will have.
    #[inline]
    pub(crate) fn reserve(&mut self, word_count: usize) -> Result<usize> {
        if word_count >= MEMORY_BYTES_MAX / WORD_BYTES || self.words.len() + word_count > HEAP_WORDS_MAX {
            return Err(new_memory_error());
        }
        self.charge(1 + word_count / 2)?;
        Ok(self.words.len())
    }

    /// Allocates `length` zeros.
    #[inline]
    pub(crate) fn allocate(&mut self, length: usize) -> Result<Block> {
        let offset = self.reserve(length)?;
        self.words.resize(offset + length, Value::ZERO);
        Ok(Block { offset, length })
    }

    #[inline(always)]
    pub(crate) fn new_object(&mut self, kind: Kind, fields: &[Value]) -> Result<Value> {
        let offset = self.reserve(fields.len())?;
        self.words.extend_from_slice(fields);
        let offset = if fields.is_empty() { 0 } else { offset };
        Ok(Value::from_block(kind, Block { offset, length: fields.len() }))
    }

    #[inline]
    pub(crate) fn read(&self, block: Block) -> Result<&[Value]> {
        self.words.get(block.to_range()).ok_or_else(new_corruption_error)
    }

    /// The first `N` fields of `object`.
    #[inline]
    pub(crate) fn read_fields<const N: usize>(&self, object: Value) -> Result<[Value; N]> {
        self.try_read_fields(object).ok_or_else(new_corruption_error)
    }

    #[inline]
    pub(crate) fn try_read_fields<const N: usize>(&self, object: Value) -> Option<[Value; N]> {
        let offset = object.to_block().offset;
        self.words.get(offset..offset + N)?.try_into().ok()
    }

    #[inline]
    pub(crate) fn load(&self, offset: usize) -> Result<Value> {
        self.words.get(offset).copied().ok_or_else(new_corruption_error)
    }

    /// Stores `value` through the write barrier.
    #[inline]
    pub(crate) fn store(&mut self, offset: usize, value: Value) -> Result<()> {
        *self.words.get_mut(offset).ok_or_else(new_corruption_error)? = value;
        if offset < self.nursery_start {
            self.remembered[offset / 64] |= u64::from(value.is_reference()) << (offset % 64);
            self.patches.record_write(offset, true);
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn store_field(&mut self, object: Value, index: usize, value: Value) -> Result<()> {
        self.store(object.to_block().offset + index, value)
    }

    /// Passes all of `block` through the write barrier.
    #[inline]
    pub(crate) fn modify(&mut self, block: Block) -> Result<&mut [Value]> {
        let words = self.words.get_mut(block.to_range()).ok_or_else(new_corruption_error)?;
        let (mut start, end) = (block.offset, self.nursery_start.min(block.offset + block.length));
        (start..end.min(self.patches.shared_length)).for_each(|offset| self.patches.record_write(offset, true));
        while start < end {
            let bit_count = (64 - start % 64).min(end - start);
            self.remembered[start / 64] |= (u64::MAX >> (64 - bit_count)) << (start % 64);
            start += bit_count;
        }
        Ok(words)
    }

    /// Zeroes a storage that is about to be replaced: it may be in the remembered set, and keep its objects alive.
    pub(crate) fn discard_storage(&mut self, block: Block) -> Result<()> {
        if (self.patches.shared_length..self.nursery_start).contains(&block.offset) {
            self.modify(block)?.fill(Value::ZERO);
        }
        Ok(())
    }

    /// Copies `source` to `destination_offset`. The ranges may overlap.
    pub(crate) fn copy_block(&mut self, source: Block, destination_offset: usize) -> Result<()> {
        self.charge_bytes(source.length * WORD_BYTES)?;
        self.read(source)?;
        self.modify(Block { offset: destination_offset, length: source.length })?;
        self.words.copy_within(source.to_range(), destination_offset);
        Ok(())
    }

    /// Allocates a span of `length` zeros.
    #[inline]
    pub(crate) fn allocate_span(&mut self, length: usize) -> Result<Span> {
        let offset = self.allocate(length.div_ceil(WORD_BYTES))?.offset * WORD_BYTES;
        Ok(Span { offset, length, is_in_input: false, is_known_ascii: false })
    }

    #[inline]
    pub(crate) fn new_span(&mut self, content: &[u8]) -> Result<Span> {
        let span = self.allocate_span(content.len())?;
        self.get_heap_bytes_mut()[span.offset..span.offset + span.length].copy_from_slice(content);
        Ok(span)
    }

    #[inline(always)]
    pub(crate) fn get_heap_bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.words)
    }

    #[inline]
    pub(crate) fn get_heap_bytes_mut(&mut self) -> &mut [u8] {
        bytemuck::cast_slice_mut(&mut self.words)
    }

    #[inline(always)]
    pub(crate) fn try_read_span(&self, span: Span) -> Option<&[u8]> {
        let range = span.offset..span.offset + span.length;
        if span.is_in_input { self.input.get(range) } else { self.get_heap_bytes().get(range) }
    }

    /// Like `get_bytes(value)?.len()`, without reading the input.
    #[inline]
    pub(crate) fn get_byte_count(&self, value: Value) -> Result<usize> {
        let span = value.to_span();
        let limit = if span.is_in_input { self.input.len() } else { size_of_val(&self.words[..]) };
        if span.offset + span.length <= limit { Ok(span.length) } else { Err(new_corruption_error()) }
    }

    /// The content of a value whose kind is `Str` (as UTF-8), `Bytes` or `Document`, in constant time.
    #[inline]
    pub(crate) fn get_bytes(&self, value: Value) -> Result<&[u8]> {
        self.try_read_span(value.to_span()).ok_or_else(new_corruption_error)
    }
}
