//! Sorted writes that are not in the store yet.

use std::ops::Range;

use super::checkpoint_size::PendingWrite;
use super::sorted_map::SortedMap;
use super::{Key, LoggedValue, Value, ValueRef, WrittenValue};
use crate::io::LogPosition;

/// The memory that a key takes beyond its bytes and its value's: the tree slot, its slack and the allocator's.
pub(crate) const SLOT_OVERHEAD_BYTES: usize = 96;

#[derive(Clone, Debug)]
struct Slot {
    /// `None` is a tombstone.
    value: Option<Value>,
    /// No older layer has the key, so deleting it needs no tombstone.
    is_new: bool,
    /// Every write to the key in this memtable was an `add`.
    is_sum: bool,
}

impl Slot {
    fn get_value(&self) -> Option<ValueRef<'_>> {
        self.value.as_ref().map(Value::to_ref)
    }

    fn to_write<'a>(&'a self, key: &'a [u8]) -> PendingWrite<'a> {
        PendingWrite { key, value: self.value.as_ref(), is_new: self.is_new }
    }

    fn measure(&self, key_length: usize) -> usize {
        SLOT_OVERHEAD_BYTES + key_length + if let Some(Value::Inline(data)) = &self.value { data.len() } else { 0 }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Memtable {
    slots: SortedMap<Slot>,
    bytes: usize,
    first_log_position: Option<LogPosition>,
}

impl Memtable {
    pub(crate) fn len(&self) -> usize {
        self.slots.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.bytes
    }

    /// No value refers to the log before this position.
    pub(crate) fn first_log_position(&self) -> Option<LogPosition> {
        self.first_log_position
    }

    pub(crate) fn put(&mut self, key: Key, value: Value) {
        self.set_slot(key, Slot { value: Some(value), is_new: false, is_sum: false });
    }

    /// Like `put`, for the result of an `add`.
    pub(crate) fn put_sum(&mut self, key: Key, value: Value) {
        self.set_slot(key, Slot { value: Some(value), is_new: false, is_sum: true });
    }

    /// Like `put`, for a key that has never been written to the table.
    pub(crate) fn insert_new(&mut self, key: Key, value: Value) {
        self.set_slot(key, Slot { value: Some(value), is_new: true, is_sum: false });
    }

    pub(crate) fn delete(&mut self, key: Key) {
        self.set_slot(key, Slot { value: None, is_new: false, is_sum: false });
    }

    /// Puts `value`, or deletes the key if there is none.
    pub(crate) fn write(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.set_slot(Key::from_slice(key), Slot { value: value.map(Value::from), is_new: false, is_sum: false });
    }

    /// Moves the writes of `newer` into this memtable.
    pub(crate) fn absorb(&mut self, newer: Self) {
        newer.slots.into_pairs().for_each(|(key, slot)| self.set_slot(key, slot));
    }

    /// Moves to a new memtable at most `count_max` values in `range` that are in no older layer and are in the log at
    /// or after `first_position`, and also lists them. Those are most of the range, so their tree is reused.
    pub(crate) fn split_logged(
        &mut self,
        range: Range<Key>,
        first_position: LogPosition,
        count_max: usize,
    ) -> (Self, Vec<(Key, LoggedValue)>) {
        let own_slots = self.slots.convert_to_tree();
        let mut slots = own_slots.split_off(&range.start);
        let mut later_slots = slots.split_off(&range.end);
        let (mut values, mut bytes) = (Vec::with_capacity(slots.len().min(count_max)), 0);
        let other_slots = slots.extract_if(.., |key, slot| match slot.value {
            Some(Value::Logged(value))
                if slot.is_new && value.slice.position >= first_position && values.len() < count_max =>
            {
                bytes += slot.measure(key.len());
                values.push((Key::from_slice(key), value));
                false
            }
            _ => true,
        });
        own_slots.extend(other_slots);
        own_slots.append(&mut later_slots);
        self.bytes -= bytes;
        let first_log_position = values.iter().map(|(_, value)| value.slice.position).min();
        (Self { slots: SortedMap::Tree(slots), bytes, first_log_position }, values)
    }

    pub(super) fn iter_pending_writes(&self) -> impl Iterator<Item = PendingWrite<'_>> {
        self.slots.iter_from(&[]).map(|(key, slot)| slot.to_write(key))
    }

    /// Moves the writes for which `is_selected` holds to a new memtable. Their values must be inline.
    pub(super) fn extract_writes(&mut self, mut is_selected: impl FnMut(PendingWrite<'_>) -> bool) -> Self {
        let slots = self.slots.convert_to_tree().extract_if(.., |key, slot| is_selected(slot.to_write(key)));
        let mut extracted = Self::default();
        slots.for_each(|(key, slot)| extracted.set_slot(key, slot));
        self.bytes -= extracted.bytes;
        extracted
    }

    /// Restores the memtable whose values `split_logged` has listed.
    pub(crate) fn from_logged(values: &[(Key, LoggedValue)]) -> Self {
        let mut memtable = Self::default();
        values.iter().for_each(|(key, value)| memtable.insert_new(key.clone(), Value::Logged(*value)));
        memtable
    }

    fn set_slot(&mut self, key: Key, mut slot: Slot) {
        if let Some(Value::Logged(LoggedValue { slice, .. })) = &slot.value {
            self.first_log_position = Some(slice.position.min(self.first_log_position.unwrap_or(LogPosition::MAX)));
        }
        let key_length = key.len();
        self.slots.update_value(key, |old_slot| {
            if let Some(old_slot) = old_slot {
                self.bytes -= old_slot.measure(key_length);
                if old_slot.is_new && slot.value.is_none() {
                    return None;
                }
                slot.is_sum &= old_slot.is_sum;
            }
            self.bytes += slot.measure(key_length);
            Some(slot)
        });
    }

    /// Returns `Some(None)` for a tombstone.
    pub(crate) fn get(&self, key: &[u8]) -> Option<Option<ValueRef<'_>>> {
        self.slots.get(key).map(Slot::get_value)
    }

    /// Iterates over all writes. Their values must be inline.
    pub(crate) fn iter_written_values(&self) -> impl Iterator<Item = (&[u8], WrittenValue<'_>)> {
        self.slots.iter_from(&[]).map(|(key, slot)| {
            (&key[..], WrittenValue::new(slot.get_value().map(ValueRef::expect_inline), slot.is_sum))
        })
    }

    /// Iterates over the values and tombstones from `first_key` on.
    #[inline]
    pub(crate) fn iter_from<'a>(
        &'a self,
        first_key: &[u8],
    ) -> impl Iterator<Item = (&'a [u8], Option<ValueRef<'a>>)> + use<'a> {
        self.slots.iter_from(first_key).map(|(key, slot)| (&key[..], slot.get_value()))
    }
}
