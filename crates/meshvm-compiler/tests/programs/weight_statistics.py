"""Summarize parcel weights per service."""
# request: [0, 1, 2, 3]

from math import ceil, floor, sqrt
from typing import Any

from meshvm import hop, scan


def compute_percentile(ordered: list[int], fraction: float) -> float:
    position = (len(ordered) - 1) * fraction
    low, high = floor(position), ceil(position)
    return ordered[low] + (ordered[high] - ordered[low]) * (position - low)


def summarize(values: list[int]) -> dict[str, Any]:
    mean = sum(values) / len(values)
    deviation = sqrt(sum((value - mean) ** 2 for value in values) / len(values))
    ordered = sorted(values)
    return {
        "count": len(values),
        "mean": round(mean, 1),
        "deviation": deviation,
        **{f"p{percent}": compute_percentile(ordered, percent / 100) for percent in (50, 90)},
        "outliers": [value for value in values if abs(value - mean) > 1.5 * deviation],
    }


def main(request: list[int]) -> dict[str, Any]:
    weights: dict[str, list[int]] = {}
    for index in request:
        hop("manifest/" + str(index))
        for _, parcel in scan("parcel/"):
            weights.setdefault(parcel["service"], []).append(parcel["scanned_grams"])
    return {service: summarize(values) for service, values in sorted(weights.items())}
