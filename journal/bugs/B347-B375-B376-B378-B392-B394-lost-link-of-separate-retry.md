# B347, B375, B376, B378, B392, B394: a retry that a recovery has lost runs again

**Found by** the independent tests of the operator's tools (B347) and of retry and undo (the others).

**Symptom.** `job retry` committed 33 to 53 of 60 atomic payments twice, without `--repeat-writes`.

**Cause.** Only the catalog links a job to its retries. The fixes of B279 and B347 inferred a lost link from the histories and
launches on the data shards. That failed if the lost `--retry-failed` job had been deleted (B375, B392) or had other programs (B376), and
if its homes had lost other launches (B378) or all those of the lost run (the remainder of B347).
It also took any job with calls for a lost retry, and so refused retries after a recovery that had lost nothing (B394).

**Fix.** One rule replaces the inference: if a recovery may have lost entries of the catalog since a job began, its retry needs
`--repeat-writes`, and so does that of a later `--retry-failed` job of it. The request `GetIntactIncarnation` returns the
incarnation of the metadata shard's log index, which only a restart of that shard by a recovery advances, also in 0.2.0. A backup
does not say which shards were restarted, so the result is at least the incarnation of the last restore. `job undo` and
`job changes` also need the writes of a forgotten job (B279), because they cover no separate retry and have no option to go on.

**Tests.** In `crates/meshvm/tests/export/restored_jobs.rs`: `forgotten_retry_that_was_deleted_does_not_run_again`,
`forgotten_retry_with_other_programs_does_not_run_again`, `unlinked_retry_whose_job_has_lost_other_launches_does_not_run_again`,
`unlinked_retry_that_is_deleted_after_the_recovery_does_not_run_again`,
`separate_retry_whose_link_and_launches_are_lost_does_not_run_again`, `separate_retry_whose_link_the_catalog_has_lost_does_not_run_again`
and `retry_needs_no_option_after_a_recovery_that_left_the_catalog_intact`.

**Cost.** After a recovery of shard 0, every earlier job needs the option, also if it was never retried. So does a job that
precedes any recovery and a later restore, also one of only the records, and a restored job after `restore --abandon`. If 0.2.0
made the last restore, every recovery before the upgrade counts (B407). A retry takes one more request per job of its chain.
The reproducer of B394 restarts shard 0 from one replica, so its retry is still refused, now with the true reason.
