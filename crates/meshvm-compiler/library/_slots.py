"""What a class gives for the name of a slot. Only programs that may declare slots link it."""

from typing import Any

from _native import find_own_member, refuse, store_attribute


class member_descriptor:
    """Identifies a slot. The VM reads and writes the slots of an instance without it."""

    __module__ = "builtins"
    # `dataclass` reads this, and so does not link the class.
    _is_slot_descriptor = True

    def __init__(self, owner: type, name: str) -> None:
        self.__objclass__, self.__name__ = owner, name

    def __repr__(self) -> str:
        return f"<member '{self.__name__}' of '{self.__objclass__.__name__}' objects>"

    def __get__(self, instance: Any, owner: Any = None) -> Any:
        return self if instance is None else self.__set__(instance)

    def __set__(self, instance: Any, value: Any = None) -> None:
        refuse(f"the descriptor of the slot '{self.__name__}' cannot be called; use the attribute of the instance")

    __delete__ = __set__


def get_slot_descriptor(owner: type, name: str) -> member_descriptor:
    if (descriptor := find_own_member(owner, member_name := f"<slot {name}>", None)) is None:
        store_attribute(owner, member_name, descriptor := member_descriptor(owner, name))
    return descriptor
