from dataclasses import dataclass
from typing import TYPE_CHECKING

from meshvm import hop

from .. import log

if TYPE_CHECKING:
    from not_installed import Parcel

log.events.append(__name__)
BASE = 5


class RateError(Exception):
    pass


@dataclass
class Rate:
    cents: int

    def split(self, count):
        return self.cents // count


def quote(weight: "Parcel"):
    from freight import VERSION

    hop("tariffs")
    if weight < 0:
        raise RateError(weight)
    return Rate(BASE + weight * VERSION)


if __name__ == "__main__":
    import sys
