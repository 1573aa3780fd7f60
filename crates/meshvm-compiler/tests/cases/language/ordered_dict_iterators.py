from collections import OrderedDict

from meshvm import get, hop, put

SHARED = OrderedDict(a=1, b=2, c=3)


def advance_after_changes(table, iterator, change_count):
    first = next(iterator)
    hop("ordered")
    # One expression, so that no test inserts a hop for each change.
    any(table.setdefault("x", 0) or table.pop("x") for _ in range(change_count // 2))
    try:
        return [first, *iterator]
    except RuntimeError as error:
        return str(error)


def test_iterator_notices_any_number_of_changes():
    results = []
    for change_count in 0, 2, 8190, 8192, 16384:
        for table in OrderedDict(a=1, b=2, c=3), SHARED:
            # The table then has room for the new key.
            table.setdefault("x", 0)
            del table["x"]
            for create_iterator in iter, reversed, lambda table: iter(table.items()):
                results.append(advance_after_changes(table, create_iterator(table), change_count))
    return results


def test_iterator_continues_after_a_put_of_its_table():
    hop("ordered")
    put("table", {"a": 1, "b": 2, "c": 3})
    table, keys = get("table") | OrderedDict(d=4), []
    for key in table:
        table[key] += 1
        put("table", table)
        hop("ordered")
        keys.append(key)
    return keys, get("table")
