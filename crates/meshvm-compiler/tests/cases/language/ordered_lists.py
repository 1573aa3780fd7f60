"""`heapq` and `bisect` on items that native code compares, on those that it cannot, and on mixtures."""

import bisect
import heapq

from meshvm import hop


class Rank:
    def __init__(self, value):
        self.value = value

    def __lt__(self, other):
        return self.value < other.value

    def __repr__(self):
        return f"Rank({self.value})"


def trace_heap(items):
    heap, trace = [], []
    for index, item in enumerate(items):
        heapq.heappush(heap, item)
        if index % 3 == 2:
            trace.append(heapq.heappop(heap))
            hop("a")
        trace.append(list(heap))
    return trace, [heapq.heappop(heap) for _ in range(len(heap))]


def test_heaps_are_arranged_as_in_cpython():
    numbers = [index * 37 % 11 for index in range(40)]
    mixed = [[number, float(number), number == 1][index % 3] for index, number in enumerate(numbers)]
    ties = [(number // 2, Rank(index)) for index, number in enumerate(numbers)]
    return [trace_heap(items) for items in (numbers, mixed, map(str, numbers), map(Rank, numbers), ties)]


def test_failed_push_keeps_the_item():
    heap = [1, 2, 3]
    try:
        heapq.heappush(heap, "a")
    except TypeError:
        return heap


def test_bisect():
    searches = bisect.bisect_left, bisect.bisect_right
    sequences = [], [1, 2, 2, 2.0, 5], (1, 2, 2, 5), range(4)
    positions = [search(items, target) for search in searches for items in sequences for target in (0, 2, 2.5, 9)]
    bounded = [search([1, 2, 2, 5], 2, low, high) for search in searches for low in (0, 2, 9) for high in (0, 2, 4)]
    return positions, bounded, [search([Rank(1), Rank(2)], Rank(2)) for search in searches]


def test_heapify_and_heapreplace():
    numbers = [index * 37 % 11 for index in range(40)]
    heaps = [numbers[:length] for length in range(1, 41)]
    heaps.append([(number // 2, Rank(index)) for index, number in enumerate(numbers)])
    for heap in heaps:
        heapq.heapify(heap)
        heap.append(heapq.heapreplace(heap, heap[-1]))
    return heaps
