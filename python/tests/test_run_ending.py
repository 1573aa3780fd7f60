"""A call that has not returned is resumed or refused, and one that executes nothing is never silent."""

import signal
import sys
from contextvars import copy_context
from functools import partial
from itertools import chain
from pathlib import Path
from types import SimpleNamespace

import pytest
from conftest import TIMEOUT_SECONDS, wait_until
from test_client import COUNTER_SOURCE, build_inputs, write_program
from test_client_lifecycle import get_count, list_job_ids, spawn_script

from meshvm import Client, MeshvmError, Result, Run
from meshvm._client import _is_direct_call

# Raises a signal when the extension module has ended the run, before the package returns to its caller.
SIGNAL_HOOK = """
import signal
from meshvm._stream import CallReader
signal.signal(signal.SIGINT, signal.default_int_handler)
read_event = CallReader.read_event
def read_event_and_raise_signal(reader):
    is_last = "result_count" in reader.summary
    has_event = read_event(reader)
    if is_last:
        signal.raise_signal({signal_number})
    return has_event
CallReader.read_event = read_event_and_raise_signal
"""
DELEGATING_GENERATOR = "def generate_results(): yield from client.run({})\n"
# Leaving the block sends SIGTERM to the worker.
POOL_SCRIPT = """
import multiprocessing
def read_result(): global results; results = client.run({{}}); {}
with multiprocessing.get_context('fork').Pool(1) as pool: pool.apply(read_result)
"""


def run_script(address: str, statements: str) -> int:
    with spawn_script(address, statements) as process:
        print(process.communicate(timeout=TIMEOUT_SECONDS)[1])
        return process.returncode


@pytest.mark.parametrize(
    ("call", "signal_number"),
    [
        ("list(client.run({}))", signal.SIGINT),
        ("client.run({})", signal.SIGINT),
        ("client.run({}).to_pandas()", signal.SIGINT),
        ("client.launch({})", signal.SIGINT),
        ("client.launch({})", signal.SIGKILL),
        ("client.run({}).wait()", signal.SIGKILL),
    ],
)
def test_call_that_ends_by_a_signal_is_not_executed_again(
    client: Client, address: str, tmp_path: Path, call: str, signal_number: int
) -> None:
    program, earlier_job_ids = write_program(tmp_path, COUNTER_SOURCE), list_job_ids(client)
    request = {"partition": tmp_path.name, "hop_count": 1}
    statement = call.format(f"{str(program)!r}, input={request}")
    assert run_script(address, SIGNAL_HOOK.format(signal_number=signal_number) + statement) == -signal_number
    (job_id,) = list_job_ids(client) - earlier_job_ids
    if signal_number == signal.SIGKILL:
        with pytest.raises(MeshvmError, match=job_id):
            client.run(program, input=request)
        client.run(program, input=request, job_id=job_id)
    else:
        client.run(program, input=request)
    assert get_count(client, tmp_path.name) == 1


def test_interrupted_retry_is_not_executed_again(client: Client, address: str, tmp_path: Path) -> None:
    source = "from meshvm import add, hop\ndef main(name):\n    hop(name)\n    add('counter', 'count', 1)\n    1 / 0"
    client.run(write_program(tmp_path, source), input="retried", job_id="retried").wait()
    statement = "client.get_job('retried').retry(repeat_writes=True).wait()"
    assert run_script(address, SIGNAL_HOOK.format(signal_number=signal.SIGINT) + statement) == -signal.SIGINT
    for expected_count in (2, 3, 4):
        client.get_job("retried").retry(repeat_writes=True).wait()
        assert get_count(client, "retried") == expected_count


@pytest.mark.parametrize(
    "statement",
    [
        "launch()",
        "import atexit; atexit.register(launch)",
        "import multiprocessing; multiprocessing.get_context('fork').Process(target=launch).start()",
    ],
)
def test_process_that_exits_after_its_call_starts_a_new_job_each_time(
    client: Client, address: str, tmp_path: Path, statement: str
) -> None:
    program, request = write_program(tmp_path, COUNTER_SOURCE), {"partition": tmp_path.name, "hop_count": 1}
    arguments = f"{str(program)!r}, input={request}, output={str(tmp_path / 'results.jsonl')!r}"
    for expected_count in (1, 2):
        assert run_script(address, f"launch = lambda: client.run({arguments})\n{statement}") == 0
        assert get_count(client, tmp_path.name) == expected_count


def test_call_after_a_dropped_iterator_is_refused(client: Client, tmp_path: Path) -> None:
    program, request = write_program(tmp_path, COUNTER_SOURCE), {"partition": "dropped", "hop_count": 1}
    job_id = client.run(program, input=request).job.id
    with pytest.raises(MeshvmError, match=f"(?s)not read.*--job-id {job_id}"):
        _ = client.run(program, input=request)
    wait_until(lambda: get_count(client, "dropped") == 1)


def test_retry_after_a_dropped_iterator_needs_its_number(client: Client, tmp_path: Path) -> None:
    job = client.launch(write_program(tmp_path, "def main(request):\n    1 / 0"), input=0, job_id="dropped-retry")
    assert job.retry().job == job
    with pytest.raises(MeshvmError, match="(?s)--retry-number 1.*--retry-number 2"):
        _ = job.retry()
    job.retry(retry_number=1).wait()
    assert len(job.get_status()["retries"]) == 1
    status = next(job.retry()).status
    with pytest.raises(MeshvmError, match="--retry-number 3"):
        _ = job.retry()
    job.retry(retry_number=3).wait()
    assert (status, len(job.get_status()["retries"])) == ("failed", 3)


@pytest.mark.parametrize(
    "statement",
    [
        "next(client.run({}))",
        "results = client.run({}); next(results)\ntry: 1 / 0\nexcept ZeroDivisionError: del results",
        "results = client.run({}); list(zip([0], results))",
        DELEGATING_GENERATOR + "next(generate_results())",
        DELEGATING_GENERATOR + "results = generate_results(); list(zip([0], results))",
        "def read_result(): global results; results = client.run({}); next(results)\n"
        "import multiprocessing; child = multiprocessing.get_context('fork').Process(target=read_result)\n"
        "child.start(); child.join()",
        POOL_SCRIPT.format("next(results)"),
    ],
)
def test_call_after_reading_all_results_without_the_end_is_refused(
    client: Client, address: str, tmp_path: Path, statement: str
) -> None:
    program, request = write_program(tmp_path, COUNTER_SOURCE), {"partition": tmp_path.name, "hop_count": 1}
    assert run_script(address, statement.format(f"{str(program)!r}, input={request}")) == 0
    with pytest.raises(MeshvmError, match="--new-job"):
        client.run(program, input=request)


@pytest.mark.parametrize(
    ("statement", "exit_status"),
    [
        ("for result in client.run({}): 1 / 0", 1),
        ("results = client.run({}); next(results)\ntry: 1 / 0\nfinally: del results", 1),
        (DELEGATING_GENERATOR + "for result in generate_results(): 1 / 0", 1),
        ("results = client.run({}); next(results); results.close()", 0),
        (POOL_SCRIPT.format("next(results); results.close()"), 0),
    ],
)
def test_crash_or_close_after_the_last_result_is_resumed(
    client: Client, address: str, tmp_path: Path, statement: str, exit_status: int
) -> None:
    program, request = write_program(tmp_path, COUNTER_SOURCE), {"partition": tmp_path.name, "hop_count": 1}
    assert run_script(address, statement.format(f"{str(program)!r}, input={request}")) == exit_status
    client.run(program, input=request)
    assert get_count(client, tmp_path.name) == 1


def test_retained_frames_do_not_delay_the_release(client: Client, address: str, tmp_path: Path) -> None:
    program, request = write_program(tmp_path, COUNTER_SOURCE), {"partition": tmp_path.name, "hop_count": 1}
    hook = "import sys; frames = []; sys.setprofile(lambda frame, *_: frames.append((frame, dict(frame.f_locals))))\n"
    assert run_script(address, hook + 2 * f"client.run({str(program)!r}, input={request}).wait()\n") == 0
    assert get_count(client, tmp_path.name) == 2


def test_crash_before_the_first_result_is_resumed(client: Client, address: str, tmp_path: Path) -> None:
    program, inputs = write_program(tmp_path, COUNTER_SOURCE), list(build_inputs("crashed", [1] * 4))[1:]
    assert run_script(address, f"results = client.run({str(program)!r}, {inputs})\n1 / 0") == 1
    assert len(list(client.run(program, inputs))) == get_count(client, "crashed") == 3


def test_parameters_of_none_are_those_of_the_job(client: Client, tmp_path: Path) -> None:
    source = "from meshvm import get_parameters\ndef main(request):\n    print(get_parameters())\n    1 / 0"
    job = client.launch(write_program(tmp_path, source), input=0, job_id="parameters", parameters=5)
    assert [result.output for result in job.retry(parameters=None)] == ["5\n"]
    assert client.call(job.id, id="call", input=None, parameters=None).output == "5\n"


def test_run_that_a_builtin_calls_within_a_statement_keeps_its_results(client: Client, tmp_path: Path) -> None:
    run_batch = partial(client.run, write_program(tmp_path, "def main(number): return number"), job_id="mapped")
    batches = [[{"id": str(number), "input": number}] for number in range(2)]
    results: list[Result] = []
    results.extend(chain.from_iterable(map(run_batch, batches)))
    assert [result.value for result in results] == [0, 1]
    runs: list[Run] = []
    runs.extend(map(run_batch, batches))
    assert (runs[0].wait()["result_count"], list(runs[0])) == (1, [])
    assert runs[1].to_arrow()["value"].to_pylist() == [1]


def test_attribute_named_run_is_not_taken_for_the_call(client: Client, tmp_path: Path) -> None:
    run_batch = partial(client.run, write_program(tmp_path, "def main(number): return number"))
    batches, runs = [[{"id": "attribute", "input": 7}]], list[Run]()
    state = SimpleNamespace(run=SimpleNamespace(parts=runs), retry=[runs.extend])
    state.run.parts.extend(map(run_batch, batches))
    state.retry[0](map(run_batch, batches))
    assert [[result.value for result in run] for run in runs] == [[7], [7]]
    copy_context().run(runs.extend, map(run_batch, batches))
    with pytest.raises(MeshvmError, match="discarded its results"):
        list(runs[2])


def test_pool_worker_that_exhausts_its_run_starts_a_new_job_each_time(
    client: Client, address: str, tmp_path: Path
) -> None:
    program, request = write_program(tmp_path, COUNTER_SOURCE), {"partition": tmp_path.name, "hop_count": 1}
    script = POOL_SCRIPT.format("assert len(list(results)) == 1").format(f"{str(program)!r}, input={request}")
    for expected_count in (1, 2):
        assert run_script(address, script) == 0
        assert get_count(client, tmp_path.name) == expected_count


@pytest.mark.parametrize("statement", ["x.run(1)", "x.run(1, y=2)", "x.run(*[1])", "(x or x\n).retry(\ny=x.run)"])
def test_statement_that_calls_run_is_direct(statement: str) -> None:
    answers = []

    def record_answer(*arguments: object, **options: object) -> None:
        answers.append(_is_direct_call(sys._getframe(1)))

    exec(statement, {"x": SimpleNamespace(run=record_answer, retry=record_answer)})
    assert answers == [True]
