# B354: the keys of origins counted against the memory of a stop

- **Found by:** the independent test of the fixes to conflicts.
- **Symptom:** A stop that kept 600,000 scanned values ended with `MemoryError`.
- **Cause:** The fix of B294 keeps a key with each origin, and only a hop dropped them.
- **Fix:** A collection at the memory limit drops them too.
- **Test:** `keys_of_origins_do_not_exceed_the_memory_of_a_stop`.
