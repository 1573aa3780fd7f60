"""Special methods that a program takes from a builtin type by name, as in `__eq__ = str.__eq__`.

One function of `_methods.py` is that method of several types, so it cannot check its receiver itself.
"""

from typing import Any

from _methods import format_identity
from _native import (
    find_own_member,
    get_attribute,
    get_builtin_base,
    get_identity_hash,
    is_object,
    store_attribute,
    unwrap,
)

# By the builtin type and the name, so that each lookup gives the same function.
CHECKED_METHODS = {}


def call_borrowed_method(owner: type, name: str, receiver: Any, /, *arguments: Any, **keywords: Any) -> Any:
    if not isinstance(receiver, owner):
        received = type(receiver).__name__
        raise TypeError(f"descriptor '{name}' requires a '{owner.__name__}' object but received a '{received}'")
    if owner is object and not is_object(unwrap(receiver)):
        return call_object_method(name, receiver, *arguments, **keywords)
    return get_attribute(owner, name)(receiver, *arguments, **keywords)


def call_object_method(name: str, receiver: Any, other: Any = None, /) -> Any:
    """Call the method `name` of `object`, which ignores the builtin value that `receiver` is or wraps."""
    if name == "__hash__":
        return get_identity_hash(receiver)
    if name == "__repr__":
        return format_identity(receiver)
    if name == "__ne__" and (is_equal := receiver.__eq__(other)) is not NotImplemented:
        return not is_equal
    return True if name == "__eq__" and receiver is other else NotImplemented


def build_checked_method(owner: type, name: str) -> Any:
    def call_method(self: Any, /, *arguments: Any, **keywords: Any) -> Any:
        return call_borrowed_method(owner, name, self, *arguments, **keywords)

    return call_method


def get_checked_method(owner: type, name: str) -> Any:
    """Return `owner.name` for a `name` that is computed, so that the compiler has made no checked copy."""
    return CHECKED_METHODS.setdefault((owner, name), build_checked_method(owner, name))


def guard_borrowed_method(cls: type, member_name: str, owner: type, name: str) -> None:
    """Follow `member_name = owner.name` in the body of `cls`, whose instances may have another builtin type."""
    if get_builtin_base(cls) is not owner and find_own_member(cls, member_name, None) is get_attribute(owner, name):
        store_attribute(cls, member_name, build_checked_method(owner, name))
