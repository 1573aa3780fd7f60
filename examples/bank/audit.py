"""Sums the balances of the given accounts. The sum is exact even while transfers run."""

from meshvm import atomic, get, hop


@atomic
def main(request: list[str]) -> int:
    total = 0
    for account in request:
        hop("account/" + account)
        total += get("balance")["cents"]
    return total
