"""The program of `meshvm chaos`.

Every stop takes the next ticket of its partition and stores a journal entry, so the exported data shows each stop
that committed, and in which order. The route depends on the data that was read: a revived copy that runs at another
time takes another path and leaves other entries.
"""

from typing import Any

from meshvm import ConflictError, add, delete, get, hop, put, put_many, scan

WARM_PARTITION_COUNT = 16


def mix(digest: int, value: int) -> int:
    return (digest * 48271 + value) % 2147483647


def choose_partition(digest: int, partition_count: int, visited: list[int]) -> int:
    draw, choice = digest % 100, digest // 100
    if draw < 10:
        return 0
    if draw < 20:
        return choice % WARM_PARTITION_COUNT
    if draw < 35 and visited:
        return visited[choice % len(visited)]
    return choice % partition_count


def raise_balance(earlier_balance: int) -> None:
    """Adds 1 to the balance that an earlier stop has read, unless that is outdated. Each deposit is also counted."""
    deposit_count = get("deposit_count") or 0
    try:
        put_many({"balance": earlier_balance + 1, "deposit_count": deposit_count + 1})
    except ConflictError:
        raise_balance(get("balance"))


def delete_marker() -> None:
    try:
        delete("marker")
    except ConflictError:
        # An earlier stop of this program has read another marker.
        assert get("marker") is not None
        delete("marker")


def main(request: dict[str, Any]) -> dict[str, Any]:
    program_id, payload, digest = request["id"], request["payload"], request["digest"]
    cells = [0] * 32
    visited: list[int] = []
    own_entry_counts = []
    balances: dict[int, int] = {}
    for stop_index in range(request["stop_count"]):
        visited.append(choose_partition(digest, request["partition_count"], visited))
        hop(request["partition_prefix"] + str(visited[-1]))

        ticket, previous_digest = get("head")
        digest = mix(mix(digest, previous_digest), cells[digest % len(cells)])
        offset = digest % len(payload)
        for character in payload[offset : offset + 8]:
            digest = mix(digest, ord(character))
        entry_prefix = f"stop/{program_id}/"
        put_many({"head": [ticket + 1, digest], entry_prefix + str(ticket + 1): [stop_index, previous_digest, digest]})

        own_entry_counts.append(len(scan(entry_prefix)))
        add("totals", "digest_sum", digest)
        if digest % 4 == 0:
            delete_marker()
        elif digest % 4 == 1:
            put("marker", [program_id, get("marker") is None])

        if visited[-1] in balances:
            raise_balance(balances[visited[-1]])
        balances[visited[-1]] = (get("balance") if digest % 2 else sum(value for _, value in scan("balance"))) or 0

        # Most stops change a few bytes of the state, and some change all of it.
        cells[offset % len(cells)] = digest
        if digest % 23 == 0:
            payload = payload[offset:] + payload[:offset]

    if request["ending"] == "raise":
        raise ValueError(f"planned failure with digest {digest}")
    if request["ending"] == "spin":
        try:
            while True:
                digest = mix(digest, 1)
        finally:
            put("escaped/" + program_id, True)
    return {"digest": digest, "cell_sum": sum(cells), "payload_end": payload[-8:], "own_entry_counts": own_entry_counts}
