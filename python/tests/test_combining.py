"""`run --combine` on a cluster, in a dry run and in `meshvm.testing`."""

import json
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

import pyarrow.parquet
import pytest
from conftest import find_executable, wait_until

from meshvm import Client, CombinedResult, MeshvmError, Result
from meshvm.testing import Store

MAIN = """from meshvm import add, get, get_parameters, hop, map_parallel

def visit(number):
    hop(get_parameters()["partition"])
    add("counter", "count", 1)
    return [number]

def main(number):
    if number in get_parameters().get("failing", []):
        raise KeyError(number)
    print("discarded")
    return visit(number)
"""
ATOMIC_MAIN = MAIN.replace("map_parallel", "atomic").replace("def main", "@atomic\ndef main")
COMBINE = "def combine(left, right):\n    {statement}\n    return sorted(left + right)\n"
NUMBERS = list(range(40))
INPUTS = [{"id": str(number), "input": number} for number in NUMBERS]


def write_program(directory: Path, statement: str = "pass", main: str = MAIN) -> Path:
    (directory / "sweep.py").write_text(main + COMBINE.format(statement=statement))
    return directory / "sweep.py"


def create_options(directory: Path, **parameters: Any) -> dict[str, Any]:
    return {"combine": True, "parameters": {"partition": directory.name, **parameters}}


def list_numbers(results: list[Result]) -> list[int]:
    return sorted(number for result in results for number in result.value or [])


def count_visits(client: Client, directory: Path) -> int:
    return int((client.get(directory.name, "counter") or {"count": 0})["count"])


@pytest.mark.parametrize(
    ("main", "statement"),
    [
        (MAIN, "pass"),
        (MAIN, "sum(index for index in range(200_000))"),
        (ATOMIC_MAIN, "pass"),
        (ATOMIC_MAIN, "sum(index for index in range(200_000))"),
        (MAIN.replace("return visit(number)", "return map_parallel(visit, [number])[0]"), "pass"),
    ],
    ids=["plain", "long", "atomic", "long-atomic", "children"],
)
def test_each_value_is_folded_once(client: Client, tmp_path: Path, main: str, statement: str) -> None:
    program, options = write_program(tmp_path, statement, main), create_options(tmp_path)
    expected = CombinedResult.create(NUMBERS, None, len(NUMBERS))
    assert Store().run_combined(program, NUMBERS, parameters=options["parameters"]) == [expected]
    *writing_results, last = client.dry_run(program, INPUTS, **options)
    assert (len(writing_results), last, count_visits(client, tmp_path)) == (len(NUMBERS), expected, 0)
    for _ in range(2):
        assert list(client.run(program, INPUTS, job_id=tmp_path.name, **options)) == [expected]
    job = client.get_job(tmp_path.name)
    assert list(job.stream_results()) == [expected]
    assert list(job.stream_results(status="failed")) == []
    summary = job.stream_results().wait()
    assert (summary["status_counts"], summary["write_count"]) == ({"completed": len(NUMBERS)}, len(NUMBERS))
    assert (job.get_status()["combines"], job.trace_program("7")["status"]) == (True, "completed")
    assert count_visits(client, tmp_path) == len(NUMBERS)
    job.delete()


def test_retry_adds_the_missing_values_and_cannot_change_combine(client: Client, tmp_path: Path) -> None:
    program, options = write_program(tmp_path), create_options(tmp_path, failing=[3, 4, 5])
    for results in [
        client.run(program, INPUTS, job_id=tmp_path.name, **options),
        client.dry_run(program, INPUTS[3:6], **options),
        Store().run_combined(program, NUMBERS, parameters=options["parameters"]),
    ]:
        assert sorted((result.id, result.status) for result in results) == [(id, "failed") for id in "345"]
    job = client.get_job(tmp_path.name)
    assert [result.id for result in job.retry(parameters={"partition": tmp_path.name, "failing": [4]})] == ["4"]
    with pytest.raises(MeshvmError, match="use `meshvm job retry"):
        client.run(program, retry_failed=tmp_path.name, **options)
    with pytest.raises(MeshvmError, match="a retry cannot change `combine`"):
        job.retry(write_program(tmp_path, "left = []"))
    repaired = write_program(tmp_path, main=MAIN.replace("raise KeyError(number)", "pass\n\n"))
    for results in [job.retry(repaired), job.retry(), job.stream_results()]:
        assert list(results) == [CombinedResult.create(NUMBERS, None, len(NUMBERS))]
    assert count_visits(client, tmp_path) == len(NUMBERS)


@pytest.mark.parametrize(
    ("statement", "error_type"),
    [
        ("assert 7 not in left + right", "AssertionError"),
        ("assert len(left + right) < 40", "AssertionError"),
        ("while True: pass", "GasExhausted"),
        ("hop('other')", "RuntimeError"),
        ("map_parallel(visit, [1])", "RuntimeError"),
        ("get('counter')", "RuntimeError"),
        ("return {1, 2}", "TypeError"),
    ],
    ids=["at-home", "final-fold", "gas", "hop", "children", "read", "not-json"],
)
def test_failed_combine_loses_nothing(client: Client, tmp_path: Path, statement: str, error_type: str) -> None:
    program, options = write_program(tmp_path, statement), create_options(tmp_path)
    with pytest.raises(MeshvmError, match=f"has no combined value: {error_type}"):
        client.run(program, INPUTS, job_id=tmp_path.name, gas=20_000_000, **options)
    outputs = [list(client.get_job(tmp_path.name).stream_results())]
    if error_type != "GasExhausted":
        outputs.append(Store().run_combined(program, NUMBERS, parameters=options["parameters"]))
    for *results, last in outputs:
        assert (type(last), last.status, last.error and last.error["type"]) == (CombinedResult, "failed", error_type)
        assert (list_numbers(results), sum(result.program_count for result in results)) == (NUMBERS, len(NUMBERS))
    assert error_type in client.get_job(tmp_path.name).get_status()["combine_error"]
    *_, last = client.dry_run(program, INPUTS, gas=20_000_000, **options)
    assert last.error and last.error["type"] == error_type
    assert count_visits(client, tmp_path) == len(NUMBERS)


def test_list_shows_a_failure_whose_output_nobody_has_read(client: Client, tmp_path: Path) -> None:
    job = client.launch(write_program(tmp_path, "1 // 0"), INPUTS, job_id=tmp_path.name, **create_options(tmp_path))
    wait_until(lambda: job.get_status()["finished_count"] == len(NUMBERS))
    assert "ZeroDivisionError" in job.get_status()["combine_error"]
    # The second list has cached counts.
    for _ in range(2):
        [listing] = client.list_jobs(prefix=tmp_path.name)
        assert (listing["outcome"], "ZeroDivisionError" in listing["combine_error"]) == ("failed", True)


def test_other_uses_of_the_values_are_refused(client: Client, tmp_path: Path) -> None:
    program, options, job_id = write_program(tmp_path), create_options(tmp_path), tmp_path.name
    client.run(program, INPUTS, job_id=job_id, **options)
    with pytest.raises(MeshvmError, match="has not kept the values"):
        client.run(program, inputs_from=job_id)
    with pytest.raises(MeshvmError, match="would not keep the value of a call"):
        client.call(job_id, id="new", input=1)
    with pytest.raises(MeshvmError, match="already exists"):
        client.run(program, INPUTS, job_id=job_id, parameters=options["parameters"])
    with pytest.raises(MeshvmError, match="already exists"):
        client.run(write_program(tmp_path, "left = []"), INPUTS, job_id=job_id, **options)
    for definition, message in [("", "no function `combine`"), ("def combine(left): pass", "exactly two arguments")]:
        program.write_text(MAIN + definition)
        with pytest.raises(MeshvmError, match=message):
            client.run(program, INPUTS, **options)
    assert count_visits(client, tmp_path) == len(NUMBERS)


def test_command_line_and_http_write_one_line(address: str, tmp_path: Path) -> None:
    def run_command(*arguments: str) -> tuple[int, str]:
        command = [find_executable(), f"--address={address}", *arguments]
        process = subprocess.run(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True, check=False)
        return process.returncode, process.stdout

    source = "def main(number): return number\ndef combine(left, right): return left + right\n"
    body = json.dumps({"job_id": "http", "source": source, "inputs": INPUTS, "combine": True}).encode()
    urllib.request.urlopen(urllib.request.Request(f"http://{address}/v1/jobs", body)).close()
    expected = '{"combined":780,"program_count":40}\n'
    with urllib.request.urlopen(f"http://{address}/v1/jobs/http/results") as response:
        assert response.read().decode() == expected
    assert run_command("job", "results", "http") == (0, expected)
    assert run_command("job", "results", "http", "--output=sum.parquet") == (0, "")
    assert pyarrow.parquet.read_table(tmp_path / "sum.parquet")["combined"].to_pylist() == [780]

    (tmp_path / "sum.py").write_text(source)
    (tmp_path / "inputs.jsonl").write_text("\n".join(map(json.dumps, INPUTS)))
    for option in ["--dry-run", "--new-job"]:
        assert run_command("run", "sum.py", "--inputs=inputs.jsonl", "--combine", option) == (0, expected)
    empty_run = run_command("run", "sum.py", "--partitions=none/", "--allow-empty", "--combine")
    assert empty_run == (0, '{"combined":null,"program_count":0}\n')
    (tmp_path / "sum.py").write_text(source.replace("+", "// 0 +"))
    exit_code, output = run_command("run", "sum.py", "--inputs=inputs.jsonl", "--combine")
    assert (exit_code, json.loads(output.splitlines()[-1])["combine_error"]["type"]) == (1, "ZeroDivisionError")
