#!/usr/bin/env python3
"""Run a benchmark case on meshvm and on a peer alternately, with fresh data in each round, and compare wall times.

Arguments that this script does not know go to `meshvm bench`. meshvm checks its own answers in every round. Each run's
report is printed as one line of JSON, followed by a summary.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

PEERS_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_DIRECTORY = PEERS_DIRECTORY.parent


def run_for_report(command: list[str | Path], environment: dict[str, str] | None = None) -> dict[str, Any]:
    # Dirty pages of the previous run must not be written during this one.
    os.sync()
    environment = {**os.environ, **(environment or {})}
    output = subprocess.run(command, check=False, stdout=subprocess.PIPE, text=True, env=environment)
    print(output.stdout, end="", flush=True)
    if output.returncode != 0:
        sys.exit(f"{command[0]} exited with status {output.returncode}")
    report: dict[str, Any] = json.loads(output.stdout)
    return report


def check_peer_answers(data_directory: Path) -> None:
    workload_directory = REPOSITORY_DIRECTORY / "workload"
    command = [sys.executable, f"{workload_directory}/check_run.py", f"--program={workload_directory}/reconcile.py"]
    for name in ("records", "inputs", "results", "final_records"):
        command.append(f"--{name.replace('_', '-')}={data_directory}/{name}.jsonl")
    if subprocess.run(command, check=False, stdout=sys.stderr).returncode != 0:
        sys.exit("the peer's answers are wrong")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("case", choices=["main", "scan", "hot"])
    parser.add_argument("--peer", choices=["valkey", "postgres"], default="valkey")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--meshvm", type=Path, help="the executable (default: build this checkout)")
    parser.add_argument("--check-peer", action="store_true", help="also check the peer's answers, which is slow")
    args, bench_arguments = parser.parse_known_args()
    if args.rounds < 1:
        parser.error(f"--rounds is {args.rounds}, but must be at least 1")
    cargo_command = ["cargo", "run", "--release", "--quiet", f"--manifest-path={REPOSITORY_DIRECTORY}/Cargo.toml", "--"]
    meshvm_command = [args.meshvm.resolve()] if args.meshvm else cargo_command

    wall_seconds: dict[str, list[float]] = {"meshvm": [], args.peer: []}
    for _ in range(args.rounds):
        with tempfile.TemporaryDirectory(prefix="meshvm-compare-") as data_directory:
            bench_command = ["bench", args.case, "--json", f"--data-directory={data_directory}", *bench_arguments]
            meshvm_report = run_for_report([*meshvm_command, *bench_command])
            environment = {"OUTPUT_DIRECTORY": data_directory} if args.check_peer else None
            peer_report = run_for_report([PEERS_DIRECTORY / "run.sh", args.peer, data_directory], environment)
            if args.check_peer:
                check_peer_answers(Path(data_directory))
        if peer_report["stop_count"] != meshvm_report["stop_count"]:
            sys.exit(f"{args.peer} made {peer_report['stop_count']} stops, meshvm {meshvm_report['stop_count']}")
        wall_seconds["meshvm"].append(meshvm_report["wall_seconds"])
        wall_seconds[args.peer].append(peer_report["wall_seconds"])

    medians = {system: statistics.median(times) for system, times in wall_seconds.items()}
    for system, times in wall_seconds.items():
        print(f"{system}: median {medians[system]:.2f} s of {', '.join(f'{time:.2f}' for time in times)}")
    print(f"{args.case}: meshvm runs at {medians[args.peer] / medians['meshvm']:.2f} times the speed of {args.peer}")


if __name__ == "__main__":
    main()
