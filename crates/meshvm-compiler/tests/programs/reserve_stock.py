"""Reserve an order from the nearest depots, and release everything if it cannot be filled."""
# request: {"position": [50.1, 8.7], "items": {"box": 30, "tape": 5}}
# request: {"position": [50.1, 8.7], "items": {"box": 3000}}

import math
from typing import Any

from meshvm import add, get, hop, put

DEPOTS = "ams ber par vie mil".split()
EARTH_RADIUS_KILOMETERS = 6371.0


def measure_distance(depot: str, position: list[float]) -> float:
    hop(f"depot/{depot}")
    (north_a, east_a), (north_b, east_b) = (map(math.radians, point) for point in (get("site")["position"], position))
    chord = math.sin((north_b - north_a) / 2) ** 2
    chord += math.cos(north_a) * math.cos(north_b) * math.sin((east_b - east_a) / 2) ** 2
    return round(2 * EARTH_RADIUS_KILOMETERS * math.asin(math.sqrt(chord)), 3)


def main(request: dict[str, Any]) -> dict[str, Any]:
    missing = dict(request["items"])
    reservations = []
    for depot in sorted(DEPOTS, key=lambda depot: measure_distance(depot, request["position"])):
        hop(f"depot/{depot}")
        stock = get("stock")
        for item in sorted(missing.keys() & stock.keys()):
            if quantity := min(missing[item], stock[item]):
                stock[item] -= quantity
                missing[item] -= quantity
                reservations.append((depot, item, quantity))
        put("stock", stock)
        missing = {item: quantity for item, quantity in missing.items() if quantity}
        if not missing:
            return {"reserved": reservations}
    while reservations:
        depot, item, quantity = reservations.pop()
        hop(f"depot/{depot}")
        add("stock", item, quantity)
    return {"missing": missing}
