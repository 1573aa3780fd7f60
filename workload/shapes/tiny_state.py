"""Carry two values, and read and write one record at each stop."""

from typing import Any

from meshvm import add, get, hop


def main(request: dict[str, Any]) -> int:
    manifest = request["first_manifest"]
    total_grams = 0
    for stop_index in range(request["stop_count"]):
        hop(manifest)
        add("visits", "count", 1)
        parcel = get(f"parcel/{stop_index % 16:02d}")
        total_grams += parcel["scanned_grams"]
        manifest = parcel["next_manifest"]
    return total_grams
