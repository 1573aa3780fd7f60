# B1311: One wrong clock makes the retention delete new jobs

- **Found by:** independent testers, with libfaketime on the node that led shard 0.
- **Symptom:** With `job retention 30d` and that clock 31 days ahead, jobs that were under a minute old lost their unread results.
- **Cause:** The sweep subtracted the dates of other machines from its own time of day.
- **Fix:** Shard 0 has a clock that its leaders advance by their monotonic clocks. Each sweep records, with the new request `MeasureJobAges`, that clock's value when it first saw a job's present counts. The retention uses no date.
- **Other callers of the same rule:** `job delete --older-than` trusted the client's clock, and now takes the earliest of four. It still deletes a new job if all of those are ahead, or if the clocks of the job's client and homes
  were all behind. [The decision](../decisions/time-of-day.md) lists all uses of the time of day.
- **Cost:** While a retention is set, shard 0 commits one small write every 10 s and one key per job, and a sweep describes all jobs instead of the old ones. Jobs that exist when a retention is set, when they are restored or when
  version 5 is activated stay for one whole retention from then on. Until that activation, each sweeper keeps the ages in its memory, so a restart of its node starts them again.
- **Tests:** `age_of_a_job_ignores_the_time_of_day_outlasts_restarts_and_starts_again_with_each_result`. In every seed of the simulator that restores a backup, the sweepers' clocks are 31 days ahead of a retention of 30 days.
