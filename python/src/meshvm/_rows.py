"""Records and inputs on their way to the extension module."""

import json
import os
import sys
from collections.abc import Iterable, Mapping
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any, Protocol
from uuid import UUID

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
    """Convert cells without a common type to JSON. As one struct, each dict would get the keys of all others."""
    # Arrow would have a range only in its metadata.
    has_own_name = str(frame.index.name).lower() not in {str(title).lower() for title in frame.columns}
    if frame.index.name is not None and has_own_name and isinstance(frame.index, sys.modules["pandas"].RangeIndex):
        frame = frame.set_axis(sys.modules["pandas"].Index(frame.index.to_numpy(), name=frame.index.name))
    columns = [column for _, column in frame.items()]
    indexes = [index for index, column in enumerate(columns) if column.dtype == object and _lacks_common_type(column)]
    if not indexes:
        return frame
    import pyarrow

    frame = frame.copy(deep=False)
    for index in indexes:
        frame.isetitem(index, columns[index].map(lambda cell: encode_value(_convert_cell(cell))))
    table = pyarrow.Table.from_pandas(frame)
    schema = table.schema
    for index in indexes:
        schema = schema.set(index, schema.field(index).with_metadata({"ARROW:extension:name": "arrow.json"}))
    return pyarrow.Table.from_arrays(table.columns, schema=schema)


def _convert_cell(value: Any) -> Any:
    """Return the JSON value that `value` would have as a part of an Arrow column."""
    numpy, pandas = sys.modules["numpy"], sys.modules["pandas"]
    match value:
        case dict():
            return {key: _convert_cell(item) for key, item in value.items()}
        case list() | tuple() | set() | numpy.ndarray():
            return [_convert_cell(item) for item in value]
        case _ if pandas.isna(value):
            return None
        case datetime() | numpy.datetime64():
            timestamp = pandas.Timestamp(value)
            return (timestamp.tz_convert("UTC") if timestamp.tzinfo else timestamp).isoformat()
        case date() | time():
            return value.isoformat()
        case timedelta() | numpy.timedelta64():
            return pandas.Timedelta(value).total_seconds()
        case Decimal():
            return f"{value:f}" if "." in f"{value:f}" else int(value)
        case bytes() | bytearray():
            return value.hex()
        case UUID():
            return str(value)
    return value.item() if isinstance(value, numpy.generic) else value


def _has_mixed_times(values: list[Any]) -> bool:
    """pyarrow would convert all of `values` to the type and the time zone of the first."""
    if not any(issubclass(value_type, date | time | timedelta) for value_type in set(map(type, values))):
        return False
    is_null = sys.modules["pandas"].isna
    return (
        len({(type(value), not getattr(value, "tzinfo", None)) for value in values if is_null(value) is not True}) > 1
    )


def _lacks_common_type(values: Iterable[Any]) -> bool:
    values = list(values)
    if _has_mixed_times(values):
        return True
    container_types = (dict, list, tuple, sys.modules["numpy"].ndarray)
    containers: list[Any] = [value for value in values if isinstance(value, container_types)]
    dicts = [value for value in containers if isinstance(value, dict)]
    if not dicts:
        return bool(containers) and _lacks_common_type(element for value in containers for element in value)
    if any(value.keys() != dicts[0].keys() for value in dicts):
        return True
    return any(_lacks_common_type([value[key] for value in dicts]) for key in dicts[0])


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
