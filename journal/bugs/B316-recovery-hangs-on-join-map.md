# B316: `cluster recover` hung if only the map of a join remained of an earlier recovery

- **Found by:** the independent test of the fixes to peer links.
- **Symptom:** Shard 0 kept reporting lost writes.
- **Cause:** The incarnation came from the logs alone, so it was reused, and the later map contradicted it.
- **Fix:** The map's version counts too.
- **Test:** `recovery_follows_one_of_which_only_the_map_of_a_join_remains`.
