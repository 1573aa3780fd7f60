"""Fixtures that need the `meshvm` executable on PATH or in MESHVM_EXECUTABLE."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from typing import Any

import pytest

from meshvm import Client

StartCluster = Callable[..., list[dict[str, Any]]]
TIMEOUT_SECONDS = 180


def find_executable() -> str:
    path = os.environ.get("MESHVM_EXECUTABLE") or shutil.which("meshvm")
    assert path, "the meshvm executable was not found: add it to PATH or set MESHVM_EXECUTABLE"
    return path


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"the condition was false for {TIMEOUT_SECONDS} s"
        time.sleep(0.02)


def mark_open_bug(message_pattern: str, error_type: type[Exception] = AssertionError) -> pytest.MarkDecorator:
    """Expect a test to raise `error_type` with `message_pattern`. Any other outcome, also a success, fails it."""
    expected_error = pytest.RaisesExc(error_type, match=message_pattern)
    return pytest.mark.xfail(strict=True, raises=expected_error, reason="see docs/known-issues.md")


@pytest.fixture(scope="module")
def start_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[StartCluster]:
    """Yield a function that starts nodes with further options of `cluster up`, and returns their descriptions."""
    with ExitStack() as cleanup:

        def start(*options: str, node_count: int = 3, node_settings: Sequence[str] = ()) -> list[dict[str, Any]]:
            data_directory = tmp_path_factory.mktemp("cluster")

            def run_cluster_command(*arguments: str, suffix: Sequence[str] = ()) -> bytes:
                command = [find_executable(), "cluster", *arguments, f"--data-dir={data_directory}", *options, *suffix]
                return subprocess.check_output(command)

            cleanup.callback(run_cluster_command, "down")
            run_cluster_command("up", f"--nodes={node_count}", suffix=["--", *node_settings])
            nodes: list[dict[str, Any]] = json.loads(run_cluster_command("status", "--json"))["nodes"]
            return nodes

        yield start


@pytest.fixture(scope="module")
def address(start_cluster: StartCluster) -> str:
    return str(start_cluster()[0]["address"])


@pytest.fixture
def client(address: str) -> Client:
    return Client(address)
