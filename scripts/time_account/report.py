#!/usr/bin/env python3
"""Prints where the time of jobs went, as a Markdown table, from the files of sample.py and record_job.py."""

import argparse
import bisect
import gzip
import json
import statistics
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

PHASES = {"launches": "programs_launched", "stops": "stops_committed", "results": "results_committed"}
MICROSECONDS = 1e6
# Clocks differ, and a counter is read up to one interval late.
END_MARGIN_MICROSECONDS = 500_000


@dataclass
class Machine:
    host: str
    speed: float
    core_count: int
    columns: dict[str, list[int]]

    def interpolate(self, name: str, time: float) -> float:
        times, values = self.columns["time_us"], self.columns[name]
        index = min(max(bisect.bisect(times, time), 1), len(times) - 1)
        fraction = min(max((time - times[index - 1]) / (times[index] - times[index - 1]), 0), 1)
        return values[index - 1] + fraction * (values[index] - values[index - 1])

    def measure_growth(self, name: str, start: float, end: float) -> float:
        return self.interpolate(name, end) - self.interpolate(name, start)

    def find_last_change(self, name: str, start: float, end: float) -> float:
        """Returns the middle of the last interval in which the counter grew, or `start`."""
        intervals = pairwise(zip(self.columns["time_us"], self.columns[name], strict=True))
        changes = ((old[0] + new[0]) / 2 for old, new in intervals if new[1] > old[1])
        return max((time for time in changes if start < time < end), default=start)

    def classify_idle_time(self, start: float, end: float) -> Counter[str]:
        """Attributes each interval's idle time to what the node had outstanding at its end."""
        idle_times: Counter[str] = Counter()
        columns = self.columns
        for index in range(max(1, bisect.bisect(columns["time_us"], start)), bisect.bisect(columns["time_us"], end)):
            if columns["uncommitted_bytes"][index]:
                reason = "its own commit"
            elif columns["inbox_bytes"][index]:
                reason = "an input or the schedule, with states queued"
            else:
                reason = "work from others"
            idle_times[reason] += columns["idle_us"][index] - columns["idle_us"][index - 1]
        return idle_times


def read_json(path: Path) -> Any:
    return json.loads(gzip.decompress(path.read_bytes()))


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(fraction * len(ordered)), len(ordered) - 1)]


def format_quantiles(values: Iterable[float], fractions: Iterable[float], digit_count: int = 2) -> str:
    values = list(values)
    return ", ".join(f"{get_quantile(values, fraction):.{digit_count}f}" for fraction in fractions)


def describe_usage(nodes: list[Machine], start: float, end: float) -> dict[str, str]:
    def sum_growth(name: str) -> float:
        return sum(node.measure_growth(name, start, end) for node in nodes)

    own_names = ("node_user_us", "node_system_us", "sampler_us")
    parts = {
        "computing (the node, user mode)": sum_growth("node_user_us"),
        "the node's system calls (sockets, log)": sum_growth("node_system_us"),
        "sending outside the node (interrupts, other processes)": sum_growth("busy_us")
        - sum(map(sum_growth, own_names)),
        "the sampler": sum_growth("sampler_us"),
        "taken by the host": sum_growth("steal_us"),
        "idle during disk I/O": sum_growth("iowait_us"),
    }
    idle_times = sum((node.classify_idle_time(start, end) for node in nodes), Counter())
    for reason, time in sorted(idle_times.items()):
        parts[f"idle, waiting for {reason}"] = time * sum_growth("idle_us") / idle_times.total()
    return {f"Up to the 90%: {name}": f"{time / sum(parts.values()):.0%}" for name, time in parts.items()}


def describe_last_programs(traces: list[list[list[int]]], start: float) -> dict[str, str]:
    last_traces = sorted(traces, key=lambda stops: stops[-1][0])[-max(1, len(traces) // 100) :]
    rows = {}
    for label, group in (("All programs", traces), ("The last 1% of programs", last_traces)):
        first_stop = statistics.median(stops[0][0] - start for stops in group) / MICROSECONDS
        hop_count = statistics.median(len(stops) - 1 for stops in group)
        hop_times = [(new[0] - old[0]) / 1000 for stops in group for old, new in pairwise(stops)]
        rows[f"{label}: median start (s), median hops"] = f"{first_stop:.2f}, {hop_count:.0f}"
        rows[f"{label}: hop p50, mean, p99 (ms)"] = (
            f"{get_quantile(hop_times, 0.5):.0f}, {statistics.mean(hop_times):.0f}, {get_quantile(hop_times, 0.99):.0f}"
        )
    return rows


def describe_nodes(nodes: list[Machine], traces: list[list[list[int]]], start: float, end: float) -> dict[str, str]:
    def compute_load(node: Machine) -> float:
        return 1 - sum(node.measure_growth(name, start, end) for name in ("idle_us", "iowait_us")) / (
            (end - start) * node.core_count
        )

    def compute_mean_ms(node: Machine, histogram: str) -> float:
        count = node.measure_growth(f"{histogram}_count", start, end)
        return node.measure_growth(f"{histogram}_us", start, end) / max(count, 1) / 1000

    def compute_rates(name: str, unit: float) -> list[float]:
        return [node.measure_growth(name, start, end) / (end - start) * MICROSECONDS / unit for node in nodes]

    busiest_nodes = sorted(nodes, key=compute_load)[-max(1, len(nodes) // 20) :]
    busiest_ids = {node.columns["node_id"][0] for node in busiest_nodes}
    hops = [(new[0] - old[0], {old[1], new[1]}) for stops in traces for old, new in pairwise(stops)]

    def compare_busiest(measure: Callable[[Machine], float]) -> str:
        return "; ".join(f"{statistics.median(map(measure, group)):.0f}" for group in (busiest_nodes, nodes))

    def format_mean_hop(is_at_busiest: bool) -> str:
        times = [time for time, ends in hops if bool(ends & busiest_ids) == is_at_busiest]
        return f"{statistics.mean(times) / 1000:.0f}" if times else "-"

    quantiles = (0.5, 0.9, 1)
    rows = {
        "Machines (median, 90%, maximum): not idle (%)": [100 * compute_load(node) for node in nodes],
        "Machines: mean commit (ms)": [compute_mean_ms(node, "commit_duration") for node in nodes],
        "Machines: mean log sync (ms)": [compute_mean_ms(node, "log_sync_duration") for node in nodes],
        "Machines: disk operations per second": compute_rates("disk_operations", 1),
        "Machines: disk MB per second": compute_rates("disk_bytes", 1e6),
        "Machines: sent MB per second": compute_rates("interface_bytes", 1e6),
    }
    return {name: format_quantiles(values, quantiles, 1) for name, values in rows.items()} | {
        "The busiest 5% of machines; all (medians): stops": compare_busiest(
            lambda node: node.measure_growth("stops_committed", start, end)
        ),
        "The same: time taken by the host (%)": compare_busiest(
            lambda node: 100 * node.measure_growth("steal_us", start, end) / (end - start)
        ),
        "The same: hashing speed before the jobs (MB/s)": compare_busiest(lambda node: node.speed),
        "Mean hop from or to one of those; other hops (ms)": f"{format_mean_hop(True)}; {format_mean_hop(False)}",
    }


def describe_job(recording: dict[str, Any], machines: list[Machine]) -> dict[str, str]:
    report, traces = recording["report"], recording["traces"]
    nodes = [machine for machine in machines if "node_id" in machine.columns]
    end = recording["job"]["finished_at_ms"] * 1000
    start = end - report["wall_seconds"] * MICROSECONDS
    rows = {
        "Programs, stops": f"{report['program_count']:,}, {report['stop_count']:,}",
        "Wall time (s)": f"{report['wall_seconds']:.2f}",
        "Wrong answers, elections": f"{report['verdict']['violation_count']}, {report['details']['election_count']}",
        "First and last launch acknowledged (s)": (
            f"{report['first_acknowledgement_seconds']:.2f}, {report['last_acknowledgement_seconds']:.2f}"
        ),
    }
    finish_times = {
        phase: [node.find_last_change(counter, start, end + END_MARGIN_MICROSECONDS) for node in nodes]
        for phase, counter in PHASES.items()
    }
    for phase, times in finish_times.items():
        seconds = ((time - start) / MICROSECONDS for time in times)
        rows[f"Half, 90% and all machines have finished their {phase} (s)"] = format_quantiles(seconds, (0.5, 0.9, 1))
    stop_seconds = ((time - start) / MICROSECONDS for stops in traces for time, _ in stops)
    rows["Half, 90% and 99% of the stops have run (s)"] = format_quantiles(stop_seconds, (0.5, 0.9, 0.99))
    rows["Program p50, p99 (ms)"] = f"{report['latency_p50_ms']:.0f}, {report['latency_p99_ms']:.0f}"
    tail_start = get_quantile(finish_times["stops"], 0.9)
    rows |= describe_usage(nodes, start, tail_start)
    busy_time = sum(node.measure_growth("busy_us", start, end) for node in nodes)
    rows["CPU per stop: the node, the machine (µs)"] = (
        f"{report['node_cpu_seconds'] * MICROSECONDS / report['stop_count']:.0f}, {busy_time / report['stop_count']:.0f}"
    )
    rows |= describe_nodes(nodes, traces, start, tail_start) | describe_last_programs(traces, start)
    launch_end = start + report["last_acknowledgement_seconds"] * MICROSECONDS
    for client in (machine for machine in machines if "node_id" not in machine.columns):
        sent_megabytes = client.measure_growth("interface_bytes", start, launch_end) / 1e6
        core_count = client.measure_growth("busy_us", start, launch_end) / (launch_end - start)
        rows["The client's launch: MB sent, busy cores"] = f"{sent_megabytes:.0f}, {core_count:.1f}"
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=Path, nargs="+", required=True, help="the files of sample.py")
    parser.add_argument("--jobs", type=Path, nargs="+", required=True, help="the files of record_job.py")
    arguments = parser.parse_args()
    machines = [Machine(**read_json(path)) for path in arguments.samples]
    columns = [describe_job(read_json(path), machines) for path in arguments.jobs]
    print("| | " + " | ".join(path.name.partition(".")[0] for path in arguments.jobs) + " |")
    print("|---" * (len(columns) + 1) + "|")
    for name in dict.fromkeys(name for column in columns for name in column):
        print(f"| {name} | " + " | ".join(column.get(name, "-") for column in columns) + " |")


if __name__ == "__main__":
    main()
