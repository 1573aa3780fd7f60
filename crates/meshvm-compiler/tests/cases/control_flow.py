from meshvm import hop

log = []


def mark(value):
    hop("a")
    log.append(value)
    return value


def test_if_chain():
    def classify(n):
        if n < 0:
            return "negative"
        elif n == 0:
            return "zero"
        elif n < 10:
            pass
        else:
            return "large"

    return [classify(n) for n in (-1, 0, 5, 50)]


def test_loop_else():
    for limit in (0, 2, 9):
        for i in range(4):
            if i == limit:
                break
        else:
            mark("for else")
        while i < 5:
            i += 1
            if i == limit + 1:
                break
        else:
            mark("while else")
        mark(i)
    return log


def test_break_in_else_leaves_outer_loop():
    for i in range(3):
        for j in range(2):
            mark((i, j))
        else:
            if i == 1:
                break
            continue
        mark("unreachable")
    return log


def test_loop_variable_survives_and_can_be_changed():
    i = "before"
    for i in []:
        pass
    mark(i)
    for i in range(3):
        i *= 10
    return log, i


def test_list_grows_during_iteration():
    items = [1]
    for item in items:
        if item < 40:
            items.append(mark(item * 3))
    return items


def test_dict_grows_during_iteration():
    table = {"a": 1}
    for key in table:
        table[key + "x"] = mark(2)


def test_set_grows_during_iteration():
    items = {1}
    for item in items:
        items.add(item + 1)


def test_rebinding_the_iterable_does_not_affect_the_loop():
    items = [1, 2, 3]
    for item in items:
        items = [mark(item)]
    return items


def test_subscript_as_loop_target():
    slots = [0, 0]
    for slots[0], slots[1] in [(1, 2), (3, 4)]:
        mark(slots[:])
    return log


def test_while_true():
    n, step_count = 27, 0
    while True:
        if n == 1:
            return step_count
        n = n // 2 if n % 2 == 0 else 3 * n + 1
        step_count += 1


def test_while_condition_with_comprehension_and_closure():
    items = [3, 1, 2]
    while [f() for f in [lambda: x for x in items] if f() > 1]:
        mark(items.pop())
    return log


def test_short_circuit():
    values = mark(0) and mark(1), mark("") or mark([]) or mark(None), mark(2) and mark(3) or mark(4)
    if not (mark(0) or mark(5)) or mark(6) and not mark(7):
        mark("taken")
    return values, log


def test_chained_comparison():
    values = mark(1) < mark(2) < mark(3), mark(2) < mark(1) < mark(0), mark(1) == mark(1.0) != mark(2) in mark([2])
    if not mark(1) <= mark(1) < mark(1):
        mark("taken")
    return values, log


def test_negated_comparison_with_nan():
    nan = float("nan")
    if not nan < 1:
        mark("not less")
    if not nan >= 1:
        mark("not greater or equal")
    while not nan > 0:
        mark("loop")
        break
    return log, nan == nan, nan != nan, 1 if nan <= nan else 0


def test_assert_evaluates_its_message_only_on_failure():
    assert mark(True), mark("unused")
    try:
        assert mark(0), mark(("a", 1))
    except AssertionError as error:
        mark(error.args)
    try:
        assert []
    except AssertionError as error:
        mark(error.args)
    return log


def test_code_after_return():
    return 1
    for i in range(3):
        try:
            mark(i)
        finally:
            mark("never")
