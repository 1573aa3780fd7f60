"""Print random uses of `statistics`, `zoneinfo`, `unicodedata`, and of containers of objects, for seeds FIRST..END."""

import json
import random
import sys

HEADER = """import collections, heapq, itertools, json, statistics, unicodedata
from datetime import UTC, datetime, time, timedelta
from decimal import Decimal
from zoneinfo import ZoneInfo
"""
ITEM_CLASS = """
class Item:
    def __init__(self, key, label): self.key, self.label = key, label
    def __eq__(self, other): return self.key == getattr(other, "key", other)
    def __lt__(self, other): return self.key < getattr(other, "key", other)
    def __gt__(self, other): return self.key > getattr(other, "key", other)
    def __hash__(self): return hash(self.key)
    def __repr__(self): return f"{self.key}{self.label}"
"""
# Days with a change of the offset, on which all recent versions of the zone database agree.
ZONE_DAYS = [
    ("Europe/Berlin", "2021, 3, 28"),
    ("Europe/Berlin", "2021, 10, 31"),
    ("America/New_York", "2020, 11, 1"),
    ("America/New_York", "1883, 11, 18"),
    ("Australia/Lord_Howe", "2019, 4, 7"),
    ("Asia/Kolkata", "9999, 12, 29"),
    ("UTC", "2020, 1, 1"),
]
ZONE_EXPRESSIONS = """a; str(a); a.utcoffset(); a.tzname(); a.dst(); a.timestamp(); a.strftime('%Z %z'); a - b; a < b; a == b
a.astimezone(UTC); a == a.astimezone(UTC); a.astimezone(UTC).astimezone(zone); a.astimezone(ZoneInfo('Asia/Tokyo'))
a + timedelta(hours=1); a.replace(fold=1).isoformat(); a.timetz(); a.time(); len({a, b}); b - a.astimezone(UTC)
datetime.fromtimestamp(a.timestamp() + 1800, zone); a.tzinfo is zone; zone.key; zone.utcoffset(a.replace(tzinfo=None))
time(1, tzinfo=zone).utcoffset(); zone.tzname(None); datetime.combine(a.date(), b.time(), zone); ZoneInfo('Mars/Base')"""
CONTAINER_EXPRESSIONS = """sorted(a + b); sorted(a * 20, reverse=True); a == b; a < b; tuple(a) > tuple(b); max(a); min(iter(a))
a.index(b[0]); a.count(2); b[0] in a; dict(zip(a, b)); dict.fromkeys(a) == dict.fromkeys(b); sorted(set(a) | set(b))
sorted(set(a) - set(b)); sorted(set(a) ^ set(b)); sorted(set(a) & set(b)); set(a) <= set(b); set(a).issuperset(iter(b))
collections.Counter(a).most_common(); collections.Counter(a) - collections.Counter(b); (heapq.heapify(a), a)
heapq.nsmallest(3, a); list(heapq.merge(sorted(a), sorted(b))); [list(group) for _, group in itertools.groupby(a)]
collections.deque(a, 3); json.dumps(a, default=vars); dict.fromkeys(a) | dict.fromkeys(b, 1); {tuple(a): 1}.get(tuple(a[:]))"""
STATISTICS_EXPRESSIONS = """mean(a); fmean(a); median(a); median_low(a); median_high(a); mode(a); multimode(a); variance(a)
pvariance(a); stdev(b); pstdev(b); variance(b, 2.5); quantiles(a); quantiles(b, n=10, method='inclusive'); fmean(b, b)
harmonic_mean(a); covariance(b, b[::-1]); correlation(b, sorted(b)); linear_regression(b, sorted(b)); mean(iter(b))"""
CHARACTERS = "ae\u00e9\u0301\u0323\u0327\ufb01\u212b\u1100\u1161\uac01\u00bd\u1e9b\U0001e030\U0001e08f"


def choose_expression(rng: random.Random, expressions: str) -> str:
    return rng.choice(expressions.replace("\n", "; ").split("; "))


def generate_zone_use(rng: random.Random) -> tuple[str, str]:
    zone, day = rng.choice(ZONE_DAYS)
    first, second = (
        f"datetime({day}, {rng.randrange(4)}, {rng.choice([0, 30, 45])}, tzinfo=zone, fold={rng.randrange(2)})"
        for _ in "ab"
    )
    return f"zone = ZoneInfo({zone!r}); a = {first}; b = {second}", choose_expression(rng, ZONE_EXPRESSIONS)


def generate_container_use(rng: random.Random) -> tuple[str, str]:
    def generate_items(labels: str) -> str:
        return ", ".join(
            rng.choice([f"Item({rng.randrange(4)}, {label!r})"] * 3 + ["2"]) for label in labels[: rng.randrange(7)]
        )

    return f"{ITEM_CLASS}a = [{generate_items('abcdef')}]; b = [{generate_items('uvwxyz')}]", choose_expression(
        rng, CONTAINER_EXPRESSIONS
    )


def generate_statistics_use(rng: random.Random) -> tuple[str, str]:
    def generate_numbers(template: str) -> str:
        scale = 10 ** rng.randrange(-3, 12)
        numbers = [rng.choice([rng.randrange(9), rng.uniform(-1, 9) * scale]) for _ in range(rng.randrange(9))]
        return ", ".join(template.format(number) for number in numbers)

    first, second = rng.choice(["{}", "{:.0f}", "Decimal('{:.2f}')"]), rng.choice(["{}", "{:.0f}"])
    return f"a = [{generate_numbers(first)}]; b = [{generate_numbers(second)}]", "statistics." + choose_expression(
        rng, STATISTICS_EXPRESSIONS
    )


def generate_normalization(rng: random.Random) -> tuple[str, str]:
    form, text = rng.choice(["NFC", "NFD", "NFKC", "NFKD"]), "".join(rng.choices(CHARACTERS, k=6))
    return f"a = {text!a}", f"ascii(unicodedata.normalize({form!r}, a)), list(map(unicodedata.combining, a))"


for seed in range(*map(int, sys.argv[1].split(".."))):
    for generate_use in generate_zone_use, generate_container_use, generate_statistics_use, generate_normalization:
        setup, expression = generate_use(random.Random(seed))
        source = f"{HEADER}{setup}\ndef main(request):\n    return repr(({expression}))\n"
        print(
            json.dumps(
                {"name": f"seed {seed}: {setup.splitlines()[-1]}; {expression}", "source": source, "request": "null"}
            )
        )
