# B207: `import` and `scan` succeed on the cluster that has replaced theirs

**Found by** the independent test of the fixes of restore.

**Symptom.** An import reported a record that the cluster lacked, and a scan exited with 0 after 715 of 2,000 rows.

**Cause.** Requests for records have no catalog fence ([B44](bug-job-number-after-restore.md)).

**Fix.** Imports, scans and exports without a cut send each shard a fenced request concurrently with their first one, and another
at their end. A fence on every request was rejected, because records would depend on the metadata shard. So a command that
completes before its first confirmation, or whose metadata shard is unavailable from its start until the replacement, detects
nothing.

**Test.** `import_and_scan_fail_if_their_cluster_is_replaced` in `crates/meshvm/tests/export/restore_concurrency.rs`.

**Cost.** Two small requests per shard, of which the command waits for one, and those for the id of the catalog.
