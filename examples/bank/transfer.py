"""Moves money between two accounts, which may be on different nodes. Either all three writes happen, or none."""

from typing import Any

from meshvm import add, atomic, get, hop, put


@atomic
def main(request: dict[str, Any]) -> dict[str, int]:
    amount = request["cents"]

    hop("account/" + request["source"])
    source = get("balance")
    if source is None or source["cents"] < amount:
        raise ValueError(f"account {request['source']} does not have {amount} cents")
    put("balance", {"cents": source["cents"] - amount})

    hop("account/" + request["destination"])
    destination = get("balance")
    if destination is None:
        # The debit above is rolled back, and no other program has seen it.
        raise KeyError(f"there is no account {request['destination']}")
    put("balance", {"cents": destination["cents"] + amount})

    # Transfers do not wait for each other here, because adds commute.
    hop("bank")
    add("statistics", "transfer_count", 1)
    return {"remaining_cents": source["cents"] - amount}
