"""`map_parallel`, for the in-memory store of `meshvm.testing`. On a cluster the VM implements it."""

import json
import sys
from collections.abc import Callable, Iterable
from typing import Any, Literal, TypeVar, overload

from meshvm._document import measure_document
from meshvm._program import (
    RESULT_BYTES_MAX,
    Execution,
    HopsExhausted,
    UnsupportedError,
    current_execution,
    encode_value,
    get_execution,
    is_at_top_level,
)

CHILD_COUNT_MAX = 100_000
CHILD_DEPTH_MAX = 4
CHILD_DOCUMENTS_BYTES_MAX = 16 << 20

Item = TypeVar("Item")
Value = TypeVar("Value")


class ChildError(Exception):
    """The child for the item at `index` has raised an exception of the class named `type`."""

    def __init__(self, index: int, type: str, message: str) -> None:
        super().__init__(index, type, message)
        self.index, self.type, self.message = index, type, message

    def __str__(self) -> str:
        return f"child {self.index} raised {self.type}: {self.message}"


def find_definition(function: Callable[[Any], Any]) -> tuple[str, str] | None:
    """Return the module and the name of `function`, if a `def` at the top level of a file has created it."""
    module_name, name = getattr(function, "__module__", None), getattr(function, "__qualname__", "<")
    if module_name is None or module_name == "builtins" or isinstance(function, type):
        return None
    if name.isidentifier() and module_name not in sys.modules:
        return module_name, name
    # A decorator may have replaced it with a wrapper of another name and module, or have given its name to a wrapper.
    for candidate in [module_name, *reversed(list(sys.modules))] if "<lambda>" not in name else []:
        for global_name, value in getattr(sys.modules.get(candidate), "__dict__", {}).items():
            if value is function:
                return candidate, global_name
    return None


def _encode_items(items: list[Any]) -> list[str]:
    if len(items) > CHILD_COUNT_MAX:
        raise ValueError(
            f"map_parallel() got {len(items)} items, and the limit is {CHILD_COUNT_MAX}; "
            "give each child a list of items, or make several calls"
        )
    texts, byte_count = [], 0
    for index, item in enumerate(items):
        try:
            texts.append(encode_value(item))
            byte_count += measure_document(texts[-1], RESULT_BYTES_MAX)
        except (TypeError, ValueError, OverflowError) as error:
            raise type(error)(f"invalid item {index} of map_parallel(): {error}") from None
        if byte_count > CHILD_DOCUMENTS_BYTES_MAX:
            raise ValueError(
                f"the items of map_parallel() exceed the limit of {CHILD_DOCUMENTS_BYTES_MAX} bytes in total; "
                "pass keys instead of records, or make several calls"
            )
    return texts


def _check_call(parent: Execution, function: Callable[[Any], Any]) -> None:
    if parent.is_atomic:
        raise RuntimeError("map_parallel() cannot be used in an @atomic program; use a loop, or remove @atomic")
    if parent.load_function is None or is_at_top_level():
        raise RuntimeError(
            "map_parallel() cannot be called at the top level, which each child runs again; call it from main"
        )
    if parent.unrepeatable_effect is not None:
        parent.refuse(
            f"map_parallel() cannot be called after {parent.unrepeatable_effect}, because each child runs that "
            "top level again; move that into main"
        )
    if find_definition(function) is None:
        raise TypeError(
            f"map_parallel() needs a top-level function, not {getattr(function, '__qualname__', function)!r}; "
            "define it with def at the top level of a file, and pass the values that it needs in each item"
        )
    if parent.depth >= CHILD_DEPTH_MAX:
        raise RecursionError(
            f"map_parallel() is nested more than {CHILD_DEPTH_MAX} levels deep; use a loop in this child"
        )


def _run_child(
    parent: Execution, function: Callable[[Any], Any], index: int, item_text: str
) -> tuple[Execution, Any, int]:
    """Return the ended child, its value or its `ChildError`, and the size of that."""
    hop_budget = parent.max_hops - parent.hop_count
    child = Execution(parent.partitions, hop_budget, parent.parameter_text, depth=parent.depth + 1)
    child.top_level_reads = parent.top_level_reads.copy()
    token = current_execution.set(child)
    try:
        assert parent.load_function is not None
        with parent.load_function(function) as child_function:
            child.load_function, child.has_called_entry = parent.load_function, True
            text = encode_value(child_function(json.loads(item_text)))
        return child, json.loads(text), measure_document(text, RESULT_BYTES_MAX)
    except (Exception, SystemExit, GeneratorExit, HopsExhausted, UnsupportedError) as exception:
        if child.load_function is None:
            # A loop would not have run the top levels again.
            child.fatal_error = exception
        error = ChildError(index, type(exception).__name__, str(exception))
        return child, error, len((error.type + error.message).encode())
    finally:
        current_execution.reset(token)


@overload
def map_parallel(
    function: Callable[[Item], Value], items: Iterable[Item], return_exceptions: Literal[False] = False
) -> list[Value]: ...
@overload
def map_parallel(
    function: Callable[[Item], Value], items: Iterable[Item], return_exceptions: bool
) -> list[Value | ChildError]: ...
def map_parallel(function: Callable[[Any], Any], items: Iterable[Any], return_exceptions: bool = False) -> list[Any]:
    """Run `function(item)` as one child program per item, and return their values in the order of `items`.

    `function` is a top-level function, and the items and values are JSON values. A child starts like `main`, with no
    partition. The call ends the stop, costs one hop, and resumes at the same partition. Once all children have ended,
    it raises `ChildError` for the first that has failed; with `return_exceptions`, those errors are in the list.
    """
    parent = get_execution()
    items = list(items)
    _check_call(parent, function)
    item_texts = _encode_items(items)
    parent.end_stop()
    endings = [_run_child(parent, function, index, text) for index, text in enumerate(item_texts)]
    parent.hop_count += max((child.hop_count for child, _, _ in endings), default=0)
    parent.write_count += sum(child.write_count for child, _, _ in endings)
    for index, (child, _, _) in enumerate(endings):
        if child.exhaustion:
            message = f"child {index} of {len(endings)}: {child.exhaustion}"
            parent.exhaustion = HopsExhausted(message, child.exhaustion.limit)
            raise parent.exhaustion
        if child.fatal_error is not None:
            parent.refuse(f"child {index} of {len(endings)}: {child.fatal_error}")
    results = [result for _, result, _ in endings]
    for result in results:
        if isinstance(result, ChildError) and not return_exceptions:
            raise result
    if sum(byte_count for _, _, byte_count in endings) > CHILD_DOCUMENTS_BYTES_MAX:
        raise ValueError(
            f"the results of map_parallel() exceed the limit of {CHILD_DOCUMENTS_BYTES_MAX} bytes in total; "
            "the children have run, so let them return less and store the rest in records"
        )
    return results
