"""`defaultdict`, `Counter`, `OrderedDict`, `deque` and `namedtuple`."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

from _classes import create_class, initialize_class
from _containers import count_items, guard_repr, search_items, update_dict
from _conversions import convert_to_index
from _native import MISSING, bind_arguments, move_entry, new_instance, new_ordered_dict, refuse, store_attribute, unwrap

_KEYWORDS = (
    "False None True and as assert async await break class continue def del elif else except finally for from global "
    "if import in is lambda nonlocal not or pass raise return try while with yield"
)


class _DerivedDict(dict):
    """A dict whose operations return its own type."""

    __slots__ = ()

    def _create_similar(self, source: Any) -> Any:
        return type(self)(source)

    @classmethod
    def fromkeys(cls, iterable: Iterable[Any], value: Any = None) -> Any:
        result = cls()
        for key in iterable:
            result[key] = value
        return result

    def copy(self) -> Any:
        return self._create_similar(self)

    def __or__(self, other: Any) -> Any:
        if not isinstance(other, dict):
            return NotImplemented
        update_dict(result := self._create_similar(self), other)
        return result

    def __ror__(self, other: Any) -> Any:
        return self._create_similar(other) | self if isinstance(other, dict) else NotImplemented


class defaultdict(_DerivedDict):
    __slots__ = ("default_factory",)

    def __new__(cls, /, *arguments: Any, **entries: Any) -> Any:
        instance = new_instance(cls, {})
        # A subclass may define it, or not call `__init__`.
        if cls is not defaultdict and not hasattr(cls, "default_factory"):
            store_attribute(instance, "default_factory", None)
        return instance

    def __init__(self, default_factory: Any = None, /, *arguments: Any, **entries: Any) -> None:
        if default_factory is not None and not callable(default_factory):
            raise TypeError("first argument must be callable or None")
        store_attribute(self, "default_factory", default_factory)
        unwrap(self).update(*arguments, **entries)

    def __missing__(self, key: Any) -> Any:
        if self.default_factory is None:
            raise KeyError(key)
        self[key] = value = self.default_factory()
        return value

    def _create_similar(self, source: Any) -> Any:
        return type(self)(self.default_factory, source)

    def __copy__(self) -> Any:
        return self._create_similar(self)

    def __repr__(self) -> str:
        entries = guard_repr(self, "{...}", lambda: repr(unwrap(self)))
        return f"{type(self).__name__}({self.default_factory!r}, {entries})"


class OrderedDict(_DerivedDict):
    _is_read_by_key = True

    def __new__(cls, /, *arguments: Any, **entries: Any) -> Any:
        return new_instance(cls, new_ordered_dict())

    def __init__(self, source: Any = (), /, **entries: Any) -> None:
        update_dict(self, source, **entries)

    def update(self, source: Any = (), /, **entries: Any) -> None:
        update_dict(self, source, **entries)

    def setdefault(self, key: Any, default: Any = None) -> Any:
        if key in self:
            return self[key]
        self[key] = default
        return default

    def move_to_end(self, key: Any, last: bool = True) -> None:
        move_entry(unwrap(self), key, bool(last))

    def popitem(self, last: bool = True) -> tuple[Any, Any]:
        entries = unwrap(self)
        for key in entries:
            return entries.popitem() if last else (key, entries.pop(key))
        raise KeyError("dictionary is empty")

    def __eq__(self, other: Any) -> Any:
        if not isinstance(other, dict):
            return NotImplemented
        return unwrap(self) == unwrap(other) and (not isinstance(other, OrderedDict) or list(self) == list(other))

    def __ne__(self, other: Any) -> Any:
        return not self == other if isinstance(other, dict) else NotImplemented

    def __repr__(self) -> str:
        return guard_repr(self, "...", lambda: f"{type(self).__name__}({list(self.items()) or ''})")


class Counter(dict):
    _is_copied_directly = True

    def __init__(self, iterable: Any = None, /, **counts: Any) -> None:
        self.update(iterable, **counts)

    def __missing__(self, key: Any) -> int:
        return 0

    def __delitem__(self, key: Any) -> None:
        unwrap(self).pop(key, None)

    def update(self, iterable: Any = None, /, **counts: Any) -> None:
        target = unwrap(self) if type(self) is Counter else self
        for source in iterable, counts:
            if not isinstance(source, dict):
                for key in () if source is None else source:
                    target[key] = target.get(key, 0) + 1
            elif not target:
                unwrap(self).update(source)
            else:
                for key, count in source.items():
                    target[key] = count + target.get(key, 0)

    def subtract(self, iterable: Any = None, /, **counts: Any) -> None:
        for source in () if iterable is None else iterable, counts:
            for key, count in source.items() if isinstance(source, dict) else ((key, 1) for key in source):
                self[key] = self.get(key, 0) - count

    def total(self) -> Any:
        return sum(self.values())

    def most_common(self, n: int | None = None) -> list[tuple[Any, Any]]:
        return sorted(self.items(), key=lambda entry: entry[1], reverse=True)[: None if n is None else max(n, 0)]

    def elements(self) -> Iterator[Any]:
        return (key for key, count in self.items() for _ in range(count))

    def copy(self) -> Any:
        return type(self)(self)

    @classmethod
    def fromkeys(cls, iterable: Iterable[Any], v: Any = None) -> Any:
        raise NotImplementedError("Counter has no fromkeys(); use Counter(iterable)")

    def __repr__(self) -> str:
        try:
            entries = dict(self.most_common())
        except TypeError:
            entries = dict(self)
        return f"{type(self).__name__}({entries or ''})"

    def _combine(self, other: Any, combine: Callable[[Any, Any], Any]) -> Any:
        if not isinstance(other, Counter):
            return NotImplemented
        return Counter({key: count for key in {**self, **other} if (count := combine(self[key], other[key])) > 0})

    def _combine_in_place(self, keys: Iterable[Any], other: Any, combine: Callable[[Any, Any], Any]) -> Any:
        for key in list(keys):
            self[key] = combine(self[key], other[key])
        for key in [key for key, count in self.items() if not count > 0]:
            del self[key]
        return self

    def _compare(self, other: Any, holds: Callable[[Any, Any], Any]) -> Any:
        if not isinstance(other, Counter):
            return NotImplemented
        return all(holds(self[key], other[key]) for key in {**self, **other})

    def __add__(self, other: Any) -> Any:
        return self._combine(other, lambda left, right: left + right)

    def __sub__(self, other: Any) -> Any:
        return self._combine(other, lambda left, right: left - right)

    def __or__(self, other: Any) -> Any:
        return self._combine(other, max)

    def __and__(self, other: Any) -> Any:
        return self._combine(other, lambda left, right: min(right, left))

    def __pos__(self) -> Any:
        return self + Counter()

    def __neg__(self) -> Any:
        return Counter() - self

    def __iadd__(self, other: Any) -> Any:
        return self._combine_in_place(other.keys(), other, lambda left, right: left + right)

    def __isub__(self, other: Any) -> Any:
        return self._combine_in_place(other.keys(), other, lambda left, right: left - right)

    def __ior__(self, other: Any) -> Any:
        return self._combine_in_place(other.keys(), other, max)

    def __iand__(self, other: Any) -> Any:
        return self._combine_in_place(self, other, min)

    def __eq__(self, other: Any) -> Any:
        return self._compare(other, lambda left, right: left == right)

    def __ne__(self, other: Any) -> Any:
        return not self == other if isinstance(other, Counter) else NotImplemented

    def __le__(self, other: Any) -> Any:
        return self._compare(other, lambda left, right: left <= right)

    def __ge__(self, other: Any) -> Any:
        return self._compare(other, lambda left, right: left >= right)

    def __lt__(self, other: Any) -> Any:
        return self <= other and self != other if isinstance(other, Counter) else NotImplemented

    def __gt__(self, other: Any) -> Any:
        return self >= other and self != other if isinstance(other, Counter) else NotImplemented


class deque:
    """The items are those of `_front` in reverse, then those of `_back`. A list pops at both ends in constant time.

    `store_attribute` assigns the slots, so that the `__setattr__` of a subclass does not see them.
    """

    __slots__ = ("_back", "_front", "_limit", "_version")
    _is_sequence = True

    def __new__(cls, /, *arguments: Any, **keywords: Any) -> Any:
        instance = new_instance(cls)
        store_attribute(instance, "_back", [])
        store_attribute(instance, "_front", [])
        store_attribute(instance, "_limit", None)
        store_attribute(instance, "_version", 0)
        return instance

    def __init__(self, iterable: Iterable[Any] = (), maxlen: int | None = None) -> None:
        if maxlen is not None and convert_to_index(maxlen) < 0:
            raise ValueError("maxlen must be non-negative")
        store_attribute(self, "_limit", maxlen)
        deque.clear(self)
        deque.extend(self, iterable)

    @property
    def maxlen(self) -> int | None:
        return self._limit

    def __len__(self) -> int:
        return len(self._front) + len(self._back)

    def _list_items(self) -> list[Any]:
        return self._front[::-1] + self._back

    def _replace_items(self, items: list[Any]) -> None:
        store_attribute(self, "_front", [])
        store_attribute(self, "_back", items)
        store_attribute(self, "_version", self._version + 1)

    def _pull(self, near: list[Any], far: list[Any]) -> Any:
        if not near and not far:
            raise IndexError("pop from an empty deque")
        store_attribute(self, "_version", self._version + 1)
        return near.pop() if near else far.pop(0)

    def append(self, item: Any, /) -> None:
        self._back.append(item)
        store_attribute(self, "_version", self._version + 1)
        if self._limit is not None and len(self._back) + len(self._front) > self._limit:
            self._pull(self._front, self._back)

    def appendleft(self, item: Any, /) -> None:
        self._front.append(item)
        store_attribute(self, "_version", self._version + 1)
        if self._limit is not None and len(self._back) + len(self._front) > self._limit:
            self._pull(self._back, self._front)

    def pop(self) -> Any:
        return self._pull(self._back, self._front)

    def popleft(self) -> Any:
        return self._pull(self._front, self._back)

    def extend(self, iterable: Iterable[Any], /) -> None:
        if type(iterable) in (list, tuple, range) and (
            self._limit is None or len(self._front) + len(self._back) + len(iterable) <= self._limit
        ):
            self._back.extend(iterable)
            store_attribute(self, "_version", self._version + bool(iterable))
            return
        append = deque.append
        for item in self._list_items() if iterable is self else iterable:
            append(self, item)

    def extendleft(self, iterable: Iterable[Any], /) -> None:
        append = deque.appendleft
        for item in self._list_items() if iterable is self else iterable:
            append(self, item)

    def clear(self) -> None:
        if self._front or self._back:
            self._replace_items([])

    def copy(self) -> Any:
        return type(self)(self) if self._limit is None else type(self)(self, self._limit)

    __copy__ = copy

    def count(self, item: Any, /) -> int:
        return count_items(deque.__iter__(self), item)

    def index(self, item: Any, start: int = 0, stop: int | None = None, /) -> int:
        if (index := search_items(self._list_items()[start:stop], item)) is None:
            raise ValueError(f"{item!r} is not in deque")
        return range(len(self._front) + len(self._back))[start:stop][index]

    def insert(self, index: int, item: Any, /) -> None:
        if len(self._front) + len(self._back) == self._limit:
            raise IndexError("deque already at its maximum size")
        (items := self._list_items()).insert(index, item)
        self._replace_items(items)

    def remove(self, item: Any, /) -> None:
        del self[self.index(item)]

    def reverse(self) -> None:
        # Iterators continue at their index, so both lists keep their identity and length.
        items, back_length = self._list_items(), len(self._back)
        self._front[:], self._back[:] = items[back_length:], items[:back_length][::-1]

    def rotate(self, n: int = 1, /) -> None:
        source, destination = (self._back, self._front) if n > 0 else (self._front, self._back)
        store_attribute(self, "_version", self._version + (len(self._front) + len(self._back) > 1))
        for _ in range(abs(n) % max(len(self._front) + len(self._back), 1)):
            destination.append(self._pull(source, destination))

    def _locate(self, index: Any) -> tuple[list[Any], int]:
        index, front_length = convert_to_index(index), len(self._front)
        position = index + len(self._back) if index < 0 else index - front_length
        if not -front_length <= position < len(self._back):
            raise IndexError("deque index out of range")
        return (self._front, -1 - position) if position < 0 else (self._back, position)

    def __getitem__(self, index: Any) -> Any:
        items, position = self._locate(index)
        return items[position]

    def __setitem__(self, index: Any, item: Any) -> None:
        items, position = self._locate(index)
        items[position] = item

    def __delitem__(self, index: Any) -> None:
        items, position = self._locate(index)
        del items[position]
        store_attribute(self, "_version", self._version + 1)

    def _generate_items(self, first: list[Any], second: list[Any], version: int) -> Iterator[Any]:
        for items in reversed(first), second:
            for item in items:
                if version != self._version:
                    break
                yield item
        if version != self._version:
            raise RuntimeError("deque mutated during iteration")

    def __iter__(self) -> Iterator[Any]:
        return self._generate_items(self._front, self._back, self._version)

    def __reversed__(self) -> Iterator[Any]:
        # Unlike `__iter__`, CPython's ends after its last item whatever has changed.
        items = self._generate_items(self._back, self._front, self._version)
        return (item for _, item in zip(range(len(self._front) + len(self._back)), items, strict=False))

    def __contains__(self, item: Any) -> bool:
        return search_items(deque.__iter__(self), item) is not None

    def __eq__(self, other: Any) -> Any:
        return self._list_items() == other._list_items() if isinstance(other, deque) else NotImplemented

    def __lt__(self, other: Any) -> Any:
        return self._list_items() < other._list_items() if isinstance(other, deque) else NotImplemented

    def __le__(self, other: Any) -> Any:
        return self._list_items() <= other._list_items() if isinstance(other, deque) else NotImplemented

    def __add__(self, other: Any) -> Any:
        if not isinstance(other, deque):
            raise TypeError(f'can only concatenate deque (not "{type(other).__name__}") to deque')
        return self.copy().__iadd__(other)

    def __iadd__(self, iterable: Iterable[Any]) -> Any:
        deque.extend(self, iterable)
        return self

    def __mul__(self, count: int) -> Any:
        return self.copy().__imul__(count)

    __rmul__ = __mul__

    def __imul__(self, count: int) -> Any:
        if convert_to_index(count) == 1 or not (self._front or self._back):
            return self
        items = self._list_items() * count
        self._replace_items([])
        return self.__iadd__(items)

    def __repr__(self) -> str:
        limit = "" if self._limit is None else f", maxlen={self._limit}"
        return guard_repr(self, "[...]", lambda: f"{type(self).__name__}({self._list_items()}{limit})")


class _TupleField:
    def __init__(self, index: int) -> None:
        self._index = index

    def __get__(self, instance: Any, owner: type | None = None) -> Any:
        return self if instance is None else unwrap(instance)[self._index]

    def __set__(self, instance: Any, value: Any) -> None:
        raise AttributeError("can't set attribute")


class _NamedTuple(tuple):
    __slots__ = ()

    def __new__(cls, /, *values: Any, **keywords: Any) -> Any:
        if keywords or len(values) != len(cls._fields):
            bound = bind_arguments(f"{cls.__name__}.__new__", cls._parameter_list, values, keywords)
            values = tuple(
                cls._field_defaults[name] if value is MISSING else value
                for name, value in zip(cls._fields, bound, strict=True)
            )
        return new_instance(cls, values)

    @classmethod
    def _make(cls, iterable: Iterable[Any]) -> Any:
        if len(values := tuple(iterable)) != len(cls._fields):
            raise TypeError(f"Expected {len(cls._fields)} arguments, got {len(values)}")
        return new_instance(cls, values)

    def _asdict(self) -> dict[str, Any]:
        return dict(zip(self._fields, self, strict=False))

    def _replace(self, /, **changes: Any) -> Any:
        if unknown_names := [name for name in changes if name not in self._fields]:
            raise ValueError(f"Got unexpected field names: {unknown_names}")
        return self._make((self._asdict() | changes).values())

    def __repr__(self) -> str:
        return f"{type(self).__name__}({', '.join(f'{name}={value!r}' for name, value in self._asdict().items())})"


def _define_fields(cls: Any, names: list[str], defaults: dict[str, Any]) -> None:
    cls._fields = cls.__match_args__ = tuple(names)
    cls._field_defaults = defaults
    cls._parameter_list = ", ".join([f"{name}=" if name in defaults else name for name in names])
    store_attribute(cls, "<slots>", ())
    for index, name in enumerate(names):
        if name.startswith("_") and name != f"_{index}":
            raise ValueError(f"Field names cannot start with an underscore: {name!r}")
        setattr(cls, name, _TupleField(index))


def namedtuple(
    typename: str, field_names: Any, *, rename: bool = False, defaults: Any = None, module: Any = None
) -> Any:
    if module is not None:
        refuse("the parameter 'module' of namedtuple() is not supported")
    names, keywords = [], _KEYWORDS.split()
    for name in field_names.replace(",", " ").split() if isinstance(field_names, str) else map(str, field_names):
        is_valid = name.isidentifier() and name not in keywords and not name.startswith("_") and name not in names
        if not is_valid and not rename:
            raise ValueError(f"a field name must be a unique identifier without a leading underscore: {name!r}")
        names.append(name if is_valid else f"_{len(names)}")
    if not typename.isidentifier() or typename in keywords:
        raise ValueError(f"a type name must be an identifier: {typename!r}")
    if len(values := () if defaults is None else tuple(defaults)) > len(names):
        raise TypeError("Got more default values than field names")
    cls = initialize_class(create_class(typename, (_NamedTuple,), {}, {}), {})
    _define_fields(cls, names, dict(zip(names[len(names) - len(values) :], values, strict=True)))
    return cls
