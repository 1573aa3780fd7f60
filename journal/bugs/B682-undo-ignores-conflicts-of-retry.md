# B682: an undo succeeded although the undo of its separate retry had conflicts

- **Symptom:** `job undo` exited with 0, and the job was `undone`, while writes of its `--retry-failed` job remained.
- **Cause:** The check of B485 accepted any finished undo.
- **Fix:** The undo first repeats that of each such retry, and reports the union of the conflicts.
- **Not built:** A refusal. A conflict with an import never ends, so one record would prevent the undo of all others.
- **Test:** `conflicts_of_a_separate_retry_count_for_its_job`.
