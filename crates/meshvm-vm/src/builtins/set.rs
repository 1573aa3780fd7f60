//! The constructors and methods of `set` and `frozenset`. Sets iterate in insertion order.

use std::ops::ControlFlow;

use super::dict::clear_table;
use crate::bytecode::BinaryOperator::{self, And, Or, Subtract, Xor};
use crate::fault::{Result, exception};
use crate::heap::Heap;
use crate::native::{Arguments, Native};
use crate::objects::ExceptionClass;
use crate::value::{Kind, Value};

pub(super) const NATIVES: &[Native] = &[
    Native::new("set", "iterable=, /", |heap, &[iterable, ..]| new_set(heap, Kind::Set, iterable)),
    Native::new("frozenset", "iterable=, /", |heap, &[iterable, ..]| new_set(heap, Kind::FrozenSet, iterable)),
    Native::new("set.add", "self, item, /", |heap, &[set, item, ..]| {
        heap.add_set_item(set, item).map(|()| Value::NONE)
    }),
    Native::new("set.clear", "self, /", clear_table),
    Native::new("set.discard", "self, item, /", |heap, &[set, item, ..]| {
        remove_item(heap, set, item).map(|_| Value::NONE)
    }),
    Native::new("set.remove", "self, item, /", |heap, &[set, item, ..]| {
        if remove_item(heap, set, item)? { Ok(Value::NONE) } else { Err(heap.raise(ExceptionClass::KeyError, &[item])) }
    }),
    Native::new("set.pop", "self, /", |heap, &[set, ..]| {
        heap.pop_last_entry(set)?.map(|(item, _)| item).ok_or_else(|| exception!(KeyError, "pop from an empty set"))
    }),
    Native::new("set.update", "self, /, *others", |heap, arguments| apply_method(heap, Or, true, arguments)),
    Native::new("set.intersection_update", "self, /, *others", |heap, arguments| {
        apply_method(heap, And, true, arguments)
    }),
    Native::new("set.difference_update", "self, /, *others", |heap, arguments| {
        apply_method(heap, Subtract, true, arguments)
    }),
    Native::new("set.symmetric_difference_update", "self, other, /", |heap, &[set, other, ..]| {
        combine_sets(heap, Xor, true, set, &[other]).map(|_| Value::NONE)
    }),
    Native::new("dict_keys.isdisjoint", "self, other, /", is_disjoint),
    Native::new("dict_items.isdisjoint", "self, other, /", is_disjoint),
];

macro_rules! define_queries {
    ($type:literal) => {
        &[
            Native::new(concat!($type, ".copy"), "self, /", |heap, &[set, ..]| heap.copy_table(set.kind(), set)),
            Native::new(concat!($type, ".union"), "self, /, *others", |heap, arguments| {
                apply_method(heap, Or, false, arguments)
            }),
            Native::new(concat!($type, ".intersection"), "self, /, *others", |heap, arguments| {
                apply_method(heap, And, false, arguments)
            }),
            Native::new(concat!($type, ".difference"), "self, /, *others", |heap, arguments| {
                apply_method(heap, Subtract, false, arguments)
            }),
            Native::new(concat!($type, ".symmetric_difference"), "self, other, /", |heap, &[set, other, ..]| {
                combine_sets(heap, Xor, false, set, &[other])
            }),
            Native::new(concat!($type, ".isdisjoint"), "self, other, /", is_disjoint),
            Native::new(concat!($type, ".issubset"), "self, other, /", |heap, &[set, other, ..]| {
                let other = convert_to_set(heap, other)?;
                heap.is_subset(set, other, 0).map(Value::from_bool)
            }),
            Native::new(concat!($type, ".issuperset"), "self, other, /", |heap, &[set, other, ..]| {
                let is_missing = |heap: &mut Heap, item| Ok(heap.get_dict_item(set, item)?.is_none());
                Ok(Value::from_bool(!heap.has_matching_item(other, is_missing)?))
            }),
        ]
    };
}

pub(super) const SET_QUERIES: &[Native] = define_queries!("set");
pub(super) const FROZENSET_QUERIES: &[Native] = define_queries!("frozenset");

fn is_set(value: Value) -> bool {
    matches!(value.kind(), Kind::Set | Kind::FrozenSet)
}

/// Whether `other` is a hash table with more keys than `set`, so that iterating over `set` is the faster way to find
/// their common items.
fn is_larger_table(heap: &Heap, other: Value, set: Value) -> Result<bool> {
    let is_table = is_set(other) || matches!(other.kind(), Kind::Dict | Kind::DictKeys);
    Ok(is_table && heap.get_dict_length(other)? > heap.get_dict_length(set)?)
}

fn new_set(heap: &mut Heap, kind: Kind, iterable: Value) -> Result<Value> {
    if is_set(iterable) {
        return heap.copy_table(kind, iterable);
    }
    let set = heap.new_table(kind, 0)?;
    if iterable != Value::UNBOUND {
        heap.fold_items(iterable, set, |heap, set, item| {
            heap.add_set_item(set, item).map(|()| ControlFlow::Continue(set))
        })?;
    }
    Ok(set)
}

fn convert_to_set(heap: &mut Heap, iterable: Value) -> Result<Value> {
    if is_set(iterable) || iterable.has_tag(Kind::DictKeys) { Ok(iterable) } else { new_set(heap, Kind::Set, iterable) }
}

fn remove_item(heap: &mut Heap, set: Value, item: Value) -> Result<bool> {
    let item = heap.freeze_search_key(item)?;
    Ok(heap.remove_dict_item(set, item)?.is_some())
}

fn is_disjoint(heap: &mut Heap, &[set, other, ..]: &Arguments) -> Result<Value> {
    let (set, other) = if is_larger_table(heap, other, set)? { (other, set) } else { (set, other) };
    heap.has_matching_item(other, |heap, item| heap.contains(set, item)).map(|is_found| Value::from_bool(!is_found))
}

fn apply_method(
    heap: &mut Heap,
    operator: BinaryOperator,
    in_place: bool,
    &[set, others, ..]: &Arguments,
) -> Result<Value> {
    let others = heap.collect_items(others)?;
    combine_sets(heap, operator, in_place, set, &others).map(|result| if in_place { Value::NONE } else { result })
}

/// Applies `|`, `&`, `-` or `^` to the iterables `left` and each of `others`. With `in_place`, `left` is a set.
pub(crate) fn combine_sets(
    heap: &mut Heap,
    operator: BinaryOperator,
    in_place: bool,
    left: Value,
    others: &[Value],
) -> Result<Value> {
    heap.require_drained(&[left])?;
    heap.require_drained(others)?;
    let kind = if left.has_tag(Kind::FrozenSet) { Kind::FrozenSet } else { Kind::Set };
    // An intersection builds a new set anyway, in time proportional to the smaller operand.
    // A special method can interrupt the loop, after which it starts again. Only `^=` would notice.
    let needs_copy =
        if in_place { operator == Xor && heap.has_classes() } else { operator != And || others.is_empty() };
    let mut result = if needs_copy { new_set(heap, kind, left)? } else { convert_to_set(heap, left)? };
    for &other in others {
        if operator == And {
            result = intersect(heap, kind, result, other)?;
            continue;
        }
        let other = match operator {
            Xor => convert_to_set(heap, other)?,
            Subtract if is_larger_table(heap, other, result)? => select_members(heap, Kind::Set, result, other)?,
            _ => other,
        };
        let other = if other == result { heap.copy_table(kind, other)? } else { other };
        heap.fold_items(other, result, |heap, result, item| {
            let was_removed = operator != Or && heap.remove_dict_item(result, item)?.is_some();
            if operator != Subtract && !was_removed {
                heap.add_set_item(result, item)?;
            }
            Ok(ControlFlow::Continue(result))
        })?;
    }
    if in_place && result != left {
        heap.move_table(result, left)?;
        return Ok(left);
    }
    Ok(result)
}

/// Applies `|`, `&`, `-` or `^` to two iterables, of which at least one is a view of a dict. The items that do not
/// reach the result of `&` or `^` need not be hashable.
pub(crate) fn combine_views(heap: &mut Heap, operator: BinaryOperator, left: Value, right: Value) -> Result<Value> {
    heap.require_drained(&[left, right])?;
    let is_view = |value: Value| matches!(value.kind(), Kind::DictKeys | Kind::DictItems);
    // Each pass selects the items of an iterable by whether a view has them.
    let passes: &[(Value, Value)] = match operator {
        And => {
            let (view, other) = if is_view(left) { (left, right) } else { (right, left) };
            let is_other_larger = is_view(other) && heap.get_dict_length(other)? > heap.get_dict_length(view)?;
            if other.has_tag(Kind::Set) && heap.get_dict_length(other)? >= heap.get_dict_length(view)? {
                return combine_sets(heap, And, false, other, &[view]);
            }
            &[if is_other_larger { (view, other) } else { (other, view) }]
        }
        Xor if left.has_tag(Kind::DictItems) && right.has_tag(Kind::DictItems) => &[(left, right), (right, left)],
        _ => return combine_sets(heap, operator, false, left, &[right]).map(|set| set.with_kind(Kind::Set)),
    };
    let result = heap.new_table(Kind::Set, 0)?;
    for &(iterable, view) in passes {
        for item in heap.collect_items(iterable)? {
            if heap.contains(view, item)? == (operator == And) {
                heap.add_set_item(result, item)?;
            }
        }
    }
    Ok(result)
}

fn intersect(heap: &mut Heap, kind: Kind, left: Value, right: Value) -> Result<Value> {
    if right.has_tag(Kind::Iterator) {
        let members = heap.new_table(kind, 0)?;
        let is_last_member = |heap: &mut Heap, item| {
            if heap.get_dict_item(left, item)?.is_none() {
                return Ok(false);
            }
            heap.add_set_item(members, item)?;
            Ok(heap.get_dict_length(members)? == heap.get_dict_length(left)?)
        };
        return heap.has_matching_item(right, is_last_member).map(|_| members);
    }
    // Of two equal items, such as 1 and True, CPython keeps that of the operand over which it iterates.
    let is_left_smaller = is_set(right) && heap.get_dict_length(left)? < heap.get_dict_length(right)?;
    let right = convert_to_set(heap, right)?;
    let (smaller, larger) = if is_left_smaller { (left, right) } else { (right, left) };
    select_members(heap, kind, smaller, larger)
}

/// A new set with the keys of `candidates` that `table` has too.
fn select_members(heap: &mut Heap, kind: Kind, candidates: Value, table: Value) -> Result<Value> {
    let members = heap.new_table(kind, 0)?;
    for (item, _) in heap.collect_entries(candidates)? {
        if heap.get_dict_item(table, item)?.is_some() {
            heap.add_set_item(members, item)?;
        }
    }
    Ok(members)
}
