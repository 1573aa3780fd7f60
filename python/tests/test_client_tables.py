"""Parquet files and DataFrames, compared with what the libraries that wrote them mean."""

import datetime
import decimal
import io
import subprocess
import sys
import urllib.error
import urllib.request
import uuid

import numpy
import pandas
import polars
import pyarrow
import pyarrow.parquet
import pytest
from conftest import find_executable

from meshvm import MeshvmError


def encode_parquet(table, **options):
    file = io.BytesIO()
    pyarrow.parquet.write_table(pyarrow.table(table), file, **options)
    return file.getvalue()


@pytest.fixture
def import_values(client, tmp_path):
    """Return a function that imports a table or a Parquet file with a column `key`, and returns the stored values."""

    def import_source(source, **options):
        if isinstance(source, bytes):
            (tmp_path / "table.parquet").write_bytes(source)
            source = tmp_path / "table.parquet"
        partition = uuid.uuid4().hex
        client.import_records(source, partition_template=partition, **options)
        return [value for _, value in client.scan(partition)]

    return import_source


def upload_column(address, column):
    is_categorical = pyarrow.types.is_dictionary(column.type)
    body = encode_parquet({"partition": ["upload"], "key": ["a"], "value": column}, store_schema=is_categorical)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}/v1/records", body) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def test_valid_parquet_upload_does_not_end_the_node(start_cluster):
    address = start_cluster()[0]["address"]
    assert upload_column(address, pyarrow.array([True]).dictionary_encode())[0] == 200
    column = pyarrow.array([1])
    for depth in range(1, 1001):
        column = pyarrow.StructArray.from_arrays([column], ["child"])
        if depth == 128:
            assert upload_column(address, column)[0] == 200
        elif depth in (129, 255, 1000):
            status, message = upload_column(address, column)
            assert (status, "128 levels" in message) == (400, True), message


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize("encoding", ["DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"])
def test_delta_page_that_claims_too_many_values_is_refused(import_values, address, tmp_path, encoding, version):
    values = [[None, "x" * (index % 37)] for index in range(300)]
    table = {"key": [f"{index:03}" for index in range(300)], "x": values}
    options = {"compression": "none", "use_dictionary": False, "data_page_version": version}
    file = encode_parquet(table, column_encoding={"x.list.element": encoding}, **options)
    assert import_values(file) == [{"x": value} for value in values]
    # The last header of 128 lengths per block, in 4 miniblocks, is followed by their count.
    offset = file.rindex(b"\x80\x01\x04\xac\x02") + 3
    (tmp_path / "corrupt.parquet").write_bytes(file[:offset] + b"\xff" * 6 + b"\x07" + file[offset + 7 :])
    command = [
        find_executable(),
        "import",
        tmp_path / "corrupt.parquet",
        "--partition-template=p",
        "--address",
        address,
    ]
    assert b"is corrupt" in subprocess.run(command, capture_output=True).stderr


def test_categories_of_any_type_and_of_each_row_group_are_imported(import_values):
    amounts = pyarrow.array([decimal.Decimal("1.50")]).dictionary_encode()
    times = pyarrow.array([datetime.datetime(2026, 3, 4)]).dictionary_encode()
    file = encode_parquet({"key": ["a"], "amount": amounts, "time": times}, use_deprecated_int96_timestamps=True)
    assert import_values(file) == [{"amount": "1.50", "time": "2026-03-04T00:00:00"}]
    names = [f"{index:03}" for index in range(200)]
    small_dictionary = pyarrow.dictionary(pyarrow.int8(), pyarrow.string())
    column = pyarrow.chunked_array([pyarrow.array(part, small_dictionary) for part in (names[:100], names[100:])])
    file = encode_parquet({"key": names, "name": column}, row_group_size=100)
    assert import_values(file) == [{"name": name} for name in names]


def test_int96_timestamps_keep_their_range_and_their_nanoseconds(import_values):
    table = {
        "key": ["a"],
        "periods": [[{"count": 1, "start": datetime.datetime(1, 1, 1)}]],
        "exact": pyarrow.array([1], pyarrow.timestamp("ns")),
        "end": [datetime.datetime(9999, 12, 31, 23, 59, 59, 999_999)],
    }
    assert import_values(encode_parquet(table, use_deprecated_int96_timestamps=True, store_schema=False)) == [
        {
            "periods": [{"count": 1, "start": "0001-01-01T00:00:00"}],
            "exact": "1970-01-01T00:00:00.000000001",
            "end": "9999-12-31T23:59:59.999999",
        }
    ]


def test_concatenated_parquet_files_are_refused(import_values):
    parts = [encode_parquet({"key": [key], "x": [1]}, write_page_index=True) for key in "ab"]
    assert import_values(parts[0]) == [{"x": 1}]
    with pytest.raises(MeshvmError, match="several Parquet files"):
        import_values(b"".join(parts))


@pytest.mark.parametrize("convert", [pandas.DataFrame, pandas.DataFrame.to_parquet], ids=["frame", "file"])
def test_pandas_index_is_stored_unless_it_only_numbers_the_rows(import_values, convert):
    def import_index(index):
        return import_values(convert(pandas.DataFrame({"key": ["a", "b"]}, index=index)))

    assert import_index(pandas.RangeIndex(1003, 999, -2, name="invoice")) == [{"invoice": 1003}, {"invoice": 1001}]
    assert import_index(pandas.RangeIndex(2, name="Key")) == [{}, {}]
    assert import_index(["JD1", "JD2"]) == [{"__index_level_0__": "JD1"}, {"__index_level_0__": "JD2"}]
    for index in (None, [7, 3], pandas.Index(["a", "b"], name="key")):
        assert import_index(index) == [{}, {}]


@pytest.mark.parametrize("convert", [pandas.DataFrame, pandas.DataFrame.to_parquet], ids=["frame", "file"])
def test_every_range_level_of_a_pandas_index_is_stored(import_values, convert):
    frame = pandas.DataFrame({"key": ["a", "b"]}, index=pandas.RangeIndex(7, 9, name="invoice"))
    expected = [{"depot": "north", "invoice": number} for number in (7, 8)]
    assert import_values(convert(pandas.concat({"north": frame}, names=["depot"]))) == expected


@pytest.mark.parametrize("convert", [pandas.DataFrame, pandas.DataFrame.to_parquet], ids=["frame", "file"])
@pytest.mark.parametrize("index", [pandas.Index(["north", "south"]), pandas.RangeIndex(1, 3)], ids=["text", "range"])
def test_pandas_index_with_the_name_of_a_column_must_repeat_it(import_values, convert, index):
    index = index.rename("key")
    assert import_values(convert(pandas.DataFrame({"key": index}, index=index))) == [{}, {}]
    with pytest.raises(MeshvmError, match='the pandas index and the column "key" differ'):
        import_values(convert(pandas.DataFrame({"key": [3, 2]}, index=index)))


def test_range_index_of_a_filtered_table_is_ignored_as_by_pyarrow(import_values):
    table = pyarrow.table(pandas.DataFrame({"key": ["a", "b"]}, index=pandas.RangeIndex(5, 7, name="invoice")))[1:]
    assert import_values(table) == import_values(encode_parquet(table)) == [{}]


def test_type_with_an_unknown_meaning_is_refused(import_values):
    periods = pandas.DataFrame({"key": ["a"], "field": pandas.to_datetime(["2026-03-04"]).to_period("M")})
    for source in (periods, periods.to_parquet(), polars.DataFrame({"key": ["a"], "field": [uuid.uuid4()]})):
        with pytest.raises(MeshvmError, match='column "field" has the type (pandas.period|Object)'):
            import_values(source)
    flags = pyarrow.table({"key": ["a", "b"], "flag": pyarrow.array([2, 0], pyarrow.int8()).cast(pyarrow.bool8())})
    assert import_values(flags) == [{"flag": True}, {"flag": False}]


def test_dicts_in_a_data_frame_keep_their_own_keys(client):
    def import_frame(values, **options):
        client.import_records(pandas.DataFrame({"partition": "dicts", "key": ["a", "b"], "value": values}), **options)
        return [value for _, value in client.scan("dicts")]

    values = [{"scans": [{"city": "Kiel"}, {"dock": 1}]}, None]
    assert import_frame(values) == values
    import_frame([{"grams": 1, "status": "ok"}] * 2)
    merged_values = import_frame([{"grams": 5}, {"status": "lost"}], merge=True)
    assert merged_values == [{"grams": 5, "status": "ok"}, {"grams": 1, "status": "lost"}]


def test_dicts_with_different_keys_are_converted_like_those_with_equal_keys(import_values):
    time = pandas.Timestamp("2026-03-04 05:06:07.5", tz="Europe/Berlin")
    values = [time, time.date(), time.time(), datetime.timedelta(1), b"\xff", pandas.NA, pandas.NaT]
    values.append(bytearray(b"\xfe"))
    values += [decimal.Decimal("1.50"), decimal.Decimal(7), numpy.int64(1), numpy.array([True]), float("nan")]
    values += [numpy.datetime64("2026-03-04T05:06:07", "ns")]
    first = {str(index): value for index, value in enumerate(values)}
    equal, mixed = (import_values(pandas.DataFrame({"key": ["a", "b"], "x": [first, other]})) for other in (first, {}))
    assert mixed == [equal[0], {"x": {}}]
    frame = pandas.DataFrame({"key": ["a"], "x": [numpy.array([{"a": 1}, {"b": 2}])]})
    assert import_values(frame) == [{"x": [{"a": 1}, {"b": 2}]}]


def test_range_index_gives_keys_only_in_a_data_frame(import_values):
    frame = pandas.DataFrame({"amount": [30, 10]}, index=pandas.RangeIndex(5, 7, name="key"))
    assert import_values(frame) == [{"amount": 30}, {"amount": 10}]
    with pytest.raises(MeshvmError, match='the column "key" is not among'):
        import_values(pyarrow.table(frame).sort_by("amount"))


def test_times_keep_their_values_beside_cells_of_other_types(import_values):
    time = datetime.datetime(2024, 1, 2, 15, 30)
    for cells, expected in [
        ([time.date(), time], ["2024-01-02", "2024-01-02T15:30:00"]),
        ([[time], [45294]], [["2024-01-02T15:30:00"], [45294]]),
        ([time, time.replace(tzinfo=datetime.UTC)], ["2024-01-02T15:30:00", "2024-01-02T15:30:00+00:00"]),
    ]:
        frame = pandas.DataFrame({"key": ["a", "b"], "x": pandas.Series(cells, dtype=object)})
        assert [value["x"] for value in import_values(frame)] == expected


def test_polars_columns_without_a_value_are_imported(import_values):
    frame = polars.DataFrame({"key": ["a"], "time": [None], "scans": [[]], "address": [{"city": None}]})
    assert import_values(frame) == [{"time": None, "scans": [], "address": {"city": None}}]


def test_column_options_do_not_wrap_the_values_of_an_export(client):
    table = pyarrow.table({"partition": ["whole"], "key": ["a"], "value": ['{"grams": 5}']})
    for options, expected in [
        ({"key_column": "key"}, '{"grams": 5}'),
        ({"column_types": {"value": "json"}}, {"grams": 5}),
        ({"null": ['{"grams": 5}']}, None),
    ]:
        client.import_records(table, **options)
        assert list(client.scan("whole")) == [("a", expected)]
    with pytest.raises(MeshvmError, match="must be an object"):
        client.import_records(table, key_column="key", merge=True)


READER_SCRIPT = """
import atexit, sys, threading, time, pyarrow, meshvm

is_reading, is_exiting = threading.Event(), threading.Event()
batch = pyarrow.record_batch({"partition": ["p"], "key": pyarrow.array([None], pyarrow.string()), "value": [1]})

def generate_batches():
    yield batch
    is_reading.set()
    is_exiting.wait()
    time.sleep(0.5)
    print("the reader has returned", flush=True)
    yield batch

try:
    meshvm.Client(sys.argv[1]).import_records(pyarrow.RecordBatchReader.from_batches(batch.schema, generate_batches()))
except meshvm.MeshvmError:
    atexit.register(is_exiting.set)
    if not is_reading.wait(2):
        print("the reader has returned")
"""


def test_interpreter_outlives_a_batch_reader_that_is_still_running(address):
    command = [sys.executable, "-c", f"import sys; sys.path = {sys.path}\n{READER_SCRIPT}", address]
    assert b"the reader has returned" in subprocess.check_output(command)


def test_dicts_in_a_series_keep_their_own_keys(client, import_values):
    client.import_records({"partition": "series", "key": key, "value": {"email": 0, "phone": 0}} for key in "ab")
    records = [
        {"partition": "series", "key": key, "value": {name: 1}} for key, name in [("a", "email"), ("b", "phone")]
    ]
    client.import_records(pandas.Series(records), merge=True)
    assert dict(client.scan("series")) == {"a": {"email": 1, "phone": 0}, "b": {"email": 0, "phone": 1}}
    rows = pandas.Series([{"key": "a", "day": datetime.date(2024, 1, 2)}, {"key": "b", "count": numpy.int64(1)}])
    assert import_values(rows) == [{"day": "2024-01-02"}, {"count": 1}]
    assert import_values(rows[:1]) == [{"day": "2024-01-02"}]


@pytest.mark.parametrize("layout", ["column", "category", "index", "level"])
@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        ([datetime.date(2024, 1, 1), datetime.datetime(2024, 1, 2, 5)], ["2024-01-01", "2024-01-02T05:00:00"]),
        (["abc", b"\x01"], ["abc", "01"]),
        ([1.5, True], [1.5, True]),
        ([1.5, 2], [1.5, 2]),
        ([datetime.time(8, tzinfo=datetime.UTC), None], ["08:00:00+00:00", None]),
    ],
)
def test_cells_without_a_common_type_keep_their_values(import_values, layout, cells, expected):
    index = pandas.Index(cells, dtype=object, name="x")
    frame = pandas.DataFrame({"key": ["a", "b"], "x": index})
    if layout == "category":
        frame["x"] = pandas.Categorical(index, categories=index.dropna())
    elif layout != "column":
        frame = frame.set_index("x" if layout == "index" else ["key", "x"])
    assert repr([value["x"] for value in import_values(frame)]) == repr(expected)


def test_rows_of_a_series_are_flat_although_their_keys_differ(client):
    def import_series(*fields):
        rows = [{"partition": "ragged", "key": str(index), **row} for index, row in enumerate(fields)]
        client.import_records(pandas.Series(rows))
        return [value for _, value in client.scan("ragged")]

    for rows in [
        [{"value": {"cents": 1}, "note": "x"}, {"value": {"cents": 2}}],
        [{"x": None}, {"y": 1}],
        [{}, {"x": "a", "y": 1}],
    ]:
        assert import_series(*rows) == rows
    with pytest.raises(MeshvmError, match="row 2 of the Series is not a dict"):
        client.import_records(pandas.Series([{"partition": "ragged", "key": "0"}, None]))


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (
            [pandas.Timestamp(1001), pandas.Timestamp(1000)],
            ["1970-01-01T00:00:00.000001001", "1970-01-01T00:00:00.000001"],
        ),
        ([pandas.Timedelta(1001), pandas.Timedelta(1000)], [1.001e-6, 1e-6]),
        ([3, numpy.float16(1.5)], [3, 1.5]),
        ([[3], [numpy.float16(1.5)]], [[3], [1.5]]),
    ],
)
def test_object_column_keeps_the_precision_of_its_cells(import_values, cells, expected):
    frame = pandas.DataFrame({"key": ["a", "b"], "x": pandas.Series(cells, dtype=object)})
    for source in (frame, pandas.Series([{"key": key, "x": cell} for key, cell in zip("ab", cells, strict=True)])):
        assert [value["x"] for value in import_values(source)] == expected


def test_declared_type_reads_bytes_among_other_cells_as_utf_8(import_values):
    frame = pandas.DataFrame({"key": ["a", "b"], "x": [b"ab", "cd"]})
    assert import_values(frame, column_types={"x": "str"}) == [{"x": "ab"}, {"x": "cd"}]


def test_elements_of_sets_keep_their_values(import_values):
    frame = pandas.DataFrame(
        {"key": ["a", "b"], "x": [{datetime.date(2024, 1, 1)}, {datetime.datetime(2024, 1, 2, 5)}]}
    )
    assert import_values(frame) == [{"x": ["2024-01-01"]}, {"x": ["2024-01-02T05:00:00"]}]


def test_polars_batches_and_series_are_read_like_a_data_frame(import_values):
    frame = polars.DataFrame({"key": ["a", "b", "c"], "": [1, 2, 3], "time": None})
    expected = [{"": number, "time": None} for number in (1, 2, 3)]
    for source in (frame, frame.lazy().collect_batches(chunk_size=1), frame.to_struct()):
        assert import_values(source) == expected
    assert import_values(frame[:0].drop("time").lazy().collect_batches()) == []
    objects = polars.DataFrame({"key": ["a"], "x": polars.Series(["text"], dtype=polars.Object)})
    with pytest.raises(MeshvmError, match='column "x" has the type Object'):
        import_values(objects.lazy().collect_batches())


def test_error_in_a_later_polars_batch_fails_the_import(import_values):
    frame = polars.LazyFrame({"key": [str(index) for index in range(200_000)] + ["last"]})
    with pytest.raises(Exception, match="conversion from"):
        import_values(frame.with_columns(x=polars.col("key").cast(polars.Int64)).collect_batches(chunk_size=1000))


def test_schema_that_the_c_data_interface_would_alter_is_refused(import_values):
    months = pandas.Series(pandas.period_range("2024-01", periods=1, freq="M"), dtype="category")
    for frame, message in [
        (pandas.DataFrame({"key": ["a"], "x": months}), 'column "x" has the type pandas.period'),
        (pandas.DataFrame({"key": ["a"], "x\0y": [1]}), "NUL"),
        (pandas.DataFrame({"key": ["a"], "x": [[{"x\0y": 1}]]}), "NUL"),
    ]:
        for source in (frame, pyarrow.table(frame), pyarrow.table(frame).to_reader()):
            with pytest.raises(MeshvmError, match=message):
                import_values(source)


def test_sorted_table_with_a_range_index_equals_that_of_another_data_frame(import_values):
    """The contract of range indexes: no reader can give both tables the rows of their DataFrames."""
    frames = [pandas.DataFrame({"key": keys}).rename_axis("position") for keys in (["b", "a"], ["a", "b"])]
    sorted_table = pyarrow.table(frames[0]).sort_by("key")
    assert sorted_table.equals(pyarrow.table(frames[1]), check_metadata=True)
    assert import_values(sorted_table) == import_values(frames[1]) == [{"position": 0}, {"position": 1}]


def test_stream_of_another_library_is_checked_like_a_table(import_values):
    class Wrapper:
        def __init__(self, column):
            self.table = pyarrow.table(pandas.DataFrame({"key": ["a"], "x": column}))

        def __arrow_c_stream__(self, requested_schema=None):
            return self.table.__arrow_c_stream__(requested_schema)

    assert import_values(Wrapper([1])) == [{"x": 1}]
    with pytest.raises(MeshvmError, match='column "x" has the type pandas.period'):
        import_values(Wrapper(pandas.Series(pandas.period_range("2024-01", periods=1, freq="M"), dtype="category")))


def test_numbers_of_a_series_keep_their_types_if_a_row_lacks_their_field(import_values):
    rows = [
        {"key": "a", "kilograms": decimal.Decimal("1.250"), "ratio": numpy.float32(0.5)},
        {"key": "b", "kilograms": decimal.Decimal("-999.900"), "ratio": numpy.float32(-999.9)},
        {"key": "c"},
    ]
    options = {"column_types": {"kilograms": "float"}, "decimal_separator": ",", "null": "-999.9"}
    expected = [{"kilograms": 1.25, "ratio": 0.5}, {"kilograms": None, "ratio": None}, {}]
    assert import_values(pandas.Series(rows), **options) == expected
    mixed = pandas.DataFrame({"key": ["a", "b"], "kilograms": [decimal.Decimal("1.250"), "2,5"]})
    with pytest.raises(MeshvmError, match='column "kilograms" has both decimals and text'):
        import_values(mixed, **options)


def test_decimal_does_not_change_the_text_cells_of_its_column(import_values):
    frame = pandas.DataFrame({"key": ["a", "b"], "x": [decimal.Decimal("1.5"), "1,250"]})
    with pytest.raises(MeshvmError, match="decimal.separator"):
        import_values(frame, column_types={"x": "float"})
    with pytest.raises(MeshvmError, match="has both decimals and text"):
        import_values(frame, null="0")
    assert import_values(frame.replace("1,250", ""), null=".") == [{"x": "1.5"}, {"x": ""}]


@pytest.mark.parametrize(
    "cells",
    [
        [decimal.Decimal("12.50"), decimal.Decimal("0.125"), decimal.Decimal(1)],
        [1, 2.5],
        [2**53 + 1, numpy.float32(0.5), decimal.Decimal("1.0")],
        [numpy.uint64(1), -1, numpy.int8(2)],
        [[1, decimal.Decimal("1.5")], [2.5], [decimal.Decimal("1.25")]],
        [{"a": 1, "b": 2}, {"b": 2, "a": 1}],
    ],
)
def test_value_of_an_object_cell_does_not_depend_on_other_rows(import_values, cells):
    frame = pandas.DataFrame({"key": range(len(cells)), "x": pandas.Series(cells, dtype=object)})
    expected = [import_values(frame.iloc[[index]])[0] for index in frame.index]
    assert repr(import_values(frame)) == repr(expected)


def test_key_of_an_object_cell_has_its_own_digits(client):
    for cells in ([decimal.Decimal(1), decimal.Decimal("2.50"), decimal.Decimal("3.125")], [-1, 2**63, 2**70]):
        partition = uuid.uuid4().hex
        frame = pandas.DataFrame({"key": pandas.Series(cells, dtype=object)})
        client.import_records(frame, partition_template=partition)
        assert {key for key, _ in client.scan(partition)} == set(map(str, cells))
