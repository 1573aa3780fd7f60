"""The library and the syntax respect what a class defines."""

import copy
import json
import math
import operator
import re
import statistics
from collections import Counter, OrderedDict, defaultdict, deque
from dataclasses import InitVar as Parameter
from dataclasses import asdict, dataclass
from datetime import date, datetime, time, timedelta
from enum import Enum, IntEnum, StrEnum
from functools import partial
from typing import ClassVar as Constant

Rate = Constant[int]


def test_extreme_dates_are_singletons():
    identities = [(kind.min is kind.min, kind.max is kind.max) for kind in (date, datetime, time, timedelta)]
    return identities, date.min is date.max, time() is time.min, {time(): 1}[time.min], datetime.max.fold


def test_enum_of_library_functions():
    class Operation(Enum):
        GREATER = operator.gt
        MINIMUM = min
        MEAN = statistics.mean

    return [member.name for member in Operation]


def test_instance_key_that_equals_an_int():
    class ParcelId:
        def __init__(self, number):
            self.number = number

        def __eq__(self, other):
            return self.number == other

        def __hash__(self):
            return hash(self.number)

    numbers = (-1, -1.0, -2, 2**61 - 1, 2**61 + 5, 2**63 - 1, -(2**63), 2**70)
    return [(ParcelId(number) in {number}, number in {ParcelId(number), *range(20)}) for number in numbers]


def test_json_calls_overridden_methods():
    class Redacted(dict):
        def items(self):
            return [(key, "***") for key in self]

    class Positive(list):
        def __iter__(self):
            return (item for item in self[:] if item > 0)

    return json.dumps([Redacted(card="4111"), Positive([1, -1])], sort_keys=True)


def test_copy_calls_overridden_methods():
    results = []
    for base in dict, OrderedDict, defaultdict, Counter:

        class Doubled(base):
            def __setitem__(self, key, value):
                super().__setitem__(key, 2 * value)

        original = Doubled()
        original["a"] = 1
        results.append((copy.copy(original)["a"], copy.deepcopy([original])[0]["a"]))

    class Negated(list):
        def append(self, item):
            super().append(-item)

    return results, copy.copy(Negated([1])), copy.deepcopy(Negated([1]))


def test_library_containers_have_no_attribute_dict():
    return [hasattr(value, "__dict__") for value in (deque(), defaultdict(int), OrderedDict(), Counter())]


def test_aliases_of_dataclass_annotations():
    @dataclass
    class Parcel:
        weight: int = 1
        fee: Constant[int] = 2
        rate: Rate = 3
        unit: Parameter[str] = "kg"

    return asdict(Parcel())


def test_chained_comparison_returns_the_result_of_a_method():
    class Column:
        def __lt__(self, other):
            return "condition"

        def __gt__(self, other):
            return []

    return Column() < Column() < 9, Column() > Column() < 9, 1 < 2 < 3, 2 < 1 < 3


def test_unpacking_an_instance_stops_at_the_first_excess_item():
    class Repeater:
        count = 0

        def __iter__(self):
            while self.count < 9:
                self.count += 1
                yield 0

    repeater = Repeater()
    try:
        _, _ = repeater
    except ValueError:
        return repeater.count


def test_regular_expressions_accept_instances():
    class Index(IntEnum):
        FIRST = 1

    class Name(StrEnum):
        CODE = "code"

    found = re.match("(?P<code>a)", "a")
    return re.sub("a", partial(lambda text, found: text, "b"), "aa"), found.group(Index.FIRST), found[Name.CODE]


def test_raise_from_none_clears_the_cause():
    error = ValueError()
    error.__cause__ = KeyError()
    try:
        raise error from None
    except ValueError:
        return error.__cause__


def test_conversions_of_number_subclasses():
    class Rounded(float):
        def __floor__(self):
            return 42

        __ceil__ = __trunc__ = __floor__

    class IndexedFloat(float):
        def __index__(self):
            return 42

    class Indexed(int):
        def __index__(self):
            return 42

    functions = (math.floor, math.ceil, math.trunc, int, float, math.sqrt)
    numbers = (Rounded(1.5), IndexedFloat(1.5), Indexed(7))
    return [function(number) for function in functions for number in numbers], range(Indexed(7))


def test_instance_of_a_set_subclass_finds_an_equal_frozenset():
    class Group(set):
        pass

    groups = {frozenset("a"), frozenset("b")}
    groups.remove(Group("b"))
    return Group("a") in groups, groups


def test_group_accepts_an_index():
    class Index:
        def __index__(self):
            return 1

    return re.match("a(b)", "ab").group(Index())


def test_invalid_arguments_of_special_operations():
    errors = []
    operations = [
        lambda: setattr(Exception(), "__cause__", 1),
        lambda: (3).__format__(None),
        lambda: Enum("Empty", [""]),
    ]
    for operation in operations:
        try:
            operation()
        except (TypeError, ValueError) as error:
            errors.append(type(error))
    return errors


def test_slice_is_its_own_shallow_copy():
    bounds = slice(1, 2)
    return copy.copy(bounds) is bounds


def test_special_methods_of_another_builtin_type():
    class Code(int):
        __eq__ = str.__eq__
        __hash__ = int.__hash__

    class Sized:
        __len__ = list.__len__

    class Names(Sized, list):
        pass

    class Label(Sized, str):
        pass

    class Node(dict):
        __eq__ = object.__eq__
        __ne__ = object.__ne__
        __hash__ = object.__hash__

    def run(function):
        try:
            return function()
        except TypeError:
            return "TypeError"

    node = Node()
    calls = [
        lambda: Code(1) == 1,
        lambda: len(Names([1])),
        lambda: len(Label("a")),
        lambda: str.__len__([1]),
        lambda: dict.__getitem__([1], 0),
        lambda: int.__add__(True, 1),
        lambda: float.__add__(1, 2),
        lambda: object.__lt__(Code(1), Code(2)) is NotImplemented,
        lambda: object.__eq__(node, Node()) is NotImplemented,
        lambda: object.__repr__(node).startswith("<"),
        lambda: (node == node, node != node, len({node, node, Node()})),
    ]
    return [run(call) for call in calls], Code.__hash__ is int.__hash__


def test_repr_of_a_container_that_its_item_shows_again():
    class Parcel:
        def __init__(self, owner):
            self.owner = owner

        def __repr__(self):
            return f"Parcel({self.owner!r})"

    parcels, table = [1], {}
    parcels += [Parcel(parcels), [Parcel([parcels, table]), 2]]
    pair = ([], 3)
    pair[0].append(Parcel(pair))
    table["a"] = Parcel(table)
    return repr(parcels), str([parcels, parcels]), f"{pair}", repr(table), repr(parcels[1]), ascii(table.values())


def test_memo_is_empty_until_something_is_copied():
    class Handle:
        def __deepcopy__(self, memo):
            return [bool(memo), copy.deepcopy(shared, memo), bool(memo)]

    memo, shared = {}, [1]
    copy.deepcopy(1, memo)
    first, second = copy.deepcopy([Handle(), shared])
    return len(memo), copy.deepcopy(Handle(), memo), bool(memo), first[1] is second


def test_enum_with_the_methods_of_its_builtin_base():
    class Color(str, Enum):
        RED = "red"
        __str__ = str.__str__

    class Level(int, Enum):
        LOW = 1
        __repr__ = int.__repr__
        __format__ = int.__format__

    return str(Color.RED), f"{Color.RED}", repr(Color.RED), repr(Level.LOW), str(Level.LOW), f"{Level.LOW:03}"


def test_special_methods_as_values():
    class Name(str):
        def __len__(self):
            return super().__len__() + 1

    class Size(int, Enum):
        SMALL = 1

    def run(method, *arguments):
        try:
            return method(*arguments)
        except TypeError:
            return "TypeError"

    methods = str.__len__, bytes.__len__, range.__len__, list.__len__, str.__repr__, int.__repr__, dict.__repr__
    values = "ab", Name("a"), b"a", range(3), [1], True, Size.SMALL, {}
    results = [[run(method, value) for value in values] for method in methods]
    comparisons = [run(int.__lt__, *pair) for pair in ((1, 2), (1.0, 2), ("a", "b"))]
    identities = Name.__repr__ is str.__repr__, list.__len__ is str.__len__, type({}).__repr__ is int.__repr__
    inherited = len(Name("a")), repr(Size.SMALL), True.__repr__(), True.__str__()
    return results, comparisons, identities, inherited, run(lambda: str.__len__(*[[1]]))
