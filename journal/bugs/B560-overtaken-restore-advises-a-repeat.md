# B560: a restore that another one has overtaken advises a repeat

- **Symptom:** Two `restore --overwrite` commands shared a restore, and one completed it. The other failed with "repeat the command". That
  repeat is a new restore, and overwrites what jobs have written since.
- **Cause:** The end of the loading phase closes the imports of the restore, and the refusal was that of any closed import.
- **Fix:** After a refusal during the load, the client reads the state of the restore on all shards. If one has left the loading phase or
  has a later restore, the error says so and advises against a new restore.
- **Test:** `restore_that_another_one_has_overtaken_does_not_advise_a_repeat`.
