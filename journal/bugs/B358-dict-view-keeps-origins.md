# B358: origins of a dict that only a view reached filled the state

- **Found by:** the independent test of the fixes to conflicts.
- **Symptom:** A loop over `latest.items()` that hops ended with `MemoryError`.
- **Cause:** The pruning at the state's limit skipped a dict whose first reference was a view. The removal of [the limit of
  B181](B181-origins-fill-state.md) let one dict reach it.
- **Fix:** The pruning treats a view as its dict, and the limit is back.
- **Test:** `origins_of_dicts_that_only_views_reach_do_not_fill_the_state`.
