from contextlib import closing, contextmanager, nullcontext, suppress
from collections import deque, namedtuple
from dataclasses import dataclass
from enum import Enum


def accumulate():
    total = 0
    while True:
        try:
            amount = yield total
        except ValueError as error:
            amount = -len(error.args)
        if amount is None:
            return total
        total += amount


def count_with_cleanup(limit):
    try:
        yield from range(limit)
    finally:
        print("cleanup")


def walk(tree):
    for child in tree:
        if isinstance(child, list):
            yield from walk(child)
        else:
            yield child


def test_generators_are_lazy():
    def generate():
        for index in range(3):
            print("producing", index)
            yield index

    for item in generate():
        print("consuming", item)
    return list(walk([1, [2, [3, []], 4]])), 1 in generate(), dict(zip(generate(), "ab")), list((lambda: (yield 5))())


def test_send_throw_and_return():
    generator = accumulate()
    results = [next(generator), generator.send(5), generator.throw(ValueError(1, 2)), generator.throw(ValueError)]
    for _ in range(2):
        try:
            next(generator)
        except StopIteration as stop:
            results.append(stop.value)
    return results


def test_delegation():
    def delegate():
        print((yield from accumulate()), (yield from [7]))
        yield from count_with_cleanup(5)

    generator = delegate()
    results = [generator.send(None), generator.send(2), generator.throw(ValueError(1)), next(generator), generator.__next__()]
    generator.close()
    return results, list(generator)


def test_uncaught_throw():
    generator = accumulate()
    next(generator)
    generator.throw(KeyError("k"))


def test_send_before_the_start():
    accumulate().send(1)


def test_ignored_close():
    def resist():
        try:
            yield 1
        except GeneratorExit:
            yield 2

    generator = resist()
    next(generator)
    generator.close()


def test_loop_closes_its_generator():
    for item in count_with_cleanup(5):
        if item == 1:
            break
    print("after")


class Resource:
    def __init__(self, name, suppresses=False):
        self.name, self.suppresses = name, suppresses

    def __enter__(self):
        print("enter", self.name)
        return self.name, 1

    def __exit__(self, kind, error, traceback):
        print("exit", self.name, kind, repr(error), traceback is None)
        return self.suppresses


def test_with():
    for index in range(3):
        with Resource("a", True) as (name, _), Resource(name + "b"):
            if index == 0:
                continue
            if index == 1:
                raise KeyError(index)
            return name
        print("suppressed")


def test_with_passes_the_exception_on():
    with Resource("a"):
        raise KeyError(1)


def test_with_needs_a_context_manager():
    with 5:
        pass


@contextmanager
def transaction(log):
    log.append("begin")
    try:
        yield len(log)
        log.append("commit")
    except KeyError:
        log.append("rollback")
    finally:
        log.append("end")


def test_contextlib():
    log = []
    with transaction(log) as depth, nullcontext(5) as five, closing(count_with_cleanup(3)) as items:
        log.append((depth, five, next(items)))
    with transaction(log):
        raise KeyError
    with suppress(ArithmeticError), transaction(log):
        1 / 0
    return log, transaction.__name__


@dataclass
class Point:
    x: int
    y: int


class Mode(Enum):
    AIR = 1


Pair = namedtuple("Pair", "left right")


def classify(value):
    first = "unset"
    match value:
        case None | True:
            return "singleton"
        case 0 | -1.5 | "zero" as literal:
            return "literal", literal
        case Mode.AIR:
            return "air"
        case Pair(left, right=2):
            return "pair", left
        case [first, 0]:
            return "ends with zero", first
        case ["go", ("north" | "south") as direction, *others] if others:
            return direction, others
        case [*_, [inner]] | [inner, _, _]:
            return "inner", inner
        case []:
            return "empty"
        case {"kind": "box", "size": int(size) | float(size), **rest}:
            return size, rest
        case {}:
            return "mapping"
        case Point(0, y=height) | Point(height, 0):
            return "axis", height
        case Point(x=x, y=y) if x == y:
            return "diagonal"
        case str() | Point():
            return "other"
    return "no match", first


def test_match():
    values = [None, True, 1, False, -1.5, "zero", "ab", Mode.AIR, Pair(1, 2), Pair(1, 0), (5, 1), ["go", "north", 1], ["go", "south"],
              [1, [2]], range(3), deque([4, 0]), (), {"kind": "box", "size": 2.5, "x": 1}, {"kind": "box", "size": "2"}, Point(0, 3),
              Point(4, 0), Point(2, 2), Point(1, 2), {1}, b"ab"]
    return [classify(value) for value in values]


def test_too_many_positional_patterns():
    match Point(1, 2):
        case Point(_, _, _):
            pass
