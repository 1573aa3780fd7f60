# B298: some current entries made a stale record current

- **Found by:** the independent test of the fixes to the VM and to execution. The fix of B3 caused it.
- **Symptom:** After `account.update(list(get(key).items())[-1:])`, `put(key, account)` overwrote another program's `add`.
  0.2.0 raises `ConflictError`. The same happened with a hop between the slice and the update.
- **Cause:** The indirect origin of the slice replaced the direct origin of the stale record.
- **Fix:** Only the record, a plain copy or its `items()` replace a direct origin from an earlier stop. If entries of another earlier
  version overwrite some of the target, it keeps both origins. Hashes have no order, but one of them is outdated, so `put` conflicts.
- **Test:** `some_current_entries_leave_the_record_stale`.
- **Cost:** A stale record that is updated from a complete indirect copy, such as `OrderedDict(get(key))`, conflicts, as in 0.2.0.
- **Comparison:** 6,000 generated programs ran on clusters of 0.2.0, and before and after this fix and that of
  [B300](B300-returned-items-false-conflict.md). 38 changed to the result of 0.2.0: 29 conflict, and 9 that overwrite no current entry
  complete. Two that clear a stale plain copy after the merge now conflict, as they do without the merge.
