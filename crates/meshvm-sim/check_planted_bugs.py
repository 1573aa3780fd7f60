#!/usr/bin/env python3
"""Plants bugs in a scratch copy of the source, and requires that the simulator or the named test catches each one."""

import argparse
import importlib
import json
import os
import pkgutil
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import planted_bugs
from planted_bugs import Bug
from planted_switches import BUG_VARIABLE, apply_edit, locate_source, plant_switches

REPOSITORY = Path(__file__).resolve().parents[2]
# Cargo builds the simulator's executable for an integration test of its package.
SIMULATOR_TARGETS = ("--test", "request_kinds")


@dataclass(frozen=True)
class Build:
    simulator: Path
    # The directory of the package, and the executable.
    test_binaries: list[tuple[Path, Path]]


def load_bugs() -> dict[str, Bug]:
    bugs: dict[str, Bug] = {}
    for module_info in pkgutil.iter_modules(planted_bugs.__path__):
        module_bugs = importlib.import_module(f"planted_bugs.{module_info.name}").BUGS
        if repeated_names := bugs.keys() & module_bugs.keys():
            sys.exit(f"planted_bugs/{module_info.name}.py repeats the names {', '.join(repeated_names)}")
        bugs |= module_bugs
    return bugs


def edit_sources(bug: Bug) -> dict[Path, str]:
    sources: dict[Path, str] = {}
    for edit in bug.edits:
        path = locate_source(edit)
        sources[path] = apply_edit(sources.get(path) or (REPOSITORY / path).read_text(), edit)
    return sources


def copy_sources(workspace: Path, edited_sources: dict[Path, str]) -> None:
    """Writes only the files that differ, so that Cargo rebuilds no more than it must."""
    # `**` does not follow the symbolic links from crates to `workload`.
    patterns = ["Cargo.*", "rust-toolchain.toml", "crates/**/*", "crates/*/workload/**/*", "workload/**/*"]
    patterns += ["deploy/**/*", "docs/**/*", "examples/**/*"]
    for source in (source for pattern in patterns for source in REPOSITORY.glob(pattern) if source.is_file()):
        path = source.relative_to(REPOSITORY)
        content = edited_sources[path].encode() if path in edited_sources else source.read_bytes()
        copy = workspace / path
        if not (copy.exists() and copy.read_bytes() == content):
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)


def build_workspace(workspace: Path, edited_sources: dict[Path, str], bugs: list[Bug]) -> Build:
    """Builds the targets that `bugs` need. With `--workspace`, the dependencies have the same features every time."""
    copy_sources(workspace, edited_sources)
    selections = (" ".join(bug.test_targets if bug.test_name else SIMULATOR_TARGETS) for bug in bugs)
    targets = {target for selection in selections for target in re.findall(r"--lib|--test \S+", selection)}
    command = ["cargo", "test", "--no-run", "--workspace", "--message-format=json"]
    environment = {**os.environ, "CARGO_TARGET_DIR": str(workspace / "target")}
    command += " ".join(sorted(targets)).split()
    build = subprocess.run(command, cwd=workspace, env=environment, capture_output=True, text=True, check=False)
    reports = [json.loads(line) for line in build.stdout.splitlines()]
    if build.returncode != 0:
        # The edits cause hundreds of warnings.
        diagnostics = (report["message"] for report in reports if report["reason"] == "compiler-message")
        errors = (diagnostic["rendered"] for diagnostic in diagnostics if diagnostic["level"] == "error")
        sys.exit("".join(errors) or build.stderr)
    artifacts = (report for report in reports if report.get("executable"))
    tests = [(Path(a["manifest_path"]).parent, Path(a["executable"])) for a in artifacts if a["profile"]["test"]]
    return Build(workspace / "target/debug/meshvm-sim", tests)


def run_with_bug(bug_name: str | None, command: list[str | Path], directory: Path | None = None) -> str:
    environment = {**os.environ, BUG_VARIABLE: bug_name or ""}
    run = subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True, check=False)
    return run.stdout


def run_test(build: Build, bug: Bug, bug_name: str | None) -> str | None:
    """Returns the first panic of the bug's test if that fails."""
    binaries = [(directory, path) for directory, path in build.test_binaries if directory.name in bug.test_targets]
    output = "".join(run_with_bug(bug_name, [path, str(bug.test_name)], directory) for directory, path in binaries)
    if not re.search(r"^running [1-9]", output, re.MULTILINE):
        sys.exit(f"the test {bug.test_name} did not run")
    panic = re.search(r"panicked at .*\n(.*)", output)
    return panic[1][:200] if panic and "test result: FAILED" in output else None


def find_failed_seed(build: Build, bug_name: str | None, arguments: list[str]) -> re.Match[str] | None:
    """Returns the simulator's line about the first failed seed, with the seed as group 1."""
    output = run_with_bug(bug_name, [build.simulator, "--threads", "1", "--max-failures", "1", *arguments])
    return re.search(r"^seed (\d+): .*", output, re.MULTILINE)


def check_bug(name: str, bug: Bug, build: Build, control: Build, seed_count: str) -> bool:
    """Prints the verdict, and returns whether the bug was caught. In `control`, no bug is planted by default."""
    if bug.test_name:
        panic = run_test(build, bug, name)
        finding = None if panic is None else f"{bug.test_name}: {panic}"
        is_undecided = finding is not None and run_test(control, bug, None) is not None
    else:
        seed = find_failed_seed(build, name, ["--count", seed_count, *bug.mode_arguments, *bug.simulator_arguments])
        finding = seed[0][:200] if seed else None
        is_undecided = bool(
            seed and find_failed_seed(control, None, ["--seed", seed[1], "--count", "1", *bug.mode_arguments])
        )
    verdict = "UNDECIDED, because this fails without the bug too:" if is_undecided else "caught by"
    print(f"{name}: {verdict} {finding}\n" if finding else f"{name}: MISSED\n", end="", flush=True)
    return bool(finding and not is_undecided)


def main() -> int:
    bugs = load_bugs()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(bugs)}")
    parser.add_argument("--count", default="20000", help="the number of seeds within which each bug must be caught")
    parser.add_argument("--threads", type=int, default=4, help="the number of bugs that are checked at once")
    parser.add_argument("--edits-only", action="store_true", help="only check that every edit matches the source")
    parser.add_argument(
        "--work-directory", type=Path, help="keeps the scratch copies and their builds for the next run"
    )
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - bugs.keys():
        parser.error(f"there is no planted bug {', '.join(unknown_names)}")
    switched_sources, unswitched_names = plant_switches(REPOSITORY, bugs)
    edited_sources = {name: edit_sources(bugs[name]) for name in unswitched_names}
    if arguments.edits_only:
        return 0
    names = arguments.names or list(bugs)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(arguments.threads) as pool:
        workspace = (arguments.work_directory or Path(directory)).resolve()
        control = build_workspace(workspace / "switches", switched_sources, [bugs[name] for name in names])
        checks = [
            pool.submit(check_bug, name, bugs[name], control, control, arguments.count)
            for name in names
            if name not in unswitched_names
        ]
        outcomes = []
        for name in (name for name in names if name in unswitched_names):
            build = build_workspace(workspace / "single", edited_sources[name], [bugs[name]])
            outcomes.append(check_bug(name, bugs[name], build, control, arguments.count))
        outcomes += [check.result() for check in checks]
    print(f"{sum(outcomes)} of {len(outcomes)} planted bugs were caught")
    return int(not all(outcomes))


if __name__ == "__main__":
    sys.exit(main())
