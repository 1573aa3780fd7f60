"""The files that functions import, for `meshvm.testing`. It follows the VM's `machine/children/imports.rs`."""

import io
import sys
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, redirect_stdout
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import CodeType, FunctionType, ModuleType
from typing import Any

from meshvm._program import Execution, ImportedFile, current_execution

MAIN_MODULE_NAME = "<run_path>"
Globals = dict[tuple[str, str], list[object]]
"""Maps a module and a name to the content of that global."""
Definitions = list[tuple[str, set[str]]]
"""The name of each file or function, and the names that its code uses."""


def _list_modules() -> dict[str, ModuleType]:
    """Return the files of the program that have been imported."""
    return {
        name: module
        for name, module in list(sys.modules.items())
        if name == MAIN_MODULE_NAME or isinstance(getattr(module, "__spec__", None), _ObservedSpec)
    }


def _flatten_value(root: object, module_names: set[str]) -> list[object]:
    """Return the content of all that `root` reaches, in a form that is equal for equal runs of a top level."""
    content: list[object] = []
    numbers: dict[int, int] = {}
    pending = [root]
    visited: list[object] = []
    while pending:
        value = pending.pop()
        fields: list[Any] = []
        if isinstance(value, dict):
            fields = [part for entry in dict.items(value) for part in entry]
        elif isinstance(value, (list, tuple, deque)):
            fields = list(value)
        elif isinstance(value, (set, frozenset)):
            fields = sorted(repr(_flatten_value(item, module_names)) for item in value)
        elif isinstance(value, (type, FunctionType, ModuleType)):
            fields = [value.__name__]
        elif type(value).__module__ not in module_names and " at 0x" not in (text := repr(value)):
            content.append(text)
            continue
        content.append((type(value).__name__, numbers.setdefault(id(value), len(visited))))
        if numbers[id(value)] < len(visited):
            continue
        visited.append(value)
        if not isinstance(value, ModuleType) and getattr(value, "__module__", None) in module_names:
            attributes = getattr(value, "__dict__", {}).items()
            fields += [part for entry in attributes if not entry[0].startswith("__") for part in entry]
        content.append(len(fields))
        pending += fields
    return content


def _read_globals(current_name: str) -> Globals:
    """Return the globals of all files. A name that a file has imported from another counts only for that other one."""
    modules, owners = _list_modules(), set()
    content: Globals = {}
    # A module enters `sys.modules` again when its import ends, so it follows those that it has imported.
    for module_name in sorted(modules, key=lambda name: name in (current_name, MAIN_MODULE_NAME)):
        for name, value in vars(modules[module_name]).items():
            is_alias = isinstance(value, (dict, list, set)) and (name, id(value)) in owners
            if not name.startswith("__") and not isinstance(value, ModuleType) and not is_alias:
                owners.add((name, id(value)))
                content[module_name, name] = _flatten_value(value, set(modules))
    return content


def _select_own_globals(content: Globals, module_name: str) -> Globals:
    return {key: value for key, value in content.items() if key[0] == module_name}


def _list_names(code: CodeType) -> set[str]:
    nested = [_list_names(constant) for constant in code.co_consts if isinstance(constant, CodeType)]
    return {part for name in code.co_names for part in name.split(".")}.union(*nested)


@contextmanager
def _record_import(execution: Execution, name: str, code: CodeType | None) -> Iterator[None]:
    file = execution.imports[name] = ImportedFile(names=_list_names(code) if code else set())
    is_outermost, hop_count = execution.import_depth == 1, execution.hop_count
    initial, earlier_names, has_raised = _read_globals(name), set(execution.imports), True
    try:
        yield
        has_raised = False
    finally:
        final = _read_globals(name)
        file.own_globals, file.has_hopped = _select_own_globals(final, name), execution.hop_count != hop_count
        if is_outermost:
            for nested_name in execution.imports.keys() - earlier_names:
                initial |= execution.imports[nested_name].own_globals
            changed = [key for key in initial | final if key[0] != name and initial.get(key) != final.get(key)]
            file.changes = {key: final.get(key) for key in changed}
        if has_raised:
            del execution.imports[name]
            if file.changes:
                execution.unrepeatable_effect = (
                    f"the top level of {name} has changed another file and raised an exception"
                )


@contextmanager
def _repeat_import(execution: Execution, name: str) -> Iterator[None]:
    file, hop_count, problem = execution.imports[name], execution.hop_count, None
    try:
        with redirect_stdout(io.StringIO()):
            yield
    except Exception:
        problem = "has raised an exception"
    else:
        final = _read_globals(name)
        if execution.hop_count != hop_count and execution.load_function is not None:
            problem = "has hopped during the function"
        elif any(final.get(key, value) != value for key, value in file.own_globals.items()):
            problem = "has computed other globals"
        elif any(final.get(key) != value for key, value in file.changes.items()):
            problem = "has left other values in the globals of another file"
    if problem is not None:
        execution.refuse(
            f"the top level of {name} {problem} in this child of map_parallel(), unlike when a function of the parent "
            "imported it; import that file at the top level of the main file, "
            "and pass in each item what functions set or read"
        )


class _ObservedSpec(ModuleSpec):
    """Marks a file of the program."""


class _ObservingLoader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        execution = current_execution.get(None)
        if execution is None or not execution.has_called_entry:
            return super().exec_module(module)
        is_repetition = self.name in execution.imports
        execution.import_depth += 1
        try:
            with (
                _repeat_import(execution, self.name)
                if is_repetition
                else _record_import(execution, self.name, self.get_code(self.name))
            ):
                super().exec_module(module)
        finally:
            execution.import_depth -= 1


class ImportObserver:
    """Finds the modules within `packages` of `directory`, and observes their top levels."""

    def __init__(self, directory: str, packages: set[str]) -> None:
        self._directory, self._packages = directory, packages

    def find_spec(self, name: str, path: Sequence[str] | None = None, target: object = None, /) -> ModuleSpec | None:
        if name.partition(".")[0] not in self._packages or name in sys.builtin_module_names:
            return None
        spec = PathFinder.find_spec(name, path or [self._directory])
        if (
            spec is None
            or not isinstance(spec.loader, SourceFileLoader)
            or not spec.loader.path.startswith(self._directory)
        ):
            return None
        spec.loader, spec.__class__ = _ObservingLoader(name, spec.loader.path), _ObservedSpec
        return spec


def _expand_names(names: set[str], definitions: Definitions) -> set[str]:
    """Return `names` with all that their definitions use, transitively."""
    while added := {name for key, used_names in definitions if key in names for name in used_names} - names:
        names = names | added
    return names


def select_imports(imports: dict[str, ImportedFile], function: object, module_name: str) -> list[str]:
    """Return those of `imports` that a child runs before `function`, which `module_name` defines."""
    required = {name for name, file in imports.items() if file.changes or f"{module_name}.".startswith(f"{name}.")}
    # The compiler resolves names. Here a name stands for each file and function that has it.
    functions: Definitions = []
    files = [(name.rpartition(".")[2], file.names) for name, file in imports.items()]
    names = {name.rpartition(".")[2] for name in required}
    for module in _list_modules().values():
        for name, value in vars(module).items():
            if isinstance(value, FunctionType):
                functions.append((name, _list_names(value.__code__)))
                names |= {name} if value is function else set()
    referenced_names = _expand_names(names, files + functions)
    replayed: list[str] = []
    later_changes: set[str] = set()
    for name, file in reversed(imports.items()):
        must_precede = file.has_hopped or _expand_names(file.names, functions) & later_changes
        if name in required or (name.rpartition(".")[2] in referenced_names and must_precede):
            replayed.insert(0, name)
        later_changes |= {global_name for _, global_name in file.changes}
    return replayed
