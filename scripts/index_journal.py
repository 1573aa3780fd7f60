#!/usr/bin/env python3
"""Writes journal/README.md, the index of the journal, from the first line of each entry."""

import argparse
import sys
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parent.parent / "journal"
INTRODUCTION = """# Journal

`decisions/` has one file per design decision, with every option that was tried and its numbers. `bugs/` has the cause,
the fix and the test of each bug. An entry describes the code of its time; [the manual](../README.md#documentation)
describes the present. `scripts/index_journal.py` writes this index.
"""


def format_section(directory_name: str) -> str:
    lines = [f"\n## {directory_name.capitalize()}\n\n"]
    for path in sorted((JOURNAL_DIRECTORY / directory_name).glob("*.md")):
        title = path.read_text(encoding="utf-8").partition("\n")[0].removeprefix("# ")
        lines.append(f"- [{title}]({directory_name}/{path.name})\n")
    return "".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="fail if the index is out of date, and write nothing")
    index_path = JOURNAL_DIRECTORY / "README.md"
    index = INTRODUCTION + format_section("decisions") + format_section("bugs")
    if not parser.parse_args().check:
        index_path.write_text(index, encoding="utf-8")
    elif index_path.read_text(encoding="utf-8") != index:
        sys.exit(f"{index_path} is out of date; run scripts/index_journal.py")


if __name__ == "__main__":
    main()
