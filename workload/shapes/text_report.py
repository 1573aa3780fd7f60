"""Parse some lines of a long text that is not ASCII at each stop, and format a report of them."""

from typing import Any

from meshvm import add, get, hop


def format_line(line: str, zone: int) -> tuple[str, int]:
    index, recipient, city, amount, _ = [field.strip() for field in line.split(";")]
    cents = int(amount.removesuffix(" €").replace(",", "")) + int(index) * zone
    return f"{recipient.title():<20}|{city.upper():>12}|{cents / 100:10.2f} €", cents


def main(request: dict[str, Any]) -> list[Any]:
    text, manifest, stop_count = request["invoice"], request["first_manifest"], request["stop_count"]
    lines_per_stop = text.count("\n") // stop_count
    offset = total_cents = report_length = 0
    first_lines = []
    for stop_index in range(stop_count):
        hop(manifest)
        add("visits", "count", 1)
        parcel = get(f"parcel/{stop_index % 16:02d}")
        report = []
        for _ in range(lines_per_stop):
            end = text.index("\n", offset)
            formatted, cents = format_line(text[offset:end], parcel["zone"])
            report.append(formatted)
            offset, total_cents = end + 1, total_cents + cents
        report_length += len("\n".join(report))
        first_lines += report[:1]
        manifest = parcel["next_manifest"]
    return [total_cents, report_length, first_lines]
