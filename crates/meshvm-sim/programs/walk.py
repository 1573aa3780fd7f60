"""The simulator's program. Every stop that writes first takes a ticket, so the records show the order of the stops."""

from typing import Any

from meshvm import ConflictError, add, delete, get, hop, put, put_many, scan

MODULUS = 1_000_003


def take_ticket(program_id: str, hop_index: int) -> int:
    """All tickets have seven digits, so a stop that runs out of gas here does so wherever it is in the order."""
    ticket: int = get("ticket")
    put_many({"ticket": ticket + 1, "trail/" + str(ticket): [program_id, hop_index]})
    return ticket


def update_parcels(digest: int) -> int:
    for _, parcel in scan("parcel/"):
        digest = (digest * 31 + parcel["weight"]) % MODULUS
    key = "parcel/" + str(digest % 5)
    if digest % 3 == 0:
        delete(key)
    elif digest % 3 == 1:
        put(key, {"weight": digest, "note": "n" * (digest % 200)})
    else:
        add(key, "weight", digest % 100)
    return digest


def store_count(count: int) -> None:
    put_many({"counter": {"count": count}, "increment_count": (get("increment_count") or 0) + 1})


def increment_counter(earlier_count: int | None, digest: int) -> int:
    """Increments the count that an earlier stop has read, and returns the current one. See `checks/lost_updates.rs`."""
    if digest % 5 == 0:
        add("counter", "visit_count", 1)
    if earlier_count is not None:
        try:
            store_count(earlier_count + 1)
        except ConflictError:
            store_count(get("counter").get("count", 0) + 1)
    counter = get("counter") if digest % 2 else dict(scan("counter")).get("counter")
    return (counter or {}).get("count", 0)


def main(request: dict[str, Any]) -> dict[str, Any]:
    digest: int = request["seed"]
    tickets: list[int] = []
    last_tickets: dict[int, int] = {}
    counts: dict[int, int] = {}
    notes: list[str] = []
    scratch = ""
    padding_sum = 0
    for hop_index in range(1, request["stop_count"] + 1):
        partition_index = digest % request["partition_count"]
        hop("p" + str(request["first_partition"] + partition_index))
        if hop_index in request["read_only_hops"]:
            assert get("ticket") > last_tickets.get(partition_index, 0), "a read was stale"
            last_tickets[partition_index] = get("ticket") - 1
            if "prints_reads" in request:
                print(hop_index, request["first_partition"] + partition_index, get("ticket"))
            digest = (digest * 17 + get("constant")) % MODULUS
            continue
        tickets.append(take_ticket(request["id"], hop_index))
        last_tickets[partition_index] = tickets[-1]
        if hop_index == request["long_hop"]:
            version = get("version")
            for step in range(request["spin_count"]):
                digest = (digest * 7 + step) % MODULUS
            assert get("version") == version, "an import took effect within a stop"
        digest = update_parcels(digest + tickets[-1])
        if "increments_counters" in request:
            counts[partition_index] = increment_counter(counts.get(partition_index), digest)
        if hop_index == request["failing_hop"]:
            raise ValueError("digest " + str(digest))
        offset = digest % (len(request["padding"]) + 1)
        padding_sum += sum(request["padding"][offset : offset + 2].encode())
        notes.append(str(digest) * request["growth_count"])
        notes[digest % len(notes)] += "+"
        scratch = scratch[:8] + str(digest) * request["rewrite_count"]
    return {
        "digest": digest,
        "tickets": tickets,
        "padding_sum": padding_sum,
        "notes": [note[-12:] for note in notes],
        "scratch": scratch[:16] + scratch[-16:],
        "padding": request["padding"][digest % 7 :: 97],
    }
