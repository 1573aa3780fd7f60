"""`import URL` has the records and the errors of an import of the same files through the client."""

import gzip
import itertools
import json
import subprocess
import urllib.parse
import urllib.request

import pandas
import pyarrow
import pyarrow.parquet
import pytest
from conftest import find_executable

from meshvm import Client, MeshvmError

PREFIXES = (f"case{index}/" for index in itertools.count())
# A split has at least 1 MiB, and the first 8 MiB of a CSV file are not divided.
LINE_COUNT = 30_000
CSV_ROW_COUNT = 15_000


@pytest.fixture(scope="module")
def location(address, tmp_path_factory):
    path = tmp_path_factory.mktemp("location")
    Client(address).add_location("files", f"file://{path}")
    return path


@pytest.fixture
def directory(location):
    path = location / next(PREFIXES)
    path.mkdir()
    return path


def run_import(address, source, *options):
    """Return the message or the summary, and the records without the prefix of their partitions."""
    prefix = next(PREFIXES)
    template = f"--partition-template={prefix}{{p}}"
    command = [find_executable(), "--json", "--address", address, "import", source, template, "--key-column=k"]
    finished = subprocess.run([*command, *options], capture_output=True, text=True)
    records = Client(address).export_records(partitions=prefix)
    values = {(record["partition"].removeprefix(prefix), record["key"]): record["value"] for record in records}
    return json.loads(finished.stdout) if finished.returncode == 0 else finished.stderr, values


def assert_same_records(address, path, *options):
    """Return the status of the operation, and the records."""
    expected_summary, expected = run_import(address, path, *options)
    status, records = run_import(address, f"file://{path}", *options)
    assert isinstance(status, dict), status
    counts = ["record_count", "replaced_row_count"]
    assert [status[name] for name in counts] == [expected_summary[name] for name in counts]
    assert json.dumps(sorted(records.items())) == json.dumps(sorted(expected.items()))
    return status, records


def assert_same_error(address, path, expected_text, *options):
    client_message, _ = run_import(address, path, *options)
    message, records = run_import(address, f"file://{path}", *options)
    cause = message[message.index("file://") :].splitlines()[0].replace("file://", "")
    assert expected_text in cause and cause in client_message
    assert records == {}


def list_lines():
    rows = ({"p": index % 50, "k": index % 20_011, "index": index, "text": "x" * 100} for index in range(LINE_COUNT))
    return [json.dumps(row | {"p": row["k"] % 50}) for row in rows]


def list_csv_rows(note):
    return ["p,k,amount,note"] + [f"{index % 7},{index},{index}.5,{note}" for index in range(CSV_ROW_COUNT)]


def test_last_of_equal_keys_wins_within_a_divided_file_and_across_files(address, directory):
    (directory / "a").mkdir()
    (directory / "a" / "1.jsonl").write_text("\ufeff" + "\r\n".join(list_lines()))
    (directory / "a.b.jsonl.gz").write_bytes(gzip.compress(b'{"p": 1, "k": 1, "index": "later"}'))
    (directory / "day=2027-01-10").mkdir()
    (directory / "day=2027-01-10" / "part 0%.csv").write_text("p;k;index\n2;2;1,5\n", encoding="utf-16")
    (directory / "e.csv").write_text("p,k,index\n3,3,text\n")
    (directory / "empty.csv").touch()
    (directory / "_SUCCESS").write_text("no rows")
    status, records = assert_same_records(address, directory)
    assert status["replaced_row_count"] == LINE_COUNT + 3 - 20_011
    assert [records[name, name]["index"] for name in "0123"] == [20_011, "later", 1.5, "text"]
    assert records["2", "2"]["day"] == "2027-01-10"
    assert "'index=TYPE'" in status["warnings"][0]


def test_first_invalid_line_is_reported_and_nothing_is_stored(address, directory):
    lines = list_lines()
    lines[25_000] = lines[29_000] = "{"
    (directory / "rows.jsonl").write_text("\n\n".join(lines))
    assert_same_error(address, directory / "rows.jsonl", "line 50001")


@pytest.mark.parametrize("note", ["x" * 1000, '"' + "1,2,3,prose,\n" * 80 + '"'], ids=["plain", "quoted"])
def test_csv_is_divided_only_between_rows_and_keeps_the_types_of_its_start(address, directory, note):
    path, rows = directory / "rows.csv", list_csv_rows(note)
    rows[CSV_ROW_COUNT // 3 * 2 :] = (row.replace(".5,", ",") for row in rows[CSV_ROW_COUNT // 3 * 2 :])
    path.write_text("\n".join(rows))
    _, records = assert_same_records(address, path, "--quote=double")
    assert len(records) == CSV_ROW_COUNT and all(isinstance(value["amount"], float) for value in records.values())
    rows[-100] = '1,2,3,"text" follows'
    path.write_text("\n".join(rows))
    assert_same_error(address, path, "follows a closing quote", "--quote=double")


def test_currency_of_an_earlier_split_holds(address, directory):
    for name, currency in [("a", "$"), ("b", ""), ("c", "€")]:
        rows = [f"1,{name}{index},{currency}{index},{'x' * 1000}" for index in range(1200)]
        (directory / f"{name}.csv").write_text("\n".join(["p,k,amount,note", *rows]))
    assert_same_error(address, directory, "c.csv, line 2", "--column-type=amount=decimal")


def test_parquet_is_divided_into_row_groups(address, directory):
    path, rows = directory / "rows.parquet", [json.loads(line) for line in list_lines()]
    options = {"row_group_size": 1000, "compression": "none", "use_dictionary": False}
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), path, **options)
    assert_same_records(address, path)
    pandas.DataFrame(rows).rename_axis("position").to_parquet(path, **options)
    _, records = assert_same_records(address, path)
    assert all(value["position"] == value["index"] for value in records.values())
    rows[25_500]["k"] = None
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), path, **options)
    assert_same_error(address, path, "line 25501")
    path.write_bytes(path.read_bytes()[:-10])
    assert_same_error(address, path, "rows.parquet")


def test_merge_applies_every_row_in_file_order(address, directory):
    rows = [{"p": 0, "k": index % 3, f"field{index % 5}": index, "text": "x" * 1000} for index in range(3000)]
    (directory / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    _, records = assert_same_records(address, directory, "--merge")
    assert records["0", "0"]["field0"] == 2985 and len(records["0", "0"]) == 6


@pytest.mark.parametrize("file_format", ["parquet", "jsonl"])
def test_export_is_read_back_exactly_and_only_if_it_is_complete(client, directory, file_format):
    prefix, values = next(PREFIXES), [1, 1.0, None, {"b": [1, 2.5], "a": None}, {"a": float("inf")}, "text"]
    records = [{"partition": f"{prefix}{index}", "key": "k", "value": value} for index, value in enumerate(values)]
    client.import_records(records)
    client.export_records(partitions=prefix, output=f"file://{directory}/", format=file_format).wait()
    client.import_records([record | {"value": 0} for record in records])
    assert client.import_records(f"file://{directory}")["record_count"] == len(values)
    assert repr(sorted(client.export_records(partitions=prefix), key=lambda row: row["partition"])) == repr(records)
    part = next(directory.glob("part-*"))
    part.unlink()
    with pytest.raises(MeshvmError, match=f"{part.name} is missing"):
        client.import_records(f"file://{directory}")


def test_repeat_with_the_operation_id_stores_nothing_again(start_cluster, directory):
    node = start_cluster()[0]
    client, url = Client(node["address"]), f"file://{directory}/rows.csv"
    (directory / "rows.csv").write_text("partition,key,count\np,k,1\n")
    with pytest.raises(MeshvmError, match="location"):
        client.import_records(url)
    client.add_location("files", f"file://{directory}")
    started = client.import_records(url, operation_id="first", detach=True)
    assert client.wait_for_operation(started["operation_id"])["record_count"] == 1
    client.import_records([{"partition": "p", "key": "k", "value": "corrected"}])
    query = urllib.parse.urlencode({"url": url, "operation_id": "first"})
    with urllib.request.urlopen(f"http://{node['address']}/v1/imports?{query}", b"") as response:
        assert json.load(response)["state"] == "succeeded"
    assert client.get("p", "k") == "corrected"
    for records, options, message in [
        (f"file://{directory}/absent", {}, "no such file"),
        ([url, url], {}, "cannot be combined"),
        (url, {"writer": "w", "epoch": 1}, "--operation-id"),
        (directory / "rows.csv", {"detach": True}, "need a URL"),
    ]:
        with pytest.raises(MeshvmError, match=message):
            client.import_records(records, **options)
