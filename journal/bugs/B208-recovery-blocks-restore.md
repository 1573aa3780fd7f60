# B208: an interrupted restore cannot complete after a recovery

**Found by** the independent test of the fixes of restore.

**Symptom.** Each repeat failed, so the cluster refused jobs for ever. `cluster recover` succeeded, but exited with 2 and without
its report.

**Cause.** The restore took the refusal to launch a program of an abandoned job for a failure. The report needed the catalog.

**Fix.** The restore skips those launches with a warning. They must not run, since the home may have lost them after they ran. The
report omits the jobs, and says so, while the catalog is incomplete.

**Test.** `interrupted_restore_completes_after_a_recovery` in `crates/meshvm/tests/export/restore_concurrency.rs`.

**Cost.** None.

## Records that the recovery has lost

**Symptom.** The repeat succeeded with 78 of 100 records. A command that outlived the recovery could succeed too.

**Cause.** The phase of the metadata shard decided for all shards whether to load.

**Fix.** A repeat loads each shard that is not past the loading phase itself. The others have the whole backup, since a recovery
keeps a prefix of a log, and they may have later writes. A shard stores its incarnation with the phase, and after a recovery it
leaves the loading phase only when a command has entered it again.

**Test.** `repeat_after_a_recovery_loads_only_the_shards_that_have_lost_the_backup` and
`command_that_outlives_a_recovery_does_not_complete_its_restore` in `crates/meshvm/tests/export/restore_repeats.rs`.

**Cost.** A repeat may load a shard again that was complete but had not learned so.
