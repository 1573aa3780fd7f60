"""Print, per seed of the range FIRST..END, cases that apply an operator, builtin or method to random operands."""

import json
import random
import re
import sys

CASE_COUNT_PER_SEED = 10

PROGRAM = """\
from meshvm import hop

def show(value):
    if isinstance(value, set):
        return "set" + repr(sorted(map(repr, value)))
    if " at 0x" in repr(value) or "object>" in repr(value):
        return list(map(show, value))
    return repr(value)

def main(request):
    a, b, c = {operands}
    hop("a")
    {statement}
    hop("b")
    return show(result), show(a)
"""

# A set has at most one item, so that no result depends on its order.
OPERANDS = {
    "int": "0 ; 1 ; -1 ; 2 ; 3 ; -7 ; 97 ; True ; False",
    "number": "0 ; 5 ; -3 ; 0.0 ; -0.0 ; 2.5 ; -1.5 ; 1e18 ; 1e-7 ; 2**53 + 1 ; 2.0**53 ; 2**64 ; 1e400 ; float('nan')",
    "text": "'' ; 'a' ; 'ab' ; ' 12 ' ; 'é,b' ; '%s' ; b'' ; b'ab'",
    "list": "[] ; [1] ; [3, 1, 2, 1] ; ['b', 'a'] ; [1, 'a'] ; [[1], [0, 2]] ; [('a', 1), 'xy'] ; [0.5, True, 2]",
    "tuple": "() ; (1,) ; (1, 2, 1) ; ('a', 1) ; ([], 1) ; ((1, 2), (3, 4))",
    "dict": "{} ; {'a': 1} ; {'b': 2, 'a': 1} ; {1: 'x', (1,): [], None: 0}",
    "set": "set() ; {1} ; {'a'} ; {('a', 1)}",
    "range": "range(0) ; range(3) ; range(5, -4, -3) ; range(1, 2)",
    "other": "None ; {'a': 1}.keys() ; {'a': 1}.items() ; {'a': 1}.values() ; int ; (n for n in (2, 1)) ; iter([1, 0])",
}
BINARY_OPERATORS = "+ - * / // % ** << >> & | ^".split()
COMPARISONS = ["==", "!=", "<", "<=", ">", ">=", "in", "not in"]
BUILTINS = """
    abs all any ascii bin bool bytes callable chr dict divmod enumerate filter float format hex int len list map max min
    next oct ord pow range repr round set sorted str sum tuple zip
""".split()
METHODS = {
    "list": "append clear copy count extend index insert pop remove reverse sort",
    "tuple": "count index",
    "range": "count index",
    "dict": "clear copy fromkeys get items keys pop popitem setdefault update values",
    "set": """add clear copy difference difference_update discard intersection intersection_update isdisjoint issubset
        issuperset pop remove symmetric_difference symmetric_difference_update union update""",
}
OTHER_STATEMENTS = """
    result = -a ; result = +a ; result = ~a ; result = not a ; result = a[b] ; result = a[b:c] ; result = a[b::c]
    result = a[b] = c ; result = a[b:] = c ; result = a[::b] = c ; result = None; del a[b] ; result = [*a, *b]
    result = None; del a[b:c] ; result = None; del a[::b] ; result = {**a, **b} ; result = {a: 1, b: 2} ; *result, _ = a
    result = list(reversed(a)) ; result = list(iter(a)) ; result = isinstance(a, (int, list)) ; result = f'{a}'
    result = type(a) is type(b) ; result = type(a).__name__ ; result = sorted(a, reverse=b) ; result = [a] == [b]
    result = max(a, default=b) ; result = dict(a, k=b) ; result = (a, 1) < (b, 2) ; result = ValueError(a, b).args
    result = str(KeyError(a)) ; result = [a, b, c].index(c)
"""


def split_alternatives(text: str) -> list[str]:
    return re.split(r" ; |\n +", text.strip())


def generate_operation(rng: random.Random) -> tuple[list[str], str]:
    """Return three operands and a statement that assigns `result`."""
    first_kind = rng.choice(list(OPERANDS))
    arguments = ["a", "b", "c"][: rng.choice([0, 1, 1, 1, 2, 2, 3])]
    draw = rng.random()
    if draw < 0.2:
        statement = f"result = a {rng.choice(BINARY_OPERATORS + COMPARISONS)} b"
    elif draw < 0.3:
        statement = f"result = a; result {rng.choice(BINARY_OPERATORS)}= b"
    elif draw < 0.55:
        statement = f"result = {rng.choice(BUILTINS)}({', '.join(arguments)})"
    elif draw < 0.8:
        first_kind = rng.choice(["list", "dict", "set", *METHODS])
        statement = f"result = a.{rng.choice(METHODS[first_kind].split())}({', '.join(arguments[1:])})"
    else:
        statement = rng.choice(split_alternatives(OTHER_STATEMENTS))
    kinds = [first_kind, *(rng.choice([first_kind, "int", rng.choice(list(OPERANDS))]) for _ in range(2))]
    return [rng.choice(split_alternatives(OPERANDS[kind])) for kind in kinds], statement


def is_comparable(operands: list[str], statement: str) -> bool:
    """Whether CPython's result is small, independent of addresses and representable in the subset."""
    if re.search(r"\*|<<|::|pow|bytes|round|range|chr|reverse", statement) and any(
        "2**" in operand for operand in operands
    ):
        return False
    # The VM raises TypeError for an argument that CPython does not check: see docs/language.md.
    if re.search(r"^\{\}.*\.pop\(|^range.*\.index\(", operands[0] + statement) and not operands[1].isdigit():
        return False
    # Outside the subset: union types and unknown encodings.
    if ("|" in statement and "int" in operands) or re.search(r"(bytes|str)\(a, ", statement):
        return False
    namespace: dict[str, object] = {}
    try:
        exec(f"a, b, c = {', '.join(operands)}\n{statement}", namespace)
    except Exception:
        return True
    result = namespace["result"]
    if isinstance(result, int):
        return result.bit_length() < 10_000
    is_lazy = isinstance(result, enumerate | zip | map | filter)
    return not isinstance(result, complex) and (is_lazy or " at 0x" not in repr((result, namespace["a"])))


def main() -> None:
    for seed in range(*map(int, sys.argv[1].split(".."))):
        rng = random.Random(seed)
        for _ in range(CASE_COUNT_PER_SEED):
            operands, statement = generate_operation(rng)
            if is_comparable(operands, statement):
                name = f"seed {seed}: a, b, c = {', '.join(operands)}; {statement}"
                source = PROGRAM.format(operands=", ".join(operands), statement=statement)
                print(json.dumps({"name": name, "source": source, "request": "null"}))


if __name__ == "__main__":
    main()
