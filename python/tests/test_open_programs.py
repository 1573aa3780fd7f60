"""Open bugs of programs and jobs. Each test asserts the correct behavior, and is expected to fail."""

import json
import multiprocessing
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import find_executable, mark_open_bug, wait_until
from test_s3 import Cluster

from meshvm import MeshvmError

EDIT_SOURCE = """from meshvm import add, hop, put
def main(request):
    hop("shop")
    if "record" in request:
        put("item", request["record"])
    else:
        add("item", "sold", request["amount"])
"""
ATOMIC_SOURCE = """from meshvm import atomic, get, hop, put, update
@atomic
def main(request):
    hop("orders")
    order = get("order")
    update("order", {"status": "pending"})
    hop("stock")
    put("reserved", order["count"])
    hop("orders")
    put("order", {**order, "status": "confirmed"})
"""
SLOT_SOURCE = """class Base:
    __slots__ = ()
class Parcel(Base):
    __slots__ = ("weight",)
Base.weight = 1
WEIGHT = getattr(Parcel(), "weight", None)
def main(request):
    return WEIGHT
"""


@mark_open_bug("the member of the base is visible")
def test_slot_hides_a_later_member_of_its_base_in_a_top_level(client, tmp_path):
    program = tmp_path / "slots.py"
    program.write_text(SLOT_SOURCE)
    (result,) = client.run(program, input=0, job_id="slots")
    assert result.status == "completed"
    assert result.value is None, "the member of the base is visible"


@mark_open_bug("the undo has a conflict")
def test_undone_additions_to_a_new_field_do_not_block_an_earlier_undo(client, tmp_path):
    program = tmp_path / "edit.py"
    program.write_text(EDIT_SOURCE)
    client.import_records([{"partition": "shop", "key": "item", "value": {"price": 100}}])
    launches = [("reprice", {"record": {"price": 200}})]
    launches += [(job_id, {"amount": 1}) for job_id in ("web", "store", "web")]
    for index, (job_id, request) in enumerate(launches):
        (result,) = client.run(program, input=request, id=str(index), job_id=job_id)
        assert result.status == "completed"
    for job_id in ("store", "web"):
        assert client.get_job(job_id).undo()["conflict_count"] == 0
    assert client.get_job("reprice").undo()["conflict_count"] == 0, "the undo has a conflict"
    assert client.get("shop", "item") == {"price": 100}


@mark_open_bug("ConflictError")
def test_atomic_program_has_no_conflict_with_its_own_update(client, tmp_path):
    program = tmp_path / "confirm.py"
    program.write_text(ATOMIC_SOURCE)
    client.import_records([{"partition": "orders", "key": "order", "value": {"count": 2, "status": "new"}}])
    (result,) = client.run(program, input=0, job_id="confirm")
    assert result.status == "completed", result.error
    assert client.get("orders", "order") == {"count": 2, "status": "confirmed"}


@mark_open_bug("a forked child hangs")
@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_child_that_is_forked_during_a_compilation_compiles(client, tmp_path):
    # The source is large enough for the compiler with one permit. Its error ends each call after the compilation.
    program, stop_event, call_times = tmp_path / "rates.py", threading.Event(), []
    program.write_text(f"RATES = {list(range(20_000))}\ndef main(request):\n    return (\n")

    def compile_program():
        with pytest.raises(MeshvmError, match="rates.py"):
            client.launch(program, input=0, job_id="rates")

    def compile_repeatedly():
        while not stop_event.is_set():
            compile_program()
            call_times.append(time.monotonic())

    # Threads queue for the permit, so it is almost always taken. Several children exclude a success by chance.
    children = [multiprocessing.get_context("fork").Process(target=compile_program) for _ in range(16)]
    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(compile_repeatedly) for _ in range(4)]

        def wait_for_calls(call_count):
            target_count = len(call_times) + call_count
            wait_until(lambda: len(call_times) >= target_count or any(f.done() and f.result() for f in futures))

        try:
            for child in children:
                wait_for_calls(2)
                child.start()
            wait_for_calls(100)
            exit_codes = [child.exitcode for child in children]
        finally:
            stop_event.set()
            for child in filter(lambda child: child.pid, children):
                child.kill()
                child.join()
    assert None not in exit_codes, "a forked child hangs"
    assert set(exit_codes) == {0}


@mark_open_bug("the new job is deleted")
def test_deletion_by_age_keeps_a_new_job_after_all_clocks_were_corrected(tmp_path):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if library is None:
        pytest.skip("libfaketime is not installed")
    offset_path, program, directory = tmp_path / "offset", tmp_path / "echo.py", tmp_path / "cluster"
    offset_path.write_text("-31d")
    program.write_text("def main(request):\n    return request\n")
    variables = {
        "PATH": os.environ["PATH"],
        "LD_PRELOAD": str(library),
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }
    try:
        cluster = Cluster(directory, variables, 3)
        command = [find_executable(), f"--address={cluster.nodes[0]['address']}", "run", program]
        subprocess.check_output([*command, "--input=0", "--job-id=new"], env=variables)
        (tmp_path / "next-offset").write_text("+0d")
        (tmp_path / "next-offset").replace(offset_path)

        def are_clocks_correct():
            nodes = json.loads(cluster.run_command("status", "--json"))["nodes"]
            return all(node["gauges"].get("unix_time_seconds", 0) > time.time() - 3600 for node in nodes)

        wait_until(are_clocks_correct)
        assert cluster.client.delete_jobs(older_than="30d") == [], "the new job is deleted"
    finally:
        subprocess.check_output([find_executable(), "cluster", "down", f"--data-dir={directory}"])
