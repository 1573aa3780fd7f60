#!/usr/bin/env python3
"""Samples this machine and its meshvm node until SIGTERM, for report.py (docs/benchmarks.md#where-the-time-goes)."""

import argparse
import gzip
import hashlib
import json
import os
import random
import signal
import socket
import threading
import time
from pathlib import Path

from node_api import NodeApi

COUNTERS = ("programs_launched", "stops_committed", "results_committed", "messages_relayed", "network_bytes_sent")
GAUGES = ("uncommitted_bytes", "unsynced_log_bytes", "inbox_bytes", "outbox_length")
HISTOGRAMS = ("commit_duration", "log_sync_duration")
TICK_MICROSECONDS = 1_000_000 // os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512


def measure_speed() -> float:
    """Returns the MB that this machine hashes per second of wall time, which includes the time that its host takes."""
    block, start = bytes(1 << 20), time.perf_counter()
    for _ in range(100):
        hashlib.blake2b(block).digest()
    return 100 * len(block) / 1e6 / (time.perf_counter() - start)


def read_machine(disk: Path | None, interface: str | None) -> dict[str, int]:
    ticks = map(int, Path("/proc/stat").read_text().partition("\n")[0].split()[1:])
    user, nice, system, idle, iowait, irq, softirq, steal, *_ = (count * TICK_MICROSECONDS for count in ticks)
    sample = {"busy_us": user + nice + system + irq + softirq, "idle_us": idle, "iowait_us": iowait, "steal_us": steal}
    sample["sampler_us"] = time.process_time_ns() // 1000
    if disk:
        fields = [int(field) for field in disk.read_text().split()]
        sample |= {"disk_operations": fields[0] + fields[4], "disk_bytes": (fields[2] + fields[6]) * SECTOR_BYTES}
    if interface:
        sample["interface_bytes"] = int(Path(f"/sys/class/net/{interface}/statistics/tx_bytes").read_text())
    return sample


def read_process(process_id: int) -> dict[str, int]:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return {"node_user_us": int(fields[11]) * TICK_MICROSECONDS, "node_system_us": int(fields[12]) * TICK_MICROSECONDS}


def read_node(node: NodeApi) -> dict[str, int]:
    status = node.get_json("/v1/node")
    sample = {name: status["counters"][name] for name in COUNTERS}
    sample |= {name: status["gauges"][name] for name in GAUGES}
    for name in HISTOGRAMS:
        histogram = status["histograms"][name]
        sample |= {f"{name}_us": histogram["sum_microseconds"], f"{name}_count": sum(histogram["bucket_counts"])}
    return sample | {"node_id": status["node"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="the file to write at the end, such as samples.json.gz")
    parser.add_argument("--address", help="this machine's node; omit it on the client")
    parser.add_argument("--process-id", type=int, help="that node's process")
    parser.add_argument("--credentials", type=Path)
    parser.add_argument("--data-directory", type=Path, help="a directory on the block device to sample")
    parser.add_argument("--interface", help="the network interface to sample")
    parser.add_argument("--interval", type=float, default=0.1, help="in seconds (default: 0.1)")
    arguments = parser.parse_args()
    if (arguments.address is None) != (arguments.process_id is None):
        parser.error("--address and --process-id need each other")
    disk = None
    if arguments.data_directory:
        device = arguments.data_directory.stat().st_dev
        disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    node = NodeApi(arguments.address, arguments.credentials) if arguments.address else None

    is_stopping = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: is_stopping.set())
    speed = measure_speed()
    columns: dict[str, list[int]] = {}
    # Machines that sample at different instants resolve the cluster's progress more finely than one interval.
    delay = random.uniform(0, arguments.interval)
    try:
        while not is_stopping.wait(delay):
            sample = read_node(node) | read_process(arguments.process_id) if node else {}
            sample |= read_machine(disk, arguments.interface) | {"time_us": time.time_ns() // 1000}
            for name, value in sample.items():
                columns.setdefault(name, []).append(value)
            delay = arguments.interval
    finally:
        content = {"host": socket.gethostname(), "speed": speed, "core_count": os.cpu_count(), "columns": columns}
        arguments.output.write_bytes(gzip.compress(json.dumps(content).encode()))


if __name__ == "__main__":
    main()
