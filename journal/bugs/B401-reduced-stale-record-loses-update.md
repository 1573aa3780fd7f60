# B401: a copy of a merge with a reduced stale record overwrote newer entries

- **Found by:** the independent test of the fixes to values. The fix of B351 caused it.
- **Symptom:** After `del stale["note"]; merged = {**account, **stale}`, `put(key, {**account, **merged})` wrote a stale balance.
  0.2.0 raises `ConflictError`.
- **Cause:** The merge kept two origins of one record, and a further copy kept only one of them.
- **Fix:** [B351's rule](B351-reduced-record-hides-conflict.md) applies only to a source that the current stop has read, which needs
  no second origin. Reversing the order of the two origins was tried, and lost the update in an `OrderedDict` of another record.
- **Test:** `copy_of_a_merge_with_a_reduced_stale_record_conflicts`.
- **Cost:** B351 is open again if a hop separates the read of the reduced record from the merge.
