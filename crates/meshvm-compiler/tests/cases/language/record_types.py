import copy
import dataclasses
import enum
import json
from collections import namedtuple
from dataclasses import KW_ONLY, InitVar, asdict, astuple, dataclass, field, fields, is_dataclass, replace
from datetime import date, datetime
from enum import Enum, Flag, IntEnum, IntFlag, StrEnum, auto
from typing import ClassVar, NamedTuple, TypedDict

from meshvm import hop, put


def capture(*functions):
    results = []
    for function in functions:
        try:
            results.append(function())
        except Exception as error:
            results.append((type(error).__name__, str(error)))
    return results


@dataclass(order=True, frozen=True)
class Stop:
    city: str
    minute: int = 0


@dataclass
class Shipment:
    tracking: str
    stops: list[Stop] = field(default_factory=list)
    token: str = field(default="secret", repr=False, compare=False)
    scale: InitVar[int] = 1
    weight: int = field(init=False)
    created_count: ClassVar[int] = 0
    _: KW_ONLY
    date: "date | None" = None

    def __post_init__(self, scale):
        self.weight = 2 * scale


@dataclasses.dataclass(slots=True)
class Express(Shipment):
    token: str = "open"
    hours: int = 24


def test_dataclass():
    shipment = Shipment("a", [Stop("x"), Stop(minute=5, city="y")], scale=3)
    return (shipment, Express("b", hours=1, date=date(2024, 1, 2)), asdict(shipment), astuple(Stop("x")), Shipment("a").stops is Shipment("a").stops,
            Shipment("a", token="1") == Shipment("a", token="2"), Shipment("a") == Express("a"), replace(Stop("x"), minute=2),
            sorted([Stop("b"), Stop("a", 2), Stop("a", 1)]), len({Stop("a"), Stop("a")}), Stop("a") >= Stop("b"), Stop.minute,
            [(entry.name, entry.default is dataclasses.MISSING) for entry in fields(Express)], is_dataclass(Stop), is_dataclass(1))


def test_dataclass_errors():
    def define_mutable_default():
        @dataclass
        class Bad:
            items: list = []

    def define_wrong_order():
        @dataclass
        class Bad:
            first: int = 1
            second: int

    return capture(Stop, lambda: Stop(1, 2, 3), lambda: Stop("a", size=1), lambda: setattr(Stop("a"), "city", 1), lambda: {Shipment("a")},
                   lambda: Stop("a") < 1, lambda: asdict(Stop), lambda: json.dumps(Stop("a")), define_mutable_default, define_wrong_order)


def test_recursive_dataclass():
    shipment = Shipment("a")
    shipment.date = shipment
    return shipment


class Status(Enum):
    NEW = auto()
    SENT = auto()
    FRESH = 1
    LOST = 10
    FOUND = auto()

    @property
    def is_final(self):
        return self is Status.LOST

    @classmethod
    def _missing_(cls, value):
        return cls.__members__.get(value)


class Zone(str, Enum):
    EU = "eu"


class Carrier(StrEnum):
    POST = auto()


@enum.unique
class Priority(IntEnum):
    LOW = 1
    HIGH = 2


class Planet(Enum):
    EARTH = (6, 2)

    def __init__(self, mass, radius):
        self.density = mass / radius


class Access(Flag):
    READ = auto()
    WRITE = auto()
    RUN = auto()
    EDIT = READ | WRITE


class Bits(IntFlag):
    ONE = 1
    TWO = 2


def test_enum():
    return (list(Status), Status(2), Status["FRESH"], Status("LOST").is_final, Status.FOUND.value, Status.NEW.name, len(Status), Status,
            Status.NEW in Status, Status.NEW == 1, {Status.NEW: 1}[Status(1)], list(reversed(Priority)), Planet.EARTH.density, Planet((6, 2)),
            [(str(member), f"{member}", f"{member:>14}", "%s" % member) for member in (Status.SENT, Zone.EU, Carrier.POST, Priority.LOW)],
            Zone.EU == "eu", Zone("eu").upper(), Carrier.POST, Priority.HIGH > Priority.LOW, Priority.HIGH + 1, max(Priority), int(Priority.LOW),
            json.dumps({Zone.EU: [Priority.LOW, Carrier.POST]}), list(Enum("Color", "RED GREEN")), isinstance(Status.NEW, Enum), ",".join(Zone),
            capture(lambda: Status(99), lambda: Status["X"], lambda: Status.NEW < Status.SENT, lambda: setattr(Status, "NEW", 1)))


def test_repeated_enum_member():
    try:
        class Repeated(Enum):
            A = 1
            A = 2
    except TypeError:
        return "refused"


def test_flag():
    both = Access.READ | Access.RUN
    return (both, str(both), Access.EDIT, list(Access), list(both), Access.READ in both, ~both, both & Access.WRITE, bool(Access(0)), len(both),
            Bits.ONE | 2, 8 | Bits.ONE, str(Bits(3)), Bits.TWO + 1, ~Bits.ONE, Access(3) is Access.EDIT, str(Access(0)))


class Leg(NamedTuple):
    origin: str
    distance: int = 0

    def double(self):
        return self._replace(distance=self.distance * 2)


class Row(TypedDict, total=False):
    weight: int


def test_named_tuples():
    Point = namedtuple("Point", "x, y", defaults=[9])
    leg = Leg("a", distance=4)
    origin, distance = leg
    return (leg.double(), origin, distance, leg[1], leg[:1], leg == ("a", 4), {("a", 4): 1}[leg], leg._asdict(), Leg._fields, Leg._field_defaults,
            Point(1), Point._make([1, 2]).y, sorted([Leg("b"), leg]), leg + (1,), "%s %d" % leg, isinstance(leg, tuple), len(leg), json.dumps(leg),
            Row(weight=1), dict([leg]), capture(Leg, lambda: setattr(leg, "origin", 1), lambda: setattr(leg, "other", 1)))


def test_iso_calendar():
    calendar = date(2024, 12, 30).isocalendar()
    return calendar, calendar.week, calendar.weekday, calendar.year, calendar[:2], tuple(datetime(2021, 1, 3).isocalendar())


def test_records_take_derived_values():
    return hop(Carrier.POST), put(Carrier.POST, {"leg": Leg("a"), Zone.EU: Priority.HIGH, "row": Row(weight=1)})


def test_copies():
    class Handle:
        def __init__(self, items):
            self.items = items

        def __deepcopy__(self, memo):
            return Handle(copy.deepcopy(self.items, memo))

    shared = [Stop("a")]
    original = {"first": Shipment("a", shared), "second": shared, Stop("k"): Status.NEW, "leg": Leg(shared), "handle": Handle(shared)}
    original["self"] = original
    deep, shallow = copy.deepcopy(original), copy.copy(original["first"])
    shallow.tracking = "b"
    return (deep["first"], deep["first"].stops is deep["second"], deep["second"] is shared, deep["self"] is deep, deep[Stop("k")] is Status.NEW,
            deep["leg"].origin is deep["handle"].items, shallow.stops is shared, original["first"].tracking, copy.copy({1: [2]}), copy.deepcopy(1.5))
