"""One invoice whose lines are in thousands of manifests. An input with `part_count` is one manifest's share of it."""

from typing import Any

from meshvm import get, hop, map_parallel, put, update

CENTS_PER_GRAM = 2


def check_manifest(part: dict[str, Any]) -> int:
    hop(part["manifest"])
    dispute_cents = 0
    for line in part["lines"]:
        overcharge_cents = line["billed_cents"] - CENTS_PER_GRAM * get(line["tracking"])["grams"]
        if overcharge_cents > 0:
            update(line["tracking"], {"dispute_cents": overcharge_cents, "invoice": part["id"]})
            dispute_cents += overcharge_cents
    return dispute_cents


def check_part(part: dict[str, Any]) -> None:
    """The client has split the invoice, so a counter record joins the parts."""
    dispute_cents = check_manifest(part)
    hop("invoice/" + part["id"])
    progress = get("progress") or {"part_count": 0, "dispute_cents": 0}
    progress = {"part_count": progress["part_count"] + 1, "dispute_cents": progress["dispute_cents"] + dispute_cents}
    put("progress", progress)
    if progress["part_count"] == part["part_count"]:
        put("settlement", {"dispute_cents": progress["dispute_cents"]})


def main(invoice: dict[str, Any]) -> None:
    if "part_count" in invoice:
        return check_part(invoice)
    lines_by_manifest: dict[str, list[Any]] = {}
    for line in invoice["lines"]:
        lines_by_manifest.setdefault(line["manifest"], []).append(line)
    parts = [{"id": invoice["id"], "manifest": name, "lines": lines} for name, lines in lines_by_manifest.items()]
    dispute_cents = sum(map_parallel(check_manifest, parts))
    hop("invoice/" + invoice["id"])
    put("settlement", {"dispute_cents": dispute_cents})
    return None
