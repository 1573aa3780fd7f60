# B1448: a value that was refilled from an equal read conflicted with the program's own write

- **Found by:** an independent tester. A regression of B1314, never released.
- **Symptom:** After `items[:] = get(key)`, the second `put` of `items + [...]` in that stop raised `ConflictError` without another writer.
- **Cause:** With equal contents, `remove_replaced_etags` kept the ETag of the earlier stop.
- **Fix:** It takes the ETag of the source if that belongs to the current stop.
- **Other callers of the rule:** `extend` of an empty list and `update(record.items())` use the same function.
- **Cost:** None.
- **Test:** `value_with_the_content_of_the_current_record_has_no_conflict`, the converse of the seeded test of B1314.
