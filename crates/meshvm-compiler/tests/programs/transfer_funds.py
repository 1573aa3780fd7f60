"""Move money between two accounts, and refund the payer if the payee does not exist."""
# request: {"from": "ada", "to": "bob", "cents": 2500}
# request: {"from": "bob", "to": "ada", "cents": 2500}
# request: {"from": "ada", "to": "nobody", "cents": 1}
# request: {"from": "ada", "to": "bob", "cents": -5}

from typing import Any

from meshvm import add, get, hop


class TransferError(Exception):
    pass


def adjust_balance(account: str, cents: int) -> int:
    hop(f"account/{account}")
    if (balance := get("balance")) is None:
        raise TransferError(f"no account {account!r}")
    if balance["cents"] + cents < 0:
        raise TransferError(f"{account} has {balance['cents'] / 100:,.2f} {balance['currency']}")
    add("balance", "cents", cents)
    return int(balance["cents"] + cents)


def main(request: dict[str, Any]) -> dict[str, Any]:
    cents = request["cents"]
    assert isinstance(cents, int) and cents > 0, f"invalid amount: {cents}"
    try:
        remaining = adjust_balance(request["from"], -cents)
        try:
            adjust_balance(request["to"], cents)
        except TransferError:
            adjust_balance(request["from"], cents)
            raise
    except TransferError as error:
        return {"ok": False, "reason": str(error)}
    else:
        return {"ok": True, "remaining": remaining}
    finally:
        hop("statistics")
        add("transfers", request["from"], 1)
