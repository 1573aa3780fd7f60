# B1134: The deletion of a separate retry silently prevents an undo

- **Symptom:** After `job delete` of a `--retry-failed` job that had written, `job undo` of the retried job was refused for good. Nothing had announced that.
- **Cause:** The deletion removes the history that could revert the retry's writes, and an undo that left them would be [B485](B485-undo-skips-separate-retry.md).
- **Fix:** The refusal is a contract of the manual. `job delete ID` names the retried job in its question and in a warning. Refusing the deletion was rejected, because it would keep the retry for as long as the other job.
- **Limit:** Deletions by age give no warning.
- **Test:** `separate_retry_must_be_undone_before_its_job`.
