"""Carry the invoice back and forth between two manifests."""

from typing import Any

from meshvm import add, get, hop

LINE_WIDTH = 32


def main(request: dict[str, Any]) -> int:
    invoice = request["invoice"]
    line_count = len(invoice) // LINE_WIDTH
    manifests = [request["first_manifest"]]
    total = 0
    for stop_index in range(request["stop_count"]):
        hop(manifests[stop_index % 2])
        add("visits", "count", 1)
        parcel = get(f"parcel/{stop_index % 16:02d}")
        if stop_index == 0:
            manifests.append(parcel["next_manifest"])
        offset = parcel["scanned_grams"] % line_count * LINE_WIDTH
        total += int(invoice[offset : offset + 2])
    return total
