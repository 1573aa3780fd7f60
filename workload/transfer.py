"""Move money between two accounts, and return the versions that were replaced, which show the serial order."""

from meshvm import add, atomic, get, hop, put


def change_balance(account, cents):
    hop(f"account/{account}")
    balance = get("balance")
    put("balance", {"cents": balance["cents"] + cents, "version": balance["version"] + 1})
    return balance["version"]


@atomic
def main(request):
    versions = [
        change_balance(request["source"], -request["cents"]),
        change_balance(request["destination"], request["cents"]),
    ]
    if request["is_counted"]:
        hop("bank")
        add("statistics", "transfer_count", 1)
    return versions
