"""Carry 400 small dicts, and change one of them at each stop."""

from typing import Any

from meshvm import add, get, hop

ACCOUNT_COUNT = 400


def main(request: dict[str, Any]) -> list[Any]:
    accounts: list[dict[str, Any]] = [
        {"name": f"account-{index}", "parcel_count": 0, "grams": 0, "zone": 0, "tracking": None}
        for index in range(ACCOUNT_COUNT)
    ]
    manifest = request["first_manifest"]
    for stop_index in range(request["stop_count"]):
        hop(manifest)
        add("visits", "count", 1)
        parcel = get(f"parcel/{stop_index % 16:02d}")
        account = accounts[parcel["scanned_grams"] % ACCOUNT_COUNT]
        account["parcel_count"] += 1
        account["grams"] += parcel["scanned_grams"]
        account["zone"] = parcel["zone"]
        account["tracking"] = parcel["tracking"]
        manifest = parcel["next_manifest"]
    return [list(account.values()) for account in accounts if account["parcel_count"]]
