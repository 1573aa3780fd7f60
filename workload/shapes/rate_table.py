"""Look up one rate per stop in a module-level dict of 20,000."""

from typing import Any

from meshvm import add, get, hop

RATES = {f"{index:05d}": 450 + index * 7919 % 1000 for index in range(20_000)}


def main(request: dict[str, Any]) -> int:
    manifest = request["first_manifest"]
    total_cents = 0
    for stop_index in range(request["stop_count"]):
        hop(manifest)
        add("visits", "count", 1)
        parcel = get(f"parcel/{stop_index % 16:02d}")
        total_cents += RATES.get(parcel["postcode"], 450) * parcel["zone"]
        manifest = parcel["next_manifest"]
    return total_cents
