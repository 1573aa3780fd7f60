"""Job 3: adds each price to its customer's balance. Running a program twice would bill twice."""

from meshvm import add, hop


def main(charge: dict) -> int:
    hop(f"customer/{charge['customer']}")
    add("balance", "cents", charge["cents"])
    return charge["cents"]
