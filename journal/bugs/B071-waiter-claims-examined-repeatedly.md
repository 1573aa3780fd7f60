# B71: the claims of lock waiters caused elections

- **Found by:** the independent test of execution.
- **Symptom:** 24 programs that waited for 100,000 keys each stalled their node for over 10 s.
- **Cause:** Every 100 ms, the lock table was searched for every claim, and nothing bounded the claims.
- **Fix:** The timer only repeats the queries that the last search chose. A blocked run adds at most 256 claims, or as many as its stop
  already has.
- **Test:** `waiters_claim_only_a_part_of_many_locked_keys`.
- **Cost:** A stop that meets thousands of different holders runs up to nine more times.
