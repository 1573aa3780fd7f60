# B125: 150 stalled downloads take seven times the budget

**Found by** the project itself.

**Symptom.** 150 clients that read nothing of 2 MB results took 1,780 MiB.

**Cause.** Each download read ahead by a page and several batches, without a limit on their sum.

**Fix.** All downloads but two read a page only when the client has taken the last one, convert it under one of four permits,
and leave the output in an unnamed file. The first read of a page has no permit, because it may wait for a job, a lock or a
shard; a large page that then gets none is dropped and read again. A pool of bytes with eviction was rejected, since new
downloads would queue behind stalled ones. The first version hung in an undo: its first stream left an unanswered request, so
the second read ahead and kept a permit.
`/v1/record` and `/v1/call` kept their one value in memory too, so any JSON response above 512 KiB now waits in a file.

**Test.** `test_stalled_responses_with_one_large_value_stay_within_the_memory_budget` and
`test_stalled_downloads_of_large_rows_stay_within_the_memory_budget` in `python/tests/test_http_limits.py`.

**Cost.** Two downloads read ahead instead of four. The others may read a page twice.
