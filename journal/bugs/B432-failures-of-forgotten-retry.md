# B432: results show a failure that a forgotten retry has replaced

- **Found by:** the independent test of retries after a recovery, as a lead.
- **Symptom:** `cluster recover --forget-jobs` lost a whole `job retry`. `call` and `job results` then reported 53 committed
  atomic programs as aborted.
- **Cause:** Only the catalog links a retry to its job. [The rule of B279](B279-B393-forgotten-retry.md) covered only `job undo` and
  `job changes`.
- **First fix:** `call` refused an unsuccessful result if any later job that had written was forgotten, and `job results` warned.
- **Failed attempt:** Omitting those results, as for [lost ids](B339-B377-retry-with-lost-ids.md). After the loss of an unrelated job,
  `job results` wrote 0 of 60 true results, which is [B406](B406-retry-without-ids-hides-results.md) again. Comparing the launches cannot
  narrow it: a forgotten run with the same inputs has the same ones as a retry.
- **Fix:** Every data shard has the link, and the failures of only that job are `unknown`. See [the decision](../decisions/job-identity.md).
- **Tests:** `failures_that_a_forgotten_retry_has_replaced_are_unknown`, `forgotten_job_or_retry_of_another_job_changes_nothing` and
  `forgotten_retry_without_writes_changes_nothing`.
