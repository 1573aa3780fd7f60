# B181: the origins of a small value filled the state

- **Found by:** the independent test of the fix of B3, which caused it.
- **Symptom:** `top = sorted(top + values)[-3:]` over 240,000 records ended with `MemoryError`.
- **Cause:** A value kept the origin of every record that it was ever merged from.
- **Fix:** A program without `put` and `put_many` merges no origins. In other programs,
  a value keeps 4,096 origins, or one per item up to 65,536, and that of its last operand. This undoes a part of the
  fix of B3; 0.2.0 kept four. An exact check of any number of records needs state for each. Refusing to write a value that has
  lost origins would fail `put("top", top)`, which works in 0.2.0.
- **Test:** `value_of_constant_size_has_a_bounded_state_and_is_checked_against_its_first_and_last_records` and
  `program_without_put_accumulates_no_origins`.
- **Cost:** Trie nodes hold a count, so an origin takes about 46 bytes instead of 40.
- **Remainder:** Many small values that together came from about 180,000 records still filled the state. A state that exceeds
  its limit now drops [indirect origins](bug-refilled-dict-false-conflict.md), those of the values with the most first. Within a
  stop, so do values with 16 or more when the heap exceeds 64 MiB. Test: `many_small_values_do_not_fill_the_state_with_origins`.
- **No fix is possible** for a write to a record beyond the limits. Telling `put("top", top)` from a write to one of its n sources
  needs state in proportion to n, and the state is limited. Keeping all origins was this bug, and a lossy summary gives false
  conflicts. Expected failure: `small_value_is_checked_against_records_beyond_its_origin_limit`.
- **Second reading:** Confirmed only from about 180,000 records, whose origins fill a state. The origins of that test's 4,200 take
  200 KB, so the limit of 4,096 is a choice of cost. A state at its limit loses checks too: `extended_list_is_checked_at_the_state_limit` is expected to fail.
