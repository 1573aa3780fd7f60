"""Binary search in sorted sequences."""

from collections.abc import Sequence
from typing import Any

from _native import find_position


def _find_position(items: Sequence[Any], target: Any, low: int, high: int | None, key: Any, is_after: bool) -> int:
    if low < 0:
        raise ValueError("lo must be non-negative")
    if high is None or high == -1:
        high = len(items)
    if key is None and (position := find_position(items, target, low, high, is_after)) is not None:
        return position
    while low < high:
        middle = (low + high) >> 1
        rank = items[middle] if key is None else key(items[middle])
        if not target < rank if is_after else rank < target:
            low = middle + 1
        else:
            high = middle
    return low


def bisect_left(a: Sequence[Any], x: Any, lo: int = 0, hi: int | None = None, *, key: Any = None) -> int:
    return _find_position(a, x, lo, hi, key, False)


def bisect_right(a: Sequence[Any], x: Any, lo: int = 0, hi: int | None = None, *, key: Any = None) -> int:
    return _find_position(a, x, lo, hi, key, True)


def insort_left(a: list[Any], x: Any, lo: int = 0, hi: int | None = None, *, key: Any = None) -> None:
    index = _find_position(a, x if key is None else key(x), lo, hi, key, False)
    a.insert(index, x)


def insort_right(a: list[Any], x: Any, lo: int = 0, hi: int | None = None, *, key: Any = None) -> None:
    index = _find_position(a, x if key is None else key(x), lo, hi, key, True)
    a.insert(index, x)


bisect = bisect_right
insort = insort_right
