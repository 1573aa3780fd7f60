# B300: returning taken items to the current record raised a false ConflictError

- **Found by:** the independent test of the fixes to the VM and to execution. It is a remainder of
  [B252](B252-refilled-dict-false-conflict.md).
- **Symptom:** `current.update(taken)` with other keys than those of `current`, and `current + taken` for two list records with an
  appended tuple each, made `put` raise. 0.2.0 completes both.
- **Cause:** Every merge of entries counted as overwriting, and every list that ended with a tuple counted as entries.
- **Fix:** Indirect stale entries outdate a value only if the two share a key. A plain copy of a list record that starts with no
  tuple is no list of entries.
- **Tests:** `stale_entries_conflict_only_if_they_overwrite_current_ones`, `list_record_with_an_appended_tuple_is_no_list_of_entries`.
- **Cost:** A merge of two reads of one record pays gas to compare their keys. Stale entries that share no key with the current
  record restore keys that another program has removed, as in 0.2.0: that cannot be told from returning them.
