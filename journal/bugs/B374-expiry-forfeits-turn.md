# B374: a job with two long stops starved beside another job's endless stop and small jobs

- **Found by:** the independent test of the fixes to replication and long stops.
- **Symptom:** Two stops of 7 s had no result after 420 s.
- **Cause:** The job had to win the worker that is not preempted. [The fix of B305](B305-overlapping-run-starves.md) then let
  its run expire for its other stop, which gave the worker back, and doubled the wait for the next turn.
- **Fix:** A turn that a job has taken from another outlasts the expiry of its runs. In 15 scenarios of the scheduler alone,
  the worst slowdown fell from 50 to 7. Continuing every turn gave 12, because a job with several endless stops then never
  yields.
- **Test:** `stops_of_a_job_end_beside_endless_stops_of_another_and_small_jobs`.
- **Cost:** The two stops still took 128 and 216 s on a loaded machine with a debug build, including the setup of the script.
