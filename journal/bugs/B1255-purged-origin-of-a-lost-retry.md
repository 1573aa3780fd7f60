# B1255: a lost deletion hides a lost retry

- **Found by:** the simulator, seed 31409 with `--unrestricted` at `d0c8d06a`.
- **Symptom:** After `cluster recover --forget-jobs`, a job reports a program as failed whose retry has written, and `job retry` repeats the write.
- **Cause:** The catalog lost both the retry and the job's deletion. The shards with the retry's writes had purged the job, and with it the retry's origin.
  Another shard had lost the purge, or had not received it, and still had the failed result. No shard listed an origin, which the client took for no retry.
- **Fix:** A shard with a write of the retry has either the origin or the job's purge. So the client also reads the jobs with an incomplete history, which include the purged ones.
  For such a job, if the catalog may have lost entries since it began, failures before the recovery are `unknown` and a retry needs `--repeat-writes`. No stored type or message changed.
- **Other options:** Origins that outlive the purge would never be removed. Refusing `ListRetryOrigins` for a purged job would cover neither `job list`, which asks for all jobs at once, nor a restored copy, which has only the mark.
- **Cost:** The mark does not say why a history is incomplete. After a loss of catalog entries, a job that a restore has marked also has `unknown` in place of its failures.
- **Test:** `lost_retry_whose_origin_an_interrupted_deletion_has_purged_does_not_run_again`, and the planted bug `purged-origin-counts-as-no-retry`.
