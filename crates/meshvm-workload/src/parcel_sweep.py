"""The sweep of `sweep.py`, over the manifests of `reconcile.py`."""

import heapq
from typing import Any

from meshvm import hop, scan
from sweep import TOP_COUNT, combine  # noqa: F401


def main(request: dict[str, Any]) -> dict[str, Any]:
    hop(request["partition"])
    parcels = [[parcel["scanned_grams"], parcel["tracking"]] for _, parcel in scan("parcel/")]
    return {
        "parcel_count": len(parcels),
        "grams": sum(grams for grams, _ in parcels),
        "top": heapq.nlargest(TOP_COUNT, parcels),
    }
