# B359: origins from earlier stops took the memory of a later one

- **Found by:** the independent test of the fixes to conflicts.
- **Symptom:** A table of 62 MB ended with `MemoryError` beside a dict of one entry.
- **Cause:** That dict had 7 MB of origins since [the limit of B181](B181-origins-fill-state.md) was removed, and a stop frees
  no old object.
- **Fix:** The limit is back, so a small value carries about 200 KB at most. [B385](B385-B386-grouped-origins.md) bounds the sum of many values.
- **Test:** `origins_of_a_small_value_leave_the_memory_to_a_later_stop`.
