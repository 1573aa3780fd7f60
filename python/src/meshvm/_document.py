"""The size of a value in the cluster's encoding, MessagePack, to which the limits of records and results apply."""

import json
from typing import Any

NESTING_DEPTH_MAX = 128


def _measure_value(value: Any, depth: int) -> int:
    if isinstance(value, dict | list):
        if depth >= NESTING_DEPTH_MAX:
            raise ValueError(f"the value is circular or nested more than {NESTING_DEPTH_MAX} deep")
        children = [*value, *value.values()] if isinstance(value, dict) else value
        header_bytes = 1 if len(value) < 16 else 3 if len(value) < 2**16 else 5
        return header_bytes + sum(_measure_value(child, depth + 1) for child in children)
    if isinstance(value, str):
        length = len(value.encode())
        return length + (1 if length < 32 else 2 if length < 2**8 else 3 if length < 2**16 else 5)
    if isinstance(value, float):
        return 9
    if value is None or -32 <= value < 128:
        return 1
    return 1 + next(width for width in (1, 2, 4, 8) if -(256**width) // 2 <= value < 256**width)


def measure_document(json_text: str, bytes_max: int) -> int:
    """Return the encoded size of `json_text`. Raise `ValueError` if it exceeds `bytes_max` or is nested too deep."""
    byte_count = _measure_value(json.loads(json_text), 0)
    if byte_count > bytes_max:
        raise ValueError(f"the encoded value exceeds the limit of {bytes_max} bytes")
    return byte_count
