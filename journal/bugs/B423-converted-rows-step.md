# B423: the upgrade step for converted rows left a job interrupted

- **Found by:** the independent test of upgrades and restores.
- **Symptom:** After that step, `job list` said `completed`, but later runs without a job id were refused, and retention kept
  the job.
- **Cause:** The step repeated the command with `--job-id` and fewer rows. Such a run must not release a job, because the
  full command would then run again.
- **Fix:** The step was wrong, not the system. It now runs the remaining rows as a new job, and deletes the earlier one.
- **Test:** None: only the changelog has changed.
