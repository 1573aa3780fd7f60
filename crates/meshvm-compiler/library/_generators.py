"""The methods of generators, `yield from`, and the count of generators that still have cleanup code to run."""

from collections.abc import Generator
from typing import Any

from _native import (
    discard_generator,
    get_attribute,
    get_generator_status,
    get_return_value,
    is_generator,
    refuse,
    register,
    set_generator_message,
)

pending_cleanup_counts: dict[str, int] = {}


def count_pending_cleanup(location: str, change: int) -> None:
    pending_cleanup_counts[location] = pending_cleanup_counts.get(location, 0) + change


def check_pending_cleanup(result: Any) -> Any:
    for location, count in pending_cleanup_counts.items():
        if count:
            refuse(f"a generator was left inside the `try` or `with` of {location}; exhaust it, or call its close()")
    return result


def read_status(generator: Generator[Any, Any, Any]) -> int | None:
    """Return 0 before the first item, a positive int at a `yield`, and `None` at the end."""
    status = get_generator_status(generator)
    if status is True:
        raise ValueError("generator already executing")
    return None if status is False else status


def resume(generator: Generator[Any, Any, Any], value: Any, error: BaseException | None) -> tuple[bool, Any]:
    """Send `value` or throw `error`. Return `(False, item)` or `(True, return value)`."""
    status = read_status(generator)
    if status:
        set_generator_message(generator, (value,) if error is None else error)
    elif error is not None:
        discard_generator(generator)
        raise error
    elif status is None:
        return True, None
    elif value is not None:
        raise TypeError("can't send non-None value to a just-started generator")
    for item in generator:
        return False, item
    return True, get_return_value(generator)


def take_item(step: tuple[bool, Any]) -> Any:
    is_done, value = step
    if is_done:
        raise StopIteration if value is None else StopIteration(value)
    return value


@register("generator.send")
def send(generator: Generator[Any, Any, Any], value: Any, /) -> Any:
    return take_item(resume(generator, value, None))


@register("generator.throw")
def throw(generator: Generator[Any, Any, Any], error: Any, value: Any = None, traceback: Any = None, /) -> Any:
    if isinstance(error, type) and issubclass(error, BaseException):
        arguments = () if value is None else value if isinstance(value, tuple) else (value,)
        error = value if isinstance(value, error) else error(*arguments)
    elif not isinstance(error, BaseException):
        raise TypeError(
            f"exceptions must be classes or instances deriving from BaseException, not {type(error).__name__}"
        )
    elif value is not None:
        raise TypeError("instance exception may not have a separate value")
    return take_item(resume(generator, None, error))


@register("generator.close")
def close(generator: Generator[Any, Any, Any], /) -> None:
    try:
        is_done, _ = resume(generator, None, GeneratorExit())
    except GeneratorExit:
        return
    if not is_done:
        raise RuntimeError("generator ignored GeneratorExit")


def resume_delegate(iterator: Any, value: Any, error: BaseException | None) -> tuple[bool, Any]:
    """Like `resume`, for any iterator of `yield from`."""
    if isinstance(error, GeneratorExit):
        if is_generator(iterator):
            close(iterator)
        elif (method := get_attribute(iterator, "close", None)) is not None:
            method()
        raise error
    if is_generator(iterator):
        return resume(iterator, value, error)
    if error is not None and get_attribute(iterator, "throw", None) is None:
        raise error
    try:
        if error is not None:
            return False, iterator.throw(error)
        return False, next(iterator) if value is None else iterator.send(value)
    except StopIteration as stop:
        return True, stop.value
