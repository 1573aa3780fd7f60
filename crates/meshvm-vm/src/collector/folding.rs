//! Loops of native functions, within which garbage is collected.

use std::ops::ControlFlow;

use super::{Collector, CopyOptions};
use crate::fault::Result;
use crate::heap::Heap;
use crate::value::Value;

/// The least growth of the heap, in words, between two collections within a native function.
const FOLD_COLLECTION_INTERVAL_MIN: usize = 128 << 10;

impl Heap {
    /// Replaces `accumulator` with `combine(heap, accumulator, item)` for each item of `iterable`, until that breaks.
    ///
    /// Collects the garbage of the loop meanwhile. No object that existed before the call moves, but `combine` must
    /// keep no other value between its calls.
    #[inline]
    pub(crate) fn fold_items(
        &mut self,
        iterable: Value,
        mut accumulator: Value,
        mut combine: impl FnMut(&mut Self, Value, Value) -> Result<ControlFlow<Value, Value>>,
    ) -> Result<Value> {
        let (iterator, nursery_start) = (self.get_iterator(iterable)?, self.nursery_start);
        let mut threshold = self.words.len() + FOLD_COLLECTION_INTERVAL_MIN;
        let mut run_loop = || {
            while let Some(item) = self.advance_iterator(iterator)? {
                match combine(self, accumulator, item)? {
                    ControlFlow::Continue(next) => accumulator = next,
                    ControlFlow::Break(result) => return Ok(result),
                }
                if self.words.len() > threshold {
                    threshold = self.collect_loop_garbage(nursery_start, &mut accumulator)?;
                }
            }
            Ok(accumulator)
        };
        let result = run_loop();
        if self.nursery_start != nursery_start {
            self.move_nursery_start(nursery_start);
        }
        result
    }

    /// Whether `predicate` holds for an item of `iterable`. See [`Self::fold_items`].
    pub(crate) fn has_matching_item(
        &mut self,
        iterable: Value,
        mut predicate: impl FnMut(&mut Self, Value) -> Result<bool>,
    ) -> Result<bool> {
        let result = self.fold_items(iterable, Value::FALSE, |heap, _, item| {
            Ok(if predicate(heap, item)? {
                ControlFlow::Break(Value::TRUE)
            } else {
                ControlFlow::Continue(Value::FALSE)
            })
        });
        Ok(result? == Value::TRUE)
    }

    /// The first call makes all objects old, because the roots of the caller are unknown. Later calls collect what
    /// has been allocated since. Returns the heap length at which the next call is due.
    #[cold]
    fn collect_loop_garbage(&mut self, outer_nursery_start: usize, accumulator: &mut Value) -> Result<usize> {
        if self.nursery_start == outer_nursery_start {
            self.move_nursery_start(self.words.len());
        } else {
            Collector::default().collect_nursery(self, CopyOptions::default(), std::slice::from_mut(accumulator))?;
        }
        Ok(self.words.len() + (self.words.len() - self.nursery_start).max(FOLD_COLLECTION_INTERVAL_MIN))
    }

    fn move_nursery_start(&mut self, nursery_start: usize) {
        self.nursery_start = nursery_start;
        self.expanded_dicts.retain(|dict| dict.to_block().offset < nursery_start);
        self.remembered.resize(nursery_start.div_ceil(64), 0);
        if let Some(bits) = self.remembered.get_mut(nursery_start / 64) {
            *bits &= (1 << (nursery_start % 64)) - 1;
        }
    }
}
