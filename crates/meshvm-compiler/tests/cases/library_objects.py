"""Library objects across hops, their mutation, and their exceptions."""

import decimal
import hashlib
import json
import re
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import ROUND_HALF_UP, Decimal

from meshvm import hop


def test_objects_survive_a_hop() -> list[object]:
    digest = hashlib.sha256(b"first")
    pattern = re.compile(r"(?P<carrier>[A-Z]+)-(\d+)")
    found = pattern.search("é UPS-42")
    totals = {date(2024, 2, 29): Decimal("1.10"), datetime(2024, 3, 1, tzinfo=UTC): timedelta(hours=1.5)}
    hop("a")
    digest.update(b"second")
    duplicate = digest.copy()
    hop("b")
    digest.update(b"third")
    assert found is not None
    groups = [found["carrier"], found.span(2), found.lastgroup, found.expand(r"\2/\g<carrier>"), pattern.findall("A-1")]
    return [digest.hexdigest(), duplicate.hexdigest(), groups, totals, totals[date(2024, 2, 28) + timedelta(1)]]


def test_replacement_function_can_hop() -> object:
    def visit(found: re.Match[str]) -> str:
        hop(found[0])
        return found[0].upper()

    return re.sub("[a-c]", visit, "a-b-c", count=2), re.compile("[a-c]").subn(visit, "cab")


def test_money_is_exact() -> list[object]:
    total = sum([Decimal("0.10")] * 3 + [Decimal("19.995")])
    assert isinstance(total, Decimal)
    cents = total.quantize(Decimal("0.01"), rounding=ROUND_HALF_UP)
    return [
        total,
        cents,
        f"{cents * 1000:>12,.2f}",
        sorted([cents, Decimal(1)]),
        cents < 20.5,
        {Decimal("2.0"): 1}[Decimal(2)],
    ]


def test_exception_hierarchy() -> list[object]:
    results: list[object] = []
    bases = [ValueError, ZeroDivisionError, ArithmeticError, decimal.DecimalException, decimal.InvalidOperation]
    operations = [
        lambda: json.loads('{"a": 1,\n "é" 2}'),
        lambda: re.compile("a(b"),
        lambda: Decimal("1,5"),
        lambda: Decimal(1) / 0,
        lambda: Decimal(0) / 0,
        lambda: Decimal("9E+999999") * 10,
        lambda: b"a\xff".decode(),
        lambda: date(2023, 2, 29),
    ]
    for operation in operations:
        try:
            operation()  # type: ignore[no-untyped-call]
        except Exception as error:
            results.append([type(error).__name__, str(error), [isinstance(error, base) for base in bases]])
    return results


def test_types_and_identity() -> list[object]:
    moment = datetime.fromisoformat("2024-03-01T12:00:00Z")
    checks = [isinstance(moment, date), isinstance(moment.date(), datetime), moment.tzinfo is timezone.utc]  # noqa: UP017
    return [*checks, type(moment), type(Decimal(1)).__name__, isinstance(re.match("", ""), re.Match)]


def test_cyclic_containers() -> list[str]:
    items: list[object] = [1]
    table = {"items": items}
    items.append((table, table.values()))
    try:
        return [json.dumps(items[:1] + [{"again": items[:1]}]), repr(items), repr(table), json.dumps([items, table])]
    except (TypeError, ValueError) as error:
        return [repr(items), repr(table), str(error)]


def test_deep_containers() -> list[object]:
    results: list[object] = []
    for depth in (300, 5000):
        nested: object = 1
        for level in range(depth):
            nested = [nested] if level % 2 else {"a": nested}
        for convert in (repr, json.dumps):
            try:
                results.append(len(convert(nested)))
            except RecursionError:
                results.append("too deep")
    return results


def test_decimals_around_the_limits_of_64_bits() -> str:
    texts = ["0", "0.00", "1", "0.5", "2.50", "0.005", "1000", "0.125", "3", "1e-18", "999999999.999999999", str(2**62 - 1)]
    numbers = [Decimal(sign + text) for text in texts for sign in ("", "-")]
    modes = [f"ROUND_{name}" for name in ("UP", "DOWN", "CEILING", "FLOOR", "HALF_UP", "HALF_DOWN", "HALF_EVEN", "05UP")]
    results: list[object] = [(a + b, a - b, a * b, a < b, a == b, b and a / b) for a in numbers for b in numbers]
    results += [(a.quantize(Decimal("0.01"), mode), round(a), round(a, 1), 2 - a) for a in numbers for mode in modes]
    return repr(results)


def test_ordered_dict_after_many_reorderings():
    from collections import OrderedDict

    results, state = [], 1
    for key_count in 3, 12, 40:
        entries = OrderedDict()
        for step in range(1500):
            state = state * 48271 % 2147483647
            operation, key = state % 9, state // 9 % key_count
            if key not in entries:
                entries[key] = step
            elif operation < 5:
                entries.move_to_end(key, last=operation == 0)
            elif operation < 8:
                entries.popitem(last=operation == 5)
            else:
                del entries[key]
            results.append((list(entries.items()), next(reversed(entries), None), len(entries)))
    return results
