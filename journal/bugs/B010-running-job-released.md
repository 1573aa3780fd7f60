# B10: an unnamed run duplicated a running job

Found by the independent test of jobs. A run without a job id started a second job beside one that was launched over HTTP,
had a running retry or call, or had another run that had ended.

**Cause.** A job has one `run_phase`, and any run raised it to `Released` for all. HTTP launches were released at once, and
neither retries nor calls were in the index of unreleased jobs.

**Fix.** One run can release only a job that has no other programs. Every other job stops at `Detached`, and the next unnamed
run of its program releases it if the homes show that the job and its retries have ended. A retry makes its job `Detached`
again and is indexed by its own program. A job with calls is never released, and its homes supply its ids. A named run that
lacks ids of an interrupted unnamed run leaves the phase alone, because that run's repeat would otherwise start a new job.

**Test.** The five tests on overlaps at the top of `lifecycle/shared_jobs.rs`.

**Cost.** An index key per HTTP job until it is deleted. An unnamed run asks every shard once for each such job of its
program, and each time for each job of its program that has calls.
