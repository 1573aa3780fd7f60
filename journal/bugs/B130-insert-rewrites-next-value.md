# B130: an insert rewrote the whole next value

- **Found by:** the independent test of storage.
- **Symptom:** The store grew from 144 to 449 MiB for 8 MiB of changes.
- **Cause:** Each value ends with the hash of the previous key, and LMDB can only replace a value whole.
- **Fix:** For a value above 4 KiB, the new hash goes into a small link entry behind the summary. Existing stores need no migration.
  Storing large values apart from their keys would have needed one.
- **Test:** `inserts_and_deletions_do_not_rewrite_the_next_value`. The damage tests cover link entries too.
- **Cost:** One more tree lookup for each value above 4 KiB.
