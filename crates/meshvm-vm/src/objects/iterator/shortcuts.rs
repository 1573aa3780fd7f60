//! The steps of iterators that neither allocate nor fail. Each returns `None`, without an effect, in any other case.

use super::{IteratorMode, MODE_FIELD, POSITION_FIELD, SOURCE_FIELD};
use crate::heap::Heap;
use crate::value::{Kind, Span, Value};

const SEQUENCE: Value = IteratorMode::Sequence.to_value();
const RANGE: Value = IteratorMode::Range.to_value();
const TEXT: Value = IteratorMode::Text.to_value();
const TABLE: Value = IteratorMode::Table.to_value();
const ENUMERATE: Value = IteratorMode::Enumerate.to_value();
const ZIP: Value = IteratorMode::Zip.to_value();

impl Heap {
    /// The fields of `iterator`, unless it belongs to the module.
    #[inline(always)]
    fn try_read_iterator(&self, iterator: Value) -> Option<[Value; 4]> {
        (iterator.has_tag(Kind::Iterator) && iterator.to_block().offset >= self.patches.shared_length).then_some(())?;
        self.try_read_fields(iterator)
    }

    /// Stores the int `value` in an iterator that `try_read_iterator` has accepted, which needs no write barrier.
    #[inline(always)]
    fn set_iterator_field(&mut self, iterator: Value, index: usize, value: Value) {
        self.words[iterator.to_block().offset + index] = value;
    }

    /// The next item of an iterator over a range, a decoded sequence, ASCII text, or the keys or values of a table.
    #[inline(always)]
    pub(crate) fn try_advance_iterator(&mut self, iterator: Value) -> Option<Value> {
        match self.try_read_iterator(iterator)?[MODE_FIELD] {
            SEQUENCE => self.try_advance_in_sequence(iterator),
            RANGE => {
                let [_, item, remaining_count, step] = self.words[iterator.to_block().offset..].first_chunk_mut()?;
                let (doubled_item, doubled_step) = item.to_doubled_ints(*step)?;
                let next_item = doubled_item.checked_add(doubled_step)?;
                *remaining_count = Value::from_usize(remaining_count.to_usize().checked_sub(1)?);
                Some(std::mem::replace(item, Value::from_doubled_int(next_item)))
            }
            _ => self.try_advance_in_collection(iterator),
        }
    }

    #[inline(always)]
    pub(crate) fn try_advance_in_sequence(&mut self, iterator: Value) -> Option<Value> {
        let [SEQUENCE, source, position, _] = self.try_read_iterator(iterator)? else { return None };
        let index = position.to_usize();
        let items = self.try_get_item_block(source).filter(|items| index < items.length)?;
        let item = *self.words.get(items.offset + index)?;
        self.set_iterator_field(iterator, POSITION_FIELD, Value::from_usize(index + 1));
        Some(item)
    }

    #[inline(never)]
    fn try_advance_in_collection(&mut self, iterator: Value) -> Option<Value> {
        let [mode, source, position, version] = self.try_read_iterator(iterator)?;
        let index = position.to_usize();
        let item = match mode {
            TEXT if source.has_tag(Kind::Str) => {
                let text = source.to_span();
                self.try_read_span(text)?.get(index).filter(|byte| byte.is_ascii())?;
                Value::from_span(
                    Kind::Str,
                    Span { offset: text.offset + index, length: 1, is_known_ascii: true, ..text },
                )
            }
            TABLE if !source.has_tag(Kind::DictItems) => {
                self.try_get_entry(source, index, version)?[usize::from(source.has_tag(Kind::DictValues))]
            }
            _ => return None,
        };
        self.set_iterator_field(iterator, POSITION_FIELD, Value::from_usize(index + 1));
        Some(item)
    }

    /// The entry `index` of `table`, unless that entry is removed or the table no longer has `version`.
    #[inline(always)]
    fn try_get_entry(&self, table: Value, index: usize, version: Value) -> Option<[Value; 2]> {
        let fields = self.try_read_fields(table).filter(|[counts, _, _]| *counts == version)?;
        self.get_entry(fields, index).filter(|[key, _]| *key != Value::UNBOUND)
    }

    /// The two values of the next item of `dict.items()`, `enumerate` or `zip`.
    #[inline(never)]
    pub(crate) fn try_advance_to_pair(&mut self, iterator: Value) -> Option<[Value; 2]> {
        let [mode, source, position, version] = self.try_read_iterator(iterator)?;
        let next_position = Value::from_small_int(position.to_small_int()? + 1)?;
        let pair = match mode {
            TABLE if source.has_tag(Kind::DictItems) => self.try_get_entry(source, position.to_usize(), version)?,
            ENUMERATE => [position, self.try_advance_iterator(source)?],
            ZIP if source.to_block().length == 2 => return self.try_advance_both(self.try_read_fields(source)?),
            _ => return None,
        };
        self.set_iterator_field(iterator, POSITION_FIELD, next_position);
        Some(pair)
    }

    #[inline(always)]
    fn try_advance_both(&mut self, [first, second]: [Value; 2]) -> Option<[Value; 2]> {
        let [_, source, position, _] = self.try_read_iterator(first)?;
        let first_item = self.try_advance_iterator(first)?;
        let Some(second_item) = self.try_advance_iterator(second) else {
            self.set_iterator_field(first, SOURCE_FIELD, source);
            self.set_iterator_field(first, POSITION_FIELD, position);
            return None;
        };
        Some([first_item, second_item])
    }

    /// Ends an iterator over a range or a decoded sequence, if it has no more items.
    #[inline(never)]
    pub(crate) fn try_finish_iterator(&mut self, iterator: Value) -> Option<()> {
        let has_ended = match self.try_read_iterator(iterator)? {
            [SEQUENCE, source, position, _] => position.to_usize() >= self.try_get_item_block(source)?.length,
            [mode, _, position, _] => mode == RANGE && position == Value::ZERO,
        };
        has_ended.then(|| {
            self.set_iterator_field(iterator, MODE_FIELD, IteratorMode::Exhausted.to_value());
            self.set_iterator_field(iterator, SOURCE_FIELD, Value::ZERO);
        })
    }
}
