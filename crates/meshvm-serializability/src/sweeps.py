"""Each program does what the record `plan` of its partition says, and returns the token of the last plan that it has read."""

from typing import Any

from meshvm import get, hop, put


def main(request: dict[str, Any]) -> dict[str, Any]:
    hop(request["partition"])
    plan = get("plan")
    if plan["writes"]:
        put("runs", (get("runs") or 0) + 1)
    token = plan["token"]
    if plan["next"]:
        hop(plan["next"])
        token = get("plan")["token"]
    return {"items": [[request["partition"], token]], "spin_count": plan["spin_count"]}


def combine(left: dict[str, Any], right: dict[str, Any]) -> dict[str, Any]:
    for _ in range(right["spin_count"]):
        pass
    return {"items": sorted(left["items"] + right["items"]), "spin_count": 0}
