//! The loops of `heapq` and `bisect`, for lists whose comparisons need no special method.
//!
//! Each function returns `None`, without an effect, at the first comparison that fails in any way. The module
//! then runs its own loop, which calls the method or raises the exception.

use smallvec::SmallVec;

use crate::builtins::is_less;
use crate::fault::{Fault, Result};
use crate::heap::Heap;
use crate::native::{Arguments, Native};
use crate::value::{Block, Kind, Value};

pub(super) const NATIVES: &[Native] = &[
    Native::new("_native.push_heap", "heap, item, /", |heap, arguments| decline_on_failure(push_heap(heap, arguments))),
    Native::new("_native.pop_heap", "heap, /", |heap, arguments| decline_on_failure(pop_heap(heap, arguments))),
    Native::new("_native.restore_subtree", "heap, root, /", |heap, arguments| {
        decline_on_failure(restore_subtree(heap, arguments))
    }),
    Native::new("_native.find_position", "items, target, low, high, is_after, /", |heap, arguments| {
        decline_on_failure(find_position(heap, arguments))
    }),
];

fn decline_on_failure(result: Result<Value>) -> Result<Value> {
    match result {
        Err(fault) if !matches!(*fault, Fault::Fatal { .. } | Fault::GasExhausted) => Ok(Value::NONE),
        result => result,
    }
}

fn get_list_items(heap: &mut Heap, list: Value) -> Result<Block> {
    if list.has_tag(Kind::List) { heap.get_item_block(list) } else { Err(Fault::NeedsFallback.into()) }
}

/// `heappush`.
fn push_heap(heap: &mut Heap, &[list, item, ..]: &Arguments) -> Result<Value> {
    let items = get_list_items(heap, list)?;
    let mut destination = items.length;
    while destination > 0 && is_less(heap, item, heap.load(items.offset + (destination - 1) / 2)?)? {
        destination = (destination - 1) / 2;
    }
    heap.append_item(list, item)?;
    let (offset, mut index) = (heap.get_item_block(list)?.offset, items.length);
    while index > destination {
        heap.store(offset + index, heap.load(offset + (index - 1) / 2)?)?;
        index = (index - 1) / 2;
    }
    heap.store(offset + destination, item).map(|()| Value::TRUE)
}

/// `heappop`, with its result in a tuple.
fn pop_heap(heap: &mut Heap, &[list, ..]: &Arguments) -> Result<Value> {
    let items @ Block { offset, .. } = get_list_items(heap, list)?;
    let length = items.length.checked_sub(1).ok_or(Fault::NeedsFallback)?;
    let (smallest, last) = (heap.load(offset)?, heap.load(offset + length)?);
    replace_root(heap, Block { offset, length }, 0, last)?;
    heap.remove_last_item(list, items)?;
    heap.new_tuple(&[smallest])
}

/// Moves the item at `root` to its position in its subtree.
fn restore_subtree(heap: &mut Heap, &[list, root, ..]: &Arguments) -> Result<Value> {
    let (items, root) = (get_list_items(heap, list)?, root.to_usize());
    let item = *heap.read(items)?.get(root).ok_or(Fault::NeedsFallback)?;
    replace_root(heap, items, root, item).map(|()| Value::TRUE)
}

/// Removes the item at `root`, and inserts `item` into its subtree.
fn replace_root(heap: &mut Heap, Block { offset, length }: Block, root: usize, item: Value) -> Result<()> {
    // The smaller children from the root to a leaf. Each moves up, unless `item` is less than it and all below it.
    let (mut path, mut child) = (SmallVec::<[usize; 24]>::new(), 2 * root + 1);
    while child < length {
        if child + 1 < length && !is_less(heap, heap.load(offset + child)?, heap.load(offset + child + 1)?)? {
            child += 1;
        }
        path.push(child);
        child = 2 * child + 1;
    }
    while let Some(index) = path.last()
        && is_less(heap, item, heap.load(offset + index)?)?
    {
        path.pop();
    }
    let mut parent = root;
    for child in path {
        heap.store(offset + parent, heap.load(offset + child)?)?;
        parent = child;
    }
    heap.store(offset + parent, item)
}

/// `bisect_right` if `is_after`, and otherwise `bisect_left`.
fn find_position(heap: &mut Heap, &[list, target, low, high, is_after, ..]: &Arguments) -> Result<Value> {
    let items = if list.has_tag(Kind::Tuple) { list.to_block() } else { get_list_items(heap, list)? };
    let get_bound = |bound: Value| bound.to_small_int().and_then(|bound| usize::try_from(bound).ok());
    let (Some(mut low), Some(mut high)) = (get_bound(low), get_bound(high).filter(|high| *high <= items.length)) else {
        return Err(Fault::NeedsFallback.into());
    };
    while low < high {
        let middle = low.midpoint(high);
        let item = heap.load(items.offset + middle)?;
        let is_before =
            if is_after == Value::TRUE { !is_less(heap, target, item)? } else { is_less(heap, item, target)? };
        (low, high) = if is_before { (middle + 1, high) } else { (low, middle) };
    }
    Ok(Value::from_usize(low))
}
