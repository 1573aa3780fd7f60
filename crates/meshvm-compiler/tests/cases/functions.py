from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING, Any, Optional, TypeVar, cast

from meshvm import hop

if TYPE_CHECKING:
    from typing import Literal

Record = dict[str, Any]
MaybeInt = int | None
T = TypeVar("T")
log: list[Any] = []


def mark(value: T) -> T:
    hop("a")
    log.append(repr(value))
    return value


def describe(a, b=2, /, c=3, *rest, d, e=5, **options):
    hop("b")
    return a, b, c, rest, d, e, options


def collect(item, items=[]):
    items.append(item)
    return items


def memoize(function: Callable[[int], int]) -> Callable[[int], int]:
    cache: dict[int, int] = {}

    def wrapper(*arguments, **options):
        if arguments not in cache:
            cache[arguments] = function(*arguments, **options)
        return cache[arguments]

    return wrapper


@memoize
def compute_fibonacci(n: int) -> Optional[int]:
    hop("a")
    return n if n < 2 else compute_fibonacci(n - 1) + compute_fibonacci(n - 2)


def test_argument_binding():
    return [
        describe(1, d=4),
        describe(1, 2, 3, 4, 5, d=6, z=7, e=8),
        describe(1, a=2, b=3, c=4, d=5),
        describe(*[1, 2], *(3, 4), 5, **{"d": 6}, y=7, **{"x": 8}),
        describe(*(n for n in "ab"), d=0),
    ]


def test_binding_errors():
    def pair(a, b):
        return a, b

    calls = [
        lambda: pair(1),
        lambda: pair(1, 2, 3),
        lambda: pair(1, 2, c=3),
        lambda: pair(1, a=2),
        lambda: pair(a=1, **{"a": 2}),
        lambda: pair(**{"a": 2}, **{"a": 2}),
        lambda: pair(*5),
        lambda: pair(**[1]),
        lambda: pair(**[("a", 1), ("b", 2)]),
        lambda: pair(**{1: 2}),
        lambda: describe(1),
        lambda: describe(d=1),
        lambda: (5)(),
    ]
    for call in calls:
        try:
            mark(call())
        except TypeError:
            mark("TypeError")
    return log


def test_argument_order():
    describe(mark(1), d=mark(3), *mark([4]), **mark({"e": 5}))
    describe(*(mark(n) for n in (1, 2)), d=mark(3))
    return log


def test_variadic_arguments_are_copies():
    def change(*items, **options):
        options["new"] = 1
        return items

    items, options = [1], {"a": 1}
    return change(*items, **options), options


def test_parameter_assignment_does_not_affect_the_caller():
    def change(a, b):
        a, b = b + 1, a + 1
        return a + b

    x, y = 1, 2
    return change(x, y), x, y


def test_defaults_are_evaluated_once():
    def read(a=mark(1), b=2, *, c=mark(3)):
        return a, b, c

    collect(1)
    return collect(2), read(), read(0, c=0), log


def test_decorator_order():
    def tag(name):
        mark(name)
        return lambda function: lambda: name + function()

    @tag("outer ")
    @tag("inner ")
    def read(default=mark("default")):
        return "body"

    return read(), log, compute_fibonacci(40)


def test_functions_are_values():
    table = {"mark": mark, "len": len, "upper": str.upper, "join": ", ".join}
    create = lambda: lambda: 1
    results = [function("ab") for function in table.values()]
    return results, mark is mark, mark == table["mark"], create() is create(), mark.__name__, create.__name__, {mark: 1}[mark]


def test_bound_method_survives_a_hop():
    items = []
    append = items.append
    hop("a")
    append(1)
    items.append(*[2])
    list.append(items, 3)
    return items


def test_hop_at_depth():
    def descend(depth):
        if depth == 0:
            return mark(0)
        return depth + descend(depth - 1)

    return descend(500)


def test_cast_and_implicit_none():
    def do_nothing() -> None: ...

    return cast(Record, {"a": 1}), cast("int", 5), do_nothing()


if __name__ == "__main__":
    import sys

    with open(sys.argv[1]) as file:
        print(file)


def test_object_as_a_sentinel():
    missing = object()
    hop("a")
    return {}.get("k", missing) is missing, missing == object(), {missing: 1}[missing], isinstance(1, object)
