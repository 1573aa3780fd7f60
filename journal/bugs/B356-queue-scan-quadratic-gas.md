# B356: draining a queue with `scan` took quadratic gas

- **Found by:** the independent test of the fixes to conflicts.
- **Symptom:** A program that works in 0.2.0 exhausted its gas after it had deleted 22,357 of 30,000 records.
- **Cause:** The fix of B294 charged each scan for every carried key in its range, including those that earlier scans had
  found missing.
- **Fix:** A missing key leaves the set until its record is read again. The search takes no gas, since the hop or the scan
  has paid for each key.
- **Test:** `draining_a_queue_with_scans_takes_linear_gas`.
