from dataclasses import dataclass


def create_classes():
    class Base:
        __slots__ = ()

    class Point(Base):
        __slots__ = ("x",)

    class Pixel(Point):
        __slots__ = ()

    @dataclass(slots=True, init=False)
    class Row(Base):
        x: int

    return Base, [Point, Pixel, Row]


def read_states(instance):
    states = [getattr(instance, "x", "unassigned")]
    instance.x = 2
    states.append(instance.x)
    del instance.x
    return [*states, hasattr(instance, "x"), type(type(instance).x).__name__]


def test_slot_hides_a_value_that_its_base_gets_later():
    base, classes = create_classes()
    base.x = 1
    return [read_states(cls()) for cls in classes], base().x


def test_slot_hides_a_property_that_its_base_gets_later():
    base, classes = create_classes()
    base.x = property(lambda self: 1)
    return [read_states(cls()) for cls in classes], base().x
