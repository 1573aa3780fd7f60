# B234: an undone job with an interrupted retry counted too few results

- **Found by:** a suspicion of the independent tests, confirmed on three nodes.
- **Symptom:** A retry of 500 failed programs was killed after 10 launches, and the job was undone. `job status` and `job list` had
  510 completed and no failed programs for good, while `job results` wrote 490 failures too.
- **Cause:** The counts drop every result that a retry has selected, because its program is planned again. After an undo, the rest
  is never launched.
- **Fix:** In an undone job, an interrupted retry replaces only the results of the programs that it has launched. While the retry
  can be resumed, the others still count as planned, and the job as interrupted.
- **Test:** `undone_job_counts_the_results_that_its_interrupted_retry_has_not_replaced`.
- **Cost:** If such a retry has selected results of several statuses, each `job status` and `job list` reads the job's results.
