# B347: a `--retry-failed` run that a recovery has lost runs again

**Found by** the independent test of the operator's tools.

**Symptom.** `job retry` committed 53 of 60 atomic payments twice, without `--forget-jobs` or `--repeat-writes`.

**Cause.** The run had used an existing job. The catalog kept that job and lost the link, so the check of B279 found no unknown
job.

**Fix.** The retry of an abandoned job needs `--repeat-writes` if another abandoned job has written although the catalog has no
program of it, or has more launches than the catalog has counted, among them a failed id. Demanding the option after every
recovery would be simpler, but would teach operators to pass it always.

**Test.** `separate_retry_whose_link_the_catalog_has_lost_does_not_run_again` in `crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** The retry of an abandoned job reads the progress of every abandoned job that has written. An interrupted job or a job
with calls that shares a failed id causes the same demand. **Still open:** if the other job had programs and its homes have lost
all launches of the lost run, only its writes remain, and nothing shows their ids. Only the rejected rule would cover that.
`separate_retry_whose_link_and_launches_are_lost_does_not_run_again` is expected to fail.
