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
    """Return `table` without the columns that its Arrow stream would misrepresent."""
    for name, prepare_frame in [("pandas", _prepare_pandas_frame), ("polars", _prepare_polars_frame)]:
        if (module := sys.modules.get(name)) and isinstance(table, module.DataFrame):
            return prepare_frame(table)
    return table


def _prepare_pandas_frame(frame: Any) -> Any:
    """Convert dicts with different keys to JSON. As one struct, each would get the keys of all others as nulls."""
    columns = [column for _, column in frame.items()]
    indexes = [index for index, column in enumerate(columns) if column.dtype == object and _has_mixed_keys(column)]
    if not indexes:
        return frame
    import pyarrow

    frame = frame.copy(deep=False)
    for index in indexes:
        frame.isetitem(index, columns[index].map(encode_value, na_action="ignore"))
    table = pyarrow.Table.from_pandas(frame)
    schema = table.schema
    for index in indexes:
        schema = schema.set(index, schema.field(index).with_metadata({"ARROW:extension:name": "arrow.json"}))
    return pyarrow.Table.from_arrays(table.columns, schema=schema)


def _has_mixed_keys(values: Iterable[Any]) -> bool:
    containers = [value for value in values if isinstance(value, (dict, list, tuple))]
    dicts = [value for value in containers if isinstance(value, dict)]
    if not dicts:
        return bool(containers) and _has_mixed_keys(element for value in containers for element in value)
    if any(value.keys() != dicts[0].keys() for value in dicts):
        return True
    return any(_has_mixed_keys([value[key] for value in dicts]) for key in dicts[0])


def _prepare_polars_frame(table: Any) -> Any:
    polars = sys.modules["polars"]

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
