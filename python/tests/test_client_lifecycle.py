"""The client when its caller ignores results, forks, is interrupted or is killed."""

import multiprocessing
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from conftest import TIMEOUT_SECONDS, StartCluster, wait_until
from test_client import COUNTER_SOURCE, ENDLESS_HOP_COUNT, GATED_COUNTER_SOURCE, build_inputs, write_program

from meshvm import Client, MeshvmError


@pytest.fixture
def program(tmp_path: Path) -> Path:
    return write_program(tmp_path, COUNTER_SOURCE)


def get_count(client: Client, partition: str) -> int:
    return int((client.get(partition, "counter") or {"count": 0})["count"])


def list_job_ids(client: Client) -> set[str]:
    return {job["id"] for job in client.list_jobs()}


@contextmanager
def spawn_script(address: str, statements: str) -> Iterator[subprocess.Popen[str]]:
    script = f"import sys\nsys.path = {sys.path}\nimport meshvm\nclient = meshvm.Client({address!r})\n{statements}"
    with subprocess.Popen([sys.executable, "-c", script], stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT])
def test_repeated_launch_resumes_the_job_of_a_killed_caller(
    client: Client, address: str, program: Path, signal_number: int
) -> None:
    partition, earlier_job_ids = f"killed/{signal_number}", list_job_ids(client)
    inputs = list(build_inputs(partition, [1] * 1000))
    statements = (
        "import signal\nsignal.signal(signal.SIGINT, signal.default_int_handler)\n"
        f"client.launch({str(program)!r}, {inputs}, rate=20)"
    )
    with spawn_script(address, statements) as process:
        wait_until(lambda: get_count(client, partition) > 0)
        process.send_signal(signal_number)
        assert process.wait(TIMEOUT_SECONDS) == -signal_number
    assert get_count(client, partition) < len(inputs)
    job = client.launch(program, inputs)
    assert list_job_ids(client) - earlier_job_ids == {job.id}
    assert len(list(job.stream_results())) == get_count(client, partition) == len(inputs)


def test_run_fails_if_the_quorum_is_lost_after_its_last_result(start_cluster: StartCluster, program: Path) -> None:
    nodes = start_cluster()
    client = Client(nodes[0]["address"])
    results = Client(nodes[0]["address"], request_timeout=4).run(program, build_inputs("quorum", [1]))
    assert next(results).status == "completed"
    try:
        for node in nodes[1:]:
            os.kill(node["pid"], signal.SIGSTOP)
        with pytest.raises(MeshvmError, match="served no request"):
            next(results)
    finally:
        for node in nodes[1:]:
            os.kill(node["pid"], signal.SIGCONT)
    try:
        client.run(program, build_inputs("quorum", [1])).wait()
    except MeshvmError as error:
        assert results.job.id in str(error)
    assert get_count(client, "quorum") == 1


def test_run_as_a_statement_executes_once_per_call(client: Client, program: Path) -> None:
    for expected_count in (30, 60):
        client.run(program, build_inputs("statement", [1] * 30), rate=200)
        assert get_count(client, "statement") == expected_count
    with pytest.raises(MeshvmError, match="1 failed"):
        client.run(program, build_inputs("statement", [0, 1]))


def test_unread_run_is_launched_before_the_interpreter_exits(client: Client, address: str, program: Path) -> None:
    inputs, earlier_job_ids = list(build_inputs("unread", [1] * 30)), list_job_ids(client)
    with spawn_script(address, f"results = client.run({str(program)!r}, {inputs}, rate=100)") as process:
        assert "were not read" in process.communicate(timeout=TIMEOUT_SECONDS)[1]
        assert process.returncode == 0
    wait_until(lambda: get_count(client, "unread") == len(inputs))
    (job_id,) = list_job_ids(client) - earlier_job_ids
    assert client.get_job(job_id).get_status()["is_launch_complete"]
    with pytest.raises(MeshvmError, match=job_id):
        _ = client.run(program, inputs)
    assert len(list(client.run(program, inputs, job_id=job_id))) == get_count(client, "unread") == len(inputs)


def test_errors_are_raised_if_sigchld_is_ignored(client: Client, tmp_path: Path) -> None:
    previous_handler = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        with pytest.raises(MeshvmError, match="key"):
            client.import_records([{"partition": "sigchld", "value": 1}])
        with pytest.raises(MeshvmError, match=r"program\.py:1"):
            _ = client.run(write_program(tmp_path, "import os\n"), build_inputs("sigchld", [1]))
    finally:
        signal.signal(signal.SIGCHLD, previous_handler)


def test_interrupted_iterator_does_not_end_normally(client: Client, program: Path) -> None:
    results = client.run(
        program, build_inputs("alarm", [ENDLESS_HOP_COUNT]), job_id="alarm", max_hops=ENDLESS_HOP_COUNT
    )
    previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            next(results)
    finally:
        signal.signal(signal.SIGALRM, previous_handler)
        results.job.delete()
    with pytest.raises(MeshvmError, match="closed before its end"):
        next(results)


def test_other_threads_use_the_client_while_one_waits(client: Client, tmp_path: Path) -> None:
    program, is_waiting = write_program(tmp_path, GATED_COUNTER_SOURCE), threading.Event()
    results = client.run(program, build_inputs("threads", [2]), max_hops=ENDLESS_HOP_COUNT)

    def read_status() -> str:
        is_waiting.set()
        (result,) = results
        return result.status

    with ThreadPoolExecutor(8) as pool:
        status = pool.submit(read_status)
        is_waiting.wait()
        assert list(pool.map(client.get, ["threads"] * 200, ["open"] * 200)) == [None] * 200
        client.import_records([{"partition": "threads", "key": "open", "value": True}])
        assert status.result(TIMEOUT_SECONDS) == "completed"


def test_forked_children_reconnect_and_cannot_read_inherited_iterators(client: Client, program: Path) -> None:
    earlier_job_ids = list_job_ids(client)
    runs = [client.run(program, build_inputs("fork", [1]))]

    def run_in_child(program_id: str) -> None:
        with pytest.raises(MeshvmError, match="before a fork"):
            next(runs.pop())
        client.run(program, input={"partition": "fork", "hop_count": 1}, id=program_id)

    children = [
        multiprocessing.get_context("fork").Process(target=run_in_child, args=[id], daemon=True) for id in "abc"
    ]
    for child in children:
        child.start()
    for child in children:
        child.join(TIMEOUT_SECONDS)
        assert child.exitcode == 0
    assert [result.status for result in runs[0]] == ["completed"]
    assert get_count(client, "fork") == len(list_job_ids(client) - earlier_job_ids) == 4
