# B208: an interrupted restore cannot complete after a recovery

**Found by** the independent test of the fixes of restore.

**Symptom.** Each repeat failed, so the cluster refused jobs for ever. `cluster recover` succeeded, but exited with 2 and without
its report.

**Cause.** The restore took the refusal to launch a program of an abandoned job for a failure. The report needed the catalog.

**Fix.** The restore skips those launches with a warning. They must not run, since the home may have lost them after they ran. The
report omits the jobs, and says so, while the catalog is incomplete.

**Test.** `interrupted_restore_completes_after_a_recovery` in `crates/meshvm/tests/export/restore_concurrency.rs`.

**Cost.** None. As before, a repeat does not load again what a recovery has lost after the loading phase.
