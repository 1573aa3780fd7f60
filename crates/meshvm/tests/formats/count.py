"""Counts the programs of a combined job."""


def main(request: object) -> int:
    return 1


def combine(left: int, right: int) -> int:
    return left + right
