"""The programs of the benchmark of the library. `main` runs the one that the request names."""

import hashlib
import json
import math
import re
from collections.abc import Callable
from datetime import date, datetime, timedelta
from decimal import ROUND_HALF_UP, Decimal

LINE = re.compile(r"(?P<tracking>[A-Z]{2}\d{9});(\w+);(\d+)\.(\d\d)")
CENT = Decimal("0.01")
RECORD = {"tracking": "FM000000001", "status": "delivered", "zone": 4, "grams": 1200, "fees": [1.25, 0.5], "note": None}
RECORD_JSON = json.dumps(RECORD)
TEXT = "parcel FM000000001 was delivered to Zürich on 2025-03-31, " * 20


def compute_price(index: int) -> int:
    return int((Decimal("4.50") + Decimal("1.15") * index / 1000).quantize(CENT, ROUND_HALF_UP) * 100)


def main(request: str) -> int:
    programs: dict[str, Callable[[int], int]] = {
        "decimal": compute_price,
        "json-loads": lambda index: json.loads(RECORD_JSON)["zone"],
        "json-dumps": lambda index: len(json.dumps(RECORD)),
        "re-match": lambda index: len(LINE.findall("FM000000001;express;18.20")[0]),
        "re-search": lambda index: len(re.findall(r"\d{4}-\d\d", TEXT)) if index % 20 == 0 else 0,
        "re-sub": lambda index: len(re.sub(r"\s+", " ", "Ann   Smith,  12 High   Street")),
        "isoformat": lambda index: len((date.fromisoformat("2025-03-31") + timedelta(days=index % 99)).isoformat()),
        "strptime": lambda index: len(datetime.strptime("31/03/2025 10:15", "%d/%m/%Y %H:%M").strftime("%Y-%m-%d")),
        "sha256": lambda index: int(hashlib.sha256(f"parcel/{index}".encode()).hexdigest(), 16) % 64,
        "math": lambda index: math.floor(math.sqrt(index) * math.sin(index) + math.log(index + 1)),
        "format": lambda index: len(f"{index / 7:,.2f} {index:>8} {round(index / 3, 2)}"),
    }
    program = programs[request]
    return sum(program(index) for index in range(20_000))
