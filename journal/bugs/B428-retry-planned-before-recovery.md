# B428: a retry that was planned before a recovery repeated one that the recovery had lost

- **Found by:** following a suspicion from the independent test of retries and restores.
- **Symptom:** Of two `job retry` commands, one was paused after its selection, and the other completed. After `cluster
  recover --forget-jobs`, the first committed 53 of 60 atomic payments again, without `--repeat-writes`. The suspicion was
  duplicates in two recoveries under load. That workload passes `--repeat-writes`, and in one of them the retry was created 3
  s after the recovery, so they prove nothing. Eight runs with the option and eight without it had no duplicate.
- **Cause:** Only the client applied [the rule of B347](B347-B375-B376-B378-B392-B394-lost-link-of-separate-retry.md), when it selected the programs.
  The catalog compared the number of retries, which the recovery had set back.
- **Fix:** The claim has the incarnation in which the job was read. The catalog refuses it if it may have lost entries since.
- **Test:** `retry_that_was_planned_before_the_loss_of_another_launches_nothing`.
- **Cost:** A retry that waits across a recovery of shard 0 must be repeated. `RetryClaim` has one more field.
