//! Dicts and sets: entries in insertion order, searched linearly when few and through a hash index otherwise.
//!
//! A set is a dict whose values are zero. A removed entry has an unbound key until the next resize. If the first entry
//! is removed, its value is a number of leading entries that all are.
//!
//! At a hop, the collector *packs* each small dict with str keys: it keeps only its values, and shares the tuple of its
//! keys with similar dicts. Adding or removing a key unpacks it.

use std::num::NonZeroUsize;

use crate::fault::{Result, exception, new_corruption_error, unsupported};
use crate::heap::Heap;
use crate::value::{Block, Kind, Value};

const COUNTS_FIELD: usize = 0;
const ENTRIES_FIELD: usize = 1;
const INDEX_FIELD: usize = 2;
pub(crate) const LINEAR_SEARCH_CAPACITY_MAX: usize = 12;
/// The width of each of the two counts, and of the entry number in a bucket. A bucket's other 8 bits are hash bits.
const COUNT_BITS: u32 = 24;
const COUNT_MASK: usize = (1 << COUNT_BITS) - 1;
const MODIFICATION_COUNT_MASK: usize = (1 << 13) - 1;
/// The bit above the modification count. It marks the dict of an `OrderedDict`, whose last used entry is never a removed
/// one. In a module before revision 3 of the class runtime it has no meaning.
const ORDERED_FLAG: usize = (MODIFICATION_COUNT_MASK + 1) << (2 * COUNT_BITS);
pub(crate) const FIELD_NAME_BYTES_MAX: usize = 64;
const BUCKET_BYTES: usize = 4;
const SEARCH_GAS: usize = 2;
/// The buckets that a search may read for `SEARCH_GAS`.
const PROBE_COUNT_MAX: usize = 8;

/// The result of a search, and the gas that the caller must charge for it.
#[derive(Clone, Copy)]
pub(crate) struct Field {
    /// Unbound for a missing key.
    pub value: Value,
    gas: NonZeroUsize,
}

impl Field {
    #[inline(always)]
    pub(crate) fn new(value: Value, extra_gas: usize) -> Self {
        Self { value, gas: const { NonZeroUsize::new(SEARCH_GAS).unwrap() }.saturating_add(extra_gas) }
    }

    pub(crate) fn gas(self) -> usize {
        self.gas.get()
    }
}

/// The fields of a decoded dict.
#[derive(Clone, Copy)]
struct Table {
    length: usize,
    /// The number of entries, including removed ones.
    used_count: usize,
    entries: Block,
    /// The number of occupied buckets, followed by a power of two of buckets; zero if there is no index.
    index: Value,
}

impl Table {
    fn get_bucket_count(self) -> usize {
        (self.index.to_span().length / BUCKET_BYTES).saturating_sub(1)
    }
}

/// Whether `key` is a str, an immediate int or removed. Two such keys of different kinds are never equal.
#[inline(always)]
fn is_simple_key(key: Value) -> bool {
    key.has_tag(Kind::Str) || key.to_small_int().is_some() || key == Value::UNBOUND
}

/// A view refers to the fields of its dict.
pub(crate) fn is_dict_or_view(value: Value) -> bool {
    matches!(value.kind(), Kind::Dict | Kind::DictKeys | Kind::DictValues | Kind::DictItems)
}

fn get_bucket_tag(hash: u64) -> usize {
    ((hash >> 56) as usize) << COUNT_BITS
}

/// The number of words of its storage that a dict with the field `counts` uses.
pub(crate) fn get_used_entry_words(counts: Value) -> usize {
    2 * (counts.to_usize() >> COUNT_BITS)
}

/// The first field of a new dict with `length` entries.
pub(crate) fn new_counts(length: usize) -> Value {
    Value::from_usize(length << COUNT_BITS | length)
}

/// The entries of the dict with `fields`, if it is decoded, not packed and small, and no entry has been removed.
pub(crate) fn get_packable_entries([counts, storage, metadata]: [Value; 3]) -> Option<Block> {
    let length = counts.to_usize() & COUNT_MASK;
    let is_packable = storage.has_tag(Kind::Storage)
        && (1..=LINEAR_SEARCH_CAPACITY_MAX).contains(&length)
        && get_used_entry_words(counts) == 2 * length
        && !metadata.is_block();
    is_packable.then_some(Block { offset: storage.to_block().offset, length: 2 * length })
}

impl Heap {
    /// An empty dict, set or frozenset with room for `capacity` entries.
    pub(crate) fn new_table(&mut self, kind: Kind, capacity: usize) -> Result<Value> {
        let entries = if capacity > 0 { self.allocate(capacity.saturating_mul(2))? } else { Block::default() };
        let dict = self.new_object(kind, &[Value::ZERO, Value::from_block(Kind::Storage, entries), Value::ZERO])?;
        if capacity > LINEAR_SEARCH_CAPACITY_MAX {
            self.set_entries(dict, entries, 0)?;
        }
        Ok(dict)
    }

    #[inline(always)]
    fn get_table(&mut self, dict: Value) -> Result<Table> {
        if !self.read_fields::<2>(dict)?[ENTRIES_FIELD].has_tag(Kind::Storage) {
            self.expand_dict(dict)?;
        }
        let [counts, entries, metadata] = self.read_fields(dict)?;
        let (counts, entries, index) = (counts.to_usize(), entries.to_block(), self.get_key_index(metadata)?);
        Ok(Table { length: counts & COUNT_MASK, used_count: counts >> COUNT_BITS, entries, index })
    }

    #[inline(never)]
    fn expand_dict(&mut self, dict: Value) -> Result<()> {
        let Some(blocks) = self.get_packed_blocks(self.read_fields(dict)?) else { return self.decode_dict(dict) };
        let entries = self.interleave_blocks(blocks, LINEAR_SEARCH_CAPACITY_MAX)?;
        self.replace_storage(dict, entries, Value::ZERO)
    }

    /// The keys and the values of the dict with `fields`, if it is packed.
    #[inline(always)]
    fn get_packed_blocks(&self, [_, values, metadata]: [Value; 3]) -> Option<[Block; 2]> {
        let values = values.has_tag(Kind::PackedValues).then(|| values.to_block())?;
        let keys = Block { offset: self.get_key_index(metadata).ok()?.to_block().offset, ..values };
        (values.length <= LINEAR_SEARCH_CAPACITY_MAX).then_some([keys, values])
    }

    /// A new block with room for `capacity` entries, which starts with those of a packed dict.
    fn interleave_blocks(&mut self, [keys, values]: [Block; 2], capacity: usize) -> Result<Block> {
        let mut entries = [[Value::ZERO; 2]; LINEAR_SEARCH_CAPACITY_MAX];
        for (entry, (key, value)) in entries.iter_mut().zip(self.read(keys)?.iter().zip(self.read(values)?)) {
            *entry = [*key, *value];
        }
        Ok(self.new_object(Kind::Storage, entries[..capacity].as_flattened())?.to_block())
    }

    /// The key and the value of the entry `index`, which may have been removed, of the decoded dict with `fields`.
    #[inline(always)]
    pub(super) fn get_entry(&self, fields @ [counts, storage, _]: [Value; 3], index: usize) -> Option<[Value; 2]> {
        if let Some([keys, values]) = self.get_packed_blocks(fields) {
            let get_word = |block: Block| self.words.get(block.to_range())?.get(index).copied();
            return Some([get_word(keys)?, get_word(values)?]);
        }
        let entries = Block { offset: storage.to_block().offset, length: get_used_entry_words(counts) };
        self.words.get(entries.to_range())?.as_chunks().0.get(index).copied().filter(|_| storage.has_tag(Kind::Storage))
    }

    fn replace_storage(&mut self, dict: Value, entries: Block, index: Value) -> Result<()> {
        let [_, previous] = self.read_fields(dict)?;
        let was_replaced = previous.has_tag(Kind::Storage) && previous.to_block().offset >= self.nursery_start;
        if is_dict_or_view(dict)
            && dict.to_block().offset < self.nursery_start
            && !was_replaced
            && self.expanded_dicts.len() < self.nursery_start
        {
            self.expanded_dicts.push(dict);
        }
        self.store_field(dict, ENTRIES_FIELD, Value::from_block(Kind::Storage, entries))?;
        self.set_key_index(dict, index)
    }

    /// Also increments the wrapping modification count, which is in the bits above the two counts.
    fn set_counts(&mut self, dict: Value, length: usize, used_count: usize) -> Result<()> {
        let previous = self.read_fields::<1>(dict)?[COUNTS_FIELD].to_small_int().unwrap_or_default() as usize;
        let modification_count = ((previous >> (2 * COUNT_BITS)) + 1) & MODIFICATION_COUNT_MASK;
        if modification_count == 0 && self.find_iteration_token(dict).is_some() {
            self.set_iteration_token(dict, None)?;
        }
        let counts = (modification_count << COUNT_BITS | used_count) << COUNT_BITS | length;
        self.store_field(dict, COUNTS_FIELD, Value::from_usize(counts | (previous & ORDERED_FLAG)))
    }

    /// Marks `dict`, which has no removed entry, as that of an `OrderedDict`.
    pub(crate) fn mark_ordered(&mut self, dict: Value) -> Result<()> {
        let counts = self.get_dict_version(dict)?.to_small_int().unwrap_or_default() as usize;
        self.store_field(dict, COUNTS_FIELD, Value::from_usize(counts | ORDERED_FLAG))
    }

    /// Whether `dict`, or the dict of that view, belongs to an `OrderedDict`.
    pub(crate) fn is_ordered_dict(&self, dict: Value) -> Result<bool> {
        let counts = self.read_fields::<1>(dict)?[COUNTS_FIELD].to_small_int().unwrap_or_default() as usize;
        Ok(counts & ORDERED_FLAG != 0 && self.symbols.runtime.has_revision_3)
    }

    pub(crate) fn get_dict_length(&self, dict: Value) -> Result<usize> {
        Ok(self.read_fields::<1>(dict)?[COUNTS_FIELD].to_usize() & COUNT_MASK)
    }

    /// A value that changes when a key is added or removed.
    pub(crate) fn get_dict_version(&mut self, dict: Value) -> Result<Value> {
        if matches!(self.read_fields::<2>(dict)?[ENTRIES_FIELD].kind(), Kind::Document | Kind::Tuple) {
            self.decode_dict(dict)?;
        }
        Ok(self.read_fields::<1>(dict)?[COUNTS_FIELD])
    }

    /// Fails if a key was added or removed since `version`.
    pub(super) fn check_dict_version(&mut self, dict: Value, version: Value) -> Result<()> {
        if self.get_dict_version(dict)? == version {
            return Ok(());
        }
        let name = if dict.has_tag(Kind::Set) { "Set" } else { "dictionary" };
        if self.get_dict_length(dict)? == version.to_usize() & COUNT_MASK {
            // What CPython does then depends on when it resizes its table.
            return Err(unsupported!("{name} keys changed during iteration; iterate over a copy"));
        }
        Err(exception!(RuntimeError, "{name} changed size during iteration"))
    }

    /// Alternating keys and values, including those of removed entries. The block is within the heap. For a packed
    /// dict it is a copy.
    pub(crate) fn get_entry_block(&mut self, dict: Value) -> Result<Block> {
        if let Some(blocks @ [keys, _]) = self.get_packed_blocks(self.read_fields(dict)?) {
            return self.interleave_blocks(blocks, keys.length);
        }
        let table = self.get_table(dict)?;
        let block = Block { offset: table.entries.offset, length: 2 * table.used_count };
        self.read(block)?;
        Ok(block)
    }

    /// The keys and values of a dict, a view or a set.
    pub(crate) fn collect_entries(&mut self, dict: Value) -> Result<Vec<(Value, Value)>> {
        let block = self.get_entry_block(dict)?;
        self.charge(4 + block.length)?;
        let entries = self.read(block)?.chunks_exact(2).map(|entry| (entry[0], entry[1]));
        Ok(entries.filter(|(key, _)| *key != Value::UNBOUND).collect())
    }

    /// Makes `entries`, which starts with `length` distinct entries, the storage of `dict`.
    pub(crate) fn set_entries(&mut self, dict: Value, entries: Block, length: usize) -> Result<()> {
        let capacity = entries.length / 2;
        let mut index = Value::ZERO;
        if capacity > LINEAR_SEARCH_CAPACITY_MAX {
            let bucket_count = (capacity + capacity / 2).next_power_of_two();
            index = Value::from_span(Kind::HashIndex, self.allocate_span((1 + bucket_count) * BUCKET_BYTES)?);
            let table = Table { length, used_count: length, entries, index };
            for entry_index in 0..length {
                let hash = self.hash_value(self.load(entries.offset + 2 * entry_index)?)?;
                self.insert_bucket(table, hash, entry_index)?;
            }
        }
        self.replace_storage(dict, entries, index)?;
        self.set_counts(dict, length, length)
    }

    #[inline]
    fn read_index(&self, table: Table, position: usize) -> Result<usize> {
        let index: &[u32] = bytemuck::cast_slice(&self.words);
        let word = index.get(table.index.to_span().offset / BUCKET_BYTES + position);
        word.map(|word| *word as usize).ok_or_else(new_corruption_error)
    }

    fn write_index(&mut self, table: Table, position: usize, content: usize) -> Result<()> {
        self.patches.record_write((table.index.to_span().offset / BUCKET_BYTES + position) / 2, false);
        let index: &mut [u32] = bytemuck::cast_slice_mut(&mut self.words);
        let word = index.get_mut(table.index.to_span().offset / BUCKET_BYTES + position);
        word.map(|word| *word = content as u32).ok_or_else(new_corruption_error)
    }

    fn insert_bucket(&mut self, table: Table, hash: u64, entry_index: usize) -> Result<()> {
        let mask = table.get_bucket_count().saturating_sub(1);
        for probe in 0..=mask {
            self.charge(2)?;
            let position = 1 + ((hash as usize).wrapping_add(probe) & mask);
            if self.read_index(table, position)? == 0 {
                self.write_index(table, position, get_bucket_tag(hash) | (entry_index + 1))?;
                return self.write_index(table, 0, self.read_index(table, 0)? + 1);
            }
        }
        Err(new_corruption_error())
    }

    /// The heap offset of the entry of `key`. `depth` is the nesting of the comparison that this search is part of.
    #[inline(always)]
    fn find_entry(&mut self, table: Table, key: Value, depth: usize) -> Result<Option<usize>> {
        if table.index == Value::ZERO {
            if key.is_block() {
                // Raises TypeError for an unhashable key.
                self.hash_search_key(key, depth)?;
            }
            self.charge(2 + table.used_count / 2)?;
            if key.has_tag(Kind::Str) {
                let entries = Block { offset: table.entries.offset, length: 2 * table.used_count };
                let offset = self.find_str_key(entries, key)?;
                // An instance can be equal to a str.
                if offset.is_some()
                    || !self.has_classes()
                    || !self.read(entries)?.iter().step_by(2).any(|key| key.has_tag(Kind::Instance))
                {
                    return Ok(offset);
                }
            }
            for offset in (0..table.used_count).map(|entry_index| table.entries.offset + 2 * entry_index) {
                if self.is_same_key(self.load(offset)?, key, depth)? {
                    return Ok(Some(offset));
                }
            }
            return Ok(None);
        }
        let hash = self.hash_search_key(key, depth)?;
        let mask = table.get_bucket_count().saturating_sub(1);
        for probe in 0..=mask {
            self.charge(2)?;
            let bucket = self.read_index(table, 1 + ((hash as usize).wrapping_add(probe) & mask))?;
            if bucket == 0 {
                break;
            }
            let entry_index = (bucket & COUNT_MASK).wrapping_sub(1);
            if bucket & !COUNT_MASK == get_bucket_tag(hash) && entry_index < table.used_count {
                let offset = table.entries.offset + 2 * entry_index;
                if self.is_same_key(self.load(offset)?, key, depth)? {
                    return Ok(Some(offset));
                }
            }
        }
        Ok(None)
    }

    #[inline(always)]
    fn find_str_key(&self, entries: Block, key: Value) -> Result<Option<usize>> {
        for (index, [candidate, _]) in self.read(entries)?.as_chunks().0.iter().enumerate() {
            if *candidate == key || (candidate.has_tag(Kind::Str) && self.is_text_equal(*candidate, key)?) {
                return Ok(Some(entries.offset + 2 * index));
            }
        }
        Ok(None)
    }

    /// `dict.get(key)`, also for a set.
    #[inline(never)]
    pub(crate) fn get_dict_item(&mut self, dict: Value, key: Value) -> Result<Option<Value>> {
        let Some(field) = self.find_field(dict, key) else { return self.get_nested_dict_item(dict, key, 0) };
        self.charge(field.gas())?;
        Ok(field.value.to_option())
    }

    /// `dict.get(key)` for the common cases. `None` means that this needs the general search.
    #[inline(always)]
    pub(crate) fn find_field(&self, dict: Value, key: Value) -> Option<Field> {
        let [_, storage] = self.try_read_fields(dict)?;
        if storage.has_tag(Kind::Document) {
            self.find_encoded_field(storage, key)
        } else {
            self.find_decoded_field(dict, key)
        }
    }

    #[inline(never)]
    fn find_decoded_field(&self, dict: Value, key: Value) -> Option<Field> {
        let value = self.locate_field(dict, key)?.map_or(Some(&Value::UNBOUND), |offset| self.words.get(offset))?;
        Some(Field::new(*value, 0))
    }

    /// The heap offset of the value of `key`, if `dict` has one. The outer `None` means that this needs the general search.
    #[inline(always)]
    pub(crate) fn locate_field(&self, dict: Value, key: Value) -> Option<Option<usize>> {
        let fields @ [counts, storage, metadata] = self.try_read_fields(dict)?;
        if !storage.has_tag(Kind::Storage) {
            let [keys, values] = self.get_packed_blocks(fields)?;
            return Some(self.find_key::<1>(keys, key)?.map(|index| values.offset + index));
        }
        let entries = Block { offset: storage.to_block().offset, length: get_used_entry_words(counts) };
        let index = if entries.length <= 2 * LINEAR_SEARCH_CAPACITY_MAX {
            self.find_key::<2>(entries, key)?
        } else {
            self.find_indexed_key(entries, metadata, key)?
        };
        Some(index.map(|index| entries.offset + 2 * index + 1))
    }

    /// Searches every `STRIDE`th word of `keys`. Keys from literals are identical, so that is tried first.
    #[inline(always)]
    fn find_key<const STRIDE: usize>(&self, keys: Block, key: Value) -> Option<Option<usize>> {
        let keys = self.words.get(keys.to_range())?.as_chunks::<STRIDE>().0;
        keys.iter()
            .position(|entry| entry[0] == key)
            .map_or_else(|| self.find_equal_key(keys, key), |index| Some(Some(index)))
    }

    /// Searches `keys`, none of which is identical to `key`.
    #[inline(never)]
    fn find_equal_key<const STRIDE: usize>(&self, keys: &[[Value; STRIDE]], key: Value) -> Option<Option<usize>> {
        let mut keys = keys.iter().map(|entry| entry[0]);
        if !key.has_tag(Kind::Str) {
            return (is_simple_key(key) && keys.all(is_simple_key)).then_some(None);
        }
        let bytes = self.try_read_span(key.to_span()).filter(|bytes| bytes.len() <= FIELD_NAME_BYTES_MAX)?;
        for (index, other) in keys.enumerate() {
            if !other.has_tag(Kind::Str) {
                is_simple_key(other).then_some(())?;
            } else if other.to_span().length == bytes.len()
                && super::are_bytes_equal(self.try_read_span(other.to_span())?, bytes)
            {
                return Some(Some(index));
            }
        }
        Some(None)
    }

    /// Searches `entries` through the hash index in `metadata`.
    #[inline(never)]
    fn find_indexed_key(&self, entries: Block, metadata: Value, key: Value) -> Option<Option<usize>> {
        let index = self.get_key_index(metadata).ok()?.to_span();
        let hash = self.hash_simple_key(key)?;
        let buckets = &bytemuck::cast_slice::<_, u32>(&self.words);
        let buckets = buckets.get(index.offset / BUCKET_BYTES + 1..(index.offset + index.length) / BUCKET_BYTES)?;
        let mask = buckets.len().checked_sub(1)?;
        for probe in 0..PROBE_COUNT_MAX {
            let bucket = buckets[(hash as usize).wrapping_add(probe) & mask] as usize;
            if bucket == 0 {
                return Some(None);
            }
            let entry_index = (bucket ^ get_bucket_tag(hash)).wrapping_sub(1);
            if entry_index < entries.length / 2 {
                let other = *self.words.get(entries.offset + 2 * entry_index)?;
                if other == key || self.find_equal_key(&[[other]], key)?.is_some() {
                    return Some(Some(entry_index));
                }
            }
        }
        None
    }

    /// A dict of alternating keys and values.
    pub(crate) fn new_dict(&mut self, entries: &[Value]) -> Result<Value> {
        let pairs = entries.as_chunks().0;
        let is_new_key = |(index, &[key, _]): (usize, &[Value; 2])| {
            let may_equal = |[other, _]: &[Value; 2]| self.is_text_equal(*other, key).unwrap_or(true);
            key.has_tag(Kind::Str) && !pairs[..index].iter().any(may_equal)
        };
        if pairs.len() <= LINEAR_SEARCH_CAPACITY_MAX && pairs.iter().enumerate().all(is_new_key) {
            self.charge(entries.len())?;
            let counts = new_counts(pairs.len());
            let storage = self.new_object(Kind::Storage, pairs.as_flattened())?;
            return self.new_object(Kind::Dict, &[counts, storage, Value::ZERO]);
        }
        let dict = self.new_table(Kind::Dict, pairs.len())?;
        pairs.iter().try_for_each(|&[key, value]| self.set_dict_item(dict, key, value)).map(|()| dict)
    }

    #[inline(never)]
    pub(crate) fn get_nested_dict_item(&mut self, dict: Value, key: Value, depth: usize) -> Result<Option<Value>> {
        if let Some(offset) = self.locate_field(dict, key) {
            self.charge(SEARCH_GAS)?;
            return offset.map(|offset| self.load(offset)).transpose();
        }
        let table = self.get_table(dict)?;
        self.find_entry(table, key, depth)?.map(|offset| self.load(offset + 1)).transpose()
    }

    #[inline(never)]
    pub(crate) fn set_dict_item(&mut self, dict: Value, key: Value, value: Value) -> Result<()> {
        self.charge(SEARCH_GAS)?;
        match self.locate_field(dict, key) {
            Some(Some(offset)) => self.store(offset, value),
            location => self.insert_entry(dict, key, value, location.is_some()),
        }
    }

    #[inline(never)]
    fn insert_entry(&mut self, dict: Value, key: Value, value: Value, is_key_new: bool) -> Result<()> {
        let mut table = self.get_table(dict)?;
        if !is_key_new && let Some(offset) = self.find_entry(table, key, 0)? {
            return self.store(offset + 1, value);
        }
        if table.used_count >= table.entries.length / 2 || self.is_index_full(table)? {
            let entries = self.allocate(2 * (2 * table.length).max(4))?;
            let length = self.copy_entries(dict, entries)?;
            self.discard_entries(dict)?;
            self.set_entries(dict, entries, length)?;
            table = self.get_table(dict)?;
        }
        self.write_entry(table, table.used_count, key, value)?;
        self.set_counts(dict, table.length + 1, table.used_count + 1)
    }

    fn is_index_full(&self, table: Table) -> Result<bool> {
        Ok(table.index != Value::ZERO && self.read_index(table, 0)? >= table.entries.length / 2)
    }

    #[inline(always)]
    fn write_entry(&mut self, table: Table, entry_index: usize, key: Value, value: Value) -> Result<()> {
        if table.index != Value::ZERO {
            let hash = self.hash_value(key)?;
            self.insert_bucket(table, hash, entry_index)?;
        }
        self.store(table.entries.offset + 2 * entry_index, key)?;
        self.store(table.entries.offset + 2 * entry_index + 1, value)
    }

    pub(crate) fn add_set_item(&mut self, set: Value, item: Value) -> Result<()> {
        self.set_dict_item(set, item, Value::ZERO)
    }

    /// Copies the entries that have not been removed into the new block `destination`, and returns their number.
    fn copy_entries(&mut self, dict: Value, destination: Block) -> Result<usize> {
        let source = self.get_entry_block(dict)?;
        self.charge(source.length / 2)?;
        if source.length == 2 * self.get_dict_length(dict)? && source.length <= destination.length {
            return self.copy_block(source, destination.offset).map(|()| source.length / 2);
        }
        let mut length = 0;
        for offset in source.to_range().step_by(2) {
            if self.load(offset)? != Value::UNBOUND {
                self.store(destination.offset + 2 * length, self.load(offset)?)?;
                self.store(destination.offset + 2 * length + 1, self.load(offset + 1)?)?;
                length += 1;
            }
        }
        Ok(length)
    }

    fn discard_entries(&mut self, dict: Value) -> Result<()> {
        let entries = self.get_entry_block(dict)?;
        self.charge(entries.length / 2)?;
        self.discard_storage(entries)
    }

    /// A new dict, set or frozenset with the entries of `source`.
    pub(crate) fn copy_table(&mut self, kind: Kind, source: Value) -> Result<Value> {
        let length = self.get_dict_length(source)?;
        let copy = self.new_table(kind, 0)?;
        let entries = self.allocate(2 * length)?;
        let length = self.copy_entries(source, entries)?;
        self.set_entries(copy, entries, length)?;
        self.merge_etags(copy, source)?;
        Ok(copy)
    }

    /// Gives `destination` the entries of `source`, which must not be used afterwards.
    pub(crate) fn move_table(&mut self, source: Value, destination: Value) -> Result<()> {
        self.discard_entries(destination)?;
        let table = self.get_table(source)?;
        self.store_field(destination, ENTRIES_FIELD, Value::from_block(Kind::Storage, table.entries))?;
        self.store_field(destination, INDEX_FIELD, table.index)?;
        self.set_counts(destination, table.length, table.used_count)
    }

    /// Removes `key`, and returns its value.
    pub(crate) fn remove_dict_item(&mut self, dict: Value, key: Value) -> Result<Option<Value>> {
        let table = self.get_table(dict)?;
        self.find_entry(table, key, 0)?.map(|offset| self.remove_entry(dict, table, offset)).transpose()
    }

    /// Removes the entry at the heap offset `offset`, and returns its value.
    fn remove_entry(&mut self, dict: Value, table: Table, offset: usize) -> Result<Value> {
        let value = self.load(offset + 1)?;
        self.store(offset, Value::UNBOUND)?;
        self.store(offset + 1, Value::ZERO)?;
        self.count_removal(dict, table, table.used_count)?;
        self.count_leading_removals(table)?;
        Ok(value)
    }

    fn count_removal(&mut self, dict: Value, table: Table, mut used_count: usize) -> Result<()> {
        if self.is_ordered_dict(dict)? {
            let entries = self.read(Block { length: 2 * used_count, ..table.entries })?.as_chunks().0;
            let trailing_count = entries.iter().rev().take_while(|[key, _]| *key == Value::UNBOUND).count();
            self.charge(trailing_count)?;
            used_count -= trailing_count;
        }
        self.set_counts(dict, table.length.saturating_sub(1), used_count)
    }

    /// Counts the removed entries at the start of `table`, and stores the count in the first of them.
    fn count_leading_removals(&mut self, table: Table) -> Result<usize> {
        let entries = self.read(Block { length: 2 * table.used_count, ..table.entries })?.as_chunks().0;
        let Some(&[Value::UNBOUND, known_count]) = entries.first() else { return Ok(0) };
        let unchecked = entries.get(known_count.to_usize()..).ok_or_else(new_corruption_error)?;
        let added_count = unchecked.iter().take_while(|[key, _]| *key == Value::UNBOUND).count();
        self.charge(added_count)?;
        let count = known_count.to_usize() + added_count;
        self.store(table.entries.offset + 1, Value::from_usize(count)).map(|()| count)
    }

    /// Makes `key` the last or the first key of the ordered `dict`. Returns false if it is missing.
    pub(crate) fn move_entry(&mut self, dict: Value, key: Value, is_last: bool) -> Result<bool> {
        let table = self.get_table(dict)?;
        let Some(offset) = self.find_entry(table, key, 0)? else { return Ok(false) };
        let end_index = if is_last { table.used_count - 1 } else { self.count_leading_removals(table)? };
        if offset != table.entries.offset + 2 * end_index {
            let (key, value) = (self.load(offset)?, self.remove_entry(dict, table, offset)?);
            if is_last { self.insert_entry(dict, key, value, true) } else { self.prepend_entry(dict, key, value) }?;
        }
        Ok(true)
    }

    /// Inserts `key`, which has just been removed, before all other keys, in amortized constant time.
    pub(crate) fn prepend_entry(&mut self, dict: Value, key: Value, value: Value) -> Result<()> {
        let (mut table, mut inserted_entries) = (self.get_table(dict)?, vec![(key, value)]);
        let (length, mut free_count) = (table.length + 1, self.count_leading_removals(table)?);
        if free_count == 0 || self.is_index_full(table)? {
            inserted_entries.extend(self.collect_entries(dict)?);
            free_count = 2 * inserted_entries.len();
            let entries = self.allocate(2 * (free_count + inserted_entries.len()))?;
            self.modify(entries)?.iter_mut().step_by(2).take(free_count).for_each(|key| *key = Value::UNBOUND);
            self.discard_entries(dict)?;
            self.set_entries(dict, entries, 0)?;
            table = Table { used_count: free_count, ..self.get_table(dict)? };
        }
        free_count -= inserted_entries.len();
        self.store(table.entries.offset + 1, Value::from_usize(free_count))?;
        for (entry_index, (key, value)) in (free_count..).zip(inserted_entries) {
            self.write_entry(table, entry_index, key, value)?;
        }
        self.set_counts(dict, length, table.used_count)
    }

    /// Removes and returns the entry that was added last.
    pub(crate) fn pop_last_entry(&mut self, dict: Value) -> Result<Option<(Value, Value)>> {
        let table = self.get_table(dict)?;
        for entry_index in (0..table.used_count).rev() {
            self.charge(1)?;
            let entry = self.modify(Block { offset: table.entries.offset + 2 * entry_index, length: 2 })?;
            let (key, value) = (entry[0], entry[1]);
            if key != Value::UNBOUND {
                entry.fill(Value::ZERO);
                self.count_removal(dict, table, entry_index)?;
                return Ok(Some((key, value)));
            }
        }
        Ok(None)
    }
}
