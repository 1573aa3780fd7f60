"""The members of `typing` that have a value. All others exist only in annotations."""

from abc import ABCMeta
from collections import _define_fields, _NamedTuple, namedtuple
from collections.abc import Callable

from _classes import create_class, initialize_class, list_annotations
from _native import refuse

TYPE_CHECKING = False


class NamedTuple(_NamedTuple):
    __slots__ = ()

    def __new__(cls, /, *values: object, **keywords: object) -> object:
        if cls is not NamedTuple:
            return _NamedTuple.__new__(cls, *values, **keywords)
        return namedtuple(values[0], list(dict(*values[1:], **keywords)))

    def __init_subclass__(cls) -> None:
        if NamedTuple not in cls.__bases__:
            return
        members, names, defaults = cls.__dict__, [], {}
        for name, _ in list_annotations(cls):
            if name in members:
                defaults[name] = members[name]
            elif defaults:
                raise TypeError(
                    f"Non-default namedtuple field {name} cannot follow default field {', '.join(defaults)}"
                )
            names.append(name)
        for name in "__new__", "__init__", "__slots__", "_fields", "_field_defaults", "_make", "_replace", "_asdict":
            if name in members:
                raise AttributeError(f"Cannot overwrite NamedTuple attribute {name}")
        _define_fields(cls, names, defaults)


class TypedDict:
    _refuses_instance_checks = True

    def __new__(cls, /, *arguments: object, **entries: object) -> object:
        if cls is TypedDict:
            return initialize_class(create_class(arguments[0], (cls,), {}, {}), entries)
        return dict(*arguments, **entries)

    def __init_subclass__(cls, total: bool = True) -> None:
        cls.__total__ = total


class Generic:
    __slots__ = ()

    def __class_getitem__(cls, parameters: object) -> type:
        return cls


class Protocol(Generic, metaclass=ABCMeta):
    __slots__ = ()

    def __init_subclass__(cls, **options: object) -> None:
        super().__init_subclass__(**options)
        cls._refuses_instance_checks = Protocol in cls.__bases__


def NewType(name: str, tp: object) -> Callable[[object], object]:
    return lambda value, /: value


def final(f: object) -> object:
    return f


def overload(func: object) -> Callable[..., object]:
    return lambda *arguments, **keywords: refuse("a function with @overload needs an implementation without it")
