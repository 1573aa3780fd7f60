"""The program of the job rounds. It counts its executions in two partitions, and may fail in between."""

from typing import Any

from meshvm import add, get_parameters, hop


def main(request: dict[str, Any]) -> str:
    name: str = request["partition"]
    parameters = get_parameters()
    is_failing = parameters["has_failures"] and int(name[-1]) % 2 == 1
    for _ in range(parameters["idle_hop_count"]):
        hop(name)
    if is_failing and not parameters["is_atomic"]:
        raise ValueError("before any write")
    hop(name)
    add("runs", "count", 1)
    # A repeated sweep must not launch a program for this partition, although it has the sweep's prefix.
    hop(name[: name.index("/")] + "/totals")
    add(name, "count", 1)
    if is_failing:
        raise ValueError("after both writes")
    return name
