# B651: deleted records that were larger than the average kept their space

- **Symptom:** In a shard of 39,000 values of 8 bytes and 1,000 of 3,000 bytes, deleting the latter left 3.4 MB on disk, of which about 3 MB were obsolete. No release has it.
- **Cause:** A merge into the base starts when a quarter of it is obsolete, and a tombstone counted as the file's average record. Only values from 32 KiB had their true size.
- **Fix:** The footer has the share of each block's largest entry, in one byte, and a tombstone counts as that entry. This errs toward an early merge. Values from 8 KiB have their own blocks.
- **Remainder:** A put counts as no larger than the value below 8 KiB that it replaces. Charging the largest entry there would count a parcel for each ticket, and search the index for each put.
- **Tests:** `deleted_records_that_are_larger_than_their_neighbors_free_their_space`.
