"""Collect a tuple for every parcel on the way, so that the state grows at each stop."""

from typing import Any

from meshvm import add, hop, scan


def main(request: dict[str, Any]) -> list[Any]:
    manifest = request["first_manifest"]
    collected = []
    for stop_index in range(request["stop_count"]):
        hop(manifest)
        add("visits", "count", 1)
        parcels = [parcel for _, parcel in scan("parcel/")]
        for parcel in parcels:
            collected.append((parcel["tracking"], parcel["postcode"], parcel["scanned_grams"]))
        manifest = parcels[stop_index % 16]["next_manifest"]
    checksum = 0
    for tracking, postcode, grams in collected:
        checksum = (checksum * 31 + int(tracking[2:]) + int(postcode) + grams) % 1_000_000_007
    return [len(collected), checksum]
