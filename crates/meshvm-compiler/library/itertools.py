"""Iterator building blocks. Each public function checks its arguments at once, and returns a generator."""

from collections.abc import Callable, Iterable, Iterator
from decimal import Decimal
from typing import Any

from _conversions import convert_to_index
from _native import MISSING, iterate


def count(start: Any = 0, step: Any = 1) -> Iterator[Any]:
    if not isinstance(start, (int, float, Decimal)) or not isinstance(step, (int, float, Decimal)):
        raise TypeError("a number is required")
    return _generate_counts(start, step)


def _generate_counts(value: Any, step: Any) -> Iterator[Any]:
    while True:
        yield value
        value = value + step


def cycle(iterable: Iterable[Any], /) -> Iterator[Any]:
    return _generate_cycle(iterate(iterable))


def _generate_cycle(iterator: Iterator[Any]) -> Iterator[Any]:
    items = []
    for item in iterator:
        items.append(item)
        yield item
    while items:
        yield from items


def repeat(object: Any, times: Any = MISSING) -> Iterator[Any]:
    return (object for _ in range(1 << 61 if times is MISSING else times))


def accumulate(iterable: Iterable[Any], func: Any = None, *, initial: Any = None) -> Iterator[Any]:
    return _generate_totals(iterate(iterable), func, MISSING if initial is None else initial)


def _generate_totals(iterator: Iterator[Any], combine: Any, total: Any) -> Iterator[Any]:
    if total is not MISSING:
        yield total
    for item in iterator:
        total = item if total is MISSING else total + item if combine is None else combine(total, item)
        yield total


class chain:
    def __new__(cls, *iterables: Iterable[Any]) -> Any:
        return (item for iterable in iterables for item in iterable)

    @staticmethod
    def from_iterable(iterables: Iterable[Iterable[Any]], /) -> Iterator[Any]:
        return (item for iterable in iterables for item in iterable)


def compress(data: Iterable[Any], selectors: Iterable[Any]) -> Iterator[Any]:
    return (item for item, is_selected in zip(data, selectors, strict=False) if is_selected)


def filterfalse(predicate: Any, iterable: Iterable[Any], /) -> Iterator[Any]:
    return (item for item in iterable if not (item if predicate is None else predicate(item)))


def starmap(function: Callable[..., Any], iterable: Iterable[Any], /) -> Iterator[Any]:
    return (function(*arguments) for arguments in iterable)


def takewhile(predicate: Callable[[Any], Any], iterable: Iterable[Any], /) -> Iterator[Any]:
    return _generate_prefix(predicate, iterate(iterable))


def _generate_prefix(predicate: Callable[[Any], Any], iterator: Iterator[Any]) -> Iterator[Any]:
    for item in iterator:
        if not predicate(item):
            return
        yield item


def dropwhile(predicate: Callable[[Any], Any], iterable: Iterable[Any], /) -> Iterator[Any]:
    has_started = False
    return (item for item in iterable if has_started or (has_started := not predicate(item)))


def islice(iterable: Iterable[Any], start: Any, stop: Any = MISSING, step: Any = None, /) -> Iterator[Any]:
    if stop is MISSING:
        start, stop = None, start
    for bound, minimum in (start, 0), (stop, 0), (step, 1):
        if bound is not None and (not isinstance(bound, int) or bound < minimum):
            raise ValueError(f"an argument of islice() must be None or an int of at least {minimum}, not {bound!r}")
    return _generate_slice(iterate(iterable), start or 0, stop, step or 1)


def _generate_slice(iterator: Iterator[Any], start: int, stop: int | None, step: int) -> Iterator[Any]:
    index, consumed_count = 0, None if stop is None else max(start, stop)
    if consumed_count != 0:
        for item in iterator:
            if index >= start and (index - start) % step == 0:
                yield item
            index += 1
            if index == consumed_count:
                return


def pairwise(iterable: Iterable[Any], /) -> Iterator[tuple[Any, Any]]:
    return _generate_pairs(iterate(iterable))


def _generate_pairs(iterator: Iterator[Any]) -> Iterator[tuple[Any, Any]]:
    previous = MISSING
    for item in iterator:
        if previous is not MISSING:
            yield previous, item
        previous = item


def groupby(iterable: Iterable[Any], key: Any = None) -> Iterator[tuple[Any, Iterator[Any]]]:
    # `lookahead` holds the key and the item that were read last, until a group yields the item.
    iterator, lookahead, group_number = iterate(iterable), [], 0

    def fill_lookahead() -> bool:
        if not lookahead:
            for item in iterator:
                lookahead.append((item if key is None else key(item), item))
                break
        return bool(lookahead)

    def is_next_in_group(group_key: Any) -> bool:
        return fill_lookahead() and (group_key is lookahead[0][0] or group_key == lookahead[0][0])

    def generate_group(group_key: Any, number: int) -> Iterator[Any]:
        while number == group_number and is_next_in_group(group_key):
            yield lookahead.pop()[1]

    def generate_groups() -> Iterator[tuple[Any, Iterator[Any]]]:
        nonlocal group_number
        while fill_lookahead():
            group_key = lookahead[0][0]
            yield group_key, generate_group(group_key, group_number)
            group_number += 1
            while is_next_in_group(group_key):
                lookahead.clear()

    return generate_groups()


def tee(iterable: Iterable[Any], n: int = 2, /) -> tuple[Iterator[Any], ...]:
    if n < 0:
        raise ValueError("n must be >= 0")
    iterator, queues = iterate(iterable), [[] for _ in range(n)]
    return tuple(_generate_branch(iterator, queue, queues) for queue in queues)


def _generate_branch(iterator: Iterator[Any], own_queue: list[Any], queues: list[list[Any]]) -> Iterator[Any]:
    while True:
        if not own_queue:
            if (item := next(iterator, MISSING)) is MISSING:
                return
            for queue in queues:
                queue.append(item)
        yield own_queue.pop(0)


def zip_longest(*iterables: Iterable[Any], fillvalue: Any = None) -> Iterator[tuple[Any, ...]]:
    return _generate_padded_rows([iterate(iterable) for iterable in iterables], fillvalue)


def _generate_padded_rows(iterators: list[Iterator[Any]], padding: Any) -> Iterator[tuple[Any, ...]]:
    while True:
        row = [next(iterator, MISSING) for iterator in iterators]
        if all(item is MISSING for item in row):
            return
        yield tuple(padding if item is MISSING else item for item in row)


def _check_length(length: Any) -> int:
    if (length := convert_to_index(length)) < 0:
        raise ValueError("r must be non-negative")
    return length


def _generate_selections(pools: list[tuple[Any, ...]], list_choices: Callable[[list[int]], Any]) -> Iterator[Any]:
    """Yield one item of each pool in every way. `list_choices(indexes)` gives the indexes that can follow `indexes`."""
    if not pools:
        yield ()
        return
    indexes, items, choices = [], [], [iterate(list_choices([]))]
    while choices:
        pool = pools[len(indexes)]
        for index in choices[-1]:
            if len(choices) == len(pools):
                yield *items, pool[index]
            else:
                indexes.append(index)
                items.append(pool[index])
                choices.append(iterate(list_choices(indexes)))
                break
        else:
            del choices[-1], indexes[-1:], items[-1:]


def product(*iterables: Iterable[Any], repeat: int = 1) -> Iterator[tuple[Any, ...]]:
    if repeat < 0:
        raise ValueError("repeat argument cannot be negative")
    pools = [tuple(iterable) for iterable in iterables if repeat] * repeat
    if len(pools) == 2:
        firsts, seconds = pools
        return ((first, second) for first in firsts for second in seconds)
    is_empty = not all(pools)
    return _generate_selections(pools, lambda indexes: range(0 if is_empty else len(pools[len(indexes)])))


def permutations(iterable: Iterable[Any], r: int | None = None) -> Iterator[tuple[Any, ...]]:
    pool = tuple(iterable)
    length = len(pool) if r is None else _check_length(r)
    return _generate_permutations(list(pool), length)


def _generate_permutations(items: list[Any], length: int) -> Iterator[tuple[Any, ...]]:
    # For each position, the index of the item that was last swapped into it.
    item_count, sources = len(items), list(range(min(length, len(items))))
    while length <= item_count:
        yield tuple(items if length == item_count else items[:length])
        position = length - 1
        while position >= 0 and sources[position] == item_count - 1:
            if position < item_count - 1:
                items.append(items.pop(position))
                sources[position] = position
            position -= 1
        if position < 0:
            return
        source = sources[position] = sources[position] + 1
        items[position], items[source] = items[source], items[position]


def combinations(iterable: Iterable[Any], r: int) -> Iterator[tuple[Any, ...]]:
    pool, length = tuple(iterable), _check_length(r)
    if length == 2:
        return ((first, second) for index, first in enumerate(pool, 1) for second in pool[index:])
    first_end = len(pool) - length + 1
    return _generate_selections([pool] * length, lambda used: range(used[-1] + 1 if used else 0, first_end + len(used)))


def combinations_with_replacement(iterable: Iterable[Any], r: int) -> Iterator[tuple[Any, ...]]:
    pool = tuple(iterable)
    return _generate_selections([pool] * _check_length(r), lambda used: range(used[-1] if used else 0, len(pool)))
