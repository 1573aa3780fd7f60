# B397: a running sum of two accumulators exhausts the merges of a stop after about 130 records

- **Found by:** the independent test of the fixes to values. It is the cost of [B357](B357-accumulators-quadratic-gas.md).
- **Symptom:** With `received + shipped` for each of 301 records, the last sum overwrites a changed record of its smaller
  operand, as in 0.2.0.
- **Cause:** Each sum counts all origins of its smaller operand against the stop's 4,096.
- **Failed attempt:** Applying that limit to each sum instead of the stop detected the conflict, but made the gas quadratic again:
  twice the records took 3.96 times the gas.
- **Test:** `running_sum_of_two_small_accumulators_is_checked_against_the_records_of_both` is expected to fail.

## Final resolution

Closed by [the read set](../decisions/vm-read-set.md), whose limit gives an error instead of a lost update. Tests: `check_covers_each_of_many_records_beside_a_full_state`, `evicted_partition_needs_a_read_before_a_write`. The tests that are named above have been replaced.
