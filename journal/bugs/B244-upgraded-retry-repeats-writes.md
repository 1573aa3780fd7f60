# B244: the retry of a `--retry-failed` job of 0.2.0 wrote twice without `--repeat-writes`

- **Found by:** the independent test of the operator's tools.
- **Symptom:** A balance of 200 instead of 100.
- **Cause:** The fix of B18 follows a link that 0.2.0 did not store.
- **Fix:** For such a job, the catalog is searched for the opposite link. B326 extends that to deleted jobs.
- **Test:** `separate_retry_of_format_version_2_counts_the_writes_of_its_job`.

## B381: the retried job is the later one

- **Found by:** the independent test of retry and undo, with the same symptom.
- **Cause:** The search covered only lower job numbers, but `--retry-failed` accepts an existing job.
- **Fix:** Only the rule by name, for 0.1.0, compares the numbers.
- **Test:** `separate_retry_of_format_version_2_counts_the_writes_of_a_later_job`.
