"""Takes the next ticket of each partition, so a second run shows in the records and in the result."""

from meshvm import get, hop, put


def main(request):
    tickets = []
    for partition in request["partitions"]:
        hop(partition)
        ticket = get("counter") or 0
        put("counter", ticket + 1)
        put(f"ticket/{ticket}", request["name"])
        tickets.append(f"{partition}:ticket/{ticket}")
    return tickets
