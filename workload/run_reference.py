#!/usr/bin/env python3
"""Run programs under CPython with their stops interleaved, and write what `meshvm run` and `meshvm export` would.

Requires `pip install greenlet`. The tests use the output to compare the native answer checks with the programs.
"""

import argparse
import json
import runpy
import sys
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Any

from check_run import build_reference_module, load_store, read_jsonl
from greenlet import getcurrent, greenlet


def count_writes(write: Callable[..., None]) -> Callable[..., None]:
    def counted_write(*arguments: Any) -> None:
        getcurrent().result["write_count"] += 1
        write(*arguments)

    return counted_write


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for option in ("program", "records", "inputs", "results", "final-records"):
        parser.add_argument(f"--{option}", type=Path, required=True)
    args = parser.parse_args()

    store = load_store(args.records)
    module = sys.modules["meshvm"] = build_reference_module(store)
    for name in ("put", "delete", "add"):
        setattr(module, name, count_writes(getattr(module, name)))
    entry_point = runpy.run_path(str(args.program))["main"]

    runnable: deque[tuple[greenlet, Any]] = deque()
    for row in read_jsonl(args.inputs):
        program = greenlet(entry_point)
        program.result = {"id": row["id"], "hop_count": 0, "write_count": 0}
        runnable.append((program, row["input"]))
    with open(args.results, "w") as results_file:
        while runnable:
            program, argument = runnable.popleft()
            outcome = program.switch(argument)
            if program.dead:
                completion = {"status": "completed", "aborted": False, "error": None, "value": outcome}
                print(json.dumps(program.result | completion), file=results_file)
            else:
                program.partition = outcome
                program.result["hop_count"] += 1
                runnable.append((program, None))
    with open(args.final_records, "w") as records_file:
        for partition, records in store.items():
            for key, text in records.items():
                print(json.dumps({"partition": partition, "key": key, "value": json.loads(text)}), file=records_file)


if __name__ == "__main__":
    main()
