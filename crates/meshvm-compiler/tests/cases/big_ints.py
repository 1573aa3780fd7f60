"""Ints beyond 64 bits."""

import hashlib
import json
import math
from collections.abc import Callable
from decimal import Decimal
from typing import Any

from meshvm import hop

INTS = [0, True, -1, 97, 2**63 - 1, -(2**63), 9223372036854775808, -0x1_0000_0000_0000_0001, 10**30 + 5, -(3**90)]
NUMBERS = [*INTS, 2.0**63, -1e30, 0.5, math.inf, math.nan]


def describe_result(function: Callable[..., Any], *arguments: Any) -> str:
    try:
        return repr(function(*arguments))
    except (ArithmeticError, IndexError, TypeError, ValueError) as error:
        return type(error).__name__


def test_check_digits_and_hash_buckets() -> object:
    iban = "GB82WEST12345698765432"
    number = int("".join(str(int(character, 36)) for character in iban[4:] + iban[:4]))
    digest = hashlib.sha256(b"parcel")
    hop("a")
    return number, number % 97, int(digest.hexdigest(), 16) % 64, int.from_bytes(digest.digest(), signed=True)


def test_binary_operations() -> None:
    operations = [
        lambda a, b: (a + b, a - b, a * b),
        lambda a, b: (a / b, divmod(a, b)),
        lambda a, b: (a & b, a | b, a ^ b, math.gcd(a, b), math.lcm(a, b)),
        lambda a, b: (a == b, a < b, a >= b, b in {a, *range(20)}),
        lambda a, b: a >> b,
        lambda a, b: (pow(a, 2**70 + 1, b), pow(a, -3, b)),
    ]
    for left in NUMBERS:
        for right in NUMBERS:
            print(left, right, *[describe_result(operation, left, right) for operation in operations])


def test_unary_operations() -> None:
    operations = [
        lambda a: (-a, +a, ~a, abs(a), bool(a), int(a), a << 70, a**3, type(a), isinstance(a, int), sum([a, a])),
        lambda a: (float(a), a**-1, f"{a:.3e}"),
        lambda a: (1 / a, a / 3, a / 7**400, (a * 2**900) / a),
        lambda a: (a.bit_length(), a.bit_count(), a.as_integer_ratio(), round(a), round(a, -1), round(a, -99)),
        lambda a: (f"{a:+,} {a:#_x} {a:>40}", "%d %X" % (a, a), oct(a), int(str(+a)), int(hex(a), 0)),  # noqa: UP031
        lambda a: a.to_bytes(8),
        lambda a: a.to_bytes(9, "little", signed=True),
        lambda a: (math.isqrt(a), math.floor(a), math.comb(a, 2), round(math.log(a), 9)),
        lambda a: ("abc"[a:], [1, 2][:a], "abc".find("c", a), a in range(5)),
        lambda a: [1, 2][a],
        lambda a: json.loads(json.dumps({a: [a, 1.5]})),
    ]
    for value in [*INTS, 2**1070 + 1]:
        for operation in operations:
            print(describe_result(operation, value))


def test_conversions() -> object:
    decimals = [(Decimal(value) + 1, int(Decimal(value)), Decimal(value) in {value, *range(20)}) for value in INTS]
    digit_limits = [describe_result(int, "1" * 4301), describe_result(str, 10**4300), len(str(10**4300 - 1))]
    return decimals, digit_limits, int(1e30), round(-1e19), (1e-30).as_integer_ratio(), math.factorial(30)
