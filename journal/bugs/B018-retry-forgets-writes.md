# B18: a second retry repeated writes without `--repeat-writes`

Found by the independent test of jobs. Programs wrote and failed, and their first retry ended before its writes. The next
retry reported that none had written.

**Cause.** Only the latest result of each id was examined.

**Fix.** Every earlier result of a selected id counts. A job of `--retry-failed` records its predecessor if some selected
programs had written there, and that job's results count too. If it is deleted, all programs count as having written. Such a
job of 0.2.0 has no link.

**Test.** `retry_needs_confirmation_if_a_replaced_program_has_written`.

**Cost.** A retry of such a job also reads its predecessors' results.
