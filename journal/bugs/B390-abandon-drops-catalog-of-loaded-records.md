# B390: `restore --abandon` dropped a catalog whose writes were in the records

- **Found by:** the independent test of the fixes to restores and retries.
- **Symptom:** A repeated job committed 53 of 60 payments twice, and no command had asked for `--forget-jobs`.
- **Cause:** [The fix of B319](B319-abandon-keeps-partial-catalog.md) assumed that a partial catalog precedes every load of a
  data shard. A recovery can bring it back afterwards.
- **Fix:** If a data shard has jobs, the command is refused before it begins, and names the two ways out: repeating the
  restore, or `--forget-jobs`, as for `cluster recover`. Keeping the loaded names would miss those that the catalog had not
  reached.
- **Test:** `catalog_whose_jobs_have_results_is_dropped_only_with_forget_jobs`.
- **Reproducer:** It now ends inconclusive, because the refused command leaves the restore incomplete.
