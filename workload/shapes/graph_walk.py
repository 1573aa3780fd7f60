"""Walk the manifests by recursion, and build a tree of small objects that is traversed again at each stop."""

from typing import Any

from meshvm import add, hop, scan

Node = dict[str, Any]


def sum_grams(node: Node) -> int:
    total = node["grams"]
    for child in node["children"]:
        total += sum_grams(child)
    return total


def visit_manifest(manifest: str, parent: Node, depth: int, walk: dict[str, Any]) -> int:
    if depth == walk["stop_count"]:
        return 0
    hop(manifest)
    add("visits", "count", 1)
    parcels = scan("parcel/", limit=16)
    for _, parcel in parcels:
        walk["lanes"].add((parcel["postcode"][:2], parcel["zone"]))
        parent["children"].append({"tracking": parcel["tracking"], "grams": parcel["scanned_grams"], "children": []})
    successor = parcels[depth % 16][1]["next_manifest"]
    return sum_grams(walk["root"]) + visit_manifest(successor, parent["children"][depth % 16], depth + 1, walk)


def main(request: dict[str, Any]) -> list[int]:
    root = {"grams": 0, "children": []}
    walk = {"stop_count": request["stop_count"], "root": root, "lanes": set()}
    return [visit_manifest(request["first_manifest"], root, 0, walk), len(walk["lanes"])]
