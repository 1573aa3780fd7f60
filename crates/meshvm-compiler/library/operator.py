"""The operators as functions."""

from builtins import abs as builtin_abs
from typing import Any

from _containers import count_items, search_items
from _conversions import convert_to_index
from _native import check_identity

abs = builtin_abs


def lt(a: Any, b: Any, /) -> Any:
    return a < b


def le(a: Any, b: Any, /) -> Any:
    return a <= b


def eq(a: Any, b: Any, /) -> Any:
    return a == b


def ne(a: Any, b: Any, /) -> Any:
    return a != b


def ge(a: Any, b: Any, /) -> Any:
    return a >= b


def gt(a: Any, b: Any, /) -> Any:
    return a > b


def is_(a: Any, b: Any, /) -> Any:
    check_identity(a, b)
    return a is b


def is_not(a: Any, b: Any, /) -> Any:
    check_identity(a, b)
    return a is not b


def add(a: Any, b: Any, /) -> Any:
    return a + b


def sub(a: Any, b: Any, /) -> Any:
    return a - b


def mul(a: Any, b: Any, /) -> Any:
    return a * b


def truediv(a: Any, b: Any, /) -> Any:
    return a / b


def floordiv(a: Any, b: Any, /) -> Any:
    return a // b


def mod(a: Any, b: Any, /) -> Any:
    return a % b


def pow(a: Any, b: Any, /) -> Any:
    return a**b


def lshift(a: Any, b: Any, /) -> Any:
    return a << b


def rshift(a: Any, b: Any, /) -> Any:
    return a >> b


def and_(a: Any, b: Any, /) -> Any:
    return a & b


def or_(a: Any, b: Any, /) -> Any:
    return a | b


def xor(a: Any, b: Any, /) -> Any:
    return a ^ b


def contains(a: Any, b: Any, /) -> Any:
    return b in a


def getitem(a: Any, b: Any, /) -> Any:
    return a[b]


def countOf(a: Any, b: Any, /) -> Any:
    return count_items(a, b)


def not_(a: Any, /) -> Any:
    return not a


def truth(a: Any, /) -> Any:
    return bool(a)


def neg(a: Any, /) -> Any:
    return -a


def pos(a: Any, /) -> Any:
    return +a


def invert(a: Any, /) -> Any:
    return ~a


def index(a: Any, /) -> Any:
    return convert_to_index(a)


inv = invert


def iadd(a: Any, b: Any, /) -> Any:
    a += b
    return a


def isub(a: Any, b: Any, /) -> Any:
    a -= b
    return a


def imul(a: Any, b: Any, /) -> Any:
    a *= b
    return a


def itruediv(a: Any, b: Any, /) -> Any:
    a /= b
    return a


def ifloordiv(a: Any, b: Any, /) -> Any:
    a //= b
    return a


def imod(a: Any, b: Any, /) -> Any:
    a %= b
    return a


def iand(a: Any, b: Any, /) -> Any:
    a &= b
    return a


def ior(a: Any, b: Any, /) -> Any:
    a |= b
    return a


def ixor(a: Any, b: Any, /) -> Any:
    a ^= b
    return a


def concat(a: Any, b: Any, /) -> Any:
    if not hasattr(a, "__getitem__"):
        raise TypeError(f"'{type(a).__name__}' object can't be concatenated")
    return a + b


def indexOf(a: Any, b: Any, /) -> int:
    if (position := search_items(a, b)) is None:
        raise ValueError("sequence.index(x): x not in sequence")
    return position


def setitem(a: Any, b: Any, c: Any, /) -> None:
    a[b] = c


def delitem(a: Any, b: Any, /) -> None:
    del a[b]


class itemgetter:
    def __init__(self, key: Any, /, *others: Any) -> None:
        self._key, self._others = key, others

    def __call__(self, container: Any, /) -> Any:
        if not self._others:
            return container[self._key]
        return container[self._key], *[container[key] for key in self._others]


class attrgetter:
    def __init__(self, path: str, /, *others: str) -> None:
        if not all(isinstance(name, str) for name in (path, *others)):
            raise TypeError("attribute name must be a string")
        self._paths = [name.split(".") for name in (path, *others)]

    def __call__(self, root: Any, /) -> Any:
        values = []
        for path in self._paths:
            value = root
            for name in path:
                value = getattr(value, name)
            values.append(value)
        return values[0] if len(values) == 1 else tuple(values)


class methodcaller:
    def __init__(self, name: str, /, *arguments: Any, **keywords: Any) -> None:
        if not isinstance(name, str):
            raise TypeError("method name must be a string")
        self._name, self._arguments, self._keywords = name, arguments, keywords

    def __call__(self, receiver: Any, /) -> Any:
        return getattr(receiver, self._name)(*self._arguments, **self._keywords)
