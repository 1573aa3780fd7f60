# B1314: `list.sort(key=...)` removed the ETag, and `put` lost an update

- **Found by:** an independent tester. A regression since `027f131`.
- **Symptom:** A program sorted a list record with a key, hopped, read the key again and put the list. Another writer's item was gone, without `ConflictError`.
- **Cause:** The sort ends with `target[:] = items`, where `items` is a copy. `remove_replaced_etags` removed the ETag whenever the source had one for the same record, even an equal one.
- **Fix:** In VM version 2, it removes the ETag only if the two have different content hashes. B1448 has the case of equal ones.
- **Other callers of the rule:** `set_slice`, `extend_list` and `update_dict` all use that function. So `items[:] = sorted(items)`, a refill from a copy, and `sorted` with a custom `__lt__` are fixed too. B1440 has the copies that never got an ETag.
- **Cost:** Comparing an ETag of the current stop hashes its record once more.
- **Test:** `list_keeps_its_etag_through_copies_and_changes_in_place`, which draws sequences of 51 operations beside a second program.
