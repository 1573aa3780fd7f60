# B900: a backup never ends after its coordinator is replaced during the write of the manifest

A staged write waits for a valid or revoked lease before it releases its lock. The lease of a task is always revoked in the end, but nothing revoked that of a coordinator.
So if the metadata shard changed its leader during the write of the manifest, and that write ended 6 s or more after the last renewal, the former leader held the lock until it was restarted.
The next coordinator waited for that node to drain. The backup had committed, so it could not be cancelled, and its URL refused every other backup, prune and restore.

A coordinator's lease is now revoked whenever its work is dropped.

Test: `test_backup_ends_after_a_replaced_coordinator_has_written_its_manifest_late`. Without the fix, the backup was still running after five minutes.
