"""`Store` gives the results of a cluster for programs that could observe how it runs them."""

import calendar
import sys
import textwrap
from pathlib import Path

import pytest

from meshvm.testing import Store

HEADER = """from __future__ import annotations
from dataclasses import dataclass
from enum import Enum
from meshvm import add, get, hop, put

class Status(str, Enum):
    LOST = "lost"

class Problems(Exception):
    def __len__(self):
        return 0

def main(request):
    hop("p")
    record = get("k")
"""
PUT_LOOP = "return [put('k', record) or name for name in record]"


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ("record[Status.LOST] = 1; put('k', record); return record['lost']", 1),
        ("del record['a']; return [put('k', record) or name for name in record]", ["b", "c"]),
        (f"name = min(record); record[name] = record.pop(name); {PUT_LOOP}", ["b", "c", "a"]),
        (f"import collections; record = collections.OrderedDict(record); {PUT_LOOP}", ["a", "b", "c"]),
        (
            "record.update(d=4, e=5, f=6); del record['d']\n"
            "return [name == 'e' and put('k', record) or name for name in record]",
            list("abcef"),
        ),
        ("return all(type(name) is str for name in record)", True),
        ("import calendar; return calendar.CENTS", 1),
        ("@dataclass\nclass Row:\n    grams: int\nreturn Row(1).grams", 1),
        ("raise Problems()", "Problems"),
        ("del record['a']; put('k', record); hop('p'); put('k', {**record})", None),
        ("add('k', 'a', 1); hop('p'); put('k', {'a': 1})", None),
    ],
)
def test_store_gives_the_result_of_a_cluster(tmp_path: Path, body: str, expected: object) -> None:
    (tmp_path / "calendar.py").write_text("CENTS = 1")
    (tmp_path / "program.py").write_text(HEADER + textwrap.indent(body, "    "))
    result = Store({"p": {"k": {"a": 1, "b": 2, "c": 3}}}).run(tmp_path / "program.py")
    assert (result.error["type"] if result.error else result.value) == expected
    assert sys.modules["calendar"] is calendar


@pytest.mark.parametrize(
    ("top_level", "statements", "expected", "write_count"),
    [
        ("print('once'); import plugin", "pass", ["plugin", "shop", "plugin again"], 0),
        ("print('once'); import shop", "hop('p'); import plugin", ["shop"], 0),
        ("print('once'); hop('p'); registry.NAMES += [get('k')]", "pass", [1], 0),
        ("print('once'); hop('p'); put('k', 2)", "pass", "UnsupportedError", 1),
        ("print('once'); hop('p'); get('k')", "put('k', 2)", "UnsupportedError", 1),
    ],
)
def test_child_gets_the_globals_of_the_top_levels_as_on_a_cluster(
    tmp_path: Path, top_level: str, statements: str, expected: object, write_count: int
) -> None:
    (tmp_path / "registry.py").write_text("NAMES = []")
    (tmp_path / "shop.py").write_text("from registry import NAMES\nNAMES += ['shop']")
    (tmp_path / "plugin.py").write_text(
        "from registry import NAMES\nNAMES += ['plugin']\nimport shop\nNAMES += ['plugin again']"
    )
    source = f"""
import registry
from meshvm import get, hop, map_parallel, put
{top_level}
def list_names(item):
    return registry.NAMES
def main(request):
    {statements}
    try:
        return map_parallel(list_names, [1, 2], return_exceptions=True)[1]
    except BaseException:
        return "caught"
"""
    (tmp_path / "program.py").write_text(source)
    result = Store({"p": {"k": 1}}).run(tmp_path / "program.py")
    assert (result.error["type"] if result.error else result.value) == expected
    assert (result.output, result.write_count) == ("once\n", write_count)


@pytest.mark.parametrize(
    ("module", "statements", "child_statements", "expected"),
    [
        (
            "RATE = VALUES.get('rate', 0)",
            "VALUES['rate'] = 2",
            "VALUES['rate'] = 2; import rates; return rates.RATE",
            2,
        ),
        ("RATE = VALUES.get('rate', 0)", "VALUES['rate'] = 2", "import rates; return rates.RATE", 0),
        ("RATE = VALUES['rate']", "VALUES['rate'] = 2", "return 1", 1),
        ("VALUES['count'] = len(VALUES)", "VALUES['rate'] = 2", "return len(VALUES)", 0),
        ("hop('p'); put('k', 2)", "pass", "return 1", 1),
        ("hop('p'); put('k', 2)", "pass", "import rates", "UnsupportedError"),
        ("hop('p'); RATE = get('k')", "pass", "import rates; return rates.RATE", 1),
        ("VALUES['rate'] = 2; raise KeyError", "pass", "return 1", 1),
    ],
)
def test_child_runs_only_its_own_imports_as_on_a_cluster(
    tmp_path: Path, module: str, statements: str, child_statements: str, expected: object
) -> None:
    header = "from meshvm import get, hop, map_parallel, put\nfrom settings import VALUES\n"
    (tmp_path / "settings.py").write_text("VALUES = {}")
    (tmp_path / "rates.py").write_text(f"{header}print('once')\n{module}")
    source = f"""{header}
def visit(item):
    {child_statements}
def main(request):
    {statements}
    try:
        import rates
    except KeyError:
        pass
    return map_parallel(visit, [1, 2], return_exceptions=True)[1]
"""
    (tmp_path / "program.py").write_text(source)
    result = Store({"p": {"k": 1}}).run(tmp_path / "program.py")
    assert (result.error["type"] if result.error else result.value) == expected
    assert result.output == "once\n" * (3 if "import rates" in child_statements else 1)


def test_child_imports_the_packages_of_its_function_without_their_output(tmp_path: Path) -> None:
    (tmp_path / "shop").mkdir()
    (tmp_path / "shop/__init__.py").write_text("from . import billing\nbilling.PERCENT = 20\nprint('once')")
    (tmp_path / "shop/billing.py").write_text("PERCENT = 0\ndef add_tax(cents): return cents + PERCENT")
    (tmp_path / "program.py").write_text(
        "from meshvm import map_parallel\n"
        "def main(request): from shop import billing; return map_parallel(billing.add_tax, [100, 500])"
    )
    result = Store().run(tmp_path / "program.py")
    assert (result.value, result.output) == ([120, 520], "once\n")
