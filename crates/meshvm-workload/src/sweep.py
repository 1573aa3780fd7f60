"""The totals and the 100 heaviest parcels of all manifests."""

import heapq
from typing import Any

from meshvm import hop, scan

TOP_COUNT = 100


def main(request: dict[str, Any]) -> dict[str, Any]:
    hop(request["partition"])
    parcels = [[parcel["grams"], tracking] for tracking, parcel in scan()]
    return {
        "parcel_count": len(parcels),
        "grams": sum(grams for grams, _ in parcels),
        "top": heapq.nlargest(TOP_COUNT, parcels),
    }


def combine(left: dict[str, Any], right: dict[str, Any]) -> dict[str, Any]:
    return {
        "parcel_count": left["parcel_count"] + right["parcel_count"],
        "grams": left["grams"] + right["grams"],
        "top": heapq.nlargest(TOP_COUNT, left["top"] + right["top"]),
    }
