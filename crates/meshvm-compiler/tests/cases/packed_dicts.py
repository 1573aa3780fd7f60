"""Every operation on small dicts, which a hop packs."""

# request: [{"id": 1, "a long key": [2], "é": null}, {"id": 2, "a long key": [], "é": 1.5}, {"é": 1, "id": 2}]

import copy
import json
from typing import Any

from meshvm import hop, put, scan


def main(request: list[Any]) -> None:
    operations = [
        lambda row: (row["id"], row.get("i" + "d"[: len(row)]), row.get("missing"), row.get(1), "é" in row, len(row)),
        lambda row: (list(row.items()), list(reversed(row)), row == dict(row), row.keys() & {"id"}),
        lambda row: (row.copy(), copy.deepcopy(row), {**row}, row | {"id": 0}, json.dumps(row), put("copy", {**row})),
        lambda row: [(key, hop("manifest/0"), row.update({key: [key]})) for key in row],
        lambda row: (row.setdefault("new", 1), hop("manifest/0"), row.pop("id"), hop("manifest/0"), row.popitem()),
        lambda row: [(row.update({str(index): index}), hop("manifest/0")) for index in range(14)],
        lambda row: (row.clear(), row.update(id=3)),
    ]
    hop("manifest/0")
    rows = [*request, *[{"id": index, "tags": [index]} for index in range(3)], *dict(scan(limit=3)).values()]
    for row in rows:
        row["id"] = 7
    for operation in operations:
        for row in rows:
            view = row.items()
            hop("manifest/0")
            print(operation(row), view)
