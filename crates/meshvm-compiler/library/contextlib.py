"""Context managers for `with`."""

from collections.abc import Callable, Iterator
from functools import wraps
from typing import Any

from _generators import resume


class _GeneratorContext:
    def __init__(self, create_generator: Callable[[], Any]) -> None:
        self._create_generator, self._generator = create_generator, create_generator()

    def __enter__(self) -> Any:
        is_done, value = resume(self._generator, None, None)
        if is_done:
            raise RuntimeError("generator didn't yield")
        return value

    def __exit__(self, kind: Any, error: Any, traceback: Any) -> bool:
        if error is None and kind is not None:
            error = kind()
        try:
            is_done, _ = resume(self._generator, None, error)
        except BaseException as raised:
            # A generator converts a `StopIteration` that passes through it.
            if raised is error or (
                isinstance(error, StopIteration) and isinstance(raised, RuntimeError) and raised.__cause__ is error
            ):
                return False
            raise
        if not is_done:
            self._generator.close()
            raise RuntimeError("generator didn't stop" if error is None else "generator didn't stop after throw()")
        return error is not None

    def __call__(self, function: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(function)
        def call_in_context(*arguments: Any, **keywords: Any) -> Any:
            with _GeneratorContext(self._create_generator):
                return function(*arguments, **keywords)

        return call_in_context


def contextmanager(func: Callable[..., Iterator[Any]]) -> Callable[..., Any]:
    @wraps(func)
    def create_context(*arguments: Any, **keywords: Any) -> _GeneratorContext:
        return _GeneratorContext(lambda: func(*arguments, **keywords))

    return create_context


class nullcontext:
    def __init__(self, enter_result: Any = None) -> None:
        self.enter_result = enter_result

    def __enter__(self) -> Any:
        return self.enter_result

    def __exit__(self, *details: Any) -> None:
        return None


class closing:
    def __init__(self, thing: Any) -> None:
        self.thing = thing

    def __enter__(self) -> Any:
        return self.thing

    def __exit__(self, *details: Any) -> None:
        self.thing.close()


class suppress:
    def __init__(self, *exceptions: type[BaseException]) -> None:
        self._classes = exceptions

    def __enter__(self) -> None:
        return None

    def __exit__(self, kind: Any, error: Any, traceback: Any) -> bool:
        return error is not None and isinstance(error, self._classes)
