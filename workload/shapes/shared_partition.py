"""Change an input of small dicts in place, and file a claim in one large partition at every fourth stop."""

from typing import Any

from meshvm import add, get, hop, put


def main(request: dict[str, Any]) -> list[Any]:
    rows, stop_count, shared = request["invoice"], request["stop_count"], request["shared"]
    manifest, visit_count, grams = request["first_manifest"], 0, 0
    tickets = []
    for stop_index in range(stop_count):
        if stop_index % 4 == 3:
            hop(f"{shared['prefix']}{grams % shared['partition_count']:04d}")
            keys = [f"parcel/{grams * factor % shared['record_count']:02d}" for factor in (7, 7919, 104729)]
            zone_sum = sum(get(key)["zone"] for key in keys)
            ticket = (get("ticket") or 0) + 1
            put("ticket", ticket)
            put(f"claim/{ticket:09d}", {"grams": grams, "zone_sum": zone_sum})
            tickets.append(ticket)
            continue
        hop(manifest)
        add("visits", "count", 1)
        parcel = get(f"parcel/{visit_count % 16:02d}")
        for row in rows[visit_count::stop_count]:
            row["cents"] += parcel["zone"]
            row["state"] = "rated"
        manifest, visit_count, grams = parcel["next_manifest"], visit_count + 1, grams + parcel["scanned_grams"]
    return [sum(row["cents"] for row in rows if row["state"] == "rated"), tickets]
