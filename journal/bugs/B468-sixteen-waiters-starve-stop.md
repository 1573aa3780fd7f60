# B468: B443 remained once 16 stops waited on the shard

- **Found by:** the independent test of the fixes to locks and receipts.
- **Symptom:** With 20 stops behind a large program, a `put` on another key had not run after 45 s.
- **Cause:** The first 16 waiters of a shard took all guaranteed entries.
- **Fix:** The guarantee is per holder.
- **Test:** `plain_stop_claims_its_key_although_the_memory_for_locks_is_full`.
