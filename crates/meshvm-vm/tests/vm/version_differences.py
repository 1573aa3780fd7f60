from collections import OrderedDict

from meshvm import ConflictError, delete, get, hop, map_parallel, put, scan, update

print("top level")


def has_conflict(write, *arguments):
    try:
        write(*arguments)
    except ConflictError:
        return True
    return False


def scan_and_update(prefix):
    hop("children")
    scan(prefix)
    if not prefix:
        put("key", 1)


def encode_text(text):
    return len(text.encode("utf-16-le"))


def main(_):
    hop("copies")
    put("list", [2, 1])
    put("dict", {"count": 0})
    items, fields = get("list"), get("dict")
    items.sort(key=abs)
    copies = dict({}, **fields), fields | OrderedDict(size=1)
    put("list", [])
    update("dict", {"count": 1})
    hop("copies")
    conflicts = [has_conflict(put, "list", items), *(has_conflict(put, "dict", copy) for copy in copies)]

    map_parallel(scan_and_update, ["k", ""])
    hop("children")
    conflicts.append(has_conflict(put, "key", 2))
    delete("key")

    from shop import billing

    print(conflicts, map_parallel(billing.add_tax, [100]))
    return map_parallel(encode_text, ["a"], return_exceptions=True)[0].type
