# B469: waiting imports sent their batches again at 750 MB/s

- **Found by:** the independent test of the fixes to locks and receipts.
- **Symptom:** 16 imports that waited for a lock sent 23 GB in 30 s, and delayed other commands by seconds.
- **Cause:** Each batch without room, and each successor of a waiting one, was repeated in full at least every 200 ms.
- **Fix:** Their refusal asks for a delay of 1 ms per KiB, up to 1 s.
- **Test:** `batches_that_wait_for_a_lock_leave_memory_for_other_requests`.
- **Cost:** Such an import continues up to 1 s after the lock's release.
