# B181: the origins of a small value filled the state

- **Found by:** the independent test of the fix of B3, which caused it.
- **Symptom:** `top = sorted(top + values)[-3:]` over 240,000 records ended with `MemoryError`.
- **Cause:** A value kept the origin of every record that it was ever merged from.
- **Fix:** A program without `put` and `put_many` merges no origins. A state that exceeds its limit drops
  [indirect origins](B252-refilled-dict-false-conflict.md), those of the values with the most first. Within a stop, so do values
  with 16 or more when the live data exceeds 64 MiB.
  A value also keeps at most 4,096 origins, or one per item up to 65,536, and [a state has a limit too](B385-B386-grouped-origins.md).
- **Failed attempt:** That limit loses updates although the state has room, so 6b3efd3 removed it. Every hop then carried up to 8 MiB of
  origins. An ordinary job took 13.1 s instead of 4.8 s (B360), and programs that work in 0.2.0 ended with `MemoryError` (B358, B359).
  0.2.0 checks no such value at all, so the limit is back.
- **Tests:** `origins_of_one_small_value_do_not_exceed_the_state_limit`, `many_small_values_do_not_fill_the_state_with_origins` and
  `program_without_put_accumulates_no_origins`. `small_value_is_checked_against_each_of_thousands_of_records` is expected to fail.
- **Cost:** A small value carries 46 bytes, and [the key](B294-scan-is-no-reread.md), for each of up to 4,096 records at every hop.
- **No fix is possible** at the state's limit. Telling `put("top", top)` from a
  write to one of its n sources needs state in proportion to n. Keeping all origins was this bug, a lossy summary gives false
  conflicts, and refusing to write a value that has lost origins would fail `put("top", top)`, which works in 0.2.0.
  Expected failure: `extended_list_is_checked_at_the_state_limit`.

## Final resolution

Closed by [the read set](../decisions/vm-read-set.md), whose limit gives an error instead of a lost update. Tests: `check_covers_each_of_many_records_beside_a_full_state`, `evicted_partition_needs_a_read_before_a_write`. The tests that are named above have been replaced.
