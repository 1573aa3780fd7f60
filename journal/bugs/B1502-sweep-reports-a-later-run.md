# B1502: a sweep reports the results of a run that joins its job

- **Found by:** the fix of [B1132](B1132-repeated-sweep-reports-other-runs.md), which left it as a known issue.
- **Symptom:** A sweep also wrote the results of a later run with ids of its prefix, failed for them, and waited for its programs.
- **Cause:** The client checked only at its start whether the job had other runs.
- **Fix:** It reads the job's record after each page of results, and selects by the stored ids once the job has another run. The homes share these reads. If a shard has lost its ids, a surplus of results is an error.
- **Other options:** Always reading the ids would cost every sweep 16 bytes or more per program.
- **Cost:** The results of a sweep wait while shard 0 is unavailable, and each page takes up to two more round trips.
- **Test:** `sweep_neither_writes_nor_awaits_the_results_of_a_later_run_with_its_prefix`.
