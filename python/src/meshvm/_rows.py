"""Records and inputs on their way to the extension module."""

import json
import os
from collections.abc import Iterable, Mapping
from typing import Any, Protocol


class Table(Protocol):
    """A table or DataFrame of pyarrow, pandas, Polars or another library with the Arrow PyCapsule interface."""

    def __arrow_c_stream__(self) -> object: ...


FilePath = str | os.PathLike[str]
Rows = FilePath | Table | Iterable[Mapping[str, Any]]


def encode_value(value: object) -> str:
    """Return `value` as JSON. The extension module calls this for all but the built-in types."""
    return json.dumps(value, default=_convert_to_builtin)


def encode_key(key: object) -> str:
    """Return the JSON string for a dict key that is not a `str`."""
    return json.dumps({key: 0}).removeprefix("{").removesuffix(": 0}")


def _convert_to_builtin(value: Any) -> Any:
    # Like `dict`, this accepts rows that are not a `Mapping`, such as `sqlite3.Row`.
    if hasattr(value, "keys"):
        return dict(value)
    raise TypeError(f"Object of type {type(value).__name__} is not JSON serializable")
