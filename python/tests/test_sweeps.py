"""`run --partitions` and `run --inputs URL`, whose programs the nodes list and launch."""

import json
import os
import signal
import subprocess
import urllib.error
import urllib.request
from concurrent import futures
from contextlib import suppress

import pyarrow
import pyarrow.parquet
import pytest
from conftest import TIMEOUT_SECONDS, find_executable, wait_until

from meshvm import Client, CombinedResult, MeshvmError, Partitions

SOURCE = """from meshvm import add, hop, put

def main(request):
    hop(request["partition"] + "/copy")
    put("copy", 1)
    hop(request["partition"])
    add("counter", "run_count", 1)
    return 1

def combine(left, right):
    return left + right
"""
PROGRAM_COUNT = 120
NAMES = [f"p/{index}" for index in range(PROGRAM_COUNT)]


def prepare_sweep(client, directory):
    """Return the program and the prefix of new partitions."""
    client.import_records({"partition": f"{directory.name}/{name}", "key": "seed", "value": 0} for name in NAMES)
    (directory / "count.py").write_text(SOURCE)
    return directory / "count.py", f"{directory.name}/"


def assert_each_ran_once(client, prefix):
    counters = {
        row["partition"]: row["value"] for row in client.export_records(partitions=prefix) if row["key"] == "counter"
    }
    assert counters == {prefix + name: {"run_count": 1} for name in NAMES}


def start_slow_run(address, job_id, *arguments, rate=20):
    """Return the process of a run that launches `rate` programs per second, once its first program has ended."""
    command = [find_executable(), f"--address={address}", "run", *arguments, f"--job-id={job_id}", f"--rate={rate}"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE)
    assert process.stdout.readline()
    return process


def write_inputs(client, directory, prefix):
    """Return the URL of files in three formats, with one row for each partition."""
    (directory / "inputs").mkdir()
    client.add_location(directory.name, directory.as_uri())
    ids = [prefix + name for name in NAMES]
    lines = [json.dumps({"id": id, "input": {"partition": id}}) for id in ids[:40]]
    (directory / "inputs/a.jsonl").write_text("\n".join(lines))
    (directory / "inputs/b.csv").write_text("id,partition\n" + "".join(f"{id},{id}\n" for id in ids[40:80]))
    pyarrow.parquet.write_table(pyarrow.table({"id": ids[80:], "partition": ids[80:]}), directory / "inputs/c.parquet")
    return (directory / "inputs").as_uri()


def post_job(address, **body):
    request = urllib.request.Request(f"http://{address}/v1/jobs", json.dumps({"source": SOURCE, **body}).encode())
    with urllib.request.urlopen(request) as response:
        return json.load(response)


@pytest.mark.parametrize("has_url", [False, True], ids=["partitions", "url"])
def test_launches_outlast_the_client_and_the_coordinator(start_cluster, tmp_path, has_url):
    nodes = start_cluster(node_count=5)
    address = ",".join(node["address"] for node in nodes)
    client = Client(address)
    program, prefix = prepare_sweep(client, tmp_path)
    source = f"--inputs={write_inputs(client, tmp_path, prefix)}" if has_url else f"--partitions={prefix}"
    with start_slow_run(address, "sweep", program, source) as process:
        process.kill()
    assert [job["outcome"] for job in client.list_jobs()] == ["running"]
    # The first node leads the metadata shard, and so coordinates. Each node launches for the shards that it leads.
    os.kill(nodes[0]["pid"], signal.SIGKILL)
    assert sorted(result.id for result in client.get_job("sweep").stream_results()) == sorted(
        prefix + name for name in NAMES
    )
    assert_each_ran_once(client, prefix)
    assert client.list_operations()[0]["new_count"] == PROGRAM_COUNT


@pytest.mark.parametrize("has_url", [False, True], ids=["partitions", "url"])
def test_slow_launches_do_not_delay_other_operations(client, address, tmp_path, has_url):
    program, prefix = prepare_sweep(client, tmp_path)
    url = write_inputs(client, tmp_path, prefix)
    source = f"--inputs={url}" if has_url else f"--partitions={prefix}"
    with start_slow_run(address, tmp_path.name, program, source, rate=1) as process:
        client.export_records(output=(tmp_path / "export").as_uri(), partitions=prefix).wait()
        client.get_job(tmp_path.name).cancel()
        statuses = [json.loads(line)["status"] for line in process.stdout]
    assert statuses.count("cancelled") > PROGRAM_COUNT / 2


@pytest.mark.parametrize("has_url", [False, True], ids=["partitions", "url"])
def test_repeated_launches_take_none_of_the_rate(client, tmp_path, has_url):
    # At `rate`, all launches would take 50 minutes, and the new one takes at most an interval of its shard.
    names = [f"{tmp_path.name}/{index}" for index in range(3000)]
    client.import_records({"partition": name, "key": "seed", "value": 0} for name in names)
    client.add_location(tmp_path.name, tmp_path.as_uri())
    (program := tmp_path / "one.py").write_text("def main(request):\n    return 1\n")
    lines = [json.dumps({"id": name, "input": {"partition": name}}) for name in names]
    (path := tmp_path / "inputs.jsonl").write_text("\n".join(lines[1:]))
    client.run(program, path, job_id=tmp_path.name).wait()
    path.write_text("\n".join(lines))
    inputs = path.as_uri() if has_url else Partitions(f"{tmp_path.name}/")
    with futures.ThreadPoolExecutor() as executor:
        run = executor.submit(lambda: client.run(program, inputs, job_id=tmp_path.name, rate=1).wait())
        try:
            summary = run.result(TIMEOUT_SECONDS)
        finally:
            client.get_job(tmp_path.name).cancel()
    assert (summary["new_count"], summary["status_counts"]) == (1, {"completed": len(names)})


def test_terminal_shows_how_to_stop_the_launches(client, address, tmp_path):
    program, prefix = prepare_sweep(client, tmp_path)
    command = [find_executable(), f"--address={address}", "run", program, f"--partitions={prefix}", "--job-id=terminal"]
    reader, writer = os.openpty()
    lines = []
    with open(reader) as terminal, subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=writer) as process:
        os.close(writer)
        # A read fails once the process has closed the terminal.
        with suppress(OSError):
            lines.extend(terminal)
    assert process.returncode == 0, lines
    assert "Ctrl-C does not stop them; `meshvm job cancel terminal`" in "".join(lines)


def test_repeat_has_the_first_partitions_and_launches_nothing(client, address, tmp_path):
    program, prefix = prepare_sweep(client, tmp_path)
    for new_count in [PROGRAM_COUNT, 0]:
        expected = {"job_id": tmp_path.name, "program_count": PROGRAM_COUNT, "new_count": new_count}
        assert post_job(address, job_id=tmp_path.name, partitions=prefix, combine=True) == expected
    results = client.run(program, Partitions(prefix), job_id=tmp_path.name, combine=True)
    assert list(results) == [CombinedResult.create(PROGRAM_COUNT, None, PROGRAM_COUNT)]
    assert_each_ran_once(client, prefix)
    assert [status.get("job_id") for status in client.list_operations()].count(tmp_path.name) == 1


def test_cancelled_operation_leaves_a_job_that_a_restored_backup_resumes(start_cluster, tmp_path):
    # The second cluster has fewer shards.
    address, other_address = (start_cluster(node_count=count)[0]["address"] for count in [4, 3])
    client = Client(address)
    program, prefix = prepare_sweep(client, tmp_path)
    with start_slow_run(address, tmp_path.name, program, f"--partitions={prefix}") as process:
        client.cancel_operation(client.list_operations()[0]["operation_id"])
        assert process.wait() == 2
    assert [job["outcome"] for job in client.list_jobs(prefix=tmp_path.name)] == ["interrupted"]
    assert client.get_job(tmp_path.name).get_status()["planned_count"] == PROGRAM_COUNT
    for cluster_address, command in [(address, "backup"), (other_address, "restore")]:
        subprocess.check_call([find_executable(), f"--address={cluster_address}", command, tmp_path / "backup"])
    for each_client in [client, Client(other_address)]:
        assert len(list(each_client.run(program, Partitions(prefix), job_id=tmp_path.name))) == PROGRAM_COUNT
        assert_each_ran_once(each_client, prefix)


def test_cancelled_job_gives_each_partition_a_result(client, address, tmp_path):
    program, prefix = prepare_sweep(client, tmp_path)
    with start_slow_run(address, tmp_path.name, program, f"--partitions={prefix}") as process:
        client.get_job(tmp_path.name).cancel()
        statuses = [json.loads(line)["status"] for line in process.stdout]
    assert (len(statuses), process.returncode) == (PROGRAM_COUNT - 1, 1)
    assert "cancelled" in statuses


def test_deleted_job_stops_its_operation(client, address, tmp_path):
    program, prefix = prepare_sweep(client, tmp_path)
    with start_slow_run(address, tmp_path.name, program, f"--partitions={prefix}") as process:
        client.get_job(tmp_path.name).delete()
        assert process.wait() == 2
    wait_until(lambda: client.list_operations()[0]["state"] == "failed")


def test_url_has_the_programs_of_a_local_copy(client, address, tmp_path):
    program, prefix = prepare_sweep(client, tmp_path)
    url = write_inputs(client, tmp_path, prefix)
    results = {result.id: result.value for result in client.run(program, url, job_id=tmp_path.name)}
    assert results == {prefix + name: 1 for name in NAMES}
    # The homes would refuse an id with another input.
    assert client.run(program, tmp_path / "inputs", job_id=tmp_path.name).wait()["new_count"] == 0
    assert post_job(address, job_id=tmp_path.name, inputs_url=url)["new_count"] == 0
    assert_each_ran_once(client, prefix)

    path = tmp_path / "inputs/a.jsonl"
    path.write_text(path.read_text().replace('"partition"', '"other": 1, "partition"', 1))
    with pytest.raises(urllib.error.HTTPError, match="409"):
        post_job(address, job_id=tmp_path.name, inputs_url=url)


@pytest.mark.parametrize(
    ("line", "message"),
    [('{"id": "x"', "z.jsonl, line 2"), ('{"id": "first", "input": 2}', 'the id "first" is used more than once')],
    ids=["malformed", "duplicate"],
)
def test_invalid_row_creates_no_job(client, tmp_path, line, message):
    program, prefix = prepare_sweep(client, tmp_path)
    url = write_inputs(client, tmp_path, prefix)
    (tmp_path / "inputs/z.jsonl").write_text(f'{{"id": "first", "input": 1}}\n{line}\n')
    with pytest.raises(MeshvmError, match=message):
        client.run(program, url, job_id=tmp_path.name)
    with pytest.raises(MeshvmError, match="only the nodes read a URL"):
        list(client.dry_run(program, url))
    with pytest.raises(MeshvmError, match="location"):
        client.run(program, tmp_path.parent.as_uri())
    assert list(client.list_jobs(prefix=tmp_path.name)) == []
