"""Benchmarks with classes. They are apart from `programs.py`, which measures a module without the class runtime."""

import heapq
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum
from typing import NamedTuple


class Account:
    def __init__(self, cents: int) -> None:
        self.cents, self.deposit_count = cents, 0

    def deposit(self, cents: int) -> None:
        self.cents += cents
        self.deposit_count += 1

    @property
    def average(self) -> int:
        return self.cents // (self.deposit_count + 1)

    def __add__(self, other: "Account") -> "Account":
        return Account(self.cents + other.cents)


@dataclass(frozen=True, order=True)
class Parcel:
    zone: int
    grams: int


class Leg(NamedTuple):
    zone: int
    grams: int


class Service(Enum):
    GROUND = 0
    EXPRESS = 1


def call_methods() -> int:
    account = Account(0)
    for index in range(500_000):
        account.deposit(index)
    return account.cents


def call_special_methods() -> int:
    return sum((Account(index) + Account(1)).average for index in range(100_000))


def use_dataclasses() -> int:
    parcels = [Parcel(zone=index % 8, grams=index * 7919 % 1000) for index in range(20_000)]
    return sorted(set(parcels))[500].grams


def use_enums_and_tuples() -> int:
    legs = [Leg(index % 2, index) for index in range(100_000)]
    return sum(leg.grams for leg in legs if Service(leg.zone) == Service.EXPRESS)


def group_items() -> int:
    counts, groups = Counter(), defaultdict(list)
    for index in range(200_000):
        counts[index % 100] += 1
        groups[index % 100].append(index)
    return counts[7] + len(groups[7])


def use_queues() -> int:
    queue, heap = deque(range(50_000)), []
    while queue:
        heapq.heappush(heap, queue.popleft() * 7919 % 1000)
    return sum(heapq.heappop(heap) for _ in range(20_000))


def main(request: str) -> int | str:
    programs: dict[str, Callable[[], int]] = {
        "methods": call_methods,
        "special-methods": call_special_methods,
        "dataclasses": use_dataclasses,
        "enums": use_enums_and_tuples,
        "counters": group_items,
        "queues": use_queues,
    }
    return programs[request]() if request else " ".join(programs)
