"""Job 2: prices each manifest. A missing rate fails the program before any write, so a retry is safe."""

from meshvm import get, hop


def main(manifest: dict) -> dict:
    hop("rates")
    cents_per_kilogram = get(manifest["zone"])
    if cents_per_kilogram is None:
        raise LookupError(f"zone {manifest['zone']} has no rate")
    return {"customer": manifest["customer"], "cents": manifest["grams"] * cents_per_kilogram // 1000}
