"""The special methods of builtin types, which a class reaches through `super()` or as in `object.__setattr__`."""

from json import JSONDecodeError
from re import error as RegexError
from typing import Any

from _native import (
    find_special,
    get_builtin_base,
    get_identity_hash,
    is_object,
    new_exception,
    new_instance,
    refuse,
    register,
    store_attribute,
    unwrap,
)
from _operators import apply_to_wrapped, compare_wrapped


@register("any.__new__")
def create_instance(cls: Any, /, *arguments: Any, **keywords: Any) -> Any:
    if issubclass(cls, BaseException):
        return new_exception(cls, arguments)
    base = get_builtin_base(cls)
    if base is not object or cls is object:
        if base in (tuple, frozenset, float) and cls.__init__ is not object.__init__:
            keywords = {}
        value = base() if base in (dict, list, set) else base(*arguments, **keywords)
        return value if cls is base else new_instance(cls, value)
    instance = new_instance(cls)
    if (arguments or keywords) and find_special(instance, "__new__") is not None:
        raise TypeError("object.__new__() takes exactly one argument (the type to instantiate)")
    if (arguments or keywords) and find_special(instance, "__init__") is None:
        raise TypeError(f"{cls.__name__}() takes no arguments")
    if names := find_special(instance, "<abstract>"):
        suffix = "s" if len(names) > 1 else ""
        raise TypeError(
            f"Can't instantiate abstract class {cls.__name__} with abstract method{suffix} {', '.join(names)}"
        )
    return instance


@register("object|dict|list|set|BaseException.__init__")
def initialize_instance(self: Any, /, *arguments: Any, **keywords: Any) -> None:
    value = unwrap(self)
    if isinstance(value, BaseException):
        if keywords and isinstance(value, (AttributeError, ImportError, NameError, JSONDecodeError, RegexError)):
            refuse(f"{type(self).__name__}() takes no keyword arguments in meshvm")
        if keywords:
            raise TypeError(f"{type(self).__name__}() takes no keyword arguments")
        store_attribute(self, "args", arguments)
    elif isinstance(value, dict):
        value.update(*arguments, **keywords)
    elif isinstance(value, list):
        value[:] = list(*arguments, **({} if find_special(self, "__new__") else keywords))
    elif isinstance(value, set):
        value.clear()
        value.update(set(*arguments, **keywords))
    elif (arguments or keywords) and (
        find_special(self, "__init__") or (is_object(value) and not find_special(self, "__new__"))
    ):
        raise TypeError("object.__init__() takes exactly one argument (the instance to initialize)")


@register("object.__init_subclass__")
def initialize_subclass(**options: Any) -> None:
    if options:
        raise TypeError("__init_subclass__() takes no keyword arguments")


@register("object.__setattr__")
def assign_attribute(self: Any, name: str, value: Any, /) -> None:
    store_attribute(self, name, value)


@register("object.__delattr__")
def delete_attribute(self: Any, name: str, /) -> None:
    store_attribute(self, name)


@register("bool.__repr__")
def format_bool(self: bool, /) -> str:
    return repr(self)


@register("any.__repr__")
def format_repr(self: Any, /) -> str:
    if isinstance(self, BaseException):
        return f"{type(self).__name__}({', '.join([repr(argument) for argument in self.args])})"
    value = int(self) if type(self) is bool else unwrap(self)
    return format_identity(self) if is_object(value) else repr(value)


def format_identity(self: Any) -> str:
    return f"<{type(self).__module__}.{type(self).__qualname__} object>"


@register("object|str|BaseException.__str__")
def format_str(self: Any, /) -> str:
    if isinstance(self, BaseException):
        base = KeyError if isinstance(self, KeyError) else OSError if isinstance(self, OSError) else Exception
        return str(new_exception(base, self.args))
    return unwrap(self) if isinstance(self, str) else repr(self) if is_object(self) else str(self)


@register("object|str|int|float.__format__")
def apply_format(self: Any, specification: str, /) -> str:
    if not isinstance(specification, str):
        raise TypeError(f"__format__() argument must be str, not {type(specification).__name__}")
    if specification and is_object(unwrap(self)):
        raise TypeError(f"unsupported format string passed to {type(self).__name__}.__format__")
    return format(unwrap(self), specification) if specification else str(self)


@register("any.__hash__")
def compute_hash(self: Any, /) -> int:
    return get_identity_hash(self) if is_object(unwrap(self)) else hash(unwrap(self))


@register("str|bytes|list|tuple|range|dict|set|frozenset|dict_keys|dict_values|dict_items.__len__")
def measure_length(self: Any, /) -> int:
    return len(unwrap(self))


@register("str|bytes|list|tuple|range|dict|set|frozenset|dict_keys|dict_values|dict_items|iterator|generator.__iter__")
def create_iterator(self: Any, /) -> Any:
    return iter(unwrap(self))


@register("iterator|generator.__next__")
def advance_iterator(self: Any, /) -> Any:
    return next(self)


@register("list|range|dict.__reversed__")
def create_reversed_iterator(self: Any, /) -> Any:
    return reversed(unwrap(self))


@register("str|bytes|list|tuple|range|dict|set|frozenset|dict_keys|dict_items.__contains__")
def test_membership(self: Any, item: Any, /) -> bool:
    return item in unwrap(self)


@register("str|bytes|list|tuple|range|dict|re.Match.__getitem__")
def get_item(self: Any, key: Any, /) -> Any:
    if isinstance(self, dict) and (method := find_special(self, "__missing__")) is not None and key not in unwrap(self):
        return method(self, key)
    return unwrap(self)[key]


@register("list|dict.__setitem__")
def set_item(self: Any, key: Any, value: Any, /) -> None:
    unwrap(self)[key] = value


@register("list|dict.__delitem__")
def delete_item(self: Any, key: Any, /) -> None:
    del unwrap(self)[key]


def accepts_operand(self: Any, other: Any) -> bool:
    """Whether the builtin base of `self` has operators for `other`."""
    if not isinstance(self, (int, float, str, bytes, list, tuple, dict, set, frozenset, type(other))):
        refuse(f"the special methods of {type(self).__name__} need an operand of that type; use the operator")
    if isinstance(self, (int, float)):
        return isinstance(other, (int, type(unwrap(self))))
    return isinstance(other, (set, frozenset) if isinstance(self, (set, frozenset)) else type(unwrap(self)))


def compare_operands(operator: int, self: Any, other: Any) -> Any:
    is_accepted = is_object(unwrap(self)) or accepts_operand(self, other)
    return compare_wrapped(operator, self, other) if is_accepted else NotImplemented


def combine_operands(operator: int, self: Any, other: Any) -> Any:
    return apply_to_wrapped(operator, False, self, other) if accepts_operand(self, other) else NotImplemented


@register("any.__eq__")
def is_equal(self: Any, other: Any, /) -> Any:
    return compare_operands(0, self, other)


@register("any.__ne__")
def is_unequal(self: Any, other: Any, /) -> Any:
    return compare_operands(1, self, other)


@register("any.__lt__")
def is_less(self: Any, other: Any, /) -> Any:
    return compare_operands(2, self, other)


@register("any.__le__")
def is_at_most(self: Any, other: Any, /) -> Any:
    return compare_operands(3, self, other)


@register("any.__gt__")
def is_greater(self: Any, other: Any, /) -> Any:
    return compare_operands(4, self, other)


@register("any.__ge__")
def is_at_least(self: Any, other: Any, /) -> Any:
    return compare_operands(5, self, other)


@register("int|float|str|bytes|list|tuple.__add__")
def add_operands(self: Any, other: Any, /) -> Any:
    return combine_operands(0, self, other)


@register("int|float|set|frozenset.__sub__")
def subtract_operands(self: Any, other: Any, /) -> Any:
    return combine_operands(1, self, other)


@register("int|float.__mul__")
def multiply_operands(self: Any, other: Any, /) -> Any:
    return combine_operands(2, self, other)
