# B198: a slow address of another cluster was ignored

- **Found by:** the independent test of the fixes to jobs and clients. The fix of B29 had caused it.
- **Symptom:** With one of three literal addresses paused for 0.8 s, an import wrote to the other cluster.
- **Cause:** The short timeout for a minority applied to literal addresses too.
- **Fix:** It applies only to possible aliases.
- **Test:** `slow_literal_address_of_another_cluster_is_refused`.
