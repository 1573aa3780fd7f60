"""Job 1: one program per manifest. Sums the parcels that were delivered on the day."""

from meshvm import get, get_parameters, hop, scan

DAY = get_parameters()["day"]


def main(request: dict) -> dict:
    hop(request["partition"])
    grams = sum(parcel["grams"] for _, parcel in scan("parcel/") if parcel["delivered"] == DAY)
    return {**get("header"), "manifest": request["partition"], "grams": grams}
