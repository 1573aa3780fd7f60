# B485: an undo succeeded while the writes of its `--retry-failed` job remained

- **Symptom:** `job undo` exited with 0 and without a warning.
- **Cause:** It followed only the retries of `job retry`.
- **Fix:** It is refused until the separate retry is undone, which [reverse order](../decisions/undo-in-reverse-order.md) makes
  possible. Reverting that job implicitly was rejected, because `--retry-failed` accepts an existing job, which may have unrelated
  programs. The check is repeated after the job is closed, when no retry can be added. If the retry was deleted first, the refusal
  is final. `job changes` warns of the separate retry.
- **Test:** `separate_retry_must_be_undone_before_its_job`.
