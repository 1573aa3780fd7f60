"""Abstract base classes, without virtual subclasses."""

from typing import Any

from _classes import is_function
from _native import MISSING, find_own_member, refuse, store_attribute


def abstractmethod(function: Any) -> Any:
    function.__isabstractmethod__ = True
    return function


def _is_abstract(member: Any) -> bool:
    if isinstance(member, property):
        return any(_is_abstract(function) for function in (member.fget, member.fset, member.fdel))
    if isinstance(member, (classmethod, staticmethod)):
        member = member.__func__
    return is_function(member) and getattr(member, "__isabstractmethod__", False)


class ABCMeta(type):
    def _complete_class(cls) -> None:
        candidates = set(cls.__dict__).union(
            *[find_own_member(base, "<abstract>", None) or () for base in cls.__bases__]
        )
        names = []
        for name in sorted(candidates):
            members = [find_own_member(owner, name, MISSING) for owner in cls.__mro__]
            if _is_abstract([member for member in members if member is not MISSING][0]):
                names.append(name)
        store_attribute(cls, "<abstract>", tuple(names) or None)

    def register(cls, subclass: type) -> None:
        refuse("a virtual subclass is not supported; inherit from the class")


class ABC(metaclass=ABCMeta):
    __slots__ = ()
