"""Compare `POST /v1/call` with `meshvm run` on a temporary cluster of 3 nodes. Needs `meshvm` and `wrk` on PATH."""

import json
import re
import statistics
import subprocess
import tempfile
import time
from http.client import HTTPConnection
from pathlib import Path

SOURCE = """
from meshvm import add, hop

def main(request):
    for index in range(request[1]):
        hop(f"counter/{(request[0] * 31 + index * 97) % 2000}")
        add("total", "count", 1)
    return request[0]
"""
WRK_SCRIPT = """
local index = 0
function init(arguments) job_id, prefix, hop_count = unpack(arguments) end
function request()
    index = index + 1
    local body = '{"job_id": "%s", "id": "%s-%d", "input": [%d, %s]}'
    return wrk.format("POST", "/v1/call", nil, body:format(job_id, prefix, index, index, hop_count))
end
"""
CALLER_COUNT = 500
SEQUENTIAL_COUNT = 40


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.addresses: list[str] = []
        output = self.run_command("cluster", "up", "--nodes=3", "--data-dir=cluster").stdout
        self.addresses = sorted(set(re.findall(r"127\.[\d.]+:\d+", output)))

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = ["meshvm", *arguments, *(f"--address={address}" for address in self.addresses)]
        return subprocess.run(command, cwd=self.directory, check=True, capture_output=True, text=True)

    def run_batch(self, program_count: int, hop_count: int, *options: str) -> dict[str, float]:
        lines = (json.dumps({"id": str(index), "input": [index, hop_count]}) for index in range(program_count))
        (self.directory / "inputs.jsonl").write_text("\n".join(lines))
        finished = self.run_command("run", "program.py", "--inputs=inputs.jsonl", "--json", *options)
        return json.loads(finished.stderr.splitlines()[-1])

    def measure_call_ms(self, job_id: str, hop_count: int) -> float:
        connection, durations = HTTPConnection(self.addresses[0]), []
        for index in range(SEQUENTIAL_COUNT):
            body = json.dumps({"job_id": job_id, "source": SOURCE, "id": str(index), "input": [index, hop_count]})
            start = time.perf_counter()
            connection.request("POST", "/v1/call", body.encode())
            assert json.load(connection.getresponse())["value"] == index
            durations.append(time.perf_counter() - start)
        return 1e3 * statistics.median(durations)

    def measure_call_rate(self, job_id: str, hop_count: int) -> float:
        command = ["wrk", "-t1", f"-c{round(CALLER_COUNT / 3)}", "-d5s", "--timeout=30s", "-scalls.lua"]
        commands = [[*command, f"http://{address}", job_id, address, str(hop_count)] for address in self.addresses]
        callers = [subprocess.Popen(words, cwd=self.directory, stdout=subprocess.PIPE, text=True) for words in commands]
        output = "".join(caller.communicate()[0] for caller in callers)
        assert "Non-2xx" not in output and "Socket errors" not in output, output
        return sum(map(float, re.findall(r"Requests/sec: *(\S+)", output)))

    def check_counters(self) -> None:
        """Every launched program must have written once per hop."""
        expected = 0
        for job in json.loads(self.run_command("job", "list", "--json").stdout)["jobs"]:
            results = self.run_command("job", "results", job["id"]).stdout.splitlines()
            expected += sum(json.loads(line)["hop_count"] for line in results)
        records = self.run_command("export").stdout.splitlines()
        assert sum(json.loads(line)["value"]["count"] for line in records) == expected


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "program.py").write_text(SOURCE)
        Path(directory, "calls.lua").write_text(WRK_SCRIPT)
        cluster = Cluster(Path(directory))
        try:
            print("hops  run_ms  call_ms  batch_per_s  calls_per_s")
            for index, hop_count in enumerate([1, 20] * 3):
                run_ms = cluster.run_batch(SEQUENTIAL_COUNT, hop_count, "--rate=20")["latency_p50_ms"]
                call_ms = cluster.measure_call_ms(f"calls-{index}", hop_count)
                batch = cluster.run_batch(100_000 if hop_count == 1 else 20_000, hop_count)
                batch_rate = batch["program_count"] / batch["elapsed_seconds"]
                call_rate = cluster.measure_call_rate(f"calls-{index}", hop_count)
                print(f"{hop_count:4}  {run_ms:6.2f}  {call_ms:7.2f}  {batch_rate:11.0f}  {call_rate:11.0f}")
            cluster.check_counters()
        finally:
            cluster.run_command("cluster", "down", "--data-dir=cluster")


if __name__ == "__main__":
    main()
