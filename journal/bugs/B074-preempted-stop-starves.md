# B74: a preempted long stop starved

- **Found by:** the independent test of execution.
- **Symptom:** A stop of 1.5 s had no result after 40 s, beside an endless stop and a stream of short ones.
- **Cause:** The endless stop had the only worker that is not preempted, and each short stop discarded the run on the other.
- **Fix:** After three preemptions in a row, the two runs swap roles if the protected one has lasted 2 s. Its job's next turn
  lasts at least twice as long, so it ends too. Suspending a run would need the memory of one more worker.
- **Test:** `repeatedly_preempted_job_takes_over_the_protection_of_an_endless_stop`.
- **Cost:** Under such contention, a very long stop may start again several times.
