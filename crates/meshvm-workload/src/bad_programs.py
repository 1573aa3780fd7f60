"""Programs that write a marker and then use all their gas, most of them within single calls of builtin functions."""

import re
from typing import Any

from meshvm import add, hop


def build_nested_tuple(depth: int) -> tuple[Any, ...]:
    """Its 2**depth leaves share their memory."""
    value: tuple[Any, ...] = (int,)
    for _ in range(depth):
        value = (value, value)
    return value


def spend_gas(kind: int) -> Any:
    if kind == 0:
        return "text" in range(10**9, 10**10)
    if kind == 1:
        return sum(range(10**10))
    if kind == 2:
        return build_nested_tuple(60) == build_nested_tuple(60)
    if kind == 3:
        return {build_nested_tuple(60)}
    if kind == 4:
        return isinstance("text", build_nested_tuple(60))
    if kind == 5:
        return {-1}.isdisjoint(range(10**10))
    if kind == 6:
        return re.findall("a*b|a", "a" * 1_000_000)
    if kind == 7:
        return len(sorted([(index * 7919 % 10007, index) for index in range(300_000)]))
    text = "x" * 40_000_000
    while text:
        pass


def main(request: dict[str, Any]) -> None:
    if request["partition"]:
        hop(request["partition"])
        add("bad_programs", "count", 1)
    while True:
        spend_gas(request["kind"])
