//! Shrinking a state before a census, in ways that depend on how often each object is referenced.

use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::value::{Kind, Value};

/// A smaller container is not worth collapsing.
const COLLAPSED_WORDS_MIN: usize = 64;

impl Heap {
    /// The objects from the offset `start` on that `roots` and the patches reach through such objects.
    pub(crate) fn list_reachable_objects(&self, roots: &[Value], start: usize) -> Result<Vec<Value>> {
        let mut is_visited = vec![false; self.words.len() - start];
        let mut visit_object = |value: &Value| {
            let index = value.to_block().offset.wrapping_sub(start);
            let is_object = value.is_block() && value.to_block().length > 0;
            is_object && is_visited.get_mut(index).is_some_and(|flag| !std::mem::replace(flag, true))
        };
        let patched_values = self.patches.iterate_value_offsets().map(|offset| self.words[offset]);
        let mut objects: Vec<_> = roots.iter().copied().chain(patched_values).filter(&mut visit_object).collect();
        let mut index = 0;
        while let Some(object) = objects.get(index) {
            objects.extend(self.read(object.to_block())?.iter().copied().filter(&mut visit_object));
            index += 1;
        }
        Ok(objects)
    }

    /// Clears the patches of the module's objects that `roots` no longer reach, because every patch is a root. With
    /// `collapses_runs`, also collapses the large containers, and the caller must then compact the heap.
    pub(crate) fn prune_objects(&mut self, roots: &[Value], collapses_runs: bool) -> Result<()> {
        // For each word, 0 if it is unreachable, and 2 if several references start there.
        let mut reference_counts = vec![0_u8; self.words.len()];
        let (mut pending, mut containers) = (roots.to_vec(), Vec::new());
        while let Some(value) = pending.pop() {
            let block = value.to_block();
            if !value.is_block() || block.length == 0 {
                continue;
            }
            let counts = reference_counts.get_mut(block.to_range()).ok_or_else(new_corruption_error)?;
            if counts[0] > 0 {
                counts[0] = 2;
                continue;
            }
            let fields = self.read(block)?;
            for (count, field) in counts.iter_mut().zip(fields).filter(|(count, _)| **count == 0) {
                *count = 1;
                pending.extend(field.is_block().then_some(field));
            }
            if let [_, storage, ..] = fields
                && (value.has_tag(Kind::List) || crate::objects::is_dict_or_view(value))
                && storage.has_tag(Kind::Storage)
                && storage.to_block().length >= COLLAPSED_WORDS_MIN
            {
                containers.push(value);
            }
        }
        for offset in self.patches.iterate_value_offsets().filter(|offset| reference_counts[*offset] == 0) {
            self.words[offset] = Value::ZERO;
        }
        let is_unshared = |item: Value| reference_counts.get(item.to_block().offset) == Some(&1);
        containers.into_iter().filter(|_| collapses_runs).try_for_each(|value| self.collapse_runs(value, is_unshared))
    }
}
