"""Writes at three partitions, waits in its stop at the gate until that opens, and then uses the state that it carried."""

from typing import Any

from meshvm import add, delete, get, hop, put


def visit(name: str, index: int, seen: dict[str, Any]) -> None:
    hop(f"route/{index}")
    seen[f"stop {index}"] = get("weight")
    put(name, [index, 0.5, None])
    put(f"{name}/temporary", True)
    add("visits", "count", 1)


def wait_at_gate() -> None:
    hop("gate")
    # The import of the record interrupts this stop, which then runs again.
    while get("open") is None:
        pass


def main(request: dict[str, Any]) -> Any:
    name = request["name"]
    seen: dict[str, Any] = {}
    carried = ({1, 2}, b"\x00\xff", 1.5, "\u00e9" * 600)
    try:
        for index in range(3):
            visit(name, index, seen)
        if request["waits"]:
            wait_at_gate()
    finally:
        for index in range(3):
            hop(f"route/{index}")
            assert get(name) == [index, 0.5, None]
            delete(f"{name}/temporary")
    assert carried == ({1, 2}, b"\x00\xff", 1.5, "\u00e9" * 600)
    return [request["name"], seen]
