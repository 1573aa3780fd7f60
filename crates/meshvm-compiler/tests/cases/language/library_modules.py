import bisect
import collections
import functools
import heapq
import itertools as it
import operator
from collections import Counter, OrderedDict, defaultdict, deque


def generate_numbers(count):
    return [index * 7919 % 23 for index in range(count)]


def test_defaultdict():
    groups, nested = defaultdict(list), collections.defaultdict(lambda: defaultdict(int))
    for word in "ab", "ac", "b":
        groups[word[0]].append(word)
        nested[word[0]][len(word)] += 1
    return groups, groups.get("z"), "z" in groups, dict(nested), groups.copy() == groups, groups | {"c": 1}, {"c": 1} | groups, bool(defaultdict())


def test_counter():
    counts, other = Counter("abracadabra"), Counter(a=1, b=5, z=-1)
    results = [repr(counts), counts.most_common(2), counts["q"], counts.total(), counts + other, counts - other, counts & other, counts | other, -other, +other]
    counts.update(["q"], b=2)
    counts.subtract("aaz")
    del counts["missing"]
    results += [list(counts.items()), sorted(other.elements()), Counter(a=1) == Counter(a=1, b=0), Counter(a=1) < other, Counter(a=1) == {"a": 1}, Counter()]
    counts += other
    counts &= Counter(a=2, b=99)
    return results, counts, Counter(number % 3 for number in range(7)), max(counts, key=counts.get)


def test_ordered_dict():
    cache = OrderedDict.fromkeys("abc", 0)
    cache.move_to_end("a")
    cache.move_to_end("c", last=False)
    return repr(cache), cache.popitem(last=False), cache == OrderedDict(a=0, b=0), cache == {"a": 0, "b": 0}, list(reversed(cache)), OrderedDict()


def test_deque():
    queue, states = deque("abc", maxlen=5), []
    for change in (lambda: queue.extendleft("xy"), lambda: queue.append(1), lambda: queue.rotate(2), lambda: queue.rotate(-8), queue.pop, queue.popleft,
                   queue.reverse, lambda: queue.insert(1, "i"), lambda: queue.remove("i"), lambda: (queue[0], queue[-1], queue.index(queue[1]), len(queue))):
        states.append((change(), repr(queue)))
    return states, queue + deque("pqr"), deque([1]) * 2, deque([1]) < deque([2]), list(reversed(queue)), "a" in queue, bool(deque())


def test_deque_changed_during_iteration():
    queue = deque([1])
    for item in queue:
        queue.append(item)


def test_itertools():
    first, second = it.tee(iter("abc"))
    source = iter(range(10))
    iterators = [it.islice(it.count(1, 0.5), 3), it.islice(it.cycle("ab"), 1, 6, 2), it.repeat(1, 2), it.accumulate([1, 2, 3]), it.chain("a", [1]),
                 it.accumulate([2, 3], operator.mul, initial=5), it.chain.from_iterable(["ab", "c"]), it.compress("abc", [1, 0, 1]), it.pairwise("abc"),
                 it.dropwhile(bool, [1, 0, 1]), it.takewhile(bool, [1, 0, 1]), it.filterfalse(None, [0, 1]), it.starmap(pow, [(2, 3)]), first, second,
                 it.zip_longest("ab", [1], fillvalue=0), it.islice(source, 2), it.islice(source, 3, 1), source, it.product("ab", repeat=2), it.product(),
                 it.product("a", ""), it.zip_longest(), ((key, list(group)) for key, group in it.groupby("aAbba", str.lower)),
                 [list(group) for _, group in list(it.groupby("aab"))]]
    for length in 0, 2, 4:
        iterators += [it.permutations("abc", length), it.combinations("abc", length), it.combinations_with_replacement("ab", length)]
    return [list(iterator) for iterator in iterators]


def test_heapq_and_bisect():
    heap, ordered, states = generate_numbers(12), [], []
    heapq.heapify(heap)
    for number in generate_numbers(6):
        heapq.heappush(heap, number)
        bisect.insort(ordered, number, key=operator.neg)
        states.append((heapq.heappushpop(heap, 9), heapq.heapreplace(heap, number), heapq.heappop(heap), heap[:]))
    return (states, ordered, heapq.nlargest(3, heap, key=lambda number: number % 5), heapq.nsmallest(2, heap), list(heapq.merge([1, 3], [1.0, 2], [])),
            list(heapq.merge("ca", "Cb", key=str.lower, reverse=True)), bisect.bisect_left([1, 2, 2], 2), bisect.bisect([1, 2, 2, 3], 2, 0, 2))


@functools.lru_cache(maxsize=4)
def fibonacci(index):
    """Slow without a cache."""
    return index if index < 2 else fibonacci(index - 1) + fibonacci(index - 2)


@functools.total_ordering
class Version:
    add = operator.add

    def __init__(self, number):
        self.number = number

    def __eq__(self, other):
        return self.number == other.number

    def __gt__(self, other):
        return self.number > other.number

    @functools.cached_property
    def text(self):
        print("computed")
        return f"v{self.number}"


def test_functools():
    one, two, parse = Version(1), Version(2), functools.partial(int, base=2)
    return (fibonacci(15), fibonacci.cache_info(), fibonacci.__name__, fibonacci.__doc__, functools.reduce(operator.sub, [9, 2, 3]), parse("11"),
            parse.keywords, [(a < b, a <= b, a >= b) for a, b in ((one, two), (one, one), (two, one))], one.text, one.text, one.add(1, 2),
            sorted("bca", key=functools.cmp_to_key(lambda a, b: ord(b) - ord(a))), functools.cache(len)("ab"))


def test_operator():
    rows = [{"a": 2, "b": 1}, {"a": 1, "b": 2}]
    return (sorted(rows, key=operator.itemgetter("a")), operator.itemgetter(1, slice(2))("abc"), operator.attrgetter("number", "text")(Version(3)),
            operator.methodcaller("split", ",", maxsplit=1)("a,b,c"), operator.abs(-1), operator.contains([1], 1), operator.iadd([1], [2]))


def test_containers_that_contain_themselves():
    queue, ordered, groups = deque(), OrderedDict(), defaultdict(list)
    queue.append(queue)
    ordered[1], groups[1] = ordered, groups
    return queue, ordered, groups
