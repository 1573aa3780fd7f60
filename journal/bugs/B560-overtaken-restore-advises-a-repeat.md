# B560: a restore that another one has overtaken advises a repeat

- **Symptom:** Two `restore --overwrite` commands shared a restore, and one completed it. The other failed with "repeat the command". That
  repeat is a new restore, and overwrites what jobs have written since.
- **Cause:** The end of the loading phase closes the imports of the restore, and the refusal was that of any closed import.
- **First fix:** The error said that another command had overtaken this one, and advised against a repeat. An independent tester showed that a scheduler, which sees only the exit status, still repeats it.
- **Fix:** After any error, the client reads the state of the restore on all shards. If another command has finished the load, it continues with the remaining phases. If this restore or a later one of
  the same backup is complete, it succeeds. It fails only if something else has replaced the restore.
- **Other callers of the rule:** Directories, URLs and `restore --abandon` share `run_phases`.
- **What remains:** A command that is killed after its last commit needs an id, which only a restore of a URL has.
- **Cost:** A restore that fails on an unavailable shard waits for further request timeouts.
- **Test:** `restore_that_another_one_has_overtaken_succeeds_unless_that_has_replaced_it`, and the simulator's paused restore, which must now succeed.
