"""`meshvm.map_parallel`, and the entry point of a program that uses it."""

from collections.abc import Callable, Iterable
from typing import Any

from _native import fork, get_child_entry, get_child_initializer


def map_parallel(function: Callable[[Any], Any], items: Iterable[Any], return_exceptions: bool = False) -> list[Any]:
    results: list[Any] = fork(function, list(items), bool(return_exceptions))
    return results


def call_entry(main: Callable[[Any], Any], request: Any) -> Any:
    """Call `main` or, in a child, the function that its parent has passed. The VM knows this function by name."""
    initializer = get_child_initializer()
    if initializer is not None:
        initializer()
    return get_child_entry(main)(request)
