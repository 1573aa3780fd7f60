"""Parse an event log page by page and compute transit times."""

from collections.abc import Iterator
from typing import Any

from meshvm import delete, hop, put, scan

PAGE_SIZE = 2
DAYS_BEFORE_MONTH = [0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334]


def parse_timestamp(text: str) -> int:
    date, _, time = text.partition("T")
    _, month, day = map(int, date.split("-"))
    hours, minutes, seconds = (int(part) for part in time.split(":"))
    return ((DAYS_BEFORE_MONTH[month - 1] + day) * 24 + hours) * 3600 + minutes * 60 + seconds


def read_lines() -> Iterator[tuple[str, str]]:
    rows, cursor = [], None
    while page := scan("line/", start_after=cursor, limit=PAGE_SIZE):
        rows += page
        cursor = page[-1][0]
    return iter(rows)


def main(request: None) -> dict[str, Any]:
    hop("events")
    pickups, transits = {}, {}
    for number, (key, line) in enumerate(read_lines(), 1):
        try:
            timestamp, tracking, event, *fields = line.split()
            moment = parse_timestamp(timestamp)
        except ValueError as error:
            print(f"line {number}: {error}")
            put("rejected/" + key.removeprefix("line/"), line)
            delete(key)
            continue
        options = dict(field.split("=", 1) for field in fields)
        if event == "PICKED_UP":
            pickups[tracking] = moment
        elif event == "DELIVERED" and tracking in pickups:
            hours, seconds = divmod(moment - pickups.pop(tracking), 3600)
            transits[tracking] = f"{hours:02d}h{seconds // 60:02d} to {options['depot'].title()}"
    return {"transits": transits, "open": list(pickups)}
