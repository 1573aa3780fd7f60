# B40: late launches left a running job listed as interrupted

Found by the independent test of delayed messages. Launches of a failed client arrived after a `job list`. Later lists kept
the old counts, and `job delete --older-than --outcome interrupted` deleted the running job.

**Cause.** The list cached the counts of an incomplete launch, and only a heartbeat cleared them. The deletion also ignored
the unfinished programs of an interrupted job.

**Fix.** For an incomplete launch, the cache only saves the wait for a heartbeat, and the homes are asked each time. A job
with unfinished programs never expires, and the homes of an incomplete one are asked again just before its expiry. A launch
that arrives between that read and the commit is unacknowledged and concurrent with the deletion, which cancels it.

**Test.** `late_launch_is_listed_and_keeps_its_job`.

**Cost.** Each list asks every shard about each interrupted job.
