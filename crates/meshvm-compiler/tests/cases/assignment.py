from meshvm import hop

log = []


def mark(value):
    hop("a")
    log.append(repr(value))
    return value


def test_swap_and_rotate():
    a, b, c = 1, 2, 3
    a, b = b, a
    a, b, c = b, c, a + b
    [a, b] = [b, mark(a)]
    return a, b, c


def test_targets_are_assigned_left_to_right():
    items = [0, 0, 0]
    i = 0
    i, items[i] = 2, 7
    items[i], i = 8, 1
    i = items[i] = 0
    return items, i


def test_chained_assignment_keeps_the_value():
    pair = [1, 2]
    pair, rest = whole = pair
    return pair, rest, whole


def test_unpack_into_its_own_source():
    a = (1, (2, 3))
    a, b = a
    b, c = b
    a, a = 4, 5
    return a, b, c


def test_starred_targets():
    first, *rest = "abc"
    *others, last = range(3)
    a, *nothing, b = 1, 2
    (x, *y), [*z] = {"k": 1, "l": 2}, (mark(n) for n in (5, 6))
    for head, *tail in [(1,), (2, 3, 4)]:
        mark((head, tail))
    () = []
    return first, rest, others, last, a, nothing, b, x, y, z, log


def test_unpack_errors():
    for value in ([1], [1, 2, 3], 5, None, "abc", iter([1]), {1: 2}):
        try:
            a, b = value
        except (TypeError, ValueError) as error:
            mark(error)
    try:
        a, *b, c = [1]
    except ValueError as error:
        mark(error)
    return log


def test_unpack_takes_one_extra_item_from_a_generator():
    numbers = (mark(n) for n in range(9))
    try:
        a, b = numbers
    except ValueError:
        return list(numbers), log


def test_evaluation_order():
    table = {}
    mark(table)[mark("k")] = mark(1)
    mark(table)[mark("k")] += mark(2)
    mark([1, 2, 3])[mark(0) : mark(2) : mark(1)] = mark([])
    mark({mark(1): mark(2), **mark({3: 4}), mark(5): mark(6)})
    mark((mark(1), *mark([2]), mark(3)))
    del mark(table)[mark("k")], mark([1])[mark(0) :]
    return log


def test_augmented_assignment_mutates_only_mutable_values():
    items, pair, text, members, table = [1], (1,), "a", {1}, {"a": 1}
    aliases = items, pair, text, members, table
    items += (2,)
    items *= 2
    pair += (2,)
    text += "b"
    members |= {2, 3}
    members -= {1}
    table |= {"b": 2}
    return aliases[:3], sorted(aliases[3]), aliases[4], pair, text


def test_augmented_operators():
    n = 1000
    n -= 1
    n *= 3
    n //= 2
    n %= 1000
    n **= 2
    n >>= 3
    n <<= 1
    n &= 0xFFF0
    n |= 5
    n ^= 9
    n /= 4
    return n


def test_augmented_item_of_a_tuple_mutates_and_raises():
    pair = ([1], 2)
    try:
        pair[0] += [2]
    except TypeError:
        return pair


def test_augmented_slice():
    items = [1, 2, 3]
    items[1:2] += [9]
    items[::2] = "ab"
    del items[::3]
    return items


def test_augmented_assignment_reads_the_target_first():
    total = 1

    def bump():
        nonlocal total
        total = 100
        return 1

    total += bump()
    x = 1
    x += (x := 10)
    return total, x


def test_walrus_does_not_change_earlier_operands():
    x = 1
    values = [x + (x := 5), x, (x, x := 7, x), x < (x := 9) < (x := 11), max(x, x := 0)]
    items = [0, 1]
    items[(x := 1)] = x
    items[(items := [5, 6])[0] - 5] = 3
    return values, items


def test_assignment_from_itself():
    x = 0
    x = 5 and x
    y = [1]
    y = [y, y]
    z = [1, 2]
    z = [n + len(z) for n in z]
    w = 3
    w = 1 < w < 5
    v = [1]
    v = [0, *v, *v]
    return x, y, z, w, v


def test_annotated_assignment():
    count: int = 3
    names: list[str]
    table: dict[str, "Unknown"] = {}
    table["a"]: int = count
    return table


def test_delete():
    a = b = 1
    del (a, [b])
    try:
        del a
    except UnboundLocalError:
        a = 2
    return a


def test_constant_displays_are_fresh():
    results = []
    for _ in range(2):
        items, members = [1, 2, 3, 4, 5], {1, 2, 3, 4, 5}
        results.append((items.pop(), len(members)))
        members.clear()
    return results


def test_long_displays():
    n = mark(1)
    items = (n, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29,
             30, 31, 32, 33, n + 33, *"ab", 35)
    return items
