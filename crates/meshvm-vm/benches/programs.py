"""The programs of the interpreter benchmark. `main` runs the one that the request names, or lists the names."""

from collections.abc import Callable, Iterator
from typing import Any

from meshvm import hop, scan


def compute_arithmetic() -> int:
    total = 0
    for index in range(2_000_000):
        total = (total * 31 + index) % 1_000_003
    return total


def compute_floats() -> float:
    position, velocity = 1.0, 0.0
    for _ in range(1_000_000):
        velocity -= position * 0.001
        position += velocity * 0.001
    return position


def compute_fibonacci(index: int) -> int:
    return index if index < 2 else compute_fibonacci(index - 1) + compute_fibonacci(index - 2)


def call_recursively() -> int:
    return compute_fibonacci(29)


def update_dict() -> int:
    counts: dict[int, int] = {}
    for index in range(1_000_000):
        key = index * 7919 % 5000
        counts[key] = counts.get(key, 0) + 1
    return len(counts)


def sieve_primes() -> int:
    is_prime = [True] * 1_000_000
    count = 0
    for number in range(2, len(is_prime)):
        if is_prime[number]:
            count += 1
            for multiple in range(number * number, len(is_prime), number):
                is_prime[multiple] = False
    return count


def build_objects() -> int:
    total = 0
    for index in range(300_000):
        parcel: dict[str, Any] = {"id": index, "zone": index % 8, "tags": [index, 1], "size": (2, 3)}
        total += parcel["zone"] + parcel["tags"][1]
    return total


def process_strings() -> int:
    total = 0
    for index in range(150_000):
        prefix, number = f"parcel/{index:06d}".split("/")
        if prefix.startswith("par"):
            total += int(number[2:]) + len(prefix.upper())
    return total


def generate_squares(count: int) -> Iterator[int]:
    return (index * index for index in range(count))


def iterate_generators() -> int:
    total = 0
    for square in generate_squares(1_000_000):
        total += square % 7
    return total


def call_builtins() -> int:
    total = 0
    for index, number in enumerate(range(400_000)):
        total += abs(index - 1000) + min(number, 7) + isinstance(number, int)
    return total


def sort_tuples() -> int:
    rows = [(index * 7919 % 1009, index) for index in range(100_000)]
    return sorted(rows)[500][1] + sorted(rows, key=lambda row: -row[0])[500][1]


def sum_fields(parcels: list[tuple[str, Any]]) -> int:
    return sum(parcel["scanned_grams"] for _, parcel in parcels if parcel["status"] != "returned")


def scan_records() -> int:
    """Under CPython, `scan` decodes each record with `json.loads`."""
    hop("manifest")
    return sum(sum_fields(scan("parcel/")) for _ in range(300))


def reread_records() -> int:
    """Under CPython, the records are dicts already."""
    hop("manifest")
    parcels = scan("parcel/")
    return sum(sum_fields(parcels) for _ in range(3000))


def main(request: str) -> float | str:
    programs: dict[str, Callable[[], float]] = {
        "arithmetic": compute_arithmetic,
        "floats": compute_floats,
        "recursion": call_recursively,
        "dict": update_dict,
        "sieve": sieve_primes,
        "objects": build_objects,
        "strings": process_strings,
        "generators": iterate_generators,
        "builtins": call_builtins,
        "sort": sort_tuples,
        "scan": scan_records,
        "reread": reread_records,
    }
    return programs[request]() if request else " ".join(programs)
