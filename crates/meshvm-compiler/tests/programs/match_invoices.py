"""Match mistyped tracking numbers on an invoice to parcels by edit distance."""
# request: " fm010003;12.50\nFM02O001 ; 7\n\nXX;1,5\nFM0300044;0.99 "

from typing import Any

from meshvm import hop, scan


def compute_edit_distance(left: str, right: str) -> int:
    costs = [[0] * (len(right) + 1) for _ in range(len(left) + 1)]
    for i in range(len(left) + 1):
        for j in range(len(right) + 1):
            if not i or not j:
                costs[i][j] = i + j
            else:
                substitution = costs[i - 1][j - 1] + (left[i - 1] != right[j - 1])
                costs[i][j] = min(costs[i - 1][j] + 1, costs[i][j - 1] + 1, substitution)
    return costs[-1][-1]


def parse_cents(text: str) -> int:
    units, _, fraction = text.replace(",", ".").partition(".")
    return int(units) * 100 + int(fraction.ljust(2, "0"))


def list_tracking_numbers(manifest: int) -> list[str]:
    hop(f"manifest/{manifest}")
    return [parcel["tracking"] for _, parcel in scan()]


def main(request: str) -> list[dict[str, Any]]:
    known = [tracking for manifest in range(4) for tracking in list_tracking_numbers(manifest)]
    matches = []
    for line in filter(None, map(str.strip, request.splitlines())):
        typed, amount = [cell.strip() for cell in line.upper().split(";")]
        distance, tracking = min((compute_edit_distance(typed, candidate), candidate) for candidate in known)
        matches.append(dict(typed=typed, match=tracking if distance <= 2 else None, cents=parse_cents(amount)))
    return matches
