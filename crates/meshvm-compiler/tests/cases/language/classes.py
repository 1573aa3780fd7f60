from abc import ABC, abstractmethod
from typing import Generic, NewType, Protocol, TypeVar

T = TypeVar("T")
size = "global"


def capture(function):
    try:
        return function()
    except Exception as error:
        return type(error).__name__, str(error)


class Parcel:
    """A box."""

    count = 0
    size = size + "!"
    doubled = [size for _ in range(2)]

    def __init__(self, weight, *, label="none"):
        self.weight: int = weight
        self.__secret = label
        Parcel.count += 1

    def describe(self):
        """Text."""
        return f"{type(self).__name__} {self.weight} {self.__secret}"

    @property
    def grams(self):
        return self.weight * 1000

    @grams.setter
    def grams(self, value):
        self.weight = value // 1000

    @grams.deleter
    def grams(self):
        del self.weight

    @property
    def describer(self):
        print("looked up")
        return lambda *parts: parts

    @classmethod
    def parse(cls, text):
        return cls(int(text))

    @staticmethod
    def add(left, right):
        return left + right


class Crate(Parcel):
    def __init__(self, weight):
        super().__init__(weight + 1, label="crate")

    def describe(self):
        return "big " + super().describe()

    @classmethod
    def parse(cls, text):
        return super().parse(text + "0")

    @property
    def grams(self):
        return super().grams + 1


def test_attributes_and_inheritance():
    parcel, crate = Parcel(2), Crate.parse("3")
    parcel.grams += 3000
    crate.count += 10
    method = crate.describe
    return (vars(parcel), method(), Parcel.describe(crate), crate.grams, Parcel.count, crate.count, crate.add(1, 2),
            Parcel.size, Parcel.doubled, Parcel.__doc__, Crate.__doc__, Parcel.describe.__doc__, crate._Parcel__secret,
            method == crate.describe, method.__name__, method.__self__ is crate, crate.__class__.__name__,
            [base.__name__ for base in Crate.__mro__], Crate.__bases__ == (Parcel,), parcel.describer(print("argument")),
            parcel.describer(1), isinstance(crate, (int, Parcel)), issubclass(Parcel, Crate), isinstance(Crate, type))


def test_attribute_errors():
    parcel = Parcel(1)
    del parcel.grams
    return [capture(function) for function in (
        lambda: parcel.weight, lambda: Parcel.weight, lambda: setattr(Crate(1), "grams", 1), lambda: Parcel(),
        lambda: Parcel(1, 2), lambda: delattr(parcel, "weight"), lambda: parcel(), lambda: parcel[0], lambda: len(parcel),
        lambda: parcel + 1, lambda: parcel < parcel, lambda: list(parcel), lambda: -parcel, lambda: 1 in parcel,
        lambda: setattr([], "x", 1), lambda: f"{parcel:5}", lambda: int(parcel), lambda: next(parcel),
        lambda: (hasattr(parcel, "grams"), getattr(parcel, "weight", 7), hasattr([], "__iter__"), hasattr(1, "__len__")),
    )]


def test_constructors():
    class Empty:
        pass

    class Returns:
        def __init__(self):
            return 1

    class Single:
        instance = None

        def __new__(cls, *arguments):
            if cls.instance is None:
                cls.instance = super().__new__(cls)
            return cls.instance

        def __init__(self, value):
            self.value = value

    return capture(lambda: Empty(1)), capture(Returns), Single(1) is Single(2), Single.instance.value, Empty.__qualname__


def test_classes_are_values():
    def create(step):
        class Counter:
            total = step

            def advance(self):
                type(self).total += step
                return self

        return Counter

    first, second = create(1), create(10)
    first.extra = lambda self: self.total
    first().advance().advance()
    del second.total
    return first().extra(), hasattr(second, "total"), first is second, len({first, second, first}), callable(first)


def test_multiple_inheritance():
    class Base:
        def visit(self):
            return ["base"]

    class Left(Base):
        def visit(self):
            return ["left", *super().visit()]

    class Right(Base):
        def visit(self):
            return ["right", *super(Right, self).visit()]

    class Both(Left, Right):
        pass

    try:
        class Inconsistent(Base, Left):
            pass
    except TypeError:
        return Both().visit()


def test_dynamic_attributes():
    class Proxy:
        def __init__(self):
            object.__setattr__(self, "log", [])

        def __getattr__(self, name):
            if name == "absent":
                raise AttributeError(name)
            return lambda *arguments, **keywords: (name, arguments, keywords)

        def __setattr__(self, name, value):
            self.log.append(name)
            super().__setattr__(name, value * 2)

        def __delattr__(self, name):
            self.log.append("-" + name)

        @property
        def failing(self):
            raise AttributeError

    proxy = Proxy()
    proxy.x = 2
    del proxy.x
    return proxy.x, proxy.log, proxy.anything(1, key=2), proxy.append(3), hasattr(proxy, "absent"), proxy.failing()


def test_descriptors_slots_and_subclass_hooks():
    class Positive:
        def __set_name__(self, owner, name):
            self.name = name

        def __get__(self, instance, owner):
            return self.name if instance is None else instance.__dict__[self.name] + 0.5

        def __set__(self, instance, value):
            instance.__dict__[self.name] = abs(value)

    class Plugin:
        registry = {}
        weight = Positive()

        def __init_subclass__(cls, code, **options):
            super().__init_subclass__(**options)
            cls.registry[code] = cls.__name__

    class Air(Plugin, code="A"):
        pass

    class Point:
        __slots__ = ("x",)

    air, point = Air(), Point()
    air.weight, point.x = -3, 1
    return air.weight, Air.weight, Plugin.registry, point.x, capture(lambda: setattr(point, "y", 1)), hasattr(point, "__dict__")


def test_abstract_and_generic_classes():
    class Shape(ABC):
        @abstractmethod
        def area(self): ...

        @property
        @abstractmethod
        def name(self): ...

    class Half(Shape):
        name = "half"

    class Square(Half, Generic[T]):
        def area(self):
            return 4

    class Sized(Protocol):
        def area(self) -> int: ...

    return capture(Shape), capture(Half), Square[int]().area(), capture(lambda: isinstance(1, Sized))[0], NewType("Id", int)(3)


class Failure(Exception):
    code = 0

    def __init__(self, parcel, reason="lost"):
        super().__init__(f"{parcel}: {reason}")
        self.parcel = parcel


class Late(Failure):
    code = 7

    def __init__(self):
        self.parcel = None

    def __str__(self):
        return "late " + super().__str__()


def test_exceptions():
    seen = []
    for error in Failure("p1"), Late, KeyError("k"):
        try:
            raise error from ValueError("cause")
        except Late as caught:
            seen.append((str(caught), caught.code, caught.args, repr(caught)))
        except (Failure, LookupError) as caught:
            caught.note = 1
            seen.append((caught, f"{caught}", caught.note, caught.__cause__, isinstance(caught, Failure)))
    return seen


def test_uncaught_exception():
    raise Late


def test_error_in_a_class_body():
    class Broken:
        ratio = 1 / 0


def test_builtin_bases():
    class Tally(dict):
        def __missing__(self, key):
            return key * 2

        def __setitem__(self, key, value):
            super().__setitem__(key.lower(), value)

    class Stack(list):
        def __init__(self, *items):
            super().__init__(items)

        def peek(self):
            return self[-1]

    class Code(str):
        def __new__(cls, text):
            return super().__new__(cls, text.upper())

    class Cents(int):
        pass

    class Tags(set):
        pass

    tally, stack, code = Tally(a=1), Stack(3, 1), Code("ab")
    tally["B"] = tally["x"]
    stack += [2]
    stack.sort()
    list.append(stack, code)
    return (tally, dict(tally), {**tally}, "b" in tally, len(tally), sorted(tally.items()), stack, stack.peek(), stack[1:],
            type(stack).__name__, type(stack[-1]).__name__, code + "c", "-".join([code, code]), "ABC".startswith((code,)),
            code.lower(), {"AB": 1}[code], {code: 1}["AB"], code in "ABC", f"{code:>4}", Cents(5) * 2.5, -Cents("7"),
            [0, 1][Cents(1)], "%d %s" % (Cents(3), code), round(Cents(15), -1), Tags([1]), Tags([1]) | {2}, "{q}".format_map(tally),
            sum([Cents(1), Cents(2)]), range(Cents(2)), bool(Cents()), Stack(1) == [1], [1] < Stack(2), "a,b".split(Code(",")))


def test_function_attributes():
    def count_calls():
        count_calls.total += 1

    count_calls.total = 0
    count_calls()
    return count_calls.total
