# B75: a stop behind another job's long stop could not be cancelled

- **Found by:** the independent test of execution.
- **Symptom:** `job cancel` succeeded, and the program had no result.
- **Cause:** Only the end of the protected run woke the parked stops.
- **Fix:** While such a run lasts, each tick wakes the partitions that have a parked stop of a cancelled job.
- **Test:** `stop_that_waits_for_a_protected_long_stop_can_be_cancelled`.
- **Cost:** One pass over the parked stops per tick.
