"""The creation of classes and instances, and `with`. Members named `<...>` are hidden from programs."""

from collections.abc import Callable
from typing import Any

from _native import (
    SLOT,
    bind_method,
    drain,
    find_own_member,
    find_special,
    get_builtin_base,
    new_class,
    refuse,
    register,
    repeat_instruction,
    store_attribute,
)

SUBCLASSABLE_NAMES = ("object", "type", "dict", "list", "set", "frozenset", "tuple", "str", "int", "float")


@register("hook:Reply", "revision:2", "revision:3")
def reply(replies: list[Any], calls: tuple[Any, ...], generator: Any) -> None:
    for function, arguments in calls:
        replies.append(arguments[0])
        replies.append(function(*arguments))
    if generator is not None:
        drain(generator)
    repeat_instruction(replies)


def is_function(value: Any) -> bool:
    return type(value) is type(is_function)


def list_annotations(cls: type) -> tuple[tuple[str, str], ...]:
    """Return each variable that the body of `cls` annotates, with the outermost name of its annotation."""
    if find_own_member(cls, "<conditional annotations>", False):
        refuse(f"a field of {cls.__name__} inside another statement is not supported; put it directly in the class")
    return find_own_member(cls, "<annotations>", ())


def linearize_bases(bases: tuple[type, ...]) -> tuple[type, ...]:
    """Return the C3 order of `bases` and their ancestors."""
    if len(bases) == 1:
        return bases[0].__mro__
    chains, order = [list(base.__mro__) for base in bases] + [list(bases)], []
    while chains:
        ready = [chain[0] for chain in chains if not any(chain[0] in other[1:] for other in chains)]
        if not ready:
            names = ", ".join(dict.fromkeys([chain[0].__name__ for chain in chains]))
            raise TypeError(f"Cannot create a consistent method resolution\norder (MRO) for bases {names}")
        order.append(ready[0])
        chains = [rest for chain in chains if (rest := chain[1:] if chain[0] is ready[0] else chain)]
    return tuple(order)


def select_builtin_base(bases: tuple[type, ...]) -> type:
    selected = object
    for base in bases:
        if is_function(base):
            refuse(f"a subclass of {base.__name__} is not supported, because that is a function in meshvm")
        if find_special(base, "__mro_entries__"):
            refuse("__mro_entries__ is not supported; name the base classes themselves")
        if not isinstance(base, type):
            raise TypeError("bases must be types")
        candidate = BaseException if issubclass(base, BaseException) else get_builtin_base(base)
        if candidate is not BaseException and candidate.__name__ not in SUBCLASSABLE_NAMES:
            refuse(f"a subclass of {candidate.__name__} is not supported; keep such a value in an attribute")
        if selected is object:
            selected = candidate
        elif candidate is not object and candidate is not selected:
            raise TypeError("multiple bases have instance lay-out conflict")
    return selected


def collect_slots(name: str, namespace: dict[str, Any], bases: tuple[type, ...]) -> tuple[str, ...] | None:
    """Return the only attributes that an instance can have, or `None` if it has a `__dict__`.

    The slots that the class itself declares become `<own slots>` of `namespace`.
    """
    declared = namespace.get("__slots__", "__dict__")
    slots = []
    for slot in (declared,) if isinstance(declared, str) else declared:
        if slot in namespace:
            raise ValueError(f"{slot!r} in __slots__ conflicts with class variable")
        slots.append(f"_{name.lstrip('_')}{slot}" if slot.startswith("__") and not slot.endswith("__") else slot)
    if "__slots__" in namespace and (own_slots := [slot for slot in slots if not slot.endswith("__")]):
        namespace["<own slots>"] = tuple(own_slots)
    for base in bases:
        inherited = None if issubclass(base, BaseException) else find_own_member(base, "<slots>", ())
        slots += ("__dict__",) if inherited is None else inherited
    return None if "__dict__" in slots else tuple(slots)


def has_member(classes: tuple[type, ...], name: str) -> bool:
    """Return whether one of `classes` itself defines `name`, other than as a slot."""
    return any(find_own_member(cls, name, SLOT) is not SLOT for cls in classes)


def resolve_slots(cls: type) -> None:
    """Give the slots of `cls` their precedence in its resolution order.

    They become members with separate storage if an instance has a `__dict__`, or if one of them hides an inherited member.
    """
    visible_slots, hidden_slots, attribute_names = [], [], find_own_member(cls, "<slots>", None)
    are_separate = attribute_names is None
    for index, owner in enumerate(ancestors := cls.__mro__):
        for slot in find_own_member(owner, "<own slots>", ()):
            if not has_member(ancestors[:index], slot):
                visible_slots.append(slot)
                are_separate = are_separate or has_member(ancestors[index + 1 :], slot)
            elif slot not in visible_slots:
                hidden_slots.append(slot)
    if attribute_names is not None and hidden_slots:
        store_attribute(cls, "<slots>", tuple(name for name in attribute_names if name not in hidden_slots))
    for slot in visible_slots if are_separate else ():
        store_attribute(cls, slot, SLOT)
        store_attribute(cls, "<separate slots>", True)


def create_class(name: str, bases: tuple[type, ...], options: dict[str, Any], namespace: dict[str, Any]) -> Any:
    bases = bases or (object,)
    if "__class__" in namespace or "__bases__" in namespace:
        refuse("a class cannot define __class__ or __bases__; use a subclass")
    builtin_base = select_builtin_base(bases)
    metaclass = options.pop("metaclass", type)
    if not isinstance(metaclass, type) or not issubclass(metaclass, type):
        refuse("a metaclass other than ABCMeta is not supported; use __init_subclass__ or a class decorator")
    for base in bases:
        if issubclass(type(base), metaclass):
            metaclass = type(base)
        elif not issubclass(metaclass, type(base)):
            raise TypeError("metaclass conflict: the metaclass of a derived class must derive from those of its bases")
    namespace["<slots>"], namespace["<bases>"] = collect_slots(name, namespace, bases), bases
    for key, default in ("__doc__", None), ("__module__", "__main__"), ("<qualname>", name):
        namespace.setdefault(key, default)
    if "__eq__" in namespace:
        namespace.setdefault("__hash__", None)
    for key in "__init_subclass__", "__class_getitem__":
        if is_function(namespace.get(key)):
            namespace[key] = classmethod(namespace[key])
    members = [part for member in namespace.items() for part in member]
    cls = new_class(metaclass, name, linearize_bases(bases), members, builtin_base)
    if bases != (object,) or (namespace["<slots>"] is None and "__slots__" in namespace):
        resolve_slots(cls)
    return cls


def initialize_class(cls: Any, options: dict[str, Any]) -> Any:
    for name, member in cls.__dict__.items():
        if (set_name := find_special(member, "__set_name__")) is not None:
            set_name(member, cls, name)
    if (complete_class := find_special(cls, "_complete_class")) is not None:
        complete_class(cls)
    super(cls, cls).__init_subclass__(**options)
    return cls


@register("hook:Construct")
def construct(cls: Any, /, *arguments: Any, **keywords: Any) -> Any:
    instance = cls.__new__(cls, *arguments, **keywords)
    is_instance = type(instance) is cls or cls in type(instance).__mro__
    if is_instance and (result := instance.__init__(*arguments, **keywords)) is not None:
        raise TypeError(f"__init__() should return None, not '{type(result).__name__}'")
    return instance


@register("hook:Raise")
def raise_class(cls: type[BaseException]) -> None:
    raise cls()


@register("hook:CallResult")
def call_result(function: Any, first_arguments: tuple[Any, ...] | None, /, *arguments: Any, **keywords: Any) -> Any:
    return (function if first_arguments is None else function(*first_arguments))(*arguments, **keywords)


@register("hook:GetWithFallback")
def get_with_fallback(instance: Any, name: str, getter: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
    try:
        return getter(*arguments)
    except AttributeError:
        return find_special(instance, "__getattr__")(instance, name)


def enter_context(manager: Any) -> tuple[Callable[..., Any], Any]:
    """Return the bound `__exit__` and the result of `__enter__`."""
    enter, leave = find_special(manager, "__enter__"), find_special(manager, "__exit__")
    if enter is None or leave is None:
        detail = "" if enter is None else " (missed __exit__ method)"
        raise TypeError(f"'{type(manager).__name__}' object does not support the context manager protocol{detail}")
    return bind_method(leave, manager), enter(manager)


def exit_context(leave: Callable[..., Any], error: BaseException) -> Any:
    # A traceback is not a value, so an object without attributes stands for it.
    return leave(type(error), error, object())
