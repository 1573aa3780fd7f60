"""Replaces a record with the job's parameters, and fails without them."""

from meshvm import get_parameters, hop, put


def main(index: int) -> None:
    hop(f"route/{index}")
    put("weight", {"grams": int(get_parameters())})
