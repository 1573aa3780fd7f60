# B1447: a child's replay of a top-level read hid a conflict

- **Found by:** an independent tester.
- **Symptom:** The top level read 10, `main` read 15, and another writer restored 10. After `map_parallel`, the `put` of 16 succeeded.
- **Cause:** The reads of the replay entered the child's read set, so the join took them for later reads than the parent's.
- **Fix:** In VM version 2, a top level that an ancestor has run adds nothing to the read set. The child has inherited those reads.
- **Other callers of the rule:** `get`, `get_many` and `scan`, also in a file that the child imports again during its function.
- **Cost:** None.
- **Test:** `replayed_read_hides_no_conflict`.
