"""The builtins that need the class runtime."""

from collections.abc import Callable
from typing import Any

from _borrowed_methods import get_checked_method
from _classes import is_function
from _conversions import convert_to_index
from _native import MISSING, bind_method, find_unchecked_owner, get_attribute, refuse, set_attribute


def getattr(value: Any, name: str, /, *default: Any) -> Any:
    if owner := find_unchecked_owner(value, name):
        return get_checked_method(owner, name)
    if not default:
        return get_attribute(value, name)
    try:
        return get_attribute(value, name, *default)
    except AttributeError:
        return default[0]


def hasattr(value: Any, name: str, /) -> bool:
    return getattr(value, name, MISSING) is not MISSING


def setattr(value: Any, name: str, attribute: Any, /) -> None:
    set_attribute(value, name, attribute)


def delattr(value: Any, name: str, /) -> None:
    set_attribute(value, name)


def vars(value: Any = MISSING, /) -> dict[str, Any]:
    if value is MISSING:
        refuse("vars() without an argument is not supported; keep the values in a dict")
    if (attributes := getattr(value, "__dict__", None)) is None:
        raise TypeError("vars() argument must have __dict__ attribute")
    return attributes


class property:
    fget = fset = fdel = None
    _label = ""

    def __init__(self, fget: Any = None, fset: Any = None, fdel: Any = None, doc: str | None = None) -> None:
        self.fget, self.fset, self.fdel = fget, fset, fdel
        if doc is not None or (is_function(fget) and (doc := fget.__doc__) is not None):
            self.__doc__ = doc

    def __set_name__(self, owner: type, name: str) -> None:
        self._label = f" '{name}'"

    def __get__(self, instance: Any, owner: type | None = None) -> Any:
        return self if instance is None else (self.fget or self._refuse(instance, "getter"))(instance)

    def __set__(self, instance: Any, value: Any) -> None:
        (self.fset or self._refuse(instance, "setter"))(instance, value)

    def __delete__(self, instance: Any) -> None:
        (self.fdel or self._refuse(instance, "deleter"))(instance)

    def _refuse(self, instance: Any, role: str) -> Any:
        raise AttributeError(f"property{self._label} of '{type(instance).__qualname__}' object has no {role}")

    def getter(self, function: Callable[..., Any], /) -> "property":
        return type(self)(function, self.fset, self.fdel, self.__doc__)

    def setter(self, function: Callable[..., Any], /) -> "property":
        return type(self)(self.fget, function, self.fdel, self.__doc__)

    def deleter(self, function: Callable[..., Any], /) -> "property":
        return type(self)(self.fget, self.fset, function, self.__doc__)


class staticmethod:
    def __init__(self, function: Callable[..., Any], /) -> None:
        self.__func__ = function

    def __get__(self, instance: Any, owner: type | None = None) -> Any:
        return self.__func__

    def __call__(self, /, *arguments: Any, **keywords: Any) -> Any:
        return self.__func__(*arguments, **keywords)


class classmethod:
    def __init__(self, function: Callable[..., Any], /) -> None:
        if not callable(function):
            refuse("classmethod() of a value that is not a function is not supported")
        self.__func__ = function

    def __get__(self, instance: Any, owner: type | None = None) -> Any:
        return bind_method(self.__func__, type(instance) if owner is None else owner)


class slice:
    def __init__(self, start: Any, stop: Any = MISSING, step: Any = None, /) -> None:
        self.start, self.stop, self.step = (None, start, step) if stop is MISSING else (start, stop, step)

    def __repr__(self) -> str:
        return f"slice({self.start!r}, {self.stop!r}, {self.step!r})"

    def __eq__(self, other: object) -> Any:
        return self.__dict__ == other.__dict__ if isinstance(other, slice) else NotImplemented

    def __copy__(self) -> "slice":
        return self

    def indices(self, length: int, /) -> tuple[int, int, int]:
        if (length := convert_to_index(length)) < 0:
            raise ValueError("length should not be negative")
        indexes = range(length)[self]
        return indexes.start, indexes.stop, indexes.step
