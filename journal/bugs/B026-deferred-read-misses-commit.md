# B26: a read that had waited for a lock returned a state that never existed

- **Found by:** the independent test of execution.
- **Symptom:** A scan had a write that was derived from committed transactions, and lacked those transactions.
- **Cause:** The read listed the lock holders when it arrived, but read its records after the wait. By then a later holder could have
  committed at its home without its decision having arrived.
- **Fix:** The read takes its page and lists the holders at one moment. It returns that page once each holder's home has answered
  "not committed". If a holder ends first, it starts again. That alone would starve behind overlapping writers, so from the
  second page on it claims its range, as the next in age after the oldest holder.
- **Test:** `deferred_read_has_each_commit_on_which_its_records_depend`; `read_ends_while_the_locks_of_writers_overlap_without_a_break` for the claim.
- **Cost:** A waiting read holds its page. While it has a claim, younger atomic programs wait to write its range (for a list of
  partitions, the shard); that lasts up to 4 s if a holder's home is unreachable.
