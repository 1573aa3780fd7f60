//! Ranges, which also describe the indexes that a slice selects.

use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::value::{Kind, Value};

/// `step` is not zero.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IntRange {
    pub start: i64,
    pub stop: i64,
    pub step: i64,
}

impl IntRange {
    pub(crate) fn get_length(self) -> u64 {
        let is_empty = if self.step > 0 { self.start >= self.stop } else { self.start <= self.stop };
        match self.step.unsigned_abs() {
            _ if is_empty => 0,
            1 => self.start.abs_diff(self.stop),
            step => self.start.abs_diff(self.stop).div_ceil(step),
        }
    }

    /// The item at `index`, which is below the length.
    pub(crate) fn get_item(self, index: u64) -> i64 {
        self.start.wrapping_add(self.step.wrapping_mul(index as i64))
    }

    pub(crate) fn find_item(self, item: i64) -> Option<u64> {
        let index = item.abs_diff(self.start) / self.step.unsigned_abs();
        (index < self.get_length() && self.get_item(index) == item).then_some(index)
    }

    /// A key that is equal for ranges with the same items.
    pub(crate) fn get_identity(self) -> (u64, i64, i64) {
        let length = self.get_length();
        (length, if length > 0 { self.start } else { 0 }, if length > 1 { self.step } else { 0 })
    }
}

impl Heap {
    pub(crate) fn new_range(&mut self, range: IntRange) -> Result<Value> {
        let fields = [self.new_int(range.start)?, self.new_int(range.stop)?, self.new_int(range.step)?];
        self.new_object(Kind::Range, &fields)
    }

    pub(crate) fn get_range(&self, range: Value) -> Result<IntRange> {
        let [start, stop, step] = self.read_fields(range)?;
        let range = IntRange { start: self.get_int(start)?, stop: self.get_int(stop)?, step: self.get_int(step)? };
        if range.step == 0 { Err(new_corruption_error()) } else { Ok(range) }
    }
}
