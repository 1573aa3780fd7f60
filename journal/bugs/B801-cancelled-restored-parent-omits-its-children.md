# B801: A cancelled parent omits the usage of its restored children

- **Found by:** the simulator, seed 1735 at the commit "Record the design and the costs of backups at a URL".
- **Symptom:** After a restore, a cancelled program that was in `map_parallel` at the cut reports `write_count` 1, although its tree has written 7 records.
- **Cause, not confirmed:** A restored parent finds its children by repeating its call of `map_parallel`, and a cancellation ends it before that.
- **Fix:** Open.
