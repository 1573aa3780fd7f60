"""Priorities, pauses and start timeouts in the Python client."""

from datetime import timedelta
from pathlib import Path

import pytest

from meshvm import Client, MeshvmError


def test_call_of_a_paused_job_expires_and_runs_in_a_retry(client: Client, tmp_path: Path) -> None:
    program = tmp_path / "double.py"
    program.write_text("def main(number): return 2 * number")
    assert client.call("doubles", program, id="first", input=1, priority="high").value == 2
    job = client.get_job("doubles")
    job.pause()
    assert (job.get_status()["priority"], job.get_status()["is_paused"]) == ("high", True)
    start_timeouts: dict[str, float | timedelta] = {"seconds": 0.2, "duration": timedelta(milliseconds=200)}
    for program_id, start_timeout in start_timeouts.items():
        assert client.call("doubles", id=program_id, input=2, start_timeout=start_timeout).status == "expired"
    with pytest.raises(MeshvmError, match="positive number of seconds"):
        client.call("doubles", id="invalid", input=2, start_timeout=0)

    job.resume()
    job.set_priority("low")
    assert client.call("doubles", id="seconds", input=2).status == "expired"
    assert sorted(result.value for result in job.retry()) == [2, 4, 4]
    assert client.list_jobs(prefix="doubles")[0]["priority"] == "low"
