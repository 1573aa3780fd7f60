"""`import URL` has the records and the errors of an import of the same files through the client."""

import gzip
import itertools
import json
import os
import shutil
import signal
import subprocess
import urllib.parse
import urllib.request
from decimal import Decimal
from pathlib import Path

import pandas
import pyarrow
import pyarrow.parquet
import pytest
from conftest import find_executable, wait_until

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


def test_empty_column_has_the_type_of_the_first_split_with_a_cell(address, directory):
    for name, amount, label in [("a", "", ""), ("b", "1", "x"), ("c", "", "1"), ("d", "", "")]:
        rows = [f"1,{name}{index},{amount},{label},{'x' * 1000}" for index in range(700)]
        (directory / f"{name}.csv").write_text("\n".join(["p,k,amount,label,note", *rows]))
    _, records = assert_same_records(address, directory)
    assert [records["1", f"{name}0"]["amount"] for name in "abcd"] == [None, 1, None, None]
    assert [records["1", f"{name}0"]["label"] for name in "abcd"] == ["", "x", 1, ""]
    # These cells follow the sample of their file.
    rows = [f"1,a{index},,,{'x' * 1000}" for index in range(9000)]
    (directory / "a.csv").write_text("\n".join(["p,k,amount,label,note", *rows, "1,late,7,7,x"]))
    assert assert_same_records(address, directory)[1]["1", "late"] == {"amount": 7, "label": "7", "note": "x"}
    (directory / "a.csv").write_text("\n".join(["p,k,amount,label,note", *rows, "1,late,text,,x"]))
    assert_same_error(address, directory, 'a.csv, line 9002: "text" does not have the type int')


@pytest.mark.parametrize("empty_cell", ["", "NA"])
def test_number_in_a_column_that_is_empty_in_the_sample_is_refused(address, directory, empty_cell):
    path, rows = directory / "rows.csv", [f"1,{index},{empty_cell},{'x' * 1000}" for index in range(CSV_ROW_COUNT)]
    path.write_text("\n".join(["p,k,refund,note", *rows, "1,late,text,x"]))
    assert assert_same_records(address, path, "--null=NA")[1]["1", "late"]["refund"] == "text"
    path.write_text("\n".join(["p,k,refund,note", *rows, "1,late,12.50,x"]))
    assert_same_error(address, path, f'line {CSV_ROW_COUNT + 2}: "12.50" is in the column "refund"', "--null=NA")
    _, records = assert_same_records(address, path, "--null=NA", "--column-type=refund=float")
    assert [records["1", key]["refund"] for key in ("0", "late")] == [None, 12.5]


def test_row_of_a_url_does_not_run_again_with_another_scale_of_its_id(client, directory):
    program, job_id = directory / "_program.py", directory.name
    program.write_text("def main(row):\n    return 0\n")

    def count_new_programs(*amounts, **options):
        pyarrow.parquet.write_table(pyarrow.table({"id": list(map(Decimal, amounts))}), directory / "ids.parquet")
        return client.run(program, f"file://{directory}", job_id=job_id, **options).wait()["new_count"]

    assert [count_new_programs("12.50"), count_new_programs("12.50")] == [1, 0]
    with pytest.raises(MeshvmError, match="would run twice"):
        count_new_programs("12.50", "0.125")
    assert count_new_programs("0.125", add_programs=True) == 1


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
    with pytest.raises(MeshvmError, match=f"{part.name}: the file is missing"):
        client.import_records(f"file://{directory}")


def remove_part(part):
    part.unlink()
    return f"{part.name}: the file is missing"


def truncate_part(part):
    part.write_bytes(part.read_bytes()[:-1])
    return f"{part.name}: the file has {part.stat().st_size} bytes instead of"


def change_part(part):
    part.write_bytes(part.read_bytes().replace(b"12345", b"12346"))
    return f"{part.name}: the file has changed"


def add_late_part(part):
    late_part = part.with_stem(part.stem + "0")
    late_part.write_bytes(part.read_bytes())
    return f"{late_part.name}: the file does not belong to the export"


def truncate_manifest(part):
    path = part.with_name("_manifest.json")
    path.write_bytes(path.read_bytes()[:-10])
    return "_manifest.json: the file is truncated"


@pytest.mark.parametrize("damage_export", [remove_part, truncate_part, change_part, add_late_part, truncate_manifest])
def test_damaged_export_is_refused_at_any_depth_also_through_the_client(client, directory, damage_export):
    prefix, export_directory = next(PREFIXES), directory / "monday"
    client.import_records([{"partition": prefix, "key": "k", "value": 12345}])
    client.export_records(partitions=prefix, output=f"file://{export_directory}/", format="jsonl").wait()
    (directory / "other.jsonl").write_text(json.dumps({"partition": prefix, "key": "other", "value": 0}))
    sources = [directory, f"file://{directory}", export_directory, f"file://{export_directory}"]
    assert [client.import_records(source)["record_count"] for source in sources] == [2, 2, 1, 1]
    client.import_records([{"partition": prefix, "key": "k", "value": "later"}])
    expected_message = damage_export(next(export_directory.glob("part-*")))
    for source in sources:
        with pytest.raises(MeshvmError, match=expected_message):
            client.import_records(source)
    assert client.get(prefix, "k") == "later"


def test_escapes_in_hive_paths_are_decoded_once(address, directory):
    values = {"New%20York": "New York", "10%3A00": "10:00", "a%2Fb%2541": "a/b%41", "50%": "50%"}
    for index, name in enumerate(values):
        (directory / f"label={name}").mkdir()
        (directory / f"label={name}" / "rows.csv").write_text(f"p,k\n0,{index}\n")
    _, records = assert_same_records(address, directory)
    assert [records["0", str(index)]["label"] for index in range(len(values))] == list(values.values())


@pytest.mark.parametrize(
    ("name", "create_file"),
    [
        ("broken.csv", lambda path: path.symlink_to("absent.csv")),
        ("pipe.csv", os.mkfifo),
        ("invoice#12", lambda path: path.write_text("p,k\n1,2\n")),
        ("outside", lambda path: path.symlink_to(path.parents[2])),
    ],
)
def test_file_that_the_nodes_cannot_read_is_not_skipped(address, directory, name, create_file):
    (directory / "a.csv").write_text("p,k\n1,1\n")
    create_file(directory / name)
    message, records = run_import(address, f"file://{directory}")
    assert name in message and records == {}


def test_listing_above_its_limit_is_refused(address, directory):
    parent = directory.joinpath(*["d" * 250] * 14)
    parent.mkdir(parents=True)
    for index in range(4900):
        (parent / f"{index}.csv").write_text("p,k\n")
    assert "has 4900 files, whose names and versions exceed" in run_import(address, f"file://{directory}")[0]


def test_warnings_about_files_reach_the_client(address, directory):
    (directory / "a.csv").write_text("p,k,count\n" + "".join(f"1,{index},1\n" for index in range(100)) + "1,x,n/a\n")
    (directory / "_b.csv").write_text("p,k,count\n2,2,2\n")
    (directory / ".hidden").mkdir()
    (directory / ".hidden" / "Icon\r").touch()
    status, _ = assert_same_records(address, directory)
    skipped_file, text_column = status["warnings"]
    assert "_b.csv is skipped" in skipped_file and 'line 102: "n/a" is not a number' in text_column


LOCKING_SOURCE = """
from meshvm import atomic, hop, put

@atomic
def main(request):
    hop("0")
    put("k", "locked")
    while True:
        hop("1")
        hop("0")
"""


def test_import_fails_if_a_recovery_has_lost_a_shard_that_it_had_finished(start_cluster, directory):
    nodes = start_cluster(node_count=5)
    client, path, program = Client(nodes[0]["address"]), directory / "rows.csv", directory / "lock.py"
    path.write_text("partition,key,count\n" + "".join(f"{index},k,1\n" for index in range(500)))
    program.write_text(LOCKING_SOURCE)
    client.add_location("files", f"file://{directory}")
    client.launch(program, [{"id": "0", "input": None}], job_id="lock", max_hops=4 * 10**9, gas=10**15)
    probe_command = [find_executable(), "import", "-", "--request-timeout=2", f"--address={nodes[0]['address']}"]
    probe_row = b'{"partition": "0", "key": "k", "value": 0}'
    wait_until(lambda: b"lock" in subprocess.run(probe_command, input=probe_row, capture_output=True).stderr)
    operation_id = client.import_records(f"file://{path}", detach=True)["operation_id"]

    def has_one_unfinished_shard():
        progress = client.get_operation_status(operation_id)["progress"]
        return progress["step"] == "install" and progress["finished_task_count"] == progress["task_count"] - 1

    wait_until(has_one_unfinished_shard)
    for node in nodes[2:]:
        os.kill(node["pid"], signal.SIGKILL)
    for node in nodes[2:]:
        shutil.rmtree(node["data_dir"])
    cluster_command, data_directory = [find_executable(), "cluster"], Path(nodes[0]["data_dir"]).parent
    # This starts the three nodes, and then fails because their shards are lost.
    subprocess.run([*cluster_command, "up", f"--data-dir={data_directory}", "--timeout=1"], check=False)
    recover_command = [*cluster_command, "recover", "--accept-data-loss", f"--address={nodes[0]['address']}"]
    wait_until(lambda: subprocess.run(recover_command, check=False).returncode == 0)
    with pytest.raises(MeshvmError, match="has restarted shard"):
        client.wait_for_operation(operation_id)
    client.import_records(f"file://{path}")
    assert len(list(client.export_records())) == 500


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


def test_redirected_compressed_file_needs_no_temporary_directory(address, directory):
    partition, path = next(PREFIXES), directory / "rows.jsonl.gz"
    path.write_bytes(gzip.compress(json.dumps({"partition": partition, "key": "k", "value": 1}).encode()))
    command = [find_executable(), "--address", address, "import", "-"]
    with path.open("rb") as file:
        subprocess.run(command, stdin=file, env=os.environ | {"TMPDIR": str(directory / "absent")}, check=True)
    assert [record["value"] for record in Client(address).export_records(partitions=partition)] == [1]
