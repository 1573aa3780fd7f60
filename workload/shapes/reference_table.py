"""Read one of a few shared tables at every other stop, and amend it at one visit in 2,000.

A program records in each manifest the revision that it has just read. That revision is committed, so a later visitor of
the manifest that reads a lower one has made a stale read.
"""

from typing import Any

from meshvm import add, get, hop, put

AMENDMENT_INTERVAL = 2000
LINE_WIDTH = 32


def main(request: dict[str, Any]) -> list[Any]:
    manifest, shared, invoice = request["first_manifest"], request["shared"], request["invoice"]
    table, revision, revision_min, grams, total_cents = "", 0, 0, 0, 0
    reads = []
    for stop_index in range(request["stop_count"]):
        if stop_index % 2 == 1:
            hop(shared["prefix"] + table)
            if grams // 7 % AMENDMENT_INTERVAL == 0:
                add("parcel/00", "revision", 1)
            revision = get("parcel/00")["revision"]
            offset = grams * LINE_WIDTH % len(invoice)
            rate = get(f"parcel/{int(invoice[offset : offset + 2]) % shared['record_count']:02d}")
            total_cents += rate["zone"] * (450 + revision)
            reads.append([revision, revision_min])
            continue
        hop(manifest)
        visits = get("visits") or {"count": 0}
        visits["count"] += 1
        if revision > visits.get(table, 0):
            visits[table] = revision
        put("visits", visits)
        parcel = get(f"parcel/{stop_index // 2 % 16:02d}")
        manifest, grams = parcel["next_manifest"], grams + parcel["scanned_grams"]
        table = f"{grams % shared['partition_count']:04d}"
        revision_min = visits.get(table, 0)
    return [total_cents, reads]
