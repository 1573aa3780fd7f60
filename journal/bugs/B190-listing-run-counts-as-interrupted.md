# B190: a run counted as interrupted while it recorded its ids

Found by the independent test of the fixes to jobs. While `run --partitions` listed 2,000,000 partitions, `job results`
failed with "launching was interrupted". This was a regression of B23's fix.

**Cause.** Readers watch `launch_heartbeat_count`, which `RecordIds` did not advance.

**Fix.** It does. A named run also sends launch heartbeats while it compares its ids with those of the job's owner.

**Test.** `recording_ids_counts_as_launching`. The heartbeats of the comparison have no test.

**Cost.** None.
