"""`map_parallel` on a cluster, in a dry run and in `meshvm.testing`."""

import textwrap
from pathlib import Path
from typing import Any

import pytest
from conftest import wait_until

from meshvm import Client
from meshvm.testing import Store

HEADER = """import functools
from meshvm import add, get, get_parameters, hop, map_parallel, put

calls = []

def visit(name):
    hop(get_parameters()["prefix"] + name)
    add("counter", "count", 1)
    print(name)
    if name == "bad":
        raise KeyError(name)
    while name == "endless" or name == "gated" and get("open") is None:
        hop(get_parameters()["prefix"] + name)
    return name

def count_calls(item):
    calls.append(item)
    return len(calls)

def wrap(function):
    def call(item):
        return [function(item)]
    return call

@wrap
def wrapped_double(item):
    return 2 * item

def descend(depth):
    return map_parallel(descend, [depth - 1] * 2) if depth else 0

def visit_all(names):
    return map_parallel(visit, names)

def main(request):
"""
FORKING_MODULE = "from meshvm import map_parallel\ndef load(item): return item\nTABLE = map_parallel(load, [1])\n"
UNLIMITED_BUDGETS: dict[str, Any] = {"gas": 10**15, "max_hops": 4 * 10**9}


def write_program(directory: Path, body: str) -> Path:
    (directory / "forking_module.py").write_text(FORKING_MODULE)
    (directory / "tree.py").write_text(HEADER + textwrap.indent(body, "    "))
    return directory / "tree.py"


def count_visits(client: Client, partition: str) -> int:
    return int((client.get(partition, "counter") or {"count": 0})["count"])


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ("return map_parallel(visit, 'cab')", ["c", "a", "b"]),
        ("return map_parallel(visit, [])", []),
        ("calls.append(0); return map_parallel(count_calls, range(3))", [1, 1, 1]),
        ("return descend(2)", [[0, 0], [0, 0]]),
        ("return descend(5)", "ChildError"),
        ("hop(get_parameters()['prefix'] + 'a'); map_parallel(visit, 'aa'); return get('counter')", {"count": 2}),
        ("map_parallel(visit, 'a'); return get('counter')", "RuntimeError"),
        ("return map_parallel(visit, ['a', 'bad', 'bad'])", "ChildError"),
        (
            "error = map_parallel(visit, ['a', 'bad'], return_exceptions=True)[1]\n"
            "return [error.index, error.type, error.message, str(error)]",
            [1, "KeyError", "'bad'", "child 1 raised KeyError: 'bad'"],
        ),
        ("return map_parallel(lambda item: item, [1])", "TypeError"),
        ("return map_parallel(wrap(count_calls), [1])", "TypeError"),
        ("return map_parallel(functools.wraps(count_calls)(wrap(count_calls)), [1])", "TypeError"),
        ("return map_parallel(wrapped_double, [1])", [[2]]),
        ("return map_parallel(visit, [{1}])", "TypeError"),
        ("calls.append(0); import forking_module", "RuntimeError"),
        ("return map_parallel(visit, range(100_001))", "ValueError"),
        ("try:\n    map_parallel(visit, ['a', 'endless'])\nexcept BaseException:\n    pass", "HopsExhausted"),
    ],
)
def test_store_and_dry_run_agree_with_the_cluster(client: Client, tmp_path: Path, body: str, expected: Any) -> None:
    path = write_program(tmp_path, body)
    options: dict[str, Any] = {"parameters": {"prefix": tmp_path.name}, "max_hops": 20}
    [predicted] = client.dry_run(path, input=0, **options)
    [actual] = client.run(path, input=0, **options)
    assert (actual.error["type"] if actual.error else actual.value) == expected
    assert predicted.gas_used == actual.gas_used
    for result in [predicted, Store().run(path, **options)]:
        for name in ["status", "value", "output", "hop_count", "write_count"]:
            assert getattr(result, name) == getattr(actual, name), (name, result)
        assert (result.error or {}).get("type") == (actual.error or {}).get("type")


def test_changes_undo_trace_and_profile_cover_grandchildren(client: Client, tmp_path: Path) -> None:
    path = write_program(tmp_path, "return map_parallel(visit_all, [['a'], ['b', 'c']])")
    job = client.launch(path, [{"id": "root", "input": 0}], parameters={"prefix": "undo/"})
    assert [result.write_count for result in job.stream_results()] == [3]
    authors = {change["partition"]: (change["id"], change["child"]) for change in job.stream_changes()}
    assert authors["undo/c"] == ("root", "root/0.1/0.1") and len(authors) == 3
    children = job.trace_program("root")["children"]
    assert [[child["id"] for child in parent["children"]] for parent in children] == [
        ["root/0.0/0.0"],
        ["root/0.1/0.0", "root/0.1/0.1"],
    ]
    assert job.trace_program("root/0.1/0.1")["stops"][1]["partition"] == "undo/c"
    assert job.get_profile()["finished_child_count"] == 5
    job.undo()
    assert [count_visits(client, partition) for partition in authors] == [0, 0, 0]


def test_cancellation_ends_all_children_and_a_retry_knows_their_writes(client: Client, tmp_path: Path) -> None:
    path = write_program(tmp_path, "return map_parallel(visit_all, [['a', 'gated']] * 3)")
    job = client.launch(path, input=0, parameters={"prefix": "cancel/"}, **UNLIMITED_BUDGETS)
    wait_until(lambda: count_visits(client, "cancel/a") + count_visits(client, "cancel/gated") == 6)
    assert job.trace_program("0/0.2/0.1")["status"] is None
    job.cancel()
    [result] = job.stream_results()
    assert (result.status, result.write_count, result.output) == ("cancelled", 6, "a\ngated\n" * 3)
    client.import_records([{"partition": "cancel/gated", "key": "open", "value": True}])
    with pytest.raises(Exception, match="repeat.writes"):
        list(job.retry())
    assert [result.value for result in job.retry(repeat_writes=True)] == [[["a", "gated"]] * 3]
    assert count_visits(client, "cancel/a") == 6


def test_call_returns_the_value_of_a_tree(client: Client, tmp_path: Path) -> None:
    path = write_program(tmp_path, "return descend(request)")
    assert [client.call("calls", path, id="first", input=1).value for _ in range(2)] == [[0, 0]] * 2


def test_parked_parents_leave_room_for_their_children(client: Client, tmp_path: Path) -> None:
    """There are more parents than may run at once."""
    path = write_program(tmp_path, "return len(map_parallel(visit, [str(request % 50)] * 2))")
    inputs = ({"id": index, "input": index} for index in range(20_000))
    assert sum(result.value for result in client.run(path, inputs, parameters={"prefix": "many/"})) == 40_000
    assert count_visits(client, "many/7") == 800
