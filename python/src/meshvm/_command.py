"""Runs the `meshvm` executable, which implements routing, retries and credentials."""

import logging
import os
import shutil
import subprocess
import sysconfig
import tempfile
from collections.abc import Container, Generator, Mapping, Sequence

WARNING_PREFIX = "warning: "
RESUMPTION_PREFIX = "resuming job "


class MeshvmError(Exception):
    """A `meshvm` command failed. The message is its diagnostic output."""

    def __init__(self, message: str, exit_code: int | None = None) -> None:
        super().__init__(message)
        self.exit_code = exit_code


def find_executable() -> str:
    """Return `MESHVM_EXECUTABLE`, else the executable installed with this package, else the one on `PATH`."""
    path = (
        os.environ.get("MESHVM_EXECUTABLE")
        or shutil.which("meshvm", path=sysconfig.get_path("scripts"))
        or shutil.which("meshvm")
    )
    if not path:
        raise MeshvmError("the meshvm executable was not found: add it to PATH or set MESHVM_EXECUTABLE")
    return path


def format_options(**options: object) -> list[str]:
    """Return `--name` for `True`, nothing for `False` or `None`, else `--name=value`, which allows a leading `-`."""
    return [
        f"--{name.replace('_', '-')}{'' if value is True else f'={value}'}"
        for name, value in options.items()
        if value is not None and value is not False
    ]


def stream_lines(
    arguments: Sequence[str], environment: Mapping[str, str], success_codes: Container[int] = (0,)
) -> Generator[bytes, None, None]:
    """Yield the lines of the standard output of `meshvm ARGUMENTS`. Closing the generator kills the process.

    If the command succeeds, its warnings and its note that it resumed a job go to the logger `meshvm`.
    """
    with (
        tempfile.TemporaryFile() as diagnostics,
        subprocess.Popen(
            [find_executable(), *arguments],
            env={**os.environ, **environment},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=diagnostics,
        ) as process,
    ):
        assert process.stdout is not None
        try:
            # A process that is killed can leave an incomplete last line; its exit code reports that.
            yield from (line for line in process.stdout if line.endswith(b"\n"))
            # Confirms to `run --await-reader` that the caller has handled every line.
            process.communicate(b"\n")
            exit_code = process.returncode
        finally:
            process.kill()
        diagnostics.seek(0)
        message = diagnostics.read().decode(errors="replace").strip()
        if exit_code not in success_codes:
            raise MeshvmError(message or f"meshvm {arguments[0]} exited with code {exit_code}", exit_code)
        for line in message.splitlines():
            if line.startswith((WARNING_PREFIX, RESUMPTION_PREFIX)):
                logging.getLogger("meshvm").warning(line.removeprefix(WARNING_PREFIX))
