# B264: a restore drops the count of repeated attempts

**Found by** the independent tests, as a lead, and confirmed on real nodes.

**Symptom.** `job status` had a `retry_count` of 28 before the backup, and of 0 after the restore.

**Cause.** A home counts attempts as it queues them, and a restore adds only results.

**Fix.** The restore takes the attempts from each result. Those of programs that were unfinished at the cut are not counted, since
these start anew.

**Test.** `restore_keeps_the_count_of_repeated_attempts` in `crates/meshvm/tests/export/restored_jobs.rs`.

**Cost.** One more variant of a log command.
