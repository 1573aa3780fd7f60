# B1402: a job counts as complete after the catalog has lost its first call

- **Found by:** an independent tester, by reading.
- **Symptom:** After a recovery of shard 0, a job whose calls may be lost had `is_launch_complete`, and the report of `cluster recover` omitted it.
- **Cause:** Only `accepts_calls` said that a job has had calls, and the surviving replica lacked it.
- **Fix:** An abandoned job also counts as interrupted if its homes have more launches than the catalog has recorded.
- **What remains:** If the recovery has also lost every such launch, nothing shows them. The command asks for `--forget-jobs` in each of these recoveries (B1303).
- **Other callers of the rule:** A lost submission has the same effect, and the same check finds it.
- **Cost:** None.
- **Test:** `job_whose_first_call_the_catalog_has_lost_counts_as_interrupted`.
