# B357: combining two small accumulators took gas for every record that they came from

- **Found by:** the independent test of the fixes to conflicts.
- **Symptom:** `received - shipped` for each of 20,000 records exhausted the default gas. 0.2.0 needs 18 million.
- **Cause:** Each result got the union of the origins of both operands, which the fix of B3 had added.
- **Fix:** A stop merges 4,096 origins in all beyond those that are in proportion to the copied items. After that, a result
  keeps the origins of its larger operand. Rejected without being built: lazy unions, which grow for ever in `total.update(a
  - b)`, and a cache of merges, which would make states depend on the time of collections.
- **Test:** `combining_two_accumulators_for_each_record_takes_linear_gas`.
  `repeated_sum_of_two_accumulators_is_checked_against_the_records_of_both` is expected to fail.
- **Cost:** Writing such a result to a changed record of the smaller operand raises no `ConflictError`, as in 0.2.0. The
  README lists that under B181.
