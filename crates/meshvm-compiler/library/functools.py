"""Functions on functions."""

from collections import namedtuple
from collections.abc import Callable, Iterable
from typing import Any

from _native import MISSING, get_attribute, get_attributes

# A builtin has no `__doc__` here.
_COPIED_NAMES = ("__name__", "__qualname__", "__doc__")


class CacheInfo(namedtuple("CacheInfo", "hits misses maxsize currsize")):
    __slots__ = ()
    hits: int
    misses: int
    maxsize: int | None
    currsize: int


def reduce(function: Callable[[Any, Any], Any], iterable: Iterable[Any], initial: Any = MISSING, /) -> Any:
    result = initial
    for item in iterable:
        result = item if result is MISSING else function(result, item)
    if result is MISSING:
        raise TypeError("reduce() of empty iterable with no initial value")
    return result


class partial:
    def __init__(self, function: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> None:
        if not callable(function):
            raise TypeError("the first argument must be callable")
        if type(function) is partial:
            function, arguments, keywords = function.func, function.args + arguments, function.keywords | keywords
        self.func, self.args, self.keywords = function, arguments, keywords

    def __call__(self, /, *arguments: Any, **keywords: Any) -> Any:
        if not keywords and not self.keywords:
            return self.func(*(self.args + arguments))
        return self.func(*self.args, *arguments, **(self.keywords | keywords))


def update_wrapper(wrapper: Any, wrapped: Any, assigned: Any = _COPIED_NAMES, updated: Any = ("__dict__",)) -> Any:
    for name in _COPIED_NAMES[:2] if assigned == _COPIED_NAMES and type(wrapped) is type(len) else assigned:
        if (value := getattr(wrapped, name, MISSING)) is not MISSING:
            setattr(wrapper, name, value)
    for name in updated:
        getattr(wrapper, name).update(
            get_attributes(wrapped) or {} if name == "__dict__" else getattr(wrapped, name, {})
        )
    wrapper.__wrapped__ = wrapped
    return wrapper


def wraps(wrapped: Any, assigned: Any = _COPIED_NAMES, updated: Any = ("__dict__",)) -> Callable[[Any], Any]:
    return lambda wrapper: update_wrapper(wrapper, wrapped, assigned, updated)


def lru_cache(maxsize: Any = 128, typed: bool = False) -> Any:
    if maxsize is None or isinstance(maxsize, int):
        return lambda function: _add_cache(function, None if maxsize is None else max(maxsize, 0), typed)
    if not callable(maxsize):
        raise TypeError("Expected first argument to be an integer, a callable, or None")
    return _add_cache(maxsize, 128, typed)


def cache(user_function: Callable[..., Any], /) -> Any:
    return _add_cache(user_function, None, False)


def _add_cache(function: Callable[..., Any], capacity: int | None, is_typed: bool) -> Any:
    # `results` is in the order of last use.
    results, hit_count, miss_count = {}, 0, 0

    def call_cached(*arguments: Any, **keywords: Any) -> Any:
        nonlocal hit_count, miss_count
        key = (*arguments, MISSING, *keywords.items()) if keywords else arguments
        if is_typed:
            key += tuple(type(value) for value in (*arguments, *keywords.values()))
        elif len(key) == 1 and type(key[0]) in (int, str):
            # CPython too keeps such an argument apart from an equal one of another type.
            key = key[0]
        if capacity != 0 and (result := results.get(key, MISSING)) is not MISSING:
            hit_count += 1
            if capacity is not None:
                results[key] = results.pop(key)
            return result
        miss_count += 1
        result = function(*arguments, **keywords)
        if capacity != 0:
            results[key] = result
            if capacity is not None and len(results) > capacity:
                del results[next(iter(results))]
        return result

    def clear_cache() -> None:
        nonlocal hit_count, miss_count
        results.clear()
        hit_count = miss_count = 0

    update_wrapper(call_cached, function)
    call_cached.cache_clear = clear_cache
    call_cached.cache_info = lambda: CacheInfo(hit_count, miss_count, capacity, len(results))
    call_cached.cache_parameters = lambda: {"maxsize": capacity, "typed": is_typed}
    return call_cached


class cached_property:
    def __init__(self, func: Callable[[Any], Any]) -> None:
        self.func, self.attrname, self.__doc__ = func, None, func.__doc__

    def __set_name__(self, owner: type, name: str) -> None:
        self.attrname = name

    def __get__(self, instance: Any, owner: type | None = None) -> Any:
        if instance is None:
            return self
        if self.attrname is None:
            raise TypeError("a cached_property must be defined in the body of a class")
        attributes = vars(instance)
        attributes[self.attrname] = value = self.func(instance)
        return value


class _ComparisonKey:
    def __init__(self, compare: Callable[[Any, Any], Any], obj: Any) -> None:
        self._compare, self.obj = compare, obj

    def __lt__(self, other: Any) -> Any:
        return self._compare(self.obj, other.obj) < 0

    def __le__(self, other: Any) -> Any:
        return self._compare(self.obj, other.obj) <= 0

    def __gt__(self, other: Any) -> Any:
        return self._compare(self.obj, other.obj) > 0

    def __ge__(self, other: Any) -> Any:
        return self._compare(self.obj, other.obj) >= 0

    def __eq__(self, other: Any) -> Any:
        return self._compare(self.obj, other.obj) == 0


def cmp_to_key(mycmp: Callable[[Any, Any], Any]) -> Callable[[Any], Any]:
    return partial(_ComparisonKey, mycmp)


def total_ordering(cls: Any) -> Any:
    if issubclass(cls, (int, float, str, tuple, list, set, frozenset, dict)):
        return cls
    names = ("__lt__", "__le__", "__gt__", "__ge__")
    defined_names = [name for name in names if get_attribute(cls, name) is not get_attribute(object, name)]
    if not defined_names:
        raise ValueError("must define at least one ordering operation: < > <= >=")
    for name in names:
        if name not in defined_names:
            setattr(cls, name, _derive_comparison(name, defined_names[0]))
    return cls


def _derive_comparison(name: str, source_name: str) -> Callable[[Any, Any], Any]:
    is_reversed, accepts_equal = name[2] != source_name[2], name[3] == "e"
    is_negation = is_reversed and name[3] != source_name[3]

    def compare(self: Any, other: Any) -> Any:
        result = get_attribute(type(self), source_name)(self, other)
        if result is NotImplemented:
            return result
        result = not result if is_reversed else result
        return result if is_negation else (result or self == other) if accepts_equal else (result and self != other)

    return compare
