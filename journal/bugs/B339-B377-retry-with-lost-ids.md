# B339, B377: a retry whose ids a recovery has lost runs again, and its programs count as failed

**Found by** the independent tests of the operator's tools (B339) and of retry and undo (B377).

**Symptom.** 16,920 of 20,000 atomic payments were applied twice, without `--forget-jobs` or `--repeat-writes`. After the first
fix, `call`, `job results` and `job status` still reported about 2,840 committed programs as aborted.

**Cause.** Only the ids in the catalog showed which results a retry had replaced. The catalog had the retry, but not its ids, and
a home had lost its launches.

**Fix.** An abandoned retry without ids may have replaced every earlier unsuccessful result. An id for which it has no result
counts as `unknown` in all four commands, as it does if the ids are recorded.

**Test.** `retry_whose_ids_the_catalog_has_lost_does_not_run_again` in `crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** That also covers programs that the retry had not launched, so no later retry launches them. If the catalog has lost the
whole retry (`--forget-jobs`), the job [shows its earlier results](B432-failures-of-forgotten-retry.md).
