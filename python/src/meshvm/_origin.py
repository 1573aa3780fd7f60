"""Tracks the record that a value came from, as the VM does, so that `put` can raise `ConflictError` in a test.

CPython cannot attach anything to a plain dict, but a copy shares the key objects of its source, so those carry it.
"""

from collections import OrderedDict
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


class _TextCopy(str):
    """`str` of an instance is a new plain str, also for one character."""


@dataclass
class OriginTracker:
    """The origins of the values of one program."""

    _objects: dict[int, tuple[Any, Origin]] = field(default_factory=dict)
    """Lists, dicts and the keys of dicts, by `id`."""
    _key_ids: dict[int, list[int]] = field(default_factory=dict)
    """For the `id` of a key, those of all keys that were tracked with it."""

    def set_origin(self, value: Any, origin: Origin) -> None:
        if isinstance(value, dict):
            # Reinserting would end the iterators of an OrderedDict, and make others skip entries if it closed a gap.
            if not isinstance(value, OrderedDict) and not self._has_removed_keys(value):
                entries = [(str(_TextCopy(name)) if type(name) is str else name, item) for name, item in value.items()]
                dict.clear(value)
                dict.update(value, entries)
                key_ids = [id(name) for name in value if type(name) is str and name]
                self._key_ids.update(dict.fromkeys(key_ids, key_ids))
            self._objects.update({id(name): (name, origin) for name in value if id(name) in self._key_ids})
        if isinstance(value, dict | list):
            self._objects[id(value)] = (value, origin)

    def _has_removed_keys(self, value: dict[Any, Any]) -> bool:
        """A key that has moved was removed too."""
        present_ids: dict[int, list[int]] = {}
        for key_id in map(id, value):
            if group := self._key_ids.get(key_id):
                present_ids.setdefault(id(group), []).append(key_id)
        return any(key_ids != self._key_ids[key_ids[0]] for key_ids in present_ids.values())

    def find_origin(self, value: Any, partition: str | None, key: str) -> Origin | None:
        """Return the latest origin of `value` in the record `key` of `partition`."""
        object_ids = map(id, [value, *value] if isinstance(value, dict) else [value])
        origins = (self._objects[object_id][1] for object_id in object_ids if object_id in self._objects)
        matches = (origin for origin in origins if (origin.partition, origin.key) == (partition, key))
        return max(matches, key=lambda origin: origin.hop_count, default=None)
