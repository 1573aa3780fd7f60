# B417: A run sent no receipt if a rollback had lost its whole job

- **Found by:** the independent test of histories, in that of [B34](B034-result-stream-after-rollback.md).
- **Symptom:** Two disks went back to a snapshot from before a job whose `run` was open. The run failed with "there is no
  job" or another refusal, the cluster served, and the repeat ran 40 finished programs again.
- **Cause:** Receipts were sent only after a successful response, at a successful end, or after one particular refusal.
- **Fix:** Before any refusal ends a run or a result stream, `TaskStream` aborts its tasks and verifies the receipts of all
  homes. A loss replaces the refusal as the error.
- **Test:** `open_run_stalls_its_shard_after_a_rollback_to_before_its_job` and
  `open_job_results_stalls_its_shard_after_a_rollback_to_before_its_job`.
- **Cost:** A refusal is reported one commit later, or after `--request-timeout` if a home that has issued a receipt is
  unavailable.
