"""Shallow and deep copies."""

from typing import Any

from _native import copy_graph, copy_value, find_special, unwrap


def _reinsert_items(duplicate: Any) -> Any:
    """Pass the items of a new copy through the methods that its class overrides, as CPython does."""
    if isinstance(duplicate, dict) and not find_special(duplicate, "_is_copied_directly"):
        method_names = ("__setitem__", "items")
    else:
        method_names = ("append", "__iter__") if isinstance(duplicate, list) else ()
    if not any(find_special(duplicate, name) for name in method_names):
        return duplicate
    items = list(duplicate.items() if isinstance(duplicate, dict) else duplicate)
    unwrap(duplicate).clear()
    for item in items:
        if isinstance(duplicate, dict):
            duplicate[item[0]] = item[1]
        else:
            duplicate.append(item)
    return duplicate


def copy(x: Any) -> Any:
    method = find_special(x, "__copy__")
    if method is not None:
        return method(x)
    return copy_value(x) if unwrap(x) is x else _reinsert_items(copy_value(x))


def deepcopy(x: Any, memo: dict[Any, Any] | None = None) -> Any:
    memo = {} if memo is None else memo
    # There is no `id()`, so the memo holds a list of alternating originals and copies.
    copies = memo.get(None, [])
    while True:
        result, custom_objects, *derived_containers = copy_graph(x, copies)
        # As in CPython, the memo stays empty until something is being copied by other means than `__deepcopy__`.
        if copies or (custom_objects and custom_objects[0] is not x):
            memo[None] = copies
        if not custom_objects:
            for duplicate in reversed(derived_containers):
                _reinsert_items(duplicate)
            return result
        known_count = len(copies)
        for original in custom_objects:
            if not any(copies[index] is original for index in range(known_count, len(copies), 2)):
                duplicate = find_special(original, "__deepcopy__")(original, memo)
                copies = memo.setdefault(None, copies)
                copies += (original, duplicate)
