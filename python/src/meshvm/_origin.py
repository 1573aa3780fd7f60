"""Tracks the record that a value came from, as the VM does, so that `put` can raise `ConflictError` in a test.

CPython cannot attach anything to a plain dict, but a copy shares the key objects of its source, so those carry it.
"""

from dataclasses import dataclass, field
from typing import Any


class ConflictError(Exception):
    """`put` would write back a record that was read in an earlier stop and has changed since."""


@dataclass(frozen=True)
class Origin:
    """A record as the stop after `hop_count` hops read or wrote it."""

    partition: str | None
    key: str
    json_text: str | None
    hop_count: int


class _FieldName(str):
    """A key of a dict that came from a record."""

    origin: Origin


@dataclass
class OriginTracker:
    """The origins of the values of one program."""

    _keyless_values: dict[int, tuple[Any, Origin]] = field(default_factory=dict)
    """Lists, and dicts, which may be or become empty, by `id`."""

    def set_origin(self, value: Any, origin: Origin) -> None:
        if isinstance(value, dict):
            entries = list(value.items())
            value.clear()
            for name, item in entries:
                tracked_name = _FieldName(name) if isinstance(name, str) else name
                if isinstance(tracked_name, _FieldName):
                    tracked_name.origin = origin
                value[tracked_name] = item
        if isinstance(value, dict | list):
            self._keyless_values[id(value)] = (value, origin)

    def find_origin(self, value: Any, partition: str | None, key: str) -> Origin | None:
        """Return the latest origin of `value` in the record `key` of `partition`."""
        origins = [name.origin for name in value if isinstance(name, _FieldName)] if isinstance(value, dict) else []
        if id(value) in self._keyless_values:
            origins.append(self._keyless_values[id(value)][1])
        matches = (origin for origin in origins if (origin.partition, origin.key) == (partition, key))
        return max(matches, key=lambda origin: origin.hop_count, default=None)
