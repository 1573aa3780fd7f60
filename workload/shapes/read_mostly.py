"""Scan every manifest on the way, and write only at the last stop."""

from typing import Any

from meshvm import add, hop, scan


def main(request: dict[str, Any]) -> list[int]:
    manifest = request["first_manifest"]
    grams_by_zone = [0] * 8
    for stop_index in range(request["stop_count"]):
        hop(manifest)
        parcels = scan("parcel/")
        for _, parcel in parcels:
            if parcel["status"] == "delivered":
                grams_by_zone[parcel["zone"] - 1] += parcel["scanned_grams"]
        manifest = parcels[stop_index % 16][1]["next_manifest"]
    add("visits", "count", 1)
    return grams_by_zone
