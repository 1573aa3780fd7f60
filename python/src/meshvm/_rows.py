"""Records and inputs on their way to the extension module."""

import json
import os
import sys
from collections.abc import Iterable, Mapping
from typing import Any, Protocol

from meshvm._error import MeshvmError


class Table(Protocol):
    """A table or DataFrame of pyarrow, pandas, Polars or another library with the Arrow PyCapsule interface."""

    def __arrow_c_stream__(self) -> object: ...


FilePath = str | os.PathLike[str]
Rows = FilePath | Table | Iterable[Mapping[str, Any]]


def prepare_table(table: Any) -> Any:
    """Return `table` without the Polars types that its Arrow stream would misrepresent."""
    polars = sys.modules.get("polars")
    if polars is None or not isinstance(table, polars.DataFrame):
        return table

    def convert_type(name: str, dtype: Any) -> Any:
        # The stream has the memory address of each object.
        if dtype == polars.Object:
            raise MeshvmError(f"the table: the column {json.dumps(name)} has the type Object; convert it to strings")
        if isinstance(dtype, polars.List | polars.Array):
            return polars.List(convert_type(name, dtype.inner))
        if isinstance(dtype, polars.Struct):
            return polars.Struct({field.name: convert_type(name, field.dtype) for field in dtype.fields})
        # Polars gives a Null array a buffer, which the Arrow format does not have.
        return polars.Boolean if dtype == polars.Null else dtype

    dtypes = {name: convert_type(name, dtype) for name, dtype in table.schema.items()}
    return polars.DataFrame([column.cast(dtypes[column.name]) for column in table.get_columns()])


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
