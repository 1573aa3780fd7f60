"""Scan a range of 100 to 200 records at each stop, and insert and delete a record in that range."""

from typing import Any

from meshvm import add, delete, get, hop, put, scan


def main(request: dict[str, Any]) -> dict[str, int]:
    manifest = request["first_manifest"]
    totals: dict[str, int] = {}
    for stop_index in range(request["stop_count"]):
        hop(manifest)
        add("visits", "count", 1)
        first_key = f"parcel/{stop_index % 16:02d}"
        first = get(first_key)
        for _, parcel in scan("parcel/", start_after=first_key, limit=100 + first["scanned_grams"] % 100):
            if parcel["status"] != "returned":
                service = parcel["service"]
                totals[service] = totals.get(service, 0) + parcel["scanned_grams"] * parcel["zone"]
        put(first_key + "/hold", first)
        delete(first_key + "/hold")
        manifest = first["next_manifest"]
    return totals
