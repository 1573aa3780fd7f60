#!/usr/bin/env python3
"""Run a benchmark case on meshvm and on a peer alternately, with fresh data in each round, and compare wall times.

Arguments that this script does not know go to `meshvm bench`. meshvm checks its own answers in every round. Each run's
report is printed as one line of JSON, followed by a summary.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

PEERS_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_DIRECTORY = PEERS_DIRECTORY.parent
# As in serve.sh.
MESHVM_PORT = 7400
VALKEY_PORT = 6601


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


def run_remote_valkey(args: argparse.Namespace, data_directory: str, environment: dict[str, str]) -> dict[str, Any]:
    """Empty the servers that `serve.sh` has started, and run the driver on them."""
    hosts = args.hosts.read_text().split()[: 3 * args.valkey_shards : 3]
    environment = {**environment, "VALKEYCLI_AUTH": (args.credentials / "token").read_text().strip()}
    for host in hosts:
        flush_command = ["valkey-cli", "-e", "-h", host, "-p", str(VALKEY_PORT), "FLUSHALL", "SYNC"]
        subprocess.run(flush_command, check=True, stdout=subprocess.DEVNULL, env={**os.environ, **environment})
    version = subprocess.run(["valkey-cli", "--version"], check=True, capture_output=True, text=True).stdout.split()[1]
    command = [*build_command(args.peer_driver, PEERS_DIRECTORY), "valkey", data_directory]
    command += [f"--addresses={','.join(f'{host}:{VALKEY_PORT}' for host in hosts)}", f"--server-version={version}"]
    command += ["--concurrency=50000", "--launch-connections=1", "--stop-batch-size=2048"]
    return run_for_report([*command, f"--stop-connections={os.environ.get('STOP_CONNECTIONS', '1')}"], environment)


def build_command(executable: Path | None, workspace_directory: Path) -> list[str | Path]:
    if executable:
        return [executable.resolve()]
    return ["cargo", "run", "--release", "--quiet", f"--manifest-path={workspace_directory}/Cargo.toml", "--"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("case", choices=["main", "scan", "hot"])
    parser.add_argument("--peer", choices=["valkey", "postgres"], default="valkey")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--meshvm", type=Path, help="the executable (default: build this checkout)")
    parser.add_argument("--check-peer", action="store_true", help="also check the peer's answers, which is slow")
    remote = parser.add_argument_group("machines that run serve.sh")
    remote.add_argument("--hosts", type=Path, help="the file that lists them")
    remote.add_argument("--credentials", type=Path, help="their credentials directory")
    remote.add_argument("--valkey-shards", type=int, default=48, help="at most that of serve.sh (default: 48)")
    remote.add_argument("--peer-driver", type=Path, help="the executable (default: build this checkout)")
    args, bench_arguments = parser.parse_known_args()
    if args.rounds < 1:
        parser.error(f"--rounds is {args.rounds}, but must be at least 1")
    if args.hosts and (args.peer != "valkey" or not args.credentials):
        parser.error("--hosts needs --credentials, and supports only --peer valkey")
    bench_command = [*build_command(args.meshvm, REPOSITORY_DIRECTORY), "bench", args.case, "--json", *bench_arguments]

    wall_seconds: dict[str, list[float]] = {"meshvm": [], args.peer: []}
    for _ in range(args.rounds):
        with tempfile.TemporaryDirectory(prefix="meshvm-compare-") as data_directory:
            environment = {"OUTPUT_DIRECTORY": data_directory} if args.check_peer else {}
            if args.hosts:
                # A remote run adds a prefix to the partition names, so the peer gets its own files from the same seed.
                command = [*bench_command, f"--seed={random.getrandbits(32)}"]
                subprocess.run([*command, "--generate-only", f"--data-directory={data_directory}"], check=True)
                command += ["--remote", f"--address={args.hosts.read_text().split()[0]}:{MESHVM_PORT}"]
                meshvm_report = run_for_report([*command, f"--credentials={args.credentials}"])
                peer_report = run_remote_valkey(args, data_directory, environment)
            else:
                meshvm_report = run_for_report([*bench_command, f"--data-directory={data_directory}"])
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
