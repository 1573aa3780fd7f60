"""Has one child that ends at once, and one that waits at the gate if the request says so. All three add 1 to a record."""

from typing import Any

from meshvm import add, get, hop, map_parallel


def increment_record(request: dict[str, Any]) -> int:
    if request["waits"]:
        hop("gate")
        while get("open") is None:
            pass
    hop("tree")
    add(request["name"], "count", 1)
    return 1


def main(request: dict[str, Any]) -> int:
    name = request["name"]
    items = [{"name": f"{name}/0", "waits": False}, {"name": f"{name}/1", "waits": request["waits"]}]
    return sum(map_parallel(increment_record, items)) + increment_record({"name": name, "waits": False})


def combine(left: int, right: int) -> int:
    return left + right
