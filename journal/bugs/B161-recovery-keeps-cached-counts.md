# B161: an interrupted recovery left jobs with lost results listed as completed

Found by the independent test of the operator's tools. After Ctrl-C near the end of `cluster recover`, 295 of 300 such jobs
were `completed`, and the repeat had nothing to recover.

**Cause.** The command cleared the cached counts one by one, after the recovery's last commit.

**Fix.** A job's record names its incarnation. The catalog treats a record of an earlier one as having had a heartbeat, so
the recovery's last commit voids all cached counts, and the requests that would store or use them. The repeat of a recovery
that has committed still reports that no shard has lost writes; `job list` shows the affected jobs.

**Test.** `counts_from_before_a_recovery_are_not_listed`.

**Cost.** None.
