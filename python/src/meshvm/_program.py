"""The functions that a program imports.

On a cluster the VM implements them. Here they act on the in-memory store of the enclosing `meshvm.testing` run.
"""

import json
import traceback
from collections.abc import Callable, Iterable, Mapping
from contextlib import AbstractContextManager
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, NoReturn, TypeVar

from meshvm._document import measure_document

PARTITION_BYTES_MAX = 512
KEY_BYTES_MAX = 1024
RECORD_BYTES_MAX = 4 << 20
RESULT_BYTES_MAX = 8 << 20
STOP_WRITE_BYTES_MAX = 16 << 20
STOP_PARTITION_NAME_BYTES_MAX = 32 << 20
WRITE_OVERHEAD_BYTES = 32
INT_RANGE = range(-(2**63), 2**63)
ATOMIC_ATTRIBUTE = "_meshvm_atomic"

Main = TypeVar("Main", bound=Callable[..., Any])


class ConflictError(Exception):
    """A write would overwrite a change that the program has not read. Only a cluster raises it."""


class HopsExhausted(BaseException):
    """Unwinds a program that called `hop` more often than its budget allows."""

    def __init__(self, message: str, limit: int) -> None:
        super().__init__(message)
        self.limit = limit


class UnsupportedError(BaseException):
    """Ends a program whose children would not give the result of a loop."""


def is_at_top_level() -> bool:
    """Return whether the current program is running the top level of one of its files."""
    for frame, _ in traceback.walk_stack(None):
        if frame.f_globals.get("__name__") == "meshvm.testing":
            break
        if frame.f_code.co_name == "<module>":
            return True
    return False


@dataclass
class Execution:
    """The state of one program that runs in memory."""

    partitions: dict[str, dict[str, str]]
    """Maps a partition and a key to JSON text."""
    max_hops: int
    parameter_text: str = "null"
    partition: str | None = None
    hop_count: int = 0
    write_count: int = 0
    written_bytes: int = 0
    """In the current stop."""
    written_name_bytes: int = 0
    """The length of `partition`, once for each write of the current stop."""
    exhaustion: HopsExhausted | None = None
    is_atomic: bool = False
    depth: int = 0
    """The number of ancestors."""
    load_function: Callable[[Callable[[Any], Any]], AbstractContextManager[Callable[[Any], Any]]] | None = None
    """Gives a child its function, with fresh globals if the program is a file. `None` while a top level runs."""
    fatal_error: BaseException | None = None
    """An error other than `exhaustion` that no `except` can catch."""
    has_called_entry: bool = False
    """Whether the top level of the main file has ended."""
    top_level_reads: list[tuple[str, str | None]] = field(default_factory=list)
    unrepeatable_effect: str | None = None
    """What a top level has done that a child needs, and cannot repeat."""

    def refuse(self, message: str) -> NoReturn:
        self.fatal_error = UnsupportedError(message)
        raise self.fatal_error

    @cached_property
    def parameters(self) -> Any:
        return json.loads(self.parameter_text)

    def end_stop(self) -> None:
        """Count one hop, unless the budget forbids it."""
        if self.hop_count >= self.max_hops:
            self.exhaustion = HopsExhausted(f"the budget of {self.max_hops} hops is exhausted", self.max_hops)
            raise self.exhaustion
        self.hop_count += 1
        self.written_bytes = self.written_name_bytes = 0

    def get_records(self) -> dict[str, str]:
        if self.partition is None:
            raise RuntimeError("data access before the first hop: call hop(partition) first")
        return self.partitions.setdefault(self.partition, {})

    def count_writes(self, value_sizes: Mapping[str, int]) -> None:
        """Count a write of each key, unless the stop would exceed its limit."""
        if is_at_top_level():
            if self.depth > 0:
                self.refuse(
                    "a top level cannot write a record in a child of map_parallel(); move the write into a function"
                )
            if not self.has_called_entry:
                self.unrepeatable_effect = "a top level has written a record"
        byte_count = sum(len(key.encode()) + size + WRITE_OVERHEAD_BYTES for key, size in value_sizes.items())
        if self.written_bytes + byte_count > STOP_WRITE_BYTES_MAX:
            raise ValueError(f"the writes of one stop exceed the limit of {STOP_WRITE_BYTES_MAX} bytes")
        name_length = len((self.partition or "").encode())
        name_bytes = self.written_name_bytes + len(value_sizes) * name_length
        if name_bytes > STOP_PARTITION_NAME_BYTES_MAX:
            raise ValueError(
                f"the writes of one stop exceed the limit of {STOP_PARTITION_NAME_BYTES_MAX // name_length} writes "
                f"for a partition name of {name_length} bytes"
            )
        self.written_name_bytes = name_bytes
        self.written_bytes += byte_count
        self.write_count += len(value_sizes)

    def read_record(self, key: str) -> Any:
        text = self.get_records().get(key)
        if not self.has_called_entry:
            self.top_level_reads.append((key, text))
        return json.loads(text or "null")


current_execution: ContextVar[Execution] = ContextVar("meshvm_execution")


def get_execution() -> Execution:
    execution = current_execution.get(None)
    if execution is None:
        raise RuntimeError("no meshvm program is running: use meshvm.testing.Store.run or meshvm.Client.launch")
    if (error := execution.exhaustion or execution.fatal_error) is not None:
        # `except` and `finally` blocks must not act after the program has ended.
        raise error
    return execution


def _check_name(parameter: str, name: object, bytes_max: int) -> str:
    if not isinstance(name, str):
        raise TypeError(f"{parameter} must be str, not {type(name).__name__}")
    if (byte_count := len(name.encode())) > bytes_max:
        raise ValueError(f"{parameter} has {byte_count} bytes, but the limit is {bytes_max}")
    return name


def _check_type(subject: str, value: object, expected: type) -> None:
    """Unlike `isinstance`, this refuses a bool as an int, as the VM does."""
    if not isinstance(value, expected) or isinstance(value, bool):
        raise TypeError(f"{subject} must be {expected.__name__}, not {type(value).__name__}")


def _parse_int(text: str) -> int:
    if int(text) not in INT_RANGE:
        raise OverflowError(f"{text} does not fit in 64 bits")
    return int(text)


def encode_value(value: Any) -> str:
    """Return `value` as JSON text, or raise if a cluster cannot store it."""
    return json.dumps(json.loads(json.dumps(value), parse_int=_parse_int))


def atomic(main: Main) -> Main:
    """Make the whole program one serializable transaction: unless `main` returns, none of its writes is applied."""
    setattr(main, ATOMIC_ATTRIBUTE, True)
    return main


def get_parameters() -> Any:
    """Return the job's parameters, or `None` if it has none. Every call of one program returns the same object."""
    return get_execution().parameters


def hop(partition: str) -> None:
    """End the current stop, commit its writes together, and continue at `partition`.

    Every call costs one hop, also the first and one to the current partition. Other programs may run in between.
    """
    execution = get_execution()
    _check_name("partition", partition, PARTITION_BYTES_MAX)
    execution.end_stop()
    execution.partition = partition


def get(key: str) -> Any:
    """Return a copy of the record `key` of the current partition, or `None` if there is none."""
    return get_execution().read_record(_check_name("key", key, KEY_BYTES_MAX))


def get_many(keys: Iterable[str]) -> list[Any]:
    """Return `get(key)` for each of `keys`, in the same order."""
    if isinstance(keys, str):
        raise TypeError("keys must be an iterable of str, not a str")
    return [get(key) for key in keys]


def scan(
    prefix: str = "", start_after: str | None = None, limit: int | None = None, end_before: str | None = None
) -> list[tuple[str, Any]]:
    """Return `(key, value)` for the records of the current partition, in code point order of the keys.

    Selects the first `limit` keys that start with `prefix` and lie strictly between `start_after` and `end_before`.
    """
    records = get_execution().get_records()
    _check_name("prefix", prefix, KEY_BYTES_MAX)
    for parameter, bound in ("start_after", start_after), ("end_before", end_before):
        if bound is not None:
            _check_name(parameter, bound, KEY_BYTES_MAX)
    if limit is not None and limit < 0:
        raise ValueError(f"limit must not be negative, but is {limit}")
    keys = sorted(
        key
        for key in records
        if key.startswith(prefix)
        and (start_after is None or key > start_after)
        and (end_before is None or key < end_before)
    )
    return [(key, get_execution().read_record(key)) for key in keys[:limit]]


def put(key: str, value: Any) -> None:
    """Store a copy of the JSON-like `value` as the record `key` of the current partition.

    On a cluster, it raises `ConflictError` if the record has changed since an earlier stop of the program read it.
    """
    put_many({key: value})


def put_many(records: Mapping[str, Any]) -> None:
    """Store several records of the current partition. Either all of the writes execute or none."""
    execution = get_execution()
    encoded = {_check_name("key", key, KEY_BYTES_MAX): encode_value(value) for key, value in records.items()}
    execution.count_writes({key: measure_document(text, RECORD_BYTES_MAX) for key, text in encoded.items()})
    execution.get_records().update(encoded)


def update(key: str, fields: dict[str, Any]) -> None:
    """Set `fields` in the dict record `key` and keep its other fields, creating the record as needed."""
    if not isinstance(fields, dict):
        raise TypeError(f"fields must be dict, not {type(fields).__name__}")
    record = get(key)
    record = {} if record is None else record
    _check_type("the record", record, dict)
    put(key, record | json.loads(encode_value(fields)))


def delete(key: str) -> None:
    """Remove the record `key` from the current partition if it exists."""
    execution = get_execution()
    records = execution.get_records()
    execution.count_writes({_check_name("key", key, KEY_BYTES_MAX): 0})
    records.pop(key, None)


def add(key: str, field: str, amount: int) -> None:
    """Add `amount` to the int `field` of the dict record `key`, creating the record and the field as needed."""
    record = get(key)
    record = {} if record is None else record
    _check_type("field", field, str)
    _check_type("amount", amount, int)
    _check_type("the record", record, dict)
    _check_type("the value of the field", record.get(field, 0), int)
    put(key, {**record, field: record.get(field, 0) + amount})
