# B1449: a dict that an `OrderedDict` had refreshed got a false conflict

- **Found by:** an independent tester. A regression of B1440, never released.
- **Symptom:** `put` refused `old | OrderedDict(fresh)`, and `OrderedDict(defaults) | old` after `update(fresh)`.
- **Cause:** `|` passed the ETag of `old`, but the library's `update_dict` assigns one key at a time, so nothing passed that of `fresh`.
- **Fix:** In VM version 2, `update_dict` gives its target *weak* ETags. `put` ignores one by itself, and accepts its version beside an ordinary ETag of the same record.
- **Rejected:** An ordinary ETag for `OrderedDict(record)`, or a weak one that replaces the ordinary one. Both refuse an `OrderedDict(old)` that the program has refreshed item by item, which an existing test showed.
- **Other callers of the rule:** `dict.update(OrderedDict(fresh))`, `|=`, `**` and `items()`. The `**` parameter of a library function now is a plain copy, so `partial(dict, **old)()` and `defaultdict(int, **old)` keep the ETag.
- **Cost:** A few gas for each call of `update_dict`.
- **Tests:** `value_with_the_content_of_the_current_record_has_no_conflict` and `dict_keeps_its_etag_through_copies_and_changes_in_place`.
