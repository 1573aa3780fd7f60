# B241: after a recovery, a retried job had wrong counts

- **Found by:** the independent test of the operator's tools.
- **Symptom:** Of 300 programs, 257 had a result and 87 were unknown.
- **Cause:** A retry has other homes than its job, and the losses of both were added.
- **Fix:** If a recovery has abandoned a retry and results may be missing, the latest results are counted by id
  (`retry_counts.rs`).
- **Test:** `retries_outlive_the_lost_programs_that_they_have_replaced`.
- **Cost:** The status or listing of such a job reads all its results.

The independent test of this fix found B288: a retry that had selected its programs before the recovery replaced lost results,
which still counted as unknown. Once that retry has finished, it is counted by id too. The same test covers it.
