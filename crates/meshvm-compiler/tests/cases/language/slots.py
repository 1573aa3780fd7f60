import copy
from abc import ABC, abstractmethod
from collections import defaultdict, deque
from dataclasses import asdict, dataclass, field
from functools import cached_property


class Entity:
    __slots__ = ("__secret", "is_dirty")

    def hide(self):
        self.__secret = 7
        return self.__secret


class Parcel(Entity):
    @cached_property
    def volume(self):
        return 3


def describe_error(function):
    try:
        return function()
    except (AttributeError, TypeError) as error:
        return type(error).__name__


def test_vars_omits_slots_and_stays_live():
    parcel = Parcel()
    attributes = vars(parcel)
    parcel.is_dirty, parcel.zone = True, 2
    attributes.update(weight=5)
    return parcel.hide(), parcel.volume, parcel.weight, parcel.is_dirty, attributes


def test_dict_does_not_reach_a_slot():
    parcel = Parcel()
    parcel.__dict__["is_dirty"] = 1
    unassigned = describe_error(lambda: parcel.is_dirty)
    parcel.is_dirty = 2
    entries = dict(vars(parcel))
    parcel.__dict__ = {}
    value = parcel.is_dirty
    del parcel.is_dirty
    return unassigned, entries, value, hasattr(parcel, "is_dirty"), describe_error(lambda: delattr(parcel, "is_dirty"))


def test_subclass_hides_a_slot():
    class Clean(Parcel):
        is_dirty = False

    class Both:
        __slots__ = ("__dict__", "grams")

    clean, both = Clean(), Both()
    default = clean.is_dirty
    clean.is_dirty = both.grams = both.zone = 1
    return default, vars(clean), vars(both), "is_dirty" in vars(Parcel)


def test_copies_have_their_own_slots():
    parcel = Parcel()
    parcel.is_dirty = [1]
    shallow, deep = copy.copy(parcel), copy.deepcopy(parcel)
    parcel.is_dirty.append(2)
    parcel.is_dirty = None
    return shallow.is_dirty, deep.is_dirty, vars(shallow), vars(deep)


def test_exception_with_slots():
    class DeliveryError(Exception):
        __slots__ = ("code",)

    try:
        error = DeliveryError("late")
        error.code, error.zone = 3, 4
        raise error
    except DeliveryError as caught:
        return caught.code, vars(caught), str(caught)


def test_data_class_with_slots_and_a_dict():
    class Base:
        pass

    @dataclass(slots=True)
    class Box(Base):
        grams: int
        zone: int = 2

    @dataclass
    class Crate(Box):
        count: int = 1

    return vars(Box(1)), vars(Crate(1, 3)), asdict(Crate(4)), Box(1) == Box(1)


def test_library_classes_keep_their_slots_out_of_vars():
    class Report(defaultdict):
        pass

    class Queue(deque):
        def __setattr__(self, name, value):
            print(name)
            super().__setattr__(name, value)

    class Stack(deque):
        def __init__(self):
            pass

    report, queue, stack = Report(int, late=1), Queue([1, 2, 3], 3), Stack()
    report["lost"] += 1
    queue.append(4)
    queue.rotate()
    queue.reverse()
    queue.label = "a"
    stack.append(queue.pop())
    queue.clear()
    return vars(report), dict(report), report.default_factory(), vars(queue), list(stack), copy.copy(report)["new"]


def test_special_methods_of_computed_types_check_their_receiver():
    class Code(int):
        pass

    text_type, is_same, name = type(""), object.__eq__, "__contains__"
    return [
        describe_error(lambda: text_type.__len__([1])),
        describe_error(lambda: list(map(type(()).__getitem__, [[1]], [0]))),
        describe_error(lambda: Code.__add__(1.5, 1)),
        describe_error(lambda: getattr(text_type, name)([1], 1)),
        describe_error(lambda: type(1).__eq__("a", "a")),
        text_type.__len__("ab"),
        is_same(Code(1), Code(1)),
        is_same([], []),
        object.__eq__([], []),
        ValueError.__eq__ is object.__eq__,
    ]


def test_slot_and_inherited_member_follow_the_resolution_order():
    class Shape(ABC):
        __slots__ = ()
        color = "red"

        @property
        @abstractmethod
        def area(self): ...

    class Square(Shape):
        __slots__ = ("area", "color")

    class Sides:
        __slots__ = ("color", "count")

    class Mixed(Sides, Shape):
        __slots__ = ()
        area = 1

    class Triangle(Sides):
        __slots__ = ()
        count = 3

    class Polygon(Triangle):
        __slots__ = ("count",)

    @dataclass(slots=True)
    class Circle(Shape):
        area: int = field()

    square, polygon = Square(), Polygon()
    square.area = polygon.count = 4
    try:
        Triangle().count = 4
    except AttributeError:
        colors = [getattr(shape, "color", None) for shape in (square, Mixed())]
        return colors, copy.deepcopy(square).area, polygon.count, hasattr(Polygon(), "count"), Circle(2).area


def test_class_has_a_descriptor_for_each_slot():
    class Point:
        __slots__ = ("x", "y")

    class Labeled(Point):
        y = 0

    @dataclass
    class Pixel(Point):
        x: int

    return [
        [hasattr(cls, name) for cls in (Point, Labeled) for name in ("x", "y", "z")],
        [repr(Labeled.x), repr(type(Point.x)), Point.x.__name__, Labeled.x.__objclass__ is Point, Labeled.y],
        [Labeled.x is Point.x, Point.x is Point.y, callable(Point.x), isinstance(Point.x, property)],
        [hasattr(Point(), "x"), hasattr(Labeled(), "x"), Pixel(1).x, describe_error(Pixel)],
    ]


def test_default_of_a_dataclass_with_slots_is_no_class_attribute():
    @dataclass(slots=True)
    class Parcel:
        weight: int = 1
        zone: str = field(default="north", init=False)

    @dataclass(slots=True)
    class Letter(Parcel):
        weight: int = 2

    parcel, letter = Parcel(), Letter()
    values = [parcel.weight, parcel.zone, letter.weight, repr(Letter.weight), repr(copy.copy(letter))[-22:]]
    del parcel.weight, parcel.zone, letter.weight
    return values, [hasattr(value, name) for value in (parcel, letter) for name in ("weight", "zone")]


def test_special_methods_with_computed_names_check_their_receiver():
    class Code(int):
        pass

    def get_method(cls, name):
        return getattr(cls, f"__{name}__")

    return [
        describe_error(lambda: get_method(Code, "sub")(1.5, 1)),
        describe_error(lambda: get_method(str, "lt")(1, 2)),
        get_method(object, "le")(1, 2) is NotImplemented,
        [get_method(bool, "sub")(3, 1), get_method(Code, "lt")(1, 2), get_method(tuple, "getitem")((1, 2), 1)],
        [get_method(cls, "lt") is get_method(int, "lt") for cls in (Code, bool, str, object)],
        get_method(KeyError, "lt") is get_method(object, "lt"),
    ]
