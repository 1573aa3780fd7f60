# B950: a slow sweep blocks exports and backups until its last launch

**Symptom.** Beside `run --inputs URL --rate 20` with 600 rows, `backup URL` did not end within 60 s, and the run took twice the time that its
rate allows. Beside `run --partitions --rate N`, an export to a URL waited for the sweep's end.

**Cause.** A launch task held its share of the operations' memory for as long as the rate kept it alive. A task of a URL held the 32 MiB of its sort, so
two ran per node. An export's task needs the whole pool, and the pool grants requests in order, so even the 512 KiB of a sweep's task blocked it and all later tasks.

**Fix.** Launching has its own pool. A task of a URL holds the shared one only while it sorts, and merges its runs into one first, so that one block stays in memory.

**Test.** `test_slow_launches_do_not_delay_other_operations`, for both sources.
