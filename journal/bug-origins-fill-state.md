# B181: the origins of a small value filled the state

- **Found by:** the independent test of the fix of B3, which caused it.
- **Symptom:** `top = sorted(top + values)[-3:]` over 240,000 records ended with `MemoryError`.
- **Cause:** A value kept the origin of every record that it was ever merged from.
- **Fix:** A program without `put` and `put_many` merges no origins. A state that exceeds its limit drops
  [indirect origins](bug-refilled-dict-false-conflict.md), those of the values with the most first. Within a stop, so do values
  with 16 or more when the heap exceeds 64 MiB.
- **Undone:** The first fix also limited a value to 4,096 origins, or one per item up to 65,536. A second reading found that this
  lost updates although the state had room, so the limit is gone.
- **Tests:** `small_value_is_checked_against_each_of_thousands_of_records` failed with the limit.
  `origins_of_one_small_value_do_not_exceed_the_state_limit`, `many_small_values_do_not_fill_the_state_with_origins` and
  `program_without_put_accumulates_no_origins`.
- **Cost:** A small value that is merged from n records carries 46 n bytes, and [their keys](bug-scan-is-no-reread.md), at every hop:
  427 KB for 8,000 records instead of at most 205 KB. Each hop pays 1 gas per 64 bytes. On three nodes of a debug build and a loaded
  machine, the top three of 240,000 records in 240 stops took 17 s in two runs, and 2.0 s with a comprehension, which keeps no origins. For 20,000
  records it was 0.6 s and 0.2 s. Two tests that asserted the limit now assert
  56 bytes per record, and one of them checks all 8,000 records instead of four.
- **No fix is possible** at the state's limit, which about 180,000 origins reach by themselves. Telling `put("top", top)` from a
  write to one of its n sources needs state in proportion to n. Keeping all origins was this bug, a lossy summary gives false
  conflicts, and refusing to write a value that has lost origins would fail `put("top", top)`, which works in 0.2.0.
  Expected failure: `extended_list_is_checked_at_the_state_limit`.
