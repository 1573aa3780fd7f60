"""Parameters, retries, chained jobs, calls and the job list, through the Python client."""

from datetime import timedelta
from pathlib import Path

import pytest

from meshvm import Client, MeshvmError
from meshvm.testing import Store

SOURCE = """
from meshvm import get_parameters

RATES = get_parameters()["rates"]

def main(zone):
    return RATES[zone]
"""


@pytest.fixture
def program(tmp_path: Path) -> Path:
    (tmp_path / "rate.py").write_text(SOURCE)
    return tmp_path / "rate.py"


def test_retry_with_new_parameters_completes_the_job_for_the_next_one(client: Client, program: Path) -> None:
    inputs = [{"id": zone, "input": zone} for zone in "ab"]
    summary = client.run(program, inputs, job_id="chain-1", parameters={"rates": {"a": "x"}}).wait()
    assert summary["status_counts"] == {"completed": 1, "failed": 1}
    assert [job["id"] for job in client.list_jobs(prefix="chain-", outcome=["failed"])] == ["chain-1"]
    with pytest.raises(MeshvmError, match="1 of 2 programs did not complete"):
        client.launch(program, inputs_from="chain-1")

    job = client.get_job("chain-1")
    for _ in range(2):
        results = job.retry(parameters={"rates": {"a": "unused", "b": "y"}})
        assert {result.id: result.value for result in results} == {"a": "x", "b": "y"}
    job.retry()
    results = client.run(program, inputs_from="chain-1", job_id="chain-2", parameters={"rates": {"x": 1, "y": 2}})
    assert {result.id: result.value for result in results} == {"a": 1, "b": 2}

    expected = {"file_name": "rate.py", "source": SOURCE, "modules": {}, "parameters": '{"rates":{"a":"x"}}'}
    assert job.get_source() == expected
    assert job.get_profile()["finished_count"] == 3
    assert client.delete_jobs(prefix="chain-", older_than=timedelta(days=1)) == []
    assert client.delete_jobs(prefix="chain-", older_than="0s") == ["chain-1", "chain-2"]


def test_call_needs_the_program_only_to_create_the_job(client: Client, program: Path) -> None:
    with pytest.raises(MeshvmError, match="no job"):
        client.call("rates", id="1", input="a")
    assert client.call("rates", program, id="1", input="a", parameters={"rates": {"a": 5}}).value == 5
    assert client.call("rates", id="2", input="b").status == "failed"


def test_retention_is_stored(client: Client) -> None:
    for retention in (timedelta(days=30), None):
        client.set_retention(retention)
        assert client.get_retention() == retention


def test_store_passes_parameters(program: Path) -> None:
    assert Store().run(program, "a", parameters={"rates": {"a": 5}}).value == 5


def test_undo_reverts_the_listed_changes_except_for_conflicts(client: Client, tmp_path: Path) -> None:
    program = tmp_path / "reset.py"
    program.write_text("from meshvm import hop, put\ndef main(key):\n    hop('undo')\n    put(key, 0)\n")
    client.import_records([{"partition": "undo", "key": "a", "value": 1}])
    job = client.launch(program, [{"id": key, "input": key} for key in "ab"])
    job.stream_results().wait()
    assert sorted(job.stream_changes(), key=lambda change: change["id"]) == [
        {"id": "a", "partition": "undo", "key": "a", "before": 1, "after": 0},
        {"id": "b", "partition": "undo", "key": "b", "after": 0},
    ]
    client.import_records([{"partition": "undo", "key": "b", "value": 2}])
    conflicts = [{"partition": "undo", "key": "b", "status": "conflict"}]
    for is_dry_run, value in [(True, 0), (False, 1)]:
        expected = {"conflicts": conflicts, "reverted_count": 1, "conflict_count": 1, "is_dry_run": is_dry_run}
        assert job.undo(dry_run=is_dry_run) == expected
        assert dict(client.scan("undo")) == {"a": value, "b": 2}
    job.delete()
