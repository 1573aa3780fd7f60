# B443: readers starved a plain stop while the memory for locks was full

- **Found by:** the independent check of clients' requests under faults. 0.2.0 has it too.
- **Symptom:** Six programs held 90,000 locks each. A plain `put` on another partition had not run after 45 s, while 1,300
  younger readers took its key.
- **Cause:** With a full pool, a blocked plain stop was dropped without a claim.
- **Fix:** Each holder can have 16 waiters whatever the pool has (B468).
- **Test:** `plain_stop_claims_its_key_although_the_memory_for_locks_is_full`.
