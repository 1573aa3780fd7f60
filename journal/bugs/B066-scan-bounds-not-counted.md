# B66: the bounds of scans made a log entry too large to send

- **Found by:** the independent test of execution.
- **Symptom:** Every leader appended the same 80 MB and lost its leadership.
- **Cause:** A scan lock counted three times its prefix, and not its first and last key.
- **Fix:** It counts all three. An entry that is already in a log can be sent (B67).
- **Test:** `bounds_of_scans_count_toward_the_size_of_a_transaction`.
- **Cost:** Such a program fails with `TransactionTooLarge`, as documented.
