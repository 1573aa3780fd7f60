"""The program API against the in-memory store."""

from enum import IntEnum
from pathlib import Path
from typing import Any

import pytest

from meshvm import ConflictError, add, atomic, delete, get, get_many, hop, put, put_many, scan, update
from meshvm.testing import Store


def test_program_reads_and_writes_the_current_partition() -> None:
    def main(request: Any) -> Any:
        hop("a")
        put("copy", (get("original"), request))
        delete("original")
        hop("b")
        add("totals", "cents", 5)
        add("totals", "cents", -2)
        print("done")
        return get_many(["copy", "totals"])

    store = Store({"a": {"original": 1}})
    result = store.run(main, "x")
    assert (result.status, result.value, result.output) == ("completed", [None, {"cents": 3}], "done\n")
    assert (result.hop_count, result.write_count) == (2, 4)
    assert store.to_dict() == {"a": {"copy": [1, "x"]}, "b": {"totals": {"cents": 3}}}


def test_atomic_program_keeps_its_writes_only_if_it_completes() -> None:
    @atomic
    def main(request: int) -> int:
        hop("a")
        add("totals", "count", 1)
        return 1 // request

    store = Store()
    completed, failed = store.run(main, 1), store.run(main, 0)
    assert (completed.aborted, failed.aborted, failed.attempt_count) == (False, True, 1)
    assert failed.error is not None and [frame["function"] for frame in failed.error["traceback"]] == ["main"]
    assert store.to_dict() == {"a": {"totals": {"count": 1}}}


@pytest.mark.parametrize(
    ("arguments", "expected_keys"),
    [
        ({}, ["a", "p/1", "p/2", "p/3", "é"]),
        ({"prefix": "p/", "limit": 2}, ["p/1", "p/2"]),
        ({"start_after": "p/1", "end_before": "p/3"}, ["p/2"]),
        ({"limit": 0}, []),
    ],
)
def test_scan_selects_keys_in_order(arguments: dict[str, Any], expected_keys: list[str]) -> None:
    def main(request: Any) -> Any:
        hop("a")
        return [key for key, _ in scan(**request)]

    store = Store({"a": dict.fromkeys(["é", "p/3", "p/1", "a", "p/2"], 0)})
    assert store.run(main, arguments).value == expected_keys


@pytest.mark.parametrize(("invalid_value", "error_type"), [({1}, "TypeError"), (2**63, "OverflowError")])
def test_failed_put_many_writes_nothing_and_earlier_writes_remain(invalid_value: Any, error_type: str) -> None:
    def main(request: Any) -> None:
        hop("a")
        put("first", 1)
        put_many({"second": 2, "third": invalid_value})

    store = Store()
    result = store.run(main)
    assert result.error is not None
    assert (result.status, result.error["type"], result.write_count) == ("failed", error_type, 1)
    assert [frame["function"] for frame in result.error["traceback"]] == ["main"]
    assert store.to_dict() == {"a": {"first": 1}}


def test_except_block_cannot_outlive_the_hop_budget() -> None:
    def main(request: Any) -> str:
        try:
            while True:
                hop("a")
                add("visits", "count", 1)
        except BaseException:
            put("late", True)
            return "caught"

    store = Store()
    result = store.run(main, max_hops=3)
    assert (result.status, result.value, result.hop_count) == ("hops_exhausted", None, 3)
    assert store.to_dict() == {"a": {"visits": {"count": 3}}}


def test_data_access_needs_a_run_and_a_hop() -> None:
    with pytest.raises(RuntimeError, match="no meshvm program is running"):
        get("key")
    error = Store().run(get, "key").error
    assert error is not None and "before the first hop" in error["message"]


def test_program_file_gets_fresh_globals(tmp_path: Path) -> None:
    program = tmp_path / "program.py"
    program.write_text("seen = []\ndef main(request):\n    seen.append(request)\n    return seen\n")
    store = Store()
    assert [store.run(program, index).value for index in range(2)] == [[0], [1]]
    with pytest.raises(FileNotFoundError):
        store.run(tmp_path / "missing.py")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CPython cannot mark the copies of a record")
def test_store_raises_conflict_error_for_an_old_copy_after_an_own_write() -> None:
    def main(request: Any) -> str:
        hop("a")
        parcel = get("key")
        update("key", {"status": "delivered"})
        hop("a")
        try:
            put("key", parcel)
        except ConflictError:
            return "conflict"
        return "written"

    store = Store({"a": {"key": {"count": 0}}})
    assert store.run(main).value == "conflict"
    assert store.to_dict() == {"a": {"key": {"count": 0, "status": "delivered"}}}


def test_add_accepts_a_field_name_from_a_record_and_an_int_subclass() -> None:
    class Amount(IntEnum):
        ONE = 1

    def main(request: Any) -> Any:
        hop("a")
        for name, cents in get("charges").items():
            add("totals", name, cents)
            add("totals", name, Amount.ONE)
        return get("totals")

    assert Store({"a": {"charges": {"fuel": 35}}}).run(main).value == {"fuel": 36}


@pytest.mark.parametrize(
    ("statement", "expected_type"),
    [
        ("add('key', 'count', True)", "TypeError"),
        ("scan(('a', 'b'))", "TypeError"),
        ("put('key', 'x' * (2**22 - 5))", None),
        ("put('key', 'x' * (2**22 - 4))", "ValueError"),
        ("for _ in range(5): put('key', 'x' * 4_000_000)", "ValueError"),
        ("for _ in range(5): put('key', 'x' * 4_000_000); hop('a')", None),
        ("put('key', json.loads('[' * 128 + ']' * 128))", None),
        ("put('key', json.loads('[' * 129 + ']' * 129))", "ValueError"),
        ("return 'x' * 2**23", "ValueError"),
        ("raise SystemExit", "SystemExit"),
        ("raise FileNotFoundError", "FileNotFoundError"),
        ("raise SyntaxError", "SyntaxError"),
    ],
)
def test_program_fails_where_it_would_on_a_cluster(tmp_path: Path, statement: str, expected_type: str | None) -> None:
    program = tmp_path / "program.py"
    header = "import json\nfrom meshvm import add, hop, put, scan\ndef main(request):\n    hop('a')\n"
    program.write_text(f"{header}    {statement}\n")
    error = Store().run(program).error
    assert (error and error["type"]) == expected_type
