"""Open bugs in the resources of operations. Each test asserts the correct behavior, and is expected to fail."""

import json
import os
import re
import subprocess
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest
from conftest import find_executable, mark_open_bug, wait_until

from meshvm import Client, MeshvmError

# A change of a leader restarts tasks in another order, so one blocked operation can end by chance, but not this many.
ROUND_COUNT = 5
LOCK_SOURCE = """from meshvm import atomic, hop, put
@atomic
def main(request):
    hop("locked")
    put("key", 1)
    while True:
        hop("elsewhere")
"""


class Cluster:
    """Three nodes and the commands that run on them, which all end with `cleanup`."""

    def __init__(self, directory, cleanup, shard_count, node_settings):
        self.cleanup, command = cleanup, [find_executable(), "cluster"]
        data_option = f"--data-dir={directory}/cluster"
        cleanup.callback(subprocess.check_output, [*command, "down", data_option])
        subprocess.check_output(
            [*command, "up", data_option, "--nodes=3", f"--shards={shard_count}", "--", *node_settings]
        )
        self.nodes = json.loads(subprocess.check_output([*command, "status", data_option, "--json"]))["nodes"]
        self.command = [find_executable(), f"--address={self.nodes[0]['address']}"]
        self.client = Client(self.nodes[0]["address"])
        self.client.add_location("files", directory.as_uri())

    def start_command(self, *arguments):
        process = self.cleanup.enter_context(subprocess.Popen([*self.command, *arguments], stdout=subprocess.DEVNULL))
        self.cleanup.callback(process.kill)
        return process

    def get_launched_count(self, job_id):
        return sum(job["launched_count"] or 0 for job in self.client.list_jobs() if job["id"] == job_id)


@contextmanager
def start_nodes(directory, shard_count, *node_settings):
    with ExitStack() as cleanup:
        yield Cluster(directory, cleanup, shard_count, node_settings)


@pytest.fixture
def program(tmp_path):
    (tmp_path / "echo.py").write_text("def main(request):\n    return 1\n")
    return tmp_path / "echo.py"


@mark_open_bug("the small sweep waits")
def test_sweep_with_a_rate_does_not_block_another_sweep(tmp_path, program):
    with start_nodes(tmp_path, 96, "--memory-budget=128MiB") as cluster:
        partitions = [f"large/{index}" for index in range(10_000)] + [f"small/{index}" for index in range(300)]
        cluster.client.import_records({"partition": partition, "key": "key", "value": 1} for partition in partitions)
        cluster.start_command("run", program, "--partitions=large/", "--job-id=slow", "--rate=20")

        def wait_for_slow_launches(launch_count):
            target_count = cluster.get_launched_count("slow") + launch_count
            wait_until(lambda: cluster.get_launched_count("slow") >= target_count)

        for index in range(ROUND_COUNT):
            wait_for_slow_launches(10)
            process = cluster.start_command("run", program, "--partitions=small/", f"--job-id=small-{index}")
            wait_for_slow_launches(40)
            assert process.poll() is not None, "the small sweep waits"
            assert process.returncode == 0


@mark_open_bug("the export waits")
def test_import_that_waits_for_a_lock_does_not_block_an_export(tmp_path):
    program, path = tmp_path / "lock.py", tmp_path / "rows.jsonl"
    program.write_text(LOCK_SOURCE)
    path.write_text(json.dumps({"partition": "locked", "key": "key", "value": 2}))
    with start_nodes(tmp_path, 3) as cluster:
        client = cluster.client
        client.launch(program, input=0, job_id="lock", max_hops=4 * 10**9, gas=10**15)
        probe_command = [*cluster.command, "--request-timeout=1", "import", path]
        wait_until(lambda: b"lock" in subprocess.run(probe_command, capture_output=True).stderr)
        client.import_records(path.as_uri(), operation_id="import", detach=True)
        wait_until(lambda: "install" in json.dumps(client.get_operation_status("import")))
        for index in range(ROUND_COUNT):
            client.export_records(output=f"{tmp_path.as_uri()}/export-{index}", operation_id=f"e{index}", detach=True)
            # These exports through the client read the same records, and do not wait for the lock.
            for _ in range(30):
                list(client.export_records())
            assert client.get_operation_status(f"e{index}")["state"] != "running", "the export waits"


@mark_open_bug("the runs hold too many files")
def test_runs_from_a_url_hold_a_limited_number_of_files(tmp_path, program):
    run_count, file_count_max, path = 12, 256, tmp_path / "inputs.jsonl"
    path.write_text("".join(json.dumps({"id": str(index), "input": 0}) + "\n" for index in range(2000)))
    with start_nodes(tmp_path, 96) as cluster:

        def count_temporary_files(node):
            file_count = 0
            for descriptor_path in Path(f"/proc/{node['pid']}/fd").iterdir():
                with suppress(FileNotFoundError):
                    file_count += os.readlink(descriptor_path).endswith("(deleted)")
            return file_count

        def has_every_run_launched():
            assert max(map(count_temporary_files, cluster.nodes)) <= file_count_max, "the runs hold too many files"
            return all(cluster.get_launched_count(f"job-{index}") >= 100 for index in range(run_count))

        for index in range(run_count):
            cluster.start_command("run", program, f"--inputs={path.as_uri()}", f"--job-id=job-{index}", "--rate=2")
        wait_until(has_every_run_launched)


def write_long_lists(path):
    counts = pyarrow.array([[0] * 250_000], pyarrow.list_(pyarrow.int64()))
    table = pyarrow.table({"partition": ["p"], "key": pyarrow.nulls(1, pyarrow.string()), "counts": counts})
    pyarrow.parquet.write_table(pyarrow.concat_tables([table] * 100), path)


def write_large_pages(path):
    row_count = 32_768
    columns = dict.fromkeys((f"text_{index}" for index in range(12)), pyarrow.repeat("x" * 1024, row_count))
    keys = {"partition": pyarrow.repeat("p", row_count), "key": pyarrow.nulls(row_count, pyarrow.string())}
    page_options = {"use_dictionary": False, "data_page_size": 100 << 20, "max_rows_per_page": row_count}
    pyarrow.parquet.write_table(pyarrow.table(keys | columns), path, compression="zstd", **page_options)


@mark_open_bug("a node exceeds twice its memory budget")
@pytest.mark.parametrize("write_file", [write_long_lists, write_large_pages])
def test_import_of_a_small_parquet_file_stays_within_the_memory_budget(tmp_path, write_file):
    budget_mebibytes, path = 128, tmp_path / "rows.parquet"
    write_file(path)
    with start_nodes(tmp_path, 3, f"--memory-budget={budget_mebibytes}MiB") as cluster:
        # The keys are null, so the import ends after it has decoded its first batch.
        with pytest.raises(MeshvmError, match="line 1"):
            cluster.client.import_records(path.as_uri())
        for node in cluster.nodes:
            (peak_kibibytes,) = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())
            assert int(peak_kibibytes) >> 10 <= 2 * budget_mebibytes, "a node exceeds twice its memory budget"
