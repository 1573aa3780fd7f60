"""Binary min-heaps in lists. Programs can see the list, so it is arranged as in CPython: by bottom-up sifting."""

from collections.abc import Iterable, Iterator
from typing import Any

from _native import iterate, pop_heap, push_heap, restore_subtree, unwrap


def _check_heap(heap: Any) -> list[Any]:
    if not isinstance(heap, list):
        raise TypeError(f"the heap must be list, not {type(heap).__name__}")
    return unwrap(heap)


def _move_up(heap: list[Any], index: int, root: int) -> None:
    item = heap[index]
    while index > root and item < heap[parent := (index - 1) >> 1]:
        heap[index], heap[parent] = heap[parent], item
        index = parent


def _restore_subtree(heap: list[Any], root: int) -> None:
    """Move the item at `root` down along the smaller children to a leaf, and from there up to its position."""
    if restore_subtree(heap, root):
        return
    index, length, item = root, len(heap), heap[root]
    while (child := 2 * index + 1) < length:
        if child + 1 < length and not heap[child] < heap[child + 1]:
            child += 1
        heap[index], heap[child] = heap[child], item
        index = child
    _move_up(heap, index, root)


def heappush(heap: list[Any], item: Any, /) -> None:
    if push_heap(heap, item) is None:
        heap = _check_heap(heap)
        heap.append(item)
        _move_up(heap, len(heap) - 1, 0)


def heapreplace(heap: list[Any], item: Any, /) -> Any:
    if not (heap := _check_heap(heap)):
        raise IndexError("index out of range")
    smallest, heap[0] = heap[0], item
    _restore_subtree(heap, 0)
    return smallest


def heappop(heap: list[Any], /) -> Any:
    if (result := pop_heap(heap)) is not None:
        return result[0]
    if not (heap := _check_heap(heap)):
        raise IndexError("index out of range")
    last = heap.pop()
    return heapreplace(heap, last) if heap else last


def heappushpop(heap: list[Any], item: Any, /) -> Any:
    return heapreplace(heap, item) if _check_heap(heap) and heap[0] < item else item


def heapify(heap: list[Any], /) -> None:
    heap = _check_heap(heap)
    for root in range(len(heap) // 2 - 1, -1, -1):
        _restore_subtree(heap, root)


def nsmallest(n: int, iterable: Iterable[Any], key: Any = None) -> list[Any]:
    return sorted(iterable, key=key)[:n] if n > 0 else []


def nlargest(n: int, iterable: Iterable[Any], key: Any = None) -> list[Any]:
    return sorted(iterable, key=key, reverse=True)[:n] if n > 0 else []


class _Descending:
    def __init__(self, key: Any) -> None:
        self._key = key

    def __eq__(self, other: Any) -> bool:
        return self._key is other._key or self._key == other._key

    def __lt__(self, other: Any) -> bool:
        return other._key < self._key


def merge(*iterables: Iterable[Any], key: Any = None, reverse: bool = False) -> Iterator[Any]:
    heap = []

    def push_next(order: int, iterator: Iterator[Any]) -> None:
        for item in iterator:
            rank = item if key is None else key(item)
            heappush(heap, (_Descending(rank) if reverse else rank, order, item, iterator))
            return

    for order, iterable in enumerate(iterables):
        push_next(order, iterate(iterable))
    while heap:
        _, order, item, iterator = heappop(heap)
        yield item
        if heap:
            push_next(order, iterator)
        else:
            yield from iterator
