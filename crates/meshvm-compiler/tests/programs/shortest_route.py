"""Find the shortest route between two depots with Dijkstra's algorithm."""
# request: {"start": "ams", "goal": "mil"}
# request: {"start": "vie", "goal": "rom"}

import math
from typing import Any

from meshvm import get, hop


def main(request: dict[str, str]) -> dict[str, Any] | None:
    start, goal = request["start"], request["goal"]
    distances: dict[str, float] = {start: 0}
    previous: dict[str, str] = {}
    frontier, visited = {start}, set()
    while frontier:
        depot = min(frontier, key=lambda name: (distances[name], name))
        frontier.remove(depot)
        visited.add(depot)
        if depot == goal:
            break
        hop("depot/" + depot)
        for neighbor, kilometers in get("site")["links"].items():
            if neighbor not in visited and distances[depot] + kilometers < distances.get(neighbor, math.inf):
                distances[neighbor] = distances[depot] + kilometers
                previous[neighbor] = depot
                frontier |= {neighbor}
    else:
        return None
    route = [goal]
    while route[-1] != start:
        route.append(previous[route[-1]])
    return {"route": " -> ".join(reversed(route)).upper(), "kilometers": distances[goal]}
