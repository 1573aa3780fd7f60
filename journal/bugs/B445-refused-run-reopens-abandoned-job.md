# B445: a refused `run` or a `call` makes an abandoned job interrupted

- **Found by:** the independent test of upgrades and recoveries.
- **Symptom:** After a recovery, a `run` with a new id, or any `call`, made a completed job interrupted for ever. `job results`
  exited with 1, and `--inputs-from` was refused.
- **Cause:** The catalog records a submission, or that the job has calls, before a home refuses the launch.
- **Fix:** A call no longer marks an abandoned job, whose homes launch nothing.
- **Failed attempt:** A catalog that refuses each new submission of an abandoned job passed the expected failure. But it also refused
  a run with only some of the job's ids, which returns their results. Only the homes know whether an id is new, and a recovery of
  shard 0 can have lost the submission of one that has run.
- **Fix for `run`:** The catalog refuses a new submission of an abandoned job, unless the client states that the homes have all its ids.
  The client asks the homes only after that refusal, so other runs pay nothing.
- **Tests:** `call_leaves_an_abandoned_job_completed`, `run_with_some_ids_of_an_abandoned_job_returns_their_results` and
  `refused_run_leaves_an_abandoned_job_completed`.
