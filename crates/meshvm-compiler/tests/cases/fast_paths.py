"""The operands at the edges of what the inner loop of the interpreter handles by itself."""

from meshvm import hop

OPERANDS = [0, 1, -1, True, 1.0, -0.0, 2**53 + 1, 2.0**53, 2**62, -(2**62), float("nan"), None, "", "a", "b", "é", "a" * 70]


def attempt(function, *arguments):
    try:
        return function(*arguments)
    except (TypeError, ValueError, IndexError, KeyError, RuntimeError) as error:
        return type(error).__name__


def apply_to_pairs(*functions):
    return [attempt(function, left, right) for function in functions for left in OPERANDS for right in OPERANDS]


def test_comparisons_as_values():
    return apply_to_pairs(lambda a, b: a < b, lambda a, b: a <= b, lambda a, b: a >= b, lambda a, b: a != b)


def test_comparisons_as_branches():
    return apply_to_pairs(
        lambda a, b: 1 if a > b else 0,
        lambda a, b: 1 if not a <= b else 0,
        lambda a, b: 1 if a == b else 0,
        lambda a, b: (1 if 1 <= a else 0, 1 if "a" != b else 0, 1 if b == "" else 0, 1 if b == "é" else 0),
    )


def test_inlined_builtins():
    return apply_to_pairs(lambda a, b: min(a, b), lambda a, b: max(a, b), lambda a, b: (abs(a), not b), lambda a, b: len(a))


def test_keys_of_other_types_are_found():
    results = []
    for filler in (0, 40):
        for key in OPERANDS[:10] + OPERANDS[11:]:
            table = {**{index + 100: 0 for index in range(filler)}, key: "found", "removed": 0}
            del table["removed"]
            members = set(table)
            results.append([(table.get(other), 1 if other in members else 0) for other in OPERANDS])
    return results


def test_members_of_constants():
    return apply_to_pairs(lambda a, b: 1 if a in ("a", 1, None) else 0, lambda a, b: 1 if b not in "aé" else 0)


def test_indexes_and_slices_of_strs():
    bounds = [None, -9, -2, 0, 1, 3, 9, 2**70, True, 1.0]
    texts = ["", "abc", "aéc", "x" + "abc"[:2]]
    return [attempt(lambda: (text[start:stop], text[start:2], text[stop])) for text in texts for start in bounds for stop in bounds]


def collect_pairs(iterable):
    pairs = []
    for first, second in iterable:
        pairs.append((second, first))
        hop("a")
    return pairs


def test_pairs():
    table = {"a": 1, "b": 2, "c": 3, (4, 5): 6}
    del table["b"]
    shared = iter(range(5))
    sources = [table.items(), table, enumerate("aéb", 2**62 - 2), enumerate(table.values()), zip(shared, shared)]
    sources += [zip("abc", [1, 2]), zip([1], [2], [3]), [(1, 2), [3, 4], "ab", (5,)], ((n, n) for n in range(2)), range(1)]
    return [attempt(collect_pairs, source) for source in sources]


def test_zip_consumes_as_much_as_cpython():
    first = iter([1, 2, 3, 4])
    return collect_pairs(zip(first, range(2))), list(first)


def test_dict_that_grows_during_a_loop():
    def grow(view, table):
        for _ in view:
            table[len(table)] = 0

    def grow_pairs(table):
        for key, _ in table.items():
            table[key + 10] = 0

    table = {0: 0}
    return attempt(grow, table.values(), table), attempt(grow_pairs, table)


def test_defaults_and_captures():
    offset = 10

    def combine(a, b=2, c=3, d=4, e=5, *, f=6):
        return a, b, c, d, e, f, offset

    def require_keyword(a, *, b):
        return a, b

    def read_unassigned(a, is_assigned):
        if is_assigned:
            b = a
        try:
            return b
        except UnboundLocalError:
            return "unbound"

    calls = [lambda: combine(), lambda: combine(1), lambda: combine(1, 1, 1, 1, 1), lambda: combine(1, 1, 1, 1, 1, 1)]
    calls += [lambda: require_keyword(1), lambda: read_unassigned(1, True), lambda: read_unassigned(1, False)]
    return [attempt(call) for call in calls]


def test_zero_padded_ints():
    return [f"{number:02d} {number:09} {number:01d} {number:010d}" for number in (0, 7, -7, 123, True, 2**62 - 1, 2**70)]
