"""Print a table of the customers with the most billable weight."""
# request: {"top": 2}

from meshvm import hop, scan

COLUMNS = (("customer", "<", 14), ("parcels", ">", 8), ("kg", ">", 10), ("share", ">", 7))


def format_row(*cells: object) -> str:
    return " ".join(f"{cell!s:{align}{width}}" for cell, (_, align, width) in zip(cells, COLUMNS, strict=True)).rstrip()


def main(request: dict[str, int]) -> list[str]:
    totals: dict[str, tuple[int, int]] = {}
    for manifest in range(4):
        hop(f"manifest/{manifest}")
        for parcel in filter(lambda parcel: parcel["status"] != "returned", dict(scan()).values()):
            count, grams = totals.get(parcel["customer"], (0, 0))
            totals[parcel["customer"]] = count + 1, grams + parcel["scanned_grams"]
    all_grams = sum(grams for _, grams in totals.values())
    ranking = sorted(totals.items(), key=lambda entry: (-entry[1][1], entry[0].casefold()))[: request.get("top")]
    lines = [format_row(*(name.capitalize() for name, *_ in COLUMNS)), "-" * 42]
    for name, (count, grams) in ranking:
        lines.append(format_row(name, count, f"{grams / 1000:,.1f}", format(grams / all_grams, ".0%")))
    print(*lines, sep="\n")
    return lines
