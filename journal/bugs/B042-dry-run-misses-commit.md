# B42: `job undo --dry-run` misses a conflict with a committed atomic program

**Found by** the independent test with stalled connections.

**Symptom.** The dry run reported no conflict, and the undo right after it reported one.

**Cause.** Only a revert looked at locks, so a dry run ignored a commit whose decision was in transit.

**Fix.** A dry run waits for the locks that conflict with a read.

**Test.** `dry_run_of_an_undo_waits_for_an_atomic_program_that_has_written_the_record` in `crates/meshvm/tests/export/history.rs`.

**Cost.** A dry run also waits for atomic writers that have not committed, as the undo would.
