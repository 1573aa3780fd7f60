"""The result of `date.isocalendar()`."""

from collections import namedtuple
from typing import Any

from _native import new_instance


class IsoCalendarDate(namedtuple("IsoCalendarDate", "year week weekday")):
    __slots__ = ()

    def __repr__(self) -> str:
        return f"datetime.{super().__repr__()}"


def compute_iso_calendar(day: Any, /) -> IsoCalendarDate:
    return new_instance(IsoCalendarDate, tuple(int(field) for field in day.strftime("%G %V %u").split()))
