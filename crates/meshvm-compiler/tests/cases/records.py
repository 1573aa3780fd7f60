from meshvm import add, delete, get, hop, put, put_many, scan


def test_get_returns_a_copy():
    hop("b")
    record = get("x")
    record["n"] = 99
    return record, get("x"), get("missing")


def test_put_stores_a_copy():
    hop("a")
    value = {"z": (1, 2), "a": [1.0, -0.0, 1e100, 2**62, None]}
    put("k", value)
    value["a"].clear()
    return get("k")


def test_keys_become_strings():
    hop("a")
    put("k", {1: "int", 2.5: "float", None: "none", False: "bool"})
    return get("k")


def test_partitions_are_separate():
    values = []
    for partition in ("a", "b", "new", "a"):
        hop(partition)
        values.append(get("x"))
        put("x", len(values))
    return values


def test_scan_options():
    hop("s")
    put_many({key: key for key in ["b", "a/2", "a/10", "a", "é", "Z", "\U0001f600", "\uffff"]})
    delete("b")
    delete("missing")
    return scan(), scan("a/"), scan("a", "a"), scan(start_after="a/10", limit=2), scan(limit=0), scan(prefix="none")


def test_put_many_is_all_or_nothing():
    hop("a")
    try:
        put_many({"first": 1, "second": {1}})
    except TypeError:
        return get("first")


def test_unencodable_values():
    hop("a")
    cycle = []
    cycle.append(cycle)
    errors = []
    for value in (b"x", {1}, {(1, 2): 3}, len, range(2), cycle):
        try:
            put("k", value)
        except Exception as error:
            errors.append(type(error).__name__)
    return errors


def test_add_creates_records_and_fields():
    hop("b")
    add("x", "n", 5)
    add("x", "m", -1)
    add("new", "n", 0)
    return get("x"), get("new")


def test_access_before_the_first_hop():
    return get("x")


def test_hop_in_every_position():
    def read(partition):
        hop(partition)
        return get("x")

    return [read(p) for p in "ab"], {p: read(p) for p in "ba"}, f"{read('a')}-{read('b')}", list(map(hop, "ab"))


def test_aliases_and_cycles_survive_a_hop():
    shared = [1]
    table = {"a": shared, "b": shared}
    table["self"] = table
    hop("a")
    table["self"]["a"].append(2)
    return table, table["b"] is shared


def test_iterators_survive_a_hop():
    iterators = [iter(source) for source in ([1, 2], (1, 2), "ab", b"ab", {"a": 1, "b": 2}.items(), range(2))]
    iterators += [reversed([1, 2]), enumerate("ab"), zip("ab", "cd")]
    firsts = [next(iterator) for iterator in iterators]
    hop("a")
    return firsts, [list(iterator) for iterator in iterators]


def test_print_is_not_repeated_by_a_hop():
    print("before", 1, [2, "x"], sep="|")
    hop("a")
    print("after", end="")
    print()
