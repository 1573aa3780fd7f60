# B360: a job that merges 20,000 records per program took 16 times as long as in 0.2.0

- **Found by:** the independent test of the fixes to conflicts.
- **Symptom:** 200 programs with 40 hops took 13.1 s and wrote 1,083 MB, against 0.8 s and 46 MB in 0.2.0, on a loaded
  machine.
- **Cause:** Each hop carries an origin for every merged record, and [their limit](B181-origins-fill-state.md) had been
  removed.
- **Fix:** The limit is back. With it, and before origins had keys, the job took 4.8 s and wrote 311 MB. That is the cost of
  the fix of B3 for such a job; with `update` instead of `put` there is none.
- **Test:** `value_of_constant_size_has_a_bounded_state_and_is_checked_against_its_first_and_last_records`.

## Final resolution

Closed by [the read set](../decisions/vm-read-set.md): the indirect origins and their keys are gone. Tests: `read_set_costs.rs`. The tests that are named above have been replaced.
