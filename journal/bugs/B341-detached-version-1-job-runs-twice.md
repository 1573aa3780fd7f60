# B341: an unnamed run repeated a detached job of 0.1.0 that was still running

- **Found by:** the independent test of the operator's tools.
- **Symptom:** Ten writes for five inputs.
- **Cause:** 0.1.0 released a job when its detached launch ended. The fix of B200 covered only the records of 0.2.0.
- **Fix:** Such a job is read as `Detached`, also if 0.2.0 has stored it again.
- **Test:** `job_that_was_released_at_the_end_of_its_launch_is_unreleased`, `released_job_that_may_be_running_is_unreleased`.
- **Cost:** The first unnamed run after the upgrade asks the homes about each job of 0.1.0.
