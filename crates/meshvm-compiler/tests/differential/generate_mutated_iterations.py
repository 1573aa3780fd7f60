"""Print one JSON case for each container and iterator. It applies every mutation at every step of a loop."""

import json

TEMPLATE = """\
import copy
from collections import Counter, OrderedDict, defaultdict, deque


class Cache(OrderedDict):
    pass


def remove_ends(items):
    for key in 0, len(items) - 1:
        del items[key]
    return items


def main(request):
    for length in 2, 3, 5, 20:
        for step in range(-1, length):
            for mutate in {mutations}:
                items, seen = {container}, []
                iterator = iter({iterable})
                try:
                    if step < 0:
                        mutate(items)
                    for index, item in zip(range(30), iterator):
                        seen.append(item)
                        if index == step:
                            mutate(items)
                except (RuntimeError, LookupError) as error:
                    seen.append(type(error).__name__)
                print(length, step, seen[-3:], len(items))
"""
PAIRS = "(key, -key) for key in range(length)"
RESIZING = ("items.clear()", "items.popitem()", "items.pop(1, None)", "items.update({99: 0})", "items.setdefault(1)")
REORDERING = ("items.move_to_end(1)", "items.move_to_end(1, last=False)", "items.popitem(last=False)")
SEQUENCE_MUTATIONS = (
    *("items.clear()", "items.pop()", "items.append(9)", "items.extend([])", "items.reverse()", "items.insert(1, 9)"),
    *("items.__setitem__(-1, 9)", "items.__delitem__(0)"),
)
DEQUE_MUTATIONS = ("items.rotate(0)", "items.rotate(1)", "items.popleft()", "items.__imul__(1)", "items.__imul__(2)")
SEQUENCE_ITERABLES = ("items", "reversed(items)")
DICT_ITERABLES = (*SEQUENCE_ITERABLES, "items.items()", "items.values()", "reversed(items.items())")
ORDERED_CONTAINERS = (
    *(f"OrderedDict({PAIRS})", f"Cache({PAIRS})", f"remove_ends(OrderedDict({PAIRS}))"),
    *(f"copy.copy(OrderedDict({PAIRS}))", f"copy.deepcopy(Cache({PAIRS}))", "OrderedDict.fromkeys(range(length))"),
)
GROUPS = (
    (ORDERED_CONTAINERS, DICT_ITERABLES, RESIZING + REORDERING),
    (
        (f"dict({PAIRS})", f"defaultdict(int, ({PAIRS}))", "Counter(range(length))", f"dict(OrderedDict({PAIRS}))"),
        DICT_ITERABLES,
        RESIZING,
    ),
    (("set(range(length))",), ("(0 for _ in items)",), ("items.clear()", "items.add(99)", "items.discard(1)")),
    (("list(range(length))",), SEQUENCE_ITERABLES, SEQUENCE_MUTATIONS),
    (
        ("deque(range(length))", "deque(range(length - 1))", "(queue := deque(range(length)), queue.rotate(2))[0]"),
        SEQUENCE_ITERABLES,
        SEQUENCE_MUTATIONS + DEQUE_MUTATIONS,
    ),
)


def main() -> None:
    for containers, iterables, mutations in GROUPS:
        functions = ", ".join(f"lambda items: {mutation}" for mutation in mutations)
        for container in containers:
            for iterable in iterables:
                source = TEMPLATE.format(container=container, iterable=iterable, mutations=f"({functions})")
                print(json.dumps({"name": f"{iterable} of {container}", "source": source, "request": "null"}))


if __name__ == "__main__":
    main()
