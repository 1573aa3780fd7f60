"""Enumerations."""

from collections.abc import Callable, Iterator
from typing import Any

from _classes import create_class, initialize_class
from _native import (
    MISSING,
    find_own_member,
    find_special,
    get_attribute,
    get_builtin_base,
    is_method,
    refuse,
    store_attribute,
    unwrap,
)


class auto:
    """A value that the enum generates. In a class body it is still unknown, so `|` records its operands."""

    def __init__(self) -> None:
        self.value, self._operands = MISSING, ()

    def __or__(self, other: Any) -> "auto":
        union = auto()
        union._operands = (self, other)
        return union

    __ror__ = __or__


def _resolve_value(value: Any, generate: Callable[[], Any]) -> Any:
    if type(value) is tuple:
        return tuple(_resolve_value(item, generate) for item in value)
    if not isinstance(value, auto):
        return value
    if value._operands:
        left, right = _resolve_value(value._operands, generate)
        return left | right
    if value.value is MISSING:
        value.value = generate()
    return value.value


def _is_member_definition(cls: Any, name: str, value: Any) -> bool:
    if not name:
        raise ValueError("invalid enum member name(s) ''")
    if name.startswith(f"_{cls.__name__}__") or (name.startswith("__") and name.endswith("__")):
        return False
    if len(name) > 2 and name[0] == name[-1] == "_":
        if name not in ("_missing_", "_generate_next_value_"):
            refuse(f"{name} in an enum is not supported")
        return False
    return not is_method(value) and find_special(value, "__get__") is None


def _create_member(cls: Any, name: str, value: Any) -> Any:
    base = get_builtin_base(cls)
    arguments = value if isinstance(value, tuple) and base is not tuple else (value,)
    is_plain = base is object and cls.__new__ is object.__new__
    member = object.__new__(cls) if is_plain else cls.__new__(cls, *arguments)
    _set_identity(member, name, member.__dict__.get("_value_", value if base is object else unwrap(member)))
    member.__init__(*arguments)
    return member


def _set_identity(member: Any, name: str | None, value: Any) -> None:
    member.__dict__.update(value=value, name=name, _value_=value, _name_=name)


def _find_member(cls: Any, value: Any) -> Any:
    try:
        return cls._value2member_map_.get(value)
    except TypeError:
        return next((member for member in cls._member_map_.values() if member._value_ == value), None)


class EnumType(type):
    def _complete_class(cls) -> None:
        definitions = [(name, value) for name, value in cls.__dict__.items() if _is_member_definition(cls, name, value)]
        names = [
            name
            for name, value in cls.__dict__.items()
            if (isinstance(value, auto) and value.value is MISSING) or name == "_generate_next_value_"
        ]
        if "_generate_next_value_" in names[1:]:
            raise TypeError("_generate_next_value_ must be defined before members")
        for base in cls.__bases__:
            if isinstance(base, EnumType) and base._member_map_:
                raise TypeError(f"<enum {cls.__name__!r}> cannot extend {base!r}")
            constructor = get_builtin_base(base).__init__, object.__new__
            if not isinstance(base, EnumType) and (base.__init__, base.__new__) != constructor:
                refuse(f"an enum cannot derive from {base.__name__}, which has a constructor; define that in the enum")
        # A builtin base precedes `Enum`, but does not decide how members are shown.
        base = get_builtin_base(cls)
        for name in "__repr__", "__str__", "__format__":
            is_inherited = find_own_member(cls, name, MISSING) is MISSING
            if is_inherited and get_attribute(cls, name) is get_attribute(base, name):
                store_attribute(cls, name, get_attribute(cls.__bases__[-1], name))
        for name, value in (
            ("_member_map_", {}),
            ("_member_names_", []),
            ("_value2member_map_", {}),
            ("<immutable>", True),
        ):
            store_attribute(cls, name, value)
        values = []
        for name, definition in definitions:
            if name in find_own_member(cls, "<repeated>", ()):
                raise TypeError(f"{name!r} is already defined")
            values.append(
                _resolve_value(definition, lambda: cls._generate_next_value_(name, 1, len(values), values[:]))
            )
            cls._add_member(name, _create_member(cls, name, values[-1]))

    def _add_member(cls, name: str, member: Any) -> None:
        if (original := _find_member(cls, member._value_)) is not None:
            member = original
        else:
            if member._is_canonical():
                cls._member_names_.append(name)
            try:
                cls._value2member_map_[member._value_] = member
            except TypeError:
                pass
        store_attribute(cls, name, member)
        cls._member_map_[name] = member

    def __call__(cls, value: Any, names: Any = None, *, start: int = 1, **options: Any) -> Any:
        if options:
            refuse("an enum that is created by a call takes only the option 'start'; use a class statement")
        if names is not None:
            return cls._create_subclass(value, names, start)
        member = value if type(value) is cls else _find_member(cls, value)
        if member is None and (member := cls._missing_(value)) is None:
            raise ValueError(f"{value!r} is not a valid {cls.__qualname__}")
        if not isinstance(member, cls):
            raise TypeError(f"error in {cls.__name__}._missing_: returned {member!r} instead of None or a valid member")
        return member

    def _create_subclass(cls, class_name: str, names: Any, start: int) -> Any:
        namespace = {}
        for entry in names.replace(",", " ").split() if isinstance(names, str) else names:
            if isinstance(names, dict):
                entry = entry, names[entry]
            elif isinstance(entry, str):
                entry = entry, cls._generate_next_value_(entry, start, len(namespace), list(namespace.values()))
            if entry[0] in namespace:
                raise TypeError(f"{entry[0]!r} already defined as {namespace[entry[0]]!r}")
            namespace[entry[0]] = entry[1]
        return initialize_class(create_class(class_name, (cls,), {}, namespace), {})

    @property
    def __members__(cls) -> dict[str, Any]:
        return cls._member_map_.copy()

    def __getitem__(cls, name: str) -> Any:
        return cls._member_map_[name]

    def __iter__(cls) -> Iterator[Any]:
        return iter([cls._member_map_[name] for name in cls._member_names_])

    def __reversed__(cls) -> Iterator[Any]:
        return reversed(list(cls))

    def __len__(cls) -> int:
        return len(cls._member_names_)

    def __bool__(cls) -> bool:
        return True

    def __contains__(cls, member: Any) -> bool:
        if not isinstance(type(member), EnumType):
            raise TypeError(f"unsupported operand type(s) for 'in': '{type(member).__name__}' and 'EnumType'")
        return isinstance(member, cls) and member._name_ in cls._member_map_

    def __setattr__(cls, name: str, value: Any) -> None:
        if name in cls._member_map_:
            raise AttributeError(f"cannot reassign member {name!r}")
        store_attribute(cls, name, value)

    def __delattr__(cls, name: str) -> None:
        if name in cls._member_map_:
            raise AttributeError(f"{cls.__name__!r} cannot delete member {name!r}.")
        store_attribute(cls, name)

    def __repr__(cls) -> str:
        return f"<{'flag' if hasattr(cls, '_combine_flags') else 'enum'} {cls.__name__!r}>"


EnumMeta = EnumType


class Enum(metaclass=EnumType):
    # Each member has these, and `_set_identity` assigns them.
    name: str
    value: Any
    _name_: str
    _value_: Any
    _member_map_: dict[str, Any]
    _member_names_: list[str]
    _value2member_map_: dict[Any, Any]

    def __init__(self, *arguments: Any) -> None:
        pass

    @staticmethod
    def _generate_next_value_(name: str, start: int, count: int, last_values: list[Any]) -> Any:
        numbers = [value for value in last_values if isinstance(value, (int, float))]
        return start if not numbers else max(numbers) + 1 if len(numbers) == count else numbers[-1] + 1

    @classmethod
    def _missing_(cls, value: Any) -> Any:
        return None

    def _is_canonical(self) -> bool:
        return True

    def __setattr__(self, name: str, value: Any) -> None:
        if name in ("name", "value"):
            raise AttributeError(f"<enum 'Enum'> cannot set attribute {name!r}")
        store_attribute(self, name, value)
        if name == "_value_":
            self.__dict__["value"] = value

    def __repr__(self) -> str:
        return f"<{type(self).__name__}{'' if self._name_ is None else '.' + self._name_}: {self._value_!r}>"

    def __str__(self) -> str:
        return type(self).__name__ + (f"({self._value_})" if self._name_ is None else f".{self._name_}")

    def __format__(self, specification: str) -> str:
        return format(str(self), specification)


class ReprEnum(Enum):
    def __str__(self) -> str:
        return str(unwrap(self))

    def __format__(self, specification: str) -> str:
        return object.__format__(self, specification)


class IntEnum(int, ReprEnum):
    pass


class StrEnum(str, ReprEnum):
    def __new__(cls, value: Any) -> Any:
        if not isinstance(value, str):
            raise TypeError(f"{value!r} is not a string")
        return str.__new__(cls, value)

    @staticmethod
    def _generate_next_value_(name: str, start: int, count: int, last_values: list[Any]) -> str:
        return name.lower()


class Flag(Enum):
    @staticmethod
    def _generate_next_value_(name: str, start: int, count: int, last_values: list[Any]) -> int:
        return 1 << max(last_values).bit_length() if count else start

    def _is_canonical(self) -> bool:
        if self._value_ < 0:
            refuse("a member of a Flag cannot be negative")
        return self._value_.bit_count() == 1

    @classmethod
    def _missing_(cls, value: Any) -> Any:
        if not isinstance(value, int):
            return None
        if value < 0:
            refuse("a Flag cannot be created from a negative int; invert a member with ~")
        parts = [member for member in cls if member._value_ & value]
        if unknown_bits := value - sum(member._value_ for member in parts):
            if any(member._value_ & unknown_bits for member in cls._member_map_.values()):
                refuse("each bit of a Flag that is combined needs a member of its own")
            if not issubclass(cls, int):
                return None
        names = [member._name_ for member in parts] + ([str(unknown_bits)] if parts and unknown_bits else [])
        member = int.__new__(cls, value) if issubclass(cls, int) else object.__new__(cls)
        _set_identity(member, "|".join(names) or None, value)
        cls._value2member_map_[value] = member
        return member

    def _combine_flags(self, other: Any, combine: Callable[[int, int], int]) -> Any:
        if isinstance(other, type(self)):
            return type(self)(combine(self._value_, other._value_))
        if isinstance(self, int) and isinstance(other, int):
            return type(self)(combine(self._value_, unwrap(other)))
        return NotImplemented

    def __or__(self, other: Any) -> Any:
        return self._combine_flags(other, lambda left, right: left | right)

    def __and__(self, other: Any) -> Any:
        return self._combine_flags(other, lambda left, right: left & right)

    def __xor__(self, other: Any) -> Any:
        return self._combine_flags(other, lambda left, right: left ^ right)

    def __invert__(self) -> Any:
        known_bits = sum(member._value_ for member in type(self))
        if isinstance(self, int) and (self._value_ > known_bits or (known_bits + 1).bit_count() > 1):
            refuse("~ needs an IntFlag that has a member for each bit")
        return type(self)(known_bits & ~self._value_)

    def __contains__(self, other: Any) -> bool:
        if not isinstance(other, type(self)):
            raise TypeError(
                f"unsupported operand type(s) for 'in': '{type(other).__name__}' and '{type(self).__name__}'"
            )
        return other._value_ & ~self._value_ == 0

    def __iter__(self) -> Iterator[Any]:
        return iter([member for member in type(self) if member._value_ & self._value_])

    def __len__(self) -> int:
        return self._value_.bit_count()

    def __bool__(self) -> bool:
        return self._value_ != 0


class IntFlag(int, Flag, ReprEnum):
    __ror__, __rand__, __rxor__ = Flag.__or__, Flag.__and__, Flag.__xor__


def unique(enumeration: Any) -> Any:
    if aliases := [
        f"{name} -> {member._name_}" for name, member in enumeration._member_map_.items() if name != member._name_
    ]:
        raise ValueError(f"duplicate values found in {enumeration!r}: {', '.join(aliases)}")
    return enumeration
