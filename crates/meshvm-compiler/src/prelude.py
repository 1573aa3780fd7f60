"""Builtins that call back into the program, and therefore must be bytecode: `hop()` may suspend any call.

The compiler links a function only if the program can reach it. The prefix of its name gives its role:

- `fallback_NAME` replaces the native NAME (`list_sort` for `list.sort`) when that gets a generator or a `key`;
- `builtin_NAME` is the only implementation of NAME;
- `helper_NAME` is called by other prelude functions or by generated code.
"""

from collections.abc import Callable, Iterable, Iterator
from json import dumps
from typing import TYPE_CHECKING, Any

from _native import get_attributes, get_return_value, is_generator, is_object, iterate, refuse

if TYPE_CHECKING:

    def __sort_by_keys(items: list[Any], keys: list[Any], reverse: bool) -> None:
        """Native: stably sort `items` in place by `keys`."""

    def __split_around_matches(pattern: Any, string: str, count: int, flags: int) -> list[Any]:
        """Native: return `[text, match, text, ..., text]`."""


def builtin_map(function: Callable[..., Any], iterable: Iterable[Any], /, *others: Iterable[Any]) -> Iterator[Any]:
    if others:
        return (function(*row) for row in zip(iterable, *others, strict=False))
    return (function(item) for item in iterable)


def builtin_filter(predicate: Callable[[Any], Any] | None, iterable: Iterable[Any], /) -> Iterator[Any]:
    if predicate is None:
        return (item for item in iterable if item)
    return (item for item in iterable if predicate(item))


def fallback_iter(function: Callable[[], Any], sentinel: Any, /) -> Iterator[Any]:
    if not callable(function):
        raise TypeError("iter(v, w): v must be callable")
    return helper_call_until(function, (sentinel,))


def helper_call_until(function: Callable[[], Any], sentinels: tuple[Any]) -> Iterator[Any]:
    while True:
        try:
            item = function()
        except StopIteration:
            return
        if item in sentinels:
            return
        yield item


def fallback_next(iterator: Iterator[Any], /, *default: Any) -> Any:
    if len(default) > 1:
        raise TypeError(f"next expected at most 2 arguments, got {len(default) + 1}")
    for item in iterator:
        return item
    if default:
        return default[0]
    value = get_return_value(iterator)
    raise StopIteration if value is None else StopIteration(value)


def fallback_any(iterable: Iterable[Any], /) -> bool:
    # The compiler inlines this call, and those of `all` and `sum` below.
    return any(item for item in iterable)


def fallback_all(iterable: Iterable[Any], /) -> bool:
    return all(item for item in iterable)


def fallback_sum(iterable: Iterable[Any], /, start: Any = 0) -> Any:
    # The native function refuses a `start` that is a str or bytes.
    total = sum((), start)
    for item in iterable:
        total = total + item
    return total


def fallback_enumerate(iterable: Iterable[Any], start: int = 0) -> Iterator[tuple[int, Any]]:
    return helper_enumerate(range(start, 0).start, iterate(iterable))


def helper_enumerate(index: int, iterator: Iterator[Any]) -> Iterator[tuple[int, Any]]:
    for item in iterator:
        yield index, item
        index += 1


def fallback_zip(*iterables: Iterable[Any], strict: bool = False) -> Iterator[tuple[Any, ...]]:
    return helper_zip([iterate(iterable) for iterable in iterables], strict)


def helper_zip(iterators: list[Iterator[Any]], strict: bool) -> Iterator[tuple[Any, ...]]:
    while True:
        row = []
        for iterator in iterators:
            for item in iterator:
                row.append(item)
                break
            else:
                if strict:
                    helper_check_exhausted(iterators, len(row))
                return
        yield tuple(row)


def helper_check_exhausted(iterators: list[Iterator[Any]], exhausted_index: int) -> None:
    """Raise the error of `zip(strict=True)` unless all `iterators` end together."""
    index, comparison = exhausted_index, "shorter"
    if index == 0:
        index, comparison = next((i for i in range(1, len(iterators)) for _ in iterators[i]), 0), "longer"
    if index > 0:
        others = "argument 1" if index == 1 else f"arguments 1-{index}"
        raise ValueError(f"zip() argument {index + 1} is {comparison} than {others}")


def fallback_min(*arguments: Any, key: Callable[[Any], Any] | None = None, **options: Any) -> Any:
    return helper_find_extreme("min", arguments, key, options)


def fallback_max(*arguments: Any, key: Callable[[Any], Any] | None = None, **options: Any) -> Any:
    return helper_find_extreme("max", arguments, key, options)


def helper_find_extreme(
    name: str, arguments: tuple[Any, ...], key: Callable[[Any], Any] | None, options: dict[str, Any]
) -> Any:
    if not arguments:
        raise TypeError(f"{name} expected at least 1 argument, got 0")
    for option in options:
        if option != "default":
            raise TypeError(f"{option!r} is an invalid keyword argument for {name}()")
    if options and len(arguments) > 1:
        raise TypeError(f"Cannot specify a default for {name}() with multiple positional arguments")
    is_max = name == "max"
    is_empty = True
    best = best_rank = None
    for item in arguments if len(arguments) > 1 else arguments[0]:
        rank = item if key is None else key(item)
        if is_empty or (rank > best_rank if is_max else rank < best_rank):
            best, best_rank, is_empty = item, rank, False
    if not is_empty:
        return best
    if options:
        return options["default"]
    raise ValueError(f"{name}() arg is an empty sequence")


def fallback_sorted(
    iterable: Iterable[Any], /, *, key: Callable[[Any], Any] | None = None, reverse: bool = False
) -> list[Any]:
    items = list(iterable)
    if key is None:
        items.sort(reverse=reverse)
    else:
        __sort_by_keys(items, [key(item) for item in items], reverse)
    return items


def fallback_list_sort(target: list[Any], /, *, key: Any = None, reverse: bool = False) -> None:
    # As in CPython, `key` sees an empty list.
    items = target.copy()
    target.clear()
    try:
        __sort_by_keys(items, items if key is None else [key(item) for item in items], reverse)
    finally:
        is_modified = len(target) > 0
        target[:] = items
    if is_modified:
        raise ValueError("list modified during sort")


def fallback_list_extend(target: list[Any], iterable: Iterable[Any], /) -> None:
    for item in iterable:
        target.append(item)


def fallback_set_update(target: set[Any], /, *iterables: Iterable[Any]) -> None:
    for iterable in iterables:
        for item in iterable:
            target.add(item)


def fallback_set_difference_update(target: set[Any], /, *iterables: Iterable[Any]) -> None:
    for iterable in iterables:
        for item in iterable:
            target.difference_update((item,))


def fallback_set_isdisjoint(target: set[Any], iterable: Iterable[Any], /) -> bool:
    return all(target.isdisjoint((item,)) for item in iterable)


def fallback_set_issuperset(target: set[Any], iterable: Iterable[Any], /) -> bool:
    return all(target.issuperset((item,)) for item in iterable)


def fallback_set_intersection(target: set[Any], /, *iterables: Iterable[Any]) -> Any:
    result = target
    for iterable in iterables:
        result = helper_select_members(result, iterable)
    return type(target)(result)


def fallback_set_intersection_update(target: set[Any], /, *iterables: Iterable[Any]) -> None:
    common = fallback_set_intersection(target, *iterables)
    target.clear()
    target.update(common)


def helper_select_members(members: Any, candidates: Iterable[Any]) -> set[Any]:
    selected = set()
    for item in candidates:
        if item in members:
            selected.add(item)
            if len(selected) == len(members):
                break
    return selected


fallback_frozenset_isdisjoint = fallback_set_isdisjoint
fallback_frozenset_issuperset = fallback_set_issuperset
fallback_frozenset_intersection = fallback_set_intersection


def fallback_dict(pairs: Iterable[Any], /, **entries: Any) -> dict[Any, Any]:
    fallback_dict_update(result := {}, pairs, **entries)
    return result


def fallback_dict_update(target: dict[Any, Any], pairs: Iterable[Any], /, **entries: Any) -> None:
    for key, value in pairs:
        target[key] = value
    target.update(entries)


def helper_chain_exception(exception: Any, cause: Any) -> Any:
    """Return the exception of `raise exception from cause`. Only a module with classes can read the cause."""
    exception, cause = helper_instantiate(exception), helper_instantiate(cause)
    if isinstance(exception, BaseException):
        if cause is not None and not isinstance(cause, BaseException):
            raise TypeError("exception causes must derive from BaseException")
        if (attributes := get_attributes(exception)) is not None:
            attributes["__cause__"] = cause
    return exception


def helper_instantiate(exception: Any) -> Any:
    return exception() if isinstance(exception, type) and issubclass(exception, BaseException) else exception


def helper_substitute(pattern: Any, repl: Callable[[Any], Any], string: str, count: int, flags: int) -> tuple[str, int]:
    parts = __split_around_matches(pattern, string, count, flags)
    for index in range(1, len(parts), 2):
        replacement = repl(parts[index])
        parts[index] = "" if replacement is None else replacement
    return "".join(parts), len(parts) // 2


def fallback_re_sub(pattern: Any, repl: Any, string: str, count: int = 0, flags: int = 0) -> str:
    return helper_substitute(pattern, repl, string, count, flags)[0]


def fallback_re_subn(pattern: Any, repl: Any, string: str, count: int = 0, flags: int = 0) -> tuple[str, int]:
    return helper_substitute(pattern, repl, string, count, flags)


def fallback_re_pattern_sub(pattern: Any, /, repl: Any, string: str, count: int = 0) -> str:
    return helper_substitute(pattern, repl, string, count, 0)[0]


def fallback_re_pattern_subn(pattern: Any, /, repl: Any, string: str, count: int = 0) -> tuple[str, int]:
    return helper_substitute(pattern, repl, string, count, 0)


def fallback_json_dumps(obj: Any, *, default: Any = None, **options: Any) -> str:
    if any(is_object(option) or is_generator(option) for option in options.values()):
        refuse("the options of json.dumps must have builtin types")
    return dumps(helper_apply_default(obj, default, []), **options)


def helper_apply_default(value: Any, default: Callable[[Any], Any] | None, ancestors: list[Any]) -> Any:
    """Copy `value`, with `default(item)` in place of each item that JSON has no form for."""
    if value is None or isinstance(value, (str, int, float)):
        return value
    if any(ancestor is value for ancestor in ancestors):
        raise ValueError("Circular reference detected")
    ancestors = [*ancestors, value]
    if isinstance(value, dict):
        return {key: helper_apply_default(item, default, ancestors) for key, item in value.items()}
    if isinstance(value, (list, tuple)):
        return [helper_apply_default(item, default, ancestors) for item in value]
    return value if default is None else helper_apply_default(default(value), default, ancestors)
