"""The operations of builtin containers whose items have special methods. Each calls these once per item."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

from _native import MISSING, find_special, is_object, is_set_like, register, unwrap
from _prelude import helper_select_members

# Shorter lists are sorted with exactly the comparisons of CPython.
MERGE_LENGTH_MIN = 64
# The containers whose `repr` is being computed.
repr_stack: list[Any] = []


def guard_repr(container: Any, placeholder: str, build_text: Callable[[], str]) -> str:
    """Return `build_text()`, or `placeholder` if `container` contains itself."""
    if any(other is container for other in repr_stack):
        return placeholder
    repr_stack.append(container)
    try:
        return build_text()
    finally:
        repr_stack.pop()


def search_items(items: Iterable[Any], item: Any) -> int | None:
    index = 0
    for candidate in items:
        if candidate is item or candidate == item:
            return index
        index += 1
    return None


@register("overload:list|overload:tuple.index")
def find_index(items: Sequence[Any], item: Any, start: int = 0, stop: int | None = None, /) -> int:
    if (index := search_items(items[start:stop], item)) is None:
        raise ValueError(f"{item!r} is not in list" if isinstance(items, list) else "tuple.index(x): x not in tuple")
    return range(len(items))[start:stop][index]


@register("overload:list|overload:tuple.count")
def count_items(items: Iterable[Any], item: Any, /) -> int:
    return sum(1 for candidate in items if candidate is item or candidate == item)


@register("overload:list.remove")
def remove_item(items: list[Any], item: Any, /) -> None:
    if (index := search_items(items, item)) is None:
        raise ValueError("list.remove(x): x not in list")
    del items[index]


@register("overload:math.prod")
def multiply_items(items: Iterable[Any], /, *, start: Any = 1) -> Any:
    for item in items:
        start = start * item
    return start


def apply_comparison(symbol: str, left: Any, right: Any) -> Any:
    if symbol[0] == "<":
        return left < right if symbol == "<" else left <= right
    if symbol[0] == ">":
        return left > right if symbol == ">" else left >= right
    return left == right if symbol == "==" else left != right


def compare_containers(symbol: str, left: Any, right: Any) -> Any:
    """Compare two values of builtin types."""
    is_equality = symbol in ("==", "!=")
    if type(left) is type(right) and isinstance(left, (list, tuple)):
        if not (is_equality and isinstance(left, list) and len(left) != len(right)):
            for first, second in zip(left, right, strict=False):
                if not (first is second or first == second):
                    return symbol == "!=" if is_equality else apply_comparison(symbol, first, second)
        return apply_comparison(symbol, len(left), len(right))
    if is_equality and isinstance(left, dict) and isinstance(right, dict):
        return are_dicts_equal(left, right) == (symbol == "==")
    if is_set_like(left) and is_set_like(right):
        smaller, larger = (right, left) if symbol[0] == ">" else (left, right)
        holds = apply_comparison("==" if is_equality else symbol, len(left), len(right))
        return (holds and all(item in larger for item in smaller)) != (symbol == "!=")
    return apply_comparison(symbol, left, right)


def are_dicts_equal(left: dict[Any, Any], right: dict[Any, Any]) -> bool:
    if len(left) != len(right):
        return False
    for key, value in left.items():
        other = right.get(key, MISSING)
        if other is MISSING or not (value is other or value == other):
            return False
    return True


@register("overload:__sort_by_keys")
def sort_by_keys(items: list[Any], keys: list[Any], reverse: bool, /) -> None:
    step = -1 if reverse else 1
    order = sort_indexes(list(range(len(keys))[::step]), keys)
    items[:] = [items[index] for index in order[::step]]


def sort_indexes(order: list[int], keys: list[Any]) -> list[int]:
    if len(order) < MERGE_LENGTH_MIN:
        return sort_by_insertion(order, keys)
    middle = len(order) // 2
    left, right, merged = sort_indexes(order[:middle], keys), sort_indexes(order[middle:], keys), []
    while left and right:
        merged.append((right if keys[right[0]] < keys[left[0]] else left).pop(0))
    return merged + left + right


def sort_by_insertion(order: list[int], keys: list[Any]) -> list[int]:
    """Extend the initial ascending or strictly descending run by binary insertion."""
    if len(order) < 2:
        return order
    is_descending, run_length = bool(keys[order[1]] < keys[order[0]]), 2
    while run_length < len(order) and bool(keys[order[run_length]] < keys[order[run_length - 1]]) is is_descending:
        run_length += 1
    result = order[:run_length][:: -1 if is_descending else 1]
    for index in order[run_length:]:
        low, high = 0, len(result)
        while low < high:
            middle = (low + high) // 2
            if keys[index] < keys[result[middle]]:
                high = middle
            else:
                low = middle + 1
        result.insert(low, index)
    return result


@register("overload:dict")
def create_dict(source: Any = (), /, **entries: Any) -> dict[Any, Any]:
    result = {}
    update_dict(result, source, **entries)
    return result


@register("overload:dict.fromkeys")
def create_dict_from_keys(keys: Iterable[Any], value: Any = None, /) -> dict[Any, Any]:
    return {key: value for key in keys}


def is_mapping(value: Any) -> bool:
    return isinstance(value, dict) or (is_object(value) and hasattr(value, "keys"))


def list_pairs(source: Any) -> Iterable[Any]:
    """Return the entries of `source` if it is a mapping, and otherwise `source`."""
    overrides_reads = find_special(source, "_is_read_by_key") and find_special(source, "__getitem__") is not None
    if isinstance(source, dict) and find_special(source, "__iter__") is None and not overrides_reads:
        return list(unwrap(source).items())
    return [(key, source[key]) for key in list(source.keys())] if is_mapping(source) else source


@register("overload:dict.update")
def update_dict(target: Any, source: Any = (), /, **entries: Any) -> None:
    for key, value in list_pairs(source):
        target[key] = value
    for key, value in entries.items():
        target[key] = value


@register("hook:Extend")
def extend_display(collection: Any, source: Any, rejects_duplicates: bool) -> None:
    if isinstance(collection, list):
        collection.extend(source)
    elif isinstance(collection, set):
        add_to_set(collection, source)
    elif not is_mapping(source):
        raise TypeError(f"'{type(source).__name__}' object is not a mapping")
    elif not rejects_duplicates:
        collection.update(source)
    else:
        for key, value in list_pairs(source):
            if key in collection:
                raise TypeError(f"got multiple values for keyword argument '{key}'")
            collection[unwrap(key)] = value


def combine_sets(symbol: str, in_place: bool, left: Any, right: Any) -> Any:
    """Return `left symbol right`, or `None` unless that is an operation on sets or views."""
    left, right = [unwrap(operand) if is_set_like(unwrap(operand)) else operand for operand in (left, right)]
    has_view = any(is_set_like(operand) and not isinstance(operand, (set, frozenset)) for operand in (left, right))
    if not has_view and not (is_set_like(left) and is_set_like(right)):
        return None
    result = left if in_place and isinstance(left, set) and not has_view else set(left)
    (remove_from_set, intersect_set, add_to_set, toggle_in_set)["-&|^".index(symbol)](result, right)
    return result if has_view else convert_like(left, result)


def convert_like(model: Any, result: set[Any]) -> Any:
    return frozenset(result) if isinstance(model, frozenset) else result


@register("overload:set")
def create_set(items: Iterable[Any], /) -> set[Any]:
    return {item for item in items}


@register("overload:frozenset")
def create_frozenset(items: Iterable[Any], /) -> frozenset[Any]:
    return frozenset(create_set(items))


@register("overload:set.update")
def add_to_set(target: set[Any], /, *others: Iterable[Any]) -> None:
    for other in others:
        for item in other:
            target.add(item)


@register("overload:set.difference_update")
def remove_from_set(target: set[Any], /, *others: Iterable[Any]) -> None:
    for other in others:
        for item in list(other) if unwrap(other) is target else other:
            target.discard(item)


@register("overload:set.intersection_update")
def intersect_set(target: set[Any], /, *others: Iterable[Any]) -> None:
    for other in others:
        # Of two equal items, CPython keeps that of the operand over which it iterates.
        is_target_smaller = isinstance(other, (set, frozenset)) and len(target) < len(other)
        candidates, members = (target, other) if is_target_smaller else (other, target)
        common = helper_select_members(members, candidates)
        target.clear()
        add_to_set(target, common)


@register("overload:set.symmetric_difference_update")
def toggle_in_set(target: set[Any], other: Iterable[Any], /) -> None:
    for item in set(other):
        if item in target:
            target.remove(item)
        else:
            target.add(item)


@register("overload:set|overload:frozenset.union")
def compute_union(first: Any, /, *others: Iterable[Any]) -> Any:
    add_to_set(result := set(first), *others)
    return convert_like(first, result)


@register("overload:set|overload:frozenset.difference")
def compute_difference(first: Any, /, *others: Iterable[Any]) -> Any:
    remove_from_set(result := set(first), *others)
    return convert_like(first, result)


@register("overload:set|overload:frozenset.intersection")
def compute_intersection(first: Any, /, *others: Iterable[Any]) -> Any:
    intersect_set(result := set(first), *others)
    return convert_like(first, result)


@register("overload:set|overload:frozenset.symmetric_difference")
def compute_symmetric_difference(first: Any, other: Iterable[Any], /) -> Any:
    toggle_in_set(result := set(first), other)
    return convert_like(first, result)


@register("overload:set|overload:frozenset|overload:dict_keys|overload:dict_items.isdisjoint")
def is_disjoint(first: Any, other: Iterable[Any], /) -> bool:
    return not any(item in first for item in other)


@register("overload:set|overload:frozenset.issuperset")
def is_superset(first: Any, other: Iterable[Any], /) -> bool:
    return all(item in first for item in other)


@register("overload:set|overload:frozenset.issubset")
def is_subset(first: Any, other: Iterable[Any], /) -> bool:
    return is_superset(set(other), first)
