# B432: results show a failure that a forgotten retry has replaced (open except for calls)

- **Found by:** the independent test of retries after a recovery, as a lead.
- **Symptom:** `cluster recover --forget-jobs` lost a whole `job retry`. `call` and `job results` then reported 53 committed
  atomic programs as aborted.
- **Cause:** Only the catalog links a retry to its job. [The rule of B279](B279-B393-forgotten-retry.md) covered only `job undo` and
  `job changes`.
- **Fix:** `call` refuses an unsuccessful result as abandoned if a later job that has written is forgotten. `job results` only
  warns, and `job status`, `job list`, `program trace` and a repeated `run` show the earlier result.
- **Failed attempt:** Omitting those results, as for [lost ids](B339-B377-retry-with-lost-ids.md), passed the expected failure. But after
  the loss of an unrelated job, `job results` wrote 0 of 60 true results, which is [B406](B406-retry-without-ids-hides-results.md)
  again. Comparing the launches cannot narrow it: a forgotten run with the same inputs has the same ones as a retry, and the
  recovery can lose those of a retry. A fix needs the link on the data shards, beside the writes.
- **Tests:** `call_does_not_return_a_failure_that_a_forgotten_retry_has_replaced`, `unrelated_forgotten_job_hides_no_result`, and the
  expected failure `results_omit_the_failures_that_a_forgotten_retry_has_replaced`.
- **Cost:** An unrelated forgotten job causes the same refusal of calls, and `job results` then has their results. After a
  recovery of shard 0, an unsuccessful call of an earlier job asks every data shard and reads the catalog.
