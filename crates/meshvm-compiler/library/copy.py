"""Shallow and deep copies."""

from typing import Any

from _native import copy_graph, copy_value, find_special


def copy(x: Any) -> Any:
    method = find_special(x, "__copy__")
    return copy_value(x) if method is None else method(x)


def deepcopy(x: Any, memo: dict[Any, Any] | None = None) -> Any:
    memo = {} if memo is None else memo
    # There is no `id()`, so the memo holds a list of alternating originals and copies.
    copies = memo.setdefault(None, [])
    while True:
        result, custom_objects = copy_graph(x, copies)
        if not custom_objects:
            return result
        known_count = len(copies)
        for original in custom_objects:
            if not any(copies[index] is original for index in range(known_count, len(copies), 2)):
                copies += (original, find_special(original, "__deepcopy__")(original, memo))
