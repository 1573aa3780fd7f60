"""Group an input of many small dicts, and change one group in place at each stop."""

from typing import Any

from meshvm import add, get, hop


def main(request: dict[str, Any]) -> dict[str, int]:
    rows, stop_count = request["invoice"], request["stop_count"]
    groups: dict[int, list[Any]] = {}
    for row in rows:
        groups.setdefault(row["parcel"] % stop_count, []).append(row)
    manifest = request["first_manifest"]
    for stop_index in range(stop_count):
        hop(manifest)
        add("visits", "count", 1)
        parcel = get(f"parcel/{stop_index % 16:02d}")
        for row in groups.get(stop_index, ()):
            row["rated_cents"] = 450 + parcel["scanned_grams"] // 100 * parcel["zone"]
            row["state"] = "disputed" if row["cents"] > row["rated_cents"] else "accepted"
        manifest = parcel["next_manifest"]
    refunds: dict[str, int] = {}
    for row in rows:
        if row["state"] == "disputed":
            refunds[row["carrier"]] = refunds.get(row["carrier"], 0) + row["cents"] - row["rated_cents"]
    return refunds
