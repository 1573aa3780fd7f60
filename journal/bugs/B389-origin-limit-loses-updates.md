# B389: two lost updates within the documented limits of origins

- **Found by:** the independent test of the fixes to values. The fix of B360 caused it.
- **Symptom:** A `deque` with an item from each of 5,000 records overwrote a change of record 4,900. `top + (first + last)` was not
  checked against `last` if `top` was at its limit.
- **Cause:** A `deque` counted as one item. Of several added origins, the first was kept.
- **Fix:** The items of a `deque` count, and the last of the added single origins is kept.
- **Tests:** `deque_with_an_item_from_each_of_many_records_is_checked_against_each` and
  `value_at_the_origin_limit_is_checked_against_the_last_of_two_added_records`.
- **Open:** An operand from three or more lists has its origins in a trie, which has no order. Taking the last single origin
  there too was tried, and made `{**record, **merged}` exceed its bound of gas. Expected failure:
  `value_at_the_origin_limit_is_checked_against_the_last_of_three_added_records`.

## Final resolution

Closed by [the read set](../decisions/vm-read-set.md), whose limit gives an error instead of a lost update. Tests: `check_covers_each_of_many_records_beside_a_full_state`, `evicted_partition_needs_a_read_before_a_write`. The tests that are named above have been replaced.
