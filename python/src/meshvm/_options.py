"""Keyword arguments, which the extension module parses with the definitions of the command line.

The classes serve only type checkers and editors. A test compares them with the options of `meshvm --help`.
"""

import json
import os
from collections.abc import Iterable, Mapping, Sequence
from datetime import timedelta
from typing import Any, Literal, TypedDict

from meshvm._result import Status
from meshvm._rows import FilePath

Duration = str | timedelta
"""Text has a unit, as in `"90s"`, `"12h"` or `"30d"`."""
Priority = Literal["high", "normal", "low"]
JobOutcome = Literal[
    "running",
    "paused",
    "completed",
    "failed",
    "cancelled",
    "interrupted",
    "undoing",
    "undone",
    "undo_conflict",
    "deleting",
    "unavailable",
]

FILTER_OPTIONS = {"newer_than", "older_than", "outcome", "partitions", "prefix", "program", "status", "submitter"}
RENAMED_OPTIONS = {"column_types": "column_type"}


class FileOptions(TypedDict, total=False):
    format: str | None
    encoding: str | None
    column_types: Mapping[str, Literal["str", "int", "float", "decimal", "bool", "json"]] | None
    decimal_separator: Literal[".", ","] | None
    null: str | Sequence[str] | None
    columns: Sequence[str] | None
    quote: Literal["double", "none"] | None
    allow_short_rows: bool


class OperationOptions(TypedDict, total=False):
    operation_id: str | None
    detach: bool


class ImportOptions(FileOptions, OperationOptions, total=False):
    partition_column: str | None
    key_column: str | None
    partition_template: str | None
    key_template: str | None
    keep_key_columns: bool
    merge: bool
    writer: str | None
    epoch: int | None


class OutputOptions(TypedDict, total=False):
    output: FilePath | None


class RestoreOptions(OperationOptions, total=False):
    at: str | None
    overwrite: bool


class ExportOptions(OutputOptions, OperationOptions, total=False):
    partitions: str | None
    allow_inconsistent: bool
    format: Literal["parquet", "jsonl"] | None
    schema: FilePath | None


class ResultsOptions(OutputOptions, total=False):
    status: Status | Sequence[Status] | None


class JobFilterOptions(TypedDict, total=False):
    outcome: JobOutcome | Sequence[JobOutcome] | None
    prefix: str | None
    program: str | None
    submitter: str | None
    newer_than: Duration | None
    older_than: Duration | None


class ListOptions(JobFilterOptions, total=False):
    limit: int | None
    before: str | None


class DefinitionOptions(TypedDict, total=False):
    parameters: Any
    parameters_file: FilePath | None
    gas: int | None
    max_hops: int | None
    max_attempts: int | None
    placement: Literal["auto", "move", "fetch"] | None


class CallOptions(DefinitionOptions, total=False):
    start_timeout: float | Duration | None
    priority: Priority | None


class RetryOptions(DefinitionOptions, OutputOptions, total=False):
    repeat_writes: bool
    retry_number: int | None
    rate: int | None


class ProgramOptions(FileOptions, DefinitionOptions, total=False):
    input: Any
    id: str | None
    partitions: str | None
    id_column: str | None
    id_template: str | None
    inputs_from: str | None
    allow_empty: bool
    combine: bool
    retry_failed: str | None
    repeat_writes: bool


class LaunchOptions(ProgramOptions, total=False):
    job_id: str | None
    new_job: bool
    add_programs: bool
    priority: Priority | None
    rate: int | None


class DryRunOptions(ProgramOptions, OutputOptions):
    pass


class RunOptions(LaunchOptions, OutputOptions):
    pass


def format_options(options: Mapping[str, Any]) -> list[str]:
    """Return `--name` for `True`, nothing for `False` or `None`, and else `--name=value` for each value."""
    arguments = []
    for name, value in options.items():
        option = "--" + RENAMED_OPTIONS.get(name, name).replace("_", "-")
        if name == "input" or (name == "parameters" and value is not None):
            arguments.append(f"{option}={json.dumps(value)}")
        elif value is True:
            arguments.append(option)
        elif value is not None and value is not False:
            items = _list_values(value)
            if not items and name in FILTER_OPTIONS:
                raise ValueError(f"{name} is empty; pass at least one value, or None to select all")
            arguments += [f"{option}={format_value(item)}" for item in items]
    return arguments


def format_value(value: object) -> str:
    """Unlike `str`, return the value of a member of `(str, Enum)` or `(int, Enum)`, as an import stores it."""
    if isinstance(value, int) and not isinstance(value, bool):
        return int.__repr__(value)
    return str.__str__(value) if isinstance(value, str) else str(value)


def format_duration(duration: Duration) -> str:
    return duration if isinstance(duration, str) else f"{duration.total_seconds():f}s"


def _list_values(value: object) -> list[object]:
    if isinstance(value, timedelta):
        return [format_duration(value)]
    if isinstance(value, str | os.PathLike):
        return [os.fspath(value)]
    if isinstance(value, Mapping):
        return [f"{format_value(key)}={format_value(item)}" for key, item in value.items()]
    return list(value) if isinstance(value, Iterable) else [value]
