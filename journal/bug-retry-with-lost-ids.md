# B339: a retry whose ids a recovery has lost runs again

**Found by** the independent test of the operator's tools.

**Symptom.** 16,920 of 20,000 atomic payments were applied twice, without `--forget-jobs` or `--repeat-writes`.

**Cause.** Only the ids in the catalog showed which results a retry had replaced. The catalog had the retry, but not its ids.

**Fix.** For an abandoned retry without ids, its launches take their place. If it has written, its homes may have lost launches
too, so the remaining programs need `--repeat-writes`.

**Test.** `retry_whose_ids_the_catalog_has_lost_does_not_run_again` in `crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** That demand also covers programs that the retry had not launched.
