"""Each value lists the ids that it covers, so a combined value shows every program that is missing or folded twice."""

from typing import Any

from meshvm import atomic, get, get_parameters, hop, put


def count_run(item: list[str]) -> dict[str, Any]:
    partition, key = item
    hop(partition)
    # Atomic programs conflict over this record.
    put("shared", get("shared"))
    put(key, (get(key) or 0) + 1)
    return {"ids": [key], "spin_count": 0, "is_invalid": False}


@atomic
def main(request: dict[str, Any]) -> dict[str, Any]:
    if request["fails"] and not get_parameters()["is_retry"]:
        raise RuntimeError("the first run fails")
    list(map(count_run, request["items"]))
    return {"ids": [request["id"]], "spin_count": request["spin_count"], "is_invalid": request["is_invalid"]}


def combine(left: dict[str, Any], right: dict[str, Any]) -> dict[str, Any]:
    if get_parameters()["is_retry"]:
        raise RuntimeError("the retry has changed the combiner")
    if left["is_invalid"] or right["is_invalid"]:
        raise ValueError("an operand is invalid")
    for _ in range(right["spin_count"]):
        pass
    return {"ids": sorted(left["ids"] + right["ids"]), "spin_count": 0, "is_invalid": False}
