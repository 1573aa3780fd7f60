//! The constructors and methods of `list` and `tuple`.

use std::ops::ControlFlow;

use crate::bytecode::Conversion;
use crate::fault::{Result, exception};
use crate::heap::Heap;
use crate::library;
use crate::native::{Arguments, Native};
use crate::subscript::{clamp_index, resolve_index};
use crate::value::{Kind, Value};

pub(super) const NATIVES: &[Native] = &[
    Native::new("list", "iterable=, /", |heap, &[iterable, ..]| copy_sequence(heap, Kind::List, iterable)),
    Native::new("list.append", "self, object, /", |heap, &[list, item, ..]| {
        heap.append_item(list, item).map(|()| Value::NONE)
    }),
    Native::new("list.clear", "self, /", clear_list),
    Native::new("list.copy", "self, /", |heap, &[list, ..]| copy_sequence(heap, Kind::List, list)),
    Native::new("list.count", "self, value, /", count_items),
    Native::new("list.extend", "self, iterable, /", |heap, &[list, items, ..]| {
        extend_list(heap, list, items).map(|()| Value::NONE)
    }),
    Native::new("list.index", "self, value, start=, stop=, /", find_index),
    Native::new("list.insert", "self, index, object, /", insert_item),
    Native::new("list.pop", "self, index=, /", pop_item),
    Native::new("list.remove", "self, value, /", remove_item),
    Native::new("list.reverse", "self, /", reverse_list),
    Native::new("tuple", "iterable=, /", |heap, &[iterable, ..]| copy_sequence(heap, Kind::Tuple, iterable)),
    Native::new("tuple.count", "self, value, /", count_items),
    Native::new("tuple.index", "self, value, start=, stop=, /", find_index),
];

pub(crate) fn copy_sequence(heap: &mut Heap, kind: Kind, iterable: Value) -> Result<Value> {
    let items = match iterable.kind() {
        Kind::Tuple if kind == Kind::Tuple => return Ok(iterable),
        Kind::List | Kind::Tuple => {
            let items = heap.get_item_block(iterable)?;
            let copy = heap.concatenate_blocks(kind, &[items], 1)?;
            return heap.inherit_list_etag(copy, &[iterable]);
        }
        Kind::Unbound => Vec::new(),
        _ => heap.collect_items(iterable)?,
    };
    if kind == Kind::Tuple { heap.new_tuple(&items) } else { heap.new_list(&items) }
}

pub(crate) fn extend_list(heap: &mut Heap, list: Value, iterable: Value) -> Result<()> {
    if heap.read_fields(list)? == [Value::ZERO] {
        heap.remove_replaced_etags(list, iterable)?;
    }
    if iterable.has_tag(Kind::Iterator) {
        // If the iterator raises, its earlier items stay appended.
        let append_item =
            |heap: &mut Heap, list, item| heap.append_item(list, item).map(|()| ControlFlow::Continue(list));
        return heap.fold_items(iterable, list, append_item).map(drop);
    }
    let items = heap.collect_items(iterable)?;
    let length = heap.get_item_block(list)?.length;
    heap.replace_items(list, length..length, &items)
}

fn clear_list(heap: &mut Heap, &[list, ..]: &Arguments) -> Result<Value> {
    let length = heap.get_item_block(list)?.length;
    heap.replace_items(list, 0..length, &[])?;
    heap.set_list_storage(list, 0, crate::value::Block::default()).map(|()| Value::NONE)
}

fn count_items(heap: &mut Heap, &[sequence, item, ..]: &Arguments) -> Result<Value> {
    let (mut count, mut start) = (0, 0);
    while let Some(index) = heap.find_item(sequence, item, start..usize::MAX)? {
        (count, start) = (count + 1, index + 1);
    }
    Ok(Value::from_usize(count))
}

fn find_index(heap: &mut Heap, &[sequence, item, start, stop, ..]: &Arguments) -> Result<Value> {
    let length = heap.get_item_block(sequence)?.length;
    let indexes =
        clamp_index(heap.get_int_or(start, 0)?, length)..clamp_index(heap.get_int_or(stop, i64::MAX)?, length);
    match heap.find_item(sequence, item, indexes)? {
        Some(index) => Ok(Value::from_usize(index)),
        None if sequence.has_tag(Kind::Tuple) => Err(exception!(ValueError, "tuple.index(x): x not in tuple")),
        None => {
            let mut text = String::new();
            library::write_value(heap, item, Conversion::Repr, &mut text)?;
            Err(exception!(ValueError, "{text} is not in list"))
        }
    }
}

fn insert_item(heap: &mut Heap, &[list, index, item, ..]: &Arguments) -> Result<Value> {
    let index = clamp_index(heap.get_int(index)?, heap.get_item_block(list)?.length);
    heap.replace_items(list, index..index, &[item]).map(|()| Value::NONE)
}

fn pop_item(heap: &mut Heap, &[list, index, ..]: &Arguments) -> Result<Value> {
    let (index, items) = (heap.get_int_or(index, -1)?, heap.get_item_block(list)?);
    if items.length == 0 {
        return Err(exception!(IndexError, "pop from empty list"));
    }
    let index = resolve_index(index, items.length).ok_or_else(|| exception!(IndexError, "pop index out of range"))?;
    let item = heap.load(items.offset + index)?;
    if index + 1 == items.length {
        return heap.remove_last_item(list, items).map(|()| item);
    }
    heap.replace_items(list, index..index + 1, &[]).map(|()| item)
}

fn remove_item(heap: &mut Heap, &[list, item, ..]: &Arguments) -> Result<Value> {
    let index = heap.find_item(list, item, 0..usize::MAX)?;
    let index = index.ok_or_else(|| exception!(ValueError, "list.remove(x): x not in list"))?;
    heap.replace_items(list, index..index + 1, &[]).map(|()| Value::NONE)
}

fn reverse_list(heap: &mut Heap, &[list, ..]: &Arguments) -> Result<Value> {
    let items = heap.get_item_block(list)?;
    heap.charge(items.length / 2)?;
    heap.modify(items)?.reverse();
    Ok(Value::NONE)
}
