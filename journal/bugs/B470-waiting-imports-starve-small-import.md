# B470: a batch without room got no claim

- **Found by:** the independent test of the fixes to locks and receipts. It is a regression of the fix of B436.
- **Symptom:** While 16 imports waited, short readers starved an import of one row on another key.
- **Cause:** A batch that found half of the pool used was refused before it claimed its keys.
- **Fix:** It times out at once instead, which keeps its claims on locked keys until its repeat.
- **Test:** `batches_that_wait_for_a_lock_leave_memory_for_other_requests`.
