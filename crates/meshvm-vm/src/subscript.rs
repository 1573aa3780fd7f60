//! Indexing, slicing and unpacking.

use crate::classes::{SubscriptOperation, apply_subscript, involves_object};
use crate::fault::{Fault, Result, exception, new_big_int_error, new_corruption_error};
use crate::heap::Heap;
use crate::objects::{ExceptionClass, IntRange};
use crate::value::{Block, Kind, Value};

/// The `start`, `stop` and `step` of a slice.
pub(crate) type SliceBounds = [Value; 3];

/// The position that `index` denotes in a sequence of `length` items, if it is in range.
#[inline]
pub(crate) fn resolve_index(index: i64, length: usize) -> Option<usize> {
    let position = if index < 0 { index.wrapping_add(length as i64) } else { index } as usize;
    (position < length).then_some(position)
}

/// Like [`resolve_index`] for the bound of a slice, which is clamped to `0..=length`.
pub(crate) fn clamp_index(index: i64, length: usize) -> usize {
    (if index < 0 { index.saturating_add(length as i64) } else { index }).clamp(0, length as i64) as usize
}

fn get_position(heap: &Heap, sequence: Value, key: Value, length: usize, operation: &str) -> Result<usize> {
    let Some(index) = heap.get_saturated_int(key) else {
        let key_type = heap.get_type_name(key);
        return Err(match sequence.kind() {
            Kind::Str => exception!(TypeError, "string indices must be integers, not '{key_type}'"),
            Kind::Bytes => exception!(TypeError, "byte indices must be integers or slices, not {key_type}"),
            _ => exception!(
                TypeError,
                "{} indices must be integers or slices, not {key_type}",
                heap.get_type_name(sequence)
            ),
        });
    };
    resolve_index(index, length).ok_or_else(|| match sequence.kind() {
        Kind::Str => exception!(IndexError, "string index out of range"),
        Kind::Bytes => exception!(IndexError, "index out of range"),
        Kind::Range => exception!(IndexError, "range object index out of range"),
        _ => exception!(IndexError, "{} {operation} out of range", heap.get_type_name(sequence)),
    })
}

fn new_type_error(heap: &Heap, object: Value, problem: &str) -> Box<Fault> {
    exception!(TypeError, "'{}' object {problem}", heap.get_type_name(object))
}

pub(crate) fn get_item(heap: &mut Heap, object: Value, key: Value) -> Result<Value> {
    match object.kind() {
        _ if involves_object(heap, object, key) => {
            let result = apply_subscript(heap, SubscriptOperation::Get, [object, key, Value::NONE]);
            heap.resolve_tail_call(result)
        }
        Kind::Dict => heap.get_dict_item(object, key)?.ok_or_else(|| heap.raise(ExceptionClass::KeyError, &[key])),
        Kind::List | Kind::Tuple => {
            let items = heap.get_item_block(object)?;
            heap.load(items.offset + get_position(heap, object, key, items.length, "index")?)
        }
        Kind::Bytes => {
            let bytes = heap.get_bytes(object)?;
            Ok(Value::from_usize(bytes[get_position(heap, object, key, bytes.len(), "index")?].into()))
        }
        Kind::Str => {
            let position = get_position(heap, object, key, heap.get_text_length(object)?, "index")?;
            slice_characters(heap, object, position, position + 1)
        }
        Kind::Range => {
            let position = get_position(heap, object, key, heap.get_length(object)? as usize, "index")?;
            heap.new_int(heap.get_range(object)?.get_item(position as u64))
        }
        Kind::Extension if let Some(item) = crate::library::extension::get_item(heap, object, key)? => Ok(item),
        Kind::Builtin if crate::omissions::is_generic_type(object) => {
            Err(crate::fault::unsupported!("a subscripted type, such as list[int], is not a value; use the plain type"))
        }
        _ => Err(new_type_error(heap, object, "is not subscriptable")),
    }
}

pub(crate) fn set_item(heap: &mut Heap, object: Value, key: Value, value: Value) -> Result<()> {
    match object.kind() {
        Kind::Dict => heap.set_dict_item(object, key, value),
        Kind::List => {
            let items = heap.get_item_block(object)?;
            heap.store(items.offset + get_position(heap, object, key, items.length, "assignment index")?, value)
        }
        _ => Err(new_type_error(heap, object, "does not support item assignment")),
    }
}

pub(crate) fn delete_item(heap: &mut Heap, object: Value, key: Value) -> Result<()> {
    match object.kind() {
        Kind::Dict => {
            heap.remove_dict_item(object, key)?.map(drop).ok_or_else(|| heap.raise(ExceptionClass::KeyError, &[key]))
        }
        Kind::List => {
            let length = heap.get_item_block(object)?.length;
            let position = get_position(heap, object, key, length, "assignment index")?;
            heap.replace_items(object, position..position + 1, &[])
        }
        _ => Err(new_type_error(heap, object, "doesn't support item deletion")),
    }
}

/// The indexes that `bounds` select in a sequence of `length` items.
fn resolve_slice(heap: &Heap, [start, stop, step]: SliceBounds, length: i64) -> Result<IntRange> {
    let get_bound = |bound: Value| match heap.get_saturated_int(bound) {
        Some(index) => Ok(Some(index)),
        _ if bound == Value::NONE => Ok(None),
        _ if heap.is_object(bound) => heap.get_int(bound).map(Some),
        _ => Err(exception!(TypeError, "slice indices must be integers or None or have an __index__ method")),
    };
    let step = get_bound(step)?.unwrap_or(1);
    if step == 0 {
        return Err(exception!(ValueError, "slice step cannot be zero"));
    }
    let (lowest, highest) = if step > 0 { (0, length) } else { (-1, length - 1) };
    let clamp = |index: i64| (if index < 0 { index + length } else { index }).clamp(lowest, highest);
    let (first, last) = if step > 0 { (lowest, highest) } else { (highest, lowest) };
    Ok(IntRange { start: get_bound(start)?.map_or(first, clamp), stop: get_bound(stop)?.map_or(last, clamp), step })
}

fn iterate_indexes(indexes: IntRange) -> impl Iterator<Item = usize> {
    (0..indexes.get_length()).map(move |position| indexes.get_item(position) as usize)
}

/// `text[start:end]` for positions in characters, with `start <= end`.
fn slice_characters(heap: &Heap, text: Value, start: usize, end: usize) -> Result<Value> {
    heap.slice_text(text, heap.convert_to_offset(text, start)?..heap.convert_to_offset(text, end)?)
}

pub(crate) fn get_slice(heap: &mut Heap, object: Value, bounds: SliceBounds) -> Result<Value> {
    let kind = object.kind();
    match kind {
        Kind::Str | Kind::Bytes | Kind::List | Kind::Tuple | Kind::Range => {}
        Kind::Dict => return Err(exception!(TypeError, "unhashable type: 'slice'")),
        _ => return Err(new_type_error(heap, object, "is not subscriptable")),
    }
    heap.charge(4)?;
    let indexes = resolve_slice(heap, bounds, heap.get_length(object)?)?;
    let (start, length) = (indexes.start as usize, indexes.get_length() as usize);
    match kind {
        Kind::Str | Kind::Bytes if indexes.step == 1 => slice_characters(heap, object, start, start + length),
        Kind::Str if !heap.has_single_byte_items(object)? => {
            heap.charge(2 * object.to_span().length)?;
            let characters: Vec<char> = heap.get_str(object)?.chars().collect();
            heap.new_str(&iterate_indexes(indexes).map(|index| characters[index]).collect::<String>())
        }
        Kind::Str | Kind::Bytes => {
            heap.charge(8 + length)?;
            let content = heap.get_bytes(object)?;
            let selected: Vec<u8> = iterate_indexes(indexes).map(|index| content[index]).collect();
            let span = heap.new_span(&selected)?;
            Ok(Value::from_span(kind, crate::value::Span { is_known_ascii: kind == Kind::Str, ..span }))
        }
        Kind::Range => {
            let range = heap.get_range(object)?;
            let scale = |index: i64| range.step.checked_mul(index).ok_or_else(new_big_int_error);
            let locate = |index| range.start.checked_add(scale(index)?).ok_or_else(new_big_int_error);
            heap.new_range(IntRange {
                start: locate(indexes.start)?,
                stop: locate(indexes.stop)?,
                step: scale(indexes.step)?,
            })
        }
        _ => {
            let source = heap.get_item_block(object)?;
            if indexes.step == 1 {
                let slice = heap.concatenate_blocks(
                    kind,
                    &[Block { offset: source.offset + start.min(source.length), length }],
                    1,
                )?;
                return heap.inherit_list_etag(slice, &[object]);
            }
            let items = heap.allocate(length)?;
            for (offset, index) in items.to_range().zip(iterate_indexes(indexes)) {
                heap.store(offset, heap.load(source.offset + index)?)?;
            }
            heap.new_sequence(kind, items)
        }
    }
}

pub(crate) fn set_slice(heap: &mut Heap, list: Value, bounds: SliceBounds, source: Value) -> Result<()> {
    if !list.has_tag(Kind::List) {
        return Err(new_type_error(heap, list, "does not support item assignment"));
    }
    let items = heap.get_item_block(list)?;
    let indexes = resolve_slice(heap, bounds, items.length as i64)?;
    let (start, length) = (indexes.start as usize, indexes.get_length() as usize);
    let replacement = heap.collect_items(source)?;
    if indexes.step == 1 {
        if length == items.length {
            heap.remove_replaced_etags(list, source)?;
        }
        return heap.replace_items(list, start..start + length, &replacement);
    }
    if replacement.len() != length {
        let count = replacement.len();
        return Err(exception!(
            ValueError,
            "attempt to assign sequence of size {count} to extended slice of size {length}"
        ));
    }
    iterate_indexes(indexes).zip(replacement).try_for_each(|(index, item)| heap.store(items.offset + index, item))
}

pub(crate) fn delete_slice(heap: &mut Heap, list: Value, bounds: SliceBounds) -> Result<()> {
    if !list.has_tag(Kind::List) {
        return Err(new_type_error(heap, list, "does not support item deletion"));
    }
    let length = heap.get_item_block(list)?.length;
    let indexes = resolve_slice(heap, bounds, length as i64)?;
    if indexes.step == 1 {
        return heap.replace_items(list, indexes.start as usize..indexes.stop.max(indexes.start) as usize, &[]);
    }
    let items = heap.collect_items(list)?.into_iter().zip(0..);
    let kept: Vec<_> = items.filter(|(_, index)| indexes.find_item(*index).is_none()).map(|(item, _)| item).collect();
    heap.replace_items(list, 0..length, &kept)
}

pub(crate) fn new_excess_item_error(target_count: usize) -> Box<Fault> {
    exception!(ValueError, "too many values to unpack (expected {target_count})")
}

/// Assigns the items of `source` to all of `targets`, or to none.
pub(crate) fn unpack(heap: &mut Heap, source: Value, starred: Option<usize>, targets: &mut [Value]) -> Result<()> {
    let iterator = heap.get_iterator(source);
    let iterator = iterator.map_err(|fault| match *fault {
        Fault::Exception { .. } => {
            exception!(TypeError, "cannot unpack non-iterable {} object", heap.get_type_name(source))
        }
        _ => fault,
    })?;
    let target_count = targets.len();
    let Some(starred) = starred else {
        let mut items = smallvec::SmallVec::<[Value; 8]>::new();
        while let Some(item) = heap.advance_iterator(iterator)? {
            if items.len() == target_count {
                return Err(new_excess_item_error(target_count));
            }
            items.push(item);
        }
        if items.len() < target_count {
            return Err(exception!(
                ValueError,
                "not enough values to unpack (expected {target_count}, got {})",
                items.len()
            ));
        }
        targets.copy_from_slice(&items);
        return Ok(());
    };
    let items = heap.collect_items(iterator)?;
    let expected_count = target_count.checked_sub(1).ok_or_else(new_corruption_error)?;
    let Some(starred_count) = items.len().checked_sub(expected_count) else {
        let count = items.len();
        return Err(exception!(
            ValueError,
            "not enough values to unpack (expected at least {expected_count}, got {count})"
        ));
    };
    targets[starred] = heap.new_list(&items[starred..starred + starred_count])?;
    targets[..starred].copy_from_slice(&items[..starred]);
    targets[starred + 1..].copy_from_slice(&items[starred + starred_count..]);
    Ok(())
}
