"""Print one JSON case for each operation that consumes an iterable, which it applies to all kinds of iterable."""

import json

TEMPLATE = """\
import heapq
import json
import math
from collections import deque
from enum import StrEnum


class Order(StrEnum):
    BIG = "big"


class Amount:
    def __init__(self, value): self.value = value
    def __index__(self): return self.value
    def __float__(self): return self.value / 2
    def __hash__(self): return self.value
    def __eq__(self, other): return self.value == other
    def __lt__(self, other): return self.value < other
    def __gt__(self, other): return self.value > other
    def __radd__(self, other): return other + self.value
    def __rmul__(self, other): return other * self.value
    def __repr__(self): return str(self.value)


class Iterable:
    def __init__(self, items): self.items = items
    def __iter__(self): return iter(self.items)


class Indexed:
    def __init__(self, items): self.items = items
    def __getitem__(self, index): return self.items[index]


class Iterator:
    def __init__(self, items): self.items = iter(items)
    def __iter__(self): return self
    def __next__(self): return next(self.items)


class DerivedList(list):
    def __init__(self, items): self.items = items
    def __iter__(self): return iter(self.items)


def apply_operation(create, items):
    first, second, result = create(items), create(items), None
    {statement}
    return sorted(map(repr, result)) if isinstance(result, (set, frozenset)) else repr(result)


def main(request):
    constructors = [iter, deque, Iterable, Indexed, Iterator, DerivedList]
    constructors += [lambda items: Iterable(iter(items)), lambda items: (item for item in items)]
    for index, create in enumerate(constructors):
        pairs = [reversed((1, 2)), reversed((3, Amount(4)))]
        for items in [2, 3], [2, Amount(3)], [Amount(3), Amount(2)], ["a", Order.BIG], ["a", None], [2, None], pairs:
            try:
                print(index, apply_operation(create, items) if items is not pairs or {takes_pairs} else None)
            except (TypeError, ValueError) as error:
                print(index, type(error).__name__)
"""
STATEMENTS = [
    *(f"result = {name}(first)" for name in ["list", "tuple", "set", "frozenset", "sorted", "bytes", "dict"]),
    *(f"result = {name}(first)" for name in ["sum", "min", "max", "any", "all", "math.fsum", "math.prod", "','.join"]),
    *(f"result = {{2, 5}}.{name}(first, second)" for name in ["union", "intersection", "difference"]),
    *(f"result = {{2, 3}}.{name}(first)" for name in ["symmetric_difference", "issubset", "issuperset", "isdisjoint"]),
    "result = math.dist(first, second)",
    "result = math.dist(iter([0, 0]), first)",
    "result = int.from_bytes(first, 'big')",
    "result = int.from_bytes(first, Order.BIG)",
    "result = {}.fromkeys(first)",
    "result = list(zip(first, enumerate(second)))",
    "result = heapq.nsmallest(5, first)",
    "result = [*first, *second]",
    "result = {*first}",
    "_, *result = first",
    "result = [0]; result[Amount(1):] = first",
    "result = [0]; result += first; result.extend(second)",
    "result = dict(); result.update(first)",
    "result = dict(); result |= first",
    "result = dict(); result |= list(first)",
    "result = {2}; result.symmetric_difference_update(first)",
    "result = {2: 0, 5: 0}.keys() - first",
]


def main() -> None:
    for statement in STATEMENTS:
        source = TEMPLATE.format(statement=statement, takes_pairs="dict" in statement)
        print(json.dumps({"name": statement, "source": source, "request": "null"}))


if __name__ == "__main__":
    main()
