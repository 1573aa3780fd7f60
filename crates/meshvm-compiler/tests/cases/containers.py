"""Containers whose storage changes between hops: growth, removal, lazy decoding and shared buffers."""

from meshvm import get, hop, put


def test_appending_to_a_shared_str_changes_no_other_str():
    base = "a" * 200
    for index in range(5):
        base += str(index)
    versions = [base]
    for suffix in ["x", "é", "", "y" * 100, "z"]:
        versions.append(base + suffix)
        base += suffix + suffix
        hop("a")
        versions.append(versions[-1] + base[-1:] + "!")
        versions.append(f"{base}{base}"[190:])
    return [version[195:] for version in versions], (base.encode() + b"\xff")[-3:], base[200:] + "."


def test_list_as_a_queue():
    queue, seen = [0], []
    while len(seen) < 200:
        item = queue.pop(0)
        seen.append(item)
        queue += [[item], f"{item}"[:9]] if len(queue) < 20 else []
        del queue[: len(seen) % 50 // 49]
        if len(seen) % 7 == 0:
            queue.insert(1, (len(seen),))
            hop("a")
    return seen[-30:], queue


def test_dict_with_many_removals():
    table = {}
    for index in range(600):
        table[index * 37 % 101, "k"] = [index]
        table.pop((index * 11 % 101, "k"), None)
        if index % 5 == 4:
            table.popitem()
        if index % 50 == 0:
            hop("a")
    return table, list(reversed(table.items()))[:3], (3.0, "k") in table


def test_equal_numbers_are_one_key():
    keys = [1, 1.0, True, 0, -0.0, 2**62, float(2**62), 2**62 + 1, -(2**62) * 2, 1e300, 0.5]
    small, large = {}, dict.fromkeys("abcdefghijklmnopqrstuvwxyz")
    for key in keys:
        small[key] = large[key] = repr(key)
        hop("a")
    return small, large


def test_numbers_around_the_immediate_range():
    ints = [2**62 - 1, 2**62, -(2**62), -(2**62) - 1]
    floats = [1e-77, 1e-78, 1e77, 1e78, 0.0, -0.0, 5e-324]
    hop("a")
    return (
        [(n + 1, n - 1, -n, n // 3, n % 7, n >> 1, n / 3, n < n + 1.0, n == float(n)) for n in ints],
        [(x * 10, x / 10, -x, x + x, x < 1, x == 0) for x in floats],
        list(range(2**62 - 2, 2**62 + 2)),
        list(reversed(range(0x7FFF_FFFF_FFFF_FFFD, 0x7FFF_FFFF_FFFF_FFFF))),
    )


def test_nested_fields_of_a_record_have_one_identity():
    hop("a")
    put("key", {"n": 1, "items": [[1], {"a": "é" * 40}], "empty": {}, "k" * 40: 2**62})
    record = get("key")
    first = record["items"]
    hop("a")
    record["items"][0].append(record["k" * 40])
    put("key", [record, get("key")])
    return first is record["items"], first[1]["a"][39], record.get("missing"), "empty" in record, get("key")


def test_keys_that_collide_as_json():
    hop("a")
    put("key", {1: "a", "x": 0, "1": "b", None: (1, 2), 1.5: True, False: 0})
    return get("key")


def test_iterators_survive_hops():
    items, table = [1, 2, 3], {"a": 1, "b": 2, "c": 3}
    iterators = [iter(items), reversed(items), iter("añ😀"), iter(table.items()), reversed(table), enumerate(zip(b"abc", items), 7)]
    rows = []
    for _ in range(5):
        rows.append([next(iterator, None) for iterator in iterators])
        hop("a")
        if len(rows) == 4:
            items.append(4)
    return rows


def test_sort_is_stable_at_every_length():
    results = []
    for length in [0, 1, 2, 63, 64, 65, 300]:
        rows = [(index * 7919 % 13, str(index * 31 % 7), index % 3 / 2) for index in range(length)]
        results.append((sorted(rows)[::17], sorted(rows, key=lambda row: (row[1], row[2] or 0), reverse=True)[::17]))
    return results, sorted([3.0, float("nan"), 1, 2.5, -0.0, 0])


def test_sentinel():
    missing = object()
    table = {missing: 1, object(): 2}
    hop("a")
    return table[missing], missing is missing, missing == object(), isinstance(1, object), bool(missing)


def test_small_set_against_a_larger_table() -> list[object]:
    table = {1.0: "a", 3: "b", 4: "c", 5: "d"}
    results: list[object] = []
    for larger in (set(table), frozenset(table), table.keys(), table):
        remaining = {1, 2}
        remaining.difference_update(larger)
        results.append([remaining, {1, 2}.difference(larger), {2}.isdisjoint(larger), {True}.isdisjoint(larger)])
    return [results, {2: 0, 3: 0}.keys() - table.keys(), {1: 2}.items().isdisjoint(table.keys())]
