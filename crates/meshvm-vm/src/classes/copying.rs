//! `copy.copy` and `copy.deepcopy`, which need the identity of objects and access to their fields.

use rustc_hash::FxHashMap;

use crate::fault::{Result, exception, unsupported};
use crate::heap::Heap;
use crate::value::{Block, Kind, Value};

/// A copy of `value` that shares everything that it refers to; `None` if `value` is its own copy.
fn duplicate_value(heap: &mut Heap, value: Value) -> Result<Option<Value>> {
    Ok(Some(match value.kind() {
        Kind::List => crate::builtins::copy_sequence(heap, Kind::List, value)?,
        Kind::Dict if heap.is_ordered_dict(value)? => {
            let copy = heap.copy_table(Kind::Dict, value)?;
            heap.mark_ordered(copy).map(|()| copy)?
        }
        Kind::Dict | Kind::Set | Kind::FrozenSet => heap.copy_table(value.kind(), value)?,
        Kind::Instance if heap.find_special(value, "<immutable>")?.is_some() => return Ok(None),
        // Of the library's objects, only `object()` has an identity.
        Kind::Extension if value.to_block().length > 1 => return Ok(None),
        Kind::Exception if heap.is_object(value) => {
            return Err(unsupported!("an exception of a class with a body cannot be copied"));
        }
        Kind::Tuple | Kind::Instance | Kind::Exception | Kind::BoundMethod | Kind::Extension => {
            let fields = heap.read(value.to_block())?.to_vec();
            heap.new_object(value.kind(), &fields)?
        }
        Kind::Iterator | Kind::Generator => {
            return Err(unsupported!("an iterator cannot be copied; use itertools.tee"));
        }
        Kind::DictKeys | Kind::DictValues | Kind::DictItems => {
            return Err(exception!(TypeError, "cannot pickle '{}' object", heap.get_type_name(value)));
        }
        _ => return Ok(None),
    }))
}

pub(super) fn copy_value(heap: &mut Heap, value: Value) -> Result<Value> {
    let is_immutable = matches!(value.kind(), Kind::Tuple | Kind::FrozenSet);
    let Some(copy) = (if is_immutable { None } else { duplicate_value(heap, value)? }) else { return Ok(value) };
    if matches!(copy.kind(), Kind::Instance | Kind::Exception) {
        for offset in copy.to_block().to_range() {
            if let Some(field) = duplicate_value(heap, heap.load(offset)?)? {
                heap.store(offset, field)?;
            }
        }
    }
    Ok(copy)
}

/// Returns `(copy, [], *new instances that wrap a value)` and extends `memo`, a list of alternating originals and copies.
/// If `root` reaches objects with `__deepcopy__` that are not in `memo`, the first list holds these, and the copy is
/// incomplete.
pub(super) fn copy_graph(heap: &mut Heap, root: Value, memo: Value) -> Result<Value> {
    let mut copies: FxHashMap<_, _> =
        heap.collect_items(memo)?.as_chunks().0.iter().map(|&[original, copy]| (original, copy)).collect();
    heap.charge(8 * copies.len())?;
    let (result, mut new_entries, mut custom_objects) = (heap.new_tuple(&[root])?, Vec::new(), Vec::new());
    // A copied key has the hash of its original, so the keys of a dict are replaced like any other word.
    let mut pending_blocks: Vec<Block> = vec![result.to_block()];
    while let Some(block) = pending_blocks.pop() {
        heap.charge(20 + 4 * block.length)?;
        for offset in block.to_range() {
            let original = heap.load(offset)?;
            if !original.is_block() {
                continue;
            } else if let Some(copy) = copies.get(&original) {
                heap.store(offset, *copy)?;
            } else if heap.find_special(original, "__deepcopy__")?.is_some() {
                custom_objects.push(original);
                copies.insert(original, original);
            } else if let Some(copy) = duplicate_value(heap, original)? {
                heap.store(offset, copy)?;
                copies.insert(original, copy);
                new_entries.extend([original, copy]);
                pending_blocks.push(match copy.kind() {
                    Kind::List => heap.get_item_block(copy)?,
                    Kind::Dict | Kind::Set | Kind::FrozenSet => heap.get_entry_block(copy)?,
                    _ => copy.to_block(),
                });
            }
        }
    }
    let new_copies = new_entries.iter().copied().skip(1).step_by(2);
    let instances: Vec<_> = new_copies.filter(|copy| heap.unwrap_instance(*copy) != *copy).collect();
    if custom_objects.is_empty() {
        new_entries.into_iter().try_for_each(|entry| heap.append_item(memo, entry))?;
    }
    let custom_objects = heap.new_list(&custom_objects)?;
    let [copy] = heap.read_fields(result)?;
    // The first revision of the library unpacks a pair.
    let instances = if heap.symbols.runtime.has_revision_2 { &instances[..] } else { &[] };
    heap.new_tuple(&[&[copy, custom_objects], instances].concat())
}
