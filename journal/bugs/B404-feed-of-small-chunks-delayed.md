# B404: an HTTP feed with one row per chunk stored nothing for 5 to 14 s

- **Found by:** the independent test of the fixes to receipts and HTTP imports.
- **Symptom:** Its first row was readable after up to 14 s instead of 0.4 s.
- **Cause:** The fix of B400 reads ahead until it has waited 1 s for the client. It wrote each chunk to its file separately,
  so the next one was always ready.
- **Fix:** It writes 64 KiB at a time. The first row of a feed still waits for that second.
- **Test:** `read_ahead_writes_small_frames_together`.
