#!/usr/bin/env python3
"""Runs `meshvm bench --remote`, and saves its report and a sample of its programs' traces, for report.py."""

import argparse
import gzip
import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlencode

from node_api import NodeApi

THREAD_COUNT = 16


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False, epilog="Other arguments go to the bench.")
    parser.add_argument("output", type=Path, help="the file to write, such as job-1.json.gz")
    parser.add_argument("--meshvm", default="meshvm", help="the executable")
    parser.add_argument("--address", required=True)
    parser.add_argument("--credentials", type=Path)
    parser.add_argument("--trace-count", type=int, default=1000)
    arguments, bench_arguments = parser.parse_known_args()
    client = [arguments.meshvm, f"--address={arguments.address}", "--json"]
    client += [f"--credentials={arguments.credentials}"] if arguments.credentials else []

    def run_client(*command: str) -> bytes:
        return subprocess.run([*client, *command], check=True, stdout=subprocess.PIPE).stdout

    report = json.loads(run_client("bench", *bench_arguments, "--remote"))
    job = max(json.loads(run_client("job", "list"))["jobs"], key=lambda job: job["created_at_ms"])
    program_ids = [json.loads(line)["id"] for line in run_client("job", "results", job["id"]).splitlines()]
    thread_state = threading.local()

    def connect_thread() -> None:
        thread_state.node = NodeApi(arguments.address, arguments.credentials)

    def read_stops(program_id: str) -> list[tuple[int, int]]:
        trace = thread_state.node.get_json(f"/v1/jobs/{job['id']}/trace?{urlencode({'program': program_id})}")
        return [(stop["time_us"], stop["node"]) for stop in trace["stops"]]

    with ThreadPoolExecutor(THREAD_COUNT, initializer=connect_thread) as pool:
        traces = list(pool.map(read_stops, program_ids[:: max(1, len(program_ids) // arguments.trace_count)]))
    arguments.output.write_bytes(gzip.compress(json.dumps({"report": report, "job": job, "traces": traces}).encode()))
    print(f"{arguments.output}: {report['wall_seconds']:.2f} s, {report['verdict']['violation_count']} violations")


if __name__ == "__main__":
    main()
