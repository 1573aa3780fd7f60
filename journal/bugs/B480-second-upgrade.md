# B480: A second upgrade moves intact data aside, and `cluster init` then founds an empty cluster

- **Symptom:** After an upgrade, a return by copying the old directories over the migrated ones, and a second upgrade, every node moved its data to `damaged-1`.
  `cluster init` succeeded, with no records.
- **Cause:** `wal/synced` of the first attempt survived. The old release ignored it, and the second attempt took the shorter log for damaged. A node that has moved its data aside looked empty.
- **Fix:** A migration first removes the files that the directory's format version does not have. `cluster init` is refused while any node has a log or a store in `damaged-N`.
- **Tests:** `second_migration_drops_the_files_of_the_first`, `init_is_refused_while_any_node_has_moved_its_data_aside`.
