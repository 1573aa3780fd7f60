# B45: an incomplete restore accepts calls and overwrites their writes

**Found by** the independent test of the operator's tools.

**Symptom.** Two completed calls of +1 left 1 cent.

**Cause.** Only the metadata shard refused jobs during a restore, and a client that knew a job number never asked it.

**Fix.** No job number of another catalog is accepted. See [B44](B044-job-number-after-restore.md). Data shards also store the
phase, and refuse launches and other imports while they load. Before, such an import could be overwritten, and left no history for
an undo.

**Test.** `client_of_a_replaced_cluster_launches_nothing_before_or_during_the_restore` in `crates/meshvm/tests/export/restore.rs`.

**Cost.** Imports fail during a restore.
