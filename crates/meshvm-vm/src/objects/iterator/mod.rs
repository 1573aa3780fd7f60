//! Iterators. Each is the block `[mode, source, position, extra]`, so an iteration survives a hop. From VM version 2 on, that
//! of an `OrderedDict` also has the iteration token of its dict.

mod shortcuts;

use super::{IntRange, get_used_entry_words};
use crate::fault::{Fault, Result, exception, new_big_int_error, new_corruption_error};
use crate::heap::{Heap, WORD_BYTES};
use crate::limits::NESTING_MAX;
use crate::value::{Kind, Value};

/// The number of fields of a generator before its registers.
pub(crate) const GENERATOR_HEADER_LENGTH: usize = 3;
/// The status of a generator. A suspended one has the address at which it continues instead.
pub(crate) const GENERATOR_RUNNING: Value = Value::TRUE;
pub(crate) const GENERATOR_FINISHED: Value = Value::NONE;

const MODE_FIELD: usize = 0;
const SOURCE_FIELD: usize = 1;
const POSITION_FIELD: usize = 2;
const TOKEN_FIELD: usize = 4;

/// The discriminants are part of the state format.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IteratorMode {
    /// `source` is a list or tuple, and `position` is the next index.
    Sequence,
    /// `source` is the next item, `position` is the number of remaining items, and `extra` is the step.
    Range,
    /// `source` is a str or bytes, and `position` is the next byte offset.
    Text,
    /// `source` is a dict, view or set, `position` is the next entry, and `extra` is the version of `source`.
    Table,
    /// Like `Table`, with `position` after the next entry.
    ReversedTable,
    /// Like `Sequence`, with `position` after the next index.
    ReversedSequence,
    /// `source` is an iterator, and `position` is the next count.
    Enumerate,
    /// `source` is a tuple of iterators, and `extra` is `strict`.
    Zip,
    Exhausted,
}

const MODES: [IteratorMode; 9] = {
    use IteratorMode::*;
    [Sequence, Range, Text, Table, ReversedTable, ReversedSequence, Enumerate, Zip, Exhausted]
};

impl IteratorMode {
    const fn to_value(self) -> Value {
        Value::from_usize(self as usize)
    }
}

impl Heap {
    #[inline]
    pub(crate) fn new_iterator(
        &mut self,
        mode: IteratorMode,
        source: Value,
        position: Value,
        extra: Value,
    ) -> Result<Value> {
        self.new_object(Kind::Iterator, &[mode.to_value(), source, position, extra])
    }

    /// `mode` is `Table` or `ReversedTable`.
    #[inline]
    pub(crate) fn new_table_iterator(&mut self, mode: IteratorMode, table: Value, position: Value) -> Result<Value> {
        let version = self.get_dict_version(table)?;
        if self.vm_version == 1 || !self.is_ordered_dict(table)? {
            return self.new_iterator(mode, table, position, version);
        }
        let token = self.open_iteration_token(table)?;
        self.new_object(Kind::Iterator, &[mode.to_value(), table, position, version, token])
    }

    /// Whether the modification count of `table` has wrapped since `iterator` was created.
    #[inline(always)]
    fn has_outdated_token(&self, iterator: Value, table: Value) -> bool {
        let block = iterator.to_block();
        block.length > TOKEN_FIELD
            && self.words.get(block.offset + TOKEN_FIELD).copied() != self.find_iteration_token(table)
    }

    pub(crate) fn new_range_iterator(&mut self, start: i64, length: u64, step: i64) -> Result<Value> {
        // No gas budget lasts for more items than this.
        let length = Value::from_usize(length.min(1 << 47) as usize);
        let (start, step) = (self.new_int(start)?, self.new_int(step)?);
        self.new_iterator(IteratorMode::Range, start, length, step)
    }

    /// `iter(value)`.
    pub(crate) fn get_iterator(&mut self, value: Value) -> Result<Value> {
        match value.kind() {
            Kind::Iterator | Kind::Generator => Ok(value),
            Kind::List | Kind::Tuple => self.new_iterator(IteratorMode::Sequence, value, Value::ZERO, Value::ZERO),
            Kind::Str | Kind::Bytes => self.new_iterator(IteratorMode::Text, value, Value::ZERO, Value::ZERO),
            Kind::Range => {
                let range @ IntRange { start, step, .. } = self.get_range(value)?;
                self.new_range_iterator(start, range.get_length(), step)
            }
            Kind::Dict | Kind::Set | Kind::FrozenSet | Kind::DictKeys | Kind::DictValues | Kind::DictItems => {
                self.new_table_iterator(IteratorMode::Table, value, Value::ZERO)
            }
            _ if let Some(iterable) = self.convert_to_iterable(value)? => self.get_iterator(iterable),
            _ => Err(exception!(TypeError, "'{}' object is not iterable", self.get_type_name(value))),
        }
    }

    /// The iterators from which `iterator` takes its items.
    pub(crate) fn list_inner_iterators(&self, iterator: Value) -> Result<Vec<Value>> {
        Ok(match self.read_fields(iterator)? {
            [mode, source] if mode == IteratorMode::Enumerate.to_value() => vec![source],
            [mode, sources] if mode == IteratorMode::Zip.to_value() => self.read(sources.to_block())?.to_vec(),
            _ => Vec::new(),
        })
    }

    /// An estimate for texts and tables, and 0 beyond one level of `enumerate` and `zip`.
    pub(crate) fn count_remaining_items(&self, iterator: Value) -> Result<u64> {
        let iterator = self.list_inner_iterators(iterator)?.first().copied().unwrap_or(iterator);
        if !iterator.has_tag(Kind::Iterator) {
            return Ok(0);
        }
        let [mode, source, position] = self.read_fields(iterator)?;
        Ok(match *MODES.get(mode.to_usize()).ok_or_else(new_corruption_error)? {
            IteratorMode::Range | IteratorMode::ReversedSequence | IteratorMode::ReversedTable => {
                position.to_usize() as u64
            }
            IteratorMode::Sequence | IteratorMode::Text | IteratorMode::Table => {
                (self.get_length(source)? as u64).saturating_sub(position.to_usize() as u64)
            }
            IteratorMode::Enumerate | IteratorMode::Zip | IteratorMode::Exhausted => 0,
        })
    }

    #[inline]
    pub(crate) fn is_pending_generator(&self, value: Value) -> Result<bool> {
        Ok(value.has_tag(Kind::Generator) && self.read_fields::<2>(value)?[1] != GENERATOR_FINISHED)
    }

    /// Fails with `PendingGenerator` if one of `values` is a generator that has not run to its end. A native function
    /// that consumes several iterables calls this before it consumes any.
    pub(crate) fn require_drained(&self, values: &[Value]) -> Result<()> {
        for value in values {
            if self.is_pending_generator(*value)? {
                return Err(Fault::PendingGenerator(*value).into());
            }
        }
        Ok(())
    }

    /// The items of any iterable. For a generator, the VM calls the native function again after running it, so call
    /// this before any side effect.
    pub(crate) fn collect_items(&mut self, iterable: Value) -> Result<Vec<Value>> {
        if matches!(iterable.kind(), Kind::List | Kind::Tuple) {
            let items = self.get_item_block(iterable)?;
            self.charge(8 + items.length)?;
            return Ok(self.read(items)?.to_vec());
        }
        let iterator = self.get_iterator(iterable)?;
        let mut items = Vec::new();
        while let Some(item) = self.advance_iterator(iterator)? {
            self.check_size(items.len() * WORD_BYTES)?;
            items.push(item);
        }
        Ok(items)
    }

    /// `next(iterator, None)`.
    #[inline]
    pub(crate) fn advance_iterator(&mut self, iterator: Value) -> Result<Option<Value>> {
        self.advance_nested_iterator(iterator, 0)
    }

    fn advance_nested_iterator(&mut self, iterator: Value, depth: usize) -> Result<Option<Value>> {
        self.charge(2)?;
        if let Some(item) = self.try_advance_iterator(iterator) {
            return Ok(Some(item));
        }
        if let Some(pair) = self.try_advance_to_pair(iterator) {
            return self.new_tuple(&pair).map(Some);
        }
        if depth > NESTING_MAX {
            return Err(exception!(RecursionError, "maximum recursion depth exceeded in nested iterators"));
        }
        if iterator.has_tag(Kind::Generator) {
            self.require_drained(&[iterator])?;
            let [_, _, buffer] = self.read_fields(iterator)?;
            return if buffer == Value::NONE { Ok(None) } else { self.advance_nested_iterator(buffer, depth + 1) };
        }
        if !iterator.has_tag(Kind::Iterator) {
            return Err(exception!(TypeError, "'{}' object is not an iterator", self.get_type_name(iterator)));
        }
        let [mode, source, position, extra] = self.read_fields(iterator)?;
        let index = position.to_usize();
        let with_index = |(item, index)| (item, Value::from_usize(index));
        let step = match *MODES.get(mode.to_usize()).ok_or_else(new_corruption_error)? {
            IteratorMode::Sequence => self.get_optional_item(source, index)?.map(|item| with_index((item, index + 1))),
            IteratorMode::ReversedSequence if index > 0 => {
                self.get_optional_item(source, index - 1)?.map(|item| with_index((item, index - 1)))
            }
            IteratorMode::Range if index > 0 => {
                let next_item = self.new_int(self.get_int(source)?.wrapping_add(self.get_int(extra)?))?;
                self.store_field(iterator, SOURCE_FIELD, next_item)?;
                Some(with_index((source, index - 1)))
            }
            IteratorMode::Text => self.advance_in_text(source, index)?.map(with_index),
            mode @ (IteratorMode::Table | IteratorMode::ReversedTable) if self.is_ordered_dict(source)? => {
                let is_reversed = mode == IteratorMode::ReversedTable;
                self.advance_in_ordered_table(iterator, source, index, extra, is_reversed)?.map(with_index)
            }
            IteratorMode::Table => self.advance_in_table(source, index, extra, false)?.map(with_index),
            IteratorMode::ReversedTable => self.advance_in_table(source, index, extra, true)?.map(with_index),
            IteratorMode::Enumerate => {
                let Some(item) = self.advance_nested_iterator(source, depth + 1)? else { return Ok(None) };
                let next_count = self.get_int(position)?.checked_add(1).ok_or_else(new_big_int_error)?;
                Some((self.new_tuple(&[position, item])?, self.new_int(next_count)?))
            }
            IteratorMode::Zip => return self.advance_zip(source, extra == Value::TRUE, depth + 1),
            IteratorMode::ReversedSequence | IteratorMode::Range | IteratorMode::Exhausted => None,
        };
        match step {
            Some((_, position)) => self.store_field(iterator, POSITION_FIELD, position)?,
            None => self.exhaust_iterator(iterator)?,
        }
        Ok(step.map(|(item, _)| item))
    }

    fn exhaust_iterator(&mut self, iterator: Value) -> Result<()> {
        self.store_field(iterator, MODE_FIELD, IteratorMode::Exhausted.to_value())?;
        self.store_field(iterator, SOURCE_FIELD, Value::ZERO)
    }

    fn get_optional_item(&mut self, sequence: Value, index: usize) -> Result<Option<Value>> {
        let items = self.get_item_block(sequence)?;
        Ok(self.read(items)?.get(index).copied())
    }

    fn advance_in_text(&mut self, text: Value, offset: usize) -> Result<Option<(Value, usize)>> {
        let Some(&byte) = self.get_bytes(text)?.get(offset) else { return Ok(None) };
        if text.has_tag(Kind::Bytes) {
            return Ok(Some((Value::from_usize(byte.into()), offset + 1)));
        }
        let end = offset + byte.leading_ones().max(1) as usize;
        Ok(Some((self.slice_text(text, offset..end)?, end)))
    }

    fn advance_in_table(
        &mut self,
        table: Value,
        mut position: usize,
        version: Value,
        is_reversed: bool,
    ) -> Result<Option<(Value, usize)>> {
        self.check_dict_version(table, version)?;
        loop {
            self.charge(1)?;
            let entry_index = if is_reversed { position.wrapping_sub(1) } else { position };
            let Some([key, value]) = self.get_entry(self.read_fields(table)?, entry_index) else { return Ok(None) };
            position = if is_reversed { entry_index } else { entry_index + 1 };
            if (entry_index, key, is_reversed) == (0, Value::UNBOUND, false) {
                // Skips the leading removed entries; see `objects::dict`.
                position = position.max(value.to_usize());
            }
            let item = match table.kind() {
                _ if key == Value::UNBOUND => continue,
                Kind::DictValues => value,
                Kind::DictItems => self.new_tuple(&[key, value])?,
                _ => key,
            };
            return Ok(Some((item, position)));
        }
    }

    /// CPython's iterator of an `OrderedDict` finds each key one step early. So it ends, whatever has changed, after it has
    /// returned the last key of `version`.
    fn advance_in_ordered_table(
        &mut self,
        iterator: Value,
        table: Value,
        position: usize,
        version: Value,
        is_reversed: bool,
    ) -> Result<Option<(Value, usize)>> {
        if position == if is_reversed { 0 } else { get_used_entry_words(version) / 2 } {
            return Ok(None);
        }
        if self.get_dict_version(table)? != version || self.has_outdated_token(iterator, table) {
            self.exhaust_iterator(iterator)?;
            return Err(exception!(RuntimeError, "OrderedDict mutated during iteration"));
        }
        let step = self.advance_in_table(table, position, version, is_reversed)?;
        Ok(match (step, self.get_entry(self.read_fields(table)?, 0)) {
            (Some((item, position)), Some([Value::UNBOUND, leading_count]))
                if is_reversed && position == leading_count.to_usize() =>
            {
                Some((item, 0))
            }
            _ => step,
        })
    }

    fn advance_zip(&mut self, iterators: Value, is_strict: bool, depth: usize) -> Result<Option<Value>> {
        let iterators = iterators.to_block();
        let items = self.allocate(iterators.length)?;
        for index in 0..iterators.length {
            match self.advance_nested_iterator(self.load(iterators.offset + index)?, depth)? {
                Some(item) => self.store(items.offset + index, item)?,
                None if !is_strict => return Ok(None),
                None if index > 0 => return Err(new_zip_error(index, "shorter")),
                None => {
                    for index in 1..iterators.length {
                        if self.advance_nested_iterator(self.load(iterators.offset + index)?, depth)?.is_some() {
                            return Err(new_zip_error(index, "longer"));
                        }
                    }
                    return Ok(None);
                }
            }
        }
        Ok((items.length > 0).then(|| Value::from_block(Kind::Tuple, items)))
    }
}

fn new_zip_error(index: usize, comparison: &str) -> Box<Fault> {
    let others = if index == 1 { "argument 1".to_owned() } else { format!("arguments 1-{index}") };
    exception!(ValueError, "zip() argument {} is {comparison} than {others}", index + 1)
}
