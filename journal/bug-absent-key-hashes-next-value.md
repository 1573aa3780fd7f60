# B63: lookups of absent keys before a large record deposed every leader

- **Found by:** the independent test of execution.
- **Symptom:** A completed atomic program's 100,000 writes never became readable, with dozens of elections.
- **Cause:** To prove a key absent, the store verified the checksum of the whole next value. The history looks up every written key
  on the core's thread.
- **Fix:** The key of a large entry is verified by the hash in its successor instead. A scan that ends at a large value does not
  verify it again within 100 ms. A long stop or a large commit first loads its old values in the background
  (`leader/tail/write_prefetch.rs`). The commit itself is still one step, linear in its limited size.
- **Test:** `lookup_of_an_absent_key_does_not_read_the_next_value`, `many_writes_wait_for_their_old_values_without_blocking`.
- **Cost:** Up to three more tree lookups beside a value above 4 KiB, and one more pass over the keys of a large commit.
