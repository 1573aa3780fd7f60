# B1447: a child's replay of a top-level read hid a conflict

- **Found by:** an independent tester.
- **Symptom:** The top level read 10, `main` read 15, and another writer restored 10. After `map_parallel`, the `put` of 16 succeeded.
- **Cause:** The reads of the replay entered the child's read set, so the join took them for later reads than the parent's.
- **Fix:** In VM version 2, a top level that a child runs before its function adds nothing to the read set. The child has inherited those reads.
- **Other callers of the rule:** `get`, `get_many` and `scan`. A file that the child's code imports reads like that code.
- **Cost:** None.
- **Test:** `replayed_read_hides_no_conflict`.
