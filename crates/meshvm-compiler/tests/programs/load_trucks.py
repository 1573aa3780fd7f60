"""Pack the parcels of linked manifests into trucks, and split the cost without losing a cent."""
# request: {"manifest": "manifest/0", "capacity_grams": 60000, "cost_cents": 100001}
# request: {"manifest": "manifest/2", "capacity_grams": 100, "cost_cents": 1}

from typing import Any

from meshvm import hop, put, scan


def allocate_cents(total: int, weights: list[int]) -> list[int]:
    shares, remainders = map(list, zip(*(divmod(total * weight, sum(weights)) for weight in weights), strict=True))
    for index in sorted(range(len(weights)), key=lambda index: remainders[index], reverse=True)[: total - sum(shares)]:
        shares[index] += 1
    return shares


def main(request: dict[str, Any]) -> list[int]:
    seen: set[str] = set()
    parcels: list[dict[str, Any]] = []

    def visit(manifest: str) -> None:
        if manifest in seen:
            return
        seen.add(manifest)
        hop(manifest)
        for _, parcel in scan("parcel/"):
            parcels.append(parcel)
            visit(parcel["next_manifest"])

    visit(request["manifest"])
    parcels.sort(key=lambda parcel: parcel["scanned_grams"], reverse=True)
    trucks: list[dict[str, Any]] = []
    for parcel in parcels:
        grams = parcel["scanned_grams"]
        if not 0 < grams <= request["capacity_grams"]:
            raise ValueError(f"{parcel['tracking']} weighs {grams / 1000:.1f} kg")
        truck = next((truck for truck in trucks if truck["grams"] + grams <= request["capacity_grams"]), None)
        if truck is None:
            trucks.append(truck := {"grams": 0, "parcels": []})
        truck["grams"] += grams
        truck["parcels"] += [parcel["tracking"]]
    hop("plans")
    put("latest", trucks)
    return allocate_cents(request["cost_cents"], [truck["grams"] for truck in trucks])
