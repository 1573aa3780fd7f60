"""The program of the tree workload. Each node counts its stops in records whose keys begin with its own id."""

from typing import Any

from meshvm import ChildError, ConflictError, add, get, hop, map_parallel, put


def count_stop(node: dict[str, Any], name: str) -> None:
    add(f"{node['id']} {name}", "count", 1)


def describe_result(result: Any) -> Any:
    return f"{result.index} {result.type} {result.message}" if isinstance(result, ChildError) else result


def visit_node(node: dict[str, Any]) -> list[Any]:
    values: list[Any] = []
    if node["starts_with_hop"]:
        hop(node["partition"])
        count_stop(node, "start")
    for call_index, children in enumerate(node["calls"]):
        try:
            results = map_parallel(visit_node, children, return_exceptions=node["returns_exceptions"])
        except ChildError as error:
            results = [error]
        values.append([describe_result(result) for result in results])
        if node["starts_with_hop"]:
            count_stop(node, f"join {call_index}")
            # The parent must see the write of a child, whichever of them has ended last.
            for child in children[:1]:
                hop(child["partition"])
                values.append(get(f"{child['id']} end"))
                hop(node["partition"])
    for _ in range(node["idle_hop_count"] + 1):
        hop(node["partition"])
    for _ in range(node["spin_count"]):
        pass
    count_stop(node, "end")
    print(node["id"])
    while node["ending"] == "loop":
        pass
    if node["ending"] == "raise":
        raise ValueError(node["id"])
    return [node["padding"][-3:], values]


def read_counter(partition: str) -> int:
    hop(partition)
    count: int = (get("counter") or {"count": 0})["count"]
    return count


def write_counter(item: dict[str, Any]) -> None:
    hop(item["partition"])
    try:
        put("counter", {"count": item["count"] + 1})
    except ConflictError:
        return
    put("increment_count", (get("increment_count") or 0) + 1)


def main(request: dict[str, Any]) -> Any:
    if "calls" in request:
        return visit_node(request)
    # An increment whose read and write are on different sides of a fork.
    partition = request["partition"]
    if request["is_read_by_child"]:
        write_counter({"partition": partition, "count": map_parallel(read_counter, [partition])[0]})
    else:
        map_parallel(write_counter, [{"partition": partition, "count": read_counter(partition)}])
    return None
