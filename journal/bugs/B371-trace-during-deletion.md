# B371: during a deletion, `program trace` reported the replaced result

- **Found by:** the independent test of the fixes to jobs and files. 0.2.0 has it too.
- **Symptom:** About 30 of 120 paused traces said `failed` for a program whose retry had committed.
- **Cause:** A purged retry has no launches, and the phase of the job was checked only before they were read. The profile
  omitted the retry in the same way.
- **Fix:** `refuse_new_deletion` repeats the check after the last read: in a trace, a profile, the counts of a job with
  abandoned or interrupted retries, the ids of an abandoned retry, and stored inputs. A refusal by the home would be one
  check, but `job status` must read a job that is being deleted.
- **Test:** `trace_and_profile_do_not_omit_a_retry_while_their_job_is_deleted`. The reproducer gives 0 wrong traces of 120.
- **Cost:** One more catalog read for each of those operations.
