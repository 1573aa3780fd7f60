"""Calls and retries run exactly once while node processes are killed and paused."""

import json
import os
import select
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import TIMEOUT_SECONDS, find_executable, wait_until

from meshvm import Client, MeshvmError

NODE_COUNT = 3
RETRY_PROGRAM_COUNT = 12
PARTITIONS = [f"p{index}" for index in range(4)]
# Each execution takes the next ticket of every partition, so a lost or repeated one leaves a duplicate or a gap.
SOURCE = f"""from meshvm import get, hop, put
def main(divisor):
    1 // divisor
    tickets = []
    for partition in {PARTITIONS}:
        hop(partition)
        tickets.append(get("ticket") or 0)
        put("ticket", tickets[-1] + 1)
    return tickets
"""


@pytest.fixture
def start_nodes(tmp_path):
    """Yield a function that starts the nodes that are not running, and describes all."""

    def run_cluster_command(*arguments):
        return subprocess.check_output([find_executable(), "cluster", *arguments, f"--data-dir={tmp_path}/cluster"])

    def start_missing_nodes():
        run_cluster_command("up", f"--nodes={NODE_COUNT}")
        return json.loads(run_cluster_command("status", "--json"))["nodes"]

    yield start_missing_nodes
    run_cluster_command("down")


def kill_process(pid):
    with open(os.pidfd_open(pid), "rb", buffering=0) as process:
        os.kill(pid, signal.SIGKILL)
        assert select.select([process], [], [], TIMEOUT_SECONDS)[0], f"the process {pid} did not exit"


def test_calls_and_retries_run_exactly_once(start_nodes, tmp_path):
    nodes = start_nodes()
    clients = [Client(",".join(node["address"] for node in nodes)) for _ in range(2)]
    program, fixed_program = tmp_path / "tickets.py", tmp_path / "fixed.py"
    program.write_text(SOURCE)
    fixed_program.write_text(SOURCE.replace("1 // divisor", "pass"))

    def call_program(client, name):
        result = client.call("calls", program, id=name, input=1)
        assert result.status == "completed", result
        return {name: result.value}

    def retry_job(client, name):
        inputs = [{"id": f"{name}/{index}", "input": index % 3} for index in range(RETRY_PROGRAM_COUNT)]
        job = client.launch(program, inputs, job_id=name)
        try:
            results = list(job.retry(fixed_program, retry_number=1))
        except MeshvmError as error:
            # Of two simultaneous retries, one is refused.
            assert "has started meanwhile; repeat the command" in str(error)
            results = list(job.retry(fixed_program, retry_number=1))
        assert [result.status for result in results] == ["completed"] * RETRY_PROGRAM_COUNT, results
        return {result.id: result.value for result in results}

    # Both clients make the same requests at the same time.
    workers = [(function, client, []) for function in (call_program, retry_job) for client in clients]
    stop_event = threading.Event()

    def run_worker(function, client, outcomes):
        while not stop_event.is_set():
            outcomes.append(function(client, f"{function.__name__}-{len(outcomes)}"))

    with ThreadPoolExecutor(len(workers)) as executor:
        futures = [executor.submit(run_worker, *worker) for worker in workers]

        def wait_for_progress():
            targets = [(outcomes, len(outcomes) + 3) for _, _, outcomes in workers]
            wait_until(
                lambda: (
                    any(future.done() and future.result() for future in futures)
                    or all(len(outcomes) >= count for outcomes, count in targets)
                )
            )

        try:
            for index in range(NODE_COUNT):
                wait_for_progress()
                os.kill(nodes[index]["pid"], signal.SIGSTOP)
                try:
                    wait_for_progress()
                finally:
                    os.kill(nodes[index]["pid"], signal.SIGCONT)
                wait_for_progress()
                kill_process(nodes[index - 1]["pid"])
                wait_for_progress()
                nodes = start_nodes()
        finally:
            stop_event.set()
        for future in futures:
            future.result()

    tickets = {}
    for _, _, outcomes in workers:
        for outcome in outcomes:
            for name, value in outcome.items():
                assert tickets.setdefault(name, value) == value, name
    for index, partition in enumerate(PARTITIONS):
        assert sorted(value[index] for value in tickets.values()) == list(range(len(tickets)))
        assert clients[0].get(partition, "ticket") == len(tickets)
