"""Operations that take the items of an iterator one at a time, in a program without classes."""


def generate_items(items, effects):
    for item in items:
        effects.append(item)
        yield item


def test_dict_of_a_generator_that_reuses_its_row():
    def generate_rows():
        row = [None, None]
        for index in range(3):
            row[:] = str(index), index
            yield row

    merged = {}
    merged |= generate_rows()
    return dict(generate_rows(), extra=1), merged


def test_in_place_union_with_a_generator_that_reads_the_dict():
    counts = {}
    counts |= ((key, counts.get(key, 0) + 1) for key in "aab")
    return counts


def test_unpacking_stops_at_the_first_excess_item():
    effects = []
    items = generate_items(range(9), effects)
    try:
        _, _ = items
    except ValueError:
        return effects[:], list(items)


def test_set_methods_stop_once_their_result_is_known():
    results = []
    for members in {1, 2}, frozenset({1, 2}), set():
        methods = [members.issuperset, members.issubset, members.isdisjoint, members.intersection]
        for method in *methods, set(members).intersection_update:
            for items in iter([1, 3, 2, 4, 5]), generate_items([1, 3, 2, 4, 5], []):
                results.append((method(items), list(items)))
    return results


def test_items_before_an_error_are_kept():
    items, added, removed = [], set(), {(1, 1), (3, 3)}
    for method in items.extend, added.update, removed.difference_update:
        try:
            method(zip([1, 2, 3], [1, 2], strict=True))
        except ValueError:
            items.append("error")
    return items, sorted(added), removed
