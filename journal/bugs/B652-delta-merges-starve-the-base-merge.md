# B652: merges of deltas starved the merge into the base

- **Symptom:** With one merge step between flushes, as during a long import, a merge into the base never ended. Found by reading the driver's pacing. No release has it.
- **Cause:** The inputs of the merge into the base counted toward the limit of four deltas. So any two newer deltas were merged at once, which rewrote all newer data at each flush,
  and those merges always had precedence.
- **Fix:** Newer deltas have their own limit of four, with the usual size rule, and the two merges take turns (`merge.rs`).
- **Tests:** `merges_of_new_deltas_do_not_starve_the_merge_into_the_base`.
