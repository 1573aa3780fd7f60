//! Lists and tuples.

use std::ops::Range;

use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::value::{Block, Kind, Value};

const LENGTH_FIELD: usize = 0;
const STORAGE_FIELD: usize = 1;
const CAPACITY_MIN: usize = 4;

impl Heap {
    #[inline(always)]
    pub(crate) fn new_tuple(&mut self, items: &[Value]) -> Result<Value> {
        self.new_object(Kind::Tuple, items)
    }

    pub(crate) fn new_list(&mut self, items: &[Value]) -> Result<Value> {
        let storage = self.new_object(Kind::Storage, items)?;
        self.new_object(Kind::List, &[Value::from_usize(items.len()), storage])
    }

    /// A list or tuple that takes ownership of `items`.
    pub(crate) fn new_sequence(&mut self, kind: Kind, items: Block) -> Result<Value> {
        let items = if items.length == 0 { Block::default() } else { items };
        if kind == Kind::Tuple {
            return Ok(Value::from_block(kind, items));
        }
        self.new_object(Kind::List, &[Value::from_usize(items.length), Value::from_block(Kind::Storage, items)])
    }

    /// A list or tuple with the items of all `parts`, `repeat_count` times.
    pub(crate) fn concatenate_blocks(&mut self, kind: Kind, parts: &[Block], repeat_count: usize) -> Result<Value> {
        let length: usize = parts.iter().map(|part| part.length).sum();
        let items = self.allocate(length.saturating_mul(repeat_count))?;
        let mut end = items.offset;
        for part in parts.iter().filter(|_| repeat_count > 0) {
            self.copy_block(*part, end)?;
            end += part.length;
        }
        while end < items.offset + items.length {
            let length = (end - items.offset).min(items.offset + items.length - end);
            self.copy_block(Block { offset: items.offset, length }, end)?;
            end += length;
        }
        self.new_sequence(kind, items)
    }

    /// The items of a tuple or of a decoded list; `None` for any other value.
    #[inline(always)]
    pub(crate) fn try_get_item_block(&self, sequence: Value) -> Option<Block> {
        if sequence.has_tag(Kind::List) {
            let [length, storage] = self.try_read_fields(sequence)?;
            let block = Block { offset: storage.to_block().offset, length: length.to_usize() };
            storage.has_tag(Kind::Storage).then_some(block)
        } else {
            sequence.has_tag(Kind::Tuple).then(|| sequence.to_block())
        }
    }

    /// The items of a list or tuple. The block is within the heap.
    #[inline]
    pub(crate) fn get_item_block(&mut self, sequence: Value) -> Result<Block> {
        let block = match self.try_get_item_block(sequence) {
            Some(block) => block,
            None => self.decode_list(sequence)?,
        };
        self.read(block)?;
        Ok(block)
    }

    /// Appends `item` if `list` is a decoded list with spare capacity.
    #[inline(always)]
    pub(crate) fn try_append_item(&mut self, list: Value, item: Value) -> Option<()> {
        let [length, storage] = self.try_read_fields(list)?;
        let (length, capacity) = (length.to_usize(), storage.to_block());
        if !list.has_tag(Kind::List) || !storage.has_tag(Kind::Storage) || length >= capacity.length {
            return None;
        }
        let (item_offset, length_offset) = (capacity.offset + length, list.to_block().offset + LENGTH_FIELD);
        if item_offset.min(length_offset) < self.nursery_start {
            return self.append_to_old_list(list, item_offset, length, item);
        }
        *self.words.get_mut(item_offset)? = item;
        self.words[length_offset] = Value::from_usize(length + 1);
        Some(())
    }

    #[inline(never)]
    fn append_to_old_list(&mut self, list: Value, item_offset: usize, length: usize, item: Value) -> Option<()> {
        self.store(item_offset, item).ok()?;
        self.store_field(list, LENGTH_FIELD, Value::from_usize(length + 1)).ok()
    }

    pub(crate) fn append_item(&mut self, list: Value, item: Value) -> Result<()> {
        if self.try_append_item(list, item).is_some() {
            return Ok(());
        }
        let length = self.get_item_block(list)?.length;
        self.replace_items(list, length..length, &[item])
    }

    /// `items` are those of `list`, and not empty.
    #[inline]
    pub(crate) fn remove_last_item(&mut self, list: Value, items: Block) -> Result<()> {
        self.store(items.offset + items.length - 1, Value::ZERO)?;
        self.store_field(list, LENGTH_FIELD, Value::from_usize(items.length - 1))
    }

    /// `list[range] = replacement`.
    pub(crate) fn replace_items(&mut self, list: Value, range: Range<usize>, replacement: &[Value]) -> Result<()> {
        let items = self.get_item_block(list)?;
        if range.start > range.end || range.end > items.length {
            return Err(new_corruption_error());
        }
        let [_, storage] = self.read_fields(list)?;
        let mut storage = Block { offset: items.offset, length: storage.to_block().length };
        let new_length = items.length - range.len() + replacement.len();
        let tail = Block { offset: items.offset + range.end, length: items.length - range.end };
        self.charge(replacement.len())?;
        if new_length > storage.length {
            storage = self.allocate(new_length.max(items.length + items.length / 2 + CAPACITY_MIN))?;
            self.copy_block(Block { offset: items.offset, length: range.start }, storage.offset)?;
            self.copy_block(tail, storage.offset + range.start + replacement.len())?;
            self.discard_storage(items)?;
        } else if range.start == 0 && replacement.is_empty() && tail.length > 0 && range.end < storage.length {
            // Removing a prefix takes constant time, which makes a list usable as a queue.
            self.modify(Block { offset: items.offset, length: range.end })?.fill(Value::ZERO);
            storage = Block { offset: tail.offset, length: storage.length - range.end };
        } else if new_length != items.length {
            self.copy_block(tail, storage.offset + range.start + replacement.len())?;
            let vacated = Block { offset: items.offset + new_length, length: items.length.saturating_sub(new_length) };
            self.modify(vacated)?.fill(Value::ZERO);
        }
        self.modify(Block { offset: storage.offset + range.start, length: replacement.len() })?
            .copy_from_slice(replacement);
        self.set_list_storage(list, new_length, storage)
    }

    pub(crate) fn set_list_storage(&mut self, list: Value, length: usize, storage: Block) -> Result<()> {
        self.store_field(list, STORAGE_FIELD, Value::from_block(Kind::Storage, storage))?;
        self.store_field(list, LENGTH_FIELD, Value::from_usize(length))
    }
}
