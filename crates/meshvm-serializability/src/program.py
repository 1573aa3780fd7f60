"""Carries out the operations of its request, and reports what each one has read."""

import json
from typing import Any

from meshvm import ConflictError, add, atomic, delete, get, hop, put, scan

# The VM truncates a longer exception message.
MESSAGE_LENGTH_MAX = 4000


def insert_slot(key: str) -> None:
    try:
        put(key, True)
    except ConflictError:
        # An earlier stop of this plain program has scanned the slots.
        assert get(key) is None
        put(key, True)


def run_operation(operation: dict[str, Any], tally: dict[str, Any]) -> Any:
    kind, key = operation["kind"], operation.get("key", "")
    if kind == "scan":
        records = scan(operation["prefix"], operation["start_after"], operation["limit"])
        tally["record_count"] += len(records)
        return records
    if kind == "insert":
        return insert_slot(key)
    if kind == "add":
        return add(key, "bits", operation["amount"])
    if kind == "spin":
        for _ in range(operation["count"]):
            pass
        return None
    if kind == "check_import":
        version = get("version")
        assert tally.setdefault("version", version) == version, "an import has changed a locked record"
        return None
    record = get(key)
    if kind == "change":
        put(key, {"version": record["version"] + 1, "cents": record["cents"] + operation["cents"]})
    elif kind == "remove" and record is not None:
        delete(key)
    elif kind == "read" and key.startswith("account/"):
        tally["cents"] += record["cents"]
    return record


@atomic
def main(request: dict[str, Any]) -> list[list[Any]]:
    tally = {"cents": 0, "record_count": 0}
    outputs: list[list[Any]] = []
    for index, stop in enumerate(request["stops"]):
        hop(stop["partition"])
        outputs.append([run_operation(operation, tally) for operation in stop["operations"]])
        if not request["is_read_only"]:
            put(f"log/{request['index']}/{index}", outputs[-1])
        if stop["fails"] or tally["cents"] < stop["cents_min"] or tally["record_count"] > stop["record_count_max"]:
            message = json.dumps(outputs)
            if len(message) <= MESSAGE_LENGTH_MAX:
                raise ValueError(message)
    return outputs
