# B200: an unnamed run duplicated a running HTTP job or retry of 0.2.0

Found by the independent test of the fixes to jobs. After the upgrade, `job list` showed the job as running, and the same
program with the same ids started a second job.

**Cause.** 0.2.0 had stored these jobs as `Released` (B10), and the migration kept that phase.

**Fix.** A record of format version 2 is read as `Detached` if it is named, retried or has several submissions, unless it has
cached counts, which only a job without running programs gets.

**Test.** `released_job_that_may_be_running_is_unreleased`.

**Cost.** The first unnamed run after the upgrade asks every shard once about each such job. Not measured.

**Check of the test.** The test fails when the migration keeps the stored phase.
