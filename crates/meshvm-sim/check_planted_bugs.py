#!/usr/bin/env python3
"""Plants one bug at a time in a scratch copy of the source, and requires that the simulator catches it."""

import argparse
import importlib
import os
import pkgutil
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import planted_bugs
from planted_bugs import Bug, Edit

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_ENVIRONMENT = {
    "CARGO_PROFILE_RELEASE_LTO": "off",
    "CARGO_PROFILE_RELEASE_DEBUG": "false",
    "CARGO_INCREMENTAL": "1",
}


def load_bugs() -> dict[str, Bug]:
    bugs: dict[str, Bug] = {}
    for module_info in pkgutil.iter_modules(planted_bugs.__path__):
        module_bugs = importlib.import_module(f"planted_bugs.{module_info.name}").BUGS
        if repeated_names := bugs.keys() & module_bugs.keys():
            sys.exit(f"planted_bugs/{module_info.name}.py repeats the names {', '.join(repeated_names)}")
        bugs |= module_bugs
    return bugs


def locate_source(workspace: Path, edit: Edit) -> Path:
    return workspace / "crates" / edit.crate / "src" / edit.path


def apply_edit(workspace: Path, edit: Edit) -> str:
    """Returns the edited text of the file."""
    pattern = r"\s*".join(re.escape(word) for word in edit.old.split())
    source, match_count = re.subn(pattern, lambda _: edit.new, locate_source(workspace, edit).read_text())
    if match_count != 1:
        sys.exit(f"{edit.path} contains {edit.old!r} {match_count} times; update the planted bug")
    return source


def run_cargo(workspace: Path, subcommand: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    environment = {**os.environ, **BUILD_ENVIRONMENT, "CARGO_TARGET_DIR": str(workspace / "target")}
    command = ["cargo", subcommand, "--quiet", "--release", *arguments]
    return subprocess.run(command, cwd=workspace, env=environment, capture_output=True, text=True, check=False)


def copy_sources(workspace: Path) -> None:
    """Makes the sources in `workspace` equal to the repository's, so that Cargo rebuilds only what has differed."""
    # `**` does not follow the symbolic links from crates to `workload`.
    patterns = ["Cargo.*", "crates/**/*", "crates/*/workload/**/*", "workload/**/*"]
    for source in (source for pattern in patterns for source in REPOSITORY.glob(pattern)):
        copy = workspace / source.relative_to(REPOSITORY)
        if source.is_file() and not (copy.exists() and copy.read_bytes() == source.read_bytes()):
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(source, copy)


def apply_bug(workspace: Path, bug: Bug) -> None:
    copy_sources(workspace)
    for edit in bug.edits:
        locate_source(workspace, edit).write_text(apply_edit(workspace, edit))


def build_simulator(workspace: Path) -> Path:
    build = run_cargo(workspace, "build", "--package", "meshvm-sim")
    if build.returncode != 0:
        sys.exit(build.stderr)
    return workspace / "target/release/meshvm-sim"


def find_failure(simulator: Path, arguments: list[str]) -> re.Match[str] | None:
    """Returns the simulator's line about the first failed seed, with the seed as group 1."""
    run = subprocess.run([simulator, *arguments], capture_output=True, text=True, check=False)
    return re.search(r"^seed (\d+): .*", run.stdout, re.MULTILINE)


def check_bug(workspace: Path, bug: Bug, control: Path, simulator_arguments: list[str]) -> str:
    """Returns the verdict. `control` is the simulator without a planted bug."""
    apply_bug(workspace, bug)
    if bug.test_name:
        run = run_cargo(workspace, "test", *bug.test_targets, bug.test_name)
        if "running 1 test" not in run.stdout:
            sys.exit(f"the test {bug.test_name} did not run:\n{run.stderr}")
        panic = re.search(r"panicked at .*\n(.*)", run.stdout)
        return f"caught by {bug.test_name}: {panic[1][:200]}" if panic else "MISSED"
    simulator = build_simulator(workspace)
    failure = find_failure(simulator, [*simulator_arguments, *bug.mode_arguments, *bug.simulator_arguments])
    if failure and find_failure(control, ["--seed", failure[1], "--count", "1", *bug.mode_arguments]):
        return f"UNDECIDED, because seed {failure[1]} fails without a planted bug too"
    return f"caught by {failure[0][:200]}" if failure else "MISSED"


def main() -> int:
    bugs = load_bugs()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(bugs)}")
    parser.add_argument("--count", default="20000", help="the number of seeds within which each bug must be caught")
    parser.add_argument("--threads", default="4")
    parser.add_argument("--edits-only", action="store_true", help="only check that every edit matches the source")
    parser.add_argument("--work-directory", type=Path, help="keeps the scratch copy and its build for the next run")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - bugs.keys():
        parser.error(f"there is no planted bug {', '.join(unknown_names)}")
    for edit in (edit for bug in bugs.values() for edit in bug.edits):
        apply_edit(REPOSITORY, edit)
    if arguments.edits_only:
        return 0
    simulator_arguments = ["--count", arguments.count, "--threads", arguments.threads, "--max-failures", "1"]
    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        workspace = (arguments.work_directory or Path(directory)).resolve()
        copy_sources(workspace)
        control = Path(shutil.copy(build_simulator(workspace), workspace / "control"))
        for name in arguments.names or bugs:
            verdict = check_bug(workspace, bugs[name], control, simulator_arguments)
            missed_count += not verdict.startswith("caught")
            print(f"{name}: {verdict}", flush=True)
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
