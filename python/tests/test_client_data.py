"""The options of the client, and its rows as Python objects, tables and files."""

import enum
import inspect
import itertools
import json
import math
import pickle
import re
import sqlite3
import subprocess
import sys
from collections import OrderedDict
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path
from types import MappingProxyType
from typing import Any

import pandas
import pyarrow
import pyarrow.parquet
import pytest
from conftest import StartCluster, find_executable
from test_client import COUNTER_SOURCE, build_inputs, write_program

from meshvm import Client, MeshvmError, _options

DOUBLING_SOURCE = "def main(request):\n    return {'cents': request['cents'] * 2}\n"
# The arguments of `Client`, what only concerns a terminal, and what the methods' names and operands express.
OTHER_OPTIONS = set("address credentials request_timeout gateways json log log_format help dry_run inputs".split())
# Only an operation has the keyword `detach`. `Client.launch` is `run --detach`, and `Job.retry` always returns a `Run`.
COMMANDS_WITHOUT_DETACH_KEYWORD = {"run", "job retry"}


class Priority(enum.IntEnum):
    HIGH = 1


@pytest.mark.parametrize(
    ("command", "keywords"),
    [
        ("run", _options.RunOptions.__annotations__),
        ("import", _options.ImportOptions.__annotations__),
        ("export", _options.ExportOptions.__annotations__),
        ("job results", _options.ResultsOptions.__annotations__),
        ("job list", _options.ListOptions.__annotations__),
        ("job retry", _options.RetryOptions.__annotations__),
        ("call", [*_options.CallOptions.__annotations__, "id", "input"]),
        ("scan", list(inspect.signature(Client.scan).parameters)[2:]),
    ],
)
def test_every_option_of_a_command_has_a_type(command: str, keywords: Iterable[str]) -> None:
    help_text = subprocess.check_output([find_executable(), *command.split(), "--help"], text=True)
    names = {name.replace("-", "_") for name in re.findall(r"^  (?:-\w,|   ) --([\w-]+)", help_text, re.MULTILINE)}
    if command in COMMANDS_WITHOUT_DETACH_KEYWORD:
        names.remove("detach")
    assert {_options.RENAMED_OPTIONS.get(keyword, keyword) for keyword in keywords} == names - OTHER_OPTIONS


def test_file_options_apply_and_counts_are_returned(client: Client, tmp_path: Path) -> None:
    (tmp_path / "fees.txt").write_bytes("Köln;1;9,00;NULL\nKöln;1;2,50;-\n".encode("cp1252"))
    counts = client.import_records(
        tmp_path / "fees.txt",
        format="csv",
        encoding="windows-1252",
        columns=["city", "key", "fee", "note"],
        partition_template="fees/{city}",
        column_types={"fee": "decimal"},
        decimal_separator=",",
        null=["NULL", "-"],
    )
    assert (counts["record_count"], counts["replaced_row_count"]) == (2, 1)
    assert list(client.export_records(partitions="fees/")) == [
        {"partition": "fees/Köln", "key": "1", "value": {"fee": "2.50", "note": None}}
    ]


def test_flat_dicts_take_column_options(client: Client) -> None:
    client.import_records(
        [{"city": "Köln", "tracking": 7, "grams": 5}], partition_column="city", key_template="p/{tracking}"
    )
    assert client.get("Köln", "p/7") == {"grams": 5}


def test_invalid_options_are_refused(client: Client, tmp_path: Path) -> None:
    program = write_program(tmp_path, DOUBLING_SOURCE)
    with pytest.raises(TypeError, match="'job_id' cannot be used with 'new_job'"):
        client.launch(program, [], job_id="a", new_job=True)
    with pytest.raises(TypeError, match="inputs"):
        client.launch(program)
    with pytest.raises(MeshvmError, match="'-1'.*gas"):
        client.launch(program, [], gas=-1)
    with pytest.raises(MeshvmError, match="URL"):
        client.export_records(output=f"file://{tmp_path}/records.jsonl")
    with pytest.raises(MeshvmError, match="would overwrite"):
        client.run(program, input=None, output=program)
    assert program.read_text() == DOUBLING_SOURCE


def test_output_is_complete_when_the_call_returns(client: Client, tmp_path: Path) -> None:
    program = write_program(tmp_path, COUNTER_SOURCE)
    run = client.run(program, build_inputs("output", [0, 1]), output=tmp_path / "all.parquet")
    assert pyarrow.parquet.read_table(tmp_path / "all.parquet").sort_by("id")["value"].to_pylist() == [None, 12]
    assert run.wait()["status_counts"] == {"completed": 1, "failed": 1}
    run.job.stream_results(status=["failed", "cancelled"], output=tmp_path / "failed.jsonl")
    assert json.loads((tmp_path / "failed.jsonl").read_text())["id"] == "0"
    client.export_records(partitions="output", output=tmp_path / "records.jsonl")
    assert json.loads((tmp_path / "records.jsonl").read_text())["value"] == {"count": 1}


def test_values_are_encoded_as_by_json_dumps(client: Client) -> None:
    value: list[Any] = [
        [True, None, -(2**63), 2**63 - 1, 1.0, -0.0, 1e22, 5e-324, 0.1, math.nan, -math.inf, Priority.HIGH],
        ('"\\\n\r\0é\u2028📦', (), {}),
        {2: "a", 2.5: "b", None: "c", False: "d"},
        OrderedDict(b=1, a=2),
    ]
    client.import_records([{"partition": "values", "key": "dict", "value": value}])
    client.import_records([MappingProxyType({"partition": "values", "key": "mapping", "value": value})])
    assert [json.dumps(stored) for _, stored in client.scan("values")] == [json.dumps(value)] * 2


def test_import_ends_before_an_unencodable_row(client: Client) -> None:
    cycle: list[Any] = []
    cycle += [cycle, cycle]
    for value, error_type in [({1}, TypeError), ({(1,): 1}, TypeError), (cycle, ValueError), ("\ud800", ValueError)]:
        with pytest.raises(error_type, match=r"rows before this error \(1\) were imported"):
            client.import_records({"partition": "invalid", "key": "k", "value": item} for item in (1, value, 2))
    with pytest.raises(MeshvmError, match=str(2**64)):
        client.import_records([{"partition": "invalid", "key": "k", "value": 2**64}])
    assert list(client.scan("invalid")) == [("k", 1)]


@pytest.mark.parametrize("error_type", [LookupError, KeyboardInterrupt])
def test_nothing_is_launched_if_the_inputs_raise(
    client: Client, tmp_path: Path, error_type: type[BaseException]
) -> None:
    def generate_inputs() -> Iterable[dict[str, Any]]:
        yield from build_inputs("raising", [1] * 20_000)
        raise error_type

    earlier_jobs = client.list_jobs()
    with pytest.raises(error_type):
        client.launch(write_program(tmp_path, COUNTER_SOURCE), generate_inputs())
    assert client.list_jobs() == earlier_jobs


def test_endless_iterable_is_not_read_past_an_error(client: Client, tmp_path: Path) -> None:
    with pytest.raises(MeshvmError, match="line 1"):
        client.import_records(itertools.repeat({"partition": "p"}))
    with pytest.raises(MeshvmError, match="cannot read"):
        client.launch(tmp_path / "missing.py", itertools.repeat({"id": "a", "input": 1}))
    assert client.import_records([])["record_count"] == 0


def test_database_cursor_is_read_on_its_own_thread(client: Client) -> None:
    with closing(sqlite3.connect(":memory:")) as database:
        database.row_factory = sqlite3.Row
        client.import_records(database.execute("SELECT 'sqlite' AS partition, 'k' AS key, 7 AS value"))
    assert client.get("sqlite", "k") == 7


def test_table_is_imported_exported_and_imported_again(client: Client) -> None:
    row_count = 30_000
    table = pyarrow.table({"tracking": list(range(row_count)), "cents": [2**62 + 1, None] * (row_count // 2)})
    batches = pyarrow.RecordBatchReader.from_batches(table.schema, (batch for batch in table.to_batches(7000)))
    counts = client.import_records(batches, partition_template="table/{tracking}", key_column="tracking")
    assert counts["record_count"] == row_count
    exported = client.export_records(partitions="table/").to_arrow().sort_by("key")
    assert {int(row["key"]): row["value"]["cents"] for row in exported.to_pylist()} == {
        row["tracking"]: row["cents"] for row in table.to_pylist()
    }
    client.import_records([{"partition": "table/0", "key": "0", "value": 0}])
    client.import_records(exported)
    assert client.export_records(partitions="table/").to_arrow().sort_by("key") == exported


def test_data_frame_of_inputs_gives_a_data_frame_of_exact_results(client: Client, tmp_path: Path) -> None:
    program = write_program(tmp_path, DOUBLING_SOURCE)
    inputs = pandas.DataFrame({"invoice": ["a", "b"], "cents": pandas.array([2**61 + 1, None], dtype="Int64")})
    job_ids = set()
    for _ in range(2):
        run = client.run(program, inputs, id_column="invoice")
        results = run.to_pandas().sort_values("id")
        assert list(results["status"]) == ["completed", "failed"]
        assert results["value"].iloc[0] == {"cents": 2**62 + 2}
        job_ids.add(run.job.id)
    assert len(job_ids) == 2


def test_table_has_only_the_unread_rows(client: Client) -> None:
    client.import_records({"partition": "unread", "key": key, "value": 1} for key in "abc")
    records = client.scan("unread")
    next(records)
    assert records.to_arrow()["key"].to_pylist() == ["b", "c"]
    assert records.to_arrow().to_pydict() == {"partition": [], "key": [], "value": []}


def test_client_imports_neither_pyarrow_nor_pandas(address: str) -> None:
    script = (
        f"import sys; sys.path = {sys.path}; sys.modules.update(pyarrow=None, pandas=None); import meshvm\n"
        f"print(meshvm.Client({address!r}).import_records([dict(partition='p', key='k', value=1)])['record_count'])"
    )
    assert subprocess.check_output([sys.executable, "-c", script]) == b"1\n"


def test_credentials_apply_also_to_a_pickled_client(start_cluster: StartCluster, tmp_path: Path) -> None:
    credentials = tmp_path / "credentials"
    subprocess.check_call([find_executable(), "credentials", "create", credentials])
    address = start_cluster(f"--credentials={credentials}")[0]["address"]
    client = Client(address, credentials=credentials)
    client.import_records([{"partition": "p", "key": "k", "value": 1}])
    assert pickle.loads(pickle.dumps(client)).get("p", "k") == 1
    assert Client(address, environment={"MESHVM_CREDENTIALS": str(credentials)}).get("p", "k") == 1


def test_import_with_a_lower_epoch_is_refused(client: Client) -> None:
    client.import_records([], writer="python", epoch=2)
    with pytest.raises(MeshvmError, match="has begun an import with epoch 2"):
        client.import_records([{"partition": "fenced", "key": "key", "value": 1}], writer="python", epoch=1)
    assert client.get("fenced", "key") is None
