"""Applies one operation to one record at each stop."""

from typing import Any

from meshvm import add, delete, get, hop, put


def main(request: dict[str, Any]) -> None:
    for stop in request["stops"]:
        hop(stop["partition"])
        key, amount = stop["key"], stop["amount"]
        if stop["operation"] == "Put":
            put(key, {"n": amount})
        elif stop["operation"] == "Add":
            add(key, "n", amount)
        elif stop["operation"] == "Increase":
            put(key, {"n": get(key)["n"] + amount})
        else:
            delete(key)
        for _ in range(stop["spin_count"]):
            pass
