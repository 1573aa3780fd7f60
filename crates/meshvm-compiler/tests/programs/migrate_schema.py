"""Restructure parcel records, and report the difference per record."""
# request: {"manifest": "manifest/1", "defaults": {"weight": {"unit": "g"}, "flags": []}}

from typing import Any

from meshvm import delete, hop, put, scan

Document = dict[str, Any]
RENAMES = {"scanned_grams": "weight.scanned", "declared_grams": "weight.declared", "customer": "billing.customer"}


def merge(base: Document, override: Document) -> Document:
    merged = base.copy()
    for key, value in override.items():
        merged[key] = merge(merged[key], value) if isinstance(merged.get(key), dict) and type(value) is dict else value
    return merged


def flatten(value: Any, path: tuple[str, ...] = ()) -> Document:
    if not isinstance(value, dict):
        return {".".join(path): value}
    return {name: leaf for key, item in value.items() for name, leaf in flatten(item, (*path, key)).items()}


def set_path(document: Document, path: str, value: Any) -> None:
    *parents, leaf = path.split(".")
    for parent in parents:
        document = document.setdefault(parent, {})
    document[leaf] = value


def main(request: Document) -> Document:
    hop(request["manifest"])
    report = {}
    for key, old in scan(prefix="parcel/", limit=3):
        new: Document = {}
        for name, value in old.items():
            set_path(new, RENAMES.get(name, name), value)
        new = merge(request["defaults"], new)
        put(key.replace("parcel/", "v2/", 1), new)
        delete(key)
        before, after = set(old), set(flatten(new))
        report[key] = {"added": sorted(after - before), "removed": sorted(before - after)}
    return report
