"""The programs of the benchmark of the library. `main` runs the one that the request names, or lists the names."""

import bisect
import contextlib
import copy
import functools
import hashlib
import heapq
import itertools
import json
import math
import operator
import re
import statistics
import unicodedata
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable
from dataclasses import asdict, dataclass, replace
from datetime import UTC, date, datetime, timedelta
from decimal import ROUND_HALF_UP, Decimal
from enum import Enum
from typing import NamedTuple
from zoneinfo import ZoneInfo

LINE = re.compile(r"(?P<tracking>[A-Z]{2}\d{9});(\w+);(\d+)\.(\d\d)")
CENT = Decimal("0.01")
RECORD = {"tracking": "FM000000001", "status": "delivered", "zone": 4, "grams": 1200, "fees": [1.25, 0.5], "note": None}
RECORD_JSON = json.dumps(RECORD)
TEXT = "parcel FM000000001 was delivered to Zürich on 2025-03-31, " * 20
NUMBERS = [index * 37 % 101 for index in range(50)]
WORDS = [f"zone {number % 8}" for number in NUMBERS]
ROWS = [{"zone": index // 8, "grams": number} for index, number in enumerate(NUMBERS)]


@dataclass(frozen=True)
class Fee:
    zone: int
    cents: int


class Leg(NamedTuple):
    zone: int
    grams: int


class Service(Enum):
    GROUND = "ground"
    EXPRESS = "express"


def compute_price(index: int) -> int:
    return int((Decimal("4.50") + Decimal("1.15") * index / 1000).quantize(CENT, ROUND_HALF_UP) * 100)


@functools.lru_cache
def compute_square(number: int) -> int:
    return number * number


def group_words(index: int) -> int:
    groups = defaultdict(list)
    for word in WORDS:
        groups[word].append(index)
    return len(groups)


def count_words(index: int) -> int:
    counts: Counter[str] = Counter()
    for word in WORDS:
        counts[word] += index
    return len(counts)


def rotate_queue(index: int) -> int:
    queue = deque([index])
    for number in NUMBERS:
        queue.append(queue.popleft() + number)
    return queue[0]


def reorder_words(index: int) -> int:
    recent = OrderedDict()
    for word in WORDS:
        recent[word] = index
        recent.move_to_end(word)
    return len(recent)


def suppress_error(index: int) -> int:
    with contextlib.suppress(IndexError):
        return NUMBERS[index % 100]
    return 0


def main(request: str) -> int | str:
    programs: dict[str, Callable[[int], int]] = {
        "decimal": compute_price,
        "json-loads": lambda index: json.loads(RECORD_JSON)["zone"],
        "json-dumps": lambda index: len(json.dumps(RECORD)),
        "re-match": lambda index: len(LINE.findall("FM000000001;express;18.20")[0]),
        "re-search": lambda index: len(re.findall(r"\d{4}-\d\d", TEXT)) if index % 20 == 0 else 0,
        "re-sub": lambda index: len(re.sub(r"\s+", " ", "Ann   Smith,  12 High   Street")),
        "isoformat": lambda index: len((date.fromisoformat("2025-03-31") + timedelta(days=index % 99)).isoformat()),
        "strptime": lambda index: len(datetime.strptime("31/03/2025 10:15", "%d/%m/%Y %H:%M").strftime("%Y-%m-%d")),
        "zoneinfo": lambda index: (
            datetime(2025, 1 + index % 12, 9, tzinfo=UTC).astimezone(ZoneInfo("Europe/Rome")).hour
        ),
        "sha256": lambda index: int(hashlib.sha256(f"parcel/{index}".encode()).hexdigest(), 16) % 64,
        "normalize": lambda index: len(unicodedata.normalize("NFKD", "Bahnhofstraße 1, Zürich")),
        "math": lambda index: math.floor(math.sqrt(index) * math.sin(index) + math.log(index + 1)),
        "format": lambda index: len(f"{index / 7:,.2f} {index:>8} {round(index / 3, 2)}"),
        "mean": lambda index: int(statistics.mean(NUMBERS)),
        "median": lambda index: int(statistics.median(NUMBERS)),
        "stdev": lambda index: int(statistics.stdev(NUMBERS)) if index % 10 == 0 else 0,
        "bisect": lambda index: bisect.bisect((10, 50, 100, 500, 1000, 5000, 10_000), index),
        "nlargest": lambda index: heapq.nlargest(3, NUMBERS)[2],
        "heapify": lambda index: heapq.heapify(heap := list(NUMBERS)) or heap[0],  # type: ignore[func-returns-value]
        "counter": lambda index: Counter(WORDS).most_common(1)[0][1],
        "counter-items": count_words,
        "defaultdict": group_words,
        "deque": rotate_queue,
        "ordered-dict": reorder_words,
        "named-tuple": lambda index: Leg(1, index)._replace(zone=2).grams,
        "dataclass": lambda index: len(asdict(replace(Fee(1, index), zone=2))),
        "enum": lambda index: len(Service("express").name),
        "deepcopy": lambda index: len(copy.deepcopy(RECORD)),
        "suppress": suppress_error,
        "lru-cache": lambda index: compute_square(index % 100),
        "reduce": lambda index: functools.reduce(operator.add, NUMBERS),
        "partial": lambda index: sum(map(functools.partial(max, 50), NUMBERS)),
        "itemgetter": lambda index: sorted(ROWS, key=operator.itemgetter("grams"))[0]["zone"],
        "groupby": lambda index: sum(len(list(rows)) for _, rows in itertools.groupby(ROWS, lambda row: row["zone"])),
        "chain": lambda index: sum(itertools.chain(NUMBERS, NUMBERS)),
        "islice": lambda index: sum(itertools.islice(NUMBERS, 40)),
        "accumulate": lambda index: max(itertools.accumulate(NUMBERS)),
        "pairwise": lambda index: sum(right - left for left, right in itertools.pairwise(NUMBERS)),
        "product": lambda index: len(list(itertools.product(range(7), range(7)))),
        "combinations": lambda index: len(list(itertools.combinations(range(10), 2))),
        "permutations": lambda index: len(list(itertools.permutations(range(4)))),
    }
    if not request:
        return " ".join(programs)
    program = programs[request]
    return sum(program(index) for index in range(20_000))
