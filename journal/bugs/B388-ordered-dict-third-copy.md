# B388: `OrderedDict(table)` held a third copy

- **Found by:** the independent test of the fixes to values. The fix of B179 for dicts caused it.
- **Symptom:** With 600,000 entries, the call ended with `MemoryError`. It works in 0.2.0.
- **Cause:** The constructor iterated over a temporary copy without origins, to keep the reread provisional.
- **Fix:** That copy is removed, with [the provisional rereads](B383-cleared-source-false-conflict.md).
- **Test:** `ordered_dict_needs_no_temporary_copy_of_its_source`.
