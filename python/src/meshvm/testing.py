"""Run programs under CPython against an in-memory store, for unit tests.

Gas is not metered, and CPython accepts more than a cluster does: `Client.check` finds unsupported constructs.
"""

import importlib
import io
import itertools
import json
import os
import runpy
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, nullcontext, redirect_stdout
from dataclasses import replace
from functools import partial
from pathlib import Path
from types import ModuleType
from typing import Any

from meshvm._children import find_definition
from meshvm._document import measure_document
from meshvm._program import (
    ATOMIC_ATTRIBUTE,
    RESULT_BYTES_MAX,
    ConflictError,
    Execution,
    HopsExhausted,
    UnsupportedError,
    current_execution,
    encode_value,
)
from meshvm._result import CombinedResult, Result, Status

__all__ = ["Store"]

Program = Callable[[Any], Any] | str | os.PathLike[str]
DEFAULT_MAX_HOPS = 10_000
BUILTINS = {"ConflictError": ConflictError}
"""What the VM defines without an import, and CPython does not."""
NO_DATA_ACCESS_MESSAGE = "combine() has no data access, so it cannot call hop() or map_parallel()"
MAIN_MODULE_NAME = "<run_path>"
PRELOADED_MODULES = "__future__ __main__ abc collections datetime decimal hashlib itertools json math meshvm re typing"
"""The modules that no file of a program hides."""


class Store:
    """Records in memory. `records` maps each partition to its keys and values."""

    def __init__(self, records: Mapping[str, Mapping[str, Any]] | None = None) -> None:
        self._partitions = {
            partition: {key: encode_value(value) for key, value in values.items()}
            for partition, values in (records or {}).items()
        }

    def get(self, partition: str, key: str) -> Any:
        """Return a copy of a record, or `None` if there is none."""
        return json.loads(self._partitions.get(partition, {}).get(key, "null"))

    def to_dict(self) -> dict[str, dict[str, Any]]:
        """Return a copy of all records, in the form that the constructor takes."""
        return {
            partition: {key: json.loads(records[key]) for key in sorted(records)}
            for partition, records in self._partitions.items()
            if records
        }

    def run(
        self, program: Program, request: Any = None, *, parameters: Any = None, max_hops: int = DEFAULT_MAX_HOPS
    ) -> Result:
        """Run one program to its end. If it ends early, its writes remain unless it is `@atomic`.

        `program` is the path of a program file or its `main` function. Only a path gives each run, and each child of
        `map_parallel`, fresh globals. Children run one after another.
        """
        return self._call_entry(program, "main", [request], parameters, max_hops)

    def run_combined(
        self,
        program: str | os.PathLike[str],
        requests: Iterable[Any],
        *,
        parameters: Any = None,
        max_hops: int = DEFAULT_MAX_HOPS,
    ) -> list[Result]:
        """Run one program per request, and fold their values in that order with the file's `combine`.

        Like `meshvm run --combine`, return the results of the unsuccessful programs or, without any, one
        `CombinedResult`. If `combine` fails, the values that are left precede that. An id is the index of its request.
        """
        results = [
            replace(self.run(program, request, parameters=parameters, max_hops=max_hops), id=str(index))
            for index, request in enumerate(requests)
        ]
        if unsuccessful := [result for result in results if result.status != "completed"]:
            return unsuccessful
        value = results[0].value if results else None
        for index, result in enumerate(results[1:], 1):
            fold = Store()._call_entry(program, "combine", [value, result.value], parameters, max_hops=0)
            if fold.error is not None:
                error = {"program_id": result.id, **fold.error}
                if fold.status == "hops_exhausted":
                    error |= {"type": "RuntimeError", "message": NO_DATA_ACCESS_MESSAGE, "limit": None}
                partial_result = replace(results[0], value=value, program_count=index)
                return [partial_result, *results[index:], CombinedResult.create(None, error, 0)]
            value = fold.value
        return [CombinedResult.create(value, None, len(results))]

    def _call_entry(self, program: Program, name: str, arguments: list[Any], parameters: Any, max_hops: int) -> Result:
        execution = Execution(self._partitions, max_hops, encode_value(parameters))
        arguments = [json.loads(encode_value(argument)) for argument in arguments]
        output = io.StringIO()
        value = None
        backup = None
        failure: BaseException | None = None
        program_path = None if callable(program) else Path(program).resolve(strict=True)
        token = current_execution.set(execution)
        try:
            with redirect_stdout(output), _isolate_modules(program_path) as namespace:
                if not callable(program):
                    namespace.update(runpy.run_path(os.fspath(program), BUILTINS, MAIN_MODULE_NAME))
                main = program if callable(program) else namespace[name]
                execution.load_function = nullcontext if callable(program) else partial(_reload_function, program)
                execution.has_called_entry = True
                execution.is_atomic = hasattr(main, ATOMIC_ATTRIBUTE)
                if execution.is_atomic:
                    backup = {partition: dict(records) for partition, records in self._partitions.items()}
                result_text = encode_value(main(*arguments))
                measure_document(result_text, RESULT_BYTES_MAX)
                value = json.loads(result_text)
        except (Exception, SystemExit, GeneratorExit, HopsExhausted, UnsupportedError) as exception:
            # A cluster refuses an invalid file before launch, so that is not a result.
            if isinstance(exception, SyntaxError) and exception.filename:
                raise
            failure = exception
        finally:
            current_execution.reset(token)

        failure = failure if execution.fatal_error is None else execution.fatal_error
        status: Status = "hops_exhausted" if execution.exhaustion else "completed" if failure is None else "failed"
        failure = execution.exhaustion or failure
        if failure is not None and backup is not None:
            self._partitions = backup
        return Result(
            id="test",
            status=status,
            aborted=failure is not None and backup is not None,
            value=value if failure is None else None,
            error=None if failure is None else _describe_failure(failure, execution, program_path),
            gas_used=0,
            hop_count=execution.hop_count,
            write_count=execution.write_count,
            output=output.getvalue(),
            attempt_count=None if backup is None else 1,
            total_gas_used=None if backup is None else 0,
        )


@contextmanager
def _reload_function(program: str | os.PathLike[str], function: Callable[[Any], Any]) -> Iterator[Callable[[Any], Any]]:
    """Replay the top levels for a child, and yield the new definition of `function`."""
    definition = find_definition(function)
    assert definition is not None
    parent_module, child = sys.modules[MAIN_MODULE_NAME], current_execution.get()
    expected_reads, child.top_level_reads = child.top_level_reads, []
    try:
        with _isolate_modules(Path(program).resolve()) as namespace:
            with redirect_stdout(io.StringIO()):
                namespace.update(runpy.run_path(os.fspath(program), BUILTINS, MAIN_MODULE_NAME))
                child.has_called_entry = True
                module = importlib.import_module(definition[0])
            if child.top_level_reads != expected_reads:
                child.refuse(
                    "a record that a top level reads has changed since the parent read it; "
                    "read the record in main, and pass its value in each item"
                )
            child.partition = None
            yield getattr(module, definition[1])
    finally:
        sys.modules[MAIN_MODULE_NAME] = parent_module


@contextmanager
def _isolate_modules(program_path: Path | None) -> Iterator[dict[str, Any]]:
    """Let a program import the modules in its directory, each with fresh globals as on a cluster.

    Yields the namespace of the module that stands for the main file in `sys.modules`.
    """
    if program_path is None:
        yield {}
        return
    directory = program_path.parent
    packages = {path.stem for path in directory.iterdir()} - set(PRELOADED_MODULES.split())
    module_names = {path.stem for path in directory.glob("*.py")}
    module_names |= {path.parent.name for path in directory.glob("*/*.py")}

    def remove_own_modules() -> dict[str, Any]:
        def is_own(name: str) -> bool:
            module = sys.modules[name]
            locations = [getattr(module, "__file__", None) or "", *getattr(module, "__path__", ())]
            is_hidden = name.partition(".")[0] in module_names
            return is_hidden or any(Path(location).is_relative_to(directory) for location in locations)

        names = [name for name in list(sys.modules) if name.partition(".")[0] in packages and is_own(name)]
        return {name: sys.modules.pop(name) for name in names}

    callers_modules = remove_own_modules()
    sys.path.insert(0, str(directory))
    main_module = sys.modules[MAIN_MODULE_NAME] = ModuleType(MAIN_MODULE_NAME)
    try:
        yield vars(main_module)
    finally:
        remove_own_modules()
        sys.modules.pop(MAIN_MODULE_NAME, None)
        sys.path.remove(str(directory))
        sys.modules.update(callers_modules)


def _describe_frame(frame: traceback.FrameSummary, program_path: Path | None) -> dict[str, Any]:
    description, path = {"function": frame.name, "line": frame.lineno}, Path(frame.filename).resolve()
    if program_path is not None and path != program_path and path.is_relative_to(program_path.parent):
        description["file"] = path.relative_to(program_path.parent).as_posix()
    return description


def _describe_failure(failure: BaseException, execution: Execution, program_path: Path | None) -> dict[str, Any]:
    def is_program_frame(frame: traceback.FrameSummary) -> bool:
        return os.path.dirname(frame.filename) != os.path.dirname(__file__)

    # The first frame is Store._call_entry, and the frames below a data function are not the program's either.
    frames = itertools.takewhile(is_program_frame, traceback.extract_tb(failure.__traceback__)[1:])
    return {
        "type": type(failure).__name__,
        "message": str(failure),
        "traceback": [
            _describe_frame(frame, program_path) for frame in frames if not frame.filename.startswith("<frozen")
        ],
        "limit": execution.exhaustion.limit if execution.exhaustion else None,
        "partition": execution.partition,
        "hop": execution.hop_count,
    }
