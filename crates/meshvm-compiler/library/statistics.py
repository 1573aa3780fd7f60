"""Statistics. As in CPython, `mean` and the variances are computed exactly and rounded once."""

from collections import namedtuple
from collections.abc import Iterable, Sequence
from decimal import Decimal
from math import exp, fsum, gcd, isfinite, isqrt, lcm, log, sqrt
from typing import Any

from _native import refuse

# Two more than a float has, so that rounding the root again gives the correctly rounded result.
_ROOT_BIT_COUNT = 55


class StatisticsError(ValueError):
    pass


class LinearRegression(namedtuple("LinearRegression", "slope intercept")):
    __slots__ = ()
    slope: float
    intercept: float


def _collect_values(data: Iterable[Any], count_min: int, subject: str) -> list[Any]:
    if len(values := list(data)) < count_min:
        raise StatisticsError(
            f"{subject} requires at least {'one data point' if count_min == 1 else 'two data points'}"
        )
    return values


def _select_result_type(values: list[Any]) -> type:
    result_type = int
    for value in values:
        if not isinstance(value, (int, float, Decimal)):
            raise TypeError(f"can't convert type '{type(value).__name__}' to numerator/denominator")
        if type(value) not in (int, bool, float, Decimal):
            refuse(f"the statistics of {type(value).__name__} values are not supported; convert them to int or float")
        if not isinstance(value, (int, result_type)):
            if result_type is not int:
                raise TypeError("don't know how to coerce float and Decimal")
            result_type = type(value)
    return result_type


def _convert_to_ratio(value: Any) -> tuple[int, int]:
    if not isinstance(value, Decimal):
        return value.as_integer_ratio()
    whole, _, fraction = f"{value:f}".partition(".")
    return int(whole + fraction), 10 ** len(fraction)


def _scale_to_ints(values: list[Any]) -> tuple[list[int], int]:
    """Return the numerators of `values` over a common denominator, and that denominator."""
    if not all(isinstance(value, int) or isfinite(value) for value in values):
        refuse("this statistic of an infinity or a NaN is not supported")
    ratios, scale = [_convert_to_ratio(value) for value in values], 1
    for _, denominator in ratios:
        scale = lcm(scale, denominator)
    return [numerator * (scale // denominator) for numerator, denominator in ratios], scale


def _round_ratio(numerator: int, denominator: int, result_type: type) -> Any:
    if result_type is Decimal:
        divisor = gcd(numerator, denominator)
        return Decimal(numerator // divisor) / Decimal(denominator // divisor)
    return numerator // denominator if result_type is int and numerator % denominator == 0 else numerator / denominator


def mean(data: Iterable[Any]) -> Any:
    values = _collect_values(data, 1, "mean")
    result_type = _select_result_type(values)
    if result_type is float and (infinities := [value for value in values if not isfinite(value)]):
        return sum(infinities)
    numerators, scale = _scale_to_ints(values)
    return _round_ratio(sum(numerators), scale * len(values), result_type)


def _compute_variance(data: Iterable[Any], is_sample: bool, subject: str, center: Any) -> tuple[int, int, type]:
    """Return the numerator, the denominator and the type of the variance."""
    values = _collect_values(data, 1 + is_sample, subject)
    count, result_type = len(values), _select_result_type(values if center is None else [*values, center])
    if center is not None:
        squares, scale = _scale_to_ints([(value - center) * (value - center) for value in values])
        return sum(squares), scale * (count - is_sample), result_type
    numerators, scale = _scale_to_ints(values)
    spread = count * sum(numerator * numerator for numerator in numerators) - sum(numerators) ** 2
    return spread, scale * scale * count * (count - is_sample), result_type


def _compute_root(numerator: int, denominator: int, result_type: type) -> float:
    if result_type is Decimal:
        refuse("the standard deviation of Decimal values is not supported; use variance(data).sqrt()")
    shift = max(0, _ROOT_BIT_COUNT + 1 - (numerator.bit_length() - denominator.bit_length()) // 2)
    scaled = numerator << 2 * shift
    root = isqrt(scaled // denominator)
    # An inexact root is made odd, so that it is never taken for a tie.
    return (root | (root * root * denominator != scaled)) / (1 << shift)


def variance(data: Iterable[Any], xbar: Any = None) -> Any:
    return _round_ratio(*_compute_variance(data, True, "variance", xbar))


def pvariance(data: Iterable[Any], mu: Any = None) -> Any:
    return _round_ratio(*_compute_variance(data, False, "pvariance", mu))


def stdev(data: Iterable[Any], xbar: Any = None) -> float:
    return _compute_root(*_compute_variance(data, True, "stdev", xbar))


def pstdev(data: Iterable[Any], mu: Any = None) -> float:
    return _compute_root(*_compute_variance(data, False, "pstdev", mu))


def fmean(data: Iterable[Any], weights: Iterable[Any] | None = None) -> float:
    if weights is None:
        values = _collect_values(data, 1, "fmean")
        return fsum(values) / len(values)
    if len(values := list(data)) != len(weights := list(weights)):
        raise StatisticsError("data and weights must be the same length")
    if not (total_weight := fsum(weights)):
        raise StatisticsError("sum of weights must be non-zero")
    return fsum([value * weight for value, weight in zip(values, weights, strict=True)]) / total_weight


def geometric_mean(data: Iterable[Any]) -> float:
    if not (values := list(data)) or any(value <= 0 for value in values):
        raise StatisticsError("geometric mean requires a non-empty dataset containing positive numbers")
    return exp(fmean([log(value) for value in values]))


def harmonic_mean(data: Iterable[Any], weights: Iterable[Any] | None = None) -> Any:
    values = _collect_values(data, 1, "harmonic_mean")
    factors = [1] * len(values) if weights is None else list(weights)
    if len(factors) != len(values):
        raise StatisticsError("Number of weights does not match data size")
    # CPython stops at the first zero.
    if any(value < 0 for value in factors + values[: values.index(0) if 0 in values else None]):
        raise StatisticsError("harmonic mean does not support negative values")
    if len(values) == 1 and weights is None:
        return values[0]
    try:
        reciprocals = [factor / value if factor else 0 for factor, value in zip(factors, values, strict=True)]
    except ZeroDivisionError:
        return 0
    (numerators, scale), (weight_numerators, weight_scale) = _scale_to_ints(reciprocals), _scale_to_ints(factors)
    if sum(numerators) <= 0:
        raise StatisticsError("Weighted sum must be positive")
    return _round_ratio(
        sum(weight_numerators) * scale, weight_scale * sum(numerators), _select_result_type(reciprocals)
    )


def _find_middle_values(data: Iterable[Any]) -> list[Any]:
    if not (values := sorted(data)):
        raise StatisticsError("no median for empty data")
    return values[(len(values) - 1) // 2 : len(values) // 2 + 1]


def median(data: Iterable[Any]) -> Any:
    middle = _find_middle_values(data)
    return middle[0] if len(middle) == 1 else (middle[0] + middle[1]) / 2


def median_low(data: Iterable[Any]) -> Any:
    return _find_middle_values(data)[0]


def median_high(data: Iterable[Any]) -> Any:
    return _find_middle_values(data)[-1]


def multimode(data: Iterable[Any]) -> list[Any]:
    counts = {}
    for value in data:
        counts[value] = counts.get(value, 0) + 1
    highest_count = max(counts.values(), default=0)
    return [value for value, count in counts.items() if count == highest_count]


def mode(data: Iterable[Any]) -> Any:
    if not (modes := multimode(data)):
        raise StatisticsError("no mode for empty data")
    return modes[0]


def quantiles(data: Iterable[Any], *, n: int = 4, method: str = "exclusive") -> list[Any]:
    if n < 1:
        raise StatisticsError("n must be at least 1")
    values = sorted(_collect_values(data, 2, "quantiles"))
    if method not in ("inclusive", "exclusive"):
        raise ValueError(f"Unknown method: {method!r}")
    cut_points = []
    for rank in range(1, n):
        # The index of the cut point, times `n`.
        position = rank * (len(values) - 1) if method == "inclusive" else rank * (len(values) + 1) - n
        index = min(max(position // n, 0), len(values) - 2)
        weight = position - index * n
        cut_points.append((values[index] * (n - weight) + values[index + 1] * weight) / n)
    return cut_points


def _check_pairs(x: Sequence[Any], y: Sequence[Any], subject: str) -> None:
    if len(x) != len(y):
        raise StatisticsError(f"{subject} requires that both inputs have same number of data points")
    _collect_values(x, 2, subject)


def _sum_products(x: Sequence[Any], y: Sequence[Any], is_centered: bool = True) -> float:
    x_center, y_center = (fmean(x), fmean(y)) if is_centered else (0, 0)
    return fsum([(first - x_center) * (second - y_center) for first, second in zip(x, y, strict=True)])


def covariance(x: Sequence[Any], y: Sequence[Any], /) -> float:
    _check_pairs(x, y, "covariance")
    return _sum_products(x, y) / (len(x) - 1)


def correlation(x: Sequence[Any], y: Sequence[Any], /) -> float:
    _check_pairs(x, y, "correlation")
    if not (norm := sqrt(_sum_products(x, x) * _sum_products(y, y))):
        raise StatisticsError("at least one of the inputs is constant")
    return _sum_products(x, y) / norm


def linear_regression(x: Sequence[Any], y: Sequence[Any], /, *, proportional: bool = False) -> LinearRegression:
    _check_pairs(x, y, "linear regression")
    if not (x_spread := _sum_products(x, x, not proportional)):
        raise StatisticsError("x is constant")
    slope = _sum_products(x, y, not proportional) / x_spread
    return LinearRegression(slope, 0.0 if proportional else fmean(y) - slope * fmean(x))
