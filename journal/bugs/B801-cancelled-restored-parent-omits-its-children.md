# B801: A cancelled parent omits the usage of its restored children

- **Found by:** the simulator, seed 1735 at the commit "Record the design and the costs of backups at a URL", and seed 21 of the test `request_kinds`.
- **Symptom:** After a restore, a cancelled program that was in `map_parallel` at the cut reports `write_count` 1, although its tree has written 7 records.
- **Cause and fix:** A duplicate of [B853](B853-restored-tree-loses-its-usage.md), which has the deterministic test. Both seeds pass with its fix, though other changes have also altered their schedules.
