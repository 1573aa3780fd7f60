# B53: a backup has the results of a cancellation without the cancellation

**Found by** the independent test with stalled connections.

**Symptom.** A restored job was `open` and had 10 `cancelled` results.

**Cause.** A shard whose cut was starting deferred launches and imports, but not `CancelJob` and `CloseJob`.

**Fix.** It defers those too.

**Test.** `shard_defers_cancellations_while_a_cut_is_starting` and `backup_has_no_result_of_a_cancellation_that_its_catalog_lacks`
in `crates/meshvm/tests/export/history.rs`.

**Cost.** A cancellation waits while a cut starts.
