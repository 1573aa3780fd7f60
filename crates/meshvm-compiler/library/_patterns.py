"""The patterns of `match`. Each function returns one value for each subpattern, or `None` if there is no match."""

from collections.abc import Sequence
from typing import Any

from _native import MISSING, find_special, get_builtin_base


def match_sequence(
    subject: Any, pattern_count: int, star_index: int | None, captures_star: bool
) -> Sequence[Any] | None:
    if not isinstance(subject, (list, tuple, range)) and not find_special(subject, "_is_sequence"):
        return None
    if star_index is None:
        return tuple(subject) if len(subject) == pattern_count else None
    star_end = star_index + len(subject) - pattern_count + 1
    if star_end < star_index:
        return None
    if not captures_star:
        indexes = [*range(star_index), None, *range(star_end, len(subject))]
        return [None if index is None else subject[index] for index in indexes]
    items = list(subject)
    items[star_index:star_end] = [items[star_index:star_end]]
    return items


def match_mapping(subject: Any, keys: tuple[Any, ...], has_rest: bool) -> list[Any] | None:
    if not isinstance(subject, dict) or len(subject) < len(keys):
        return None
    values = []
    for index, key in enumerate(keys):
        if keys.index(key) < index:
            raise ValueError(f"mapping pattern checks duplicate key ({key!r})")
        value = subject.get(key, MISSING)
        if value is MISSING:
            return None
        values.append(value)
    if has_rest:
        rest = dict(subject)
        for key in keys:
            del rest[key]
        values.append(rest)
    return values


def match_class(subject: Any, cls: Any, positional_count: int, keywords: tuple[str, ...]) -> list[Any] | None:
    if not isinstance(cls, type):
        raise TypeError("called match pattern must be a type")
    if not isinstance(subject, cls):
        return None
    values, names = [], ()
    if positional_count:
        names = getattr(cls, "__match_args__", None)
        if names is None and get_builtin_base(cls) in (bool, bytes, dict, float, frozenset, int, list, set, str, tuple):
            values.append(subject)
        names = names or ()
        if (limit := len(values) + len(names)) < positional_count:
            suffix = "" if limit == 1 else "s"
            raise TypeError(
                f"{cls.__name__}() accepts {limit} positional sub-pattern{suffix} ({positional_count} given)"
            )
    names = names[:positional_count] + keywords
    for index, name in enumerate(names):
        if names.index(name) < index:
            raise TypeError(f"{cls.__name__}() got multiple sub-patterns for attribute {name!r}")
        value = getattr(subject, name, MISSING)
        if value is MISSING:
            return None
        values.append(value)
    return values
