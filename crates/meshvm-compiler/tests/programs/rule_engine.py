"""Select parcels with a filter that arrives as a JSON expression tree."""
# request: ["and", [">", ["field", "zone"], 3], ["not", ["in", ["field", "status"], ["list", "returned", "lost"]]]]
# request: [">", ["-", ["field", "scanned_grams"], ["field", "declared_grams"]], 500]
# request: ["xor", 1, 2]

from collections.abc import Callable
from typing import Any

from meshvm import hop, scan

Rule = Callable[[dict[str, Any]], Any]

OPERATORS: dict[str, Callable[..., Any]] = {
    ">": lambda a, b: a > b,
    "-": lambda a, b: a - b,
    "in": lambda item, items: item in items,
    "not": lambda value: not value,
    "list": lambda *items: list(items),
}


def compile_rule(node: Any) -> Rule:
    if not isinstance(node, list):
        return lambda record: node
    name, *operands = node
    if name == "field":
        return lambda record: record[operands[0]]
    rules = list(map(compile_rule, operands))
    if name in ("and", "or"):
        combine = all if name == "and" else any
        return lambda record: combine(rule(record) for rule in rules)
    try:
        operator = OPERATORS[name]
    except KeyError as error:
        raise NotImplementedError(f"unknown operator {error}") from error
    return lambda record: operator(*[rule(record) for rule in rules])


def main(request: Any) -> list[str]:
    rule = compile_rule(request)
    selected: list[str] = []
    for manifest in "0123":
        hop("manifest/" + manifest)
        selected.extend(parcel["tracking"] for _, parcel in scan("parcel/") if rule(parcel))
    return selected
