"""Carry 1,024 integers, and change all of them at each stop."""

from typing import Any

from meshvm import add, get, hop


def main(request: dict[str, Any]) -> int:
    manifest = request["first_manifest"]
    weights = list(range(1024))
    for stop_index in range(request["stop_count"]):
        hop(manifest)
        add("visits", "count", 1)
        parcel = get(f"parcel/{stop_index % 16:02d}")
        grams = parcel["scanned_grams"]
        weights = [(weight * 48271 + grams) % 2_147_483_647 for weight in weights]
        manifest = parcel["next_manifest"]
    return sum(index * weight for index, weight in enumerate(weights))
