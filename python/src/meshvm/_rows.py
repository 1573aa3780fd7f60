"""Records and inputs on their way to the extension module."""

import json
import os
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any, Protocol
from uuid import UUID

from meshvm._error import MeshvmError


class Table(Protocol):
    """A table or DataFrame of pyarrow, pandas, Polars or another library with the Arrow PyCapsule interface."""

    def __arrow_c_stream__(self) -> object: ...


FilePath = str | os.PathLike[str]
Rows = FilePath | Sequence[FilePath] | Table | Iterable[Mapping[str, Any]]

# The cell of a row that lacks the column.
_ABSENT = object()


def _is_library_instance(value: object, module_name: str, class_name: str) -> bool:
    """Like `isinstance`, without importing the module."""
    return isinstance(value, getattr(sys.modules.get(module_name), class_name, ()))


def unpack_series(rows: Any) -> Any:
    """Return a Series of rows as a DataFrame with the columns of all of them."""
    if _is_library_instance(rows, "polars", "Series") and rows.dtype == sys.modules["polars"].Struct:
        return rows.struct.unnest()
    if not _is_library_instance(rows, "pandas", "Series") or rows.dtype != object or rows.empty:
        return rows
    for row_number, row in enumerate(rows, 1):
        if not hasattr(row, "keys"):
            raise MeshvmError(f"the table: row {row_number} of the Series is not a dict")
    dicts = list(map(dict, rows))
    pandas, titles = sys.modules["pandas"], dict.fromkeys(title for row in dicts for title in row)
    return pandas.DataFrame(
        {title: pandas.Series([row.get(title, _ABSENT) for row in dicts], dtype=object) for title in titles}
    )


def split_table(table: Any) -> Iterator[Any]:
    """Yield the rows of `table` as one or more tables with one schema, whose Arrow streams misrepresent no cell."""
    # The class of `LazyFrame.collect_batches()` is private.
    if type(table).__module__.startswith("polars.") and isinstance(table, Iterator):
        first_frame = next(table, None)
        yield table if first_frame is None else _prepare_polars_frame(first_frame)
        yield from map(_prepare_polars_frame, table)
    elif _is_library_instance(table, "polars", "DataFrame"):
        yield _prepare_polars_frame(table)
    else:
        if _is_library_instance(table, "pandas", "DataFrame"):
            table = _prepare_pandas_frame(table)
        # Another library may pass on a table of pyarrow.
        reader_type = getattr(sys.modules.get("pyarrow"), "RecordBatchReader", None)
        if not _is_pyarrow_table(table) and reader_type and hasattr(reader_type, "from_stream"):
            table = reader_type.from_stream(table)
        if _is_pyarrow_table(table):
            for field in table.schema:
                _check_arrow_field(field)
        yield table


def _is_pyarrow_table(table: Any) -> bool:
    return any(_is_library_instance(table, "pyarrow", name) for name in ("Table", "RecordBatch", "RecordBatchReader"))


def _check_field_name(name: str) -> None:
    if "\0" in name:
        raise MeshvmError(f"the table: the name {json.dumps(name)} has a NUL, at which Arrow would truncate it")


def _check_arrow_field(column: Any) -> None:
    """Refuse what the extension module would not receive: text after a NUL, and the extension type of categories."""
    pyarrow, fields = sys.modules["pyarrow"], [column]
    while fields:
        field = fields.pop()
        _check_field_name(field.name)
        data_type = field.type
        if pyarrow.types.is_dictionary(data_type):
            data_type = data_type.value_type
            if isinstance(data_type, pyarrow.BaseExtensionType):
                title, type_name = json.dumps(column.name), data_type.extension_name
                raise MeshvmError(f"the table: the column {title} has the type {type_name}; cast it to a string")
        fields += map(data_type.field, range(data_type.num_fields))


def _prepare_pandas_frame(frame: Any) -> Any:
    """Convert cells without a common type to JSON. As one struct, each dict would get the keys of all others."""
    import pyarrow

    pandas = sys.modules["pandas"]
    # Arrow would have a range only in its metadata.
    has_own_name = str(frame.index.name).lower() not in {str(title).lower() for title in frame.columns}
    if frame.index.name is not None and has_own_name and isinstance(frame.index, pandas.RangeIndex):
        frame = frame.set_axis(pandas.Index(frame.index.to_numpy(), name=frame.index.name))
    # `get_level_values` would take a level's number for the name of another.
    unnamed_index = frame.index.set_names([None] * frame.index.nlevels)
    levels = [unnamed_index.get_level_values(number).rename(name) for number, name in enumerate(frame.index.names)]
    json_columns = {
        index: _encode_cells(column) for index, (_, column) in enumerate(frame.items()) if _needs_json(column)
    }
    json_levels = {number: _encode_cells(level) for number, level in enumerate(levels) if _needs_json(level)}
    source, frame = frame, frame.copy(deep=False)
    for index, cells in json_columns.items():
        frame.isetitem(index, cells.to_numpy())
    if json_levels:
        frame.index = pandas.MultiIndex.from_arrays([json_levels.get(*entry) for entry in enumerate(levels)])
    table = pyarrow.Table.from_pandas(frame)
    if not json_columns and not json_levels:
        return table
    schema = table.schema
    level_titles = (schema.pandas_metadata or {})["index_columns"]
    for index, cells in [
        *((index, source.iloc[:, index]) for index in json_columns),
        *((schema.get_field_index(level_titles[number]), levels[number]) for number in json_levels),
    ]:
        metadata = {"ARROW:extension:name": "meshvm.cell", "meshvm.cell_types": _list_cell_types(cells)}
        schema = schema.set(index, schema.field(index).with_metadata(metadata))
    return pyarrow.Table.from_arrays(table.columns, schema=schema)


def _needs_json(cells: Any) -> bool:
    """Whether Arrow would alter a value of the Series or Index `cells`."""
    values = getattr(cells.dtype, "categories", cells)
    return values.dtype == object and _lacks_common_type(values)


def _list_cell_types(cells: Any) -> str:
    """Name the types among `cells` that column options treat differently, and that JSON cannot tell apart."""
    types = {"decimal": Decimal, "float32": sys.modules["numpy"].float32, "str": str}
    present_types = set(map(type, cells))
    return ",".join(name for name, base in types.items() if any(issubclass(other, base) for other in present_types))


def _encode_cells(cells: Any) -> Any:
    return sys.modules["pandas"].Index(list(map(_encode_cell, cells)), dtype=object, name=cells.name)


def _encode_cell(cell: Any) -> bytes | None:
    """Return an element of the Arrow extension type `meshvm.cell`, which `arrow_values.rs` defines."""
    if cell is _ABSENT:
        return None
    return b"b" + cell if isinstance(cell, bytes | bytearray) else encode_value(_convert_cell(cell)).encode()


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
            return float(pandas.Timedelta(value).to_timedelta64() / numpy.timedelta64(1, "s"))
        case numpy.floating():
            return float(value)
        case Decimal():
            return _convert_decimal(value)
        case bytes() | bytearray():
            return value.hex()
        case UUID():
            return str(value)
    return value.item() if isinstance(value, numpy.generic) else value


def _convert_decimal(value: Decimal) -> str | int:
    text = f"{value:f}"
    return text if "." in text or not value.is_finite() else int(value)


def _classify_type(value_type: type) -> type:
    """Return one type for all those whose values keep their meaning in one Arrow array."""
    numpy = sys.modules["numpy"]
    groups = [
        (bool, numpy.bool_),
        (numpy.timedelta64,),
        # Among integers, pyarrow truncates these.
        (numpy.float16,),
        (numpy.longdouble,),
        (float, numpy.floating),
        (str,),
        (bytes, bytearray),
        (dict,),
        (list, tuple, set, numpy.ndarray),
    ]
    return next((group[0] for group in groups if issubclass(value_type, group)), value_type)


def _count_nanoseconds(value: datetime | timedelta) -> int:
    return getattr(value, "nanosecond", 0) or getattr(value, "nanoseconds", 0)


def _lacks_common_type(cells: Iterable[Any]) -> bool:
    """pyarrow would give all `cells` one type, scale and time zone, and drop nanoseconds and a `time`'s offset."""
    array = sys.modules["numpy"].fromiter(cells, dtype=object)
    values = array[~sys.modules["pandas"].isna(array)].tolist()
    value_types = set(map(_classify_type, set(map(type, values))))
    if len(value_types) != 1:
        return bool(value_types)
    (value_type,) = value_types
    # A column of decimals would get the largest scale among them.
    if value_type is object or issubclass(value_type, Decimal):
        return True
    if issubclass(value_type, int) and value_type is not bool:
        return not -(2**63) <= min(values) <= max(values) < 2**63
    if issubclass(value_type, datetime | timedelta) and any(map(_count_nanoseconds, values)):
        return True
    if issubclass(value_type, datetime):
        return len({value.tzinfo is None for value in values}) > 1
    if issubclass(value_type, time):
        return any(value.tzinfo for value in values)
    if value_type is not dict:
        return value_type is list and _lacks_common_type(element for value in values for element in value)
    if any(list(value) != list(values[0]) for value in values):
        return True
    return any(_lacks_common_type(value[key] for value in values) for key in values[0])


def _prepare_polars_frame(table: Any) -> Any:
    polars = sys.modules["polars"]

    def convert_type(name: str, dtype: Any) -> Any:
        _check_field_name(name)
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
    return polars.DataFrame({column.name: column.cast(dtypes[column.name]) for column in table.get_columns()})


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
