# B48: a late batch of an interrupted restore overwrites later writes

**Found by** the independent test with stalled connections.

**Symptom.** A balance of 150 became 100 after the repeated restore had succeeded.

**Cause.** A restore of only the records was a plain import, which nothing closed.

**Fix.** It has the phases of a full restore, each of which closes all imports. Launches resume only after all shards have closed
them. Restores are numbered, because one backup can be restored often and a late request must not begin it again. Programs would
read a mix of two states, so a running job is a refusal, and calls in progress are awaited.

**Test.** `restore_of_records_closes_the_imports_of_its_predecessors` and
`interrupted_restore_of_records_excludes_jobs_calls_imports_and_backups` in `crates/meshvm/tests/export/restore.rs`.

**Cost.** `restore --overwrite` excludes jobs, calls and imports until it is complete.
