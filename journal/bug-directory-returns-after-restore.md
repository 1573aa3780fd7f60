# B206: a directory of the lost cluster stalls the restored one (open)

**Found by** the independent test of the fixes of restore.

**Symptom.** The cluster was founded again at the same addresses and restored. One node then restarted on its old directory. Every
shard stalled, and `cluster recover` discarded 12 of 12 writes that were confirmed after the restore.

**Cause.** By reading: both foundings share the cluster id, epochs and indexes, and a recovery takes the longest log, which is the
old one.

**Fix.** None was attempted. A founding needs an id that all its nodes store and compare, with a rule for which founding prevails.
After an accidental `cluster init` the old directory must prevail ([B136](bug-founding-over-a-lost-commit.md)), and after a
restore the new ones. That is no small change. Emptying the returned directory before `cluster recover` avoids the loss.

**Test.** `directory_of_the_replaced_cluster_does_not_stall_the_restored_one` in
`crates/meshvm/tests/export/restore_concurrency.rs` is expected to fail. It shows the stall.

**Cost.** None.
