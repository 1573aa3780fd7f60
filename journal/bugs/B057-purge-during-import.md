# B57: `job delete` does not end during a fast import

**Found by** the independent test of concurrent commands.

**Symptom.** The deletion of a job with one write ran as long as the import.

**Cause.** The span of the job that was being purged made imports append to the history that the purge had to remove. With an
older job, the span also reached up to 4,096 commands ahead.

**Fix.** A span that is being purged does not make imports leave history, and the purge ends the span at the current position.

**Test.** `purge_ends_although_more_than_a_part_is_imported_between_its_requests` in `crates/meshvm/tests/export/history.rs`.

**Cost.** None.
