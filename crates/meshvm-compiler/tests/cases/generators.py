from meshvm import hop

log = []


def mark(value):
    hop("a")
    log.append(value)
    return value


def count_to(limit):
    return (mark(n) for n in range(limit))


def test_only_the_first_iterable_is_eager():
    numbers = (mark(a + b) for a in mark([1, 2]) if mark(a) for b in mark([10]))
    mark("created")
    return next(numbers), mark("middle"), list(numbers), list(numbers), next(numbers, "end"), log


def test_first_iterable_is_checked_at_creation():
    numbers = (n for n in 5)
    return "not reached"


def test_free_variables_are_read_late():
    factor, items = 1, [1, 2]
    products = (n * factor for n in items)
    factor = 10
    items.append(3)
    items = []
    return list(products)


def test_lazy_consumers_stop_early():
    numbers = count_to(20)
    return any(numbers), all(n < 3 for n in numbers), 5 in numbers, next(numbers), list(zip("ab", numbers)), log


def test_inlined_consumers_stop_early():
    values = any(mark(n) > 1 for n in range(9)), all(mark(n) for n in (1, 0, 2)), next((mark(n) for n in "xy"), None)
    return values, any(n for n in []), all(n for n in []), next((n for n in []), "default"), log


def test_inlined_search_leaves_all_loops():
    return any(mark((a, b)) == (1, 0) for a in range(3) for b in range(2)), log


def test_eager_consumers():
    return [
        sum(count_to(4)),
        sum(count_to(3), 0.5),
        sum(([n] for n in range(2)), start=[]),
        min(count_to(3)),
        max(count_to(3)),
        list(count_to(2)),
        tuple(count_to(2)),
        sorted(set(count_to(2))),
        sorted(count_to(3), reverse=True),
        dict((n, n) for n in count_to(2)),
        dict(zip("ab", count_to(5))),
        bytes(count_to(3)),
        "".join(map(str, count_to(3))),
        [*count_to(2), *count_to(1)],
        dict.fromkeys(count_to(2)),
    ]


def test_sum_refuses_a_str_start():
    return sum((text for text in ["a"]), "")


def test_sum_does_not_mutate_its_start():
    start = [0]
    return sum(([n] for n in range(2)), start), start


def test_extremes_keep_the_first_of_equal_items():
    items = [1, 1.0, True]
    words = ["bb", "aa", "c", "d"]
    return min(n for n in items), max(n for n in items), max(words, key=len), min(*words, key=lambda w: len(mark(w)))


def test_extremes_of_nothing():
    calls = [
        lambda: min(n for n in []),
        lambda: max(count_to(0)),
        lambda: max([], key=abs),
        lambda: max((n for n in []), default=None),
        lambda: min([], key=abs, default="default"),
        lambda: min(1, 2, key=abs, default=0),
        lambda: max(n for n in [1, "a"]),
    ]
    for call in calls:
        try:
            mark(call())
        except (TypeError, ValueError) as error:
            mark(error)
    return log


def test_extreme_with_an_unknown_keyword():
    return min([1], key=abs, other=0)


def test_sort_with_a_key_that_hops():
    words = ["bb", "a", "cc", "b"]
    ordered = sorted(words, key=lambda word: len(mark(word)), reverse=True)
    words.sort(key=lambda word: (mark(len(words)), word[::-1]))
    return ordered, words, log


def test_failed_key_leaves_the_list_unchanged():
    items = [3, 0, 2]
    try:
        items.sort(key=lambda n: 1 / n)
    except ZeroDivisionError:
        return items


def test_list_modified_during_sort():
    items = [2, 1]
    items.sort(key=lambda n: items.append(n) or n)


def test_map_and_filter_are_lazy():
    doubled = map(lambda a, b: mark(a * b), [1, 2, 3], count_to(9))
    odd = filter(lambda n: mark(n) % 2, range(4))
    mark("created")
    return next(doubled), next(odd), list(doubled), list(odd), list(filter(None, [0, "a", [], 2])), log


def test_enumerate_and_zip_are_lazy():
    for index, (a, b) in enumerate(zip(count_to(9), count_to(2)), start=1):
        mark((index, a, b))
    numbers = count_to(5)
    return list(zip(numbers, numbers)), log


def test_strict_zip():
    for lengths in [(2, 2), (1, 2), (2, 1), (2, 2, 1), (1, 1, 2)]:
        try:
            mark(list(zip(*[count_to(length) for length in lengths], strict=True)))
        except ValueError as error:
            mark(str(error))
    return log


def test_updates_see_their_own_items():
    items, others, members, table = [], [], set(), {}
    items.extend(n for n in [1, 2, 1] if n not in items)
    others += (n for n in [1, 2, 1] if n not in others)
    members.update(len(members) for _ in range(3))
    table.update(((n, len(table)) for n in "abc"), z=9)
    return items, others, sorted(members), table


def test_set_predicates_stop_early():
    return {1}.isdisjoint(count_to(5)), {0, 1}.issuperset(count_to(5)), log


def test_generator_ends_after_an_exception():
    inverses = (1 / n for n in (1, 0, 2))
    try:
        list(inverses)
    except ZeroDivisionError:
        return list(inverses)


def test_stop_iteration_in_a_generator_is_an_error():
    calls = [
        lambda source: list(next(source) for _ in range(3)),
        lambda source: sum(next(source) for _ in range(3)),
        lambda source: [*(next(source) for _ in range(3))],
        lambda source: [next(source) for _ in range(3)],
        lambda source: sum(n for n in [next(source), next(source)]),
    ]
    for call in calls:
        try:
            call(iter([1]))
        except Exception as error:
            mark(type(error).__name__)
    return log


def test_running_generator_cannot_be_resumed():
    numbers = (next(numbers) for _ in range(2))
    return list(numbers)


def test_loop_resumes_a_partly_consumed_generator():
    numbers = count_to(5)
    for n in numbers:
        if n == 1:
            break
    return [n for n in numbers], iter(numbers) is numbers


def test_pipeline():
    stage = count_to(6)
    for _ in range(30):
        stage = (n + 1 for n in stage if n % 37)
    return list(stage)


def test_dict_comprehension_evaluates_the_key_first():
    return {mark(n): mark(-n) for n in (1, 2)}, log
