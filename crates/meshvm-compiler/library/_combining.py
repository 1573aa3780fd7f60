"""The entry point of a combiner."""

from collections.abc import Callable
from typing import Any


def call_combine(combine: Callable[[Any, Any], Any], operands: list[Any]) -> Any:
    return combine(operands[0], operands[1])
