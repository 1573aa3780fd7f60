# B65: many scan locks made writes quadratic

- **Found by:** the independent test of execution.
- **Symptom:** An atomic program that paged through 30,000 records and wrote them deposed every leader.
- **Cause:** Each written key was compared with every scan lock of its prefix.
- **Fix:** The scans of one owner are merged, and an interval tree finds those that contain a key. The crate `interavl` was tried first;
  its search never skips a left subtree, so the test did not end in 9 minutes.
- **Test:** `write_finds_its_scan_among_many`, `overlapping_scans_of_one_owner_are_one_conflict`.
- **Cost:** Not measured; a scan lock is stored twice.
