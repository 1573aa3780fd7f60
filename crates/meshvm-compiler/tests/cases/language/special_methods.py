import json
import math


class Money:
    def __init__(self, cents):
        self.cents = cents

    def __repr__(self):
        return f"Money({self.cents})"

    def __str__(self):
        return f"€{self.cents / 100}"

    def __format__(self, specification):
        return format(self.cents / 100, specification or ".2f")

    def __eq__(self, other):
        return self.cents == other.cents if isinstance(other, Money) else NotImplemented

    def __hash__(self):
        return hash(("money", self.cents))

    def __lt__(self, other):
        return self.cents < other.cents

    def __bool__(self):
        return self.cents != 0

    def __add__(self, other):
        return Money(self.cents + other.cents) if isinstance(other, Money) else NotImplemented

    def __radd__(self, other):
        return self if other == 0 else NotImplemented

    def __mul__(self, factor):
        return Money(self.cents * int(factor))

    __rmul__ = __mul__

    def __isub__(self, other):
        self.cents -= other.cents
        return self

    def __neg__(self):
        return Money(-self.cents)

    def __abs__(self):
        return Money(abs(self.cents))

    def __int__(self):
        return self.cents

    def __float__(self):
        return self.cents / 100

    def __round__(self, digits=None):
        return "rounded", digits

    def __divmod__(self, other):
        return divmod(self.cents, other)


def build_amounts(count):
    return [Money(index * 37 % 11) for index in range(count)]


def test_arithmetic():
    total = alias = Money(5)
    total -= Money(1)
    total += Money(10)
    return (total, alias, sum(build_amounts(4)), sum(iter(build_amounts(3)), Money(1)), 2 * total * 3, abs(-total), float(total),
            round(total), round(total, 1), math.sqrt(Money(400)), math.floor(Money(250)), divmod(total, 4), math.prod([2, total]))


def test_unsupported_operand():
    return 1 + Money(1)


def test_text():
    amount = Money(150)
    print(amount, [amount], sep="|")
    return (str(amount), f"{amount} {amount!r} {amount!s:>8} {amount:.1f} {amount=}", "%s %r" % (amount, amount), ascii([str(amount)]),
            "{} {0!r:>12} {0.cents}".replace("{}", "{0}").format(amount), {amount: (amount,)}, str(ValueError(amount)),
            json.dumps({"a": amount}, default=str))


def test_comparisons():
    one, two = Money(1), Money(2)
    return (one == Money(1), one != two, one == 1, two > one, [one, two] == [Money(1), Money(2)], (one, one) < (Money(1), two),
            {"a": [one]} == {"a": [Money(1)]}, {"a": one} != {"a": two}, Money(2) in [one, two], two not in (one,),
            Money(2) in iter([one, two]), Money(1) in (item for item in [two]), not Money(0), one and two, Money(2) in {1: two}.values())


def test_sorting_and_searching():
    short, long = build_amounts(9), build_amounts(70)
    order = sorted(range(70), key=lambda index: long[index], reverse=True)
    short.sort()
    short.remove(Money(4))
    return (short, order, min(long), max(iter(long)), max(Money(1), Money(2)), long.index(Money(4), 2), long.count(Money(4)),
            sorted(zip(build_amounts(3), "abc")), any(iter([Money(0), Money(1)])), all(long), list(filter(None, short)))


def test_hashing():
    amounts = build_amounts(30)
    positions = {amount: index for index, amount in enumerate(amounts)}
    large = {Money(index): index for index in range(20)}
    del large[Money(3)]
    small, other = {Money(1), Money(2), 5}, frozenset([5, Money(2), Money(3)])
    toggled = set(small)
    toggled ^= other
    return (positions[Money(4)], len(set(amounts)), len({*iter(amounts)}), large.get(Money(19)), Money(3) in large,
            dict(zip(amounts[:2], "ab")), dict.fromkeys(amounts[:2]), {(Money(1), 2): 3}[Money(1), 2], len(small | other),
            small - other, len(small & other), sorted(toggled), small <= small | other, small.isdisjoint(other),
            len(small.union(amounts)), hash(Money(1)) == hash(Money(1)), large | {Money(0): -1} == large, large.pop(Money(1)))


def test_equality_without_hash():
    class Unhashable:
        def __eq__(self, other):
            return "anything"

    print(Unhashable() == 1, 1 != Unhashable())
    return {Unhashable()}


def test_error_in_a_comparison():
    return sorted([Money(1), Money(None)])


def test_subclass_operand_goes_first():
    class Bonus(Money):
        def __radd__(self, other):
            return "bonus"

        def __gt__(self, other):
            return "greater"

    return Money(1) + Bonus(1), Money(1) < Bonus(0)


class Route:
    def __init__(self, *stops):
        self.stops = list(stops)

    def __len__(self):
        return len(self.stops)

    def __getitem__(self, index):
        return self.stops[index]

    def __setitem__(self, index, value):
        print(index)
        self.stops[index] = value

    def __delitem__(self, index):
        del self.stops[index]

    def __call__(self, index, *, suffix=""):
        return self[index] + suffix


def test_sequence():
    route = Route("a", "b", "c", "d")
    route[0] += "!"
    route[1:2] = "xy"
    del route[-1], route[::3]
    first, *others = route
    return (first, others, route[::-1], len(route), bool(Route()), "y" in route, list(reversed(route)), "".join(route),
            route(0, suffix="?"), list(map(route, [1])), [*route], slice(1, None).indices(5), "abc"[slice(2)])


class Countdown:
    def __init__(self, start):
        self.start = start

    def __iter__(self):
        self.current = self.start
        return self

    def __next__(self):
        if self.current == 0:
            raise StopIteration
        self.current -= 1
        print("next", self.current)
        return self.current


def test_iterator():
    iterator = iter(Countdown(2))
    items = [next(iterator), next(iterator), next(iterator, "end")]
    items += Countdown(1)
    items.extend(Countdown(2))
    for index, item in enumerate(Countdown(3)):
        print(index, item)
    return items, list(zip("a", Countdown(9))), any(Countdown(5)), 3 in Countdown(5), sorted(Countdown(2)), max(*Countdown(2))


def test_iterable_and_mapping():
    class Pairs:
        def __iter__(self):
            yield "a", 1
            yield "b", 2

    class Settings:
        def keys(self):
            return ["sep"]

        def __getitem__(self, key):
            return key.upper()

        def __contains__(self, key):
            return key

    class Position:
        def __index__(self):
            return 1

    print(1, 2, **Settings())
    return (dict(Pairs()), tuple(Pairs()), dict(Settings(), x=1), {**Settings()}, "a" in Settings(), 0 not in Settings(),
            "abc"[Position()], "abc"[Position():], [0] * Position(), range(Position()), hex(Position()))


def test_none_disables_an_operation():
    class Opaque(Route):
        __iter__ = None

    route = Route()
    print(route.__len__ == Route().__len__, [].append == [].append, Money(1).__neg__ == Money(1).__neg__)
    return 1 in Opaque(1)
