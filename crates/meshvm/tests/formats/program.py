"""Writes at three partitions, waits in its stop at the gate until that opens, and then uses the state that it carried."""

from collections import Counter, deque
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import date
from decimal import Decimal
from typing import Any

from meshvm import add, delete, get, get_parameters, hop, put

ROUTE = [f"route/{index}" for index in range(get_parameters()["route_length"])]
# The state holds the changes to this dict of the module's snapshot.
weights: dict[str, Any] = {}


@dataclass
class Stop:
    index: int


def walk_route() -> Iterator[Stop]:
    for index, partition in enumerate(ROUTE):
        hop(partition)
        yield Stop(index)


def build_values() -> Any:
    scalars = (b"\x00\xff", 1.5, "\u00e9" * 600, 3**70, Decimal("1.50"), date(2024, 2, 29))
    rows = [{"index": index, "pair": (index, f"row {index}")} for index in range(100)]
    return scalars, rows, {1, 2}, Counter("aab"), deque([1, 2]), Stop(7), list(range(-300, 300))


def wait_at_gate() -> None:
    hop("gate")
    # The import of the record interrupts this stop, which then runs again.
    while get("open") is None:
        pass


def main(request: dict[str, Any]) -> Any:
    name, carried = request["name"], build_values()
    try:
        for stop in walk_route():
            weights[f"stop {stop.index}"] = get("weight")
            put(name, [stop.index, 0.5, None])
            put(f"{name}/temporary", True)
            add("visits", "count", 1)
            if request["waits"] and stop.index == len(ROUTE) - 1:
                wait_at_gate()
    finally:
        for stop in walk_route():
            assert get(name) == [stop.index, 0.5, None]
            delete(f"{name}/temporary")
    assert carried == build_values()
    return [request["name"], weights, sum(request["numbers"])]
