"""Print one JSON case per seed: a program that reads, views, changes and aliases its request across hops."""

import json
import random
import sys
from typing import Any

HEADER = """\
from meshvm import hop, put

SHARED = {}


def main(request):
    first, second, rows = request["first"], request["second"], request["rows"]
    view, iterator, total = (), iter(()), 0
"""
STATEMENTS = [
    "total += sum({a}.values())",
    "total += len(sorted({a}.items()))",
    "total += len(list({a}.keys()))",
    "total += {a} == {b}",
    "total += len({a}.keys() & {b}.keys())",
    "total += {a}.get({key!r}, 0)",
    "total += sum(sum(row.values()) for row in rows)",
    "total += len(list(view))",
    "view = {a}.{view}()",
    "view = ()",
    "iterator = iter(dict({a}).{view}())",
    "print(next(iterator, None))",
    "for item in {a}.{view}(): hop('loop')",
    "for item in reversed({a}.{view}()): hop('loop')",
    "while len({a}) > {count}: {a}.popitem(); hop('loop')",
    "{a}.pop({key!r}, None)",
    "{a}[{key!r}] = total",
    "{a}[0] = 0; hop('a'); {a}.popitem()",
    "{a}.update({b})",
    "{variable} = {a}",
    "{variable} = {a} | {b}",
    "{variable} = {{'k0': 1, 'k1': 2}}",
    "{variable} = rows.pop() if rows else {a}",
    "rows = rows[:{count}]",
    "rows.append({a})",
    "hop('a'); put('record', {a})",
    "for _ in range({hop_count}): hop('a')",
]
KEYS = [f"k{index}" if index % 3 < 2 else f"depot/number/{index}" for index in range(20)]
VARIABLES = ["first", "second"]


def generate_dict(rng: random.Random) -> dict[str, int]:
    return {key: rng.randrange(1000) for key in KEYS[: rng.choice([0, 1, 2, 2, 7, 12, 13, 20])]}


def generate_case(seed: int) -> dict[str, Any]:
    rng = random.Random(seed)
    request = {
        "first": generate_dict(rng),
        "second": generate_dict(rng),
        "rows": [generate_dict(rng) for _ in range(rng.choice([0, 2, 30]))],
        "padding": "x" * rng.choice([0, 0, 2000, 9000]),
    }
    lines = []
    for template in rng.choices(STATEMENTS, k=rng.randint(1, 8)):
        lines += ["hop('a')"] * rng.randrange(2)
        a, b = rng.choices([*VARIABLES, "SHARED"], weights=[4, 2, 1], k=2)
        choices = {
            "variable": rng.choice(VARIABLES),
            "key": rng.choice(KEYS),
            "view": rng.choice(["keys", "values", "items"]),
            "count": rng.randrange(13),
            "hop_count": rng.choice([7, 23, 64]),
        }
        lines.append(template.format(a=a, b=b, **choices))
    results = rng.sample([*VARIABLES, "rows", "SHARED", "list(view)", "list(iterator)"], k=rng.randrange(3))
    lines += [f"for _ in range({rng.choice([1, 8, 24])}): hop('a')", f"return total, first, {', '.join(results)}"]
    source = HEADER + "".join(f"    {line}\n" for line in lines)
    return {"name": f"seed {seed}\n{source}", "source": source, "request": json.dumps(request)}


def main() -> None:
    for seed in range(*map(int, sys.argv[1].split(".."))):
        print(json.dumps(generate_case(seed)))


if __name__ == "__main__":
    main()
