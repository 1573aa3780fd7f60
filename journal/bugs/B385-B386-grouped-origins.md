# B385, B386: each accumulator carried its own limit of origins

- **Found by:** the independent test of the fixes to values. They are remainders of B359 and B360.
- **Symptom:** Beside 40 dicts of one entry from 130,000 records, a table of 62 MB ended with `MemoryError` (B385). A job with
  10 such dicts took 44 s of CPU and wrote 1,171 MB, against 3.0 s and 63 MB in 0.2.0 (B386).
- **Cause:** [The limit of origins](B181-origins-fill-state.md) was per value.
- **Fix:** Beyond one origin per item and 16 per value, a state has room for 8,192. The census at a hop counts them, shared ones
  once, and removes the indirect origins of the values with the largest excess. It forces no compaction, because that would drop
  the keys of all origins (`origins_keep_their_keys_if_other_values_are_pruned`).
- **Tests:** `origins_of_many_small_values_leave_the_memory_to_a_later_stop`,
  `small_values_share_one_limit_of_origins_and_those_with_few_keep_theirs` and
  `shared_origins_and_those_of_values_with_few_records_stay_at_a_hop`.
- **Cost:** The pruned values overwrite their records, as in 0.2.0. Expected failure:
  `each_of_many_small_values_is_checked_against_its_records`.
- **Open:** The limit bounds the cost of B386, but does not remove it. In a debug build, its job takes 30 s of CPU and writes 852 MB,
  against 3.1 s and 57 MB with `update`; that of B360 takes 26 s and 424 MB. A check against n records needs state in proportion
  to n, so a lower limit would only trade this cost for lost updates. Expected failure: `origins_of_a_small_value_leave_the_state_small`.
- **Failed attempt:** A profile of B386's job is flat: the largest symbol is `memmove` with 8%, and the rest is spread over the trie, the
  rereads, the collector, packing and the log. The cheaper set of [B435](B435-kept-records-double-cpu.md) gave 44 s of CPU instead of 46 s, against 4 s with `update`.

## Final resolution

Closed by [the read set](../decisions/vm-read-set.md), whose limit gives an error instead of a lost update. Tests: `check_covers_each_of_many_records_beside_a_full_state`, `evicted_partition_needs_a_read_before_a_write`. The tests that are named above have been replaced.
