"""`meshvm.get_parameters`. The value is built at the top level, so it is in the module's snapshot and in no state."""

from json import loads
from typing import Any

TEXT = "null"
"""The compiler substitutes the job's parameters."""
PARAMETERS = loads(TEXT)


def get_parameters() -> Any:
    return PARAMETERS
