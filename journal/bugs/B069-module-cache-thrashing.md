# B69: jobs with large modules evicted each other and took gigabytes

- **Found by:** the independent tests of programs and of access.
- **Symptom:** Four jobs with a large table stalled all jobs; two with long stops took 2 GiB per node.
- **Cause:** The cache held a fixed 4 MiB, less than one permitted module. Each miss made a new copy, and each queued long stop kept its copy.
- **First fix:** Modules are shared by hash for as long as anything uses them, and queued stops hold none. The time of a load counts
  toward its step, so loads do not add up. The cache held a third of the budget or 1,024 jobs, the most recently used.
- **Remainder:** Jobs run in turn, so beyond either limit that order evicts each module just before its next use. Heaps were also
  freed and copied again at each heartbeat once they exceeded the share.
- **Fix:** A module counts with one heap, up to half of the budget, and the number of jobs has no limit. Of running jobs, every node
  keeps the same ones, by size and number, since a program needs its module on all nodes. An evicted job waits for a turn to reload,
  which limits loading to a part of the core's time. Its stops wait in the queue of long stops, which bounds their memory.
- **A wrong guess:** At first only jobs that were evicted while in use had to wait. With 2,000 jobs, a round took so long that
  each looked idle, and none finished. So idle ones wait too, in a queue of their own.

  | Three debug nodes on a shared machine | Before | After |
  |---|---|---|
  | 24 jobs with 15 MB each | none ended in 90 s; a small call timed out after 30 s | all in 25 and 40 s; the call took 1.4 s (median) |
  | 2,000 jobs with a class each | none ended in 60 s | all in 23 s |

- **Test:** `jobs_that_fit_stay_and_an_evicted_module_in_use_is_not_loaded_twice`,
  `jobs_that_do_not_fit_take_turns_and_do_not_evict_the_others`, `thousands_of_small_jobs_stay_if_they_fit_and_otherwise_reload_in_turn`,
  `stops_wait_while_their_module_does_not_fit_and_then_run_without_a_worker`.
- **Cost:** Half of the budget and the modules being loaded, while such jobs run. A job that does not fit advances only in its turns until
  others end; by default that begins with the tenth module of 15 MB. One load still runs on the core's thread.
