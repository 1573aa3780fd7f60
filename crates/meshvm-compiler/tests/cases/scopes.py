import math as maths
from math import floor, sqrt as root

import meshvm
from meshvm import add, hop

LIMIT = 10 * 2 + 1
NAMES = ("a", ("b", LIMIT), -1.5)
TABLE = {"limit": LIMIT}
counter = 0
max = max(3, 4)
squares = [n * n for n in range(4) if (last_square := n * n) < LIMIT]

if LIMIT > 5:
    chosen = "then"
else:
    never_assigned = "else"

for module_index in range(3):
    counter += module_index


def read_early():
    return LATE


try:
    early = read_early()
except NameError:
    early = "not yet"
LATE = 5


def add(a, b):
    return a + b


def redefined():
    return 1


first_version = redefined()


def redefined():
    return 2


def test_module_level_values():
    return LIMIT, NAMES, TABLE, counter, max, squares, last_square, chosen, module_index, add(1, 2)


def test_constant_read_before_its_definition():
    return early, read_early(), first_version, redefined()


def test_unassigned_global():
    return never_assigned


def test_import_forms():
    import math
    from math import ceil

    meshvm.hop("a")
    return maths.pi, floor(2.5), root(16), math.gcd(4, 6), (lambda: ceil(0.5))(), meshvm.get("x")


def test_global_statement():
    def create():
        global created, counter
        created = counter = counter + 1
        hop("a")

    def remove():
        global created
        del created

    create()
    before = created, counter
    remove()
    try:
        return created
    except NameError:
        return before


def test_global_hides_an_enclosing_local():
    counter = "local"

    def outer():
        global counter
        return (lambda: counter)()

    return outer(), counter


def test_assignment_makes_a_name_local():
    counter += 1


def test_unbound_on_one_path():
    def run(flag):
        if flag:
            value = 1
        hop("a")
        return value

    results = [run(True)]
    try:
        run(False)
    except UnboundLocalError as error:
        results.append(str(error))
    return results


def test_unbound_after_an_empty_loop():
    for item in []:
        pass
    return item


def test_unbound_after_short_circuit():
    if LIMIT < 0 and (found := 1):
        pass
    return found


def test_unbound_in_second_iteration():
    value = 1
    for _ in range(2):
        value + 1
        del value


def test_unbound_free_variable():
    def read():
        return value

    read()
    value = 1


def test_closures_share_a_variable():
    def create_counter(count):
        def increment(step=1):
            nonlocal count
            hop("a")
            count += step
            return count

        return increment, lambda: count

    increment, read = create_counter(10)
    other, _ = create_counter(0)
    return increment(), increment(5), other(), read()


def test_late_binding():
    value = 1
    late = lambda: value
    value = 2
    in_loop = []
    for i in range(3):
        in_loop.append(lambda: i)
    return late(), [f() for f in in_loop], [f() for f in [lambda i=i: i for i in range(3)]]


def test_nonlocal_after_capture_by_another_closure():
    value = 1

    def read():
        return value

    def write():
        def inner():
            nonlocal value
            value = 2

        inner()

    write()
    return read(), value


def test_nonlocal_before_the_only_assignment():
    def write():
        nonlocal value
        value += 1

    value = 1
    write()
    return value


def test_recursive_closures():
    def is_even(n):
        return n == 0 or is_odd(n - 1)

    def is_odd(n):
        hop("a")
        return n != 0 and is_even(n - 1)

    return is_even(10), is_odd(4)


def test_comprehension_variable_is_private():
    x = "outer"
    values = [x for x in x], {x: x for x in range(2)}, sum(x for x in (1, 2)), [[x for x in range(x)] for x in range(3)]
    return values, x


def test_each_comprehension_run_has_its_own_cell():
    rounds = []
    for limit in (2, 4):
        rounds.append([lambda: n for n in range(limit)])
    return [[f() for f in functions] for functions in rounds]


def test_comprehension_variable_starts_unbound_in_each_run():
    for flag in (True, False):
        values = [y for x in [1] if flag or y for y in [5]]
    return values


def test_walrus_in_comprehension_binds_in_the_function():
    total = 0
    sums = [total := total + n for n in range(4)]
    lazy = (total := total * n for n in (2, 3))
    before = total
    found = any((witness := n) > 1 for n in range(5))
    return sums, before, list(lazy), total, found, witness


def test_shadowed_builtins_are_not_inlined():
    def sum(items):
        return "shadowed"

    def run(any):
        return any(n for n in (1, 2))

    return sum(1 // 0 for _ in [1]), run(list)
