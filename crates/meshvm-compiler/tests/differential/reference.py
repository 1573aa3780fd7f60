"""Run the JSON list of cases on standard input under CPython, and print one observation per case."""

import contextlib
import io
import json
import runpy
import sys
import tempfile
import traceback
import types
from collections.abc import Iterator
from pathlib import Path
from typing import Any

DIRECTORY = Path(__file__).resolve().parent
COMPREHENSION_FRAMES = ("<listcomp>", "<setcomp>", "<dictcomp>", "<genexpr>")


class Itinerary:
    """Replaces the greenlet of check_run.py: a hop is a plain call that switches the partition."""

    def __init__(self) -> None:
        self.parent = self
        self.partitions: list[str] = []

    def switch(self, partition: str) -> None:
        self.partitions.append(partition)

    @property
    def partition(self) -> str:
        if not self.partitions:
            raise RuntimeError("data access before the first hop")
        return self.partitions[-1]


def load_checker(itinerary: Itinerary) -> dict[str, Any]:
    """Return the globals of check_run.py, which holds the reference semantics."""
    greenlet = types.ModuleType("greenlet")
    greenlet.__dict__.update(getcurrent=lambda: itinerary, greenlet=Itinerary)
    sys.modules["greenlet"] = greenlet
    return runpy.run_path(str(DIRECTORY.parents[3] / "workload" / "check_run.py"))


@contextlib.contextmanager
def provide_modules(modules: dict[str, str]) -> Iterator[dict[str, str]]:
    """Make `modules` importable, and yield the path of each by the file name that its frames have."""
    if not modules:
        yield {}
        return
    with tempfile.TemporaryDirectory() as directory:
        for path, source in modules.items():
            Path(directory, path).parent.mkdir(parents=True, exist_ok=True)
            Path(directory, path).write_text(source, encoding="utf-8")
        sys.path.insert(0, directory)
        yield {str(Path(directory, path)): path for path in modules}
        sys.path.remove(directory)
    packages = {Path(path).with_suffix("").parts[0] for path in modules}
    for name in [name for name in sys.modules if name.split(".")[0] in packages]:
        del sys.modules[name]


def observe_case(case: dict[str, Any], checker: dict[str, Any], itinerary: Itinerary) -> dict[str, Any]:
    store = checker["load_store"](DIRECTORY / "records.jsonl")
    sys.modules["meshvm"] = checker["build_reference_module"](store)
    itinerary.partitions.clear()
    code = compile(case["source"], "case.py", "exec", dont_inherit=True)
    namespace: dict[str, Any] = {"__name__": "__program__"}
    frames: list[traceback.FrameSummary] = []
    with contextlib.redirect_stdout(io.StringIO()) as output, provide_modules(case["modules"]) as paths:
        paths["case.py"] = "case.py"
        try:
            exec(code, namespace)
            result = {"value": json.dumps(namespace["main"](json.loads(case["request"])))}
        except BaseException as error:
            result = {"error_type": type(error).__name__, "error_message": str(error)}
            frames = [frame for frame in traceback.extract_tb(error.__traceback__) if frame.filename in paths]
    return {
        **result,
        "traceback": [
            (f"{paths[frame.filename]}:{frame.name}", frame.lineno)
            for frame in frames
            if frame.name not in COMPREHENSION_FRAMES
        ],
        "output": output.getvalue(),
        "hop_count": len(itinerary.partitions),
        "records": store,
    }


def main() -> None:
    if sys.version_info[:2] != (3, 11):
        sys.exit(f"the reference is CPython 3.11, but this is {sys.version}; set PYTHON to a 3.11 interpreter")
    # `dataclass` looks the module of a class up.
    sys.modules["__program__"] = types.ModuleType("__program__")
    itinerary = Itinerary()
    checker = load_checker(itinerary)
    for case in json.load(sys.stdin.buffer):
        print(json.dumps(observe_case(case, checker, itinerary)))


if __name__ == "__main__":
    main()
