"""Data classes. Their methods are closures over the list of fields."""

from collections.abc import Callable
from copy import deepcopy
from typing import Any

from _classes import collect_slots, list_annotations, resolve_slots
from _containers import apply_comparison, guard_repr
from _native import MISSING as OMITTED
from _native import (
    bind_arguments,
    find_own_member,
    find_special,
    get_attribute,
    new_instance,
    read_attributes,
    refuse,
    set_attribute,
    store_attribute,
)


class _MISSING_TYPE:
    pass


class _KW_ONLY_TYPE:
    pass


MISSING = _MISSING_TYPE()
KW_ONLY = _KW_ONLY_TYPE()
InitVar = object()


class FrozenInstanceError(AttributeError):
    pass


class _Metadata(dict):
    """Stands for a `mappingproxy`."""

    def _reject_change(self, /, *arguments: Any, **entries: Any) -> None:
        refuse("the metadata of a field cannot be changed")

    __setitem__ = __delitem__ = __ior__ = clear = pop = popitem = setdefault = update = _reject_change

    def __str__(self) -> str:
        return repr(dict(self))

    def __repr__(self) -> str:
        return f"mappingproxy({dict(self)!r})"


class Field:
    name: str
    default: Any
    default_factory: Any
    init: bool
    repr: bool
    hash: bool | None
    compare: bool
    metadata: dict[Any, Any]
    kw_only: Any

    @property
    def type(self) -> Any:
        refuse("Field.type is not supported, because annotations are not evaluated; use metadata")

    def __repr__(self) -> str:
        return self.type

    def __set_name__(self, owner: Any, name: str) -> None:
        if (set_name := find_special(self.default, "__set_name__")) is not None:
            set_name(self.default, owner, name)


class _GeneratedDocstring:
    def __get__(self, instance: Any, owner: Any) -> str:
        refuse("a data class without a docstring has no __doc__, because annotations are not evaluated")


def field(
    *,
    default: Any = OMITTED,
    default_factory: Any = OMITTED,
    init: bool = True,
    repr: bool = True,
    hash: bool | None = None,
    compare: bool = True,
    metadata: Any = None,
    kw_only: Any = OMITTED,
) -> Any:
    result = Field()
    result.default, result.default_factory, result.kw_only = [
        MISSING if option is OMITTED else option for option in (default, default_factory, kw_only)
    ]
    if result.default is not MISSING and result.default_factory is not MISSING:
        raise ValueError("cannot specify both default and default_factory")
    result.init, result.repr, result.hash, result.compare = init, repr, hash, compare
    result.metadata = new_instance(_Metadata, metadata if type(metadata) is dict else dict(metadata or {}))
    return result


def _has_default(entry: Field) -> bool:
    return entry.default is not MISSING or entry.default_factory is not MISSING


def _collect_fields(cls: Any, is_keyword_only: bool) -> dict[str, Field]:
    """Return the fields and the `InitVar`s of `cls`, and replace each `field()` in it with its default."""
    entries = {}
    for base in reversed(cls.__mro__[1:]):
        entries.update(getattr(base, "<fields>", {}))
    annotations = list_annotations(cls)
    for name, annotation in annotations:
        if annotation in ("KW_ONLY", "ClassVar"):
            if annotation == "KW_ONLY" and [kind for _, kind in annotations].count("KW_ONLY") > 1:
                raise TypeError("KW_ONLY is specified more than once")
            is_keyword_only = is_keyword_only or annotation == "KW_ONLY"
            entries.pop(name, None)
            if isinstance(getattr(cls, name, None), Field):
                refuse("field() for a ClassVar is not supported; assign the value itself")
            continue
        if not isinstance(entry := getattr(cls, name, MISSING), Field):
            entry = field(default=MISSING if find_own_member(type(entry), "_is_slot_descriptor", False) else entry)
        elif entry.default is MISSING:
            delattr(cls, name)
        else:
            setattr(cls, name, entry.default)
        if annotation == "InitVar":
            if entry.default_factory is not MISSING:
                raise TypeError(f"field {name} cannot have a default factory")
        elif isinstance(entry.default, (list, dict, set)) or type(entry.default).__hash__ is None:
            raise ValueError(
                f"mutable default {type(entry.default)} for field {name} is not allowed: use default_factory"
            )
        entry.name, entry._is_stored = name, annotation != "InitVar"
        entry.kw_only = is_keyword_only if entry.kw_only is MISSING else entry.kw_only
        entries[name] = entry
    for name, member in cls.__dict__.items():
        if isinstance(member, Field):
            raise TypeError(f"{name!r} is a field but has no type annotation")
    return entries


def _build_initializer(cls: Any, entries: list[Field], is_frozen: bool, has_slots: bool) -> Callable[..., None]:
    positional = [entry for entry in entries if entry.init and not entry.kw_only]
    for previous, entry in zip(positional, positional[1:], strict=False):
        if _has_default(previous) and not _has_default(entry):
            raise TypeError(f"non-default argument {entry.name!r} follows default argument")
    parameters = positional + [entry for entry in entries if entry.init and entry.kw_only]
    declarations = [entry.name + "=" * _has_default(entry) for entry in parameters]
    declarations.insert(len(positional), "*")
    function_name, parameter_list = f"{cls.__qualname__}.__init__", ", ".join(declarations)
    plain_count = len(parameters) if len(parameters) == len(positional) else None
    steps = [
        (parameters.index(entry) if entry.init else None, entry.name if entry._is_stored else None, entry)
        for entry in entries
        if entry.init or entry.default_factory is not MISSING or (has_slots and entry.default is not MISSING)
    ]
    assign, has_post_init = store_attribute if is_frozen else set_attribute, hasattr(cls, "__post_init__")

    def __init__(self: Any, /, *values: Any, **keywords: Any) -> None:
        if keywords or len(values) != plain_count:
            values = bind_arguments(function_name, parameter_list, values, keywords)
        unstored_values = ()
        for index, name, entry in steps:
            if index is None or (value := values[index]) is OMITTED:
                value = entry.default if entry.default_factory is MISSING else entry.default_factory()
            if name is None:
                unstored_values += (value,)
            else:
                assign(self, name, value)
        if has_post_init:
            self.__post_init__(*unstored_values)

    return __init__


def _build_repr(names: list[str]) -> Callable[[Any], str]:
    def format_fields(self: Any) -> str:
        return f"{type(self).__qualname__}({', '.join(f'{name}={get_attribute(self, name)!r}' for name in names)})"

    def __repr__(self: Any) -> str:
        return guard_repr(self, "...", lambda: format_fields(self))

    return __repr__


def _build_hash(names: list[str]) -> Callable[[Any], int]:
    def __hash__(self: Any) -> int:
        return hash(read_attributes(self, names))

    return __hash__


def _build_comparison(symbol: str, names: list[str]) -> Callable[[Any, Any], Any]:
    def compare(self: Any, other: Any) -> Any:
        if type(other) is not type(self):
            return NotImplemented
        return apply_comparison(symbol, read_attributes(self, names), read_attributes(other, names))

    return compare


def _set_member(cls: Any, name: str, member: Any) -> None:
    if callable(member):
        member.__name__, member.__qualname__ = name, f"{cls.__qualname__}.{name}"
    setattr(cls, name, member)


def _list_own_slots(cls: Any, names: list[str]) -> tuple[str, ...]:
    inherited = []
    for base in cls.__mro__[1:]:
        slots = find_own_member(base, "__slots__", ())
        inherited += [slots] if isinstance(slots, str) else slots
    return tuple(name for name in names if name not in inherited)


def _add_method(cls: Any, name: str, method: Any) -> None:
    if find_own_member(cls, name, None) is not None:
        raise TypeError(f"Cannot overwrite attribute {name} in class {cls.__name__}")
    _set_member(cls, name, method)


def _freeze_class(cls: Any, names: list[str]) -> None:
    def __setattr__(self: Any, name: str, value: Any) -> None:
        if type(self) is cls or name in names:
            raise FrozenInstanceError(f"cannot assign to field {name!r}")
        super(cls, self).__setattr__(name, value)

    def __delattr__(self: Any, name: str) -> None:
        if type(self) is cls or name in names:
            raise FrozenInstanceError(f"cannot delete field {name!r}")
        super(cls, self).__delattr__(name)

    _add_method(cls, "__setattr__", __setattr__)
    _add_method(cls, "__delattr__", __delattr__)


def dataclass(
    cls: Any = None,
    /,
    *,
    init: bool = True,
    repr: bool = True,
    eq: bool = True,
    order: bool = False,
    unsafe_hash: bool = False,
    frozen: bool = False,
    match_args: bool = True,
    kw_only: bool = False,
    slots: bool = False,
    weakref_slot: bool = False,
) -> Any:
    def convert_class(cls: Any) -> Any:
        own_members, entries = cls.__dict__, _collect_fields(cls, kw_only)
        if getattr(cls, "<frozen>", frozen) != frozen:
            kinds = ("frozen", "non-frozen") if frozen else ("non-frozen", "frozen")
            raise TypeError(f"cannot inherit {kinds[0]} dataclass from a {kinds[1]} one")
        if (slots and "__slots__" in own_members) or (weakref_slot and not slots):
            raise TypeError("slots=True needs a class without __slots__, and weakref_slot=True needs slots=True")
        if own_members["__doc__"] is None:
            cls.__doc__ = _GeneratedDocstring()
        if order and not eq:
            raise ValueError("eq must be true if order is true")
        stored = [entry for entry in entries.values() if entry._is_stored]
        names, compared_names = [entry.name for entry in stored], [entry.name for entry in stored if entry.compare]
        members = {"<fields>": entries, "<frozen>": frozen}
        if init:
            members["__init__"] = _build_initializer(cls, list(entries.values()), frozen, slots)
        if repr:
            members["__repr__"] = _build_repr([entry.name for entry in stored if entry.repr])
        if eq:
            members["__eq__"] = _build_comparison("==", compared_names)
        if match_args:
            members["__match_args__"] = tuple(
                name for name, entry in entries.items() if entry.init and not entry.kw_only
            )
        if slots:
            members["__slots__"] = _list_own_slots(cls, names + ["__weakref__"] * weakref_slot)
            members["<slots>"] = collect_slots(cls.__name__, {"__slots__": names}, cls.__bases__)
            members["<own slots>"] = _list_own_slots(cls, names)
            for name in cls.__dict__.keys() & names:
                delattr(cls, name)
        for name, member in members.items():
            if name not in own_members:
                _set_member(cls, name, member)
        if slots:
            resolve_slots(cls)
        if order:
            for name, symbol in ("__lt__", "<"), ("__le__", "<="), ("__gt__", ">"), ("__ge__", ">="):
                _add_method(cls, name, _build_comparison(symbol, compared_names))
        if frozen:
            _freeze_class(cls, names)
        if unsafe_hash or (eq and own_members.get("__hash__") is None):
            hashed_names = [entry.name for entry in stored if (entry.compare if entry.hash is None else entry.hash)]
            _add_method(cls, "__hash__", _build_hash(hashed_names) if unsafe_hash or frozen else None)
        return cls

    return convert_class if cls is None else convert_class(cls)


def _find_fields(value: Any) -> dict[str, Field] | None:
    if not isinstance(value, type):
        return find_special(value, "<fields>")
    return next(
        (entries for base in value.__mro__ if (entries := find_own_member(base, "<fields>", None)) is not None), None
    )


def is_dataclass(obj: Any) -> bool:
    return _find_fields(obj) is not None


def fields(class_or_instance: Any) -> tuple[Field, ...]:
    if (entries := _find_fields(class_or_instance)) is None:
        raise TypeError("must be called with a dataclass type or instance")
    return tuple(entry for entry in entries.values() if entry._is_stored)


def _check_instance(value: Any, function_name: str) -> Any:
    if find_special(value, "<fields>") is None:
        raise TypeError(f"{function_name}() should be called on dataclass instances")
    return value


def _convert_tree(value: Any, build: Callable[[list[tuple[str, Any]]], Any]) -> Any:
    """Copy `value`, with `build(names and values)` in place of each data class."""
    if value is None or type(value) in (str, int, float, bool):
        return value
    if find_special(value, "<fields>") is not None:
        return build([(entry.name, _convert_tree(get_attribute(value, entry.name), build)) for entry in fields(value)])
    if isinstance(value, (list, tuple)):
        items = [_convert_tree(item, build) for item in value]
        return type(value)(items) if find_special(value, "_fields") is None else type(value)(*items)
    if isinstance(value, dict):
        return type(value)([(_convert_tree(key, build), _convert_tree(item, build)) for key, item in value.items()])
    return deepcopy(value)


def asdict(obj: Any, *, dict_factory: Callable[..., Any] = dict) -> Any:
    return _convert_tree(_check_instance(obj, "asdict"), dict_factory)


def astuple(obj: Any, *, tuple_factory: Callable[..., Any] = tuple) -> Any:
    return _convert_tree(_check_instance(obj, "astuple"), lambda pairs: tuple_factory([value for _, value in pairs]))


def replace(obj: Any, /, **changes: Any) -> Any:
    for name, entry in _find_fields(_check_instance(obj, "replace")).items():
        if not entry.init and name in changes:
            raise ValueError(f"field {name} is declared with init=False, it cannot be specified with replace()")
        if entry.init and name not in changes:
            if not entry._is_stored and entry.default is MISSING:
                raise ValueError(f"InitVar {name!r} must be specified with replace()")
            changes[name] = getattr(obj, name)
    return type(obj)(**changes)
