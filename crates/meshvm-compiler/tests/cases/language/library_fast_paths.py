"""The arguments for which library functions and calls of instances take a shorter path, and those next to them."""

from collections import deque
from functools import partial
from itertools import combinations, islice, permutations, product

from meshvm import hop


class Recorder:
    def append(self, item, suffix="!"):
        hop("a")
        return item + suffix

    def __call__(self, first, second=2):
        hop("b")
        return first, second


def test_selections():
    pools = ["abcad"[:length] for length in range(6)]
    selections = [list(select(pool, r)) for select in (permutations, combinations) for pool in pools for r in range(7)]
    return selections, [list(product(first, second)) for first in pools for second in pools]


def test_islice_consumes_only_its_items():
    iterator = iter(range(6))
    return [list(islice(iterator, count)) for count in (0, 1, 2, True, 9, 1)]


def test_calls_of_instances():
    recorder, shadowed = Recorder(), Recorder()
    shadowed.append = shadowed.__call__ = len
    results = [recorder.append("a"), shadowed.append("a"), recorder(1), recorder(1, 3), shadowed("a")]
    return results, partial(recorder, 1)(), partial(recorder, 1)(second=4), partial(recorder, second=5)(1)


def test_bounded_deques():
    queues = [deque("ab", limit) for limit in (None, 0, 1, 3)]
    for queue in queues:
        queue.append("c")
        queue.extendleft("de")
        queue.extend("f")
        queue.appendleft("g")
    return queues
