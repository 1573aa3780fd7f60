"""The client against a local cluster. Needs the `meshvm` executable on PATH or in MESHVM_EXECUTABLE."""

import re
import runpy
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from meshvm import Client, MeshvmError, Partitions, Record
from meshvm.testing import Store

ENDLESS_HOP_COUNT = 4 * 10**9

COUNTER_SOURCE = """
from meshvm import add, hop

def main(request):
    for _ in range(request["hop_count"]):
        hop(request["partition"])
        add("counter", "count", 1)
    return 12 // request["hop_count"]
"""

# A program with more than one hop finishes only after the record "open" exists.
GATED_COUNTER_SOURCE = """
from meshvm import add, get, hop

def main(request):
    for _ in range(request["hop_count"]):
        hop(request["partition"])
        add("counter", "count", 1)
    while request["hop_count"] > 1 and get("open") is None:
        hop(request["partition"])
"""

DATA_ACCESS_SOURCE = """
from meshvm import add, delete, get, get_many, hop, put, put_many, scan

def main(request):
    hop("comparison")
    put_many({"b": (1, 2.5), "a": {"z": None, "y": "é"}, "c": 3, "d": 4, "empty": [], "flag": {"on": True}})
    put("limit", float("inf"))
    delete("d")
    delete("missing")
    add("totals", "cents", 7)
    errors = []
    for action in (
        lambda: put(1, 1),
        lambda: put("k" * 2000, 1),
        lambda: put_many({"e": 1, "f": {1}}),
        lambda: add("c", "cents", 1),
        lambda: add("totals", "cents", 0.5),
        lambda: add("totals", "cents", 2**62 - 1 + 2**62),
        lambda: add("totals", "cents", True),
        lambda: add("totals", 1, 1),
        lambda: add("empty", "cents", 1),
        lambda: add("flag", "on", 1),
        lambda: get_many("ab"),
        lambda: scan(limit=-1),
        lambda: hop(None),
    ):
        try:
            action()
        except Exception as error:
            errors.append(type(error).__name__)
    print("errors:", len(errors))
    return [get("a"), get_many(["c", "d"]), scan(), scan("", "a", 5, "c"), errors]
"""


def write_program(directory: Path, source: str) -> Path:
    path = directory / "program.py"
    path.write_text(source)
    return path


def build_inputs(partition: str, hop_counts: list[int]) -> Iterator[dict[str, Any]]:
    for index, hop_count in enumerate(hop_counts):
        yield {"id": str(index), "input": {"partition": partition, "hop_count": hop_count}}


def test_imported_records_can_be_read(client: Client, tmp_path: Path) -> None:
    records = [Record(partition="-depot", key=key, value={"key": key}) for key in ("-a", "p/1", "p/10", "p/2")]
    client.import_records(iter(records))
    assert [record for record in client.export_records() if record["partition"] == "-depot"] == records
    assert [client.get("-depot", key) for key in ("-a", "p/1", "p/")] == [{"key": "-a"}, {"key": "p/1"}, None]
    assert list(client.scan("-depot", "p/", start_after="p/1", limit=1)) == [("p/10", {"key": "p/10"})]

    (tmp_path / "parcels.csv").write_text("depot,tracking,status\nnorth,007,delivered\n")
    client.import_records(tmp_path / "parcels.csv", partition_column="depot", key_column="tracking")
    assert client.get("north", "007")["status"] == "delivered"


def test_infinity_can_be_imported(client: Client) -> None:
    client.import_records([{"partition": "limits", "key": "grams", "value": float("inf")}])
    assert client.get("limits", "grams") == float("inf")


def test_warning_of_an_import_is_logged(client: Client, tmp_path: Path, caplog: pytest.LogCaptureFixture) -> None:
    (tmp_path / "weights.csv").write_text("partition,key,grams\nweights,a,1\nweights,b,n/a\n")
    client.import_records(tmp_path / "weights.csv")
    assert any('line 3: "n/a" is not a number' in message for message in caplog.messages)


def test_run_reports_each_status(client: Client, tmp_path: Path) -> None:
    results = client.run(
        write_program(tmp_path, COUNTER_SOURCE),
        build_inputs("status", [3, 0, 9]),
        max_hops=5,
        rate=1000,
        placement="fetch",
    )
    assert {result.id: (result.status, result.value) for result in results} == {
        "0": ("completed", 4),
        "1": ("failed", None),
        "2": ("hops_exhausted", None),
    }
    assert client.get("status", "counter") == {"count": 8}


@pytest.mark.parametrize("job_id", ["resumed", None])
def test_interrupted_run_resumes_without_repeating_writes(client: Client, tmp_path: Path, job_id: str | None) -> None:
    program, partition = write_program(tmp_path, GATED_COUNTER_SOURCE), f"resume/{job_id}"
    hop_counts = [1] + [1000] * 3
    next(client.run(program, build_inputs(partition, hop_counts), job_id=job_id, max_hops=ENDLESS_HOP_COUNT))
    client.import_records([{"partition": partition, "key": "open", "value": True}])
    results = client.run(program, build_inputs(partition, hop_counts), job_id=job_id, max_hops=ENDLESS_HOP_COUNT)
    assert sorted(result.id for result in results) == ["0", "1", "2", "3"]
    assert client.get(partition, "counter") == {"count": sum(hop_counts)}


def test_run_is_resumed_if_it_is_closed_during_its_last_result(client: Client, tmp_path: Path) -> None:
    program = write_program(tmp_path, COUNTER_SOURCE)
    results = client.run(program, build_inputs("last", [1]))
    assert next(results).status == "completed"
    # The job would be released meanwhile, if the call did not wait for the reader.
    assert client.get("last", "counter") == {"count": 1}
    results.close()
    assert [result.status for result in client.run(program, build_inputs("last", [1]))] == ["completed"]
    assert client.get("last", "counter") == {"count": 1}
    list(client.run(program, build_inputs("last", [1])))
    assert client.get("last", "counter") == {"count": 2}


def test_retry_repeats_writes_only_on_request(client: Client, tmp_path: Path) -> None:
    program = write_program(tmp_path, COUNTER_SOURCE)
    list(client.run(program, build_inputs("repeat", [2]), job_id="repeat", max_hops=1))
    with pytest.raises(MeshvmError, match="a second time"):
        client.launch(program, build_inputs("repeat", [2]), retry_failed="repeat")
    list(client.run(program, build_inputs("repeat", [2]), retry_failed="repeat", repeat_writes=True))
    assert client.get("repeat", "counter") == {"count": 3}


def test_job_can_be_cancelled_and_deleted(client: Client, tmp_path: Path) -> None:
    program = write_program(tmp_path, COUNTER_SOURCE)
    job = client.launch(program, build_inputs("cancel", [ENDLESS_HOP_COUNT]), max_hops=ENDLESS_HOP_COUNT)
    assert job.id in [listed_job["id"] for listed_job in client.list_jobs()]
    job.cancel()
    (result,) = client.get_job(job.id).stream_results()
    assert result.status == "cancelled"
    assert (client.get("cancel", "counter") or {"count": 0}) == {"count": result.write_count}
    assert job.get_status()["id"] == job.id
    job.delete()
    with pytest.raises(MeshvmError, match="deleted"):
        client.launch(program, build_inputs("cancel", [ENDLESS_HOP_COUNT]), job_id=job.id, max_hops=ENDLESS_HOP_COUNT)


def test_pass_over_partitions_can_be_previewed_traced_and_retried(client: Client, tmp_path: Path) -> None:
    client.import_records({"partition": f"-pass/{count}", "key": "count", "value": count} for count in (0, 2))
    source = "from meshvm import get, hop, put\ndef main(r):\n hop(r['partition'])\n put('share', 8 // get('count'))"
    program, partitions = write_program(tmp_path, source), Partitions("-pass/")
    failure, success = client.dry_run(program, partitions)
    assert failure.error is not None and (failure.error["partition"], failure.error["hop"]) == ("-pass/0", 1)
    assert success.writes == [{"partition": "-pass/2", "key": "share", "value": 4}]
    assert client.get("-pass/2", "share") is None

    job = client.launch(program, partitions)
    assert {result.id: result.error for result in job.stream_results()} == {"-pass/0": failure.error, "-pass/2": None}
    assert [stop["partition"] for stop in job.trace_program("-pass/2")["stops"]] == [None, "-pass/2"]
    client.import_records([{"partition": "-pass/0", "key": "count", "value": 1}])
    (retried,) = client.run(program, partitions, retry_failed=job.id)
    assert (retried.id, client.get("-pass/0", "share")) == ("-pass/0", 8)
    assert client.launch(program, partitions, retry_failed=job.id).id == f"{job.id}-retry"


def test_in_memory_store_agrees_with_the_cluster(client: Client, tmp_path: Path) -> None:
    program = write_program(tmp_path, DATA_ACCESS_SOURCE)
    expected = Store().run(program)
    (actual,) = client.run(program, [{"id": expected.id, "input": None}])
    assert expected.status == "completed"
    assert vars(actual) == {**vars(expected), "gas_used": actual.gas_used}


def test_failed_atomic_program_is_rolled_back_in_memory_and_on_the_cluster(client: Client, tmp_path: Path) -> None:
    program = write_program(
        tmp_path, COUNTER_SOURCE.replace("def main", "from meshvm import atomic\n@atomic\ndef main")
    )
    store, inputs = Store(), list(build_inputs("atomic", [2, 9]))
    in_memory = [store.run(program, row["input"], max_hops=5) for row in inputs]
    for results in (in_memory, client.run(program, inputs, max_hops=5, max_attempts=100)):
        outcomes = sorted((result.status, result.aborted, result.attempt_count is not None) for result in results)
        assert outcomes == [("completed", False, True), ("hops_exhausted", True, True)]
    assert store.get("atomic", "counter") == client.get("atomic", "counter") == {"count": 2}


def test_compile_error_names_the_line(tmp_path: Path) -> None:
    with pytest.raises(MeshvmError, match=r"program\.py:2"):
        Client().check(write_program(tmp_path, "def main(request):\n    import os\n"))


def test_examples_of_the_manual(address: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    manual = (Path(__file__).parents[2] / "docs" / "python.md").read_text()
    for file_name, source in re.findall(r"```python\n# (\S+)\n(.*?)```", manual, re.DOTALL):
        (tmp_path / file_name).write_text(source)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MESHVM_ADDRESS", address)
    runpy.run_path("test_count_returns.py")["test_returns_are_counted"]()
    runpy.run_path("launch.py")
    runpy.run_path("tables.py")
    assert Client().get_job("returns-monday").get_status()["status_counts"] == {"completed": 2}


def test_an_unknown_option_is_refused_before_anything_runs() -> None:
    client = Client()
    with pytest.raises(TypeError, match="'detach'"):
        client.run("program.py", [], detach=True)  # type: ignore[call-arg]
    with pytest.raises(TypeError, match="'job_id'"):
        client.dry_run("program.py", [], job_id="nightly")  # type: ignore[call-arg]
