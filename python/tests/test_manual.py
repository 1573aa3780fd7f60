"""Runs the examples of the manual.

A code block with a file name after its language is saved under that name. The commands of all `console` blocks of a
page run in one shell, and must print what the page shows, where `...` stands for any text.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import find_executable

from meshvm import Client

REPOSITORY = Path(__file__).parents[2]
CODE_BLOCK = re.compile(r"^```(\w+) ?(\S*)\n(.*?)^```$", re.DOTALL | re.MULTILINE)
# A command continues on the lines that follow a backslash.
COMMAND_AND_OUTPUT = re.compile(r"^\$ ((?:.*\\\n)*.*)\n((?:(?!\$ ).*\n)*)", re.MULTILINE)


def list_code_blocks(page_name: str) -> list[tuple[str, str, str]]:
    """Return the language, the file name and the text of each block."""
    return CODE_BLOCK.findall((REPOSITORY / "docs" / page_name).read_text())


def run_page(page_name: str, directory: Path, address: str = "") -> None:
    steps: list[tuple[str, str]] = []
    for language, file_name, text in list_code_blocks(page_name):
        if file_name:
            (directory / file_name).write_text(text)
        elif language == "console":
            steps += COMMAND_AND_OUTPUT.findall(text)
    search_path = [Path(find_executable()).parent, Path(sys.executable).parent, os.environ["PATH"]]
    variables = {
        "PATH": os.pathsep.join(map(str, search_path)),
        "PYTHONPATH": str(REPOSITORY / "python" / "src"),
        "MESHVM_ADDRESS": address,
        "no_proxy": "127.0.0.1",
    }
    script = "exec 2>&1\n" + "".join(f"{command}\nprintf '\\0%s\\0' $?\n" for command, _ in steps)
    shell = subprocess.run(["bash", "-c", script], cwd=directory, env=os.environ | variables, stdout=subprocess.PIPE)
    parts = shell.stdout.decode().split("\0")
    assert steps
    for (command, expected), output, exit_code in zip(steps, parts[:-1:2], parts[1::2], strict=True):
        pattern = ".*".join(map(re.escape, expected.strip().split("...")))
        assert re.fullmatch(pattern, output.strip(), re.DOTALL), f"$ {command}\n{output}"
        # `run` exits with 1 if a program has failed.
        assert exit_code == ("1" if re.search(r"[1-9] failed", output) else "0"), f"$ {command}\n{output}"


def test_tutorial(tmp_path: Path) -> None:
    try:
        run_page("tutorial.md", tmp_path)
    finally:
        subprocess.run([find_executable(), "cluster", "down", "--data-dir", tmp_path / "cluster"])


@pytest.mark.parametrize(
    "page_name", ["children.md", "cli.md", "combining.md", "feeds.md", "http-api.md", "jobs.md", "recipes.md"]
)
def test_commands_of_page(page_name: str, address: str, tmp_path: Path) -> None:
    run_page(page_name, tmp_path, address)


def test_programs_of_the_manual_run(address: str, tmp_path: Path) -> None:
    for page_name in ("language.md", "library.md"):
        sources = [text for language, _, text in list_code_blocks(page_name) if language == "python"]
        assert sources
        for source in sources:
            (tmp_path / "program.py").write_text(source)
            (result,) = Client(address).run(tmp_path / "program.py", [{"id": "0", "input": None}])
            assert result.status == "completed", f"{page_name}: {result.error}"
