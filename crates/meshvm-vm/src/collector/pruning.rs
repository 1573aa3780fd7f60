//! Shrinking a state before a census, in ways that depend on how often each object is referenced.

use rustc_hash::FxHashSet;

use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::value::{Kind, Value};

/// A smaller container is not worth collapsing.
const COLLAPSED_WORDS_MIN: usize = 64;
/// The origins that a value may always keep at a hop, besides one per item.
const VALUE_ORIGIN_ALLOWANCE: usize = 16;
/// The origins beyond their own allowances that all values of a state may keep together.
const STATE_ORIGIN_ALLOWANCE: usize = 1 << 13;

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

    /// The reachable values that have indirect origins, each with their number.
    fn list_merged_values(&self, roots: &[Value]) -> Result<Vec<(Value, usize)>> {
        let objects = if self.symbols.can_put { self.list_reachable_objects(roots, 0)? } else { Vec::new() };
        // The first reference to a dict can be a view. An instance precedes the dict or list that holds its origins.
        let containers = objects.into_iter().filter_map(|object| match object.kind() {
            Kind::List | Kind::Instance => Some(self.unwrap_instance(object)),
            _ => crate::objects::is_dict_or_view(object).then(|| Value::from_block(Kind::Dict, object.to_block())),
        });
        let (mut values, mut holder_offsets) = (Vec::new(), FxHashSet::default());
        for container in containers {
            let Some(holder) = self.find_origin_holder(container) else { continue };
            let origin_count = self.count_indirect_origins(container)?;
            if origin_count > 0 && holder_offsets.insert(holder.to_block().offset) {
                values.push((container, origin_count));
            }
        }
        Ok(values)
    }

    /// Removes the indirect origins of each reachable value that has at least `threshold`. Returns whether there was one.
    pub(crate) fn prune_origins(&mut self, roots: &[Value], threshold: usize) -> Result<bool> {
        let mut values = self.list_merged_values(roots)?;
        values.retain(|(_, origin_count)| *origin_count >= threshold);
        values.iter().try_for_each(|(value, _)| self.remove_indirect_origins(*value))?;
        Ok(!values.is_empty())
    }

    /// The origins in the reachable nodes of tries. A node that several values share counts once.
    fn count_stored_origins(&self, roots: &[Value]) -> Result<usize> {
        let objects = self.list_reachable_objects(roots, self.patches.shared_length)?;
        let count_leaves =
            |node: Value| Ok(self.read(node.to_block())?.iter().filter(|field| field.has_tag(Kind::Origin)).count());
        objects.into_iter().filter(|object| object.has_tag(Kind::Tuple)).map(count_leaves).sum()
    }

    /// While the state has more origins than its allowances, removes the indirect origins of the values that exceed their own
    /// allowance most.
    pub(crate) fn prune_excess_origins(&mut self, roots: &[Value]) -> Result<()> {
        while self.symbols.can_put
            && self.words.len() - self.patches.shared_length > STATE_ORIGIN_ALLOWANCE
            && let stored_count = self.count_stored_origins(roots)?
            && stored_count > STATE_ORIGIN_ALLOWANCE
        {
            let (mut allowance, mut excesses) = (STATE_ORIGIN_ALLOWANCE, Vec::new());
            for (value, origin_count) in self.list_merged_values(roots)? {
                let allowed_count = origin_count.min(self.count_stored_items(value)? + VALUE_ORIGIN_ALLOWANCE);
                allowance += allowed_count;
                excesses.push((value, origin_count - allowed_count));
            }
            let excess_max = excesses.iter().map(|(_, excess)| *excess).max().unwrap_or(0);
            if stored_count <= allowance || excess_max == 0 {
                break;
            }
            // Each iteration halves `excess_max`, which bounds the number of traversals.
            for (value, _) in excesses.into_iter().filter(|(_, excess)| *excess > excess_max / 2) {
                self.remove_indirect_origins(value)?;
            }
        }
        Ok(())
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
