# B221: pending adds were applied to the record that ends a scan

- **Found by:** the independent test of the fixes to locks.
- **Symptom:** 10,000 empty scans before a record of 60,000 counters caused elections, and later only stalled their program.
- **Cause:** The sum was computed before the key was compared with `end_before`, and so cost no gas.
- **Fix:** The key is compared first.
- **Test:** `pending_adds_are_not_applied_to_the_record_that_ends_a_scan` counts the sums, and fails without the comparison.
