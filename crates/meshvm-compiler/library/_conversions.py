"""The builtins that call one special method of their argument, and the checks of what it returns."""

from collections.abc import Callable, Iterator
from math import ceil, floor, trunc
from typing import Any

from _containers import repr_stack
from _native import MISSING, find_special, is_native_iterator, is_object, register, store_attribute, unwrap
from _prelude import fallback_iter


def check_result(result: Any, expected: type, method_name: str) -> Any:
    if not isinstance(result, expected):
        description = "string" if expected is str else expected.__name__
        raise TypeError(f"{method_name} returned non-{description} (type {type(result).__name__})")
    return unwrap(result)


def require_builtin(value: Any, message: str) -> Any:
    """Return the builtin value that `value` is or wraps. `message` has a field for the name of its type."""
    if is_object(unwrap(value)):
        raise TypeError(message.format(type(value).__name__))
    return unwrap(value)


@register("hook:Truth")
def test_truth(value: Any) -> bool:
    if (method := find_special(value, "__bool__")) is None:
        return bool(unwrap(value)) if isinstance(value, (int, float)) else measure_length(value) > 0
    if not isinstance(result := method(value), bool):
        raise TypeError(f"__bool__ should return bool, returned {type(result).__name__}")
    return result


@register("hook:Length", "overload:len")
def measure_length(value: Any, /) -> int:
    if (method := find_special(value, "__len__")) is None:
        return len(require_builtin(value, "object of type '{}' has no len()"))
    if (length := convert_to_index(method(value))) < 0:
        raise ValueError("__len__() should return >= 0")
    return length


@register("hook:Hash")
def compute_hash(value: Any) -> int:
    if not isinstance(result := find_special(value, "__hash__")(value), int):
        raise TypeError("__hash__ method should return an integer")
    return int(result) if 0 <= result < 1 << 62 else hash(unwrap(result))


@register("hook:Index")
def convert_to_index(value: Any) -> int:
    if isinstance(value, int):
        return +unwrap(value)
    if (method := find_special(value, "__index__")) is None:
        raise TypeError(f"'{type(value).__name__}' object cannot be interpreted as an integer")
    return +check_result(method(value), int, "__index__")


@register("overload:int")
def convert_to_int(value: Any, /, base: Any = MISSING) -> int:
    if base is not MISSING:
        return int(require_builtin(value, "int() can't convert non-string with explicit base"), convert_to_index(base))
    for name in ("__int__",) if isinstance(value, (int, float)) else ("__int__", "__index__", "__trunc__"):
        if (method := find_special(value, name)) is not None:
            return +check_result(method(value), int, name)
    return int(
        require_builtin(value, "int() argument must be a string, a bytes-like object or a real number, not '{}'")
    )


@register("hook:Float", "overload:float")
def convert_to_float(value: Any, /) -> float:
    if (method := find_special(value, "__float__")) is not None:
        return check_result(method(value), float, f"{type(value).__name__}.__float__")
    if find_special(value, "__index__") is not None and not isinstance(value, float):
        return float(convert_to_index(value))
    return float(require_builtin(value, "float() argument must be a string or a real number, not '{}'"))


@register("overload:bytes")
def convert_to_bytes(source: Any, *arguments: Any, **keywords: Any) -> bytes:
    if (method := find_special(source, "__bytes__")) is not None:
        return check_result(method(source), bytes, "__bytes__")
    if isinstance(source, str) or arguments or keywords:
        text = require_builtin(source, "encoding without a string argument")
        return bytes(text, *[str(part) for part in arguments], **{name: str(part) for name, part in keywords.items()})
    if isinstance(source, int) or find_special(source, "__index__"):
        return bytes(convert_to_index(source))
    return bytes([convert_to_index(item) for item in source])


@register("hook:Text")
def convert_to_text(value: Any, method: Callable[[Any], Any], containers: tuple[Any, ...] = ()) -> str | int:
    """Return the text of `value`, or the index of the first of its `containers` whose `repr` is already being computed."""
    for index in range(len(containers) if repr_stack else 0):
        if any(other is containers[index] for other in repr_stack):
            return index
    depth = len(repr_stack)
    repr_stack.extend(containers)
    try:
        text = method(value)
    finally:
        del repr_stack[depth:]
    return check_result(text, str, "__str__" if method is find_special(value, "__str__") else "__repr__")


@register("hook:Format")
def apply_format(value: Any, specification: str) -> str:
    if not isinstance(result := find_special(value, "__format__")(value, specification), str):
        raise TypeError(f"__format__ must return a str, not {type(result).__name__}")
    return unwrap(result)


def record_message(error: BaseException) -> None:
    """Store `str(error)` for the result of a program that `error` ends, when no bytecode can run any more."""
    try:
        store_attribute(error, "<message>", str(error))
    except Exception:
        store_attribute(error, "<message>", "<exception str() failed>")


@register("overload:abs")
def compute_absolute_value(value: Any, /) -> Any:
    method = find_special(value, "__abs__")
    return abs(require_builtin(value, "bad operand type for abs(): '{}'")) if method is None else method(value)


@register("overload:round")
def round_number(number: Any, ndigits: Any = None) -> Any:
    if (method := find_special(number, "__round__")) is not None:
        return method(number) if ndigits is None else method(number, ndigits)
    number = require_builtin(number, "type {} doesn't define __round__ method")
    return round(number, None if ndigits is None else convert_to_index(ndigits))


def round_to_int(value: Any, method_name: str, function: Callable[[Any], int]) -> Any:
    if (method := find_special(value, method_name)) is not None:
        return method(value)
    if isinstance(value, (int, float)):
        return function(unwrap(value))
    if function is not trunc and (find_special(value, "__float__") or find_special(value, "__index__")):
        value = convert_to_float(value)
    return function(require_builtin(value, "must be real number, not {}"))


@register("overload:math.floor")
def round_down(value: Any, /) -> Any:
    return round_to_int(value, "__floor__", floor)


@register("overload:math.ceil")
def round_up(value: Any, /) -> Any:
    return round_to_int(value, "__ceil__", ceil)


@register("overload:math.trunc")
def round_toward_zero(value: Any, /) -> Any:
    return round_to_int(value, "__trunc__", trunc)


@register("overload:divmod")
def divide_with_remainder(left: Any, right: Any, /) -> Any:
    for name, receiver, other in ("__divmod__", left, right), ("__rdivmod__", right, left):
        if (method := find_special(receiver, name)) and (result := method(receiver, other)) is not NotImplemented:
            return result
    message = f"unsupported operand type(s) for divmod(): '{type(left).__name__}' and '{type(right).__name__}'"
    return divmod(require_builtin(left, message), require_builtin(right, message))


@register("overload:pow")
def raise_to_power(base: Any, exp: Any, mod: Any = None) -> Any:
    if mod is None:
        return base**exp
    if (method := find_special(base, "__pow__")) and (result := method(base, exp, mod)) is not NotImplemented:
        return result
    return pow(*[require_builtin(operand, "unsupported operand type for pow(): '{}'") for operand in (base, exp, mod)])


@register("overload:iter")
def create_iterator(iterable: Any, sentinel: Any = MISSING, /) -> Any:
    if sentinel is not MISSING:
        return fallback_iter(iterable, sentinel)
    if (method := find_special(iterable, "__iter__")) is not None:
        iterator = method(iterable)
        if not is_native_iterator(iterator) and find_special(iterator, "__next__") is None:
            raise TypeError(f"iter() returned non-iterator of type '{type(iterator).__name__}'")
        return iterator
    if unwrap(iterable) is iterable and find_special(iterable, "__getitem__") is not None:
        return generate_by_index(iterable, range(1 << 61))
    return iter(require_builtin(iterable, "'{}' object is not iterable"))


@register("hook:Iterate")
def create_native_iterator(iterable: Any) -> Iterator[Any]:
    iterator = create_iterator(iterable)
    return generate_by_next(iterator) if is_object(iterator) else iterator


def generate_by_index(sequence: Any, indexes: range) -> Iterator[Any]:
    for index in indexes:
        try:
            item = sequence[index]
        except (IndexError, StopIteration):
            return
        yield item


def generate_by_next(iterator: Any) -> Iterator[Any]:
    advance = find_special(iterator, "__next__")
    while True:
        try:
            item = advance(iterator)
        except StopIteration:
            return
        yield item


@register("overload:next")
def advance_iterator(iterator: Any, default: Any = MISSING, /) -> Any:
    if (method := find_special(iterator, "__next__")) is None:
        raise TypeError(f"'{type(iterator).__name__}' object is not an iterator")
    try:
        return method(iterator)
    except StopIteration:
        if default is MISSING:
            raise
        return default


@register("overload:reversed")
def create_reversed_iterator(sequence: Any, /) -> Any:
    if (method := find_special(sequence, "__reversed__")) is not None:
        return method(sequence)
    if find_special(sequence, "__getitem__") is not None and not isinstance(sequence, (list, dict)):
        return generate_by_index(sequence, range(len(sequence) - 1, -1, -1))
    return reversed(require_builtin(sequence, "'{}' object is not reversible"))
