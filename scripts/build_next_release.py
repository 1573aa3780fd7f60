#!/usr/bin/env python3
"""Builds `meshvm-next` beside the debug `meshvm`: a release with the next cluster version and a changed message.

It edits a copy of the source, so the real one has no code for this test. The edits are also the smallest example of a
versioned change.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
TARGET_DIRECTORY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target")
WORKSPACE = TARGET_DIRECTORY / "next-release"


def replace_pattern(path: str, pattern: str, replacement: str) -> None:
    text, match_count = re.subn(pattern, replacement, (WORKSPACE / path).read_text(), flags=re.DOTALL)
    if match_count == 0:
        raise SystemExit(f"{path} does not match {pattern!r}; update {Path(__file__).name}")
    (WORKSPACE / path).write_text(text)
    # Cargo compares these times, so a repeated run compiles nothing.
    modification_time = max(source.stat().st_mtime for source in (REPOSITORY / path, Path(__file__)))
    os.utime(WORKSPACE / path, (modification_time, modification_time))


def add_cluster_version() -> int:
    path, pattern = "crates/meshvm-protocol/src/versions.rs", r"(const SUPPORTED_VERSIONS[^;]*\((\d+), (\d+)\))\]"
    ((_, version, vm_version),) = re.findall(pattern, (WORKSPACE / path).read_text())
    replace_pattern(path, pattern, rf"\1, ({int(version) + 1}, {vm_version})]")
    return int(version) + 1


def change_receipts(version: int) -> None:
    """No transfer leaves its outbox unless its sender decodes this message."""
    path = "crates/meshvm-core/src/wire/message.rs"
    replace_pattern(path, r"(enum Body \{.*?)\n\}", r"\1\n    Acknowledgements(Vec<Acknowledgement>),\n}")
    replace_pattern(path, r'=> "receipts",', r"| Body::Acknowledgements(_) \g<0>")
    replace_pattern(
        "crates/meshvm-core/src/context/outgoing.rs",
        r"self\.send\(node, Body::Receipts",
        rf"""if self.cluster_version >= {version} && congested_queues.is_empty() {{
            self.send(node, Body::Acknowledgements(acknowledgements));
            continue;
        }}
        \g<0>""",
    )
    replace_pattern(
        "crates/meshvm-core/src/node/messages.rs",
        r"Body::Receipts \{ acknowledgements, congested_queues \} =>",
        r"""Body::Acknowledgements(acknowledgements) => {
            self.dispatch_message(sender, Body::Receipts { acknowledgements, congested_queues: Vec::new() })?
        }
        \g<0>""",
    )


def rename_release() -> None:
    """With another package version and executable name, the build shares the dependencies and overwrites nothing."""
    version = re.findall(r'(?m)^version = "(.*)"', (WORKSPACE / "Cargo.toml").read_text())[0]
    replace_pattern("Cargo.toml", rf'(\n|path = "[^"]*", )version = "{version}"', rf'\1version = "{version}-next"')
    replace_pattern("crates/meshvm/Cargo.toml", r'default-run = "meshvm"\n', "")
    replace_pattern("crates/meshvm/Cargo.toml", r"\Z", '\n[[bin]]\nname = "meshvm-next"\npath = "src/main.rs"\n')


def main() -> None:
    shutil.rmtree(WORKSPACE, ignore_errors=True)
    shutil.copytree(REPOSITORY / "crates", WORKSPACE / "crates", symlinks=True)
    shutil.copytree(REPOSITORY / "workload", WORKSPACE / "workload", symlinks=True)
    # In a target directory outside the repository, rustup would choose its default toolchain.
    for name in ("Cargo.toml", "Cargo.lock", "rust-toolchain.toml"):
        shutil.copy2(REPOSITORY / name, WORKSPACE)
    change_receipts(add_cluster_version())
    rename_release()
    # An example enables the features of the tests, so the dependencies are those of `--all-targets`.
    targets = ["--workspace", "--bin=meshvm-next", "--example=frame_throughput"]
    profile = ["--config=profile.dev.debug=false", "--config=profile.dev.incremental=false"]
    command = ["cargo", "build", "--offline", f"--target-dir={TARGET_DIRECTORY}", *targets, *profile]
    subprocess.run(command, cwd=WORKSPACE, check=True)


if __name__ == "__main__":
    main()
