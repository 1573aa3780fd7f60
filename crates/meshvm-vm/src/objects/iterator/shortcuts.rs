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

    /// Stores ints, or previous values, in an iterator that `try_read_iterator` has accepted. That needs no write barrier.
    #[inline(always)]
    fn set_iterator_fields<const N: usize>(&mut self, iterator: Value, first_index: usize, values: [Value; N]) {
        let offset = iterator.to_block().offset;
        self.words[offset..offset + 4][first_index..][..N].copy_from_slice(&values);
    }

    /// The next item of an iterator over a range, a decoded sequence, ASCII text, or the keys or values of a table.
    #[inline(always)]
    pub(crate) fn try_advance_iterator(&mut self, iterator: Value) -> Option<Value> {
        let [mode, item, remaining_count, step] = self.try_read_iterator(iterator)?;
        if mode == SEQUENCE {
            return self.try_advance_in_sequence(iterator);
        } else if mode != RANGE {
            return self.try_advance_in_collection(iterator);
        }
        let (doubled_item, doubled_step) = item.to_doubled_ints(step)?;
        let (doubled_count, _) = remaining_count.to_doubled_ints(Value::ZERO).filter(|(count, _)| *count > 0)?;
        let fields = [doubled_item.checked_add(doubled_step)?, doubled_count - 2].map(Value::from_doubled_int);
        self.set_iterator_fields(iterator, SOURCE_FIELD, fields);
        Some(item)
    }

    #[inline(always)]
    pub(crate) fn try_advance_in_sequence(&mut self, iterator: Value) -> Option<Value> {
        let [SEQUENCE, source, position, _] = self.try_read_iterator(iterator)? else { return None };
        let index = position.to_usize();
        let items = self.try_get_item_block(source).filter(|items| index < items.length)?;
        let item = *self.words.get(items.offset + index)?;
        self.set_iterator_fields(iterator, POSITION_FIELD, [Value::from_usize(index + 1)]);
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
                self.try_get_entry(iterator, source, index, version)?[usize::from(source.has_tag(Kind::DictValues))]
            }
            _ => return None,
        };
        self.set_iterator_fields(iterator, POSITION_FIELD, [Value::from_usize(index + 1)]);
        Some(item)
    }

    /// The entry `index` of `table`, unless that entry is removed or the table no longer has `version`.
    #[inline(always)]
    fn try_get_entry(&self, iterator: Value, table: Value, index: usize, version: Value) -> Option<[Value; 2]> {
        let fields = self.try_read_fields(table).filter(|[counts, _, _]| *counts == version)?;
        (!self.has_outdated_token(iterator, table)).then_some(())?;
        self.get_entry(fields, index).filter(|[key, _]| *key != Value::UNBOUND)
    }

    /// The two values of the next item of `dict.items()`, `enumerate` or `zip`.
    #[inline(never)]
    pub(crate) fn try_advance_to_pair(&mut self, iterator: Value) -> Option<[Value; 2]> {
        let [mode, source, position, version] = self.try_read_iterator(iterator)?;
        let next_position = Value::from_small_int(position.to_small_int()? + 1)?;
        let pair = match mode {
            TABLE if source.has_tag(Kind::DictItems) => {
                self.try_get_entry(iterator, source, position.to_usize(), version)?
            }
            ENUMERATE => [position, self.try_advance_iterator(source)?],
            ZIP if source.to_block().length == 2 => return self.try_advance_both(self.try_read_fields(source)?),
            _ => return None,
        };
        self.set_iterator_fields(iterator, POSITION_FIELD, [next_position]);
        Some(pair)
    }

    #[inline(always)]
    fn try_advance_both(&mut self, [first, second]: [Value; 2]) -> Option<[Value; 2]> {
        let [_, source, position, _] = self.try_read_iterator(first)?;
        let first_item = self.try_advance_iterator(first)?;
        let Some(second_item) = self.try_advance_iterator(second) else {
            self.set_iterator_fields(first, SOURCE_FIELD, [source, position]);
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
        has_ended
            .then(|| self.set_iterator_fields(iterator, MODE_FIELD, [IteratorMode::Exhausted.to_value(), Value::ZERO]))
    }
}
