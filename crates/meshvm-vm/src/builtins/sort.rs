//! Stable sorting.

use super::list::copy_sequence;
use crate::bytecode::CompareOperator;
use crate::fault::{Fault, Result, exception, new_corruption_error, unsupported};
use crate::heap::Heap;
use crate::native::{Arguments, Native};
use crate::objects::is_set_like;
use crate::value::{Kind, Value};

/// Below this length the comparisons are exactly CPython's, so the result is too, even if the order is not total.
const MERGE_LENGTH_MIN: usize = 64;

/// A key and its item.
type Pair = (Value, Value);

pub(super) const NATIVES: &[Native] = &[
    Native::new("sorted", "iterable, /, *, key=, reverse=", |heap, &[iterable, key, reverse, ..]| {
        reject_key(key)?;
        let list = copy_sequence(heap, Kind::List, iterable)?;
        sort_by_keys(heap, list, list, reverse).map(|()| list)
    }),
    Native::new("list.sort", "self, /, *, key=, reverse=", |heap, &[list, key, reverse, ..]| {
        reject_key(key)?;
        sort_by_keys(heap, list, list, reverse).map(|()| Value::NONE)
    }),
    Native::new("__sort_by_keys", "items, keys, reverse, /", |heap, &[list, keys, reverse, ..]: &Arguments| {
        sort_by_keys(heap, list, keys, reverse).map(|()| Value::NONE)
    }),
];

fn reject_key(key: Value) -> Result<()> {
    if key.is_missing_or_none() { Ok(()) } else { Err(Fault::NeedsFallback.into()) }
}

fn sort_by_keys(heap: &mut Heap, list: Value, keys: Value, reverse: Value) -> Result<()> {
    let is_reversed = heap.get_int_or(reverse, 0)? != 0;
    let (items, keys) = (heap.get_item_block(list)?, heap.get_item_block(keys)?);
    if items.length != keys.length {
        return Err(exception!(ValueError, "list modified during sort"));
    }
    heap.charge(16 + 2 * items.length * (items.length + 1).ilog2() as usize)?;
    let mut pairs: Vec<Pair> = heap.read(keys)?.iter().copied().zip(heap.read(items)?.iter().copied()).collect();
    if is_reversed {
        pairs.reverse();
    }
    sort_pairs(heap, &mut pairs)?;
    if is_reversed {
        pairs.reverse();
    }
    heap.modify(items)?.iter_mut().zip(pairs).for_each(|(slot, (_, item))| *slot = item);
    Ok(())
}

fn sort_pairs(heap: &mut Heap, pairs: &mut [Pair]) -> Result<()> {
    if pairs.iter().all(|(key, _)| key.to_small_int().is_some()) {
        pairs.sort_by_key(|(key, _)| key.to_small_int());
    } else if pairs.iter().all(|(key, _)| key.to_immediate_float().is_some()) {
        // Neither NaN nor -0.0 is immediate.
        let get_key = |pair: &Pair| pair.0.to_immediate_float().unwrap_or_default();
        pairs.sort_by(|left, right| get_key(left).total_cmp(&get_key(right)));
    } else if pairs.iter().all(|(key, _)| key.has_tag(Kind::Str)) {
        let cost: usize = pairs.iter().map(|(key, _)| 4 + key.to_span().length / 16).sum();
        heap.charge(cost * (pairs.len() + 1).ilog2() as usize)?;
        if pairs.iter().any(|(key, _)| heap.try_read_span(key.to_span()).is_none()) {
            return Err(new_corruption_error());
        }
        pairs.sort_by_key(|(key, _)| heap.try_read_span(key.to_span()));
    } else {
        let is_unordered =
            |key: Value| is_set_like(key) || heap.get_number(key).is_some_and(|key| key.to_float().is_nan());
        if pairs.len() >= MERGE_LENGTH_MIN && pairs.iter().any(|(key, _)| is_unordered(*key)) {
            return Err(unsupported!(
                "cannot sort {} items that include NaN or sets, which have no total order",
                pairs.len()
            ));
        }
        merge_sort(heap, pairs, &mut Vec::new())?;
    }
    Ok(())
}

/// `left < right`.
#[inline]
pub(crate) fn is_less(heap: &mut Heap, left: Value, right: Value) -> Result<bool> {
    heap.charge(2)?;
    let (mut first, mut second) = (left, right);
    if left.has_tag(Kind::Tuple) && right.has_tag(Kind::Tuple) {
        // Most comparisons of tuples end at their first items.
        let items = heap.read(left.to_block())?.iter().copied().zip(heap.read(right.to_block())?.iter().copied());
        (first, second) = items.take(4).find(|(left, right)| left != right).unwrap_or((left, right));
    } else if let Some(is_less) = compare_first_ints(heap, left, right) {
        // That of `Heap::compare` for the lists, for their first items, and for the order of those.
        heap.charge(6)?;
        return Ok(is_less);
    }
    match first.to_doubled_ints(second) {
        Some((first, second)) => Ok(first < second),
        None => heap.compare(CompareOperator::Less, left, right),
    }
}

/// Returns `left < right` if both are decoded lists that begin with different small ints, like the rows of a JSON value.
#[inline]
fn compare_first_ints(heap: &Heap, left: Value, right: Value) -> Option<bool> {
    let get_first_item = |list: Value| {
        let items = heap.try_get_item_block(Some(list).filter(|list| list.has_tag(Kind::List))?)?;
        heap.read(items).ok()?.first().copied()
    };
    let (first, second) = get_first_item(left)?.to_doubled_ints(get_first_item(right)?)?;
    (first != second).then_some(first < second)
}

/// Unlike the sort of the standard library, this accepts comparisons that fail or are inconsistent.
fn merge_sort(heap: &mut Heap, pairs: &mut [Pair], buffer: &mut Vec<Pair>) -> Result<()> {
    if pairs.len() < MERGE_LENGTH_MIN {
        return insertion_sort(heap, pairs);
    }
    let middle = pairs.len() / 2;
    merge_sort(heap, &mut pairs[..middle], buffer)?;
    merge_sort(heap, &mut pairs[middle..], buffer)?;
    if !is_less(heap, pairs[middle].0, pairs[middle - 1].0)? {
        return Ok(());
    }
    buffer.clear();
    buffer.extend_from_slice(&pairs[..middle]);
    let (mut left, mut right) = (0, middle);
    while left < middle {
        let takes_right = right < pairs.len() && is_less(heap, pairs[right].0, buffer[left].0)?;
        pairs[left + right - middle] = if takes_right { pairs[right] } else { buffer[left] };
        *(if takes_right { &mut right } else { &mut left }) += 1;
    }
    Ok(())
}

/// Extends the initial ascending or strictly descending run by binary insertion.
fn insertion_sort(heap: &mut Heap, pairs: &mut [Pair]) -> Result<()> {
    if pairs.len() < 2 {
        return Ok(());
    }
    let is_descending = is_less(heap, pairs[1].0, pairs[0].0)?;
    let mut run_length = 2;
    while run_length < pairs.len() && is_less(heap, pairs[run_length].0, pairs[run_length - 1].0)? == is_descending {
        run_length += 1;
    }
    if is_descending {
        pairs[..run_length].reverse();
    }
    for index in run_length..pairs.len() {
        let (mut low, mut high) = (0, index);
        while low < high {
            let middle = low.midpoint(high);
            if is_less(heap, pairs[index].0, pairs[middle].0)? {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        pairs[low..=index].rotate_right(1);
    }
    Ok(())
}
